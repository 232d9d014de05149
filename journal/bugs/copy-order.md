# A copy waits behind a hung source, a gap or other repairs

**Found by** a model that tested the core part: `core2-catch-up-prefers-hung-source`, `core2-unreadable-page-fails-store-in-catch-up` and
`core2-waiting-repairs-delay-other-repairs`.

| Symptom | Cause | Fix |
|---|---|---|
| Writes resumed after 81 s | Any member was preferred to the target, and each scan of a hung disk took its timeout of 9 s | A hung disk refuses scans, and a degraded source comes after the target |
| An unreadable map page failed its replica in a catch-up | No repair started while a gap remained, and writeback waits only 10 s | A new repair goes first |
| A read waited over 100 s behind 64 blocks | Each block that needed an absent node delayed the whole volume by its backoff | Such blocks have a queue of their own, and only they wait for the backoff |

Repairs keep their own record of what the sources have answered. With a shared one, a source that lacks a write for one kind of copy
would count as lacking it for the other, and a block could be given up too soon.

**Cost.** A repair whose first round fails during a catch-up still waits for the gaps.

**Regression.** A model that rechecked this fix found `recheck9-dropped-repairs-fail-last-replica`: reads of over 1,024 corrupt ranges without a
source failed the last full replica. The new queue dropped a repair when it was full, so the read ran again, and four such reads counted as four
failed repairs. Now the limit applies to both queues together when a repair is requested, and an accepted repair is never dropped.
While the queues are full, a read of another corrupt block waits for room. The test is `more_waiting_repairs_than_the_queue_holds_fail_no_replica`.

**Tests.** `replicators/copy_order.rs`.
