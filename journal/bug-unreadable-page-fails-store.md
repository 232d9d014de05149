# Open: one unreadable page without a copy fails its whole store

**Found** by a model that tested read errors ([read-errors.md](read-errors.md)).

**Cause.** Writeback needs a map page, cannot read it, and gets no copy for 10 s. Its replica's changes then cannot leave the log, which all replicas share. An unreadable log holds the store for the same reason, and a copy waits for a block that its only source cannot read.

**Why it stays.** Giving the page, the frames or the block up would turn a read error into lost data. Failing one replica needs a second durable place for committed changes, which is a new format, and was not attempted. No data is lost, and the other replicas are rebuilt.

**Test.** `leaf_that_can_be_neither_read_nor_copied_fails_only_its_replica`, which is expected to fail.
