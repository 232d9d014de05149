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
