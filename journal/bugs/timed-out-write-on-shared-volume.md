# A write that had timed out overwrote another host's later write

**Found by** a model that tested the hosts part: `hosts/timed-out-write-overwrites-other-host-on-shared-volume`.

**Symptom.** The network delayed host A's write beyond its `Timeout`. It then replaced what host B had written since.

**Cause.** A node fences an abandoned association only when the same host reconnects, or the epoch changes.

| Option | Result |
|---|---|
| Return `Timeout` after the node's Keep Alive timeout | Wrong. The delayed bytes restart that timer |
| Return it only after a new association or epoch | A host that is cut off would never get a result, and it would have to know when a volume becomes shared |
| Send the deadline with each write | Chosen |

**Fix.** The result of Keep Alive has the node's clock, and the library puts each write's deadline in that clock into dwords 2 and 3. Its estimate is never late. The node checks the deadline before it submits the write, and again on the volume's shard, after which writes keep their order. A refusal has the node's clock too, so a deadline that was too early costs one retry.

**Mistake.** A model that tested the clients part read that the library took its time before it read its sockets. A stall between the two made the estimate late by that stall. It now takes the time after each read (`clock_is_read_after_the_socket`). The stall was not reproduced.

**Cost.** One more Keep Alive for each association. The guarantee between hosts assumes that the node's clock loses at most 0.1%, and needs a node and a library of 0.4.0. Others send and ignore zeros.

**Tests.** `write_that_reaches_its_node_after_the_timeout_is_not_executed`, `write_is_repeated_if_an_old_reading_of_the_clock_made_its_deadline_too_early`, and `crates/node-core/tests/write_deadlines.rs`.
