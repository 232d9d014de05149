# Slow machines in a fleet of 60

**Question.** On [300 machines](full-size-first-run.md) the longest pauses shared a few machines with 58 to 70% CPU steal. Does taking that share of
three machines' cores reproduce them in a fleet of 60, and which change removes them? What does demotion gain by itself there? One machine cannot
answer that, because its kernel moves packets for a tenth of the cost, and all its nodes share their stalls.

## Method

Each of 60 virtual machines with 4 AMD EPYC cores ran a node (two shards, TLS, 128 MiB of cache, ext4) and a load worker with five hosts. Three of them also ran a controller and an etcd
member. The load for each node was that of the full-size run at 400,000 IOPS. The builds were plain release builds, and each run had a new cluster. **Each row is one run.** No read was wrong.

```sh
voldrain --config client.toml bench patch-cycle --listen ADDRESS --workers 60 --volumes 9000 --hosts 300 --volume-size 48GiB --working-set 4800MiB \
    --layout uneven --iops 80000 --wave-size 3 --away 15s --warm-up 15s --keep-alive 15s --step-timeout 50s --no-control --seed 2
```

- **Hog:** on two machines, a real-time thread on each core took 85 and 90% of it, in bursts with a mean of 12 ms.
- **Cap:** two machines were limited to 70 and 100 Mbit/s, where a machine needs about 170.

Both conditions also slow the hosts on those machines.

## The failure reproduces

The first set of machines had 23% steal on average, and up to 66%. The build is cb455f0f.

| Condition | Worst pause, s | I/O errors | Failovers in the run; the prefill | Write p50; p99, ms | Drain; retire; catch-up, s | Round trip outside voldrain: p50; p99, ms |
|---|---|---|---|---|---|---|
| None | 2.7 | 0 | 207; 0 | 36; 631 | 2.0; 1.0; 4.3 | 6.9; 93 |
| None, without demotion | 2.0 | 0 | 186; 0 | 39; 2,376 | 1.7; 1.4; 3.4 | 6.9; 145 |
| 65 to 75% of three machines | 1.7 | 0 | 0; 0 | 52; 1,253 | 2.4; 1.5; 3.7 | 8.4; 136 |
| Hog, and 50 and 60% of the two machines with the most steal | **32** | **612** | 22; 307 | 55; 8,454 | 14.8; 2.1; 8.4 | 8.9; 276 |
| Cap | **37** | **298** | 92; 180 | 61; 5,276 | Over 50 | 10.8; 148 |

The last two rows have the signature of the full-size run: a target waits 9.5 s for one link, three times in a row. **Wrong guess:** steal is not needed, and a hog that takes the same share as the steal
did is harmless. Any node that cannot carry its share causes it. The failovers without a condition came from one verdict on a machine that was merely noisy.

## Each cure alone

