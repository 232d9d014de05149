# When is a host's record deleted?

**Problem.** A host's record holds its subsystem NQN, its secret and its last namespace identifier. Nothing deleted
one, so a fleet whose NQNs change reached the limit of 100,000 and could then attach no new host. The churn run of
[node-memory.md](node-memory.md) showed the growth.

| Option | Outcome |
|---|---|
| Delete the record with the last detach | Rejected. The next attach would get another subsystem NQN, and the client library and host agent of 0.1.0 keep the first that they discover, as does `nvme connect`. A restarted pod would do that to its host |
| Derive the subsystem NQN from the host NQN, and delete with the last detach | Rejected. Namespace identifiers would start again at 1 for a host that may still be connected, and a host with a secret would need its record anyway |
| Evict an unused record at the limit | Rejected. The record has no time of last use, and adding one changes a released format. The lowest identifier belongs to the longest-lived host, which is the worst one to evict |
| A command, and a warning at 90% of the limit | Chosen. No format or message changes, and released nodes already handle an NQN that returns with another identifier |

## Order in the store

A store in which a volume refers to a missing host does not load, and two records with one NQN would hide one of them.
Queueing the deletion behind the volumes prevents only the first: an urgent write of a volume takes its new host along,
ahead of the deletion. So the command asks for a retry until no committed or in-flight volume refers to the host, and
the deletion then has the highest priority. A detach returns after its commit, so only concurrent commands retry.

After a restore, nodes may report a newer host with the NQN of one in the backup. The recovery renames the older
record, as it does for volumes, because deleting it would need the same order within an interruptible recovery.
