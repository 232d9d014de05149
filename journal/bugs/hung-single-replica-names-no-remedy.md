# The drain of a single replica on a hung disk named no remedy

**Found by** a model that tested the core part: `core2-hung-single-replica-names-no-remedy`.

**How it showed.** The blocker said only that the replica was being replaced, which could not end.

**Cause.** Any absent required member counted as one that is being replaced.

**Fix.** If all required members are absent, the message names their disks.

**Tests.** `drain_of_a_single_replica_names_its_hung_disk`.
