# Where the time goes at full size: the first run of 0.5.0

**Question.** [Release 0.4.0](full-size-0.4.0.md) paused a volume for 28 s at 400,000 IOPS on 300 machines, and collapsed with 2 million offered. Do the congestion control, the reaction budget and demotion hold with 299 peers and 45,000 volumes? What limits the pause, the wave and the throughput now? Twenty machines cannot answer that: overload did not collapse 0.4.0 there, and neither the leader nor the number of links was near its limit.

**Answer.** The fleet no longer collapses, and with 2 million IOPS offered it carries 1.31 million without a failover. **The longest pause is not cured:** it was 7 to 30 s in five runs at 400,000 IOPS, and two of those had I/O errors. The longest pauses of each run share a few machines, and those whose steal was checked lost 58 to 70% of their CPU. Such a machine cannot carry its share of the load, stays in service, and starves some of its links. No read was wrong in any run.

## Method

297 virtual machines with 4 AMD EPYC cores and three with 8 each ran a node (two shards, TLS, 128 MiB of cache, ext4) and a load worker. The three also ran a controller and an etcd member. One more ran the benchmark. Their network is a tunnel in user space. The builds were plain release builds. **Each column is one run,** on the same machines within 35 minutes, and the steal rose in that time. A pilot on 13 machines came first, and all took about 740 core-hours.

```sh
voldrain --config client.toml bench patch-cycle --listen ADDRESS --workers 300 --volumes 45000 --hosts 1500 --volume-size 48GiB --working-set 24000MiB \
    --warm-up 15s --keep-alive 15s --seed 2 --step-timeout 120s --wave-size 10 --no-control OPTIONS
```

| Run | Build | OPTIONS | Intervention |
|---|---|---|---|
| Wave | 348455cc | `--layout uneven --iops 400000 --away 30s` | Demotion was turned off for two volumes that blocked the drain |
| No demotion | The same | The same with `--demotion=false` | None |
| Steal rules | b156d744, with the changes of 2e7446d1 and f2744d80 | As the wave | Interrupted after the retirement |
| Last | 4eac6c79, less three tests. It has no steal rules | As the wave | None |
| Overload | 348455cc | `--layout uneven --iops 2000000 --away 15s` | Demotion was turned off for blocking volumes. Seven machines were left out, five of them for the rollout's labels |
| Rollout | 348455cc | `--layout automatic --iops 400000 --away 15s --scenario rollout-run --victim worst`, with `--max-pause=60s --settle-time=5s` | Two slow machines were retired and three cordoned. Demotion was turned off for blocking volumes |

## Results

| | 0.4.0 | Wave | No demotion | Steal rules | Last | Overload | Rollout |
|---|---|---|---|---|---|---|---|
| Worst pause, s | 28 | **7.1** | **24** | **30** | **30** | **33** | **12.5** |
| I/O errors | 64 | 0 | 0 | **516** | **61** | **272** | 0 |
| Failovers under load, without a fault | 5,731 with its control | 0 | 0 | 76 | 0 | 0 | 264 |
| IOPS, thousands | 403 | 403 | 401 | 388 | 392 | 1,314 | 383 |
| Read p50; write p50, ms | 19; 23 | 26; 38 | 31; 41 | 35; 55 | 46; 74 | 208; 336 | 22; 33 |
| Read p99; write p99, s | 15; 13 | 2.2; 2.7 | 3.4; 4.3 | 5.0; 6.1 | 5.1; 5.4 | 5.8; 10 | 5.0; 5.0 |
| Round trip outside voldrain: p50; p99, ms | | 6.6; 201 | 6.7; 207 | 8.2; 627 | 10.6; 319 | 34; 367 | 5.8; 216 |
| Cores of a machine: computing | | 0.42 | 0.40 | 0.42 | 0.39 | 0.69 | 0.42 |
| Sending | | 1.34 | 1.31 | 1.32 | 1.24 | 1.71 | 1.35 |
| On disk | | 0.11 | 0.12 | 0.13 | 0.11 | 0.06 | 0.11 |
| Waiting | | 1.36 | 1.38 | 1.29 | 1.24 | 0.86 | 1.41 |
| Stolen | 0.82 of 5 | 0.80 | 0.84 | 0.88 | 1.06 | 0.72 | 0.75 |
| Packets a machine sent, thousands a second | | 17.0 | 16.5 | 16.9 | 15.6 | 24.9 | 16.7 |

