# Volume histories

**Problem.** Catch-up copies only stamps above a replica's committed position. After `recover volume`, a disk with
abandoned writes returned under the same replica id, kept them, and became in-sync: 56 of 64 blocks changed with a switchover.

**Options** (reasoned, not measured).

- New replica ids at each `replace node`. It misses an old image that passes for the recorded disk.
- A history id in a new log record. It changes the disk format and the replication protocol.
- Chosen: the record notes the epoch in which a salvage ended. Every log entry already carries its epoch durably, so a
  replica knows its history with no new format, and existing volumes share history 0.

The epoch is noted at the end, because the members being merged still have older entries. A salvage now copies all blocks:
after two old disks have formed a quorum, the same stamps name different writes.

Starting a history at every restore was rejected, because it would rebuild each absent stale replica. Adoption instead requires
an orphan's last epoch to be at least the record's, which holds for any required member of a later record.

**Copies of each write.** The controller does not know log positions, but membership versions order the same events. Each
member covers a range of versions, and `count_write_copies` returns the minimum overlap.

**Open.** A disk that is swapped during a salvage is not recognized. Two old disks that form a quorum, or that
`replace node --accept-data-loss` accepts, start no history unless `recover volume` follows. Closing both needs each replica to
keep the start of every epoch in its log. Nodes of release 0.2.0 neither check the history nor report an orphan's epoch.

**A wrong guess.** The adoption rule assumed that a record's epoch is below those of all later records. Release 0.1.0 raised the
epoch of a quarantined record, so after the upgrade the newer orphans were rejected and old data was served. Such a record,
which names no run, adopts as before.
