# A newcomer's walk-through of the manual

**Problem.** The manual had been shortened by models that knew the code, so nothing showed that it suffices without that knowledge.

**Method.** A model that had never seen the project cloned f16e3672, and read only the README and the pages that it links to. It ran their commands on local clusters of three to six nodes, on tmpfs and four shared cores, with its own directories instead of `/tmp`. It wrote down each known issue in its own words. Only then did it read the code and the tests. This is one run by one model, which also judged its own understanding. No person has repeated it.

## What was followed

| Page | Steps | Result |
|---|---|---|
| README | `cargo install`, `demo`, and the cluster example | All worked as written |
| Runbook | A wave by hand, a stop without a drain, a rollout, a blocked drain and its cancellation, the `top` and capacity commands, the removal of a node | All worked, with `cluster stop` and `start` in place of a reboot |
| Rollouts | A failing command, a command that restarts nothing, `release`, `abort`, a reused label, the report | As described |
| Recovery | A dead node and its evacuation, the loss of all three replicas' nodes, `recover volume`, `backup store` | As described |
| Snapshots, backups, import and export | A revert, both kinds of clone, a `file://` backup, a restore, the restore into an empty cluster, a pipe | Every exported image that was compared equalled its source |
| Mistakes | Over 50 wrong names, missing options and bad files | A manifest, a client configuration, a host secret and a repository key were all accepted with CRLF and a byte order mark. UTF-16 was refused by name. The table below has the poor messages |

## What failed or needed a guess

| Finding | Change |
|---|---|
| Without a controller, `wait` printed nothing in 100 s, and would have continued for an hour | It prints the cause, and keeps waiting |
| `revert db --to db@NAME` answered that an existing snapshot does not exist. `delete snapshot` and `--from-snapshot` require that form | `revert` and `backup volume --snapshot` accept both forms |
| `recover volume` asked for the API's field `accept_data_loss` | It names the option |
| `--size 1GB` was refused without a hint | The message suggests MiB or GiB |
| A stopped rollout listed its retired nodes in a sentence without a verb for its conditions | Reworded |
| `cluster up` needs an existing cluster's options again, cannot add a node, and returns about a second before its volumes serve | Documented |
| `cluster start` of a deleted node printed nothing in 100 s. The cause is only in the node's log, which the command names at its timeout of 2 minutes | The remedy is documented. The command is unchanged |
| A mistyped name makes `delete`, `detach` and `uncordon` exit with 0, although each prints a note | Documented |
| After a restart of the controller, an epoch went from 2 to 16 digits, which looked like corruption | In the glossary |
| The runbook did not say how to rehearse locally, or that a blocked `drain` waits for an hour. The README did not say that `attach` creates no device, or that the build needs a C compiler | Documented |

## The known issues

The model believed that it could explain 27 of the 35 issues at the first reading. It could state a remedy for seven more, but not their whole trigger or effect. It could not explain one at all: the wait beside "incomplete logs" after a restored store.

The seven were the rolled-back store, the disk images, the crash of the last full replica, the latest disks after outdated images, the network that carries few large writes, the power loss of a "small" cluster, and the late data of an abandoned connection. All eight were reworded after a comparison with their tests, and [a second model](#a-second-reading) has read the new text. One sentence was misleading: the two spare nodes that a volume needs after its last full replica has crashed take a new replica and a delta, and not two deltas. The model read the tests of most other issues too, and found none that contradicts its explanation. It read no test for the shared disk, the growth, or the first two Kubernetes issues.

## A second reading

Another model that had never seen the project read the known issues at 38981545, with the README, the glossary and the linked pages that concern them. It wrote down each issue's trigger, effect and remedy, and only then read the `should_panic` tests and the bug notes. It ran no test, and judged its own understanding.

It could fully explain 24 of the 35 issues, and no test contradicted those explanations. The other eleven are reworded, and no newcomer has read that text:

| Issues | What the text now says |
|---|---|
| The misplaced block, the rolled-back store, the disk images | Which conditions belong together, and in which order the events happen |
| The crash of the last full replica, the wait after a restored store | Why the volume waits |
| The unproven replica, the false clone conflict, the device that stays after a detach, the two clusters with one NQN | Which node, connection, agent or time interval is meant |
| The network that carries few large writes | That packet loss or a shortage of CPU is a condition, and not an effect |
| The corrupt log record of a delta | That the record holds the delta's start position. The former text named the record of its creation, whose loss no longer causes a full copy |

Six of the eleven had been reworded after the first reading too. One more entry now says that both of its nodes belong to the same volume. The glossary is unchanged.

Of the 53 `should_panic` tests, 47 show a known issue and six an [assumption](../docs/guarantees.md#assumptions), so no entry was missing. Four issues have no such test: the shared disk, the growth, the concurrent drains of etcd's machines, and `helm rollback`. Passing tests assert the growth's wait, and the Kubernetes rig has expected failures for the drains and for the rollback of an etcd member.

Two questions remain. The manual does not say why a node must never be resumed from a snapshot of its memory. And the test of large writes only limits the bandwidth, so the entry's condition of packet loss or a shortage of CPU may be too narrow.

## What the first model could not try

- A Linux host, Kubernetes, S3, the installation on three machines, the Debian package, and the runbook's upgrade.
- The runbook's addition of a node, because a local cluster has a fixed size. A deleted node did rejoin on an empty directory.
- The README's `cargo nextest run --workspace`. Its build was stopped unfinished at 3.5 GB, near the walk-through's disk limit of 4 GB.
- Load during the procedures. Only `demo` ran hosts, so the slow-volume commands showed no slow volume.
