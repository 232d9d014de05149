# One egress window for a node

**Problem.** On 300 machines, queues exceeded the fixed timeouts, and each failover added traffic. One machine shows the same when each of 24 nodes may
send 12 Mbit/s behind a queue of 1 s, under a load that needs 24: 4,409 failovers, 613 I/O errors, a pause of 32 s and 51% goodput. The windows of the
links bound one link each. With 299 links, and with read data outside any window, nothing bounded the queue that heartbeats share.

**Method.** [The benchmarks](../docs/benchmarks.md#congestion) describe the rig. Each row is one run on four AMD EPYC cores and tmpfs, of a machine that
was compiling (load average 80 to 150). Steal was not recorded. Pauses vary by 2 s between runs, so only large differences count.

## Each cure alone

At 12 Mbit/s, with temporary switches in one build. The client's pushback was on in all but the first row.

| Cure | Failovers | Deltas | I/O errors | Pause, s | Goodput, % |
|---|---|---|---|---|---|
| None (0.4.0) | 4,409 | Not recorded | 613 | 32 | 51 |
| The window | 63 | 0 | 0 | 7.1 | 85 |
| Timeouts that follow the round trip | 63 | 0 | 1 | 26.8 | 92 |
| [The controller's rule](bounded-reactions.md) | 1,345 | 649 | 149 | 31.1 | 69 |
| All three | 0 | 0 | 0 | 9.2 | 86 |

The window bounds the pause, the timeouts keep the goodput, and the rule removes the last node's 63 failovers. The rule alone bounds little, because a volume
whose target has given up does not wait for the budget.

## The clock

Hosts do not acknowledge read data, so the window needs another way to learn what has left.

| Option | Verdict |
|---|---|
| Poll each socket's backlog with `SIOCOUTQ`, as a prototype did | A system call for each of 3,400 connections that has sent. A stalled peer holds part of the window unless a heuristic removes it, and the simulator cannot run it |
| A rate limit that follows the delay | Without a clock it keeps sending while the queue grows |
| **The reply to any barrier confirms all that was sent before it** | No system call and no new message. The fastest peer moves the clock, so a stalled one holds nothing. It limits only a queue that is really shared |

A read is charged when it starts. Under congestion its barrier has been answered by then, so its data follows after one disk latency. Each shard has its own clock and an equal share,
and may use what the others leave. Shards share three things: their bytes in flight, the size, and a lock that nobody waits for.

## Steps and wrong guesses

| Step, each on top of the last | Errors | Pause, s | Goodput, % | Median queue, ms |
|---|---|---|---|---|
| Target 50 ms; bytes expire after twice the delay | 103, 117 | 30, 28 | 92 | 250 |
| Expired bytes still give a sample | 69 | 10.8 | 90 | 110 |
| Expiry after 1 s; a limit for each link; pushback in the client | 0 | 9.5, 10.6 | 86 | 50 |
| Target 100 ms; a turn of a 32nd of the size | 0 | 6.8 | 93 | 60 |
| Target 80 ms; the busy links share the limit | 0 | 8.1 | 90 | 60 |
| Overtaking for 1 s instead of 1.5; twice the links' floor; the limit ends when quiet | 0 | 9.2 | 86 | 60 |

- **That a window needs no samples once its bytes have expired.** When the delay jumped above the expiry, no reply found a transmission, the size grew with time, and the queue reached 1 s.
- **That the shared queue holds the backlog.** Linux lets a socket have about two packets in the queueing discipline. `ss` showed 2 segments unacknowledged beside 200 KB unsent, so a link carried
  about 180 KB/s whatever its congestion window. Barriers on idle links overtake that backlog. The links therefore need a limit of their own, and a write of 256 KiB takes seconds, which is the longest pause.
- **That a false alarm is cheap.** On 32 cores at 76% load, the slowest request before any fault took 0.2 to 2.9 s, where 0.4.0 had 40 to 120 ms in earlier runs. The likely cause: one late barrier set the smallest
  size, and only time lifted it. The limit now ends after 30 ms of prompt replies.
- **That one late sample at the smallest size proves a foreign queue.** Data that had waited in sockets produced such samples, and the target ratcheted to 280 ms. The proof now takes 1.5 s.

## Pushback

A node returns a command after 9.5 s, and Linux restarts its timeout with the retry. Two waits had no such bound:

- Read data in a connection's transmit queue. It is now withdrawn after 5 to 10 s.
- The client library counted `io_timeout` from the submission, and a returned command lost its turn on the node. A limit of 60 s gave the prototype 3,139 errors. It now gives none, with a pause of 9.8 s.

A command that waits in the host's own socket is beyond the node's reach.

## Handshakes

45,000 volumes on 60 TLS nodes and two cores failed at 2,000 volumes, with over 170 nodes declared offline. A prototype needed both P-256 keys and a limit of two concurrent handshakes, and took 111 s.
A limit on concurrency lets two dead peers block every link for 5 s. So starts are paced by the lateness of the thread's timers instead. With both changes, all volumes were healthy within 50 s, no node
was offline, and `status` took at most 0.1 s. Their separate gains were not measured again.

## Open

With a queue of 20 ms the window hardly engages, because no barrier is late and packets are dropped instead. That run had no failover, no error and 93% goodput, but one link stalled for 24 s.
The window needed the sender's drops as a second signal.

Inbound overflow has the same effect. On 20 virtual machines limited to 300 Mbit/s each way, with 200,000 IOPS offered and 50,000 carried, one run had no failover, verdict or error, but a pause of 23 s. 0.4.0 had 2,375 failovers and 8,099 errors.
TCP had backed off to timeouts of 6.9 s, and two thirds of the sockets with three or more timeouts led to two receivers. A sender's fastest barrier goes elsewhere, so its window sees nothing. [The pilot](congestion-pilot.md) has the runs. [A window for each link](link-congestion.md) has since replaced the design below.

### A design for the inbound limit, not built

Only the receiver sees the sum, and it already has the three levers.

1. **Signal.** Its own barriers come back through its inbound queue, so the same fastest reply measures it. To tell the directions apart, it compares the bytes that arrived in that round trip with those that it sent. A queue that drops gives
   no delay, so out-of-order segments (`tcpi_rcv_ooopack`) from several senders count as a late sample too. The same rule with the sender's own drops would close the case of short queues.
2. **Size.** A second `WindowSizer`, fed with the received bytes, gives the node's inbound window.
3. **Links.** `Grants` divides that window among the active links, instead of the memory. Today each link has 512 KiB without asking and at least 64 KiB, which is 19 to 150 MiB for 299 peers. Both must be able to fall to one block, and the grant must go to
   inactive links too. Senders of 0.4.0 raise a grant to 64 KiB.
4. **Hosts and copies.** R2Ts and scan requests take room in the same window. Data in a command capsule cannot be held back, so the node would return such writes, as it does without memory.
5. **Backoff.** A link whose retransmission timeout has grown to many times the peak round trip of the others should be reconnected, which resets the backoff.

**A limit on packets** needs a cost for each message, because a barrier of 100 bytes costs as much there as 4 KiB. The window counts only data, and reads ask for their barriers when they arrive, outside it. So charge each message a fixed cost,
and while the window has a size, send barriers and commits once in a fraction of the target delay for each link. Messages then share packets just when that helps.

## Cost without congestion

Eight nodes on four cores and tmpfs, with up to 3% steal and other work on the machine. At 14,000 IOPS, the slowest write took 46 and 57 ms, against 50 and 44 ms for 0.4.0 in alternating runs. At 5,000 IOPS, the slowest request and that of the control were:

| Fault | Goal, ms | Run 1 | Run 2 |
|---|---|---|---|
| `power-loss` | 400 | 372 (8) | **533** (168) |
| `send-loss` | 250 | 105 (8) | 183 (204) |
| `node-cut` | 750 | **756** (123) | 613 (52) |
| `host-cut` | 1,200 | 762 (51) | 740 (26) |

The runs on 32 cores that showed the false alarms were not repeated.

## The rules of release 0.5.0

### A congested network

Heartbeats and barriers share a node's network queue with its data. So all its shards share one **egress window** for
entries, read data and copies. The window is unlimited until the fastest reply to a barrier takes 50 ms. It then holds what
the network delivers in 80 ms, and at least 64 KiB, and the backlog waits in the queues of the busy volumes. A shortage of CPU
has the same effect. A delay that a smaller window does not remove within 1.5 s, as behind another program's traffic, is added to the 80 ms.

While the window is full, volumes are served by their recent usage, least first, and one that has waited 1 s goes ahead, or sooner if it has over 8 requests queued. Copies get a quarter of the bytes.
The limit ends after 30 ms of prompt replies, or on an idle node within 6 s. `voldrain status` names the nodes whose window is full.

A queue that is shorter than 80 ms drops packets instead. When the links to a tenth of a node's peers, and at least two, lose segments or fall silent within 0.5 s, the node
lowers the 80 ms by a quarter, down to 30 ms. Half of the reduction is gone after 5 s.

Many senders can overflow the **inbound** queue of one node, so each link also has a **congestion window**. It is unlimited until the link shows congestion twice within 1 s:
a lost segment, or barriers that have all been over 150 ms late for 0.5 s. Each such signal halves it, down to 16 KiB for a delay and to 8 KiB in four round trips for a loss, and writes are then sent in parts of 8 KiB.
It doubles in each round trip while entries take under 20 ms, and 2 s after the last signal.

From Linux 6.15, voldrain's sockets back off to a retransmission timeout of at most 1 s. Linux then closes a connection whose data has been unacknowledged for 14 s.
Behind a queue of over a third of a second, that limit is three to six times the connection's round trip, up to 16 s.

Congestion causes no failover. The benchmarks give the throughput and the pauses.

### A commit log on a busy volume

A write of up to 64 KiB that continues an acknowledged write, or rewrites its last 8 KiB, is taken for a **commit**. It goes ahead of the volume's queued writes that it does not overlap, and is a light request. From the eighth consecutive commit of a log, the windows also keep their queues short for it.
So a database's log can share a volume with its data. Up to four logs are followed, and their writes must be whole blocks of 4 KiB. The client library gives them a queue of their own.
Linux does not, so there a commit still waits for a free entry if the application fills the host's queue.
