# A store failed when its node ran out of file descriptors

**Found** by a model that read the code, and reproduced on a real directory with a limit of zero.

**Cause.** With `buffered_log`, [each durable write opens a file](buffered-write-consumes-flush-error.md). The test showed the same for each new container, in any mode.

**Fix.** Durable writes take turns on a spare open file when no other can be opened. A new container is tried again, as on a full disk.

**Cost.** A second descriptor for each buffered file.

**Test.** `buffered_store_logs_records_and_delays_new_containers_without_free_descriptors`.
