# Client library: one task a host, and fair admission

**Problem.** A benchmark runs 1,500 hosts with about 80 associations each: 240,000 sockets, nearly all idle. Whatever an association costs is multiplied by 120,000. A 1 MiB writer must not starve a commit log on the same association.

Figures are from `cargo bench -p voldrain-client`, on 32 shared cores with a load average above 100. Heap sizes are exact; times are noisy.

## Ownership

| Option | Evidence |
|---|---|
| A reader and a writer task for each socket, with channels | 480,000 tasks, each reader with its own buffer, and several wake-ups a request. Not built |
| An own epoll loop for each host | A thread or a nested epoll descriptor for each host, beside the caller's runtime. Not built |
| One task a host. Each socket's waker appends to a ready list, and all sockets of a thread share one 256 KiB receive buffer | Chosen. 1.3 to 1.7 µs of CPU for a batched 4 KiB request, 9 to 13 µs when each request has its own system calls |

Reading into the shared buffer costs one copy of the read data. A buffer for each connection would avoid it, at 60 GB for 240,000 buffers of that size.

**Wrong guess.** Idle connections were expected to hold no buffers, but each encoder kept its header buffer: 10.5 KiB an association. Freeing it whenever it is empty gave 4.5 KiB. The CPU time of batched requests did not rise (1.7 µs before, 1.3 µs after, within the noise).

The host has one timer. Keep Alives of all associations share a tick with a random phase for each host, and request timeouts are found by a scan every 250 ms while requests exist.

## Fairness

A second I/O queue for large commands would add 120,000 sockets, so there is one queue and three rules:

1. Solicited write data is cut into 64 KiB PDUs and encoded only while less than 128 KiB is queued. `TCP_NOTSENT_LOWAT` bounds the kernel's share in the same way.
2. An association has at most 4 MiB of large commands in flight, plus one command for each volume. That also bounds the read data ahead of a small response.
3. A volume with four commands in flight cannot take the last quarter of the queue. Without this, one volume that the target holds for 2 s takes all 127 slots.

Beside 64 concurrent 1 MiB writes (40 to 44 ms each), a depth-1 write took 1 to 2 ms, against 23 to 76 µs alone. The rest is presumably data in the target's receive buffer. A limit below 4 MiB should trade throughput for it and was not measured. Removing rule 1 or rule 3 fails a test.

**Found by the kernel's target.** nvmet refuses a write split into several PDUs when data digests are on, so with them each R2T gets one PDU. Digests are off by default, as on Linux; their cost was not measured.

## ANA log length

The full log is at least 36 KiB, nearly all padding, and its read is inside the pause. The client asks for 36 bytes for each known namespace plus eight spare entries, and reads the full size only if that was truncated.

## Cost in release 0.1.0

A host is one task and one timer. It holds two sockets for each node and one for each discovery connection, so a host on 80 nodes needs 162 file descriptors and about 360 KiB of heap. Write data is not copied, and read data is copied once. For many hosts in one process, run each with its callers on a current-thread runtime.

`cargo bench -p voldrain-client` runs one host against the production target in memory, over loopback. The table gives the client thread's CPU time for each request at 2edb926, as the range of three runs on each of two AMD EPYC virtual machines: an idle one with 8 cores, and 8 cores of a 32-core one under unrelated load (load average about 140).

| Shape | Write, idle | Read, idle | Write, loaded | Read, loaded |
|---|---|---|---|---|
| 4 KiB, depth 64 on one node | 2.5 to 3.4 µs | 2.3 to 2.4 µs | 1.7 to 1.9 µs | 1.7 to 1.8 µs |
| 4 KiB, depth 1 on each of 80 nodes | 13 to 16 µs | 13 to 15 µs | 16 to 17 µs | 16 to 18 µs |
| 4 KiB, depth 1 | 43 to 51 µs | 45 to 61 µs | 16 to 17 µs | 15 µs |
| 1 MiB, depth 8 | 520 to 700 µs | 300 to 470 µs | 590 to 660 µs | 490 to 530 µs |

Depth 1 probably costs more on the idle machine because each request wakes a sleeping virtual CPU. There, beside 64 concurrent 1 MiB writes on the same association, which took 38 to 66 ms each, a depth-1 4 KiB write took 1.7 to 2.4 ms at the median.

## The resulting behaviour

| Event | What the host does |
|---|---|
| Switchover | Resends a refused command on the prepared path at once, or on the ANA notice. Opens no connection |
| Node killed | Requeues its commands when a socket closes, and sends them when another path turns optimized |
| Target frozen or cut off | Once another path has been optimized for 100 ms, abandons the old association if a command on it is `stall_timeout` old |
| No answer to Keep Alive | Abandons the association after `admin_timeout` |
| Node rebooted | Reconnects within about `max_reconnect_interval`, whether the node refused connections or was silent. If it lost power while its association was idle, the host first notices at the next Keep Alive, or when a volume with a path there stalls or fails over |
| Node added or removed | Follows the discovery log. Keeps an unlisted node while it still offers a path |
| Request stalled for `stall_timeout` | Probes all paths of its volume. With no usable path, also moves a discovery connection to another node |
| Large or stalled traffic | Volumes take turns, a quarter of each queue is kept for quiet volumes, and small commands overtake the data of large writes |

Abandoning an association resets all its sockets before any of its commands is sent again.
