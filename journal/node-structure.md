# The structure of the node

## One shard logic

**Problem.** The daemon and the simulator each connected the NVMe server, the replicator and the reporter in their own
code. The simulator had one NVMe server for all shards, and applied an update to all of them at one instant. So it never
ran the forwarding of requests, a shard that lags behind an update, or the count of shards whose hosts are prepared.

| Option | Outcome |
|---|---|
| A state machine with `poll_output`, like the others | Rejected on paper. It needs a third output enum that repeats most of the other two, and a snapshot must drain the replicator in the middle, which a caller can forget |
| A core that borrows a driver | Rejected on paper. A failed send tells the replicator at once, so the driver needs the core too |
| A trait whose provided methods are the logic, and whose required methods are the I/O | **Chosen**, in 79abf17. Dispatch is static, and no queue is added |

We expected lagging shards to expose a fault. The simulator's tests passed unchanged. The only fault was in the change
itself: the NVMe server became an `Option`, in place of one with node 0, and the metrics read it before the first
snapshot. A test on real processes found that on a busy machine.

Sockets, timers, meters, and the choice of a host's shard from its Connect command remain in the daemon alone.

## Import cycles

Groups of files that import each other fell from 24 to 17, not counting a module's use of its own ancestors. By that
count release 0.2.0 has 19. A group marked a misplaced job where one side only wanted a type, a constant or a helper: the
controller's `Role` in `daemon.rs`, the reading of records in `standby.rs`, the shard limit in the configuration. One
function that names a disk, in a file of views, tied 19 files of the reconciler together. Most remaining groups are
types that refer to each other, such as a host and its volumes, or one state machine in several files.

a88dab3 and 49e2bbc brought the count to 12. The reconciler's state had imported the components that judge nodes and paths, for the types of their verdicts.
Those now live in `state/`, which imports no component. Of the 12, two are in the independent check, where constants and the fixture tie 14 files together.
The other ten are of the two kinds above.

## Size

The goal of fewer lines was not met. These are the lines of Rust under `src/`, unit tests included, with the features of 0.3.0.

| | `reconciler` | `controller` | `node` | `node-core` | All crates |
|---|---|---|---|---|---|
| bfadbf9 | 12,755 | 7,298 | 4,869 | 1,350 | 86,653 |
| 49e2bbc | 20,590 | 10,341 | 6,585 | 1,820 | 111,686 |

A search for public items whose name occurs once found two, which were deleted. The identical runs of six lines or more that we read are signatures, not logic.

## Reviewed and kept

| Candidate | Why it stays |
|---|---|
| The correction of one inverted bit by CRC-64, in place of a second copy | Pages and log descriptors of release 0.2.0 have one copy, so these 15 lines must stay for as long as those disks open. A second copy would be added to them, and would double the page writes. Damage beyond one bit is already repaired from another replica |
| Two schemas of `VolumeRecord` | The store and the control stream are [versioned separately](tagged-formats.md), and the compiler checks both |
| Types of format 1 that resemble current ones | They are frozen. Their one real duplicate, the volume's conversion, is now `types/src/version_1.rs` |
| Zero as a stamp, epoch or revision | It is the least value of an order, and comparisons need no special case. The one `RunId` with a meaning, in records of 0.1.0, has a name |
| Structures with three or more booleans | In the product, each is a set of independent facts or a stored format |
