# Converting the stores of 0.1.0

**Problem.** A node may hold 20 TiB on a nearly full disk. The old engine must not stay to serve, a crash may come at any step, and the old store may itself be the remains of a crash.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Rebuild each node from its peers | Moves every byte over the network, and a single-replica volume has no peer |
| Keep the old engine, and scan it into the new one | Its recovery writes to the files that the conversion is freeing, and all of it would stay in the tree |
| Copy the replica files, then replay the old log into the new store | A repeated `Append` is invalid, so a crash would need a second log position. A discard that the crash interrupted would first convert as millions of corrupt blocks |
| Replay the old log into memory, and read the files beneath it | The result is a pure function of files that do not change, and each batch is an idempotent `Install`. It holds the old log in memory, up to the old `max_log_size` for each shard |

The progress replaces the old `checkpoint`, with version 2 in its header. So one rename both starts the conversion and makes 0.1.0 refuse the directory, in which it would otherwise serve a replica with holes.

## Evidence

- The oracle is release 0.1.0 itself. A generator linked against it ran random histories on its crash model, and saved each store's files with what that release read from them. 1,024 stores converted to the same states, stamps, data and corrupt blocks, on a disk with exactly the space that the check demands. 24 are the committed fixture.
- 106 of the stores were crashed at every step of the conversion, and again during the resumption.
- Three nodes of the released executable wrote 423 MiB each on XFS, and were killed. One conversion was then killed three times. Every block read back, and the replicas were identical.

## What went wrong

- The first space estimate allowed twice the containers' headroom, and a store of the fixture ran out of space. It is now four times.
- The first order checked the space after the data directory was opened. That rewrites the identity, so "nothing was changed" would have been false.
- A damaged replica file was first converted to a gap over all blocks. It now stays damaged, as in 0.1.0, so that the tested recovery applies.
- systemd would have killed a long conversion every 90 s. The node now extends the timeout.

## The procedure

Blocks move in batches of at most 256 MiB: the new store takes a batch, the file `checkpoint` records the progress, and the old space is freed. After a crash, at most one batch is repeated. Stamps, tails, gaps, deltas and corrupt blocks carry over, and a log that was not closed cleanly is replayed, in memory.

A replica whose old file is missing, truncated or swapped is damaged and is rebuilt. After a hole in the old log, the replicas that may have lost writes catch up. A corrupt or missing `checkpoint` stops the start.