A request's limit is two round trips, or 12 to 21 ms below overload. A request that is unsent after 5 s is dropped, which 0.4.0's benchmark did not do, so the p99 columns cannot be compared with it. In the wave, the median volume's pause was 70 to 230 ms in each phase, and that of the worst 1% was 1.2 to 2.8 s. The longest stall of any machine's probe was 1.0 s, so the goal of twice that is missed by the product.

Seconds until half, 90% and all of a wave's ten nodes had finished, after the limit. The limit of a drain is one commit and five round trips, that of a retirement two commits and four, and that of a catch-up a node's bytes at the best rate of the run.

| Run | Drain | Retire | Catch up | Sum for the last | Why the last was last |
|---|---|---|---|---|---|
| 0.4.0 | 0.1: 3.8, 5.4, 6.8 | 0.1: 0.9, 3.1, 10.4 | 3: 3.9, 9.4, 85 | 102 | |
| Wave | 0.09: 5.5, 70, **86** | 0.14: 3.6, 4.2, 4.2 | 6.2: 9.3, 11.2, 12.3 | 102 | Moves waited for destinations that lagged |
| No demotion | 0.07: 2.5, 2.6, 2.7 | 0.11: 1.1, 1.4, 1.4 | 3.6: 4.8, 5.2, 6.6 | 10.7 | Close behind the median |
| Steal rules | 0.07: 7.3, 19, 28 | 0.08: 52, 66, **69** | | | Not established. Verdicts came and went throughout |
| Last | 0.07: 4.2, 10.7, 13.3 | 0.08: 3.4, 3.8, 3.8 | 4.0: 6.2, 10.1, 12.4 | 29.5 | A slower machine with one remaining move, and then more work |
| Overload | 0.19: 25, 36, 49 | 0.18: 6.0, 6.1, 11.1 | 10.1: 19, 21, 21 | 80 | A destination that lagged |

The rollout's five waves took 63, 21, 13, 24 and 17 s besides the reboots, of which the catch-ups were 7 to 12 s. It restarted the leader's machine. A node that was killed in the third wave held no volume's last replica, and no volume paused for over 5.0 s in that phase.

## Findings

**A few slow machines set the longest pause (open).** One that was examined had 58% steal and 12% idle time. Its links had round trips of 86 ms, no backoff and 190 KB in all their send queues, and its disk took 9 ms. Volumes waited up to the pushback's 9.8 s for "other requests" to it or for one link to it. Demotion masks a stall, and by design not a replica that is always slow. Such a node counts as congested, which explains its late replies, so it gets no verdict.
The longest pauses are also far longer than that node's mean backlog, so some links starve. Two rules are missing: a node that cannot carry its share for long must shed its targets and stop being required, and a flow's wait must be bounded on a saturated node.

**The first attempt at that did not help.** It widened the egress window by the scheduling delay, and gave a verdict for steal that moved targets and left the replicas required. It made 81 verdicts that came and went, and the probes' p99 tripled, so [it was removed](link-congestion.md). The message of that commit blames it for the 30 s. That was a wrong guess: the next run, without it and with more steal, paused for 30 s too. So these runs also cannot show whether the other changes after 348455cc made the pause worse, or the steal did.

**Demotion blocked drains (fixed in 2e7446d1).** A move waits until its destination has stopped lagging, and a slow one never did. The last run's drain needed no help. With demotion, drains and retirements still took longer than without, and one pair of runs cannot give its gain in the pause.

**Idle disks were judged slow (reduced).** Each set-up had verdicts on disks of 12 to 20 ms under a light load, with 330 to 935 failovers. After 2d572e4c, the last run's set-up had two verdicts on nodes. It had 693 verdicts on links and 272 failovers, which are unexplained.

**The health gate held the rollout (partly fixed).** A node with failed links held every wave, because the volumes that still reach it never leave it. One degraded node held it too, probably because the suspicions of nodes that were not restarted used up the tolerance. Neither holds a wave now, which only the reconciler's model has tested. Two restarted machines with high steal were suspected of a slow disk until they were cordoned.

**The leader is near its limit.** On a machine with 57% steal its event loop was always running. It received about 4 MB/s from the nodes, a commit took 57 ms at the median, and once no leader answered the benchmark's query.

**Packets.** In overload a request took 5.7 packets and 167 µs of node CPU, against 12.7 and 340 at 400,000 IOPS. Sending took 43% of each machine, so the tunnel still limits the throughput.
