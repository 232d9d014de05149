# A timed-out command's child stopped a node later

**Found by** a model that tested the known part: `known/k13-children-survive-timeout`.

**Symptom.** The script that `sh -c` had started outlived `--command-timeout`, and stopped the node after `rollout
abort`.

**Cause.** The runner killed only the shell.

**Fix.** It stops and then kills the shell's descendants. What has detached itself or runs remotely is covered by the
node staying retired ([the abort](skip-running-command.md)).

The runner reports the timeout, after which no restart counts as the command's success. The node needs `retry` or `release`
(`restart_after_a_timeout_of_the_command_needs_an_operator`).

**Rejected.** In a process group of its own, an ssh that prompts on the terminal is stopped silently until the timeout.

**Tests.** `timeout_kills_the_descendants_of_a_command_and_abort_waits_for_the_operator`.
