# A stale etcd read could renew a deposed leader

**Found by** a model that read etcd's source and issues. It was never seen in a run.

**Cause.** A renewal granted a lease, which is unconditional, and then read the leader key. etcd serves a read-only
transaction by ReadIndex, which can be stale after a process pause (etcd issue 20418, fixed in 3.4.42, 3.5.28 and 3.6.9). The chart
pinned 3.6.5. Commits were safe, because their comparisons run in the Raft log.

**Fix.** The transaction that reads the leader key also deletes a key that never exists. That sends it through the Raft log, and
adds no revision, so an idle leader still uses none of the quota. The chart pins 3.6.16.

| Rejected | Why |
|---|---|
| Only pin a fixed release | Debian 12 has 3.4.23, and users bring their own etcd |
| Put a heartbeat key under a comparison | Each renewal adds a revision, which a user without the root role cannot compact |
| Compare revisions in the responses of the grant and the read | It depends on how each release fills in the header of a grant |
| Send every read through the log | Each standby would add five Raft entries a second |

**Cost.** A renewal takes two Raft commits in sequence instead of one commit and one ReadIndex.

**Not tested.** etcd 3.5 and 3.6, and the chart's image. The newest builds at hand were Debian's 3.4.23 and conda-forge's 3.4.16.
The test injects the stale answer, because etcd's race needs fault injection inside etcd.

**Tests.** `stale_read_does_not_renew_a_deposed_leader` and `read_through_the_log_adds_a_raft_entry_and_no_revision`.
