# The patch cycle of 0.3.0 on noisy machines

## Problem

Verdicts, the low retransmission timeout and silent-path reports were tuned on one quiet machine. Each of them reacts
to delay, so each could make a noisy fleet worse. The virtual machines at hand lose up to 60% of their CPU to steal,
and reach each other through tunnels in user space.

A probe outside voldrain ran on each machine: a 10 ms timer, a 1-byte round trip to the next machine, a synced 4 KiB
write, and the steal of each second. Its thresholds were fixed beforehand at 200 ms and 40%.

## 16 machines at 63,000 IOPS (b0c4973)

Eight cores each, 2,400 volumes, two waves of two nodes, 180 s away. Other tests kept several hundred cores of the
same farm busy.

| | Cycle | Control |
|---|---|---|
| Worst pause | 1,012 ms | 1,728 ms |
| Write p50 | 26 ms | 29 ms |
| Busiest machine's CPU, steal and disk | 44%, 54%, 66% | 43%, 45%, 66% |

- 32 million reads were checked, with no violation and no I/O error. The probe's longest round trip was 1,116 ms.
- There were 13 verdicts: nine on one machine and four on another. In the two seconds up to each, the probe showed
  49% to 66% steal on that machine. The first machine stayed excluded, so 316 volumes ran on two copies.
- The 193 failovers and 28 silent-path reports were not matched with the probe one by one.
- The rate was too high for these machines. At 26 ms a request, the two busiest volumes could not keep up, in the
  control too, and their backlogs reached minutes. The p99.9 of this run therefore means nothing.
- The prefill took 405 s. The first guess was the new sizing of the log's queue. The cause was the benchmark: it wrote
  each volume at depth 1, and the largest volume set the time. It now gives the remaining volumes the whole depth.

## 300 machines (a6bf4bf)

Two cores each, with a node and a load worker. 45,000 volumes in the uneven layout, 1,500 hosts, 63,000 IOPS, and
163 MiB of data a node against 32 MiB of cache. Three waves of ten nodes were away for 40 s, and another node was
killed in the third.

| | Cycle | Control |
|---|---|---|
| Worst pause while draining and stopping | 3.8 s | 3.5 s |
| Worst pause while catching up | 4.9 s | 4.5 s |
| Worst pause after the kill | 18.2 s | 4.0 s |
| Write p50, p99 and p99.9 | 9.9, 389, 1,409 ms | 10.6, 391, 1,966 ms |
| Busiest machine's CPU, steal and disk | 63%, 59%, 31% | 64%, 63%, 38% |
| Drain of 1,471 to 1,801 targets | 1.9 to 3.6 s | |
| Catch-up of about 1 GiB | 6.1 to 10.7 s | |

- 18.8 million reads were checked, with no violation and no I/O error.
- The control was not clean, so the run shows safety and not the pause. No lower rate was tried.
- One volume, whose target was on the killed node, waited 18.2 s, until the wave returned. That fits a volume whose
  only full replica was on that node: 144 volumes had two replicas in the wave, and seven nodes were excluded. Its
  events had left the log, so this is not confirmed. Two others had a request of 5.1 and 5.6 s in that phase.
- One bystander's backlog reached 41 s during a catch-up, without a pause over 5 s. Its target waited for the host.
- From the first start, the controller logged 134 verdicts, 1,556 silent-path reports and eight nodes offline without
  a fault. The run made 14,418 switchovers, of which the drains needed about 4,900. Whether the verdicts helped these
  hosts is unknown, because no run was made without them.
- The first attempt failed while it created the volumes: a first packet between two of these machines can take
  seconds, three nodes were degraded for it, and a degraded node refuses an explicit placement.

## A delay counted as packet loss

Many verdicts said that 7% to 33% of a node's packets were lost. One such machine had retransmitted 24,698 segments, and
its peers had reported 23,894 duplicates. Each sample subtracted its own duplicates from its own retransmissions, and
stopped at zero. A delay long enough to cause a retransmission also puts the report into a later sample, where it
was dropped.

| Option | Result |
|---|---|
| Carry the surplus of duplicates forward | The total is right, but the false loss still comes first, and a verdict needs only a few samples |
| Delay every count by a fixed time | The delay to cover is the unknown |
| Judge a retransmission once a later segment is acknowledged | Chosen. The report precedes that acknowledgement, and real loss is counted one sample later |

A loss of 10% in either direction still gets its verdict. The 300 machines were not run again.

## 16 machines at 46,000 IOPS (7903851), against 0.2.0

The table is in [the benchmarks](../docs/benchmarks.md#the-patch-cycle). Quieter machines of this size had paused for 169
to 287 ms with 0.2.0 (control: 203 to 233 ms), and for 217 ms with 51fcdc9. Pauses of 1.0 and 1.6 s therefore looked
like a regression. Release 0.2.0 then ran once on the same machines, with the second run's seed, and was worse in both
its cycle and its control. The runs did not alternate, so this rules out a large regression and proves no gain.

- Twelve of the 13 verdicts named one machine. In the second of each verdict, the probe showed 53% to 66% steal on the
  machine that it named.
- The second run's retirement took 13.5 s beside the excluded node. The cause was not examined.
