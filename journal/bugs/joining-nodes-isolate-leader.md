# A new leader resigned while its nodes waited for their snapshots

**Found by** a model that tested the system, as a lead without a script: a leader resigned with "most nodes are out of contact with it" 0.4 s after they had connected.

**Cause.** A node is a suspect until its snapshot, which waits for a commit and, after a restart, for the other nodes. The test for isolation counted every suspect with an open stream as silent.

**Fix.** It counts only streams that have had their snapshot. A leader whose store does not commit still loses its leadership by its lease.

**Test.** `nodes_that_wait_for_their_snapshots_do_not_isolate_the_leader`.
