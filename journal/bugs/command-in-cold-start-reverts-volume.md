# A command in a cold start made a rolled-back record win

**Found by** a model that tested the operator's tools: `operator5-command-in-cold-start-reverts-volume` and `operator5-cold-start-skips-attachment-guards`.

**Symptom.** The store was rolled back in place, and one command ran before the nodes started. After `set volume`, the volume lost its growth or returned to its former host. `delete volume` deleted an attached
volume, and `delete host --unused` and `host-secret` cost one its attachment.

**Cause.** The guards of a recovery knew nothing of the wait of a cold start. A command gave the old record a later revision than the lost history's, so the nodes' record was discarded.

**Fix.** A volume that waits for witnesses refuses each change. A request that it satisfies already succeeds, and so do `recover volume` and a forced deletion. While half of the witnesses are in doubt, no host is
created or deleted, and no unknown volume is reported as absent. A command first counts the latest reports, so that none is refused once all nodes have reported.

**Wrong guess.** `delete node` seemed covered by its check for last copies, but that skips a disk that is declared lost, and the deletion changes each record with a stale member there
(`recheck20-node-deletion-reverts-waiting-volume`, by a model that rechecked this fix). It is now refused while one of those volumes waits.

**Cost.** Such a volume cannot be detached or fenced until its nodes report or `recover store --assume-current` has run, like an unconfirmed one.

**Tests.** `volume_that_waits_does_not_change_and_gets_its_newer_record`, `lost_node_with_a_stale_replica_of_a_waiting_volume_is_not_deleted` and `no_host_is_created_or_deleted_and_no_name_is_reported_absent` failed before.