The second set of machines had 8% steal on average, so its rows compare only with each other. The cures are early versions of load shedding, of the bound on each volume's wait, and of moves
beside a lagging member. "All" also has the [leader's changes](leader-load.md).

| Condition | Build | Worst pause, s | I/O errors | Failovers in the run; the prefill | Write p50; p99, ms | Drain; retire; catch-up, s | Round trip: p50; p99, ms |
|---|---|---|---|---|---|---|---|
| Hog | cb455f0f | 7.7 | 0 | 0; 184 | 15; 668 | 7.8; 1.8; 3.3 | 3.1; 336 |
| | Shedding | 5.8 | 0 | 0; 1 | 12; 545 | 2.5; 1.2; 2.8 | 2.7; 471 |
| | Bounded waits | **30** | **65** | 2; 288 | 17; 498 | 8.4; 2.1; 2.3 | 3.4; 1,270 |
| | All | 0.85 | 0 | 0; 0 | 14; 262 | 5.0; 0.9; 2.7 | 3.2; 128 |
| Cap | Bounded waits | **16** | 0 | 0; 185 | 13; 330 | 5.6; 1.2; 3.5 | 2.8; 62 |
| | All | **18** | 0 | 0; 114 | 17; 557 | 19.5; 18.4; 4.0 | 3.5; 67 |
| None | All | 0.52 | 0 | 0; 0 | 14; 108 | 1.0; 0.8; 2.6 | 2.9; 37 |
| 400,000 IOPS offered, 364,000 completed | All | 1.3 | 0 | 0; 0 | 83; 5,472 | 10.0; **24.6**; 5.8 | 13.1; 67 |

With a hog or a cap, the longest pause of each of these runs was on a volume whose **host** ran on the slow machine. Under the hog, that machine's tunnel queued packets for up to 6 s, and by very different
amounts from run to run, so one run cannot rank the builds. The first three runs reached their time limit during the read-back, which left 8,500 to 25,600 blocks unchecked.

## 150 machines

**Question.** Do the cures hold with more peers and more naturally slow machines, in overload and in a rollout, and does the leader keep up?

**Answer.** They hold. No run had an I/O error, a wrong read or a pause over 5 s. The build is c70b82a3, which also limits the commands of a host whose own network is congested. The method is the same, with 22,500
volumes, 200,000 IOPS and waves of five nodes. Steal averaged 9 to 12%, and reached 63%. That is half of the full-size run's average, so **these runs do not show that 300 machines would pass.** All pilots
together took 283 core-hours.

| Run | Worst pause, s | Failovers in the run; the prefill | Switchovers | Write p50; p99, ms | Round trip: p50; p99, ms | Cores of a machine: computing; sending; disk; waiting; stolen | Packets a request |
|---|---|---|---|---|---|---|---|
| Plain | 0.57 | 0; 0 | 1,213 | 14; 1,368 | 3.1; 49 | 0.47; 1.51; 0.11; 1.52; 0.39 | 13.2 |
| Without demotion | 1.3 | 0; 0 | 1,431 | 13; 245 | 2.9; 63 | 0.45; 1.49; 0.11; 1.61; 0.36 | 13.1 |
| Hog | 3.4 | 1; 139 | 1,347 | 19; 1,237 | 3.6; 122 | 0.50; 1.45; 0.11; 1.45; 0.49 | 12.9 |
| Cap | 3.2 | 0; 128 | 933 | 16; 4,751 | 3.1; 59 | 0.47; 1.51; 0.10; 1.54; 0.37 | 13.2 |
| 1 million offered, 855,000 completed | 4.3 | 0; 0 | **9,347** | 115; 5,505 | 20; 112 | 0.74; 1.88; 0.07; 0.91; 0.40 | 4.8 |
| Rollout | 2.1 | **187** beside the crash's 185; 0 | 4,001 | 13; 5,046 | 2.9; 61 | 0.44; 1.44; 0.11; 1.57; 0.45 | 13.5 |

A request's limit is two round trips. Requests that were unsent after 5 s were dropped, so a p99 near 5 s is the backlog of the busiest volumes.

Seconds until half, 90% and all of a wave's nodes had finished, after the limit, which is counted as [at full size](full-size-first-run.md#results). Each last node was close behind the median.

| Run | Drain | Retire | Catch up | Sum for the last |
|---|---|---|---|---|
| Plain | 0.03: 1.0, 1.0, 1.0 | 0.04: 1.3, 1.4, 1.4 | 1.6: 2.9, 3.0, 3.0 | 5.4 |
| Without demotion | 0.03: 1.2, 1.4, 1.4 | 0.04: 0.8, 1.0, 1.0 | 2.2: 2.3, 3.2, 3.2 | 5.6 |
| Hog | 0.03: 1.1, 1.2, 1.2 | 0.03: 1.2, 1.3, 1.3 | 2.2: 2.6, 2.9, 2.9 | 5.4 |
| Cap | 0.03: 1.5, 1.5, 1.5 | 0.03: 1.2, 1.2, 1.2 | 2.1: 2.5, 2.9, 2.9 | 5.6 |
| 1 million offered | 0.15: 14, 15, 15 | 0.17: 11, 12, 12 | 4.5: 16, 16, 16 | **43** |

- **Demotion by itself** cut the worst pause from 1.3 to 0.57 s, in one pair of runs. Without it the longest pauses waited for one replica's link, and with it for a target's own machine. Its standing deltas added 0.4 s to
  the retirement, and nothing to the wave. The write p99 was worse with it, and that figure varies twentyfold between these runs.
- **With a hog or a cap,** the longest pauses were on volumes whose hosts ran on the slow machine. The machine with the heavier hog also missed its heartbeats repeatedly.
- **In overload** the wave had about 700 targets, and load shedding moved the rest, although the whole fleet was overloaded. One volume waited 13 s for a link. The next longest pause was 1.9 s.
- **The rollout** restarted the leader's machine, and one node was killed in its second wave. Its waves took 11, 4.8, 5.0, 5.3 and over 7.9 s: the run reached its time limit during the last catch-up. It needed no intervention, but the
  health gate held two waves beside noisy machines. About 15 s after the change of leader, one running node counted as offline for 55 ms, which caused the 187 failovers.
- **The leader** used 0.24 cores for its streams and 0.22 for its event loop.

## The early failover of a stalled target

**Question.** A target now fails over after 400 ms of silence, and load shedding moves fewer targets in overload. Does the first cause failovers on noisy machines, and does the second shorten the wave?

**Answer.** It caused no failover. The overloaded wave drained and retired four times as fast, **but its catch-up did not finish.** The build is a1c159f2, on another set of 150 machines with 9 to 11% steal. No run had an I/O error
or a wrong read. These runs took 81 core-hours more.

| Run | Worst pause, s | Failovers | Switchovers | Write p50; p99, ms | Drain | Retire | Catch up | Sum for the last |
|---|---|---|---|---|---|---|---|---|
| Plain | 0.71 | 0 | 807 | 17; 134 | 0.04: 1.4, 1.4, 1.4 | 0.06: 1.7, 1.7, 1.7 | 2.9: 3.7, 5.4, 5.4 | 8.5 |
| Plain, seed 3 | 0.61 | 0 | 665 | 16; 113 | 0.04: 1.8, 2.1, 2.1 | 0.05: 2.3, 2.3, 2.3 | 2.2: 4.3, 4.3, 4.3 | 8.7 |
| 1 million offered, 830,000 completed | 2.9 | 0 | 4,448 | 129; 5,636 | 0.14: 2.7, 3.0, 3.0 | 0.15: 2.8, 3.3, 3.3 | 3.4: 6.4, **over 50** | **Over 57** |

In overload, two of the wave's five nodes were not in sync after 50 s. The volumes that the wait named were out of sync on three nodes outside the wave. **Wrong guess:** that the wave's nodes held deltas for
those. The events show that one of the wave's own nodes had shed 224 replicas before its restart, and got a third of them back every 20 s. The other had none out of sync, and probably had a volume in a change of members at the last query.
A rollout does not wait for shed replicas, but the benchmark's single wave did, and the wait named any degraded volume of the node. The wait now names the shed replicas and their cause, and the benchmark ends a
catch-up by the rollout's rule and says so. Ending the verdict at a restart was rejected: the node would be in sync for two seconds, and its volumes would then wait for it again.
