# Controller: one event loop, short reads and paced joins

**Problem.** A failover waits for the controller, so nothing else may hold it up: a listing of 45,000 volumes, a frozen node, a client that does not read. The figures below come from `cargo bench -p voldrain-controller`, on a 32-core machine whose load average was 45 to 220, so differences below a factor of two in time mean little.

## Reading the state

| Option | Outcome |
|---|---|
| A read-write lock around the reconciler | A reader holds up the writer for a whole listing. Not built |
| A copy of all views, updated from changes | Doubles the memory and the work of every change. Not built |
| Closures sent to the owning thread, 250 items each | Chosen. JSON is produced on another runtime. 45,000 volumes list in 0.54 to 0.68 s |

A filter that matches few volumes still scans them all in one read: 7 ms at 45,000 and 21 ms at 150,000. A dry run takes 14 to 44 ms at 300 nodes. Both delay a failover by that much.

Waiting is a call of its own, not a mode of each command. A command that also waited would be interrupted when the leader changes, and the client could not tell a refusal from a lost wait. A waiter evaluates its condition after each change and then pauses for ten times what that took.

## All nodes joining at once

After an election every node asks for its snapshot, which lists all peers. The first version built all snapshots in one pass, and each connection's write buffer then kept its snapshot's size. Admitting 128 nodes at a time and releasing the buffer were made together and not measured apart.

| Nodes | Peak memory in a cold start, before | After |
|---|---|---|
| 300 | 202 MiB | 114 to 133 MiB |
| 1,000 | 815 to 892 MiB | 296 MiB |

The time did not improve. A cold start takes 1.2 to 1.5 CPU seconds at 300 nodes and 5.8 at 1,000, and a single pass in it can take more than 250 ms. The profile is flat: no function has more than 7%. A takeover at 1,000 nodes therefore takes 7.5 s, above the goal of 5 s that 300 nodes meet. The next step would be to send a reconnecting node only the changes since its revision.

**Wrong guess.** Answering the API as soon as the records were loaded looked best for the cold start: 0.48 s. But for the next half second that leader knew no node as online and listed every volume as unavailable. It now holds requests until the nodes have reported.

## Bounding each pass

Planning a rebalance blocked the core for 133 ms at 300 nodes and 435 ms at 1,000. It now runs in 30 and 85 steps. With the model's nodes included, the median step took 2 to 3 ms and 4 to 8 ms in two runs, and the longest 11 to 24 ms and 33 to 162 ms.

A pass now handles node messages for 10 ms, and one step builds 8 snapshots. Cold starts at 300 nodes, with a load average of 75 to 130:

| Variant | Longest pass, as a histogram bound | CPU seconds |
|---|---|---|
| Unbounded, 5 runs | 0.25 or 0.5 s | 1.4 to 1.8 |
| 10 ms and 8 snapshots (kept), 6 runs | 0.1 or 0.25 s | 1.8 to 2.1 |
| 25 ms and 32 snapshots, 2 runs | 0.5 s | 1.8, 2.0 |
| The second, without reconciling a node's volumes at its admission, 2 runs | 0.25 s | 1.7, 1.8 |

Smaller batches cost about a quarter more CPU. The last variant was expected to halve the work, and was dropped because it barely changed it. At 1,000 nodes the longest pass is now below 0.25 s, but a takeover took 8.8 s, so the goal of 5 s was still missed there, until the changes below.

## Creation and takeover at 1,000 nodes

Creation grew faster than the fleet: 0.7 s, 10 to 20 s and 60 to 104 s for 4,500, 45,000 and 150,000 volumes. A profile confirmed that each new path of a host sends its whole path list to all its other nodes, and that each new connection reconciled all of the host's volumes. In a takeover, every volume was reconciled seven times: at the load, and at the admission and the first report of each member.

Each row includes those above it. Two runs with a load average of 110 to 135, so only large differences count:

| Change | Create | CPU seconds in a cold start |
|---|---|---|
| Before | 106, 97 s | 8.7, 8.5 |
| Commits in the log with larger batches, and path lists as sorted vectors | 34, 30 s | 8.9, 6.8 |
| The client splits a large apply by host, and a connection dirties only the volumes on its node | 37, 15 s | 7.0, 7.8 |
| Volumes are reconciled only when no node waits for its snapshot | 29, 21 s | 5.7, 5.3 |

The first two changes were not measured apart under equal load. On an idle machine, three alternating runs of all of them together:

| | Before | After |
|---|---|---|
| Create 150,000 volumes | 46 to 51 s | 8.1 to 8.8 s |
| Retire 34 nodes | 1.0 to 1.3 s | 0.42 to 0.48 s |
| Restart them, until healthy | 1.8 to 2.3 s | 0.64 to 0.84 s |
| Leader killed, until the drain resumes | 6.2 to 8.0 s | 4.2 to 4.4 s |
| Cold start | 4.7 to 5.6 s | 2.5 to 2.8 s |
| Peak memory | 313 to 323 MiB | 355 to 362 MiB |

