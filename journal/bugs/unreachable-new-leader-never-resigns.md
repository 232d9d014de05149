# A new leader that no node could reach never resigned

**Found by** a model that tested the operator part: `operator-unreachable-new-leader-never-resigns`.

**Symptom.** A standby with an expired certificate or a blocked port won an election and kept leading, so a crash of a node stalled its volumes.

**Cause.** The test for isolation counted only nodes whose stream had been open.

**Fix.** A leader resigns if most nodes have not joined after 10 s and a standby is alive. A controller that has resigned in the last 10 minutes, or whose certificate is unusable, delays each takeover, so two faulty controllers do not pass the leadership between them. Resigning without a limit was rejected: with most nodes really down it would restart every timer for good.

**Cost.** With most nodes down, the controllers resign in turn, within the limits of [a later fix](resignations-used-up-without-nodes.md).

**Test.** `standby_with_an_expired_certificate_is_named_and_no_successor`.
