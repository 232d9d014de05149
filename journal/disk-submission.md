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
