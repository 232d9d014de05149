# etcd's history and quota

**Problem.** The leader's heartbeat rewrote a key five times a leader timeout, 45 KB of history a minute. The leader compacted it, but current etcd releases allow `Compact` only to the root role (read in `v3rpc/key.go` of 3.4.45, 3.5.37, 3.6.18 and 3.7.5), and the failure was only logged. An idle cluster would fill 2 GiB in a month. At the quota the leader stepped down, then saw its own name in `leader` under a term that it had forgotten, and reported itself a ready standby.

## A heartbeat without history

| Option | Outcome |
|---|---|
| Only document `--auto-compaction-retention` | A step to forget. Documented too, because real transactions also leave history |
| Attach the leader's key to a lease, and keep it alive | The usual recipe, and the takeover is atomic. But etcd's shortest lease is 2 s, it checks expiry every 500 ms, and its own election extends every lease by the election timeout. The loss of a machine with both leaders would cost about 1.5 s more, and `leader_timeout` below 2 s would stop working. Not built |
| Keep a lease alive, and let standbys read its remaining time | Whole seconds only. Not built |
| Grant one of two leases and revoke the other | Chosen. A grant goes through Raft and has no history. The heartbeat's number is in the lease's duration, so a standby sees every change, and the timing is what it was |

The cost: a takeover can no longer be conditional on the heartbeat. Commits never depended on that, but a leader's right to answer reads did. So the leader reads `leader` after each heartbeat, and its successor reads the heartbeat again after its takeover. If it has changed, the successor waits one timeout. A renewal that succeeded wrote its heartbeat before the takeover, so that read sees it.

The old heartbeat also detected a store restored under an idle leader, by accident of its condition. The renewal now compares `head` for that.

A grant is refused at the quota, so an idle leader notices within one heartbeat.

## At the quota

The error is recognized by its text, because "too many requests" has the same status code. The leader deletes its key, which etcd still allows. Every controller then tries to take over at each poll and fails, so each is unready with the same message until the operator has made room.

`Maintenance.Status` gives the size to any authenticated user in the four releases above and in 3.4.23, but only to root in 3.6.0. It gives the quota from 3.6 on, hence `etcd_quota`.

**Not tested against a current etcd.** Debian has 3.4.23 and conda-forge 3.4.16. The denial is tested against a mock that answers as the source says.
