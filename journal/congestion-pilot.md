# Congestion and demotion on noisy machines

**Question.** On real machines with CPU steal and a network that saturates, does the cure of congestion hold where 0.4.0 collapsed, and what does demotion gain by itself? One machine cannot answer it: its nodes share their processors, so they stall together, and its network is an emulated queue. Twenty nodes are the fewest for which a tenth of a node's peers is more than one and a wave of two is a tenth of the fleet.

**Answer.** The fleet no longer collapses: it had no failover and no I/O error where 0.4.0 had thousands. But the promise of 5 s does not hold on a congested network, where the worst pause was 9 to 23 s. Demotion gained nothing that these runs can show, and it is harmful in an overload.

## Method

Twenty virtual machines with 4 AMD EPYC cores and ext4 each ran a node (two shards, TLS, 128 MiB of cache) and a load worker, and three also a controller and an etcd member. One more ran the benchmark. Their network is a tunnel in user space. Each run had a fresh cluster, and the versions took turns. The benchmark, its workers and the certificates were always the new ones. The pilot took 43 core-hours.

```sh
voldrain --config client.toml bench patch-cycle --listen ADDRESS --workers 20 --volumes 3000 --hosts 100 --volume-size 48GiB --working-set 1600MiB \
    --layout uneven --wave-size 2 --warm-up 5s --keep-alive 15s --step-timeout 40s --no-control --iops RATE --away TIME --seed SEED [--demotion]
```

| Load | RATE | TIME | What saturates | Round trip p50 |
|---|---|---|---|---|
| Carried | 27,000, or 33,000 with the probes | 15 s | Nothing | 2.2 to 2.4 ms |
| Overload | 500,000 | 10 s | The processors, which also run the tunnel | 12 to 15 ms |
| Congested | 200,000 with seed 1, and 133,000 with seed 2 | 10 s | A limit of 300 Mbit/s each way on each machine | 94 to 97 ms |

The first guess was that the overload would make 0.4.0 collapse, as on 300 machines. With 19 peers it did not, so the limit was added. A congested run was interrupted after 100 s (80 s for the first two).

## Results

`Early` is a0982390, and `final` is 0354dbf3, which adds the cure of the false disk verdicts below and other changes. Failovers are those of the wave. Exclusions are from the controllers' logs, and include the prefill and the read-back. No fault was injected. CPU is the nodes' time for a request, and steal is that of the mean and the worst machine.

**The reports of the last eleven runs were lost**, because the machines were returned before the copy had been checked. A question mark is a figure that the console and the logs did not keep. In every report that was kept, no read was wrong, and the worst pause was assigned to the product, because no probe stalled for half of it.

| Load | Version | Seed | Worst pause, s | Failovers | Exclusions | I/O errors | IOPS | CPU, µs | Steal, % | Write p50; p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| Carried | 0.4.0 | 1 | 0.37 | 388 | 3 | 0 | 32,900 | 283 | 9; 36 | 7.1; 117 |
| | 0.4.0 | 1 | 0.30 | 0 | 0 | 0 | 33,000 | 291 | 12; 31 | 9.8; 71 |
| | 0.4.0 | 2; 3 | 0.27; 0.17 | ? | 3; 0 | ? | ? | ? | ? | ? |
| | Early | 1 | 0.13 | 0 | 0 | 0 | 33,000 | 245 | 10; 32 | 9.0; 50 |
| | Final | 2; 3 | 0.44; 0.17 | ? | 0; 1 | ? | ? | ? | ? | ? |
| | Early, demotion | 1 | 0.21 | 0 | 0 | 0 | 33,000 | 264 | 10; 39 | 10.1; 52 |
| | Final, demotion | 2; 3 | 0.61; 0.15 | ? | 0; 0 | ? | ? | ? | ? | ? |
| Overload | 0.4.0 | 1 | 2.6 | 136 | 5 | 0 | 197,000 | 82 | 14; 56 | 1,004; 8,126 |
| | 0.4.0 | 2 | 3.5 | ? | 4 | ? | ? | ? | ? | ? |
| | Early | 1 | 1.1 | 0 | 0 | 0 | 216,000 | 82 | 10; 23 | 510; 7,078 |
| | Final | 2 | 1.9 | 0 | 1 | 0 | 210,000 | 80 | 13; 41 | 1,294; 7,340 |
| | Early, demotion | 1 | **9.6** | 123 | 1 | 0 | 174,000 | 107 | 13; 36 | 1,614; 9,896 |
| | Final, demotion | 2 | **13.6** | 0 | 0 | 0 | 175,000 | ? | ? | 1,532; 11,928 |
| Congested | 0.4.0 | 1 | **30.1** | 2,375 | 47 | **8,099** | 40,000 | 208 | 14; 72 | 5,374; 24,511 |
| | 0.4.0 | 2 | **30.1** | ? | 33 | **7,000** | 42,800 | ? | ? | ? |
| | 23b49ef0 | 1 | **13.1** | 48 | 7 | 0 | 50,100 | 143 | 11; 38 | 5,276; 13,697 |
| | Early | 1 | **16.3** | 65 | 8 | 0 | 49,600 | 143 | 11; 32 | 5,374; 13,631 |
| | Final | 1 | **23.4** | 0 | 1 | 0 | 47,500 | 143 | 11; 31 | 5,374; 14,221 |
| | Final | 2 | **8.9** | 0 | 1 | 0 | 48,700 | ? | ? | 2,621; 10,945 |
| | Early, demotion | 1 | **26.5** | 25 | 8 | **58** | 43,700 | 182 | 12; 38 | 5,505; 15,925 |
| | Final, demotion | 1 | **21.8** | 0 | 0 | 0 | 44,200 | 169 | 12; 65 | 5,571; 15,204 |
| | Final, demotion | 2 | **17.1** | ? | 0 | 0 | 46,300 | ? | ? | ? |

