# Catch-up that hosts cannot feel

**Problem.** Each volume had one copy in flight, so a large one copied at the sum of the source's read, the network and the
receiver's sync: 12 MiB/s for scattered blocks from a cold source. And a replica became required as soon as it had caught up,
which an idle volume does at once, however saturated its node is.

## Many requests for one volume

The receiver does not know where the changed blocks lie, and a source returns only the prefix of a range that fits a reply.

| Option | Why not |
|---|---|
| 16 fixed regions | A small resync takes 16 requests instead of one, and a volume whose data lies in one region gets one |
| The source streams ahead | It needs credits and cancellation of its own, and uses one source |
| A list of changed ranges first | A second scan of the metadata, and a new message |

We chose ranges whose length follows the density of the last reply. The first request asks for the whole gap, so a small resync
is still one request. What a reply leaves is still a gap, so the durable state did not change. After any failure the copies run
one at a time, because the handling of corrupt blocks needs every source's answer for the same block.

**Figures, from a machine at load 80 to 100 on 32 cores, so only indicative.** `bench io --volume-size 48GiB --working-set 256MiB
--evict-cache --shapes restart --iops 10000 --duration 5s`, three nodes on one ext4 disk, 5.6 s away. Before is a release build of
02d56bd, which also lacks flow control and a fix of the disk's budget. After is a debug build.

| Volumes | Catch-up before, seconds | After |
|---|---|---|
| 1 | 3.1, 4.1 | 3.7, 1.3, 1.7, 1.3, 1.3, 1.2 |
| 150 | 1.7, 1.7 | 2.4, 1.1 |

In the run of 3.7 s the volume got 6,000 of its 10,000 IOPS, and requests waited up to 1.6 s. It did not recur, and the cause is
unknown. Phases without a catch-up reached 0.4 s in other runs. One suspect is the CPU time of many scans on the source's shard,
which no budget counts.

## Pacing

The disk's budget used to gate the requests. With 32 slots, all would start when it had room, and their replies would reach the
log together. Replies now wait in the scheduler, and each is installed when the budget has room. One is installed every 250 ms
regardless, so that a saturated disk cannot starve a restore.

## Promotion

A syncing member already receives every write, so requiring it adds no load, only waiting. The target therefore compares its
decaying peak latency with the required members'. An idle volume is measured with entries that change no block. Holding back the
replica's `Complete` by its node's latency was rejected: the replica cannot know that its peers are as slow, or that the volume
needs it.

## Connections

Standby links were spread over 1 s, which is 5,800 handshakes a second for a wave of 10 among 300 nodes. The period is now 20 ms
for each peer. The effect on bystanders has not been measured.

## The rules in release 0.2.0

The receiver paces itself. Each shard requests 32 copies of 256 KiB ahead, or 16 of 1 MiB when it has no host I/O, and
writes them as its [disk's budget](../docs/storage.md) allows, which follows the latency of host I/O. Sources read on the same
budget. Repairs go first, then the volumes with the fewest in-sync replicas. A gap that takes more than one copy is
divided into ranges that all in-sync members serve at once. A backfill, a salvage and a repair have one copy in flight.
