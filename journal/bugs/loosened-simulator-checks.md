# Three of the simulator's checks excused too much

**Found by** a model that reviewed the tests. They had no script.

| Check | Excused | Excuses now |
|---|---|---|
| Lost writes and forks | Every volume, once a run allowed any loss. Those violations also filled the checker's list of 100, which hid all later ones | The volumes that an accepted loss or a rollback has affected. A refused command affects none |
| Destroyed blocks | A node that any `replace node --accept-data-loss` had named, for ever | Its volumes, unless the command was refused, until a process has run on the accepted disk |
| Writes on one copy | Every volume, if one had `min_copies` 1 | None: the replicas that have logged each acknowledged entry are counted |

The stricter checks found no bug in the seeds of the test suite.

Two older limits are restored too. A removed safeguard of the catch-up must fail within 500 seeds again, not 3,000. None of
500 had exposed `LostStampCoverage` any longer, because a checkpoint now repairs the whole leaf before the comparison. A fourth round delays the
copies behind live writes and compares at once, and 70 and 77 of 200 seeds fail without the two safeguards. The budget under
unrelated latency must exceed 128 MB/s again, not 64. It had stayed at its smallest window, because it never measured the hosts' own latency
again during a catch-up. The latency at that window now counts as theirs, so a catch-up may add a quarter to it.

**Test.** `loss_is_a_violation_in_a_volume_that_no_allowed_fault_has_affected`.
