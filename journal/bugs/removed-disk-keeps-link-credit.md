# A removed disk kept its share of a link's credit

**Found by** a model that read the flow control.

**Cause.** A link's grant is divided among the peer's disks that it has ever written to. Each replaced disk therefore shrank the others' windows until the sender restarted.

**Fix.** Each change of a peer's disks removes the idle windows of those that it no longer has.

**Test.** `removed_disk_returns_its_share_of_the_grant_once_it_is_idle`.
