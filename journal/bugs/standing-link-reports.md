# A cut link got no verdict while the target's report did not change

**Found by** a model that tested the core: `core-cut-link-stalls-without-verdict`, `core-leader-change-hides-isolated-target` and `core-isolated-target-after-power-loss`. Volumes stalled for good, and the advice was to start nodes that were running.

**Cause.** A verdict needs a repeated report, or one after the nodes have settled, and a target reports only changes. A target without a log could not leave a degraded link either.

**Fix.** The leader reads a report of a failed link between running nodes again every 500 ms. A target without a log fails over to a member that reaches all others, and leaves a degraded node. The message tells a running member from a stopped one.

A member that no other reaches after a power loss is [awaited](disk-images.md), because it may have the only current disk. The third script therefore shows a wait with its remedy.

**Cost.** Two reconciliations a second for each such volume.

**Tests.** `crates/sim/tests/sim/link_failures.rs`.
