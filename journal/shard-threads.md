# Threads, wake-ups and the allocator

**Problem.** The first node took 34 µs of CPU for a replicated 4 KiB write on tmpfs, against a roofline of 7.8 µs, and 530 µs of CPU for one at depth 1. `perf` put the largest entries in wake-ups. On this virtual machine, waking a thread on an idle core takes about 40 µs, and a TCP send and receive takes 7.5 µs. A write woke three threads on each replica: the shard, a storage thread, and the shard again.

Figures marked *idle* are from an idle machine, three alternating runs of 2 s. The others are from a loaded one and give only a direction.

## Who runs the log write

| Option | Outcome |
|---|---|
| A worker thread (the baseline, e3e9869) | Two extra wake-ups on each replica |
| The event loop itself | Not built. A stalled disk would stop keep-alives, barriers and reads |
| Two threads on one epoll | Not built. Every event during an iteration would wake the second thread to wait for the lock |
| **The thread that finds the write, with a standby** (3f7cb4e) | The standby waits on an outer epoll that is armed only during the write |

| Depth-1 write, *idle* | Baseline | Standby |
|---|---|---|
| Disk, pinned, p50 | 531 to 595 µs | 489 to 519 µs |
| Disk, pinned, CPU | 510 to 576 µs | 407 to 425 µs |
| Disk, unpinned, CPU | 616 to 773 µs | 453 to 500 µs |
| tmpfs, pinned, p50 | 273 to 311 µs | 279 to 289 µs |

The standby column also has the storage changes made in between, such as one system call for a synced frame. The gain is 20 to 30% of the CPU time of unbatched writes. It is much less than the loaded machine had suggested (384 µs down to 96 µs on tmpfs), where no core was ever idle. Saturated rates did not change.

The first version lost wake-ups, seen as one 322 ms stall: it took the write's result before it cleared the notification. The result now travels through the mailbox.

**A wrong guess.** One comparison showed 26,400 saturated writes a second against the baseline's 33,700, so 8c63cc9 gives log writes above 40 KiB to a worker again. A direct comparison, *idle*, found no difference: 25,600 to 33,900 before, 28,500 to 28,900 after. The 20% in that commit's message was the disk's variance. The limit was later removed, with the same mistake in reverse: a loaded machine showed 73,000 to 76,000 writes a second on tmpfs without it against 50,000, and that commit's message claims a third more. *Idle*, it is 61,900 to 65,400 against 58,300 to 66,700: no gain, and one case fewer in the code.

## Many peers

With 60 nodes and 100 hosts, a request (70% reads) made 5.2 sends, 4.5 waits and 4.8 context switches. The protocol needs 5 sends and 4 wake-ups, so probes, keep-alives and commit notices were under 5% of the messages. The cost is the wake-ups themselves: the interrupt to the sleeping core, and caches that are cold afterwards. No function of ours exceeded 2.5% of the profile.

Runs on a loaded machine vary by 30%. Running both versions at the same moment on the same cores brought the difference between them down to about 2%, and these figures come from such pairs, two or three of each, with 20 nodes:

| Change, by itself | Server CPU a request | Kept |
|---|---|---|
| Fat LTO with one codegen unit | 4 to 8% less | In the `dist` profile, which packages use. Its link takes minutes on one core |
| Thin LTO | 1% less | No |
| Thin LTO with one codegen unit for the data path's crates | About 3% more than fat LTO | No |
| `sendmsg` instead of `writev` | 1% less | Yes |
| Barriers sent before the store read | 1% less, and p50 3% lower | Yes |
| The commit position sent with a barrier | Under 1% fewer sends with 300 peers, within the noise | No |
| mimalloc never returning memory | 1.5% less | No |
| Transparent huge pages for the heap | 0 to 6% less | No: every node would hold more memory |
| [io_uring](io-uring.md) | No gain | No |

Together, *idle* and without LTO, d2cb3b6 took 192, 203 and 239 µs against 203, 210 and 216 µs for 944ec05, so the kept changes are within the noise. Two and a half round trips between sleeping threads cost 180 µs by themselves.

Confirming a read with only one other member would save a third of the messages. It was not built, because a failover to the third member alone could then miss a read of the old target.

## Congestion control

