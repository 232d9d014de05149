# Every wait has a bound

**Problem.** Flow control stopped overload from causing failovers, but it did so by making someone wait without bound.

**Method.** Test builds, three nodes on tmpfs with one shard each, on a 32-core machine that others were compiling on (load average 40 to 180). One run each, so only large differences count.

| Case | Before | After |
|---|---|---|
| A 1 MiB write beside 150 volumes of 4 KiB at depth 32, all nodes on one CPU | 15.5 s, which was the whole run | 0.51 s |
| Bystanders' 1 MiB writes while a node with 200 busy volumes is drained, four nodes on one CPU | 13.7 s | 1.6 s. The busy volumes' own queues took 0.43 s at the median, and 2.7 s at most |
| Another host beside four that leave 4,000 large reads unread | 20.2 s | 0.11 s |
| Catch-up of 61 volumes at depth 128, on half a CPU share | None had ended after 54 s | 28 s |
| 1 MiB writes at depth 128 behind 2 IOPS and 2 MiB/s | 310 timeouts | None |
| A reconnection with 30 writes behind a rate limit | 7.8 s | 4 ms |
| Peak memory with a limit of 512 MiB in a mock cgroup file | 800 to 900 MB | 180 to 190 MB |
| Refused thread creations with `pids.max` 16 and `io_backend=threads` | 18,386 | 0 |
| p99 of a light volume beside 150 hosts of small writes, against its own | 4.1 and 5.6 times | 4.6 times. **The goal of 3 is missed** |

## Credit

Usage decays, so with 150 volumes none ever has 1 MiB of it, and a large write ranked last for good. Fair queueing without decay would give it 1 MiB in each 150, which is 5 s at that throughput.

| Order | Outcome |
|---|---|
| Start of the wait, plus 25 ms for each doubling of usage | A large and a small writer no longer shared a link equally |
| **Usage, but first whoever was not served for 250 ms** | Chosen. It changes nothing until someone starves |

## Catch-up

Pacing was not the cause. Writes ignored a syncing member's window, so a slower member fell ever further behind. Heavy writes now need its credit. Doing so from the start of its session made a member with an almost dead link hold writes for 250 ms, so it must first have made an entry durable. Its window then keeps its latency at 50 ms by design, which the test for promotion had to allow.

## Rate limits

**Wrong guess.** The node returned commands that waited for memory after 5 s, before the limit yields at 8 s, so their retries lost their age. Raising that to 9 s was necessary, and changed nothing: the client library keeps 4 MiB in flight, and the requests timed out in its own queue.

Sending every command that had waited 2 s fixed that, and raised the slowest request of a plain overload from 12 to 27 s, because a command that the node returns loses its turn. The library now does so only if the backlog would take 15 s.

## Buffer memory

With a small pool, the new record of waits showed 64 KiB reads waiting 5.5 s for memory: each lane got one command a round, and a round was forty 1 MiB writes. A turn of what the lane has room for left 6.4 s, because the previous turn overshoots. A turn of 1 MiB gave 0.86 s.

## The pause on a saturated disk

`bench patch-cycle --layout uneven` with 30 nodes on one virtual disk, release build, on an otherwise idle machine. Six runs had worst pauses of 8,366, 1,675, 1,622, 909, 954 and 75 ms. The requests had waited for a disk. The store's debug log showed single requests of 0.25 to 1 s, full frames, and records that waited up to 5 s to enter the log.

**Wrong guess.** Light replicas filling the generation and so starving heavy ones. The longest waits ended with the generation at 34 MiB or less, and that limit is 45. The log has one frame of 1 MiB in flight, so at 120 ms it takes 8 MB/s, and each node received about 13. Writeback has the same kind of limit. A simulated disk with a fixed latency shows it, with 13 MB/s over 450 replicas, here as the longest wait of a write:

| Latency, and for how long | Before | Frames grow | Frames and writeback, up to 4 times | Up to 8 times |
|---|---|---|---|---|
| 60 ms for 10 s | 0.20 s | 0.20 s | 0.15 s | 0.15 s |
| 120 ms for 4 s | 3.8 s | 0.31 s | 0.30 s | 0.30 s |
| 120 ms for 10 s | 9.6 s | 6.1 s | 0.30 s | 0.30 s |
| 200 ms for 4 s | 4.0 s | 1.7 s | 0.74 s | 0.67 s |

**Not merged in this form; see [saturated-disk.md](saturated-disk.md).** The trial multiplied both limits by the log's latency over 20 ms. Two fault tests then failed, and neither failure is explained: a request took 1.97 s in `a_disk_with_200_ms_of_latency_pauses_no_volume_for_seconds`, and `transient_and_lasting_errors_of_any_access_lose_nothing` opened a store as corrupt ("newer than both copies of the catalog"). Counting only frames of 256 KiB or more passes both and gives 1.1 s in the last row, but those tests' frames are too small to reach it, so it proves nothing. Larger frames also need a larger `MAX_HOLE_BYTES` in the replay.

## Naming the cause

Timestamps on every stage of every request would cost the fast path. A target instead samples its oldest read and write at each 50 ms tick, and a request of 100 ms takes the source that covers most of its life. A target cannot tell a stopped peer from its link, so each shard reports its own late ticks, and the controller matches them by wall clock.

## The rules of release 0.5.0

### Where a request waits

| It waits for | Until | Then |
|---|---|---|
| An entry in its host's queue, which has 128 to 1,024 entries by the node's memory | | |
| Memory. A large write gets its R2T only then, so its data stays on the host | 9 s | It is returned |
| Its volume's rate limits | 5 s | It goes on |
| Room in the node's egress window, and credit on each link and disk that it needs | 9.5 s | It is returned |
| Its replicas, once it has had its turn | 10 s for a read, and 14.5 s for a write | It is returned |
| The network to its host, if it is a read whose data is ready | A further 5 to 10 s | It is returned |

The times count from its arrival at the node, so a node answers each command within 20 s, and within 15 s if the host takes its data. A returned command has the status
Internal Path Error. Linux and the client library submit it again on the same path, and the application sees only the
delay. No socket that volumes share is ever left unread because of them. A volume gives up its path only when it makes
no progress for 2 s, or longer if round trips are long. When a host ends an association, its requests that have not started are dropped.

Busy volumes get equal [credit](../crates/replication/README.md#credits), light requests have room of their own, and a volume that has waited 250 ms goes first, as does one that has just switched over. Heavy writes slow down to the pace of a replica that catches up.

### Every wait has a bound

A saturated node or link serves all its waiting volumes in turn, so a volume's pause is a small multiple of one such round, whatever the depth of the others' queues.

- A volume that is not served goes ahead of those with less usage after 0.25 to 1 s, longest wait first. It keeps that position when its requests are returned.
- After 0.5 s without a write in flight, a volume sends its next write in parts of 256 KiB, whatever the congestion windows of its links allow. The same holds for entries that a demoted or reconnected replica has yet to be sent.
- Each waiting volume may have 8 KiB of reads and 8 KiB of writes in the egress window, and each link 16 KiB in flight. Only lost packets lower these, and round trips over 0.5 s the first.
