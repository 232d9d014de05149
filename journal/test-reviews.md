# Reviews of changed tests

A model that did not write the changes compared each test with its version at bfadbf9.

| Test | Change | Verdict |
|---|---|---|
| `machines_that_keep_evicting_each_other_*`, now `clone_with_the_same_identifier_*` | The clone is refused, so no eviction is left to count | Stricter. The first attempt is reported instead of the fifth, and the incumbent must stay connected. The report, its repetition and its expiry are asserted as before |
| `reboots_and_reconnects_are_no_conflict` | Each reboot waits for the probe instead of the eviction interval | As strict: reboots follow each other sooner, must be admitted, and still cause no report. That wait is a new delay for a host whose address changes |
| `two_hosts_with_one_nqn_*`, now `second_host_with_one_nqn_*` | The second host must be refused, also across restarts | Stricter, but it had lost its assertion on the log. That is back, on the controller's log, which now has the line |
| `restored_store_waits_for_the_newer_members_*` | The first host stops before its successor connects | As strict. That follows the stall and the resumption which it asserts, and the successor still reads every byte |

## Second review

Another model, which wrote none of the product, read these changes at 8f04622.

| Test | Change | Verdict |
|---|---|---|
| `restored_store_recovers_by_itself_*` | The node is retired before each restore, and uncordoned after it | Stricter: the label must now survive. The epoch assertion is unchanged |
| `restored_store_adopts_a_newer_volume_*` | The host is no longer attached again | Stricter: the original host must write without a command |
| `store_recovery_adopts_a_host_*` | The deleted namesake must be gone | Stricter |
| `second_recovery_*` | One `host-secret` command precedes the attachment | As strict. That command is documented, and the assertion on identifiers is unchanged |
| `random_commands` | Two more rollout actions, and rebuilds. `moves-finished` may fail | As strict. The error is accepted only with no volume and the text "store may be lost", which is the fix for a wrong answer |
| Its seed 20822 | A script | Stricter: it asserts that it reaches the uncommitted deletion |
| The model's heartbeats | Every 100 ms instead of 250 ms | As strict for this release, whose nodes use the same constant. The model no longer has the heartbeats of 0.2.0, which only the rolling upgrades cover |
| `failures.rs` | `node-impaired` became `node-degraded` | A rename. The controller emits the new name, so the assertion can still fail |
| Simulator workloads | Volumes are deleted beside a backup, replica contents are compared, and labels must survive a restore | Stricter. A label is excused unless two disks have saved it, where all were excused before. `allows_disk_faults` is off only in the new scenario |
| The monitor after a rollback in place | It compares with the newest surviving record, and remembers every epoch's target | Stricter: two excuses are gone. `allows_data_loss` excuses four kinds of violation for all volumes, but only in scenarios that bfadbf9 did not have |
| Nine pinned simulator seeds | Two scripts | Stricter: each asserts that it reaches its scenario. The nine seeds also still pass |
| The migration's comparison of states | It ignores the lineage | As strict on every field that 0.1.0 has. The lineage that a conversion derives is asserted only through its effect, by `voldrain-audit upgrade` |
| `command_that_waits_for_memory_*` | The return is expected after 8.5 to 9.5 s instead of 4 to 6 s | As strict, with a narrower window, but the product changed: its margin to the documented 10 s is now 1 s instead of 5 s |
| The rollout with an expired certificate | After the renewal, one warning may remain until the rollout is run again | As strict. That warning must be the new one about the failed rollout, and none may remain at the end |
| `reloading_a_wrapped_log_*` | The log keeps 20,000 events and up to two chunks more, instead of exactly 20,000 | Looser by design, and as strict on the promise: at least 20,000, consecutive, the newest, and bounded |
| The independent check's roles | `read-only` may call `/v1/rollout-plan` | As strict: it is a query, and the cluster must stay unchanged. The check lacked the roles `maintenance` and `volumes`, and now has them |
| The independent check's `accept` | It accepts a hold for the reason `pause` | As strict on P4, which it measures at its own hosts. It would not notice a hold for a pause that never happened |

The same model read these later commits.

| Commit | Change | Verdict |
|---|---|---|
| a93120f | `ok-to-stop` must refuse the only controller's machine before its drain instead of after it | As strict: a drain now retires that machine, which the test asserts, and retires no other |
| 13bc989 | Exit code 255 no longer fails a node that stops | As strict: the old sequence has its own test |
| b48b70f | The monitor follows records that are saved late or first committed by a recovery | Stricter: it accepts only records that were committed, and checks more of them |
| b48b70f | A member that is rebuilt in place inherits its predecessor's position | Looser, and sound: that position is frozen at the commit, so no later write is excused |
| 78101d0 | Two drain tests no longer stall the draining node | As strict: every destination is still stalled, so the drain is unfinished at the restart |
| ce64e81 | The canary's slow disk is reported through heartbeats | As strict. The assertion about an idle disk's last mean went with its code |
| 8f3d62c | A rate limit yields after 5 s instead of 8 s | As strict, with exact counts. The product changed |
| a50777b | 300 seeds instead of 200, after a coverage count fell to 4 of the required 5 | Stricter on safety, because the old seeds remain. The coverage that it requires of each seed fell by a third |
| dd28c61, 500f720 | Where a loss is accepted, a read may fail on a block that has no intact copy | Looser, and narrow: the blocks are found beforehand on copies of the disks, and overwritten before the final checks. It also excuses a failed write to them, which it need not |
| 4a9ff94 | After a rebuild, the test waits for the state `retired` | As strict: at every poll the label must stand, and no replica of the wave may be in use |

## Checks that were restored

- **Freed space.** The independent check requires nine tenths again, and passed 4 of 4 runs. In the engine, discarding 256 MiB that
  were written beside a busy replica returns 240, 238 and 257 MiB, for writes of 128 KiB, 256 KiB and 1 MiB. The volume stays at
  256 MiB. The guest's limit is 8 MiB again: a small idle store now keeps 4.4 MiB free instead of 7.5.
