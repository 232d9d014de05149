# Client library: leaving a silent target

**Problem.** A frozen target closes no socket. Its commands cannot be sent elsewhere while their association lives, or the originals could land later. Linux waits for Keep Alive, 5 to 12 s. The goal is a pause under 2 s, with no reconnection in a planned switchover.

| Option | Evidence |
|---|---|
| Keep Alive every 500 ms | 240,000 commands a second from 1,500 hosts, and a false alarm whenever a machine is busy. Not built |
| A short timeout on every command | Abandons a healthy node when one volume is slow, although no other path could serve it. Not built |
| Abandon as soon as another path turns optimized | In a switchover the old node's last responses race with the new node's notice, so planned moves would reconnect. Not built |
| Abandon when another path has been optimized for 100 ms and a command sent before that is 750 ms old | Chosen |

The cluster's own failover is the evidence, so the client adds only the 100 ms whenever detection takes longer than 650 ms. `voldrain bench patch-cycle --scenario freeze-node --nodes 10 --failure-domains 10 --volumes 300 --hosts 10 --iops 3000 --waves 3 --away 4s --no-control`, on tmpfs and a heavily loaded machine, gave a worst pause of 1.55 s over three freezes. With `kill-node` it was 65 ms.

Four cases needed more than that rule. Removing the answer to any of them fails a test.

- **An idle volume** has no unanswered command, so the frozen path would stay optimized and attract the next failback. The host reads that path's ANA log as a probe.
- **A node that returns** may still report optimized. Only a path that *turns* optimized on a live association displaces the current one.
- **The host itself was not scheduled.** A timer that fires over 100 ms late is deferred once, so waiting responses are read first.
- **A node lost power and rebooted** while its association was idle. A stalled request sends a Keep Alive on all paths of its volume, and the reset starts the reconnection.

**Surprise.** A socket test stalled for 750 ms at a time. It prepared the next destination right after each move and committed only after I/O had progressed. A host with an outdated view sent writes to that prepared node, which held them while another was optimized. The client abandoned it, correctly. A controller that keeps a destination prepared for long can cause the same pause.

## Reconnecting

The kernel retransmits a SYN after 1, 3, 7 and 15 s, so a long connect timeout finds a rebooted silent node late. Each attempt gets 1 s, and the backoff is counted from the start of the attempt. In simulation a node is reconnected within 1.03 s, whether it refused or was silent.

**Bug found by the tests.** With one configured endpoint the second discovery connection never started: it considered only connected nodes and configured endpoints, at a moment when the discovered nodes were still connecting.

## The rules of release 0.5.0

- A write that returned `Ok` is durable. One that returned `Timeout` may have taken effect, wholly or in part, but cannot overwrite a later write, also of another host. That relies on voldrain's fencing, which other targets lack. Between hosts it assumes that the node's monotonic clock loses at most 0.1% against this host's.
- Path errors and lost connections are retried until `io_timeout`, 30 s by default. That includes requests on a detached volume. A new attachment has a new NSID, so open the volume again. Opening waits until a node serves it.
- If an overloaded node returns a command after 5 s, the library sends fewer at once and keeps the rest in order. Until that backlog is gone, a request fails only if none of its volume, direction and size class has completed for `io_timeout`.
- Concurrent requests are not ordered, and dropping a future does not cancel its write. At most 65,536 may be in progress.
- Reads and writes above 1 MiB, and zeroing above 65,536 blocks, are split. Each part has its own timeout.
- An NQN belongs to one `Host` or kernel at a time. A new `Host` needs a running controller, and waits up to 3 s for a predecessor. A reconnection waits up to 1 s if the node still has the old connection.
- If a command is late and a Keep Alive unanswered for 400 ms, the host reports that node through its other paths, and the volumes switch over.
- Once another path is optimized, the host abandons the old one when a command there is `stall_timeout` old (750 ms), or 250 ms old if that node answers nothing at all. Raise `stall_timeout` if healthy writes can take as long.
- When a quarter of its nodes, and at least three, answer Keep Alive commands over 150 ms late, the host's own network is probably congested. The timeouts above, `admin_timeout` and that of a handshake are then at least five times that delay, up to 15 s, but `stall_timeout` grows by at most 2 s.
  If the delay stays above 250 ms, the library lowers the commands in flight for each volume, direction and size class, down to one. The rest waits in order, as behind an overloaded node. The limit ends within 6 s of prompt answers.
- DH-HMAC-CHAP uses the NULL group, which nvmet in Linux 6.12 refuses.

A host is one task, with two sockets for each node and two for discovery. For many hosts in one process, run each with its callers on a current-thread runtime.
