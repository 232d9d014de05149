# A salvage served an earlier write in place of a corrupt map page

**Found** by a model that read the code (K5), and reproduced on three replicators.

**Cause.** A block whose stamp is lost could not be ordered, so any other member's version won, although the manual promises a media error. The test also showed a hang: the target's unwritten blocks of that page kept no stamp, and no other member could finish its copy of them.

**Fix.** The target notes which members have writes that the others do not cover. Their lost stamps are installed as corrupt with the member's committed number, which only a later write replaces. The target first scans its own map, and gives its other lost blocks the lowest stamp. A scan that meets a read error is repeated for 10 s first, because the page may be intact.

**Cost.** Up to 1 MiB for a leaf, and 128 MiB for a group page, then fails until it is written again, although most earlier versions may have been current. One field in a replica's state and in its log summary.

**What the first fix missed.** Models that read the code found three more cases, and each returned the earlier write in its test.

- A member with gaps was left out, as having no known bound. Its committed number bounds its stamps too. A backfilling delta now counts from zero.
- A delta without a recorded start counted as covering every write.
- Writeback took a salvage's copies for the repair of an unreadable page on the target, and replaced the page. Only a copy with a source counts now.

**What the fix broke.** Every unreadable data block cost 10 s too (`core3-salvage-waits-for-each-bad-sector`, by a model that tested the core part). Such a block keeps its stamp, so all those of one source now share the timeout. That gave up a last copy after a transient error (`recheck11-salvage-gives-up-after-transient-read-error`), so such a source waits for each again. That includes the scan right after a timeout (`recheck13-salvage-skips-retry-after-bad-sector`), so a last copy that can read nothing costs 10 s for each MiB until its node is stopped.

After an interrupted salvage every member had gaps and covered nothing, so one corrupt page replaced the intact blocks of another member (`recheck11-repeated-salvage-destroys-intact-blocks`). That had been accepted as a cost, wrongly. A salvage's skip now records what the replica covers and its highest stamp, until the next write. A model that rechecked these fixes found both.

**Tests.** `replication/tests/replicators/salvage.rs`, and `copies_of_a_salvage_do_not_replace_an_unreadable_leaf` in the engine.