- **Pinned seeds.** Any change to the protocol moves a seed away from its scenario. One now asserts that writes are returned, and
  the others are scripts. The script of the salvage found that the fix was incomplete: a delta that existed already still ended the
  salvage in place of a full member.
- **The monitor**: see [store-rollback.md](store-rollback.md).

## Third review

A third model, which wrote neither the product nor these changes, read the independent check's own changes at d95878d. The check may
make no exception for the product, and no repair beyond the documented commands.

| Change | Verdict | Now |
|---|---|---|
| A drain under overload ignored the latency of the host with a 1 s timeout | An exception: P4 names no host timeout | Restored. All three hosts count. The overload still comes from one host, and the random fault's from all |
| Disks were swapped only within one release | An exception, and it hid a finding: a refused 0.3.0 process converts a disk of 0.2.0, whose owner then exits | Restored. The old release may exit on a new disk, and the owner is then started on the new release, as the changelog says |
| A refused second disk was erased whenever the error advised that | Too broad: it would also have erased a good disk that was refused by mistake. The step was not documented | Only a disk that the check has restored is erased, once. The manual has the step |
| `replace disk` was repeated for 90 s, after any error | An exception. It hid that a node takes up to 2 s to find a new disk | One call, 3 s after the erasure. The manual states the 2 s |
| A rollout that failed with the word "disk" was run again | The command is documented, but it also excused a rollout without faults | Only if the message names a node whose disk the check has erased, restored or unmounted in that episode. Any other failure ends the run |
| libfaketime no longer alters `stat` | No exception: a clock that jumps does not change the times that files already have | Kept |

The model removed two more allowances. A node could exit while its disk failed, although the manual says that it keeps running. It may now
exit only if it had not yet started. And a recovered cluster could still have a disk in the state `lost`.

| Commit | Change | Verdict |
|---|---|---|
| 7840104 | `oldest_tombstones_expire_*` became two tests | Stricter: no deleted record may return after 18,000 deletions, and the count of tombstones is still exact. The lost secret keeps its assertion |
| 330e53a | A spare controller that missed changes first reports "cannot tell whether" | As strict: the stall and the data are asserted as before, and the rollback event must follow. The product changed |
| 330e53a | The independent check changes the mode of all `store-*` files | As strict: it follows the change time to the files that now carry it |
| 330e53a | A third of the simulator's detected restores are only suspected | Stricter: the controller knows less, and the monitor excuses nothing more |
| 25d5255, 2fc042b | `FragmentedDisk` has 264 MiB on a disk of 311, instead of 64 on 100 | As strict since 2fc042b: without the fragments, 25 of the required 55 MiB are writable, as originally. On the disk of 316 MiB in 25d5255, 30 were |
| 580cf3e | The disk that must fail its probes does 240 IOPS instead of 120 | Stricter: a faster disk is harder to keep excluded. The test also passes with 120, at 25d5255 |

## Fourth review

A fourth model, which wrote none of these changes, read the tests' changes from d95878d to 24dc1bd, and ran nothing.

| Commit | Change | Verdict |
|---|---|---|
| 5cf8936 | The monitor takes a volume's record back when a rollback in place undoes its deletion | As strict on data: the old monitor could never find that volume healed, and the record subjects it to P1 and the comparison of replicas again. The condition is wider than the case: it counts any disks that list the volume, not its members', and does not check that the deletion was unanswered |
| e4c346f | Once any store has given up its log, destroyed blocks are also noted whenever a replica opens | **Looser.** The old check was wrong to miss a loss accepted by `replace node`. The criterion is the same, it applies only where a loss is accepted, and returned data is still checked. But any restart now triggers it, and a noted block stays excused after a repair, and is overwritten before the final comparison. So a later loss or an unread difference in that block can pass. A narrower check would run only after the accepted replacement, and end the excuse at the block's next acknowledged write |
| 564fc43, d027098 | `copy_is_repeated_if_a_rollback_*` removes `SourcePositions` instead of `SourceLineage` | Stricter: the steps are the same, less is removed and must still cause a violation, and a second script restarts the destination |
| 564fc43 | The unit test of `RecentWrites` went with its code | As strict on the promise: the engine's tests read the block after a stale copy, a replay and a checkpoint. They do not combine a lost stamp with truncated or skipped entries, which the old test had |
| 41270fb, c962b0d | Under unrelated latency, the budget must exceed 64 MB/s instead of 128 (96 in between) | **Looser, and the old check was right:** the product fell to 79 MB/s, [a recorded cost](background-budget.md). It is no fault test and checks no data, but catch-ups on a noisy machine can take longer. The limit on overshoot rose from 10% to 20% in 41270fb, and is 10% again |
| a512638 | The catch-up faults also switch sources, and a removed safeguard must fail in 3,000 seeds instead of 500 | As strict on safety: 100 seeds must still pass, with a workload that exposes more. Looser on the test's sensitivity, although [8 and 16 of 500](copy-sources.md) fail |
| 330e53a | The watermark's copy in place includes its seal file, and no longer resets the modification time | As strict: the seal uses the change time, and a new test restores only the files that differ |
| d396215, 9444138, 6919534, b3ebe42, 00cfa9e | Verdicts and silent paths | No existing assertion, limit or workload changed, apart from names and a new parameter |

## Fifth review

A model that did not write the change read it, and ran nothing.

| Commit | Change | Verdict |
|---|---|---|
| ac78000 | Answers the finding on e4c346f. A destroyed block's exemption ends at its next acknowledged write, and an opened replica triggers the scan only on a node named by `replace node --accept-data-loss` | **Stricter than before e4c346f on the exemption, still slightly looser on the trigger.** After a whole-block write that began after the block was noted, new requests must succeed, and the block is no longer overwritten before the final comparison. But `nodes_with_accepted_loss` gains the node at submission, even if the command is refused or finds no leader, and never loses it. Once any store has resumed, each later restart of that node, or new replica on it, scans all volumes, and can exempt a block whose loss that command did not accept. This needs `allows_data_loss` and the unchanged criterion, and returned data is still checked. To be as strict, add the node only if the command takes effect, and remove it once its replicas have opened |

## Review for 0.4.0

