# After `grow`, a node with the old size shrank or hung a device, or failed I/O

**Found by** models that tested the kubernetes, hosts and history parts: `kubernetes/stale-path-shrinks-grown-device`, `hosts/grow-stale-node-hangs-linux`, `hosts/grow-write-fails-out-of-range` and `history/grow-lba-out-of-range`.

**Cause.** Each node reported the size of its own record. Linux gives the device the size of the path that it scanned last, and disables each path of another size until it scans that path again (`nvme_mpath_revalidate_paths`). A member could also announce a size that the target lacked.

**Fix.** Once one node has reported a size, none reports a smaller one.

- A growth commits with `is_size_withheld`. The controller clears it when the target has applied it, and every other member has too or has had 4 s.
- A node reports sizes only for 2 s after a controller's heartbeat, which queues behind unsaved updates. Without that lease, a target first reads a block, which proves its epoch. It does the same before it answers LBA Out of Range.
- A withheld size is Invalid Namespace without Do Not Retry. Linux then leaves the path as it is, and 0.3.0's library keeps its association, which it would not after Namespace Not Ready. A notice follows.
- An old answer may still be in flight on a lossy path, so the target requests scans 2 and 16 s after a growth.
- Nodes of 0.3.0 obey none of this, so the growth of an attached volume stays pending while one is among several nodes that offer it. Waiting only for an offline one would miss a node that was cut off a moment ago.
- For a controller of 0.3.0, the agent rescans when an old size has left the last path, and the library retries LBA Out of Range.

**Rejected.** Repeated notices alone end the hang, but not the shrinking and its I/O errors. Refusing associations without a controller would stop healthy I/O. Trusting an optimized path fails for an idle target that was replaced during a partition.

**Mistake.** The first version passed the scenarios, and `grow` hung on real nodes: nothing made the volume dirty, and only the model's nodes report after every record.

**False alarm.** The audit's host dropped a path after any failed Identify, so it reported `device-removed` when every node withheld the size at once (seed 70017, seen once). Like both kernels, it now keeps an existing path unless the error has Do Not Retry.

**Cost.** A growth takes two commits, and up to 4 s beside a member that has just fallen silent. A host that connects during a controller outage gets its standby paths only afterwards. Each shard wakes four times a second. In mid upgrade, `grow` waits for the upgrade of the volume's nodes, or for a detach.

**Tests.** `crates/nvme/tests/target/sizes.rs`, the `growth_` scenarios and `attached_volume_grows_only_once_its_nodes_are_upgraded` in `crates/reconciler/tests/scenarios/host_paths.rs`, `write_beyond_the_size_of_an_outdated_target_waits_for_it` in the library, and `node_that_has_missed_a_growth_shrinks_no_device` on both guests.
