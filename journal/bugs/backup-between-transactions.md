# A restore inferred deletions from counters and revisions

**Found by** models that tested the restore part (`restore/backup-during-apply-drops-hosts`,
`restore/backup-during-delete-node-revives-node`, `restore/deleted-node-rejoins`) and the known part
(`known/k6-deletion-before-upgrade-returns`). Three leads about tombstones and orphans were reproduced in the model.

**How it showed.** A backup that was taken during `apply` lost 541 of 600 hosts. Deleted nodes and hosts returned.

| Cause | Fix |
|---|---|
| Every transaction commits the counters, ahead of the records. An unknown host or node below the counter passed for deleted | Only a tombstone keeps a record from being adopted |
| A tombstone has the revision of its command, and is written later. One whose revision the backup had was ignored | Every tombstone that the store lacks is adopted |
| A node that had seen a lost revision joined as a new one | Not if it has a tombstone |
| 0.2.0 left no tombstones | Once all nodes save records and have reported, each gap among the identifiers of nodes and hosts gets one |
| A backup's deletion orders overrode a record that was newer than their tombstone, and erased its replicas | They count only without a tombstone |
| A new host had version 0, which any range of tombstones from a lost history overrode | It has the revision of its creation |
| `delete orphan` took a volume that the store lacks for deleted | Without a tombstone it needs `--force` |

**Cost.** At most one tombstone for each existing node and host, once.

**Test.** `restored_records.rs` in the reconciler's scenarios restores the backup from after each transaction of six kinds of change.
