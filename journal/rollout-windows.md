# Closing a rollout's window

After `rollout run --timeout`, the controller retired the next wave with no runner, and 90 of 120 volumes stayed on two
copies. `pause` did not release them.

- **One rule, in the controller.** While a rollout is paused or its claim has ended, a node before its command returns
  to `pending` and loses the label. A release by the runner at exit would miss a killed runner.
- **Clients without a claim** are documented, and have no liveness signal. The record therefore says whether the latest
  client took a claim, and only then does a missing one release nodes.
- **A restart overrules the exit code.** Treating 255 as success would hide an ssh that never connected, so the node is
  `failed` until it restarts, and the runner waits for that up to the command timeout.
  That alone was wrong for a real reboot: the rollout was `failed` for 3 minutes of every wave, which fired its alert, could
  keep the wave's other commands from starting, and left no wave measured for the window. The runner now withholds the
  result for up to 2 minutes, and reports a success if the daemon stops meanwhile.
- **A command that times out is unresolved, not failed.** A rerun repeats a failed command, and the remote half of this
  one may still run.

## Ending inside the window

- **The controller decides, not the runner.** It retires the next wave the moment that the previous one ends, so a
  runner that judged the window would learn of the wave after its 1,500 moves. The claim carries the window as a
  duration, so the two clocks need not agree.
- **The estimate** is the longest of the last ten waves, less one outlier in five. The mean would overrun half of the
  last waves. The maximum would let one slow reboot waste the end of every later window. A wave that was paused or
  lost its runner is not counted, or one unresolved node would count as a day.
- **Without a measurement the wave starts.** An assumed duration would make every short `--timeout` of release 0.2.0 do
  nothing. The previous rollout with the same command supplies one from the second week on.
- **`--until 05:30` at 05:40 is refused.** "The next occurrence" would give a late cron job a window of 24 hours.
- **The stored command is compared, never executed.** Otherwise the maintenance role could run code on the machine of
  whoever continues a rollout.
