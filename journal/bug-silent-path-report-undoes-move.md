# A silent-path report undid a later `move` for 20 s

**Found by** a guest test, and known since: see [silent-path-reports.md](silent-path-reports.md).

**Cause.** Only a restart or one reconnection ended a report. After a short silence neither happens.

**Fix.** An operator's move starts only after the volume's hosts have read its prepared state from the destination. That withdraws their reports of that node, as a reconnection does.

**Limit.** A host that reports the node again within 20 s still undoes a move. That is the bound on a flapping path, which `reconnection_ends_only_the_first_report_and_a_restart_ends_any` asserts, and which an attempt to drop every report broke.

**Test.** `silent_path_report_does_not_undo_a_later_move`.
