# A node whose command failed counted as patched, or returned to service

**Found by** models that tested the known and patching parts: `known/k13-failed-command-counts-as-done`,
`patching/resume-releases-failed-node`, `patching/pause-ignored-while-failed`.

**Symptom.** A crash after exit code 100 made the node done, and continued the rollout even after `rollout pause`.
`rollout resume` without a runner released the half-patched node.

**Cause.** A restart overruled a failure, for the sake of ssh's 255, which the runner already resolves. `resume` forgot
that a command had run, and `pause` worked only in a running rollout.

**Fix.** A restart leaves `failed` unchanged, and a late report of a failure overrules a restart. A node that waits for
a second attempt stays retired. `pause` applies to a failed rollout.

**A crash after 255 or a lost runner** was first argued to be undecidable. That overlooked that a reboot sends SIGTERM,
which the node reports and the leader commits, and a crash does not. The node's record now keeps how its previous run
ended. After a crash, 255 fails the command, and a start without a runner stays `unresolved`, whatever restart follows.
That alone failed an
ordinary wave that includes the only controller's machine (`recheck6-reboot-beside-only-controller-fails-rollout`, found by a
model that tested the fix), so a node also leaves the file `stop-requested` and reports it at its next start
(`exit_code_255_succeeds_after_a_stop_that_no_controller_heard_of`).

**A node without that file** still failed such a wave: one with `ephemeral_disk`, or one before 0.4.0 (`operator3-erased-stop-marker-fails-rollout`,
found by a model that tested the operator's tools). If a rollout has such a node, the only controller's or etcd member's machine now
gets a wave of its own, which costs at most one more wave (`machine_of_the_only_controller_shares_no_wave_with_a_node_that_keeps_no_stop_marker`).

**Somebody else's orderly reboot after a lost runner** counted too. That was left at first, because the Kubernetes operator loses its runner with
each restart of its pod, and its upgrades must end unattended. The operator has evidence of its own, though: the pod's revision. Such a start now stays
`unresolved` unless a `--check` can judge it, and the operator releases a node whose pod runs. Releasing only current pods left a node retired after a rollback
(`recheck15-rollback-after-lost-runner-never-continues`, found by a model that tested the fix). An outdated one gets another turn or the next rollout
(`reboot_by_somebody_else_after_the_loss_of_the_runner_does_not_count_as_a_patch`, and the rig's `lost_runner`).

**Somebody else's orderly reboot within 2 minutes of exit code 255** counted too. A connection that the command's reboot ends, and one that a
network fault ends before another reboot, give the same exit code and the same messages. This was first left open, because requiring a
`--check` would hold the runbook's `ssh … systemctl reboot`. That overlooked what the node knows: its kernel release. The runner now reports
`command-disconnected`, and the controller counts the restart only with a check or with another release than at the command's start
(`reboot_by_somebody_else_after_exit_code_255_does_not_count_as_a_patch`).

| Rejected evidence | Why |
|---|---|
| A new boot identifier | Somebody else's reboot changes it too |
| A SIGTERM before the exit code | Somebody else's reboot in mid command gives that order too |
| A new voldrain release, without `--daemon-only` | A package upgrade restarts the daemon before the command has reached its reboot |
| The kernel release that other nodes of the rollout got | It says nothing about whether this node's command ran |
| Running the command again | It need not be idempotent |

A new kernel does not show that the rest of a longer command has run. Only a `--check` can.

**Cost.** A command that reboots its node and exits with another code than 0 or 255, or whose node takes over 2 minutes
to stop, fails the rollout. So does 255 after `reboot -f`, or after a stop of an older or ephemeral node during an
unplanned controller outage. Without a `--check`, each command that loses its runner, or that exits with 255 and changes no kernel, needs `rollout release`.

**Tests.** `node_whose_command_failed_is_done_only_after_the_command_has_succeeded`,
`pause_of_a_failed_rollout_lasts_until_it_is_resumed`, `each_event_in_each_phase_has_the_outcome_of_the_table`.
`crash_after_the_loss_of_the_runner_does_not_count_as_a_patch`, `exit_code_255_fails_a_node_that_crashes`.
