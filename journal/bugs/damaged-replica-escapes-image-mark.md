# A damaged replica on an image was not marked

**Found by** a model that tested the core part: `core5-damaged-replica-escapes-image-mark`. Three recognized images served 16 of 16 old blocks, because one had an outdated container. So did a single replica whose missing container was put back.

**Cause.** A store that missed its position marked only its undamaged replicas, because any logged record of a damaged one made its damage permanent. A damaged replica still describes its log, which therefore counted as usable, and the first write to the store superseded the position.

**Fix.** Every replica is marked. A replay no longer counts that mark as a change, because it changes no block.

**Cost.** None.

**Test.** `damaged_replica_of_an_image_keeps_its_mark_after_its_container_is_put_back`.
