# epoll against io_uring

**Problem.** A node with many peers makes about 18 system calls for a request: 4 waits, 5 sends, 5 receives, and the rest for the disk and the standby thread. io_uring can batch the socket calls. A microbenchmark (da1f66a) had found no gain below 32 ready sockets, but a whole node might behave differently, because its caches are cold at every wake-up.

**What was built.** cfc3178 runs the real node on a ring, and 4d44e59 removes it. Each socket has a multishot receive into incrementally consumed shared buffers, so data is copied no more often than with epoll. An iteration's sends are one submission, and task work is deferred. An iteration makes two system calls, however many sockets it serves. It has no TLS and does not throttle peers.

Deferred task work allows one thread, so there is no [standby](shard-threads.md), and the log write runs in one of two ways:

- **Worker:** a storage thread runs it. This version is safe.
- **Blocking:** the loop runs it. A stalled disk would stall the sockets, so this version could not ship. On tmpfs it bounds what a log write through the ring could gain.

Each row is three runs on tmpfs, on a loaded machine, with both versions running at the same moment. Compare within a row only.

| Shape | Log write | epoll | io_uring |
|---|---|---|---|
| Reads per server CPU-second, depth 128 | Blocking | 134,000 to 142,000 | 118,000 to 122,000 |
| | Worker | 148,000 to 168,000 | 124,000 to 166,000 |
| Writes per server CPU-second, depth 128 | Blocking | 28,700 to 29,300 | 28,700 to 29,100 |
| | Worker | 31,100 to 41,900 | 34,600 to 36,700 |
| Write at depth 1, p50 | Blocking | 198 to 211 µs | 194 to 198 µs |
| | Worker | 182 to 218 µs | 196 to 220 µs |
| CPU a request, 20 nodes, 6,000 a second | Blocking | 271 to 287 µs | 274 to 283 µs |
| | Worker | 223 to 279 µs | 275 to 326 µs |
| The same at 14,000 a second, cores saturated | Blocking | 171 to 189 µs | 172 to 186 µs |
| CPU a request, 300 peers and 400 hosts, idle cost included | Blocking | 487 to 609 µs | 566 to 643 µs |

The blocking version's only clear win was latency on saturated cores: p50 0.6 to 1.1 ms against 0.7 to 1.6 ms.

**A wrong guess.** Batching looked like the obvious gain for many peers. But an iteration there has 1.3 sends on average, so there is little to batch, and the cost is in the wake-up and the TCP stack, which both versions share.

**Decision.** epoll stays. The safe version costs 17 to 23% more CPU with many peers, and the unsafe one ties. It is no switch either: it needs Linux 6.12 and gains nothing. Disk I/O through the ring was not built then, but [later](disk-io.md).
