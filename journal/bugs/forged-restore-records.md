# A node can forge the records of a restored store

**Found by** a model that read docs/security.md. The reconciler's model reproduces it.

**Symptom.** A node raises the revision of a saved record, and changes it. The next recovery adopts it, also for a volume of other nodes. A claim to have seen a skipped revision starts such a recovery.

**Cause.** Nothing proves that a leader wrote a saved record, and the newest version wins.

**Attempt.** The leader adopted a record only from a node that it describes, such as a volume's member, or once two nodes had reported it. That rejected the forged size, and failed in two ways:

- The forger lists itself as the member, and is believed again. A true record looks the same after a move, once the old member has lost its inventory or is down.
- Five scenarios lost true records that only one running node had, such as a deletion and a host's secret. A command is confirmed once two holders have saved it, so that one
  can be lost with the store. Outvoting a liar needs a third, and a failover or a delta is saved only by the members that remain.

Ignoring a single node's claim of a lost revision was not built. After a rollback the only node that has the later writes often is the only one to report them, as in
`members_that_missed_a_lost_history_do_not_continue_under_any_later_leader`, so that would serve old data without any liar.

**Fix.** The leader appends a tag to each record, peer and host entry that it sends, and a recovery adopts only what has a valid one.

| Choice | Reason |
|---|---|
| HMAC-SHA256 with a key in the store, not a signature | A new leader encodes all 45,000 records before it serves. A signature takes tens of microseconds, which would add about a second to each election. That is an estimate |
| A node with invalid tags counts as absent, and is not merely ignored | The first design ignored its records. A backup from before a rebuild has another key than the lost history, so that would have served old data without any liar |
| A second such node ends the check for that recovery | One compromised node cannot cause it, and every node of another key's history has at least its own record |
| `recover store --accept-rollback` accepts a lone refused node | The simulator restored a backup from before a rebuild twice. One node had missed the first recovery, was then the only one with the other key, and stayed refused |
| No tags are required until all nodes have had feature level 3 | A node of 0.4.0 drops the tags of peers and hosts |
| A deletion counts only from a member | A node derives that list itself, so it has no tag. A volume that left all its members of the backup before its deletion then depends on its tombstone, and reappears as unavailable if that was trimmed |

A rebuild has no key and trusts the nodes. Only an operator starts one, so a compromised node cannot choose its time. A node can still start a recovery by claiming a lost revision, and stall the cluster's changes.

**Tests.** `forged_records.rs`, and the simulator's `forged_record_is_adopted_only_without_the_tags`.
