# A rollout went on although every restarted node had lost a disk

**Found by** a model that tested the public part: `public/rollout-ignores-lost-disk`.

**Symptom.** Each node returned without its second disk. After the rebuild it was done, and the next wave started.

**Cause.** A node counts as healthy while any of its disks works.

**Fix.** The gate holds for a restarted node's disk that has failed, hangs or is not open. The baseline stores the disks
that were faulty at the start, or a known dead disk would hold every rollout. A disk that is given up, unlisted or
evacuated does not count.

The test showed a second cause. Without a settle time, the gate judged a wave in the pass that ended it, when the
rollout's own label still excused its nodes. It now judges in the next pass.

**Cost.** A rollout that an older release began has no such baseline, and may need one `rollout accept`.

**Tests.** `node_that_returns_without_one_of_its_disks_holds_the_rollout`,
`disk_that_was_missing_at_the_start_does_not_hold_the_rollout`.