A model that wrote none of these changes read the tests' changes from 894f36c to c964380, and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| The simulator's random recovery commands | After a count of diverged reports fell to 3 of the required 5, seeds are added until it is reached, up to 1,200 | As strict on safety: the 300 seeds remain. **Looser on coverage, for the second time:** the rate may fall to a quarter unnoticed, and the test runs until it passes. To be as strict, keep 300 seeds and add a step that forks a replica, as `fork_node_2` does |
| `deep_queue_behind_a_low_rate_limit_*` | Four fifths of each job must wait 4.5 s, and 128 requests get 16 a second. The longest waits of 7 and 10 s are gone | Stricter on the limit, which has yielded after 5 s since 8f3d62c. **Looser on retries:** no guest test now requires that Linux submits a returned write again |
| `disturbed_rollout_restarts_each_node_once_*` | A node that another label has retired may catch up without the rollout's label | **Slightly looser.** The old invariant is wrong now, but the exemption begins at the other drain, not at the deferral, and accepts both states. To be as strict, begin it when the node catches up under that retirement, and from then on forbid the label |
| Power loss: the simulator, `check_power_loss`, `old_disk_that_starts_first_*` and the independent check | Two of three restarted replicas must wait instead of serve | Stricter on safety, and all data is still read. The old assertion let two old images serve. Availability fell, which is a recorded cost. Only the simulator covers a member that never returns |
| The simulator's loss exemptions | They apply to each affected volume, end for a refused command, and I3 counts each volume's copies | Stricter. Where losses are allowed, one rolled-back disk or a `delete node --force` still exempts its volumes for the rest of the run, although neither may lose a write |
| `create_forked_orphan`, the identical clones, and a host's shard in the simulator | Node 2 is dropped before the rollback, the conflict is deleted by a command, and the shard follows the host's ID | As strict: the assertions are unchanged |
| Restores: the model, the simulator and the independent check | An unheard node is given up with `--accept-data-loss`. One test uses `--assume-current`, and one keeps a node down | Stricter: the forced deletion must be refused first. The simulator's scripts still allow no loss |
| Drains and labels in `failover.rs`, `saved_records.rs` and the independent check | A second node must save each command | As strict: every destination is still stalled. The product changed |
| Rollouts: another team's retirement, `abort`, exit code 255, and etcd's hold | The rollout waits or skips, `abort` exits with 3, and a later restart is no success | Stricter: the old assertions reported unfinished nodes as done. The hold's text was only renamed |
| `certificate_expiry.rs` | Certificates last 3 s instead of 1 s, and are issued every 8 s until one expires | As strict on expiry: a daemon now ignores an expired file. These three tests would tolerate one missed reload |
| The engine's model | A copy's `covered_through` ends before any later write of its block | A narrower workload, and sound: the removed inputs broke that field's contract |
| `older_sweep_never_replaces_*` | Copy b is restored after its failed write | As strict: it still requires that copy b lacks the last sweep |
| The NVMe queue's bound | 1,024 commands instead of 128 | Looser by design, and still exact. The old bound disconnected Linux hosts |
| The ANA log, the lineage, and the replica count | 16,384 namespaces without a reconnect, 256 epochs, and a comparison before one replica remains | Stricter |
| Thread counts, wrapped NSIDs, and the NVMe fixture's statuses | They follow new constants and fields | As strict |
| Guests and the Kubernetes rig | `event_idx=off`, a controller that vanishes is not live, and absent annotations have no hook | As strict on the product. That `event_idx` caused the hang is unproven |
| `.ci/run` | The privileged tests, more guest scenarios and seven more on the rig | Stricter |

No new test lacks a check, and every `should_panic` has an `expected` message. That of `single_replica_on_an_absent_node_*` matches any
command that fails. Three known issues have no test that is expected to fail: the hung controller of Linux 6.12, the privileged pod
beside a writable one, and the latest disk that is refused after an image.

Two of the looser checks were then repaired as the review proposed. `random_recovery_commands` has its 300 seeds again, and its count of
diverged replicas moved to 40 further seeds that begin with a fork, which gave 34 against the required 5. `random_rollouts` asserts the
label's exact state again. The guest test still lacks a write that Linux submits again.

One later change was checked by a model that did not write it. The simulated operator passes `--accept-data-loss` to `replace disk` for a
node that is unheard after a restore, as it does to `replace node`. The monitor still allows no lost write, so the check is as strict.

The audit's `check_host_blockers` now identifies the namespace on the destination, because a connection alone is no longer a path.
Its assertions are unchanged. No other model has reviewed that yet.

The argument that a [copy of the running store](bugs/live-store-copy.md) cannot be made restorable was checked by a model that did not write it. It
fails: the controller can know of a copy, and the bug is fixed. Its test now keeps the file open, as a copy does, instead of reading it twice.

## Second review for 0.4.0

A model that did not write the changes read those to existing tests from 10db817 to 706a9bd, and ran nothing.

