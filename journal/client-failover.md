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
