# The engine's format: blocks, pages that are copied on write, and a catalog

**Problem.** The first engine kept a sparse file for each replica and updated its metadata in place. On uncached data it needed three serial reads for a read, its start read gigabytes of log, and a discard stalled the file system. The replacement had to map 20 TiB in 1 GiB of memory, start in a second, store scattered 4 KiB writes cheaply, and never present lost metadata as zeros or old data. [engine-scheduling.md](engine-scheduling.md) has its pacing and the measurements. Unless a number is called measured, the options here were compared by calculation.

## Unit of allocation

| Option | Outcome |
|---|---|
| Extents of 1 MiB, mapped in memory | 500,000 scattered writes take 490 GiB, and a delta replica is mostly such writes. The map takes 320 to 480 MiB, all of which a start must read |
| Extents of 64 KiB | Still 32 GB for that layout |
| Slabs for sparse regions, and promotion to an extent once a region has 32 blocks | Two allocators and a mover. A region with 33 blocks wastes 87%. A large write that is not aligned cannot bypass the log |
| **An address for each block, in its leaf** | Chosen. Space is exact, a write of any alignment can bypass the log, and a snapshot could share single blocks |

The price is that the address is known only after the leaf. So the parent entry holds the region's longest run of consecutive addresses, and a read fetches that beside the leaf. A region that was first written in random order stays fragmented, as it did in a sparse file: its reads take two serial requests, and nothing defragments it.

The allocator has a bitmap only for partly used extents. If discards of less than 1 MiB left every extent of 20 TiB partly used, it would take 1.2 GiB and the start would read it all. Small allocations fill holes first once they exceed a threshold, which should keep that far away. That was wrong: see [aged-stores.md](aged-stores.md).

A region with one block still takes a leaf, so single scattered blocks take twice their size, as before. Putting that block's entry in the parent would remove the leaf. It was left out because it would also remove the leaf reads from the scattered benchmark layout, which stands in for dense volumes.

## Pages in place or copied

In place, a leaf and its data can both be lost by a device or a rolled-back file, and the old pair passes every check. Only a parent that names the child's version detects that. Then each write changes the parent anyway, so copying on write costs nothing more, and it gives atomic pages and batches of 32 leaves in one write.

The parent must not be written for each write: with 160,000 group pages and 4,000 writes in a checkpoint, almost every write would take a page of its own. So the catalog holds up to 8 changed regions for each group, at 33 bytes each, and the page is rewritten for the ninth. That bounds the catalog at about 24 MB for 20 TiB on average. Group pages are loaded on demand, so a start reads none.

Deferring the leaves too, with block entries in the catalog, merges nothing for uniform writes over 20 million leaves, and reads each leaf twice: for the address and for the merge.

## Catalog

A full snapshot for each checkpoint is a burst. A journal with occasional snapshots is a rarer burst. The sweep writes two bytes of old state for each byte of changes, so there is none, and a start reads at most three times the state from each copy.

The allocator is stored as it is at that moment, with a list of the ranges that the checkpoint does not refer to. That avoids a second allocator that describes the past.

**Wrong guess.** A checkpoint's entries first went into one frame, of about a megabyte. Timers in the event loop showed 23 to 38 calls of over 1.2 ms, up to 5 ms, in 24 s. Partial frames of 64 KiB, together with smaller steps, cut the longest iteration at a node's load from 3.6–5.8 ms to 0.7–2.0 ms (measured).

## Redundancy

The catalog has two copies. Pages and log descriptors have one, with a CRC-64. A CRC is linear, so one inverted bit can be located, with a chance of 2^-49 that other damage is taken for it. That is 15 lines, against doubling the page writes. Data keeps CRC-32C, for which the same trick would accept one garbage block in 130,000.

## Large writes

| Option | Outcome |
|---|---|
| Data and frame together, and one flush | Recovery must verify the data of the last frames, and an overwrite in place can make an acknowledged frame look torn. Every replica waits behind the megabyte |
| **Data durably first, then the record** | Chosen. Two flushes, but only that replica waits, in its own queue |

The queue also answers the full disk. The first engine failed the replica and kept its data in the checkpoint. Now a record that has no space is simply not logged yet, so no state is rolled back. This required durability to be reported for each replica.

**Wrong guess.** On a full disk, large writes first fell back to the log, to overwrite in place. The log cannot grow then either, and they waited for ever. They now bypass it from the reserve, which the replaced blocks refill.

## Faults that other tests found

The model test passed 3,200 seeds after one fix, a missed wake-up of a failed store. It has no damaged files, and both of these were found by tests of whole clusters:

- **Lost writes.** A bypassed entry is replayed with zeros in place of its data, which is read only if the entry stays uncommitted. That read was skipped for a damaged replica, on the assumption that nobody uses its tail. A new target does adopt it, and committed the zeros: 2 of 2,000 simulator seeds. Every tail is now loaded and checked.
- **A swapped log file** went unnoticed between the start of a generation and the end of the previous one's checkpoint, which under load is most of the time. The checkpoint's first catalog frame now records that the new file is in use.
