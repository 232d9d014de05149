# With little `buffer_memory`, hosts were disconnected or timed out

**Found by** models that tested the hosts and production parts: `hosts/smaller-buffer-memory-disconnects-linux-hosts` and `production/rate-limit-times-out-with-short-queue`.

**Cause.** The queue size followed the memory, down to 32. Linux keeps the depth of its first connection, and the node took the excess for a protocol error. A rate limit yields only for commands that have reached the node, so a short queue also lowered that floor.

**Fix.** An I/O queue takes up to 1,024 commands whatever its size, and has at least 128 entries. The buffer pool bounds their data.

**Cost.** With under 64 MiB for a shard, more in-capsule writes are returned and sent again.

**Tests.** `only_a_command_beyond_the_largest_queue_size_terminates_the_association`, which replaces the test of the negotiated size, and `queue_has_128_entries_with_the_least_memory`. The guests' `deep_queue_behind_a_low_rate_limit_resets_no_controller` expected waits of over 7 and 10 s, from before a limit yielded after 5 s. It now checks that wait and the floor of 16 requests a second. The two guest scenarios with `submitted_again` require that Linux submits returned writes again, one of them for longer than the kernel's timeout.
