# Two restores of one backup merged two nodes or two hosts

**Found by** reading, and reproduced in the reconciler's model with one seed for both recoveries.

**How it showed.** A node of the first restore returned after the second had given its identifier to another. Its volume was adopted with
the other node as its member, or attached to the other host.

**Cause.** Identifiers of nodes and hosts have 32 bits and skip by a random amount. Adoption took an equal identifier for the same record.

**Fix.** A node is known by its name or its disks, and a host by its random subsystem NQN. A node whose identifier is taken gets a new one,
also in its volumes, so that a single replica is adopted and does not become an orphan. Such a host is dropped with its attachments.

**Rejected.** A step that follows the clock: 32 bits hold too few steps. Renumbering a host: the higher identifier would take the NQN from a live one.

**Test.** `reused_ids.rs` in the reconciler's scenarios.
