# A growth that waited for capacity blocked everything else

**Found by** models that tested the public and replication parts: `public/stuck-growth-blocks-rebuild`,
`replication/pending-growth-blocks-attach-detach`.

**How it showed.** `attach`, `detach` and `move` timed out, a lost replica was not rebuilt, and no command withdrew the
growth.

**Cause.** Readiness included the growth for every caller, and each new replica was placed at the pending size.

**Fix.** `volume-serving` is readiness without the growth, and the command line and the CSI driver wait for it. A rebuild
falls back to the current size. `grow` to a smaller size than the pending one cancels that, and the volume's message says so.

**Rejected.** Removing the growth from `volumes-ready`: a program that waits for it after `grow` would go on too early. A
pending growth still reserves no capacity, so it can lose its space and wait.

**Tests.** The three tests of `placement::create_stuck_growth`.

**Second find.** A model that tested the fix showed that only rebuilds fell back to the current size
(`recheck4/waiting-growth-blocks-disk-evacuation`). `build_placement` now does it for every caller, and the growth's own move
starts only with the room. The test is `replica_moves_at_its_current_size_while_a_growth_lacks_capacity`.

That was reported as a fix without a rerun of the script, which still failed for two reasons. `move-replica` waited for the
growth as for a change of replicas (`replica_change_ends_beside_a_growth_that_lacks_capacity`). And the script's host has
disconnected, so the last path that it knows is kept for 10 minutes, which nothing said
(`replica_move_names_the_absent_host_for_which_it_keeps_its_source`). That wait protects the host's device, and the growth may
take back the node that a move has freed, so the script's commands still exit with 3, and now name the cause.
