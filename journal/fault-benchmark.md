# Measuring partial failures on one machine

**Problem.** A slow disk, a lossy link or a cut had been measured only with throw-away scripts, which left namespaces and loop devices behind.

**Design.** The benchmark executes itself again in private network and mount namespaces, so the kernel frees everything with its processes. All packets pass a router namespace, where one nftables chain drops them. Dropping in the sender's output hook was rejected, because TCP sees that as a local error. Daemons start through `nsenter`, because `ip netns exec` remounts `/sys` and hides the cgroups. Nodes refuse plain TCP off loopback, so these runs have TLS.

**What went wrong.**

- The first cut between nodes chose two of one failure domain. They shared no volume, and the run showed 76 ms. The second victim is now the one that shares the most.
- Four clusters side by side, each pinned to 8 cores, would have measured the table in a quarter of the time. Each then saturated at 17,000 to 26,000 IOPS instead of over 52,000, and three at 12,000 IOPS had controls of 126 to 198 ms.
- At 60,000 IOPS, about 60% of saturation, the control's slowest request was 25 to 38 ms in some runs and 1.6 to 4.8 s in others, while the virtual CPUs waited for their host a quarter of the time. So the table is at 30,000.
- A host cut hides in the p99 of completed requests: with 0.2.0 it stayed at 3 ms, while requests waited for the whole fault. Read the slowest request first.

**Load without a fault**, for 5 s at 8fe5911, on 32 AMD EPYC cores with Linux 6.18, 16 nodes of one shard, and ext4 on loop devices in tmpfs (synced write: 0.14 ms). One run each.

| Requested IOPS | 30,000 | 60,000 | 100,000 | 130,000 |
|---|---|---|---|---|
| Completed, with the probes | 31,847 | 61,959 | 101,895 | 124,198 |
| The same with the daemons of 0.2.0 | 31,871 | 61,891 | 99,414 | 123,982 |
| Write p99, ms | 3.5 | 5.5 | 16.5 | 2,195 |

At 0909c6d, two of two overloaded runs gave the hottest node a false verdict, which 1fe81ab addresses.

**Slowest request in ms**, with `scripts/measure-faults VOLDRAIN fault FAULT --iops 30000 --duration 8s --control 3s --recovery 3s`. Controls were 10 to 48 ms. The hosts are the new client library in all columns, which favours 0.2.0.

| Fault | 0.2.0 | 51fcdc9 |
|---|---|---|
| `packet-loss` | 217, 212, 209 | 56 |
| `slow-disk` | 8,053, 8,038, 8,059 | 7,922, with no verdict |
| `slow-cpu` | 8,099, 7,974, 7,977 | 1,091 |
| `send-loss` | 1,511, 1,594, 2,168 | 66 |
| `receive-loss` | 1,533, 3,883, 2,628 | 101 |
| `power-loss` | 1,469, 1,441, 1,521 | 328 |
| `node-cut` | 1,498, 2,165, 1,512 | 654 |
| `host-cut` | 8,460, 8,669, 8,669 | 2,629, [from an idle host](silent-path-reports.md) |

**Linux hosts with the agent**, in emulated guests on a machine that was compiling (`cut_path_with_the_agent_is_measured`). The worst gap of three, on 6.1 and 6.12: a cut path 743 and 992 ms; a cut and killed target 820 and 653 ms. The latter stands for a power loss, but the controller notices a kill sooner.
