# Which thread submits disk I/O

**Problem.** Linux can block `io_uring_enter` for as long as a disk hangs, so [each ring had a thread that submits for it](bugs/hung-disk-blocks-io-uring-submit.md). That costs two wake-ups a request: one for the submission, and one because io_uring completes a request on the thread that submitted it.

These are single runs of `bench io --shapes open-loop --nodes 3 --shards 4 --volumes 450 --hosts 400 --volume-size 1MiB --iops 10000 --tls --node-setting cache_size=16MiB`, on four cores of a loaded Xeon virtual machine with ext4 on a virtio disk. [request-cost.md](request-cost.md) has the alternating runs.

| Option | Node CPU a request | Sleeps a request | Outcome |
|---|---|---|---|
| A thread for each store | 227 µs | 4.3 | Remains for large batches and flushes |
| One for all stores of a disk that share a thread | 218 µs | 3.9 | Removed: it gains almost nothing beside the last row |
| The shard's thread, without protection | 180 µs | 2.4 | A hung disk blocks the node |
| The same with `RWF_NOWAIT` | | | Not built. The flag does not keep iomap from waiting for a tag of the device |
| Linux AIO, which completes without the submitting thread | | | Not built. Its submission blocks too, and it would be a third backend with a limit for the whole machine |
| **The shard's thread, with a standby** (edd620a0) | 174 and 197 µs | 2.2 to 2.4 | |

**The standby.** The thread lends its shards for the duration of the call. A second thread looks every 4 ms while there are submissions, and takes the shards if the same call is still running. The blocked thread becomes the standby when it returns. Until then, and for a time after any slow call, the stores' own threads submit.

**Two hazards that the standby alone leaves.** Both come from the completion on the submitting thread, and were found by reasoning.

- A blocked thread would never complete its requests to a healthy disk, which would then look hung. So a thread submits to another file system only when it has nothing in flight. A node with several busy disks therefore gets only a part of the gain, which was not measured.
- A completion takes the ring's lock, which a blocked submitter holds. So the shards' threads use a second ring of each store, and only one of them has requests on it at a time.

**Cost.** A device whose queue is full delays the shards of one thread once, for 4 to 8 ms. Each shard has one more thread. Under a low `pids.max` there is no standby, and the stores' threads submit everything.

**Test.** `privileged_hung_device_whose_queue_another_program_has_filled_blocks_no_other_disk`. During it, one thread of the node is in `blk_mq_get_tag`.

## The read p99 on a disk with one queue

**Problem.** With a real node's load on a disk, the read p99 was 2.6 to 3.8 ms against 1.6 to 1.9 ms for 0.4.0. Each row has three alternating runs of [the request's benchmark](request-cost.md#method) with TLS, on 32 AMD EPYC cores. All three nodes shared a virtio disk with one hardware queue, whose interrupts went to one CPU.

| Build | Option | Node CPU a request, µs | Read p99, ms | Write p99, ms |
|---|---|---|---|---|
| 0.4.0 | | 305 to 315 | 1.6 to 1.9 | 4.1 to 5.0 |
| Plain, with a limit of 55% on a thread | Submission by the shards | 267 to 273 | 3.2 to 3.8 | 5.2 to 6.1 |
| | The same without demotion | 261 to 276 | 3.2 to 3.6 | 5.0 to 5.9 |
| | Submission by the stores' threads | 306 to 318 | 1.6 to 1.8 | 3.7 to 4.6 |
| Packaged | Submission by the shards | 223 to 230 | 2.6 to 3.0 | 4.3 to 5.1 |
| | The same with `time_slice = "100us"` | 226 to 231 | 2.7 to 3.6 | 4.3 to 6.0 |
| | **The same, with `taskset` on all CPUs but that of the interrupts** | 189 to 208 | 1.5 to 1.6 | 3.6 to 3.9 |
| | `inline_submission = false` | 267 to 274 | 1.5 to 1.7 | 3.7 to 4.2 |

**The cause is a shard's thread that runs on the CPU of the disk's interrupts.** A completion wakes the thread that submitted the request. The scheduler then probably moves that thread to the waking CPU, where it competes with the interrupts and with the kernel's workers for all flushes. That mechanism is inferred, because no scheduler trace was taken on this machine. The effect had not appeared on cores that excluded that CPU.

**The default still has the higher p99.** A disk with a queue for each CPU, such as NVMe, should not have the problem, and one node sends a third of these requests. Neither was measured. The setting `inline_submission` and the node's CPU affinity each remove it. A node that leaves that CPU by itself would be the better cure, and is not built.

**Wrong guesses.** Bursts of writeback were suspected, but on a Xeon 99% of the periods of 5 ms had under 0.5 ms of submissions. Demotion's repeated reads are not the cause either.
