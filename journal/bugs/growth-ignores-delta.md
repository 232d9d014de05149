# `grow` ignored the capacity of a delta's disk

**Found by** a model that tested the core part: `core/grow-ignores-delta-capacity`.

**How it showed.** A required delta reserved 1 GiB of a disk of 349 MiB.

**Cause.** The check covered only full replicas.

**Fix.** Placement and growth share `Reservations::has_capacity`. **Cost:** such a growth waits until the delta is no longer
needed.

**Tests.** `placement::growth_waits_while_the_disk_of_a_delta_cannot_store_it`.
