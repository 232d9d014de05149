# CI runs its jobs in parallel

**Problem.** A whole run took 1,655 s on 32 cores. Its steps ran in sequence, apart from two Kubernetes rigs that started only after `cargo test`. The goal is 15 minutes with more tests.

## Where the time goes

No log with step times had been kept, so each part was measured by itself. The machine (32 cores of a Xeon at 2.1 GHz, one virtual disk) ran other work at a load average of 50 to 190, so durations are upper bounds. CPU steal was not recorded.

| Part | CPU seconds | Duration under that load |
|---|---|---|
| Build of the workspace's own crates, without debug information | 1,800 | 214 s with 10 compilers. The chain reconciler, controller, `cli` tests decides it |
| Guest image and Kubernetes tools, on a new machine | 71 and 48 | 56 and 42 s |
| `cli` tests, 8 at a time on 4 cores | 211, without the daemons | 269 s |
| `bench` tests | 73, without the daemons | 72 s |
| Reconciler scenarios | 340 | 206 s, of which one test takes 184 s |
| 28 of the 38 guest tests, 6 at a time | 1,150 | 435 s. The two with PostgreSQL take over 360 s, and most others 35 to 60 s |
| The other 10 guest tests, for authentication | about 100 for one of the longest | up to 362 s each |
| 79 ignored tests, and 16 privileged ones, 4 at a time on 4 cores | not measured | 307 and 68 s |
| Web page | not measured | 85 s |
| Start of a rig | about 130, mostly its two guests | 107 to 254 s |
| Scenarios of one of the six rigs | not measured | 80 to 430 s |

Little of this is limited by cores. Most of it waits for timers, or for a guest on one emulation thread. `cargo test` also runs one executable at a time, so the slowest tests of each add up.

## Options

