# A silent-path report undid a later `move` for 20 s

**Found by** a guest test, and known since: see [silent-path-reports.md](../silent-path-reports.md).

**Cause.** Only a restart or one reconnection ended a report. After a short silence neither happens.

**Fix.** An operator's move starts only after the volume's hosts have read its prepared state from the destination. That withdraws their reports of that node, repeated ones too.

**Wrong guess.** The first fix kept a repeated report, because a test used a `move` to probe the bound on a flapping path. A host gains only one move for each command, so the bound holds. That test now leaves the hosts no other path instead.

**Tests.** `silent_path_report_does_not_undo_a_later_move`, and `repeated_report_does_not_undo_a_later_move` in the simulator.
