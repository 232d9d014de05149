# Reviews of changed tests

A reviewer who did not write the changes compared each test with its version at bfadbf9.

| Test | Change | Verdict |
|---|---|---|
| `machines_that_keep_evicting_each_other_*`, now `clone_with_the_same_identifier_*` | The clone is refused, so no eviction is left to count | Stricter. The first attempt is reported instead of the fifth, and the incumbent must stay connected. The report, its repetition and its expiry are asserted as before |
| `reboots_and_reconnects_are_no_conflict` | Each reboot waits for the probe instead of the eviction interval | As strict: reboots follow each other sooner, must be admitted, and still cause no report. That wait is a new delay for a host whose address changes |
| `two_hosts_with_one_nqn_*`, now `second_host_with_one_nqn_*` | The second host must be refused, also across restarts | Stricter, but it had lost its assertion on the log. That is back, on the controller's log, which now has the line |
| `restored_store_waits_for_the_newer_members_*` | The first host stops before its successor connects | As strict. That follows the stall and the resumption which it asserts, and the successor still reads every byte |

## Checks that were restored

- **Freed space.** The independent check requires nine tenths again, and passed 4 of 4 runs. In the engine, discarding 256 MiB that
  were written beside a busy replica returns 240, 238 and 257 MiB, for writes of 128 KiB, 256 KiB and 1 MiB. The volume stays at
  256 MiB, and the guest's limit at 12 MiB: a container keeps up to 7.5 MiB by design.
- **Pinned seeds.** Any change to the protocol moves a seed away from its scenario. One now asserts that writes are returned, and
  the others are scripts. The script of the salvage found that the fix was incomplete: a delta that existed already still ended the
  salvage in place of a full member.
- **The monitor**: see [store-rollback.md](store-rollback.md).
