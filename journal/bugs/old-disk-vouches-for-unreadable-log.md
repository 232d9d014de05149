# An old disk vouched for a member whose log was unreadable

Found by seed 154 of the recovery commands, once that seed allowed demotion. Demotion only changed its timing.

A volume required two members. After a power loss, `replace node` accepted an earlier disk of one, because the other held every write. That other node then returned with an
unreadable log, and described only its checkpoint. The old disk counted as the complete answer that a choice needs. It was no candidate, because it lacked an entry that the checkpoint had
committed, so the target chose the checkpoint's log and lost the writes behind it.

A target now needs a complete member among the candidates themselves. The volume waits, and names `recover volume`. The test is `old_disk_does_not_vouch_for_a_member_whose_log_is_unreadable`.

If the old disk is ahead of that checkpoint, no log shows its age, and the writes since are lost. That is the assumption about [disks that are all rolled back or lost](../../docs/guarantees.md#assumptions),
although the leader knows here that the disk is old. Marking such a disk like one that has missed its store position would close that case. It was not built.
