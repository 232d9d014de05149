# A store that was rolled back in place served old data

**Found by** a model that tested the known part (`known/k1-store-rolled-back-in-place`, `known/k1-etcd-copy-and-late-nodes`).

**How it showed.** Two members crashed, and the volume continued on the third and a delta. The controller's disk was put back from a
snapshot, and it started beside the two old members. They served 16 of 16 old blocks.

**Cause.** That looks exactly like a power loss, and the wait for the nodes that could tell ended with a timeout.

**Fix.** A leader whose process has seen no commit lists all nodes in the cluster's record, and removes each that reports. A volume with a
listed member that is not stale stays frozen while `min_copies` nodes are listed, given up, or restarted on a machine of the control plane.
The list goes once every listed node has reported or has only stale members, so a wave that is down and a node that died earlier delay nothing.

**Rejected.** `store-unverified`: it stops retirements and rollouts until every node reports, and each patch cycle with the embedded store has
a cold start. Treating the loss of all streams as a cold start: a leader that resumes from a snapshot loses them one by one, while the old
members have connected again.

**Cost.** A node that dies while no controller runs stalls its volumes for as long as a second node is absent, a retired one included, or
until `recover store --assume-current`.

**Further cases,** from reading and from models that tested the core and the operator's tools:

| Case | Fix |
|---|---|
| A witness is rolled back on another machine, and the other is down | A restarted node is no witness for a volume that could continue without comparing its absent member. After a power loss the comparison waits anyway |
| The leader's memory is rolled back with its store | No stream survives that. A node that reconnects waits for a heartbeat on an older stream, and without one a cold start begins |
| A node of the control plane is rolled back, and the old target has kept running | That target needs no new record, so a restarted member of a frozen volume opens no session |
| `core2-two-ephemeral-nodes-block-cold-start` | An erased ephemeral disk can reveal nothing, so the wait ends once only such nodes are missing |

These add up to 0.2 s to each reconnection, and two waits: after a leader has been cut off from all nodes, and for one dead member if any other
node has restarted during the outage. `node_that_takes_over_an_address_gets_none_of_its_requests` expected a failover in the latter case, and now
asserts the wait and its remedy.

**A quorum of witnesses.** That rule relied on two nodes, which was too few in three cases and made two ordinary faults wait:

| Script | Case |
|---|---|
| `core2-cold-start-misses-lowered-min-copies`, `operator2-cold-start-ignores-lowered-min-copies` | The lost history had lowered `min_copies`, or used a node that joined in it, so only one known node had its writes |
| From reading | A member was rolled back on another machine, and a delta that no record lists was down |
| `recheck6-controller-machine-crash-holds-running-volumes`, `leads/restore-base-ignores-cordon` | One absent and one restarted node stalled volumes, in a cluster of any size |

In each, the cold start sees the same as after an ordinary fault, so the fix limits what a history may do. Each of these histories needs a promotion or a
lower `min_copies`, and both already follow a commit that shows the intent. That commit now makes every node save its revision, and the step waits for half of
the witnesses. The saves run beside the catch-up, and a failover waits for none. The rule of the cold start is in `rollback/cold_start.rs`, and replaces the counts above.

| Rejected | Why |
|---|---|
| Waiting for every absent node | One dead node would stop all 45,000 volumes after a power loss |
| Gating only joins and `min_copies` on two nodes | It leaves the rolled-back member and both needless waits |
| A quorum of all recorded nodes | A wave of more than half of them, or nodes that died one by one, would block every delta |
| Two of three witnesses | The last of three nodes could not continue by `--min-copies 1` without an override, which would reopen the bug |

**Cost.** With more than half of the witnesses down, no replica becomes required. A power loss waits for more than half of the nodes. In a cluster of three, any member
that dies while no controller runs is awaited, and `replace node` refuses it until `--assume-current`. Each transaction that adds a syncing member costs each node one save.
Two guest tests of outdated nodes restart the controller beside a frozen node, and met that wait. Their cluster now has a fourth node, without replicas.