At the carried load, the worst pauses of the three versions overlap. The latencies of the other loads are mostly the backlog in the load generator.

## Where the time goes

Seconds until half, 90% and all of the wave's two nodes had finished, after the limit. The limit of a drain is one commit and five round trips, that of a retirement two commits and four round trips, and that of a catch-up a node's bytes at the best rate that the run showed.

| Run | Drain | Retire | Catch up | Why the last was last in the catch-up | Of a machine's 4 cores: computing, sending, disk, waiting, steal |
|---|---|---|---|---|---|
| Carried, 0.4.0 (second) | 0.02: 1.0, 1.0, 1.0 | 0.02: 0.3, 0.4, 0.4 | 1.4: 2.9, 5.6, 5.6 | A slower machine, with 51% steal | 0.40, 1.38, 0.11, 1.60, 0.49 |
| Carried, early | 0.02: 1.2, 1.3, 1.3 | 0.02: 0.4, 0.5, 0.5 | 1.6: 2.4, 3.1, 3.1 | Close behind the other | 0.38, 1.34, 0.12, 1.74, 0.40 |
| The same with demotion | 0.03: 0.7, 0.7, 0.7 | 0.04: 0.7, 0.7, 0.7 | 1.1: 2.6, 4.5, 4.5 | It waited for others | 0.41, 1.38, 0.12, 1.67, 0.41 |
| Overload, 0.4.0 | 0.08: 2.7, 2.7, 2.7 | 0.09: 1.1, 1.4, 1.4 | 4.3: 6.7, 7.8, 7.8 | Close behind the other | 0.74, 1.72, 0.06, 0.87, 0.57 |
| Overload, final | 0.09: 2.2, 2.2, 2.2 | 0.09: 0.5, 0.7, 0.7 | 3.4: 3.3, 5.5, 5.5 | More work: 146 against 105 MiB | 0.78, 1.77, 0.06, 0.82, 0.54 |
| Overload, early with demotion | 0.08: 3.3, 3.4, 3.4 | 0.08: 2.6, 4.3, 4.3 | 2.8: 6.1, 8.8, 8.8 | Close behind the other | 0.83, 1.79, 0.06, 0.78, 0.51 |
| Congested, 0.4.0 | 0.5: unfinished after 43 | | | | 0.38, 1.03, 0.07, 1.92, 0.58 |
| Congested, final, seed 1 | 0.7: 14.9, 15.5, 15.5 | 0.8: 6.3, 10.0, 10.0 | 8.8: 24.7, and unfinished after 39 | It waited for others | 0.37, 1.08, 0.07, 2.02, 0.45 |
| The same with demotion | 0.6: 8.5, 9.6, 9.6 | 0.6: 10.0, 12.2, 12.2 | 4.4: unfinished after 41 | A slower machine | 0.39, 1.06, 0.07, 1.97, 0.49 |

## Findings

**Congestion was taken for slow disks (fixed in 7753c1de).** All 23 exclusions of the three congested runs before that commit were for a late disk, most with a backlog of seconds, although no disk probe stalled for over 73 ms. A request that waited behind the egress window counted as a backlog of the disk, which made mild lateness severe. The round trips of congested nodes are ignored, so the rule that late replies explain a late disk could not apply either. Afterwards no congested run had such a verdict. The two exclusions that remain in the table were for lost packets, at the end of the run.

**A receiver's queue still overflows (open).** In 30 s of the early congested run with demotion, nodes retransmitted 0.5 to 2% of their segments, and TCP backed off up to five times, to a timeout of 6.9 s. Of 337 samples of a socket with three or more backoffs, 194 pointed at two receivers, on host connections and replication links alike. One of those two was the target of the longest pauses in two other runs with that seed. The egress window limits what a node sends, and nothing limits what 19 peers and the hosts send to it. That the long pauses of the final build have this cause is an inference, because its sockets were not sampled. Each final run whose events are known also had 17 to 34 reports of a silent path, and two had 5 and 10 dropped replicas.

**A noisy machine can still pass for a slow disk (open).** Without the limit, three of ten runs of the new builds excluded one machine for a late disk. In the two overloaded ones, no disk probe stalled for over 133 ms, and one verdict caused 123 failovers.

**Demotion does not suit noise that is everywhere.** At the carried load the nodes made 19,000 to 21,000 demotions in a run and refused 51,000 to 86,000, so their budget of 20 a second was probably always empty. 15% of the writes were acknowledged early, and the p99 did not move. In the overload it cost 17 to 19% of the throughput, and raised the worst pause from under 2 s to 10 and 14 s. There 600,000 to 680,000 requests for a demotion were refused, and the paused volumes waited 8 to 9.5 s for one member. An untested guess is that a slow member falls up to 512 writes behind on many volumes, each of which then waits for that backlog. A single stalled node in a quiet fleet, for which demotion was built, was not measured here.
