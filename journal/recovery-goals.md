# The goals of 0.5.0 for recovery and snapshots

Misses are bold. Unless a row says otherwise, the machine is a VM with 32 AMD EPYC cores, and the medium is tmpfs.

## Recovery

The copy rates are those of three shards. [Their entry](copy-rates.md#after-that-change) has each run, and the state of its machine.

| Goal | Figure | What stands in the way | `voldrain bench` |
|---|---|---|---|
| A default rollout of 300 settled nodes exposes no volume | None, in [the reconciler's model](upgrade-groups.md) | | None: a rollout's `--dry-run` counts them |
| After a second crash a volume serves within 2 s of the wave's return, with no I/O error | 0.4 to 0.6 s and no error, for 16, 256 and 1,024 MiB of missed writes; one run each on 4 overloaded Xeon cores. [0.3 s for 4 GiB](serving-restore.md) in an earlier build | | `--scenario second-crash` |
| Catch-up of scattered blocks at 250 MB/s | 304 to 308 in three runs, one of them with another allowance. **67 to 164** in four runs on disturbed machines, and **115** with one shard | CPU. One shard's thread is 91% busy at 115 MB/s, and each of three is 41 to 76% busy at 305 | `--scenario copy --copy catch-up` |
| Rebuild at 800 MB/s | **453 to 561** into an empty node, and **356 to 428** into a loaded one; four runs each | The receiver uses 79 to 100% of the budget that the bound on p99 gives it. A fixed window of 8 MiB gave 432 MB/s on one shard, with a p99 of 21 ms. Each byte is copied five times, and each copy is its own durable write | `--copy rebuild`, `loaded-rebuild` |
| Balancing at 230 MB/s | 310 on a quiet machine. **223 and 80** on a disturbed one | The budget shrinks when noise makes writes late: its window was 242 KiB in the first run and 111 in the last | `--copy balance` |
| Scheduled verification at 18.2 MB/s | 130; one run | | `--copy verify` |
| The write p99 rises by at most 2 ms or a half | 0.6 to 2.0 ms in six runs on a quiet machine. **Up to 9 ms** on disturbed ones, which includes **5.6 ms** in the catch-up of 4.3 GiB. **30 ms** on one shared disk | A stall of the machine counts in the copy's p99. Nodes that share a disk each budget it as their own | Every `--copy` |
| A real disk, beside fio | Catch-up 95 MB/s and loaded rebuild 268; one run each. fio wrote 294 in blocks of 4 KiB, and 1,599 in sequence | Four nodes shared the disk, which also served the sources' reads and three copies of the hosts' writes. No run had a disk for each node | The same without `--isolate` |
| In sync within 20 s after 3 minutes away | 15.3 s for 4.3 GiB; one run | | `--missed-size 4200MiB` |
| A dead node's 20 TiB are rebuilt in 10 minutes on 300 nodes | 4.6 minutes, calculated. On 300 processes, 450 replicas went to 264 nodes and at most two to one. That node gets 98 GB, at the slowest loaded rebuild's 356 MB/s. The goal needs 163 | | `--copy fleet-rebuild` |
| Copies back off under congestion | The simulator's `catch_up_finishes_on_a_congested_network` | | |
| Memory follows the stored data | 287 MiB for 1.5 million blocks in 20 TiB, where 0.4.0 took 1,441. 453 MiB for 1.6 million in 200 TiB; [one run each](map-memory.md) | | `io --shapes crash-restart` |
| The p99 after a crash, which was 121 ms | 0.84 ms at 20 TiB, and 0.90 at 200. On a disk it was 2.4, **38** and 2.5 at 20 TiB, and **142** at 100 | On the disk it was 118 and 1,120 ms before the crash in two of those runs, so the cold map is not the cause. Each followed a fill of 12 to 60 GB | The same |
| Discards of unwritten space allocate nothing and stall no store | [Fixed](map-memory.md) | | `io --shapes discard` |

## Snapshots and backups

| Goal | Figure | What stands in the way |
|---|---|---|
| No pause for a snapshot | A snapshot is a log entry. With hourly schedules, the worst pause of a patch cycle was 32 to 48 ms, and 29 to 45 without; three runs each | |
| None fails while replicas are away, and no drain waits | None of at least 500 changes failed in the simulator's `patch_cycle_fails_no_change_of_a_snapshot_and_no_request`. The PostgreSQL guest test takes one in mid rollout | |
| The p99 with 64 snapshots is 1.25 times that with none | Reads 1.03 and writes 0.98 on a disk. **1.46 to 1.64** on tmpfs. [The engine alone](snapshot-maps.md), in three and four runs | The miss is 30 to 60 µs. On tmpfs the p99 is one call of writeback, and a first overwrite also changes a leaf of the snapshot's map |
| A volume without snapshots is within 2% of its speed | -1.2%, +2%, +9% and +35% in [four workloads](snapshot-maps.md#without-snapshots); six runs each | The runs scatter by more than 2% |
| The upload after 1% of random writes is 1.1 times the change | 1.003 | |
| Backup at 400 MiB/s | 1,785 to a directory, 809 on a disk, and 703 to SeaweedFS. **250** for the first into a new bucket | [That server](backups.md) delays its first PUT by seconds, also for `curl` |
| Restore at 400 MiB/s | 639 to 709 | |
| Clone at 400 MiB/s | 956 with one replica on a disk. **257 to 350** with three on it | [The disk](fills.md#where-the-time-goes) is 94 to 96% busy, and fio reaches 425 to 540 for one read and three writes |
| Import at 400 MiB/s | 605 with one replica. **296 to 374** with three | The target's shard takes about 85% of a core, because it receives, sends twice, reads back and sends each block |
| Bounded memory | A node's peak was 363 MiB after the restore of 2 GiB | |
| 45,000 hourly schedules cause no store write and no longer pause | 33 to 35 transactions in 17 s with them, and 33 to 34 without. The first row has the pause | |
| Sequential reads after a month of backups keep half of their rate | 0.57 to 2.18 times in [four runs](snapshot-maps.md#the-repair), with 2.0 disk reads for each MiB as before | The repair waits while an older snapshot is kept |
