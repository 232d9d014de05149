# Reads failed beside intact replicas

**Found by** a model that tested the storage part: `storage/many-corrupt-blocks-fail-host-reads`, `storage/bad-map-sector-fails-host-reads`. Hosts got media errors while the volume was healthy.

**Cause.** A read failed after two rounds of repair, whatever they had found. The queue of repairs silently dropped ranges beyond 1,024. After a read error on a map page, the engine ignored the repaired block.

**Fix.** A read fails only after a repair has found one of its blocks on no member. It waits for room in the queue, and then only for its own blocks. A block that is unreadable after four repairs fails the replica, so the target moves. The engine uses a copy whose source covers the unreadable page's highest stamp, as it did for a corrupt page.

**A wrong test.** The engine's model generated copies with an arbitrary `covered_through`, also beyond a later write of the copied block. No source reports that, and the model now limits it.

**Cost.** A disk that fails all reads loses its replicas to a rebuild.

**Tests.** The first three in `crates/replication/tests/replicators/corrupt_blocks.rs`.
