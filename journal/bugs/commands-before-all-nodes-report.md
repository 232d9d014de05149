# After a restore, commands took unknown names for unused

**Found by** models that tested the restore part (`restore/create-duplicates-unheard-volume`,
`restore/host-secret-advice-locks-out-host`), the leads part (`leads/delete-unconfirmed-attached-volume`) and the operator's tools
(`operator-evacuate-succeeds-for-unheard-node`).

**How it showed.** `apply` replaced a volume by an empty one, and `host-secret` a host. `delete volume` erased an attached volume without
`--force`. `evacuate` reported an absent node empty.

**Cause.** `check_records_confirmed` allowed whatever it did not list. It refused unknown volumes only after a rebuild. The waits
forgot an unheard node once the known volumes were confirmed.

**Fix.** The match lists every command. While a node is unheard, no unknown volume, host or node is created, changed or deleted, no
host is deleted, and no wait for that node succeeds.

**Rejected.** Creating the record, and merging it later: two volumes with one name cannot be merged.

**Cost.** After a restore, one absent node blocks new volumes and hosts until it returns or is given up.

**Test.** `unknown_name_is_neither_created_nor_deleted_until_every_node_has_reported`, `unconfirmed_volume_is_deleted_only_by_force` and
`unreported_node_is_neither_drained_nor_evacuated` in the reconciler's scenarios.
