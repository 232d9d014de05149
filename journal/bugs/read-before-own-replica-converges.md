# A new target read its own replica before that had the committed entries

Found by reading the first version of demotion. The simulator had passed 250 seeds with it.

Reads used to start once the epoch's first entry was committed, which implied that the target's own replica had every committed entry. With
demotion they start at its acknowledgement. A target whose own replica lagged could choose a log from the other two members, get a grant
for its own stalled replica, and read that replica before it had committed its tail. The answer waited for the local session, but kept the old data.
A partial write would have merged it.

A target now demotes nobody until its own replica is complete. The model of the design has no blocks, so it could not show this. The test is
`new_target_reads_its_own_replica_only_once_that_has_the_committed_entries`.
