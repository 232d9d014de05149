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

**Open.** The fix is a change of format: the leader signs each saved record and revision, the store keeps the public key, and a recovery adopts no unsigned record once all nodes
have the release. A rebuild would need that key from the operator. The bug takes a node's certificate and a program that lies, which docs/guarantees.md assumes away.

**Test.** Both tests in `forged_records.rs` are expected to fail.
