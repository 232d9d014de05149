# Block metadata and recovery

**Problem.** Each block needs a stamp and a checksum. A node has 450 replicas of 100 GiB (12 billion blocks) and 256 MiB of memory. A scan for changes must cost about as much as the changes, and metadata that was lost must not look like a block that was never written.

| Option | Why not |
|---|---|
| The highest stamp of each 1 MiB region in memory | 46 million regions, 370 MB |
| The highest stamp of each 64 MiB in memory, then leaves | A few thousand random writes touch every entry, and a scan reads all 400 MB of a replica's leaves |
| One checksum for each metadata page | A torn page would destroy the metadata of blocks that the log does not replay |
| Initializing a region's whole leaf page at its first write | After a crash, a summary may be ahead of its page. Telling that from corruption needs a generation in every summary |
| **Three levels, entries checked one by one, and a bitmap of leaves in each summary** | Chosen |

The top level takes 24 bytes for each written 128 MiB: at most 8.6 MB for that node, by calculation. A process with 450 replicas of 100 GiB, 75,000 scattered writes and one recovery peaked at 58 MiB.

A read tries the leaf first and needs the summary only if the leaf is invalid. That makes it two system calls, and obliges every zeroing to remove or rewrite the leaves that it covers.

## Failures

A failed write fails one replica, and its unwritten changes move into the checkpoint. Failing the store instead would let one volume beyond the file size limit stop the node after every restart. A failed sync fails the whole store: the changes have left memory by then, and only the log still has them.

After a restart the page cache may hold frames whose sync failed. Recovery writes the unconfirmed frames again rather than only syncing them.

## What the model test found

The test runs random histories with reordered jobs, disk faults and crashes, also during recovery. All three bugs had passed review by reasoning and every scenario test.

| Seed at the time | Bug | Fix |
|---|---|---|
| 86 | A replica was deleted during a checkpoint, which listed it but no longer synced its file. The deletion was lost in a crash, and the replica came back with a torn block | The checkpoint waits until the deletion is durable |
| 2,368 | A scan overlapped a flush that failed between a block and its leaf, and reported corruption | Such a result is discarded |
| 23,071 | Installing zeros with stamp 0 over a never-written range was skipped as a no-op. In replay that left a leaf from before the crash | No write is skipped |

With these fixes, 60,000 seeds of eight crashes each passed.
