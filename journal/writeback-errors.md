# Reads check for failed writeback

**Problem.** Found by reading, then reproduced on the simulated disk. When the kernel fails to write back a
page, it marks the page clean. After eviction a read gets the old block, and if the metadata page failed too,
the old checksum with it. Only the next checkpoint's sync reported the error, and a quiet shard may not
checkpoint for a long time.

| Option | Verdict |
|---|---|
| Keep the checksums of all blocks since the last checkpoint in memory | Exact, but memory and a lookup for every read |
| `O_DIRECT` replica files | Errors arrive with the write, but cached reads are lost |
| After each read, ask the kernel for the file's writeback error (`sync_file_range` on an unused range) | **Chosen.** One more system call for each read, none on tmpfs. Its cost was not measured by itself |

Linux reports the error once for each descriptor, so a read can take the error that a checkpoint's sync needed
to see. The store therefore records it, and the checkpoint looks there before it releases the log. The first
version forgot the opposite order, and its test failed: a sync took the error and a read then passed. Recording the
error after the sync still left a short window, so checkpoints now sync through descriptors of their own, and a
read's descriptor always gets the error too.
