# A host's namespace identifier was reused

**Found by** models that tested the history part (`history/nsid-reuse-after-restore`), the restore part
(`restore/namespace-id-reused-after-restore`) and the clients (`clients-wrapped-nsid-sends-write-to-other-volume`).

**How it showed.** A new attachment got the NSID of one that was just detached, and a pending write landed in the other volume.

**Cause.** NSIDs wrapped at 65,536. A recovery skipped around that cycle, and adoption then moved the counter back to the highest
attached NSID, without a margin. No node saved the counter.

**Fix.** NSIDs only rise, up to the 16,777,216 that nodes accept, and an attachment beyond that is refused. Nodes save the counter,
rounded down to a multiple of 1,024. A recovery continues 16,384 above every NSID and counter that it hears of.

**Rejected.** A cyclic comparison: a counter that has skipped half of the cycle has no order.

**Cost.** Linux steps through unused NSIDs when it scans, so a scan takes longer after many attachments or recoveries. That was not
measured. `delete host` resets the counter.

**Test.** `no_nsid_is_reused_however_many_restores_follow` and `nsids_do_not_wrap` in the reconciler's scenarios. The clients'
script needs a Linux guest, and was not run again.