The test machine uses BBR, which paces on loopback too. With Reno on the nodes' sockets, in two loaded pairs, 1 MiB writes on tmpfs were 18 and 76% faster and 1 MiB reads 7 and 67%. Many peers gained nothing. The node leaves the choice to `net.ipv4.tcp_congestion_control`, because it depends on the network.

## Busy polling

`busy_poll = "500us"`, *idle*: a depth-1 read falls from 241 µs to 111 µs and a durable write from 515 µs to 443 µs, for three whole cores. It is off because the cores belong to the user's applications.

Two variations failed:

- Giving the log write to a worker, so that the loop polls meanwhile: a durable write took 367 to 429 µs against 431 to 469 µs, *idle*, for twice the CPU time.
- Polling by default for 60 µs while replies are outstanding, which is about what a wake-up costs. Depth-1 latency on tmpfs fell by about 15% at equal CPU time, but a disk's replies never come that soon. With a backoff after empty polls the gain was within the noise, and many peers cost 2% more.

## Allocator

mimalloc took a write from 23.2 to 24.9 µs down to 19.7 to 20.8 µs (two runs each, pinned), because buffers are freed on another thread than the one that allocated them. It then kept 140 MiB after a burst of 1 MiB writes. A thread that asks it to release memory every 2 s, and announcing large commits at once, brought that to 17 MiB.

## What remains

Writes still cost 30 µs. Each replica copies a block three times after the socket (out of the receive buffer, into the frame, into the log) and once more into the file, and writes metadata for it. No single entry of the profile exceeds 7%. Reaching 10 µs needs a write path without the second write, not tuning.

## Fewer threads than shards

**Problem.** With a real node's load, 6,700 IOPS over four shards, each thread slept between almost all events and woke with cold caches. One shard was 41% cheaper than four. But the shard count is fixed when a disk is formatted, and one thread cannot carry a peak.

| Option | Outcome |
|---|---|
| An epoll instance for each shard, inside one for each thread | Not built. Each wake-up would make two `epoll_wait` calls |
| One epoll instance, and any thread runs any shard | Not built. A busy node's shards would change cores all the time |
| An epoll instance for each thread, and a move registers all sockets anew | Not built. A shard has about 850 sockets, so each move would be a pause of milliseconds |
| **The same, but each socket follows at its next event** (a19be115) | A move takes constant time. The old thread forwards one event for each socket |

**A wrong guess: the load.** The first version split a thread at 75% of a core. A thread that is 47% busy at 2,000 IOPS is only 82% busy at 6,700, because a longer round shares its wake-up and its cache misses among more events. So that version ran two threads at the real load, and gained 11% (225 to 200 µs), against 26% at 2,000 IOPS (311 to 230 µs). What an event waits for is the rest of the current round, so a thread now splits only if its rounds are long too. A merge is a trial, whose interval doubles each time that a split undoes it.

The load is the smaller of the busy time and the CPU time. A thread that is preempted on a saturated machine therefore does not split, which would only add wake-ups.

[request-cost.md](request-cost.md) has the limits that were tried.

**Where the time goes.** One wave on 32 AMD EPYC cores and tmpfs, with the design load of twelve nodes. A temporary switch gave each shard a thread, in the same release build. The two took turns three times.

```sh
voldrain bench patch-cycle --nodes 12 --shards 4 --iops 80000 --layout uneven --dir /dev/shm --closed-ports --mix small --away 4s --warm-up 2s \
    --seed 78 --no-control
```

| Each run, in order | Limit | A thread for each shard | Threads that follow the load |
|---|---|---|---|
| Drain, s | 0.002 | 0.32, 0.32, 0.32 | 0.31, 0.31, 0.32 |
| Retire, s | 0.002 | 0.20, 0.20, 0.19 | 0.20, 0.20, 0.20 |
| Catch up, s | 0.10 | 0.16, 0.17, 0.15 | 0.43, 0.30, 0.21 |
| Worst pause, ms | | 27, 24, 16 | 44, 46, 23 |
| Read p50, ms | | 1.7, 2.8, 1.5 | 2.9, 2.8, 1.3 |
| Read p99, ms | | 7.1, 10.6, 5.7 | 14.7, 17.0, 6.4 |
| Cores of the nodes | | 17.7, 16.7, 18.1 | 15.5, 15.2, 16.3 |
| Cores computing | | 9.5, 8.3, 9.9 | 7.9, 7.8, 9.2 |
| Cores in the kernel, mostly sending | | 13.2, 12.5, 13.5 | 12.0, 11.8, 12.6 |
| Cores waiting | | 6.9, 7.0, 6.5 | 7.6, 7.9, 8.0 |
| Cores stolen | | 1.6, 4.3, 0.8 | 4.6, 4.4, 0.3 |

