# A copy of a running controller's store was often corrupt

**Found by** a model that tested the restore part (`restore/live-store-copy-is-corrupt`).

**How it showed.** 18 of 30 slow copies of `store.redb` failed their integrity check. The manual allowed such a copy.

**Cause.** `cp` reads the header first, and redb reuses the pages that it names two commits later.

**Wrong guess:** that the controller cannot know of a copy, so that no fix exists. inotify reports each opening of the file.

**What failed.** A read transaction for as long as a reader has the file open. redb frees the pages of its system tables whatever the
readers, unless every commit saves the allocator and syncs twice.

**Fix.** Before its next write, the store copies its file, locks the copy and renames it. The reader keeps the old file, which is as after a crash.

**Cost.** One commit waits for that copy. Without inotify or free space the controller warns and keeps its file. A running etcd member's
directory still needs `etcdctl snapshot save`.

**Test.** `copy_of_the_embedded_store_that_overlaps_commits_is_restorable` in the controller's tests.
