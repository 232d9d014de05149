# A copy of a running controller's store is often corrupt (open)

**Found by** a model that tested the restore part (`restore/live-store-copy-is-corrupt`).

**How it showed.** 18 of 30 slow copies of `store.redb` failed their integrity check. The manual allowed such a copy.

**Cause.** `cp` reads the header first, and redb reuses the pages that it names two commits later.

**Why there is no fix.** The controller cannot know that a copy is running, or how long it takes. A sequential copy is consistent
only if no page that any earlier header names is ever overwritten, so the file would have to grow without bound. Replacing an append-only
file from time to time would do that, but is a new store and a new format, and does nothing for etcd's directory. The damage is always
detected, and `recover store --from-nodes` still works.

**What changed.** The manual requires `backup store`, a file-system snapshot, or a stopped process.

**Test.** `copy_of_the_embedded_store_that_overlaps_commits_is_restorable` in the controller's tests is expected to fail.
