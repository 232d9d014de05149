# Where a volume starved on a saturated node

**Problem.** On [300 machines](full-size-first-run.md), volumes waited for the pushback's 9.5 s several times in a row beside one slow machine, whose round trips were 86 ms, and hosts got I/O errors after 30 s.
On one machine, [the congestion benchmark](../docs/benchmarks.md#congestion) paused for 16 to 29 s at 12 Mbit/s since demotion was on by default, against 6 to 10 s before.

**Answer.** No queue was unfair. Three rules made one write take longer than its timeout, and the retry then began again. With them gone, the same benchmark pauses for about 5 s.

**Method.** Unless a table says otherwise, each figure is one run of an unoptimized build on five cores of a machine with a load average of 60 to 100, on tmpfs. The causes came from two traces:
the hosts' history, which shows what a volume completed during its pause, and a temporary log of each entry that a target sent and of the window that refused the next.

## The causes

| Cause | Evidence | Cure |
|---|---|---|
| A late barrier demotes a member for reads. Its entries were then sent last, after the whole queue had gone to the other member, and each part of 8 KiB took a turn of its own | 12 s between two writes in a test with a latency of 0.3 s, against 0.9 s without demotion | A demoted member that does not lag is treated like any other. One that lags gets its entries first |
| A write that had been sent was returned after 9.5 s. Its retry was the oldest again, and as late | On the busiest node, writes of 256 KiB seemed to be 4% of those sent, and are 1% of the workload | A started write gets 5 s more. That replaced the estimate of whether a write would still finish |
| A starved write obeyed the link's congestion window, which losses take to 2 KiB, and was not starved at all while another volume's large write was in flight | Waits of 4 to 6 s that alternated between two links and the egress window | It is limited only by the receiver's grant, in parts of 256 KiB. So it needs room in one window that others contend for, and not in three at once |
| The same bypass was missing for entries that are sent again after a demotion or a reconnection | One write in parts of 8 KiB, one in each round trip, for 14 s | One rule for both paths |
| On a saturated node, one large entry of another volume looked like a stall. The volume then acknowledged its whole queue early, and repaid that with a third more | Bursts of 15 writes, followed by seconds without one | No lag grows while the egress window has been full for 1 s |
| Reads that fill the application's 64 entries hold its writes. At one read a second, a run of 15 reads is a pause of 15 s | Pauses of writes in which none was outstanding | A deep queue is overtaken for a shorter time |

Two further rules were added by reasoning, and no run isolates them. A wait keeps its age when its requests are returned, so a round of over 9.5 s would still serve everyone.
Delay without loss leaves 16 KiB to a link and 8 KiB to a waiting flow, because a delay that varies and that the window does not cause takes either window to its minimum.

| Step at 12 Mbit/s, each on top of the last | Worst pause, s | I/O errors |
|---|---|---|
| cb455f0f | 29 | 4 |
| The demoted member first, a starved write in one part, and 1 KiB for each waiting flow | 18, 14 | 1, 1 |
| 16 KiB for each waiting flow | 13, 19, 15 | 0, 0, 1 |
| The same without demotion | 7.2 | 0 |
| All rules of the table above but the fourth and the last, and 4 KiB for each waiting flow | 8.0 | 0 |
| And the last | 5.2 | 1, beside a failover for a first burst |

With two of 12 nodes limited to half of their load each way, behind queues of 50 ms, the pause was 9.9 s while a demoted member's whole backlog counted as starved, 6.9 and 14.4 s with only its first write's entries, and 5.1 s with the rule for resends.

## A congested host

On 60 machines, every long pause that remained was of a volume whose host ran on the slow machine. Its queue held up to 6 s. The hosts reported healthy nodes as silent, abandoned their associations, and reconnected through that queue.

| Option | Verdict |
|---|---|
| One window of bytes for the host | Not built. A stalled node would hold it, unless Keep Alive commands were its clock as barriers are a node's |
| A rate that follows lost segments | Not built. Random loss would throttle the host, and most retransmissions on noisy machines are spurious |
| **A limit on the commands of each lane, which follows the Keep Alive round trips of a quarter of the nodes** | Chosen. Every lane keeps one command, so it is fair and couples no volumes |

The same round trips extend the host's timeouts. `ss` also showed a timeout of 1 s on connections with round trips of 3 s: [the limit on the backoff](link-congestion.md) made each of them repeat a segment every second. That limit now follows the round trip.

| Hosts that share one interface, limited each way for 20 s | Before | After |
|---|---|---|
| 150 volumes, 30 Mbit/s, a queue of 4 s | 10.9 s, 9 silent paths, 28 switchovers | 4.6 s, and no event |
| 750 volumes, the same | 22 s | 23 s with two errors, and 30 s with one |
| 750 volumes, 40 Mbit/s, a queue of 30 ms | 21 s | 22 s |

In the second row, one command for each lane is already more than the queue holds. Two of its errors were reads after the limit had ended, probably on connections whose BBR estimate had fallen to 170 kbit/s and that the shorter timeouts would have replaced.
In the third, the queue drops a fifth of the packets and still passes the small Keep Alive commands, so the host sees no congestion. Linux hosts have none of these rules. [A later entry](dropping-queues.md) adds a rate limit for that case.

## What remains

[The benchmarks](../docs/benchmarks.md#congestion) have the figures of the final code. The table above is of builds in between, and the host's first row predates a slower growth of its limit.

- **A first burst still passes for a power loss**, as it did in 3 of 19 runs of all these builds at 12 Mbit/s with a long queue. The node's first feedback comes after the 200 ms in which its peers close their links. The two peers that receive its write know that it runs, and would have to tell the controller.
- **Light requests leave a neighbour's bulk writes 16 to 21% of their rate** on a disk whose commit takes 2 ms. Beside light requests a window may fall to 64 KiB, and 85% of 340 MB/s need about 600 KiB in flight at that latency. A light write shares the link and the log's frames with those bytes, so [a larger window](link-congestion.md#commit-logs-and-bulk-writes) has to be weighed against its p99. A separate link and log for light writes would avoid that. [A later entry](bulk-writes.md) has the larger window.
- **Three clusters on five cores** were short of CPU and bandwidth at once, and their goodput fell to 58%. The hosts' new limit may have engaged there, because Keep Alive commands were late everywhere. That was not isolated.
- **The fault benchmark's goals were not confirmed on this code.** Eight nodes ran on five cores that were 85 to 99% busy with other work, with up to 11% steal. The slowest request and the control's were 533 (143) and 757 (245) ms for `power-loss`, whose failovers began after 0.30 to 0.33 s,
  405 (279) for `send-loss`, 363 (168) for `node-cut` and 767 (61) for `host-cut`. The goals are 400, 250, 750 and 1,200 ms.

## Wrong guesses

- **That the scheduler's order was unfair.** It served each backlogged flow once in 1.1 s, which was the node's capacity less what the retries wasted.
- **That the simulator would show it.** With 24 peers, limits on bytes and packets and a varying delay, the old code paused for 2 to 5 s there, because those tests have no demotion and no write outlasts its timeout. They remain as a bound relative to the fair share.
- **That more in flight always helps.** Linux gives each socket about two packets of the interface's queue, so a longer queue slows a large write in proportion. Hence 8 KiB for a waiting flow and not 16.
