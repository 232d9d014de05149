# Threads, wake-ups, io_uring and the allocator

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

**A wrong guess.** One comparison showed 26,400 saturated writes a second against the baseline's 33,700, so 8c63cc9 gives log writes above 40 KiB to a worker again. A direct comparison, *idle*, found no difference: 25,600 to 33,900 before, 28,500 to 28,900 after. The 20% in that commit's message was the disk's variance. The limit stays because it avoids moving the polling between threads under load.

## epoll against io_uring

da1f66a compared the two for the socket work of one iteration, and 87e24e3 removed the comparison. CPU time for a 4 KiB send and receive on each socket:

| Sockets | System calls | io_uring, deferred task work |
|---|---|---|
| 1 | 8.6 µs | 9.6 µs |
| 4 | 34.2 µs | 35.0 µs |
| 32 | 261 µs | 242 µs |

The cost is the TCP stack, not the system call, and a node with many peers has few ready sockets in an iteration. epoll stays. No whole node was built on io_uring, and log writes through it were not measured.

## Busy polling

`busy_poll = "500us"`, *idle*: a depth-1 read falls from 241 µs to 111 µs and a durable write from 515 µs to 443 µs, for three whole cores. It is off because the cores belong to the user's applications.

## Allocator

mimalloc took a write from 23.2 to 24.9 µs down to 19.7 to 20.8 µs (two runs each, pinned), because buffers are freed on another thread than the one that allocated them. It then kept 140 MiB after a burst of 1 MiB writes. A thread that asks it to release memory every 2 s, and announcing large commits at once, brought that to 17 MiB.

## What remains

Writes still cost 30 µs. Each replica copies a block three times after the socket (out of the receive buffer, into the frame, into the log) and once more into the file, and writes metadata for it. No single entry of the profile exceeds 7%. Reaching 10 µs needs a write path without the second write, not tuning.
