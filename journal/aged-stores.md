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

## A discard that returns less than nine tenths

[The independent check](independent-check.md) fails this in some runs, and the cause is unknown. Two guesses were examined:

| Guess | Result |
|---|---|
| The volume shares extents with other replicas' small writes | By the allocator's code, a 1 MiB write takes a whole extent while one is free. Not measured |
| Space reserved for other volumes' writes in flight hides the gain | Pausing the load for 40 s shrank the files by 0 to 14 MiB on six nodes. All six had freed at least 251 of 256 MiB, so the failure did not occur |