A model that rechecked the quorum found these:

| Script | Change |
|---|---|
| `recheck10-replace-node-shrinks-witness-quorum` | Giving up a node that was only cut off shrank the quorum without a quorum, and 16 of 16 blocks were old after a rollback. Such a node now counts until the list has changed |
| `recheck10-evacuated-nodes-stay-witnesses` | After a scale-down, one crash stalled I/O. An evacuated node now leaves the list while it runs |
| `recheck10-retired-witnesses-displace-running-nodes` | The list was filled up to four with stopped retired nodes beside running ones, and one crash left no quorum. Running ones now come first |
| `recheck14-deleted-witnesses-block-quorum-permanently` | After most witnesses had been stopped and deleted, no quorum could ever return. The last such deletion now [needs `--assume-current`](witnesses-reset-without-consent.md) |
| `recheck10-old-offline-node-blocks-power-loss-recovery` | One node of 0.3.0 prevents the list, and every volume then waited for it. Exempting restarted members served old data, so that was undone (see below), and the script shows its wait again |

**Narrower rules,** from reading the cases that remained:

| Case | Fix | Cost |
|---|---|---|
| A salvage that added no member left no trace on other nodes, even if all of them ran | Every node saves its start, and its end waits for the quorum while one is running | One save on each node, and up to 50 ms |
| A store has no witnesses until every node is upgraded, so a lost history may be on one node | Until then, any absent node holds the volumes with an absent or restarted member | A power loss in that time waits for every node, and a node that dies while no controller runs does not fail over, until `--assume-current` |

**Two complete rules were built and rejected.** Both ran against the scenarios of cold starts, witnesses and restores. The count is of 600 volumes on 300 nodes in the
reconciler's model, after a power loss with one node that stays dead. The current rule holds none of them.

| A volume waits for | Fixes | Holds | Breaks |
|---|---|---|---|
| Each absent full member, also a stale one | The override and the salvage | 6 | 5 scenarios. A node that dies while no controller runs never fails over. After a restart of the controller in a wave, which each patch cycle with the embedded store has, the volumes of retired and dead nodes neither catch up nor fail over |
| Every absent node, if a member is absent or has restarted | All cases below | 600 | 9 scenarios: those, and the promise that volumes resume after a power loss without unrelated nodes. `replace node` refuses the dead node |

Either makes `--assume-current` a routine command, and that command is just as unsafe after a rollback.

**What remains.** In each row the leader has the same store and gets the same reports in both histories, and must make progress in the second.

| Rollback | The same as |
|---|---|
| To before `--assume-current`, while the minority that ran it is down. The others were cut off from it, and have saved nothing | Those nodes died while no controller ran. Their volumes must fail over |
| To before a salvage that ran without a quorum, while its nodes are down. Requiring the quorum would only turn this into the first row | A stale member is down, as in each wave |
| With two more nodes outside the control plane, while the node of a delta is down. Doubting two only moves the limit to three | A power loss after which one node stays dead. The assumptions allow two unnoticed rollbacks among three replicas, so docs/guarantees.md lists an exception |

Two finds of a model that rechecked these rules are stalls that `--assume-current` ends. `recheck16-upgrade-beside-dead-node-keeps-quorum-of-one` is the cost of the rule for upgrades.
In `recheck16-controller-restart-holds-exempt-volume`, a second cold start holds a salvaged volume again, because both share one record. Keeping the first one's epoch needs a new field, and was not built.

`operator2-idle-absent-node-blocks-power-loss-recovery` still waits. All three other nodes are on the control plane, so the absent one is the only evidence that could exist.

**Test.** `cold_start.rs` and `witness_quorum.rs` in the reconciler's scenarios, where the remaining cases and waits are expected to fail, and the simulator's `cold_starts.rs` and
`run_cold_starts`. On real processes, `check_power_loss` and `spare_controller_that_cannot_detect_copied_etcd_directories_waits_for_witnesses`.