| Commit | Change | Verdict |
|---|---|---|
| a88b461 | `node_that_takes_over_an_address_*` failed, and now runs `recover store --assume-current` | **Looser, and changed to pass.** A fix for lost data justifies the wait, and the data checks remain. But the volume used to resume by itself. Since 706a9bd the test asserts the wait, and the README lists it |
| c03df7b | The engine's simulation submits no record to a failed replica | **A narrower workload.** A failed replica now ignores records, which the model cannot express. It no longer shows that such a record is never reported durable |
| f0f4ba3 | A simulated node delivers its shards' messages before it admits a disk | Fewer orders, and justified: the daemon uses one mailbox for both |
| f0f4ba3 | `replace disk --accept-data-loss` exempts the node's volumes | Looser, only in runs that allow a loss. It includes the volumes of the node's other disks, which it need not |
| f0f4ba3 | The single replica's image is restored after 0.2 s instead of at once, and an absent node is evacuated instead of replaced | Easier than the expected failures that they replace, and justified. The first case remains as one, and `replace node` must still refuse |
| f0f4ba3, f125f6b, 64580c5 | `roll_back_disk` withholds store positions, two counterexamples keep their lease, and holders forget a single-replica volume | As strict: each removes a new safeguard that would hide the one under test |
| f0f4ba3, a88b461 | The cold start's restarted replicas are untrusted, and two scenarios keep the old members running | As strict: the message must still name the witnesses, and running members are the harder case |
| 82dbc19 | Rollout tests stop a node with SIGTERM instead of killing it, and the rollout of release 0.1 needs `rollout release` | As strict: the old tests counted a crash as a patch, and new ones forbid that. The controller's outage still outlasts the command's timeout |
| e11f02e | Two scenarios report the owner's path | As strict: a conflict must now outlast an empty report |
| adf56de | The NVMe fixture's `connect_admin` waits 1 s for an unanswered Connect | Looser, and justified: an older association is now probed. It would also excuse a delayed first Connect |
| fee94fe | After a run reported a removed device, the audit's host keeps a known path if Identify fails without Do Not Retry | Looser, and justified: Linux does the same, and a withheld size relies on it. The kernel's source was not reread, and that this caused the report is known only by reading |
| 0cd044c, d30446e | A forked member has 3 s instead of 20 to be rejected, and the rig restarts a kubelet that started before containerd | Stricter, and as strict |
| 2e0f56e | A standing report is tested by the hosts' paths instead of an operator's move | As strict: the three assertions remain, and the move has its own test |
| db8d20f, 01c6c20 | 500 seeds instead of 3,000, 128 MB/s instead of 64, overload from all hosts, and a rate limit that yields after 5.5 s across moves | Stricter |
| Several | Expected failures that now pass, the store fixture's command, more read errors in the conversion, a hung controller without a drain, and more steps in `.ci/run` | Stricter |
| 67b9c43 | The repairs of `random_recovery_commands` and `random_rollouts` | As strict as before they were loosened: seeds are fixed, and the label's state is exact |
| Before 10db817 | The test of the forked salvage | Sound: it reads the data, requires the orphan, and must fail without `Safeguard::Lineage` |
| 10db817 | `check_host_blockers`, and one guest step instead of two | As strict: one more assertion, and the same scenarios |

It also checked the arguments for the known issues that can lose data or admit a wrong writer.

| Issue | Verdict |
|---|---|
| [Clones on different nodes](bugs/clones-on-different-nodes.md) | Holds for standard hosts |
| [A privileged pod](bugs/writable-read-only-device.md) | Holds: it can open the machine's own device |
| [Disk images](bugs/disk-images.md) | Holds, after a real attempt. Only a witness for each write or an operator for each power loss could tell. The 5 s before a power loss are an interval that could be shorter |
| [CRC-32C](bugs/crc-32c-accepts-misplaced-block.md) | Holds for a single copy. **Not for a custom seed beside a second replica:** a comparison at the first read fixes it, and was rejected for its speed. A `verify` that starts by itself after the upgrade would shorten the exposure |
| [A rolled-back store](bugs/cold-start.md) | The states cannot be told apart, but **a fix exists:** wait for every absent member after a cold start. It was declined for its cost in availability. For a node that joined later, it would suffice to count its copies only once `min_copies` older nodes have saved its record |
| [Cut-off nodes](bugs/cut-off-nodes-serve.md) | Holds for fencing them. **The command could still refuse** while half of the nodes are offline or leases are waived, until the operator states that the old members are off |
| [A short lineage](bugs/fork-after-32-epochs.md) | Holds for a salvage, whose loss the operator accepts. **Not for a restore,** which could wait for that consent instead of serving an unproven replica |
| [A cloned program](bugs/memory-clones.md) | No fix had been tried. adf56de then fixed it with the probe that kernels get |

Each `should_panic` test has a known issue. One known issue has no expected failure: the dead node beside a restarted one, whose wait a passing test
asserts. Nor have these cases within others: an image from the 5 s before a power loss, a target that never heard of the recovered replica, and
a verdict on a disk that saturates first.

## Third review for 0.4.0

A model that did not write the changes read those to existing tests from 8078410 to 025c64d, and ran nothing.

| Commit | Change | Verdict |
|---|---|---|
| 025c64d | `file_damage` accepts the message "has lost the end of a log" for an exposed volume | Justified, and as strict: it is a more specific message for an unverified replica. Reads must still fail, and its `recover volume` still runs. Like the other two messages, it is accepted for any kind of damage |
| 7e40e94 | `clone_with_the_same_identifier_*` advances 100 ms before the refusal | Justified: the target now waits exactly that long for an abandoned Connect to close. The refusal is later, and all assertions remain |
| a5303e8 | `rollout_crashes` takes its fault as a parameter | Stricter: both old tests keep their fault, timing and assertions, and two faults are new |
| c014e4c | The `slow_disks` fixture takes a latency and a placement | As strict: old tests have no added latency, and the same seed and shuffle |
| 5d5e82d | The host agent's fixture separates `parse_args` from `load_settings` | As strict: old tests get the same settings |

The other changes only add tests, or export `hang_disk`.

The simulator's `replace disk --accept-data-loss` and `delete disk` now exempt only the volumes on that disk. `loss_is_a_violation_in_a_volume_on_another_disk_*` failed before.

## The arguments for the stalls of Linux hosts

A model that did not write them checked them against `drivers/nvme/host` of Debian's Linux 6.12.124, and the scan and `nvmf_should_reconnect` also of 6.1.197.

| Issue | Verdict |
|---|---|
| [A detached device without the agent](bugs/linux-host-limits.md) | Holds for the device. `nvme_ns_remove` is reached only from a scan, which returns unless its controller is live, and from the controller's deletion. **Not for the new attachment:** `nvme_subsys_check_duplicate_ids` would accept another UUID. That was rejected because it changes the device's name |
| [A reattachment beside an only path](bugs/linux-host-limits.md) | The agent must keep the controller, because the removal of a last path shuts its disk down at once. **A fix exists and was not tried:** another node could list the other volume as inaccessible. That needs a path on a node that never had a replica, and so a change of the protocol |
| [A first secret without the agent](bugs/linux-host-limits.md) | Holds for the nodes. No field of a Connect depends on the key, `nvme_auth_negotiate` returns `ENOKEY` on any queue before it sends anything, and `dhchap_secret_store` refuses. Keeping the unauthenticated associations would only defer the deletion. `host-secret set` could ask for consent, but cannot tell whether it is needed |
| [One NQN in two clusters](bugs/agent-follows-other-cluster.md) | Holds only while no configured endpoint has a path. The stall after that had a small fix, which is now made |

