# Detecting a power loss and a cut link

**Problem.** Both paused I/O for 1.5 s. A shorter heartbeat timeout would fail over every busy or briefly frozen process, and
healthy virtual machines had stalled for 211 ms.

| Question | Choice | Rejected (by reasoning) |
|---|---|---|
| Evidence | The peer's kernel acknowledges nothing, from `TCP_INFO` | Late barriers: load delays those |
| When to look | Only while a barrier has waited 40 ms | Every link every 25 ms: 12,000 system calls a second at 300 nodes |
| Start of the silence | The barrier | The last acknowledgement: it includes idle time |
| Noise | Three times the peak of the silences that ended, with a half-life of 2 minutes | The peak of barriers: one overload would slow detection for minutes |
| Offline | Two closed links and an overdue heartbeat, at 100 ms intervals | Closed links alone: two isolated nodes would accuse all others |
| A cut-off or starved leader | It resigns by its own measurements, once in 10 minutes | Standbys that count connecting nodes: those are unauthenticated |

The first stall of over 200 ms on a network that was quiet still causes a failover. Without the low retransmission timeout,
three TCP timeouts take 1.4 s, so the old timeouts apply.

## Measurements

One run each, the slowest request. With 16 nodes in namespaces at 36,000 IOPS on a quiet machine, a power loss took 328 ms and
a cut 654 ms. In mid wave with 31% steal, a power loss took 446 ms (control: 93).

With 8 nodes, three controllers and etcd, in mid wave, a debug build and a machine that was compiling:

| Fault | ms |
|---|---|
| Power loss of the leader; of an etcd member | 226; 71 |
| Power loss of the leader and a node; and of an etcd member too | 3,564; 3,731 |
| The leader at a tenth of a core; losing 10% of sent; of received packets | 34; 62; 69 |
| An etcd member at a tenth of a core; at 200 IOPS | 77; 40 |

No leader resigned in these runs: with 120 volumes a tenth of a core is enough.

## Wrong guesses

- That only required members need to count as failed links. An isolated target dropped its first member before the second link
  closed, and was then never blamed. Syncing members of a stalled volume now count, and one silent link starts probes of all.
- That the time for blame must stay 450 ms. With it a cut has no margin to 750 ms; it is 350 ms, and a wrong drop costs a resync.
