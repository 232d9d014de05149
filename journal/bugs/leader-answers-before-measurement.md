# A new leader decided before it knew the control plane's machines

**Found by** a model that tested the operator part: `operator2-ok-to-stop-passes-before-first-measurement`,
`operator2-cold-start-counts-rolled-back-node-as-witness`.

**How it showed.** `ok-to-stop` passed for a second control-plane machine directly after an election. After a cold start, a
node that was rolled back with its controller counted as a witness, and old data was served.

**Cause.** Measurements shared the channel of the API requests, which the warm-up does not read, and their default was an
empty control plane. The scenario tests set the measurements first, and so missed it.

**Fix.** Measurements have their own channel, and requests wait for the first. Until the names are resolved and the standbys
judged, every registered standby's machine counts, and no restarted node becomes a witness. A cold start always counts the
registered machines.

**Cost.** The first requests of a term wait up to 0.1 s, and for one read of the store.

**Tests.** `first_answers_of_a_new_leader_protect_the_control_plane`,
`node_that_reports_before_its_standby_is_known_is_no_witness`.