## Fourth review for 0.4.0

A model that did not write the changes read those to existing tests from fe6bff2 to 781baea, and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `privileged_btrfs_regains_*` (385623e) | It failed now and then. The volumes now alternate after 4 MiB instead of 1 MiB | **An easier workload,** and justified: the old one also measured the open case of shared extents, which has its own expected failure. The recorded runs return 186 MiB with the fix and 28 without. The limit stayed at 96 MiB, although this workload should return at least 144 |
| The engine's crash model | After a full disk, a recovered state may have the commit of a later record | Looser, and justified: the rest must equal a prefix that includes every durable record, the commit must have been submitted, and only `Append` and `Commit` may lie between |
| Two engine tests of an unreadable leaf | Their copies now name a source without later writes | Narrower, and justified: other copies must no longer replace the leaf, which a new test asserts |
| `volume_grows_while_the_leader_has_not_heard_*` | The node is dropped before the controller restarts, instead of dying with it | **Looser, and changed to pass.** The check of the growth remains. The failover that it relied on is a cost of the witness quorum, and is now the expected failure `dead_member_of_three_nodes_*` |
| Two guest tests of outdated nodes (3ac0a79) | Their cluster has a fourth node | **Looser, and changed to pass,** for the same cost. Their assertions remain |
| `check_power_loss` and `volume_resumes_after_a_power_loss_*` | 5 of 6 nodes must return instead of 4, 17 of 30 instead of 3, and 3 of 3 instead of 2 | **Looser on availability,** a recorded cost of a fix for old data. Stricter on safety: one node fewer must wait |
| `leader_of_a_minority_waives_no_lease_*` | Removed with its rule | Justified: its replacement lets that leader waive, and requires that the next one refuses the salvage |
| Two `salvage_fences_*` | Expected failures that now pass, because the operator powers the nodes off | Justified: the command must first refuse and name them. The simulated operator calls no running node powered off |
| The independent check, the reconciler's scenarios and `identity.rs` | They pass `--powered-off` | As strict, and stricter in the two that assert the refusal without it |
| The simulator's random recovery commands | They pass `--accept-unproven-replicas` if the message names it | As strict: only where they already accept a loss |
| The simulated operator (45e1144) | After seed 7000227 of `--several-disks` timed out, it erases a superseded disk that was never used, instead of repeating `replace disk` | Slightly looser, and justified: that is the documented remedy, and no check of data changed. It would also erase an empty disk that was superseded by mistake |
| `catch_up_ends_on_a_disk_with_half_*` | An expected failure was removed | Justified: it expected a rebuild 29 minutes before `rebuild_after`. The relapse and the wrong verdict each have a new test |
| `image_that_lacks_only_unreported_writes_*` | Any of 10 seeds may show the bug | As strict: the message is the same, and a fix must pass all |
| `read_does_not_wait_for_the_vote_*` | An expected failure passes, within 10 ms instead of 1 s, and checks the data | Stricter |
| The exemption for `replace disk` and `delete disk`, and the rig's `check_upgrade_order` | Only that disk's volumes, and one more step | Stricter |
| Other expected failures of cold starts, forks, images, seeded CRCs and the damaged tail | They pass, with the same or more assertions | Stricter |

The other changes add fields, parameters or tests. `.ci` is unchanged.

It also checked the arguments for the known issues that lose data or answer wrongly, where no earlier verdict covers them.

