# Clones of a running machine both wrote

**Found by** a model that tested the clients part: `clients2-memory-clones-both-write`.

**Cause.** A host ID that is generated for one boot or process was assumed to be unique. Its Connect replaced an association without a probe, and a proven conflict was ignored.

**Fix.** A conflict counts for any host ID. Every working association is probed before it is replaced.

**Cost.** Up to 1 s for a reconnection that arrives before the node has seen the old connection close. The client library and the agent had no such wait.

**Tests.** `clone_of_a_running_machine_*`, `clone_of_a_running_program_*`.

**A regression.** Simulator seed 12 with several disks locked out a single program. The network had delayed one of its Connects beyond the next, so its own association answered the probe, and the conflict then lasted until `delete conflict`. A Connect now counts as a clone's only if its connection is still open 100 ms after that answer (`delayed_connect_that_its_host_has_abandoned_is_no_conflict`). A close that is delayed for longer than its Connect still causes a false conflict, and `delayed_connect_whose_close_is_delayed_further_is_no_conflict` is expected to fail. Until the close arrives, the node sees what it sees of a real clone. A longer wait, or ignoring a connection that is older than the association, would miss a clone that gives up first or that started at the same moment, and so trade a stall for two writers.
