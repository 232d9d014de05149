# The independent check of two old disks failed now and then

**Found by** a model that repeated the tests of `.ci/run`. `check_recovery_beside_old_disks` reported stale reads in 2 of 94 runs.

**Cause.** The check was wrong. It restarts three nodes, writes, kills them again, and accepts old disks for two of them with
`--accept-data-loss`. It assumed that the third replica is still required then. If the third node had restarted last, the target had
reported it as unreachable. Such a report counts for 2 s, so the node was offline as soon as the second kill closed its stream, and its
replica was dropped. Every required disk was then old, and the operator had accepted that. The third replica was given up as an abandoned history.

**Fix.** The check lets those reports expire before its writes. Its assertions are the same. It then passed 300 of 300 runs.

**Rejected.** `min_copies = 3` also keeps all three required, but would hide an election that is satisfied with two answers.

**Not changed.** `replace node --accept-data-loss` for the last required replica does not merge a running stale replica that has later
writes. `recover volume` does.
