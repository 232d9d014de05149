# One verdict for a degraded node

**Problem.** Each volume judged its members alone. A disk at 200 IOPS held requests for 8 to 19 s and was never named,
because some of its writes were fast. A lossy node made progress, so nothing reacted.

| Question | Choice | Rejected (by reasoning) |
|---|---|---|
| Disk measure | Share of time with a late host request | Mean latency: a rate-limited disk has many fast requests |
| Loss | `TCP_INFO` for each peer, less duplicates | A count for each node: it blames the sender for inbound loss |
| CPU | Round trips that peers measure | The node's own scheduler statistics: they miss network delay |
| Load or fault | Work against the usual and the median rate | A fixed throughput: it depends on the hardware |
| Probe | Syncing replicas that get real writes and are not awaited | Expiry: hosts feel every readmission |
| One bad link | Targets switch over to the third replica | Dropping the far replica: it costs a copy, and needs probes |

The simulator's tests (`gray_failures.rs`) require no request over 750 ms before the verdict, and none over 50 ms in the
following 30 s.

## Measurements

`scripts/measure-faults`: 16 nodes in namespaces on 32 cores, ext4 on loop devices in tmpfs, about 36,000 IOPS, 5 to 14 s of
fault. One run each. The slowest request, in ms:

| Fault | 0.2.0 | Rounds of 300 ms, quiet machine | e795b41, with 24 to 45% steal (control) |
|---|---|---|---|
| Disk at 200 IOPS | 8,053 | 7,922, no verdict | 1,041 (866); mid wave 2,808 (325); 19,648 (3,865), no verdict |
| A tenth of the CPU | 8,000 | 1,091 | 770 (459) |
| 10% of sent, of received packets lost | | 66, 101 | |

Both 500 ms goals are missed: a starved node's backlog is as old as the fault, and a verdict takes three rounds of 200 ms.
Two rounds would give one pause of a process a verdict. The run without a verdict led to `starvation.rs`, which is tested
only in the simulator.

## Wrong guesses

- That a barrier after each reply would probe a node short of CPU. It passed its probe: such barriers arrive while it
  runs. Degraded peers now get one every 20 ms.
- That one rebuild at a time always ends. A volume on two degraded nodes kept the first node's replica until the
  second was rebuilt, which waited for the first.
- That a slow disk finishes three late requests in each round. A cgroup's limit gave two to four at 8,500 IOPS.
- That lateness can be counted at completions of small requests. Under load the log's writes are large, and a throttled one
  takes seconds. It now counts in flight, with 32 MB/s allowed for the size.
- That overload means more than 1.5 times a node's own usual work. A hot node that tipped over at its usual rate got a
  verdict in three of three runs. Work cannot tell it from a throttled node that still meets its demand, but the shard's CPU
  time can. One run since gave no verdict.
- That every round without a symptom shows the usual rate. A saturated link finishes too few round trips for a symptom.
- That 0 late of a few round trips is a quiet fleet. On an idle, noisy network the probes of one node renewed its verdict.
- That the other disks are a fair reference. One hung disk among eight hid a slow one, and a paused process looks like a
  slow disk.
- That 20 ms is late everywhere. On 16 virtual machines with round trips of 5 to 15 ms, three runs without a fault each had a
  verdict (51fcdc9). The limit is now six times a shard's median, up to 60 ms. That was not measured there again.
- That a probe loads a disk as hosts do. On those machines a disk at 200 IOPS passed, because its catch-up is paced, and then
  held requests for 2.1 s (51fcdc9). Lateness has counted in flight since, but the probe is unchanged.

Later changes are in [severity, probes and the cap](verdict-severity.md).

## The rules of release 0.5.0

| Evidence | Mild: 2.4 s | Severe: 0.6 s |
|---|---|---|
| Host requests are over 10 ms late on a disk | 30% of the time | 70%, or a backlog of 120 ms |
| TCP segments are lost, either way | 3% | 6% |
| A nearly idle disk takes 12 ms, or over 40 ms with 20% CPU steal | For 4 s | |

A share must be 8 times that of the other nodes, or twice with a backlog. It does not count within 3 s of a
catch-up, of slow disks across the fleet, or of overload: the node's shard is busy, or it sustains 1.5 times the median node's work. A disk that is
always late and does less than that counts anyway. At most one node in 50, rounded up, has such a verdict, apart from offline and retiring ones. Far worse
evidence can double that. `status` names a node beyond the cap, which stays in service.

A new backlog of 200 ms that keeps growing, on a disk that works but does less than usual, gets its verdict at once if the symptom is severe and under 0.7 s old.

A round trip is late after 20 ms, or up to 60 ms on a slow network. If 25% of those to a node or in the fleet are late, its disk does not count, and from 60% of its own neither do its losses. Such a node is short of CPU or bandwidth, and sheds load if volumes wait for it. Otherwise it stays in service, and the volumes whose target it has feel its delays.

On a **noisy fleet**, where symptoms such as CPU steal come and go, a symptom must last four times as long as those did, or build twice their backlog: at most 20 s
or 1 s. Hosts' reports about a node are ignored during a stall of the common length.

A node whose egress window is full is **congested**. Its losses count only if it does under half
of the median node's work, and its targets then switch over. Its backlogs count against no disk. While a tenth of the nodes are congested, only a disk counts whose requests reach 100 ms, and
which is late for 90% of the time or has a backlog of 1 s. While the CPUs of most nodes are 90% busy, losses count too.

A thread that waits for a CPU sees its disk's completions late. So on a node whose timers fire over 5 ms late, a disk counts only if its requests take four times as long, or 400 ms.

A node is also degraded if its links fail with a tenth of its peers, at least two and twice as many as the median node's, if two links stay cut for 1 s (15 s if only new volumes need them), or if a disk request takes 5 s and at most a third of the disks hang.

A degraded node gets no new work, and volumes stop waiting for it where `min_copies` allows, with a delta if necessary. `status` names those that
still wait. Its targets switch over. Those that cannot fail over after 3 s (160 s for a nearly idle disk), or at once on severe evidence. So do those behind a severely slow disk, unless demotion masks it and its backlog is under 1 s. With failed links, only unreachable replicas are
dropped. A slow disk other than `data_dir` is degraded alone, unless its node has a second fault.

After 5 s it is **probed**: its replicas catch up and get every write, but no host waits for them. A slow disk also gets reads, up to its
usual request rate. It recovers after 5 s without a symptom. A failed probe or a relapse doubles the exclusion, up to 160 s. A restart, the end of a
hang and a new leader each clear the verdict. After `rebuild_after` its replicas are rebuilt, for one node in 100 at a time. A relapse
continues that time, unless the node was in sync for as long as its last exclusion.

`status` also names a node that cannot save its records. Nothing waits for its reports, and its stale replicas are rebuilt after
`rebuild_after`. If it or a hung disk holds a volume's last in-sync replica, the volume is restored from a delta and a stale replica.

A node whose disk has **failed** gets no new work, and its replicas are rebuilt at once.
