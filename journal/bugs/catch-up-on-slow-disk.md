# A catch-up on a slow disk does not end, and a busy node is degraded

**Found by** the [independent check](../independent-check.md#the-last-build) (seed 70017), and by reasoning in [background-budget.md](../background-budget.md). There was no script.

All runs used debug builds of 0.4.0 on 4 busy cores, once each. A blkio cgroup limited the disks.

| Run | Result |
|---|---|
| `bench patch-cycle --isolate --nodes 6 --iops 3000 --away 25s`, all disks at 24 MB/s | In sync 10 s after the return, without a verdict. The limit began in the prefill, where it degraded one node, which passed its first probe |
| The same with `--away 8s`, and only the returning disk limited, to 6 MB/s for 55 s | Degraded twice, with a passed probe in between. In sync only after the limit had ended. No pause over 0.9 s |
| The check's `drain-under-overload`, with all disks limited to 40 MB/s at its start | One node was degraded before [the fixes for slow disks](starved-volumes.md), and two after them. The longest request took 8.6 and 5.03 s |
| The check's seed 70017 | No verdict on a disk, but another violation ended the run in its first episodes: a host lost its last path after a growth |
| The simulator: six equal disks, saturated unevenly by deep writes, through a drain and a catch-up | No verdict in 4 runs |

**Seed 70017 did not reproduce.** No node kept failing its probes after its limit had ended.

**Cause.** A replica cannot catch up while hosts write more than its disk takes, unless the hosts wait for that disk, which the verdict is there to
prevent. So the replica belongs elsewhere. But a passed probe restarted the time until `rebuild_after`, so a disk that alternated was never rebuilt.

**Fix.** A relapse continues that time, unless the node has since been in sync for as long as its last exclusion, has restarted or has been retired.

**A gap in that fix** (`recheck12-passed-probe-discards-rebuild`, found by a model that rechecked it). Each passed probe made the old replica current
again, so its unfinished replacement was deleted as surplus. The old one is now the surplus until its node has stopped relapsing.
`rebuild_continues_while_a_disk_that_keeps_relapsing_is_in_sync` failed before.

**A wrong test.** `catch_up_ends_on_a_disk_with_half_the_bandwidth_of_an_open_loop_load` expected three replicas after 60 s with a `rebuild_after` of
30 minutes. Its node fails every probe, at each of nine bandwidths from 400 to 1,500 KiB/s, so it never showed this bug. The same script with a
`rebuild_after` of 20 s remains as `replicas_on_a_disk_that_is_slower_than_its_load_are_rebuilt_elsewhere`.

**Cost.** A node that is out of sync for most of `rebuild_after` is rebuilt, also if no single verdict was long.

**Still open.** A disk that saturates while others do not looks like a faulty one unless it does 1.5 times their work. In the simulator, the busiest of
six equal disks, with a third more work than the median, got a verdict at 1 of 16 bandwidths. A factor of 1.15 for disks was tried, in the symptom detector alone and in the starvation detector too. That disk got its verdict both times, at 1,050 KiB/s with seed 0, and the cause was not traced.
A still lower factor was not tried, because each step exempts the faulty disks of more nodes. Nodes report only the time above 10 ms, so the leader cannot see that the other disks are close to their limit too.

**Tests.** `replicas_on_a_disk_that_relapses_after_each_probe_are_rebuilt_elsewhere` failed before the fix, and
`replicas_stay_on_a_disk_that_is_in_sync_for_most_of_the_time_between_verdicts` bounds it. `disk_that_saturates_first_among_equal_ones_is_not_degraded` is expected to fail.