| Issue | Verdict |
|---|---|
| [Somebody else's reboot](bugs/failed-command-counts-as-done.md) | The two reboots cannot be told apart, but **a fix exists and was not tried.** After a lost runner, the node could stay `unresolved` until `release` or `retry`, as after a timeout. That holds no ordinary wave, so the stated cost applies only to 255. There, the runner could accept 255 only with a `--check` or the operator's consent. That the Kubernetes operator must continue unattended excuses only its own rollouts, not those of `--exec` |
| [A stopped clock](bugs/cut-off-nodes-serve.md) | Holds for fencing. **A fix exists:** require `--powered-off` wherever the salvage relies on a lease. It was declined for its cost in availability |
| [Two more rolled-back nodes](bugs/cold-start.md) | The states cannot be told apart, and the quorum was a real attempt. **Waiting for every node would fix it,** and was declined for the same cost. The case is within the assumption about disks |
| [A rollback to before the removal of most nodes](bugs/cold-start.md) | **Avoidable:** 504aabe resets the witnesses without `--assume-current`, which trades a stall that this command ended for a further case of old data |
| [A crash before a refusal is saved](bugs/clones-meet-without-a-leader.md) | Holds: a refusal that no disk has kept equals a Connect that never arrived |
| [A rebuilt copy's vote](bugs/crc-32c-accepts-misplaced-block.md) | No impossibility is claimed: **the journal names a fix that was not attempted** |
| [A damaged tail](bugs/corrupt-tail-entry-is-discarded.md) | No fix had been tried. 52d1412 then fixed it |
| [Forged records](bugs/forged-restore-records.md) | Outside the assumptions, and **not attempted.** Unsigned records excuse only a store from before the signatures, and the unknown key only a rebuild |

Each `should_panic` test has a known issue and a journal file, and each known issue has an expected failure. That of the privileged pod is a step of the rig.
These cases within others have none: a rollback to before the removal of most nodes, somebody else's reboot after 255, and a power loss within 0.2 s of `recover volume`.

## Fifth review for 0.4.0

A model that did not write the changes read those to existing tests from c834a78 to 1f5b448, and ran nothing.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 4f24b94 | `salvage_fences_the_members_that_only_hosts_reach` and `members_that_only_their_host_reaches_*` | The command must first refuse. After a wrong `--powered-off`, the write follows 7 s later instead of at once | **Looser,** and justified: no salvage waits for a lease now, and the refusal is stricter. A write in those 7 s can be lost, but only after a wrong statement |
| 4f24b94 | The other two `salvage_fences_*` that relied on a lease, `paused_members_*`, `override_continues_*` and `members_that_recover_volume_abandoned_*` | They pass `--powered-off`. The paused members are away for 15 s instead of 5 | As strict on data, and stricter in the three that assert the refusal |
| 4f24b94 | Six scenarios of `absent_targets`, and `salvage_outlasts_the_lease_across_a_change_of_leader` | Removed with the wait for a lease | Justified: the refusal that four of them asserted is now unconditional, and has its test. The revocation across an election lost its test, and got another in 1e8f01e |
| 4f24b94 | `salvage_outlasts_the_lease_of_a_target_whose_clock_was_stopped` | An expected failure became a test of the refusal | Justified: the old one required a stall that no fix can give. The resumed target's write must now survive |
| 0390b4c | Three rollout scenarios, `random_rollouts`, `successor_takes_over_*` and `interrupted_runner_*` | After a lost runner they need a check or `release` | Looser on unattended progress, a recorded cost. Stricter on the answer: the old assertions counted any restart as the patch |
| 0390b4c | `frozen_runner_*` | The node is `unresolved` until the runner's late result | Stricter |
| 40fcbc8 | `cluster_that_has_deleted_most_of_its_witnesses_*` | The last deletion must be refused until `--assume-current` | Looser on availability, a recorded cost of a fix for old data. It adds a cold start |
| 3169676 | `misplaced_block_with_its_own_checksum_*` in the engine | The store reports the block for a comparison instead of failing the read | Looser in the engine, and justified: the failed read led to the repair that certified the block. The replicators' tests still require the right data |
| 2211dc5 | `image_from_the_last_seconds_*` | An expected failure passes, with five seeds and one more round of writes | As strict: the power still fails 1 s after the lost writes. The last 0.2 s are a new expected failure, which must fail in any of five seeds |
| 99d395f, f74bd3a | `rollback_to_before_the_upgrade_*` | An expected failure passes, also for the middle of the upgrade | Stricter |
| f74bd3a | `volume_resumes_after_a_power_loss_beside_an_absent_node_of_release_0_3_0` | It became an expected failure | **Looser on availability,** a recorded cost of that fix for old data. A new test asserts the wait and both remedies |
| 3169676, 235f71e, 2211dc5, 0390b4c | Four other expected failures | They pass, with the same or more assertions | Stricter |
| 33b1afa, ffb6d05, 14cc72d | The rig and `.ci/run` | Seven new scenarios precede `patching`, and `rollback` reboots a machine. `outdated_backup` deletes its host with `--force` | Stricter. That option only prepares the backup |
| aaa7072 | The rig's `eviction_order` | It also orders a controller, and ends with an expected failure | Stricter |
| ce0998f, 2a83284 | The agent's secret in its fallback | An expected failure passed, and is one again. The four tests of the reverted fix are removed | As strict as at c834a78, with one more test for the regression |
| f167092 | `salvage_from_a_stale_member_needs_no_statement_*` | It removes the file that has the block, and waits for the member's role | Stricter: it now asserts that the member is damaged |
| 1ab8224 | The fixtures of the size lease | They pass the echoed time | As strict |
| 173c191 | The independent check's `second-runner` | The node must stay unresolved and retired until `release` | Stricter: a crash used to resolve it |
| 173c191 | Its `store-restore` | Where two nodes stop with the control plane, it runs `--assume-current` | **Looser on availability,** a recorded cost of the witnesses. It first asserts the wait, and CI now runs it |
| 173c191 | All its procedures | They first wait for `replicas-balanced` | **An easier workload:** no drain or rollout starts beside an earlier balancing. Justified only for those that place replicas. No check of data changed |
| 173c191 | `--procedures` and `--move-bandwidth` | The first skips the interface checks, and the second speeds moves up | As strict: only the two new runs use them |
| 8880ba8 | Its repeated commands | A repeated `host-secret` may log no event either | Stricter |
| 8880ba8 | The rig's `lost_runner` and `rollback` | An upgrade makes the unresolved pod outdated, within a claim of 30 s instead of 2, and a second bad revision follows | Stricter |
| 8880ba8 | The rig's `outdated_backup` | It changes the secret after the backup instead of deleting the host, and waits until no warning says "is refused" | Justified: the old steps missed the bug. **The new assertion is weaker in form:** nothing requires that the warning appeared first |
| 3c0805f | `volume_that_is_created_during_the_wait_*` | Removed with its rule | Justified: it required what gave a lost volume's name to an empty one. Its replacement requires the refusal |
| 803854c | The independent check beside older nodes | It detaches a volume to grow it, and only 0.2.0 may exit on a newer disk | The first is an easier workload, for a documented limit of upgrades. The second is stricter |
| c554bcc | Its two new short runs | Their fault is `kill-controller` instead of `hold-bytes` | **A workload changed to avoid an open bug,** the false clone after delayed bytes. The runs date from 173c191, their procedures are unchanged, and the first run still draws from all faults |

The other changes move a test's steps into a function, or add tests.

| Issue | Verdict on its argument |
|---|---|
| [A misplaced block](bugs/crc-32c-accepts-misplaced-block.md) | Holds for a single copy. Holds for the rebuilt copy's vote, after a real attempt: a test shows what it broke, and the fix changes a format. For the salvage, no fix had been attempted. 834973e then fixed it |
| [A rolled-back store](bugs/cold-start.md) | The attempts are real, and the histories cannot be told apart. But the second rule fixed every case, so **a fix exists, and was declined for its cost in availability:** one dead node would hold every volume after a power loss. f74bd3a then applied it to the middle of the upgrade, where that cost is temporary |
| [A new volume after a rollback](bugs/new-volume-replaces-lost-one.md) | Holds at the cold start. Each creation could wait for the quorum, and nothing had been attempted for a store without volumes. 6e2b2b7 then fixed both |
| [Clones](bugs/clones-meet-without-a-leader.md) | Holds. The lost refusal reduces to clones on different nodes, for which no fix exists |
| [Images](bugs/disk-images.md) | Holds, after a second real attempt, which shortened the window from 5 s to 0.7 s. Only a witness for each write would close it |
| [Forged records](bugs/forged-restore-records.md) | Holds: the attempt failed, and an expected failure shows why. Signatures change a format |
| [A privileged pod](bugs/writable-read-only-device.md) | Holds, as before |
| [Exit code 255](bugs/failed-command-counts-as-done.md) | The two reboots cannot be told apart. **A fix exists, and was declined without an attempt:** accept 255 only with a `--check`, as after a lost runner. The runbook's command of 0.3.0 has none, and would no longer run unattended |
| [A hole in the log](bugs/log-hole-drops-later-entries.md) | Failed: 1d48d74 kept most entries without a commit, and those of a lost creation, without a change of format |
| [The size under a waiver](bugs/size-lease-from-old-heartbeats.md) | Failed for a pause and a deposed leader, which fd0f5e4 fixed without a change of the protocol |

## Sixth review for 0.4.0

A model that did not write the changes read those from f92e497 to 05f34d7, and the tests of 1743475 and f92e497. It ran nothing. Nobody reviewed the six later expected failures, or the move of one image test's steps into a function.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 1743475 | The rig's `rollback` | It pauses the rollout, deletes a pending node's pod, and resumes after the rollback | Stricter on that pod. It no longer covers a rollback beside a running rollout that waits for a bad pod, where no command is needed |
| 7bae83f | The independent check's `check_recovery_beside_old_disks` | It failed in 2 of 94 runs, and now waits 3 s before its writes | **Its timing changed to pass,** and that is justified: the third replica had been dropped, so the script accepted the loss of every required disk. The assertions remain. A running stale replica still had those writes, and no test has that case now |
| e21a025 | `cluster up`, and so every test on a local cluster | It waits for each node's first report and a further 0.1 s | An easier workload, and justified: the wait that failed a test was safe. The 0.1 s is a sleep, so a late check of the leader can still cause that failure |
| aff50e4 | The independent check's interface scenarios | They keep their logs after any violation | As strict |
| 6e2b2b7 | `name_of_a_volume_that_was_created_without_a_quorum_*` | An expected failure was removed | Justified: its creation is refused now, which two new tests assert |
| 6e2b2b7 | `late_node_reveals_a_rollback_*` | It runs `--assume-current` before its creation | Looser on availability, a recorded cost. Its assertions remain |
| 6e2b2b7 | `salvaged_volume_stays_exempt_*` | This expected failure matches only the warning of a waiting volume | Justified: the new warning of refused creations would keep it failing after a fix |
| b37c2b3 | `no_volume_is_attached_after_a_cold_start_*` | Six cases instead of three, on a single replica. Two of six running nodes must now be refused | Looser on availability, a recorded cost. **Weaker in form:** it compares only the error's kind, and in three of its four refusals the volume waits, which gives the same kind. It now asserts the message too |
| e7af22c | `notice_is_repeated_until_linux_*` | It expects a second scan | As strict: the list is exact. The product changed |
| 834973e, 1d48d74, fd0f5e4, 642947b, 6e2b2b7 | Eight expected failures | They pass, with the same or more assertions | Stricter |
| ae03288, b37c2b3, 834973e | `.ci/run`, and the fixtures of the store and of misplaced blocks | Two more scenarios on the rig, and new parameters | Stricter, and as strict: old tests get the former values |

Each new `should_panic` test asserts the right behaviour, and only that assertion has its message, with these limits:

- The two of images match the monitor's violation, which an earlier step could raise too. That would be the same bug.
- The two `standby_whose_*` give the node the same input as passing tests that require the size. They show the bug, but a fix must also change their input.

| Issue | Verdict on its argument |
|---|---|
| [An image before its peers](bugs/image-checked-before-peers-report.md) | A real attempt failed. It does not show that no fix exists: **a wait above the peers' 11 s was declined for its cost in availability,** and asking the peers was not attempted |
| [Images after a power loss and a restore](bugs/restore-forgets-store-positions.md) | **The named fix was not attempted:** it changes a format |
| [A misplaced block](bugs/crc-32c-accepts-misplaced-block.md) | Holds for the resync, after a real attempt that stalled an upgrade. For [a failover to a replica that differs](bugs/move-serves-mismatched-replica.md), **no fix was attempted** |
| [A new volume after a rollback](bugs/new-volume-replaces-lost-one.md) | A real attempt fixed both earlier cases. After a partition, and for nodes that joined later, **a refusal would fix it, and was declined for its cost in availability.** For the attachment, **no fix was attempted:** it changes a format |
| [A detach after a rollback](bugs/compared-volume-loses-record.md) | A real attempt fixed the growth. Freezing the record was tried, and dropped when two tests of availability failed. **That attempt is unfinished:** their model may be wrong, and it never ran on the real programs |
| [A hole in the log](bugs/log-hole-drops-later-entries.md) | A real attempt fixed most cases. For a lost start of an epoch and a second hole, **the named fix was not attempted:** it changes a format |
| [The former size](bugs/size-lease-from-old-heartbeats.md) | A real attempt fixed the pause and the deposed leader. For a lag, **the named fix was not attempted:** it changes the protocol. For a stopped clock and an older leader, **fixes exist, and were declined without an attempt** |

Each `should_panic` test has a known issue. One known issue has no expected failure: the health gate beside a replica that is refused in mid rollout, whose hold a passing test asserts.
That of the etcd member is the rig's `etcd_rollback`, which CI does not run. These cases within others have none:
a deposed leader of an older release, a second hole in a log, a lost creation without a commit, and a refused storage pod whose node is not retired.

## Review for 0.5.0

A model that wrote none of these changes compared the tests, the simulator's monitor, the audit and `.ci/run` at ed92af1b with 9608ca85.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 055a74d4 | The monitor's I3 | A record may lack a required full member | Needed, but **too loose:** one report of `can_fetch_blocks` excused the volume for the rest of the run. 7c4573b4 requires it from the epoch that drops the member |
| e28b73d7 | `deferrable_scans_*` | The share is no longer small | The product changed, but **the comparison on an idle disk and the upper bound were lost** without cause. 7c4573b4 restores both |
| c6d971bb | The monitor's P1 and I3 | They use the acknowledged position. With demotion, I11 replaces P1 | As strict: only new scenarios allow demotion. There one member may lag even after demotion is turned off, if the leader knows it |
| 73b983e8 | Fourteen scenarios with nodes of 0.2.0 or 0.3.0, and one case of `machine_of_the_only_controller_*` | Deleted | Justified: such nodes are refused, which a new test asserts. Another covers the record version for 0.4.0 |
| 73b983e8 | Five tests in `witness_quorum.rs`, and `fields_that_an_older_node_drops_are_kept` | They rewrite records instead of running old nodes, and three use `--assume-current` | As strict: the assertions are the same |
| 1bcbe00e | Six tests with peers of 0.2.0 or 0.3.0, `late_voter_is_asked_last_for_30_s`, and the checks of CRC residues | Deleted | Justified: the peers are refused, and the mechanisms are gone. The variants with current peers remain |
| 1bcbe00e | `comparison_of_intact_blocks_*`, `verification_keeps_the_weak_checksum_*`, `comparison_of_a_delta_*`, and those that lost the flag for old peers | Three reads instead of two, a count for the last read, and real weak checksums | As strict: the counts are exact. One expected failure now passes |
| 1bcbe00e | `replica_that_is_rebuilt_from_a_misplaced_block_alone_*` | This expected failure needs a hung member | Stricter: its former scenario is a passing test |
| 4d95bbfe | Two `growth_is_withheld_until_the_lease_*`, `volume_grows_while_the_leader_*`, the guest's `node_that_has_missed_a_growth_*` | The growth waits for an absent node | Stricter on sizes, and **looser on availability**, which is a known issue |
| 4d95bbfe | Two `standby_whose_*` | They pass, with another input | They pass on the old code too, and so prove no fix. `no_node_may_report_the_former_size_*` does |
| 4d95bbfe | `apply_is_idempotent_and_only_grows`, `growth_is_withheld_while_the_target_lacks_it_*` | They wait until the growth is decided | As strict from then on. Before it, `apply` of the former size is not asserted |
| 0354dbf3 | The audit's `change_volume` | Beside an absent replica it expects a pending growth, and detaches | Stricter on sizes, with the same cost. **It failed wrongly** on seed 5, where `rebuild_after` is 3 s: the growth also waits for a former member, which the volume no longer lists. The model made it decide from the members before their nodes stop, and that seed passes |
| 0ff06444 | Three tests of the exit code 255, and `reboot_by_somebody_else_*` | The node returns with another kernel release, and the expected failure passes | Stricter: the former input is now asserted to be refused |
| e8c3e49f | Two tests of the report | Their input includes the silence | As strict: the expected values are the same, and `pauses.rs` tests the addition |
| 06823ac4, dbe12222 | `complete_replica_serves_beside_two_erased_disks_*` | It passes, with copies dropped for 10 of its 40 s | Stricter |
| bc272aaa | The engine's model | Scans and early commits include older versions. One block's versions may exceed the byte limit | As strict without snapshots |
| 64128758 | `snapshots_match_their_logs_under_faults_during_a_catch_up` | Before it was committed, it failed a limit of 2% corrupt blocks, and got another check | Stricter on the seeds without data loss, which allow none. The others have no limit, but still allow no wrong block |
| 8b84fdf3 | `new_target_reads_its_own_replica_*` | Another way to withhold a commit | As strict: the former one got no answer with or without the fix |
| a0982390 | `late_disk_gets_no_verdict_while_most_nodes_*` | A warm-up | As strict: its control case still needs the verdict |
| e051a659 | `linux_6_12_first_secret_*` | It polls for 60 s instead of sleeping for 5 s | As strict: the assertion is the same |
| 15b1e29a, ed92af1b | The audit's list for the `volumes` role | Four more routes | As strict: it matches docs/security.md |
| 73433dc0 | `.ci/run` | nextest, and six rigs instead of two | The same 19 scenarios and the same filters. **Looser** in that a scenario meets less of the others' state, and five rigs run in memory |
| f4972adb | Three checks inside the benchmark | They fail the run at its end | As strict: the exit code still shows them |
| ef791445 | The Ansible example | It patches in the inventory's order | A fix of the example. No check changed |
| 51735f3f | The history checker | It does not store a settled value again | As strict: only the initial version starts at tick 0 |

## Second review for 0.5.0

A model that wrote none of these changes read them at ad0eba0d.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| ad0eba0d | `.ci/run` | `integrations` waits for `tests` | **A fault test's load was lowered after it had failed.** The assertions are the same, and so is the load of 0.4.0's CI. But the failure was a real fault of the health gate, which the lower load hides. Only a test of the gate under a shortage of CPU justifies the change |
| 622b0776 | The audit's `--demotion`, `--snapshots` and `serving-restore` | New options and a procedure. The final read of a volume above 8,192 blocks uses larger requests | As strict: it reads every block, and the options change no seed's faults. **The new options could pass without effect:** nothing required an early write, or checked P1 while a replica lags. A run now fails without one, and `lagging-replica` checks P1. The search of files for a snapshot's blocks can also match freed blocks |
| 2f50dc60 | The audit's `change_volume` | It lists the members before their nodes stop | As strict: a case with an absent former member now requires the pending growth too. The others are unchanged |
| b3b62307, e5382388 | The simulator's `find_silence` and `reserve_bandwidth` | They model the queues of interfaces | No check changed. Without a queue, both return the former values, except that a connection whose other end is gone reports no silence in that direction |
| | `engine/tests/store/space.rs` | Three functions are public, and a comment names another page | As strict |

`store_that_is_deleted_during_a_rollout_*` hung on two cores, and the test was wrong. It waited for the first runner's exit before `rollout resume`. A runner exits only if it polls the empty store, and otherwise waits in the paused rollout, as docs/rollouts.md says.
The test now waits until the first wave is done, requires that the rollout is still paused and has started no other node, and resumes it. A second test freezes the runner during the outage, and requires that runner to complete the rollout.
