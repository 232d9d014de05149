# A daemon restart inside the command ended the retirement before the reboot

**Found by** a model that tested the patching part: `patching/unretired-while-executing`.

**Symptom.** An upgrade restarted the daemon. The node was required again when its command rebooted it, and writes
stalled.

**Cause.** Any new run of the node released its retirement, also while the command ran.

**Fix.** Only the command's result ends `executing`. Each renewal of the claim and the result record the run that the
command has outlasted. That run does not resolve an `unresolved` start, and stays retired for 3 s after a success,
because `systemctl reboot` returns before it stops the daemon. A later SIGTERM returns the node to `restarting` until
the next wave starts.

**Rejected.** Requiring a new boot ID or a restart after the command's end would hang every command that restarts only
the daemon.

**Cost.** 3 s a wave for a command that waits for the restart, unless `--daemon-only`. A runner that dies after the
restart and before its command's end needs `release` or `retry`.

**Tests.** `daemon_restart_inside_the_command_leaves_the_node_retired_for_the_reboot`,
`done_node_that_a_late_reboot_stops_returns_to_restarting`, `each_event_in_each_phase_has_the_outcome_of_the_table`.
