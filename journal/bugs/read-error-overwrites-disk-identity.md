# A read error replaced a disk's identity

**Found** by a model that tested the storage part: `storage/read-error-overwrites-disk-identity`. A disk failed its reads for 2 s at the start, got a new id over both intact copies, and was refused for good.

**Cause.** Every error but `PermissionDenied` counted as an empty file.

**Fix.** Only an error that proves a file's absence means empty (`read_optional_file`). Without an intact copy, any other error fails the open, which an additional disk repeats every 2 s. The same mistake was in three neighbours: an unreadable shard directory counted as absent, an unreadable identity made the node take its host name, and two unreadable inventories were an empty one that the next save overwrote.

`secret-keys` had the opposite fault: one bad sector kept the node from starting. After 5 s of attempts it is renamed and never overwritten, and each start merges the keys of such files.

The conversion from 0.1.0 still marks a page corrupt that it cannot read while its file's header is readable, now after four attempts instead of two. Refusing would let one bad sector block the upgrade for ever.

**Cost.** A disk whose two identities or inventories both stay unreadable does not start until they are removed.

**Tests.** `read_errors_at_a_start_leave_the_identity_of_a_disk_unchanged`, the `unreadable_*` tests of `data_directory`, and `unreadable_file_prevents_no_start_and_its_keys_return_with_it`.
