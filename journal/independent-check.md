# Making the independent check see what redundancy hides

## Problem

The check in `crates/audit` sees only hosts, the API and files. A safeguard that has a second line of defence can be
missing without any wrong read. A build without epoch fencing failed in two of three seeds, after 9 and 22 faults, and
only because a volume's replicas could no longer be compared. A write that is acknowledged on one disk reads back
correctly unless that very disk is lost.

## Epoch fencing

Each attempt ran against the build without fencing. The old target was cut off from the controllers, and one host could
reach only it.

| Attempt | Caught | Why |
|---|---|---|
| Drop its packets to the replicas until the new target has acknowledged a write | 0 of 6 | TCP probably delivered the revocation once the packets passed again |
| Drop them for 3 to 5 s longer, so that the links are replaced | 0 of 5 | The old target logged that a member had committed beyond its log, and gave up |
| Also cut the link between the other two replicas, so that the new epoch commits nothing | 0 of 4 | The logs show that the old target committed entries. But it had returned its requests to the host after 2 s |
| Reset the links instead, 0.8 to 1.2 s after the controllers were cut off, and submit one more write | 4 of 4 | The target still holds that write when the links return |

The wrong guess was that a missing fence would show as a stale read. The last attempt is the procedure `stalled-epoch`.
It takes an optimized path on the new target as the evidence that the new epoch has started, so that a slow machine
causes no false report.

## Copies

Erasing a disk and reading back tests one disk at a time. Payloads identify their volume and block, and
the files store them unchanged, so the check freezes all nodes and searches their files. That tests every block on every
disk at once. Remnants of deleted replicas could only hide a violation, never cause one.

## Power loss and failing disks on one machine

`xfs_io -c shutdown` makes ext4 fail all I/O and discard its page cache and open journal transaction. After a kill it is
a power loss, and under a running node it is a failed disk. It does not drop a device's write cache, because the loop
device has none that is volatile. strace delays or fails single calls on any file system.

## What the new faults found

| Fault | Finding | Outcome |
|---|---|---|
| A flipped bit in a summary beyond the volume's end | Later resyncs waited for ever for a block that no host can write | Fixed |
| A flipped bit in one node's `seen-revision` | The controller reported a rollback, and the whole cluster committed nothing | The file has a checksum |
| A damaged replica file, while the only other required replica restarts | The volume waits for an operator | Intended, and now documented |
| A flipped bit in the cluster ID of `identity.json` | The node serves nothing, but does not exit | Intended, and now documented |

Treating a damaged replica file as an empty disk would have ended that wait without an operator. It was rejected because
it discards the replica's log, and makes a file that was only moved unusable. Putting the file back and `recover volume`
both end the wait, and the simulator tests each.

Two violations on a build shortly after `c4f0ed0` remain unexplained. Both came in one run at a load average of about
100, and neither recurred in more than 7,000 later faults.

- A request took 5.4 s during a planned rollout. The check's own log shows that it was delayed by about 1 s at that
  time. It now records its scheduling delay and its connection timeouts.
- A node was found dead after it had been frozen, with nothing in its log or the kernel's. The check now reports the
  exit status.

The logs narrow both. The slow volume did not move during that wave, and its host, which resends after 1 s, had just
dropped its connection to the target's node while the check itself was stalled. The check allows 3 s for each
connection attempt. The dead node logged nothing after SIGCONT, which suggests a signal from outside while it was
stopped. A run at `2edb926` aimed at both, beside a full build and test run (`--clusters 12 --seed 600 --duration 7m
--procedures rollout,retirement --faults freeze-node`). It had 1,412 freezes, 151 rollouts and 117 million requests,
no violation, and no planned request over 217 ms.

## The operator's mistakes, for 0.2.0

The check gained unmounted, swapped and cloned disks, a second host, a second runner, five ways to restore a store, and the
upgrade in the middle of a wave. It no longer passes `accept_data_loss` to `replace node`, nor restarts a node after a full disk.

| Finding | Outcome |
|---|---|
| etcd's directories, restored beside new controllers, passed for the current store | [Fixed](store-rollback.md). The first run showed only the missing detection and no stale read, so the procedure now places a volume on the old nodes |
| With the new engine, recovery took 30 to 77 s on a loaded machine, and `verify` timed out | Scheduling noise kept the background budget at its minimum. Fixed in the engine |
| A leader judged certificates by the clock at its election | Fixed |
| `cluster up` timed out beside the running daemons of 0.1.0 | It restarts them |
| A replica on a disk that stays full was resynced for ever | It is rebuilt elsewhere after `rebuild_after`. The test that required a rebuild had been changed with the engine |

The check of deallocation first required the files to shrink by nine tenths. They shrank by 62 to 72% while other volumes
were still being filled, and once by only 83% after that: replicas share extents, and only whole ones go back to the file
system. The check now requires half, and that another volume reuses nine tenths.

Holding a node for `replace node` whenever its address changes after a crash would catch a block-level image on another
machine. It was rejected: it would also hold every crashed node that gets a new address, and miss an image that is restored in place.
