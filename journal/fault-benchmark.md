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

## All runs on a busy machine

e33b261 and 0.2.0 alternately, with `--iops 10000 --duration 4s --control 2s --recovery 1s`, at a load average of 17 to 132 on 32 cores. The slowest request in ms, and the control's:

| `--fault` | Goal | Alone | In mid wave | 0.2.0, alone |
|---|---|---|---|---|
| `packet-loss` | 50 | 114 (156); 358 (332); 27 (17) | 154 (192); 290 (193); 28 (11) | 212 (103); 536 (375); 224 (10) |
| `slow-disk` | 500 | 216 (186); 1,064 (633); 611 (10) | 310 (140); 591 (240); 201 (5) | 2,548 (273); 4,149 (1,081); 2,482 (6) |
| `slow-cpu` | 500 | 1,151 (566); 2,879 (901); 636 (6) | 534 (342); 420 (244); 375 (11) | 748 (494); 3,165 (682); 3,371 (6) |
| `send-loss` | 250 | 5,925 (2,451); 521 (600); 417 (226) | 9,062 (6,847); 108 (181); 570 (2,224) | 6,626 (2,180); 3,250 (110); 1,469 (329) |
| `receive-loss` | 250 | 317 (386); 111 (331); 101 (64) | 506 (522); 150 (66); 37 (5) | 2,004 (300); 1,478 (10); 1,526 (124) |
| `power-loss` | 400 | 944 (760); 329 (10) | 496 (197); 338 (9) | 1,916 (382); 1,624 (9) |
| `node-cut` | 750 | 666 (578); 827 (25) | 670 (127); 719 (13) | 1,607 (329); 1,497 (21) |
| `host-cut` | 1,200 | 1,180 (1,214); 735 (10) | 1,343 (260); 736 (7) | 4,473 (300); 4,474 (21) |

With a noisy control, verdicts took up to 4.1 s instead of 0.6 to 0.8 s, and the worst run had none. [Later runs](backlog-and-noise.md#on-one-machine) had a machine to themselves.
