# Faster verdicts on a quiet fleet, slower ones on a noisy fleet

**Problem.** Three rounds of 200 ms put a verdict at 0.6 to 0.8 s, beyond the goal of 500 ms. The same 0.6 s was too short on
[virtual machines](noisy-machines.md), where bursts of CPU steal gave 134 verdicts and 1,556 silent-path reports.

| Question | Choice | Rejected |
|---|---|---|
| How to be faster than three rounds | A backlog of 200 ms that still grows while the node finishes work, judged as each sample arrives | Two rounds: a single stall of 300 ms gets a verdict. Rounds of 100 ms: they gain only 0.1 s (reasoned) |
| What noise is | The disturbances that ended by themselves, on a tenth of the nodes. A symptom must last four times as long or have twice the backlog | The comparison within one round alone: steal hits machines at different times, so each is an outlier in turn |
| The first burst | Late replies without a backlog wait 2.4 s | |
| Reports about a stalled node | Ignored while its heartbeats show a stall that is common in the fleet | Ignoring them for every stall: a frozen node on a quiet fleet would wait for its heartbeat timeout |
| What a probe proves about CPU | A thread uses the shard's usual CPU time | Spinning in the shard, which delays replies on a healthy machine too |
| Steal, which the kernel counts as the thread's time | The machine's share from `/proc/stat` is subtracted | |

In the simulator, with bursts of up to 2 s on each of eight nodes, the old rules made 2 failovers and dropped 6 replicas in 70 s, and stalls of up
to 750 ms caused 5 switchovers in 60 s. Both are now 0.

## Wrong guesses

- That a growing backlog is always a fault. Two overload tests of the simulator got verdicts, and so did a node of an overloaded machine. It now counts only at its
  onset, on a node that does less than usual.
- That any late work is noise. The prefill and the drain taught the controller to wait, and a slow disk then took 0.9 to 1.1 s. What load explains no longer counts.
- That noise is of one kind. Steal delayed the verdict on a slow disk to 9 s, and late work delayed one on packet loss to 1.8 s.

## On one machine

`scripts/measure-faults VOLDRAIN fault,fault-mid-wave FAULT --iops RATE --control 4s --recovery 2s`, on 32 virtual cores that ran nothing else, with disks in tmpfs.
A first version of d396215, with 8 s of fault. Slowest request in ms, and the control's:

| Fault | 75,000 IOPS | The same in mid wave | 30,000 IOPS |
|---|---|---|---|
| `packet-loss` | 102 (42) | 73 (26) | |
| `slow-disk` | 1,135 (261) | 937 (23) | 432 (17) |
| `slow-cpu` | 569 (75) | 763 (46) | 404 (14) |
| `send-loss` | 113 (93) | 283 (57) | 205 (22) |
| `receive-loss` | 109 (36) | 103 (55) | |
| `power-loss` | 350 (26) | 328 (72) | |
| `node-cut` | 591 (164) | 583 (49) | 672 (14) |
| `host-cut` | 758 (23) | 737 (39) | |

Six traced runs at 80,000 IOPS met a machine with much steal: 0.16 to 12.5 s, with controls of 0.09 to 9.6 s.

[The table of 5ed396c](earlier-benchmarks.md#faults) has one or two runs a cell, not three. What it leaves open:

- **Slow disk and CPU.** Their verdicts came after 0.69 to 0.87 s, so the immediate verdict gained nothing at 77,000 IOPS. Which of its conditions held it back was not traced.
- **Packet loss.** Linear timeouts show no gain. In the runs of 467 and 148 ms the slowest request waited in a queue; flow control had changed too. They were not separated.
- **24.8 s** with a slow disk, despite a verdict at 0.73 s. The control's p99 was already 1.6 s, while the virtual CPUs waited for their host. The fault's was 14 s, probably because the open-loop load exceeded what 15 nodes could serve.
- **p99** was not normal within 5 s in the two overloaded runs, in one of packet loss, and in mid wave with a slow disk (16 s), sent loss (15.9 against 8.8 ms) and a host cut (9.7 against 6.4 ms).
- **Saturation**, 4 s at 160,000 requested IOPS: 128,686, 118,784 and 130,798, against 139,863, 142,110 and 124,667 for 0.2.0. Not profiled.

## On 16 machines

Two virtual cores and one shard each, 2,400 volumes of 256 KiB, 32 MiB of cache, ext4 on loop devices. A 17th machine ran the controller and 80 hosts. Two nodes were
away, and each fault lasted 30 s. The probe's thresholds were fixed beforehand: 40% steal in a second, or 200 ms for a timer or a synced write. Slowest request in ms:

| | The rules of 00cfa9e, 4,400 IOPS | 9444138, 8,400 IOPS |
|---|---|---|
| Control, the 30 s before the first fault | 255 | 125 |
| Hosts cut off | 836 | 818 |
| 0.1% loss everywhere | 170 | 137 |
| 10% of sent packets lost | 742, at the verdict on another node | 156 |
| Cut between nodes | 768 | 596 |
| Disk at 200 IOPS | 199, with a verdict after 9 s | 309 |
| 10% of received packets lost | 203 | 139 |
| A tenth of a core | 147, with no verdict: the quota sufficed | 138. The node returned only after the fault |
| Hosts cut off, and a second node at a tenth of a core | 749 | 764; [6,347 before](verdict-severity.md#on-16-machines) |
| Power loss | 381 | 536 |
| Most steal in a second | 73% | 66% |

Five million reads were right, with no I/O error. A third run, of 9444138, had no fault and eight waves in 400 s. It had no silent-path report and no node offline
outside its wave. Its latency report was lost, because the machines were released while the benchmark waited for a degraded node.

Four verdicts had no injected fault, all for late replies: one in each of the first two runs, and two in the third. In their seconds the probe showed 71%, 66%, 66% and
69% steal on the named node. The last node stayed above 45% for the remaining 35 s. The third run had 418 machine-seconds beyond the threshold.

**Not measured:** an hour of patch cycles, and 300 machines with these rules.
