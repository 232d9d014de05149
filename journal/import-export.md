# Import and export as a temporary host

**Problem.** Users could not bring existing volumes in or take them out. A copy must be sparse, resumable and verified, and must work for the `volumes` role, which may set no host's secret.

| Question | Rejected | Chosen |
|---|---|---|
| Who copies | The nodes, which cannot read the user's file | The command line, through the client library. It needs no new data path, and rides out drains like any host |
| Authentication | No secret, which works only from `trusted_networks` and lets anyone there claim the NQN. A general right to set secrets | Two routes that set the secret of one NQN, derived from the volume's UUID |
| After an interruption | Detach, which hands an application a half-imported volume | Stay attached. The rule of one host at a time then keeps others out |
| Resuming an import | A progress file, which is wrong once the image changes | Compare until the first difference. That is also the verification of the finished part |
| Resuming an export | Compare, which reads the whole volume again and saves nothing | A progress file that names the attachment, so it is void once another host may have written |

**Measured** once on a saturated 32-core Xeon machine (load average 80), with three nodes on tmpfs. A 100 GiB ext4 image with 20 MiB of data was imported in 0.2 s, and exported in 98 s. The command took at most 119 MiB of memory.

**The worst gap** was that export, because NVMe reads do not show which blocks are allocated. [The target now lists them](backups.md#sparse-exports).

**A snapshot** was first exported through a temporary clone, at 101 MiB/s on a disk that three replicas shared: three writes and two reads for each block, before the file's own.

| Option | Cost |
|---|---|
| A clone with one replica | 447 MiB/s, but a drain of its node would wait for the export or fail it |
| Attaching the export to the parent, for one snapshot | Every rule about attachments would need an exception, and the detach would fence a volume in use |
| Streaming through the controller | The leader would carry the data |
| **A view: a clone that is never filled, whose target passes reads on to the parent's replicas** | A volume's record and capacity. The pin, the admission of its nodes and the choice of a source are those of a clone |

An independent check ran 66 exports through views, each beside a fault. 62 were exact, and the 4 whose parent it deleted by force failed.
[The benchmarks](../docs/benchmarks.md#backups) have the rate.

**Mistakes** that an independent check found: a shared volume still took other hosts during its import, an import from a redirected stdin rewound the file, and an export to a name with a trailing slash failed only at its end.
