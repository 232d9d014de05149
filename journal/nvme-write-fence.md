# Keeping delayed host writes from landing

**Problem.** Linux retries a write on another path, or on a new association, without waiting for the old controller to stop. The original may still sit in a socket buffer, or in a prepared destination that holds it. Epochs cover neither case: the first reaches the same epoch, and the second reaches a newer one.

**A retry on the same node.** A new association ends the host's older one. Its unsubmitted commands are discarded, and its submitted writes must be answered before the new one may write.

| Where to wait | Verdict |
|---|---|
| The admin Connect | Delays Identify and the ANA log too, for no gain |
| Each command, by volume | Spares the host's other volumes, but adds a third kind of held command with its own expiry and ANA state |
| The Connect of each I/O queue (chosen) | One counter for each host. The wait is one write latency, on a path that has just spent a reconnect delay |

The older association ends only after the new one has authenticated, so a peer without the secret cannot disconnect a host.

**A write held by a new target.** It is submitted only after a round trip that began after the volume became optimized. One counter orders state changes and the starts of round trips, so the check is one comparison and one round trip serves every volume that changed before it. Three things count as a round trip: a notice answered by a new Asynchronous Event Request, an R2T answered by data, and the association's own Connect.

- The specification masks further ANA notices until the host has read the log. Linux posts the next request first and reads the log later, with one SRCU grace period for each namespace. Obeying the mask would put that read inside the pause of any volume that moves just after another. The notice that a write waits for therefore ignores the mask. Linux and the client library treat a repeated notice as one more log read.
- Only one request may be outstanding. With two, a request that was sent before the notice could be taken for its answer.
- An I/O queue must not be used before its Connect completes, which the specification also demands. Controller identifiers are fixed for each node, so a delayed Connect of an older association can join a newer one, but no write follows it.

**A host that posts no event request** and writes in the capsule offers no round trip. Options: fail the write with a path error (the retry cannot be told from a delayed original); wait for the next Keep Alive (nothing says it was sent after the previous answer arrived); wait for the reuse of a command identifier (Linux rotates them, other hosts may never). Chosen: end the association after 2 s. The reconnect is the round trip.

**Evidence.** `random_input.rs` checks both rules against a model over 400 seeds. The guest tests capture a kernel's write in a proxy and deliver it after the retry and an overwrite. Their control shows that the same bytes do land when nothing has superseded them. With the ending of the older association removed, the same-node test reads the delayed write and fails.
