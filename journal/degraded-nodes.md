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
