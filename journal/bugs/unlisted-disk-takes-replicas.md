# A disk that had left `disks` still got new replicas

**Found by** a model that tested the public part: `public/unlisted-disk-takes-replicas`.

**How it showed.** It stayed `working` without a warning, took the next replica, and was `missing` after the node's restart.

**Cause.** The node keeps such a disk open for its replicas, and went on reporting its capacity.

**Fix.** It reports no capacity, as for an unlisted `data_dir`, and `status` names the disk and the remedy.

**Tests.** `several_disks::disk_that_has_left_the_list_keeps_its_replica_and_takes_no_new_one`.
