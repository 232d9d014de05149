# The checker's model: writes execute at least once

**Problem.** The simulator's first 100 seeds gave six history violations, and no invariant monitor fired.
The traced ones had one shape: a write reached the log, its answer was lost, a read saw it or another write
replaced it, and then the host's retry executed it again, still before its acknowledgement. The checker
modelled each write as one atomic instant, so it reported the second execution.

| Option | Verdict |
|---|---|
| Make the system execute each write once | Not possible over NVMe. A retry is a new command with no identity, on another path, and the Linux host sends the same |
| Avoid overlapping requests in the workload | Hides exactly the races that the simulator is for |
| Let a write take effect any number of times between its start and its end | **Chosen**. It is what any multipath block device does, and P1, P2 and I8 speak only of writes that have ended |

The checker stays exact for the new model: it agrees with an exhaustive search on 50,000 random histories.
After a write's acknowledgement nothing has changed. Its value may not return once a later value is known.

**Comparison with the oracle.** The new rule matches the oracle in both directions, and a value still cannot return after its write has ended and a later value was seen. It gives up two things: an unanswered write may now reappear more than once, and only the last 64 reads of an unacknowledged write constrain other reads. The first cannot hide a fault in a benchmark that passes, because an unanswered write is an I/O error there.

**Independent review, by a model.** Legitimate: the rule relaxes only what happens before a write has ended. Lost acknowledged writes, stale reads and a write that lands after its acknowledgement are still violations.

**Verdict of the independent check.** The model is fair, and as strict as P1 and P2 allow, because a write never takes effect after its acknowledgement; the 64-read limit is a weakness of that checker and not of the model, and `crates/audit`, which derives the same model from the promises, has no such limit.
