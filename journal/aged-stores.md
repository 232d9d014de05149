# Stores that discards and random writes have aged

## The allocator's memory and the start

**Problem.** Discarding 1% of the blocks one by one leaves 92% of all extents partly used. Each had a bitmap in one B-tree, a key
in a second, and a message in the catalog. We had guessed that new allocations would refill the holes, but a full store makes none.

| Option | Result |
|---|---|
| One bitmap of all blocks | 640 MiB for 20 TiB, also for a store without holes. Not built |
| Bitmaps on the disk, loaded on demand | Freeing a block would need a read, which can fail. Not built |
| Compaction | Needs a map from addresses to blocks. Not built |
| **The runs of 64 extents in one byte string, which is also their catalog entry** | Chosen. A start copies it, and a change rewrites about 500 bytes |

The allocator of 20 TiB alone, on one core of a busy machine, with the system's `malloc`:

| | Before | After |
|---|---|---|
| Resident memory | 1,691 MiB | 171 MiB |
| Its part of one sweep of the catalog | 299 MiB | 147 MiB |
| Loading that from memory, three runs | 15.6 to 20.3 s | 0.59 to 0.64 s |
| Freeing a block; allocating a run | 0.66 µs; 0.78 µs | 0.63 µs; 0.67 µs |

A start reads one to two sweeps from two copies, and a node's stores open in parallel. So such a node reads about 0.3 to 0.9 GB more,
which can miss the goal of 1 s. No disk of 20 TiB was available. With 16 or more free runs in every extent the entries take 680 MiB.

## Small discards

**Problem.** 30,000 discards of one block, each in another unwritten MiB, took 122 MiB. A discard has a stamp, which catch-up
needs, so each MiB got a leaf.

| Option | Result |
|---|---|
| Leave it: capacity sets 1/256 aside | The first answer |
| Give the whole MiB the discard's stamp | A delta replica would then claim zeros for blocks that it has never seen. Not built |
| **One range with a second stamp in the region's entry** | Chosen. 3,000 such discards take under 0.25 MiB instead of 12. A second range in one MiB still takes a leaf |

## The discard that held the event loop for 59 ms

*Wrong guess:* its submission, which took at most 1.2 ms. A checkpoint returned 128 runs to the allocator in each call, but merged
them first, and the allocator freed a run extent by extent. For 1 TiB of sequentially written data that took 154 ms, and now takes
6 µs. The reported run was not available, so this is its probable cause.

## A MiB that was first written in random order

Its blocks lie in the order of their checkpoints, so reading it takes up to 256 requests, which run in parallel. This is not fixed.
A volume of 512 MiB that was filled by random 4 KiB writes took 46 device reads for each MiB, and gave 385 MiB/s at depth 1 and 540 at
depth 8. After 1 MiB overwrites it took 7, and gave 451 and 603 (one run, 8 cores). A larger volume is worse: 207 reads allow 250 to
800 MiB/s on these disks.

| Option, none built | Why not |
|---|---|
| Give a region an extent once it has 16 blocks | A volume that is 6% written would take its full size |
| Rewrite a region when it becomes full | A read and a write for each block, in competition with catch-up, also if nobody reads it in order |
| Rewrite what a large read has just fetched | It helps only the second read, and leaves single free blocks |
| Rewrite a full region in writeback, within a share of its work | Under uniform writes all regions become full together, so most would never get a turn |

## A discard that returns less than nine tenths

**Problem.** [The independent check](independent-check.md) discards 256 MiB, and in 2 of 9 runs the files shrank by only 77 to 89%. At a
load average of 100 it failed 3 of 3 runs, with 85 to 87%.

*Wrong guess:* that a 1 MiB write takes a whole extent, and so shares none. That holds in the engine, and its test passed. But a target
splits a write that exceeds its window, and the parts fill gaps between other replicas' blocks. A trace of the allocator showed those
gaps falling from 33 to 6 MiB while the volume was written. After the discard, 23 MiB of data held 37 MiB of free blocks, which were
punched only on a full disk. Space reserved for writes in flight, the other guess, explained at most 14 MiB.

| Option | Result |
|---|---|
| An open extent for each replica | Up to 450 partly used extents, and small writes still share. Not built |
| Compaction | Needs a map from addresses to blocks. Not built |
| Punch every free run | An aged store would have holes in 92% of its extents, which each start allocates again. Not built |
| **Punch the emptiest extents once their free blocks exceed a quarter of the used ones, down to an eighth** | Chosen in 25d5255. One node went from 22 to 2 MiB of such blocks |

Seeds 20000 to 20005 then passed, with 13 discards at a load average of 90 to 190. Three of them also had the
[writeback batches](engine-goals.md#where-the-latency-goes). The limit of 4,096 extents with holes bounds the next start. So a large
store returns at most 4 GiB this way in one run, and the rest only when its disk is full.

## On real processes

One run each of a release build with the change of b7ede74, on ext4 and a 32-core machine with a load average above 100.

| Steps | Result |
|---|---|
| 30,000 discards of one block, each in another unwritten MiB | 37 MiB of containers after 12 s, and 7 MiB after 35 s |
| Fill 8 GiB, and restart until the volume is healthy, three times | 0.48 to 0.63 s, 10 MiB of anonymous memory |
| The same after discarding 1% of the blocks one by one | 0.17 to 0.22 s, 9 to 11 MiB. After a kill: 0.18 s, 13 MiB |
| Catch-up of 180,000 scattered writes to one idle volume | 2.4 s |
| Catch-up of as many to 450 volumes, beside 6,700 IOPS | 21 s, where a review of 0.2.0 measured 51 to 66 |
| Create 10,000 volumes on six nodes in tmpfs, with d95878d, twice | 2.8 and 3.2 s, against 2.1 and 2.5 for 0.2.0. No function dominates the profile |
