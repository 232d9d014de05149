# Which failure-detection heuristics are still needed

**Problem.** Demotion hides a slow replica within milliseconds, so some rules that hasten a verdict might be unnecessary. [Load shedding](load-shedding.md#which-heuristics-remain) replaced the first of them. This entry tests the rest by removal.

**Answer.** Only one more rule was deleted. The fault benchmark with 4 KiB requests meets its goal without seven of the rules for slow disks, but a test or another workload needs most of them. With large writes, `slow-disk` misses its goal.

## Method

A temporary build read from an environment variable which rules to switch off. With 17 of them off, it ran the reconciler's scenarios and the simulator's tests that concern detection. Those that failed were then run with single rules off.

The fault benchmark ran with `--nodes 8 --volumes 480 --hosts 16 --iops 16000 --mix small --probes 0 --control 4s --duration 5s`, four at a time on eight cores each of an idle AMD EPYC machine with 0.1% steal. The cells are each run's slowest request in ms.

| Rules that are off | `slow-disk` (goal: 500) | In mid wave | Without demotion | `slow-cpu` (500) |
|---|---|---|---|---|
| None | 225, 193 | 272 | 99, 284 | 295 |
| The second slow disk, the lower factor beside a backlog, the critical backlog in a catch-up, and the long starvation | 227, 230 | 397 | 315, 202 | |
| Those, and the growing backlog, all starvation, and the target's report of a slow member | 196, 127 | 200 | 290, 90 | 219 |

With the default mix, which has large writes, `slow-disk` ran at 4,000 IOPS on five cores of a saturated Xeon machine with up to 12% steal, once with demotion and twice without. No request took over 370 ms.

| Rules that are off | Seconds until the verdict |
|---|---|
| None | 1.5, 1.4, 0.9 |
| The late onset of a backlog | 1.5, 0.8, 0.8 |
| The long starvation | 1.0, 3.4, 1.4 |
| Both | None within 5 s, 2.7, none |

An independent run at 600 IOPS on that machine had a verdict for one of two faults with the late onset, and for neither without it. Its slowest request took 148 ms.

## Result

| Rule | What needs it |
|---|---|
| The late onset of a growing backlog, on a disk whose rate of work has halved | Nothing that these runs show clearly. **Deleted** |
| The long starvation: a disk that is always late at a normal rate of work | Large writes, as above |
| The growing backlog | The simulator's limit of 400 ms behind a disk that falls behind |
| Starvation | The simulator's very slow disk while all round trips are late |
| The second slow disk, and the lower factor beside a backlog | The simulator's two slow disks need one of the two. On a noisy fleet, a disk seldom reaches eight times the others' share |
| Twice the cap for far worse evidence | The simulator's long backlog beyond the cap |
| Light load, its exemptions for steal and for a replica that is out of sync, and late disks | The rollout's health gate, and the rebuild of a replica that never catches up |
| Lossy links | The tests of a lossy link |
| Closed links | [`power-loss`](stall-or-power-loss.md) |
| Failed links with a tenth of the peers | A blocked port, and a target that reaches no member. `node-cut` took 41 ms without it |
| Common stalls, and the repetition of a host's report in an overload | The simulator's stalls of all nodes, and its short queues |
| The target's report of a slow member | Volumes without demotion, in a test of the replicator that was not run without it |
| The critical backlog in a catch-up | Nothing that was run, because the benchmark has no slow disk during a catch-up. Kept, because it bounds the wait of a volume without demotion there |
| Noise, and the exemption of a saturated shard | No test that was run. Kept, because they prevent verdicts on noisy or overloaded machines, which a quiet benchmark cannot show, and every run on real machines had them |

**`slow-disk` misses its goal with large writes at a higher load.** After the deletion, one run of 83da346e with 16 nodes and the default mix took 938 ms on the idle machine, against a goal of 500 ms. The verdict came after 1.2 s, and the targets then switched over.
A pre-release 0.3.0 took 820 ms under a higher load. That case was not run with the deleted rule, which was meant for such a disk, **so the deletion may have contributed.** To find out, run `bench patch-cycle --nodes 16 --scenario fault --fault slow-disk` with and without 8a9f5921.

Counted over 17 files without their unit tests and without load shedding, failure detection now has 3,119 lines and 120 constants.

What stands in the way of a much smaller detector is that demotion masks neither a target's own node nor a volume that has it off, and that the health gate must name a slow disk even if no host waits for it.
