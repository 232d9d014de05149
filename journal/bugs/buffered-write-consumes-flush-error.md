# With `buffered_log`, a write consumed the error of a flush

**Found** by a model that read the code, and reproduced with ext4 on a thin loop device: a flush succeeded although the kernel had dropped one of its pages.

**Cause.** Linux reports a writeback error once for each open file, to whichever sync comes next. A durable write that gets `ENOSPC` is repeated, so that error was forgotten, and the checkpoint could release the log.

**Fix.** A durable write through the page cache opens the file for itself. Every other sync then still gets the error, and a failed flush fails the store with its log intact.

**Cost.** With `buffered_log`, each durable write opens a file and runs on a thread.

**Test.** `privileged_durable_write_leaves_a_writeback_error_to_the_next_flush`.
