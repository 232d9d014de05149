# A deleted disk joined again

**Found** by a model that tested the operator part: `operator-deleted-disk-rejoins`. Once its path had left `disks`, repeating `delete disk` failed, and listing it again admitted it.

**Cause.** The record of a lost disk was dropped with its path.

**Fix.** A node's record keeps its last 32 deleted disks. They are refused as superseded, and `delete disk` succeeds for them. Any other unknown name still fails, because it may be a mistake for a disk in use.

**Cost.** One field. A leader of 0.3.0 drops it, which restores the old behaviour.

**Test.** `deleted_disk_stays_deleted_after_its_path_has_left_the_list`.
