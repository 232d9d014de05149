# Recovering from a restored control store

**Problem.** A store restored from a backup would hand out epochs that were used, and its snapshots would make
nodes delete every replica created since.

**Detection.** A node's `Hello` carries the newest revision that it has seen. It is compared with the revision
at which the leader started, and not the current one, because the leader's own transactions would soon hide a
small rollback. A transaction that only confirms leadership does not advance the revision.

**Epochs.** A volume's epoch rises by at most one in a transaction, so the revision bounds every epoch, also on
nodes that are down. Recovery continues 2^20 above the highest revision seen. Adding a constant to the backup's
epochs was rejected: a second recovery from the same backup would repeat them.

**Replicas.** The first version kept the backup's membership and compared all its members. That deletes the only
copies of a volume whose replicas were all rebuilt since, or serves an old one. Running nodes hold the current
records, so they now report them and the newest is adopted. Replica identifiers only grow, so those allocated in
lost transactions form a range, and snapshots tell nodes to keep the files in it.

**Interruption.** Recovery takes hundreds of transactions. A new leader first completed it from the store alone,
which would lose the adopted records that were not yet written. It now treats an incomplete recovery as a rollback
and collects the reports again.

**Restarted nodes.** Nodes keep records only in memory. If the nodes of a volume's current replicas restarted,
the backup's record was used, and an old replica on a node that had been down served old data.

| Option | Outcome |
|---|---|
| Nodes save their records to disk | A write on every node for every change, host secrets on every node's disk, and the saved copy can still lag. Not built |
| Wait for all nodes but `min_copies` - 1 | Safe only if no disk was also erased. Rejected |
| Quarantine every volume until all nodes report | One dead node stops the whole cluster. Rejected |
| Quarantine a volume unless all its full members are running and confirm its record | Chosen. Nodes report their unassigned replicas after the snapshot, and those become members |

The quarantine is stored as an epoch with a run that no process has, so it fences the members and survives a
change of leader. The simulator's rollbacks found two more faults: a target did not choose its log when the only
member that had not answered was removed, and adopting a delta could leave too few required members.

**Not solved.** A leader that hears only from nodes which saw nothing after the backup cannot detect the
rollback, so the simulator pauses those nodes until it is detected. A node that joined after the backup is not
waited for if it is down and no running node lists it. A volume created after the backup has no record once all
its nodes have restarted, so its replicas are kept and not adopted.
