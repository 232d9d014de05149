# Commands and automatic steps counted copies that nothing had proven

**Found by** models that tested these parts:

| Part | Scripts |
|---|---|
| leads | `leads/replace-node-trusts-damaged-replica`, `leads/delete-disk-trusts-unfilled-replica`, `leads/delete-node-with-refused-disk`, `leads/delete-disk-of-unheard-node` |
| restore | `restore/delete-node-without-force-loses-volume`, and `replace node` for two unheard nodes, which has no script |
| patching, storage, public | `patching/ephemeral-node-retired-after-stall`, `storage/ephemeral-node-supersedes-needed-disk`, `public/reinstall-demands-data-loss` |

**How it showed.** `replace node`, `delete node` and `delete disk` exited with 0 for the last copy of a write, after a change of leader
or a restore. An ephemeral disk was superseded, or reported retired, while it was needed. In one case the check was too strict.

**Cause.** A replica counted unless this leader knew of a defect, so a new leader trusted all of them. A restored record counted like
a current one. Five callers had four different checks.

**Fix.** `find_copy_defect` returns why a member does not count, and a missing report is such a reason. `DiskLoss` applies it for every
command and for ephemeral disks, and rebuilds in place and retirements count with it. After a restore an unheard node may hold anything.
The exception is a suspected restore that all other nodes have denied: that node is merely dead. The store notes when an unheard node is
given up, so that the exception cannot be used for the second of two.

**Rejected.** Committing each reported defect to the record. It needs a new field, and misses damage that no leader has heard of.

**Cost.** After a change of leader, a replica on a node that is down is no copy. After a restore, giving up an unheard node needs
`replace node --accept-data-loss`, even if it held nothing, because no other node records which volumes it has.

**Test.** `proven_copies.rs` in the reconciler's scenarios. `restart_of_the_leader_turns_no_refusal_into_a_success` is the property.
