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

**Not solved.** Nodes keep records only in memory. If all nodes of a volume restart before the recovery, its newer
replicas are kept but not adopted.
