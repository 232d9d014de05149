# Volumes starve and lose replicas on disks that are slower than their load

**Found by** earlier benchmarks ([saturated-disk.md](../saturated-disk.md), [flow-control.md](../flow-control.md)), without a script.

**Reproduction.** `bench patch-cycle --isolate --no-control --layout uneven --nodes 6 --iops 4800 --probes 3 --seed 1 --away 3s --warm-up 15s --working-set 300MiB`,
in a blkio cgroup that limits each loop device to 8 MB/s from 5 s to 31 s. Debug builds on 4 cores, one run each. A trial build of the
benchmark logged each pause over 3.5 s, with the time that its request spent in the client library.

| Build | Worst pause | Failovers, dropped replicas | Longest hold of a switchover |
|---|---|---|---|
| Before | 14.2 s | 3, 14 | 4.3 s |
| With the changes to targets and stores | 10.3 to 13.3 s in three runs. In the two that logged pauses, all over 3.5 s were of reads | 0, 0 | 1.4 s |
| And to the client library | 4.9 s, of a read that waited for a free slot of the generator and then took 3 ms | 0, 0 | 1.1 s |

## Causes

| Cause | Fix |
|---|---|
| In a backlog of over 9.5 s the oldest write was always served, and timed out before its commit. The volume finished nothing while the overload lasted | A write that would time out is returned before it is logged |
| The store takes one record of each replica in turn, so a deep log outlasted its requests, and their retries waited behind it | A slow log takes fewer entries, and so does a new burst beside a late disk. Old records share an eighth of the store's log |
| Each part of a large write waited for credit and for a turn of its own | A starved volume sends the rest of its write at once |
| A volume that had just been answered took the starved volumes' room out of turn, and others filled the room that the first in turn needed on two links | That room follows the order, and half of it is kept for the first |
| A new epoch waited for the whole old log in turns, gave up its path after 2 s although its members worked, and then queued its first write last | The fence and the first write go first, in the store and for credit. Working members count as progress |
| `Slow` compared a member with one write of each other member, which in turns can be fast by chance | It needs three quarters of the shard's other disks to be on time |
| The client library kept a volume's reads behind its waiting writes | Reads have lanes of their own |

**Wrong guesses.** Turns of 256 KiB for all old records raised the store test's pause to 19 s, because under an unbounded backlog every
record is old. A quarter of the log gave 4.7 s and an eighth 4.52 s, against that test's 4.5 s, so extensions end when one round takes 2 s.

**Cost.** In such an overload, writes are returned to their hosts up to 4 s sooner, and a starved volume's write of 1 MiB is not split.
A slow disk's replica is dropped by the controller's verdict, not by its target, while many other disks are late too,
on three other nodes or including one of the volume's.

**Regression** (`recheck9-slow-node-with-several-disks-stays`, found by a model that rechecked this fix). The share counted the other disks of the
slow node, and in a small cluster one other slow node exceeded it, so slow replicas stayed and every write waited for them. The member's own
node no longer counts, and the late disks must include another member's or span three nodes. Requiring another member's disk in every case
failed `many_busy_links_to_slow_disks_starve_no_deep_volume_and_fail_no_member` with two false verdicts.
`slow_member_fails_although_a_disk_of_other_volumes_is_slow_too` failed before the fix. `late_disk_counts_as_load_only_for_members_on_other_nodes` covers the own node.

**Still open.** A round of one write for each waiting replica, and the writeback between two checkpoints, take what the disk needs
for them. With 225 replicas on a disk with a quarter of the bandwidth the model paused for 4.2 to 5.0 s. With less it exceeds 5 s.
Only more bandwidth or less load helps there.

**Requests over 10 s.** The 10.6 s and 24.8 s of the earlier runs are an application's latency, which includes the host's queue and its
retries. The bound of 10 s is for one command at a node. The longest wait that a target reported in these runs was 9.55 s.

**Tests.** `replicators/slow_disks.rs`: loads like those of its drains paused for 12 to 18 s before, and its deep writer for 7.6 s without the limit on a new burst. Also `read_is_sent_although_slow_writes_of_its_volume_wait_for_the_queue`.
`drain_pauses_no_volume_for_5_s_on_disks_with_a_tenth_of_the_bandwidth` is expected to fail.

## Regression on disks with a high fixed latency

A model that rechecked this fix found `recheck9-log-depth-limit-starves-writes`: with 1.1 s for each disk operation, 128 writers waited up to 32 s
instead of 4.4 s. An entry that waits for the frame before its own is over 2 s old, so the limit on the log's depth was reset again and again,
although the disk commits all waiting entries at once. Now the limit needs evidence of turns: two group commits of a member have omitted the entry,
and together covered at most 16 entries. A member that commits larger batches is also expected to take its measured latency, not eight times that,
because writes that had waited 5 s for a rate limit were returned although they would have finished.

**What failed.** Two commits alone were not enough evidence, since a frame can leave a few entries of a burst behind. A limit of the size of
the last commits paused the deep writer of `slow_disks.rs` for 6.2 s.

**Still open.** Behind a rate limit, on three such disks with unequal latencies, a write takes up to 11.7 s in the model, and 8.9 s if no write is returned early.
Expecting only the measured latency while a rate limit has a backlog also gave 8.9 s, but still 17 s at 5 IOPS. It raised the pause of rate-limited
deep writers on overloaded disks from 2.8 to 7.1 s, and was dropped.

**Tests.** `replicators/log_depth.rs`. `rate_limited_write_takes_under_10_s_on_disks_with_unequal_high_latencies` was expected to fail, and passes in 0.5.0.
