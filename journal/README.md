# Journal

Each entry records one design decision: the problem, every option with its numbers, what failed, and the wrong guesses. An entry describes the code of its time, and [the manual](../README.md#documentation) describes today's. A superseded entry stays for its measurements. The sections on the rules of release 0.5.0 have the thresholds and special cases that the manual leaves out. [bugs/](bugs/) has one note for each bug, with its cause and the rule that fixed it.

## The patch cycle and its measurements

- [The main job, and what ten reboots do](main-job-and-scale.md)
- [The baseline commit](baseline.md)
- [Where the time goes at full size: release 0.4.0](full-size-0.4.0.md)
- [What bounds the patch cycle](patch-cycle-at-scale.md) (its figures are superseded by [full-size-0.4.0.md](full-size-0.4.0.md))
- [The patch cycle of release 0.1.0, on small volumes in memory](patch-cycle-in-memory.md) (superseded by [full-size-0.4.0.md](full-size-0.4.0.md))
- [The patch cycle of 0.3.0 on noisy machines](noisy-machines.md) (superseded by [full-size-0.4.0.md](full-size-0.4.0.md))
- [Measuring on data that is not cached](uncached-benchmarks.md)
- [Work that the whole fleet does at once](synchronized-bursts.md)
- [Measuring partial failures on one machine](fault-benchmark.md)
- [Measurements of the data path in releases 0.1.0 and 0.2.0](data-path-measurements.md) (superseded by [engine-goals.md](engine-goals.md))
- [Benchmarks of earlier builds](earlier-benchmarks.md)
- [A benchmark for 300 machines](fleet-benchmark.md)
- [Congestion and demotion on noisy machines](congestion-pilot.md)
- [Where the time goes at full size: the first run of 0.5.0](full-size-first-run.md) (superseded by [full-size-second-run.md](full-size-second-run.md))
- [Where the time goes at full size: the second run of 0.5.0](full-size-second-run.md)
- [Slow machines in a fleet of 60](slow-machine-pilots.md)

## Replication

- [Replication invariants: what the first draft got wrong](replication-invariants.md)
- [Starting an epoch in one sync](activation.md)
- [Catch-up by block stamps, pulled by the receiver](block-stamps.md)
- [Read confirmation against a read lease](read-lease.md) (the lease was removed in 0.2.0)
- [Volume histories](volume-histories.md)
- [A copy's log record names how far its source had come](copy-sources.md)
- [A copy whose source has a corrupt block](corrupt-source.md)
- [A delta that becomes a full replica](delta-backfill.md)
- [Resuming after the loss of one disk](one-disk-loss.md)
- [Catch-up that hosts cannot feel](catch-up-pacing.md)
- [One comparison for the blocks of 0.2.0](checksum-conversion.md)
- [Serving during a restore](serving-restore.md)
- [Snapshots through every catch-up](snapshot-catch-up.md)
- [Demotion: masking one late member](demotion.md)
- [The long tail of a wave's catch-up](catch-up-tail.md)
- [A wave beside lagging members](wave-beside-lag.md)
- [Reverts and clones as fills](fills.md)
- [Backups: packs of changed blocks, and a log of manifests](backups.md)

## Flow control

- [Flow control from disk to host](flow-control.md)
- [A commit log beside a 1 MiB writer](fairness.md) (superseded by [flow-control.md](flow-control.md))
- [Every wait has a bound](bounded-waits.md)
- [Queue depths on a saturated disk](saturated-disk.md)
- [One egress window for a node](egress-window.md)
- [A congestion window for each link](link-congestion.md)
- [Where a volume starved on a saturated node](starvation.md)
- [Bulk writes beside light requests](bulk-writes.md)
- [Short queues that drop packets](dropping-queues.md)
- [Shedding the load of a slow node](load-shedding.md)

## Failure detection

- [Failure detection](failure-detection.md)
- [Telling a slow member from a dead one](slow-or-dead.md)
- [One verdict for a degraded node](degraded-nodes.md)
- [Severity, probes and the cap](verdict-severity.md)
- [Faster verdicts on a quiet fleet, slower ones on a noisy fleet](backlog-and-noise.md)
- [Detecting a power loss and a cut link](silent-nodes.md)
- [Telling a stall from a power loss](stall-or-power-loss.md)
- [Which failure-detection heuristics are still needed](remaining-heuristics.md)
- [A silent target, as Linux sees it](silent-target.md)
- [Reports of silent paths](silent-path-reports.md)
- [A lost packet costs milliseconds](lost-packets.md)
- [What a killed node's pause is made of](failover-cost.md)
- [Latency for every volume](request-latency.md)
- [One rule for every automatic reaction](bounded-reactions.md)

## Storage engine and disks

- [The engine's format: blocks, pages that are copied on write, and a catalog](engine-format.md)
- [The engine's scheduling: writeback, backpressure and the background budget](engine-scheduling.md)
- [The engine's goals, against release 0.1.0 and SPDK](engine-goals.md)
- [Measurements of the engine of 0.2.0](engine-measurements.md) (superseded by [engine-goals.md](engine-goals.md))
- [One latency controller, and deferrable work](background-budget.md) (superseded by [copy-budget.md](copy-budget.md))
- [Stores that discards and random writes have aged](aged-stores.md)
- [Disk I/O from the event loop](disk-io.md)
- [Read errors and block ownership](read-errors.md)
- [Converting the stores of 0.1.0](storage-migration.md)
- [Buffered files at their best, against the direct engine](storage-rival.md)
- [The write path: a shared log, direct, in front of the page cache](storage-write-path.md) (superseded by [engine-format.md](engine-format.md))
- [Checkpoints that do not pause writes](storage-checkpoints.md) (superseded by [engine-scheduling.md](engine-scheduling.md))
- [Block metadata and recovery](storage-recovery.md) (superseded by [engine-format.md](engine-format.md))
- [Reads check for failed writeback](writeback-errors.md) (superseded by [disk-io.md](disk-io.md))
- [Disk identity](disk-identity.md)
- [Several disks a node](several-disks.md)
- [A budget that follows the hosts' p99](copy-budget.md) (its figures are superseded by [copy-rates.md](copy-rates.md))
- [Snapshots in the engine: one sparse map for each](snapshot-maps.md)
- [Which thread submits disk I/O](disk-submission.md)
- [Memory and metadata follow the stored data](map-memory.md)
- [What limits the copies](copy-rates.md)
- [The goals of 0.5.0 for recovery and snapshots](recovery-goals.md)

## The node

- [The structure of the node](node-structure.md)
- [Threads, wake-ups and the allocator](shard-threads.md)
- [epoll against io_uring](io-uring.md)
- [Does a node's memory grow?](node-memory.md)
- [Shutdown order under systemd](shutdown-order.md)
- [The cost of a request](request-cost.md)
- [Packets for each request](packets.md)
- [Which low-level code comes from crates](plumbing.md)

## Drains, placement and rollouts

- [Wave planning](wave-planning.md)
- [Upgrade groups](upgrade-groups.md)
- [Standing deltas](standing-deltas.md)
- [Pacing and committing a drain](drain-pacing.md)
- [Retirement belongs to a label](retirement-by-label.md)
- [Replica moves](replica-moves.md)
- [Deletion orders](deletion-orders.md)
- [One runner for a rollout](rollout-claim.md)
- [Closing a rollout's window](rollout-windows.md)
- [A rollout's report: a ring of slots beside the reconciler's records](rollout-report.md)
- [The health gate of a rollout](health-gate.md)
- [A rollout beside slow and degraded nodes](slow-nodes-in-rollouts.md)

## The controller and its store

- [The leader's load in a noisy fleet](leader-load.md)
- [The structure of the reconciler](reconciler-structure.md)
- [Controller: one event loop, short reads and paced joins](controller-event-loop.md)
- [Control store: one head key, a heartbeat key and a log ring](control-store.md)
- [etcd's history and quota](etcd-quota.md)
- [Recovering from a restored control store](store-rollback.md)
- [The newest record wins](saved-records.md)
- [Tagged formats, checksums in the store, and the migration](tagged-formats.md)
- [Web page: plain modules on the public API](web-page.md)
- [One quorum rule for restored stores](one-quorum-rule.md)
- [A week of waits and events](history.md)

## Hosts and Kubernetes

- [Host protocol: NVMe/TCP with standing paths](host-protocol.md)
- [The NVMe target: sizes, identifiers and authentication](nvme-target.md)
- [Keeping delayed host writes from landing](nvme-write-fence.md)
- [Host agent: discovery in user space](host-agent.md)
- [When is a host's record deleted?](host-records.md)
- [One writer for each volume](one-writer.md)
- [Client library: one task a host, and fair admission](client-design.md)
- [Client library: leaving a silent target](client-failover.md)
- [Kubernetes](kubernetes.md)
- [Many volumes on one host](many-volumes.md)
- [A growth waits for every node](two-phase-growth.md)
- [Import and export as a temporary host](import-export.md)

## Security

- [Identities, rotation and version negotiation](link-security.md)
- [Finding a node that could not rejoin](certificate-expiry.md)
- [Encrypting the hosts' secrets](secret-encryption.md)
- [Secret rotation on Linux hosts](secret-rotation.md)
- [Owners, quotas and revocation](ownership.md)
- [LUKS in the node plugin](encryption.md)

## Testing

- [The simulator runs the whole stack](simulator.md)
- [The history checker](history-checker.md)
- [The checker's model: writes execute at least once](at-least-once-writes.md)
- [Making the independent check see what redundancy hides](independent-check.md)
- [Fuzzing the parsers](fuzzing.md)
- [Emulating guests on one thread](guest-emulation.md)
- [Local clusters](local-clusters.md)
- [The fixes of release 0.4.0, and their cost](fixes-in-0.4.0.md)
- [Reviews of changed tests](test-reviews.md)
- [A newcomer's walk-through of the manual](newcomer-walk-through.md)
- [CI runs its jobs in parallel](parallel-ci.md)
- [Checks of the protocol changes of 0.5.0 on real processes](protocol-checks-0.5.0.md)
- [Attempts to break the changes of 0.5.0](adversarial-tests-0.5.0.md)
