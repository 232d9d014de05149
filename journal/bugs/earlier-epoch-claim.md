# Any full member could open a session in an earlier epoch

**Found by** reading `docs/security.md` against `replicator/access.rs`. It had no script.

**Cause.** Every epoch other than the record's was open to all full members. A replica that had the record, and had not been fenced yet, took their entries.

**Fix.** Only the source of a switchover opens a session in an earlier epoch. A later epoch stays open to full members, so that no pause waits for a record.

**Cost.** None.

**Test.** `member_with_an_earlier_epoch_changes_no_log` in `crates/replication`.
