# A replica move never ended after a host had reported its destinations

**Found by** the simulator's replica moves, as a volume that did not heal.

**Cause.** The replica that moved was the target's, so the target had to leave first. A host had reported both other members as silent, so there was no destination. Such a report expires after 20 s, but its expiry marks no volume dirty, and the idle volume was never examined again.

**Fix.** A move that finds no destination for its target tries again after 10 s.

**Test.** `move_of_the_target_replica_ends_when_the_silent_path_reports_of_its_destinations_expire`.
