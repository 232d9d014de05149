# A congestion window for each link

**Question for many machines.** On 20 machines with a limit of 300 Mbit/s each way, volumes paused for 9 to 23 s, with TCP backoff towards a few receivers. Does a window for each link remove that, and which of its parts are needed? One machine scales the rates down 25 times but not the size of a packet or of a write, so its queues hold too few of either.

**Answer.** Yes: the worst pause fell from 24 s to 3.6 and 4.2 s, and a catch-up that had not finished after 30 s took 8 s, for 7 to 9% of the throughput. One run with a machine at 54% steal had 11 s, which led to a further rule.

## The rule

A lost segment or a standing delay on one link halves that link's window. The same on a tenth of the links lowers the target delay of the egress window.

| Option | Verdict |
|---|---|
| Grants from the receiver, as [first designed](egress-window.md#a-design-for-the-inbound-limit-not-built) | Not built. Each change needs a message on 600 links, senders of 0.4.0 ignore small grants, and a bottleneck between two racks is at no receiver |
| `TCP_RTO_MAX_MS` of 1 s | Kept, because a backoff of 7 s is a pause of 7 s. Alone it gained nothing below: the queue stays full, and every attempt is lost |
| Reno instead of BBR | 22 s instead of 30. Not kept: its smallest window, a segment for each of hundreds of connections, is still too much |
| Reconnect a link that has backed off | Not built. It resends every entry, and the lower maximum does the same for nothing |
| **A window for each link at the sender** | No new message, and it works beside 0.4.0 |

A queue that is limited in bytes drops large packets and still takes small ones. So barriers on idle links stay prompt while data is lost again and again, which is why the egress window saw nothing.
The limit on the timeout has a side effect, which `tcp_model_timeout` in Linux's `tcp_timer.c` shows: `tcp_retries2` then lasts 14.4 s instead of 925.

## On 20 machines

The machines and the command are those of [the pilot](congestion-pilot.md), with `--away 5s`. Each row is one run, and the last column is the steal of the worst machine. No run had a failover or an I/O error.

| 300 Mbit/s, 200,000 IOPS offered | Worst pause, s | Drain; catch-up, s | IOPS | Round trip p50, ms | Steal, % |
|---|---|---|---|---|---|
| ad0eba0d | 23.7 | 7.8; over 30 | 47,700 | 96 | Not kept |
| The links' windows and the timeout of 1 s | 5.5 | 5.2; 9.5 | 49,000 | 59 | 16 |
| And the lower target, after losses or late barriers | 3.6 | 2.8; 7.5 | 43,500 | 39 | 35 |
| The same after losses only | 4.2 | 5.0; 8.3 | 44,400 | 41 | 45 |
| The same, and only a standing delay counts | **11.1** | 5.2; 10.2 | 43,400 | 42 | 54 |

| No limit, 500,000 IOPS offered | Worst pause, s | IOPS | Steal, % |
|---|---|---|---|
| ad0eba0d | 1.3 | 180,000 | 28 |
| Each barrier that is 150 ms late is a signal | 3.0 | 170,000 | 33 |
| Each that is 400 ms late | 1.3 | 180,000 | 17 |
| Only a standing delay of 150 ms | 2.1 | 163,000 | 56 |

Steal differed more than the builds did, so the second table shows only that the cost is small. A peer that is short of CPU answers some barriers promptly, and a full queue none, hence the last rule.

All long pauses of the run with 11 s waited for the egress window of the machine with 54% steal. Its round trips were long whatever it sent, which holds the window at 64 KiB. One turn of 300 waiting flows then takes 5 to 10 s. So each
waiting flow now adds 1 KiB to the smallest size, and the target ends at 30 ms instead of 20.

## On one machine

This is the rig of [the benchmarks](../docs/benchmarks.md#congestion) at 12 Mbit/s. An inbound limit is a `tbf` on the bridge's side of each interface, and packets are routed, because TCP otherwise sees that queue as its own machine's. The cells are the worst pauses of single runs in seconds, on four cores of
a busy machine or of a virtual one, with the share of packets that the worst queue dropped.

| Queue | ad0eba0d | Timeout of 1 s alone | With the windows, in several variants |
|---|---|---|---|
| 50 ms each way, on all nodes | 30 (22%) | 30 (14%) | 6.9 to 19 (2 to 5%) |
| 20 ms outbound, on all nodes | 9.7 (25%), and 24 earlier | 16 (21%) | 8.1 to 13 (14 to 23%), and 19 to 25 (33%) without the signal of silent links |
| 100 ms inbound, on two nodes | 8.3 (5%) | 15 (12%) | 4.2 to 20 (4 to 12%) |

In the simulator, outbound queues of 60 ms dropped 66 to 69% of the bytes without the windows, 7 to 41% with the links' windows, and 2 to 6% with the lower target too. Inbound queues on all nodes dropped 6% with one shard, and 40% with three.

## Wrong guesses, and what is open

- **That one part in flight is little enough.** With 23 senders it is more than the queue, so the size can fall to a quarter of a part.
- **That a starved volume's minimum rate may follow the last latency.** Retransmissions raised that latency, and so the load. It follows the recent minimum.
- **That late barriers on many links mean a queue that drops.** Behind a long queue they mean a backlog in the sockets, and the lower target cut the goodput from 88 to 77%. A link that is silent does mean it.
- **That the longest pauses behind a long queue are large writes.** Most were small writes that the cluster served in 0.2 s. The load generator had not submitted them, because slow reads held all 64 entries of the volume's queue. A run of 20 reads at the fair share of 3 a second is 7 s. Delaying the volume's writes would hide that from the meter, and was not done.
- **One overloaded receiver is not cured.** What hosts send is a third of its load, and no window limits it. Nor does one limit the entries that probe a degraded node.
- **A first burst can pass for a power loss.** At 12 Mbit/s, the two copies of one write of 256 KiB hold a heartbeat for 350 ms. That caused one node's failovers in 5 of 17 runs of one workload, and in none of 42 when the limit began 2 s earlier, with or without the windows. No feedback is that early, and a longer timeout would miss the goal for a power loss.

## Slow disks and slow CPUs

With 1 million IOPS offered to 30 nodes on 32 cores and tmpfs, ad0eba0d made 316 failovers for a late disk. At 400,000 it made none in two runs. A backlog of 1 s overrode the fleet's shortage of CPU, and any overloaded volume has one.
Each shard now reports how late its timers fire and the age of its oldest disk request, and a disk counts only if that age is four times the lateness. The same comparison finds a slow disk in an overloaded fleet. Subtracting the lateness on the node was rejected: beside noisy
nodes that then report nothing, a quiet one on the same slow storage would stand out.

## What 300 machines showed

At 400,000 IOPS, 348455cc made no failover under load, but volumes paused for 2 to 7 s throughout. They waited for other requests to three machines with 57% steal, whose round trips took 70 to 86 ms although their sockets held only 190 KB. That is about the smallest window with its share for waiting flows, so the floor had bounded the pause and not removed its cause. The window's size was not sampled, so this is an inference.

Without demotion, one machine with 68% steal kept its 150 targets and paused them for 24 s.

**Two cures were not shown to help, and 4eac6c79 removed them.** The target delay included three times the shard's scheduling delay, and a node with outlying steal and a backlog of its own got a verdict. Together, and beside a third change that moved targets off stalling nodes, they gave a worst pause of 30 s, with 516 I/O errors and
81 verdicts that came and went, at a mean steal of 0.88 cores. The build without them paused for 7 s at 0.80 cores, and for 30 s with 61 errors at 1.06, so they are not shown to be harmful either. The probes' round trip p99 was 627 ms with them, against 200 ms in the run of 7 s. The delay may therefore be a queue in the tunnel, which the node's own packets fill and no socket counter shows. None of the three was measured alone. The next step is to sample the window's size there, and to try the verdict by itself, with a probe that fails while the steal lasts.

During the set-up, 11 verdicts on nearly idle disks of 12 to 16 ms caused 935 failovers, because targets that have not switched over after 3 s fail over. That verdict now allows 160 s, and 20% steal explains up to 40 ms.

## Commit logs and bulk writes

A commit log on a busy volume took 4.1 ms at the median beside 256 mixed requests of 8 KiB, against 2.6 to 3.6 ms on other volumes, on tmpfs. Beside 32 writes of 1 MiB it took 2.0 ms against 1.9, on a disk, where another machine had 25 against 2.2 without the overtaking. Beside 256 writes of 8 KiB it still took 20 against 3 ms, because it waited in the
client library, whose queue has 127 entries. The client's lane for commits followed from that, and has not been measured. Each figure is one run.

**Random writes were taken for commits.** The comparison with SPDK found 4 KiB writes at depth 128 on a disk at half of 0.4.0's rate: 8,800 to 10,300 a second against 19,900 to 21,000, with 11 writes for each flush instead of 26. On a volume of 256 MiB about 1% of uniform writes continue an acknowledged one, and each lowered the windows' latency target for 0.5 s. Only a log with eight consecutive commits does that now. One run of each then gave 17,800 against 7,700 before, and 15,300 for 0.4.0. Demotion and the submission from the shard were wrong guesses: turning either off did not help.

Light requests still slow a neighbour's bulk writes. With 200 light requests a second, a smallest window of 512 KiB, 1 MiB and 2 MiB left 64 to 83%, 67 to 114% and about 80% of the rate of 1 MiB writes. Each ran on another virtual machine, so neither the rates nor the light p99 can be compared, and the smallest window is unchanged.

## Before demotion and shared packets

These figures for [the congestion benchmark](../docs/benchmarks.md#congestion) are single runs of builds before 0.5.0, without demotion and shared packets, on virtual machines with four AMD EPYC cores and tmpfs, and up to 2% steal. Misses are bold.

| Case | Failovers | I/O errors | Goodput | Worst pause | Goal for the pause | 0.4.0 |
|---|---|---|---|---|---|---|
| 24 Mbit/s | 0 | 0 | 97 and 94% | 3.8 and **6.0 s** | 5 s | 2,725 failovers, 13 s |
| The same, and two nodes retire, which took 3 s | 0 | 0 | 99 and 98% | 4.0 and **6.0 s** | 5 s | 4,677 failovers, 26 s |
| 12 Mbit/s | **One node's in 5 of 17 runs** | 0 | **76** to 86% | 6.0 to **10 s**, and **20 s** with a failover | 8 s | 4,409 failovers, 32 s |

With demotion and shared packets, one run of the second case paused for **13 s**, and one without demotion for **5.4 s**, in an unoptimized build on a busy machine.
