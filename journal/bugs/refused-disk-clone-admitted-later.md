# A refused clone of an additional disk was admitted later

**Found** by a model that tested the storage part: `storage/refused-disk-clone-admitted-later`. Once the original was unmounted, the copy served stale data.

**Cause.** The copy held the recorded token, and only the presence of the original kept it out.

**Fix.** When a node finds the token of an open disk at another path, that disk saves a new one, and the controller records it as at a start. The disk stays open meanwhile. Older controllers need no change.

**Rejected.** Erasing the copy's tokens is simpler. But a disk that drops out and returns under another device name looks like a copy of its dead mount, and would be locked out. A dead original cannot save a token, so this fix leaves that disk usable.

**Cost.** None. A copy that is first listed while its original cannot be written is still treated like one that is first seen without it.

**Test.** `copy_that_was_refused_beside_its_original_stays_refused_without_it`.
