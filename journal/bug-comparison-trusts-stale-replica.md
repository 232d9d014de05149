# After a restore of the store, a stale replica vouched for required ones

**Found by** a model that tested the core part: `core5-comparison-trusts-stale-replica`. Every required replica had lost records, from an image or a corrupt last write. Beside a stale replica, and after a real or suspected restore, the volume became healthy without an acknowledged write.

**Cause.** The first epoch after a restore compares all members, and was conclusive with any usable log. A stale replica's log is usable up to its old position. A guard existed only for a required member whose log was unreadable.

**Fix.** That epoch needs a usable log of a required member, as every other epoch does. This replaces the guard, and also covers required members that are empty or lost.

**Rejected.** Accepting a stale log that is ahead of the required ones. Images from before it fell behind are behind it too.

**Cost.** If the newest record is lost too, and only a member that the restored record does not require has a complete log, the volume waits for `recover volume`.

**Test.** `stale_replica_does_not_vouch_for_images_after_a_restore_of_the_store`.
