# A rebuild on a delta's node lost its progress at a restart

**Found by** a model that tested the core: `core-backfill-restarts-after-crash`. After a restart at 70%, all 120 MiB were copied again.

**Cause.** A backfill is no gap, and its position was only in memory.

**Fix.** Each copy logs the first block that is not backfilled, and the catalog keeps it. A salvage resets it, and a replay ignores it after a hole in the log.

**Cost.** One field in the catalog.

**Test.** `a_backfill_keeps_its_progress_across_a_restart` in the simulator.
