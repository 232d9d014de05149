# `ok-to-stop` passed for a node whose peers lacked its CA

**Found by** a model that tested the operator part: `operator-peer-distrust-passes-ok-to-stop`.

**Symptom.** After a rotation step had missed two nodes, a restarted node could not catch up, and nothing named the cause.

**Cause.** Trust was compared only between a node and the leader.

**Fix.** It is compared in both directions with each node that shares a volume. `status` names a node that lacks the CA of another that the leader trusts.

**Cost.** None.

**Test.** `node_whose_peer_lacks_its_ca_is_not_ok_to_stop`.
