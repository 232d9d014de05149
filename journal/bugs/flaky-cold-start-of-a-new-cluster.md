# A cold start right after `cluster up` failed a test now and then

**Found by** a run of `.ci/run`: `recovery_from_the_last_replica_needs_explicit_consent` was asked for `--powered-off`. Its commands
failed alike in 5 of 40 runs.

**Cause.** `cluster up` returned when the nodes were online. The leader makes a node a witness only after its first report, at a
check every 100 ms. The test killed the controller before that check, so the store listed too few witnesses, and the one absent
node could hide their quorum. That wait is safe. Any test that restarts a controller right after `cluster up` could meet it.

**Wrong guess.** The quorum that a new volume needs is not the cause. A build without that rule failed in 1 of 60 runs.

**Fix.** A new local cluster waits for every node's first report, and for the next check. No test was changed.

**Cost.** `cluster up` takes 0.1 s longer.
