# An association without a volume survived a revocation

**Found by** a model that read the fix for `production/revocation-ignores-detaching-volume`, which had narrowed the promise instead.

**Symptom.** After a host's last detach from a node, its connection there outlived `host-secret`, which exited with 0.

**Cause.** A node keeps that association, so that the host learns of the removal, but gets no further entries of the host.

**Fix.** The node reports such an association with the secrets that it has proved. The leader compares those with the record, tells the node to end it, and `host-secret` waits for that. Sending the entry was rejected: a node could then obtain any host's secret by claiming an association.

**Cost.** One new message. After an election, `host-secret` waits for each node's first report or its verdict.

**Test.** `first_secret_ends_an_association_without_a_volume_before_the_command_returns`.

**Two further cases,** which a model found by reading.

| Case | Result | Test |
|---|---|---|
| The host is deleted, and `host-secret` creates it again | Reproduced: the leader dropped the reports of a deleted host. The report now has the NQN, and is checked against the host that has it. Right after an election the command does not wait for this case, and the association ends with its node's first report | `first_secret_ends_an_association_of_a_deleted_host_with_the_same_nqn` |
| The node is offline | As documented: nothing can reach that node, and it ends the association when it returns. A namespace reaches a node only with or after its host's entry, which ends a revoked association first | `offline_node_ends_a_revoked_association_without_a_volume_when_it_returns` |

Ending the association at `delete host` was rejected: the host may not have learned yet that its last namespace is gone.