| Option | Outcome |
|---|---|
| `cargo test --workspace` as one job | Rejected. It took 788 s on 4 cores without the simulator. More cores shorten neither the `cli` tests nor the longest test of each executable, and the simulator would take every core from the guests |
| nextest with test groups | **Chosen.** One pool runs the tests of all executables, the longest first. CI no longer runs tests as threads of one process, which `cargo test` still does |
| `make -j` as the scheduler | Not tried. It counts jobs, and these need between 0 and 25 cores |
| A scheduler of 120 lines of Bash | **Chosen.** A job starts when its cores are free, so the same table serves 2 and 32 cores |
| One rig for each scenario | Rejected. Most scenarios take less time than the start of a rig |
| Six rigs | **Chosen.** Each runs a consecutive part of one of the two former sequences |
| A first build of only the rigs' executables | Rejected. `voldrain` ends the longest chain, and was ready only 15 s before the last test executable |
| `opt-level = 3` for the simulator | Not tried at first. [Level 2](#less-cpu-time) was chosen later |
| KVM for the guests | [Already rejected](guest-emulation.md) |

The former run already linked each executable once. Only clippy and the build of `voldrain-kubernetes` were in sequence with the tests' build.

## The whole run

On a quiet machine with 32 Xeon cores, a fresh clone of dfaa748b passed in 717 s, against 1,655 s before. The packages, the guest image and the Kubernetes tools were already installed. The build took 184 s, and the longest job after it 533 s.
Beside other work at a load average of 300, no rig's emulated guests started within their 5 minutes.

With `integrations` beside `tests`, the load average reached 150 to 200, and `one_of_30_nodes_that_returns_with_a_slow_disk_holds_the_rollout_and_is_named` failed in one of four runs. The gate suspected the canary's
disk, never degraded it, and released the next wave. The cause in the detector is not established, and the case is a known issue without a test of its own. `integrations` now starts after `tests`, as it did before the jobs were parallel.

## The run with the tests of 0.5.0

With 2,258 tests, eight rigs and 42 guest tests, a passing run took 1,014 s: the build 237 s, `tests` 553 s, and then `integrations` 224 s. In three runs the last of `tests` to end was the rollout of 300 model nodes, after 419 to 627 s.
That test has one thread, and ran at nice 19 beside hundreds of threads of other simulations. A profile shows no hot spot in it or in the simulator: the largest part, 27%, was the rollout's view, which the test built twice a step.

That test now has normal priority. The tests without a real clock are a job of their own, so that `integrations` waits only for the others. Only the two clusters of 30 nodes wait for both. Clippy reserves no cores, which had delayed the guests by 96 to 160 s.

| Job, in seconds | Before, three runs | After, one run with 20 simulations at a time |
|---|---|---|
| Build | 215 to 237 | 255 |
| Tests with a real clock | With the simulations | 312 |
| Simulations | 421 to 630 | 540 |
| Guests | 361 to 506 | 627 |
| Slowest rig | 437 to 629 | 676 |
| End of all those jobs | 677 to 864 | 931 |

**That run missed the goal of 900 s, and the new order gained nothing.** The wrong guess was that one test decided the duration. The jobs compete for the same cores, so the guests that started earlier, and the additional simulations, slowed
everything else. The load average reached 376, and the machine may have had other work. Three tests failed, so the jobs that follow them did not run.
The simulations are back at 12 at a time, and run under `SCHED_IDLE`. A shorter run needs less CPU time. KVM for the guests of the rigs and tests would save the most; it is [rejected](guest-emulation.md).

On two shared cores, with the test executables of cb455f0f run one after another as `cargo test` does, 1,895 tests passed and none failed. The `cli` tests took 1,005 s and the reconciler's scenarios 1,000 s.
The simulator's tests ran at nice 19 beside other work, and were stopped after about an hour: 310 of 347 had passed, and none had failed.

## Less CPU time

A run with nothing to compile took 716 s: 545 s with all cores busy, and then 171 s for the two clusters of 30 nodes on an idle machine. The first part is limited by CPU time, so these changes reduce that. The figures are single runs on a loaded machine.

| Change | Gain by itself |
|---|---|
| `opt-level = 2` for the crates that the simulator runs, and mimalloc in its tests | One test took 3.4 s of CPU time instead of 6.4 s. The profile was flat, with generic code that level 1 does not inline |
| The same for the reconciler's scenarios | Rejected: 7.1 s instead of 7.4 s |
| [Guests without address randomization](guest-emulation.md#faster-emulation) | Programs start four times as fast. The ext4 half of the scenario `snapshots` took 67 s on two loaded cores, against 124 s in CI |
| The guests with PostgreSQL start first | The longest had started 142 s late |
| `integrations` runs eight tests at a time, as `tests` does | Its tests add up to 1,040 s, so at most 43 s |
| No line tables in CI's build | `voldrain` has 71 MB instead of 230 MB. The build's time was not measured alone |

`large-clusters` now waits for `integrations` and for 24 free cores, and no longer for the simulations, which write to no disk and yield their cores at once. It had run on a quiet machine only because the simulations ended last.
Running `integrations` beside `tests` would save about two more minutes. It was rejected, because both have tests that are judged by the latency of the one disk.

With all of these, the first run from a fresh clone took **818 s** on a quiet machine (32 cores of a Xeon at 2.1 GHz, one virtual disk, steal not recorded). The tools and images were installed. One new simulator test failed in it, and [was replaced](load-shedding.md). The next fresh clone passed in 869 s, of which the build took 239, and a run with nothing to compile passed in 633 s.

| Job, in seconds | Before, with nothing to compile | After |
|---|---|---|
| Build | | 206 |
| `tests`, and then `integrations` | 301 and 182 | 314 and 138 |
| Simulations | 542 | 466 |
| Guests | 452 | 408 |
| Rigs | 209 to 510 | 181 to 473 |
| `large-clusters` | 171 | 160 |
| From the end of the build to the end | 713 | 612 |

The critical path is now the build, `tests`, `integrations` and `large-clusters`. The last three mostly wait for the product's timers.

## On two cores

Every test of `cargo test --workspace` passed on two shared cores at 932d26bc, in three parts. One run covered 1,947 tests with the doctests, which took 2,000 s, 980 s of them for `cli`. Three small executables had been deleted during that run, and ran afterwards.
The simulator's 377 tests ran by themselves at `opt-level = 2`, and needed 3,190 s of CPU time.

## Flakiness

No threshold, workload, seed or assertion of a fault test in CI changed for these, and nothing is retried.

- **CPU.** Tests without a real clock run at nice 19. The jobs' cores add up to at most the machine's.
- **Disk.** A rig writes 1.7 GB as it starts, so five rigs are in memory. The one that measures pgbench's gaps stays on the disk, as do all clusters of the Rust tests: tmpfs would replace io_uring with another backend. The build's files are synced before any test starts.
- **Fixed sleeps.** Those of 11 to 30 s wait out one of the product's own timers, or show that something does not happen. Load cannot make them too short for a correct system, and they now overlap with other tests, so they stay.
- **Expected failures.** One guest test needed its bug to appear within a sleep of 5 s. It now polls for 60 s.
- **A real bug.** The only one of 250 `cli` tests that failed under load showed [a comparison that never ends](bugs/failover-during-comparison.md).
- **Another bug.** `node_restarts_while_the_secret_is_rotated` lost fio to SIGPIPE once, in an overloaded guest, when `cluster stop` stopped its target's node. The node had probably handed over its target, and so skipped the [wait for its hosts](bugs/sigpipe-at-stop.md), while the guest still used that path. That cause is inferred. A node now also waits if a path was recently usable, and the test is unchanged.
- **The same test, again.** It lost fio to SIGPIPE once more, when a node closed its connections about 25 ms after its last switchover, before the guest had read that. The harness reported a missing counter file, which looked like a race of its own. It now prints the loop's log first.
- **A volume that is healthy too early.** `replica_in_a_deleted_container_is_rebuilt_in_place_after_every_node_restarts` failed in 7 of 100 runs with ten at a time on three cores, and in none of 60 with four. The volume was reported as healthy and ready before its damaged replica was dropped, and `verify` then skipped that replica.
- **Two bugs of other software.** QEMU [corrupted a guest's flags](guest-emulation.md#a-double-fault-in-the-kernels-allocator), and kube-scheduler [missed a bound claim](bugs/scheduler-misses-bound-claim.md).
- **Open: `patch_night` without CPU time.** With four of its small clusters and a starting rig on two shared cores, all four rollouts exceeded the 180 s of the harness. In the two with six nodes, one node after another shed load, and no further wave began.
  In the two with a slow disk, no wave followed the canary, and the controller logged no event; the cause is unknown. Six further runs on two shared cores passed. The tests are unchanged, and the harness now prints the output of a command that exceeds its timeout.
- **SeaweedFS can spin.** In one of six starts, and on one rig, its filer and master exchanged messages in a busy loop. That costs a core, and has not failed a request.
- **Open.** In one overloaded guest, containerd exceeded its own 10 s limit for handling a container's exit several times, and its backoff delayed the deletion of a pod by six minutes. The cause inside the guest is unknown.

**Wrong guess.** CI seemed to run 28 guest tests. Ten more have no kernel in their names, and ran among the other ignored tests. A comparison of the old and new test lists showed that.