The benchmark had used the C library's allocator and not the binary's. This table's "before" still does, and the previous table's does not.

**A stall that the benchmark found.** Once a new leader waited for nine tenths of the nodes to attest its store, a cold start at 300 nodes took 11 s. Only 128 nodes could send `Hello` before a snapshot went out, and the others waited for those to time out. A node now gives its permit back while the store is not attested.

**Listing.** Encoding a chunk while the next is built, and parsing a page while the next is fetched, took 45,000 volumes from 0.47 s to 0.39 and 0.42 s, and gained nothing on a loaded machine. Not kept. The 1.5 s on separate machines is unexplained. Compression is the next thing to try there.

## Release 0.1.0, for comparison

On an idle 32-core machine, at 300 and 1,000 nodes, a drain resumed 2.9 and 5.1 s after the leader was killed, a cold start took
up to 1.0 and 6.1 s, and the leader peaked at 142 and 356 MiB. A development version of 0.3.0, on 8 cores
with steal, took 3.5 and 8.8 to 15 s after the kill, and peaked at 192 and 515 MiB. Only the memory is comparable.

## Paying for the saved records

**Problem.** With 0.3.0's features, creation took 4.0 s against 3.2 s for bfadbf9, a cold start 1.22 s against 0.83 s, and the leader 213 MiB against 180.
Flat profiles had shown no cause. Profiles with call stacks, by thread and by phase, and a heap profile did.

| Finding | Change in 35dfcf1 |
|---|---|
| A host's entry was cloned and encoded for each of its 78 or so paths, and a peer for every node. Queued snapshots were a quarter of a cold start's heap | `SharedEntry` is built and encoded once. The bytes on the wire are the same |
| Commits shared two threads with every node's stream | The streams have four threads of their own. Two could not be told apart from four |
| B-tree insertions were 16% of the reconciler's thread in a cold start of 1,000 nodes | A node's volumes and hosts are sorted vectors |
| redb's cache held 16 MiB of records that are read once | 2 MiB |
| A page of 10,000 volumes took 14 MB | The client asks for 2,000 |
| Events were cloned for each chunk, and channel slots and `MoveState` were as large as their largest value | Pointers |

One or two runs of each step, with 300 nodes on redb and tmpfs. The load average was 130 to 175, so the times do not separate the steps.

| Step, with those above it | Peak, MiB | Peak of a cold start | Its CPU seconds |
|---|---|---|---|
| Before | 227 | 226 | 2.4 |
| Shared entries and events, stream threads | 218 to 225 | 208 to 214 | 1.8 |
| Sorted vectors, smaller pages | 200 to 203 | 201 to 211 | 1.5 to 1.8 |
| Smaller cache, boxed messages, the scan freed as it is copied | 181 | 178 | 1.9 |

Medians and ranges of three alternating runs with `--waves 1`. The 300 nodes ran fd26322 with redb on ext4 (synced write 0.12 to 0.16 ms), on 12 cores of an
idle AMD EPYC. The 1,000 ran 35dfcf1 before its last rebase, with etcd on tmpfs, on 12 cores of a machine with a load average of 110 to 135.

| | 300: bfadbf9 | After | 1,000: bfadbf9 | After |
|---|---|---|---|---|
| Creation, s | 3.14 (2.71 to 3.74) | 3.20 (2.95 to 3.43) | 31 (20 to 33) | 32 (19 to 33) |
| Listing, s | 0.41 (0.40 to 0.60) | 0.52 (0.52 to 0.56) | | |
| Retirement, s | 0.31 (0.29 to 0.33) | 0.33 (0.29 to 0.34) | 1.3 (0.8 to 1.3) | 1.2 (0.8 to 1.7) |
| Restart of a wave, s | 0.31 (0.31 to 0.37) | 0.35 (0.29 to 0.36) | 3.0 (1.7 to 3.1) | 1.9 (1.8 to 2.4) |
| Leader killed, s | | | 8.7 (6.7 to 9.3) | 7.1 (6.4 to 8.5) |
| Cold start, s | 0.77 (0.73 to 0.97) | 0.75 (0.75 to 0.85) | 5.7 (5.2 to 6.3) | 6.0 (5.6 to 6.6) |
| Peak, MiB | 185 | 176 | 416 | 457 |
| Peak of a cold start, MiB | 186 | 173 | 365 | 451 |
| Idle leader, cores | | | 0.14 | 0.19 |

**What is left.** The fixed savings cover the larger volumes at 300 nodes, and not at 1,000: the leader keeps each record's saved form, and a `Volume` has
600 bytes. The smaller pages are the likely cost in the listing. A takeover is mostly cache misses, in loading the records and in the first reports. A standby
that kept a loaded reconciler would save the first part, and was not built. **Wrong guess:** that sharing the entries would bring the memory back. It was about half of the difference at most.
