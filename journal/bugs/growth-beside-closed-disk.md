# `grow` reported 0 B of capacity for a refused disk

**Found by** a model that tested the known part: `known/k12-grow-beside-refused-disk`.

**How it showed.** The error blamed the capacity of a disk of 64 GiB.

**Cause.** A disk that is not open has no reported space, which counted as none.

**Fix.** If no other node can take the replica, the error has the disk's state and remedy from `get disks`.

**Tests.** `several_disks::growth_beside_a_missing_disk_names_that_disk`.
