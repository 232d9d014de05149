# Serving during a restore

**Problem.** A volume whose last full replica crashed in mid wave waited for the wave, and then for a copy of every missed write: 33 to 51 s more for 1 GiB, with I/O errors. The stale replicas and the delta held every block all that time.

Reads were the easy half. A write needs `min_copies` required members, and after the crash only the delta was both required and running.

## Who makes the writes durable

| Option | Outcome |
|---|---|
| Require the restoring replica as a delta from its gap's end | Not built. A required member with gaps counts as an empty answer when a log is chosen, so the record, the replica's state and that rule would all need a second start position. It would work on four nodes |
| Turn the stale replica into a backfilling delta | Not built. A backfill starts at zero and has one source, and the replica's state on disk would change |
| Acknowledge on the delta alone | One copy. Rejected |
| **Add a second delta, and drop the failed replica** | Chosen. No role, record field or stored state is new. A delta already starts while its predecessor is required, so each write stays on two disks. Only the rule that one remaining member is full changes |

The cost is one more node. A cluster without it waits for the copy as before.

Dropping the last in-sync replica is harmful if the other sources leave a hole, because the volume would take writes and answer no read. So the target first fetches one block through the whole gap. It asks for the block after the volume's end, which no source has to read.

## Where a fetch's progress goes

A fetch that raised the durable gaps would split them with each random read, and each checkpoint stores all gaps. The progress therefore stays in memory, in at most 65,536 ranges, and the bulk copy brings those blocks again. Fetches pass the scheduler like other copies, so the comparison of 0.2.0's checksums covers them.

## The copy itself

- A copy into the gaps of a target or a required member ignores both budgets. At most eight are in flight, so that the source's other volumes and the fetches do not queue behind 32 scans.
- A delta that starts after a gap's first write is asked last. Its refusal used to end the concurrent copies.
- The empty replica was added 0.1 s before the wave's release, and pulled the same data from the one delta. A restore now waits until the retired nodes have been online for 1 s. If no release follows, the volume serves that much later. Moving the target back afterwards was not built: it costs a second pause, and the empty replica serves by fetches too.

## Results

Ten nodes and 300 volumes ran on 4 cores of a heavily loaded Intel Xeon machine, on tmpfs. Two nodes were away, the third node of a volume was killed, and the wave returned 5 s later. Each row is one run, and none had an I/O error or a wrong block.

| Missed | The volume served after the wave's return | Slowest request of any volume |
|---|---|---|
| 512 MiB | 0.2 s | 5.9 s |
| 1 GiB | 0.3 s | 5.6 s |
| 4 GiB, on 32 quiet AMD EPYC cores | 0.3 s | 5.6 s |
| 16 MiB, 256 MiB and 1 GiB, with demotion, on 3 Intel Xeon cores | At most 0.6 s, for all six exposed volumes | 5.6 to 5.7 s |
| 1 GiB, release 0.4.0 on another machine's disk | 33 and 51 s | Over 30 s, with I/O errors |

With 768 MiB missed and 1,000 requests a second to those blocks, a read took 15 ms at the median and at most 79 ms. A kill of the target during that copy cost at most 85 ms, and so did the return of the crashed node, 87 ms. A restart of the first delta held reads for 2.6 s, because it is the only running source.

**A wrong guess.** The faster copy made an expected failure pass, and that looked like a fix. Its eight blocks had only won a race against a failover. The test now holds its copies back.

## The rules of release 0.5.0

If the last in-sync replica fails while a delta is required, the target moves to a stale or empty replica. That replica is `syncing`
until its gaps are filled, and the volume need not wait for that:

1. The target fetches one block through the whole gap. That shows that the stale replicas and the deltas leave no hole, and it reports so.
2. The controller adds deltas until `min_copies` of them are ready. One transaction requires them and drops the failed member. The record then has no in-sync replica.
3. The deltas make each write durable and confirm each read. The target's own replica gets every entry before it is acknowledged.
4. A read first **fetches** those of its blocks that lie in a gap. A fetch is an ordinary copy whose progress stays in memory.

The volume is `degraded` meanwhile. It waits for the whole copy instead if no node can take another delta, if the target's replica is
required or unproven, or during a salvage or a comparison after a restored store. If the sources stop supplying the gaps, it is unavailable until they return.

A restore uses an empty replica only if all stale ones are on retired nodes. It first waits until those have been online for 1 s, because their release often follows their return.
