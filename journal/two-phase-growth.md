# A growth waits for every node

**Problem.** A growth continued 4 s after a node had fallen silent, on the assumption that the node's size lease had ended. A node whose
clock was stopped, or whose heartbeats lagged during a waiver, then reported the former size. That can shrink a Linux device
([the first fix](bugs/outdated-size.md), [its gaps](bugs/size-lease-from-old-heartbeats.md)).

| Option | Fault |
|---|---|
| Commit the new size, and withhold it until every node has it | If a node dies just before, no node can offer a new path until it returns. A record cannot shrink, so nothing can abort |
| Report the former size while the new one is withheld | A node that misses the release then reports the former size |
| Each standby asks the target before each answer | It needs a new replication message, and a round trip for each namespace of a scan |
| Stop waiting once the node counts as lost | It is the same timeout, only longer |
| **Chosen:** withhold the former size first, and grow once every node has confirmed that | A third commit, and the growth waits for absent nodes |

The first step changes only `is_size_withheld`, so a timeout can undo it. Nodes of 0.4.0 already obey that flag, and no format changed.
A target that has withheld a size for 4 s still reports it after a read has proved its epoch. That is safe for the former size, because the
new one is released only once the current target has applied it and serves.

The lease stays. It covers a node that was deleted while it was only paused, and a controller of 0.4.0 during an upgrade.

**Cost.** A growth waits for a wave that includes one of its nodes. A dead node blocks the growth of its former volumes until `delete node`,
even after their rebuild. The response of `grow` has the new size in `pending_size_bytes`, and a pending growth reserves no capacity.

A node whose disk hangs blocks a growth too, because it applies no record. It could count as confirmed once its own heartbeats show that its
lease has ended by its own clock, outside a waiver. That is evidence and not a timeout. It has not been built.

**Mistake.** The first version of the test below also passed without the fix, because the model still delivers updates to a node that is cut off.

**Tests.** `no_node_may_report_the_former_size_beside_the_new_one_whenever_a_member_is_cut_off` and the `growth_` scenarios in
`crates/reconciler/tests/scenarios/host_paths.rs`, and `node_that_has_missed_a_growth_shrinks_no_device` on both guests.
