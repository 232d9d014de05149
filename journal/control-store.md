# Control store: one head key, a heartbeat key and a log ring

**Problem.** A deposed or frozen leader must commit nothing, drains must resume within 5 s of the leader's death, the loss of an etcd member must be survived, and `cargo install` must not need `protoc`. The same behaviour is needed on redb.

## The etcd client

| Option | Outcome |
|---|---|
| The `etcd-client` crate | Its build script runs `protoc`. Not tried further |
| etcd's JSON gateway | Base64 on every value, and one more hop inside etcd. Not built |
| tonic with the messages declared by hand | Chosen. Four unary calls and 130 lines of prost structs |

A call goes to the member that answered last and is hedged to the next after 400 ms. A timeout per attempt was the first idea, but any value is wrong either for a frozen member or for a slow store, where every attempt would be cut short. Hedging is safe because each transaction falsifies its own condition.

**Wrong guess.** Six attempts, 2 s in all, looked like enough for an etcd election. Killing or freezing each member in turn under a running cluster showed otherwise: in two of six cases the drain took 6.3 s, because no attempt was answered and the leader stepped down. Attempts now continue until the call's timeout. Freezing each member in turn then gave drains of 0.5, 0.5 and 1.7 s, under the same leader.

## What a transaction is conditional on

The starting design compared the revision of each changed record. We compare two keys instead: `leader`, and a `head` that every transaction advances. Among controllers this is stronger: it also covers records that a decision read and did not write, such as the labels of a move's destination. It detects a store restored under a running leader. It also resolves an unknown outcome: if `head` holds our term and sequence number, the transaction was applied. It does not detect an edit made with `etcdctl`, which is unsupported.

## Election

| Option | For | Against |
|---|---|---|
| An etcd lease and a watch | The usual recipe | Two streaming calls. A second implementation for redb. Expiry is etcd's to decide, also across its own elections |
| A heartbeat key that standbys poll | Only reads and conditional writes, so one implementation and one test suite | 2.5 small writes a second. A takeover is up to two polls, 0.4 s, later than the timeout |

We chose the heartbeat key, and later moved it out of etcd's history ([etcd-quota.md](etcd-quota.md)). A standby counts only time in which its own reads succeed, and its takeover is conditional on the heartbeat that it saw, so an etcd election changes no leader. A restarted controller that finds its own name takes over at once, and SIGTERM deletes the key.

Fencing commits is not enough. A leader cut off from etcd would go on answering `ok-to-stop` from old state. It therefore answers only within `leader_timeout` of its last successful write, and after three timeouts closes its node streams so that the nodes find its successor.

## A commit is one log entry

At first a transaction wrote each record to its own key, and a copy of the batch to one of 128 `log/` keys for the standbys. etcd allows 128 operations, so a node with 1,500 targets needed 50 serial transactions to fail over ([failover-cost.md](failover-cost.md)).

| Option | Outcome |
|---|---|
| Raise etcd's `--max-txn-ops` | Needs a setting on a store that may be shared, and etcd still indexes every key inside the pause. Not built |
| Several transactions in flight | Each is conditional on its predecessor's head, and etcd does not order concurrent calls. Not built |
| Many records under one key | A node's volumes are spread over all such keys. Not built |
| Commit the log entry alone, and copy it to the records' keys later | **Chosen**. Two operations for any number of records. Alone it took the pause on etcd from 294 to 118 ms (one run each) |

A `checkpoint` key says which entries are still needed. Flushes start 200 ms after the last commit, or when half of the ring is used, and write a record once however often it changed. A commit that finds the ring full flushes first, which bounds the backlog. Flushes and commits take turns. Running them concurrently was rejected: a flush could then not be conditional on the head, and would write newer records into a store that was restored under the leader. The cost is that a commit can wait for one flush, or for those of the oldest entry when the ring is full.

Without the limit of 128, planned work could use larger transactions too. They hold one record for each node, from 120 to 1,024, so that each gives a node the same work in any fleet. Retiring a wave takes 17 transactions at 300 nodes and 18 at 1,000, where it took 131.

## Warm standbys

A standby replays the ring, and scans again if the chain breaks. This needs no watch. A log of keys alone would be smaller, but the standby would then read values newer than its position, and a restore in between would leave it with a record that the store never had.

## Size

The event log is a ring of 314 chunks that are overwritten. One record for each transaction was the first plan, but with deletions limited by the 128 operations, 20,000 small batches followed by large ones would have held more than a million events. The leader compacts etcd's history every minute to the revision of the minute before.

With compaction every 5 s and 48,000 moves of 1,620 volumes, etcd's database grew from 12 MB to 16 MB over the first 32,000 moves and then stayed there. With 1,350 volumes under the same drains, the redb file stayed at 6.4 MiB from the second sample on.

With commits in the log, 900 waves on 60 emulated nodes with 9,000 volumes ran at about one a second. The leader stayed at 47 to 50 MiB and the standby at 25 to 28 MiB. etcd's database was 122 MiB in every sample from wave 340 on. etcd's own memory grew steadily to 1.4 GiB, because its default keeps 100,000 Raft entries; docs/install.md sets 5,000.

## The control plane in release 0.1.0

```sh
cargo bench -p voldrain-controller -- --nodes 300     # 150 volumes a node, 30 a host, waves of a thirtieth
```

This runs two controllers and three etcd members as processes, or one controller with `--backend embedded`. The nodes are emulated and answer at once, so the figures are the control plane's share alone.

| Nodes and volumes | 30 and 4,500 | 300 and 45,000 | 1,000 and 150,000 |
|---|---|---|---|
| Create all volumes | 0.4 to 0.5 s | 3.7 to 3.9 s | 10.6 to 10.9 s |
| List all volumes | 0.05 to 0.06 s | 0.51 to 0.52 s | 1.8 to 2.0 s |
| Idle leader, cores | 0.015 | 0.06 to 0.07 | 0.14 to 0.15 |
| Targets in a wave | 150 to 160 | 1,500 to 1,600 | 5,100 to 5,300 |
| Drain them | 0.32 s, 8 transactions | 1.2 s, 41 to 42 | 1.2 s, 40 to 41 |
| Retire their nodes | 0.2 s, 5 transactions | 0.28 to 0.34 s, 17 | 0.48 to 0.64 s, 18 |
| Leader killed, until the drain resumes | 2.3 to 2.4 s | 2.8 to 2.9 s | 5.0 to 5.1 s |
| Cold start, until every volume is reported healthy | 0.13 to 0.14 s | 0.8 to 1.0 s | 3.6 to 6.1 s |
| Peak memory | 41 MiB | 142 MiB | 356 MiB |

The range of three runs at 2edb926, with etcd 3.4 on one virtual disk of an otherwise idle 32-core AMD EPYC machine.
