# Pacing and committing a drain

**Problem.** 1,500 moves must take at most 2 s and 100 transactions, must not lengthen each other's pauses,
and must not delay a failover.

## One working copy, and a publisher

The alternative was to keep only committed records and decide as each transaction starts. That makes a request
for 2,000 volumes a multi-step job whose validation can go stale between steps. Instead every decision changes a
working copy at once and queues the record. This is simple because any doubt about a transaction discards the
whole core. Nodes hear only from a separate structure that is fed with committed transactions, so uncommitted
state cannot reach them by mistake. At most 240 planned changes wait in the queue, behind failovers.

## What takes a slot

A slot that is taken when preparation starts lets one frozen host occupy the window until its deadlines
expire. Preparation holds no I/O, so it is not limited at all, and a slot covers commit to first service.

## The signal

The window first shrank on any pause above 10 ms. On a disk whose sync takes 5 ms every pause is that long, so
every drain would run at the minimum window and gain nothing. A pause now also has to be three times the shortest
recent one.

## Figures

A model of 300 nodes on simulated time, so these show the control loop and not real pauses
(`measure_core pacing`). Each time includes the wave window of 150 ms.

| Case | Time | Transactions | Largest batch |
|---|---|---|---|
| Default, 15 ms a transaction, 2 ms pauses | 0.42 s | 15 | 119 |
| 1 ms a transaction | 0.36 s | 15 | 119 |
| Pauses grow from 2 to 50 ms | 1.58 s | 59 | 65 |
| 300 ms a transaction | 18.6 s | 62 | 48 |
| No pacing | 0.34 s | 14 | 119 |
| No batching, 5 ms a transaction | 7.65 s | 1,502 | 1 |

The minimum window of 24 and the batch interval of 25 ms follow from the goals: even when every pause is long,
1,500 moves take 63 rounds and 1.6 s. The interval also keeps a fast store from turning a trickle of reports
into many small transactions.

## Cost by fleet size

Wall time of the core and the model together, on a busy 32-core machine (`measure_core fleet`).

| Nodes, volumes, wave | Load from records | Drain | Retire | Idle for 10 s | Plan a rebalance |
|---|---|---|---|---|---|
| 30, 4,500, 3 | 23 ms | 15 ms | 18 ms | 1 ms | 7 ms |
| 300, 45,000, 10 | 205 ms | 124 ms | 149 ms | 3 ms | 133 ms |
| 1,000, 150,000, 33 | 1.24 s | 746 ms | 612 ms | 11 ms | 435 ms |

A rebalance is the one decision that reads every volume, and a failover waits while it is planned.

## The rules of release 0.5.0

### What a drain does

1. **Plan.** Commands less than `wave_window` apart form one wave. Its hot volumes go to the least loaded nodes, and the rest minimize the highest target count. `rebalance` plans the same way.
2. **Prepare.** Each destination checks its links, and waits until the hosts have read its path state. After `prepare_timeout` another is tried. After three attempts a drain moves the volume unprepared, and any other move is abandoned. While the third replica lags, any move proceeds after 250 ms.
3. **Commit.** Prepared moves get new epochs, many in one transaction, and switch over.
4. **Retire**, if asked. The node's replicas become `stale`. Where fewer than `min_copies` would remain, a delta replica is added first, until that many full replicas are in sync again.

A destination is an in-sync replica on a schedulable node, to which all connected hosts have a path. Without one, the drain waits for a resync, or builds a replica elsewhere and removes a surplus one. It never removes a connected host's last path.

### Pacing

A window limits the switchovers in flight. It grows by one with each short pause, and shrinks by a quarter after a slow transaction or a pause above both `pause_threshold` and three times the recent minimum. Preparations do not count, so a frozen host delays no other host. Failovers are committed before planned work, and resyncs last, the least redundant volumes first.
