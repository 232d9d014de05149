# Disk I/O from the event loop

**Problem.** The first engine ran blocking calls on threads, through the page cache. Each uncached read or metadata update took a thread and two wake-ups, and the kernel chose when to write back. A paced engine needs many direct requests in flight, a loop that never waits for one, and a crash model that sees each of them.

**Shape.** The engine emits requests and takes completions. `crates/disk-io` runs them in four ways.

| Backend | Used | Notes |
|---|---|---|
| io_uring | By default | Reads, writes and flushes. The ring's descriptor is in the shard's epoll, so a busy-polling shard makes no further call. Allocations, holes and directory changes are rare, and run on threads |
| Threads | Where a sysctl or a seccomp filter refuses any of the three io_uring calls | A pool for each priority, so that no host request waits behind a hole punch |
| Inline | On tmpfs | A transfer is a copy in memory, which a hand-over could only slow down |
| Crash model | Tests and the simulator | A flush covers only what was written before its submission |

Sockets stay on epoll: see [io-uring.md](io-uring.md). The shard's [standby thread](shard-threads.md) existed only because the log write blocked, and is gone.

## How a log write becomes durable

A prototype had once shown a median of 6 ms for `RWF_DSYNC` through the ring under load, and 0.5 ms for a write with a linked `fdatasync`. So both were built. `cargo run --release -p voldrain-disk-io --example durable_writes` compares them on a 4 KiB overwrite. The disk is virtio without FUA, under ext4 without a journal.

| Idle machine, 32 cores, one run of 2 s | p50, µs | p99, µs |
|---|---|---|
| `RWF_DSYNC` | 155 | 265 |
| Linked flush | 180 | 306 |
| `RWF_DSYNC` on a thread | 165 | 282 |

**Decision.** `RWF_DSYNC`. The 6 ms did not recur, on an idle machine or on one with a load average of 20. It needs no kernel worker of io_uring, and on a device with FUA it needs no flush at all, which was not measured. The linked flush stays only for the example, so that the comparison can be repeated on NVMe.

## Writes that outlive their process

The directory's `flock` ends when a killed process closes its descriptors, but io_uring does not wait for direct writes at exit. A restarted node could replay its log while an old write is still in the device's queue. This is reasoned from how a ring is torn down, and was not observed.

| Option | Outcome |
|---|---|
| Register the lock's descriptor with the ring | Not built. The lock would last until the ring's asynchronous teardown, so every quick restart would find it taken |
| A shared `flock` on each open file, and a new owner waits for an exclusive one | Chosen. A request in flight holds its open file, so the wait ends exactly with the last write |

## Short transfers

The ring hands a short or interrupted transfer to a thread, which repeats it from its start. Every operation is idempotent, so no resubmission logic exists.