The wave is one node, so half, 90% and the last are the same, and nothing waited for a disk. The limits are the benchmark's: a commit and five round trips, two commits and four round trips, and the copied bytes at the best rate.
In this plain build the nodes take 9 to 12% less CPU. **The price is in the tail:** in each pair the worst pause was 1.4 to 1.9 times as long, the p99 1.1 to 2.1 times, and the catch-up 1.4 to 2.7 times. Only the first pair differed much in steal.

**The cure: a limit on the busy time.** A thread that is 85% busy needs six times as long as a stall lasted to clear its backlog, and one that was preempted did not split at all. On 60 machines, those with the most steal ran both shards on one thread. The same command with `--away 2s` ran six times for each rule in turn, in one plain build. Steal was at most 0.1 cores, and 0.7 to 2.4 in the first round, whose figure is in parentheses.

| A thread splits | Read p99, ms | Worst pause, ms | Catch up, s | Cores of the nodes |
|---|---|---|---|---|
| At 75% of a core and rounds of 0.5 ms, as above | 3.8 to 6.2, median 4.9 (24.6) | 12 to 22 (67) | 0.15 to 0.22 (0.48) | 15.8 to 16.1 |
| When busy or preempted for 75% of the time | 3.6 to 5.6, median 4.4 (20.5) | 14 to 25 (70) | 0.18 to 0.24 (0.22) | 17.6 to 18.0 |
| **The same at 55%** | 3.7 to 4.8, median 4.1 (6.5) | 12 to 25 (18) | 0.15 to 0.24 (0.12) | 18.1 to 18.2 |
| Always: a thread for each shard | 3.6 to 6.8, median 4.3 (9.5) | 16 to 22 (29) | 0.11 to 0.14 (0.13) | 18.0 to 18.5 |

Without steal the rules differ little in the pause, so the regression belongs to noisy machines, and one round here shows that. The limit of 55% gives up the whole saving at this load in a plain build, and keeps it for lighter loads and faster builds. The catch-up is still about 0.1 s longer than with a thread for each shard, probably because the returning node starts on one thread.

**The limit of 55% now applies only during stalls** (90fa26c5). Otherwise it is 85%, which [saves 23% of the CPU time](request-cost.md#the-last-changes). This comparison of patch cycles was not repeated with that rule, and the runs on 300 machines predate it.

**The hop between shards.** Moving a host's association to its volume's shard had gained 8% in a prototype. It was not built. Between the shards of one thread the hop is a push to a vector and a short iteration, with no wake-up. Between two busy threads it is a pipeline, which raises one volume's rate.

**Links in turn.** A shard read `TCP_INFO` of every link that had sent, every 90 ms. With 299 peers that is about 400 system calls, during which the thread's other shards would now wait too. It samples 64 links at a time. This is counted, not measured.

## The rules of release 0.5.0

A node runs one or more **shards**. Each has its own replication links and store on each disk, and owns the volumes whose identifiers map to it. All connections of one host go to one shard, which forwards requests for other shards' volumes. A shard never waits for the disk: its thread submits small batches of disk requests itself, and a standby thread takes over within 8 ms if Linux blocks that call.

The shards share as few threads as their load allows, because a busier thread sleeps less often and keeps its caches warm. A thread that is busy for over 85% of the time passes half of its load to another within about 20 ms, up to one thread for each shard. The limit is 55% while the node's threads have been preempted, blocked or without their CPU for over 1% of the last 2 s. Threads merge again when the load falls. While a thread is busy for over 55% of the time, an unused thread writes each of its outputs of 64 KiB or more to the sockets without TLS. With `CAP_SYS_RESOURCE` each thread sets `PR_SET_IO_FLUSHER`, so that its allocations never wait for a volume mounted on the same machine.

Backups, restores and schedules run on up to four further threads of low priority, which start at their first use.
