# A hung disk blocked its shard in `io_uring_enter`

**Found** by a model that tested the storage part: `storage/hung-disk-blocks-io-uring-submit`. The node went offline with all its disks.

**Cause.** Linux issues a direct request inline, and sleeps while the device has no free tag.

**Fix.** Each ring has a thread that submits for it. The shard still takes the completions. [Later](../disk-submission.md), a standby let the shard submit small batches again.

**Rejected.** A limit below `nr_requests` fails when another program, partition or logical volume fills the same queue. `IOSQE_ASYNC` uses workers that all rings of a thread share.

**Wrong guess.** The first test passed without the fix: Linux 7.3 does not wait for a read within one extent.

**Cost.** One thread for each store, and further wake-ups for each request. Their latency is unknown: on a machine with a load average of 57, the `durable_writes` example varied from 0.1 to 4 ms with and without the thread.

**Test.** `privileged_submission_returns_while_the_queue_of_a_hung_device_is_full`.

[The benchmarks](../fixes-in-0.4.0.md#what-the-fixes-cost) have the cost of all of 0.4.0's fixes together. This thread is the likely cause, but was not measured alone.
