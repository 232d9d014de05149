# Attempts to break the changes of 0.5.0

Each protocol or format change was given to a model that had not written it. That model read the diff, and ran `voldrain-audit` on real processes, which checks every read against the recorded history.
The runs used builds of the `dev` profile, on four cores of an overloaded machine, with data in memory or on ext4 loop devices. They say nothing about speed.

| Change | Attempt | Result |
|---|---|---|
| Demotion, as of ad0eba0d | `lagging-replica`: a search of the files while a follower lags, then crashes of the other replicas with power loss | Five lagging replicas, which lacked up to 100 blocks. The leader named each, and no read was stale |
| The leader's renewal through etcd's log (ce79f5d6) | `deposed-leader`, on etcd 3.4.23 | Six deposed leaders gave no answer. The run did not show that it detects the former renewal, whose bug needs a rare timing inside etcd |
| Evidence after the exit code 255 (0ff06444) | Eight rollouts whose command exits with 255: the same and a newer voldrain release, a node of 0.4.0 that reports no kernel, another kernel with and without `--daemon-only`, a failing check, and a new kernel that falls back to the old one | Each ended as docs/rollouts.md says. The command was a script, not ssh |
| Shards that move between threads (a19be115) | Bursts of overload on nodes with four shards | **No shard moved:** on shared cores no thread gets 75% of a core. So the audit's usual runs do not cover this |
| The same | A build whose balancer assigns four shards to random threads every 20 ms, with demotion and snapshots, on ext4 with io_uring | Over 107,000 assignments, 46 faults and 3.6 million requests, without a violation |
| Demotion with a Linux host | fio and PostgreSQL on Linux 6.12 while each node stalls in turn, then a kill of the target and of the lagging replica | No error, and every committed transaction was found. It is now a guest test |
| Owners and quotas | With TLS: an upgrade from 0.4.0, restores and rebuilds just after a change, a rollback in place, 20 concurrent creations and concurrent growths against a quota, and `NAME=UUID` | No bypass |
| Placeholders behind holes in the log | `log-holes`: 215 corrupt frame headers in 35 crashes just after moves | No violation. It covers the repair by peers, and not a salvage from that log alone |
| Reads of snapshots | The audit with `--snapshots` | **A fault of the earlier repair:** after corrupt metadata on one node during a rollout, 167 blocks of a snapshot stayed corrupt. A second run of that seed passed |
| Clones and reverts | `clones-and-reverts`: 8 of each, with 14 faults in mid fill. By script: a second revert at once, a retirement and a store's rebuild in mid fill, and the restore of a backup from mid revert | No wrong block. A clone whose parent was deleted by force showed as healthy |
