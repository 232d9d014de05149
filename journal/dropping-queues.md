# Short queues that drop packets

**Problem.** Behind a queue that drops packets instead of delaying them, volumes paused for 7 to 13 s on congested nodes, and for the whole 20 s of the test on a congested host.

**Method.** This is the rig of [the benchmarks](../docs/benchmarks.md#congestion). For the host's case, 25 hosts with 750 volumes on 12 nodes share one interface, which carries 40 of the 60 Mbit/s that they need, behind a queue of 30 ms in each direction.
Unless the benchmarks give it, each figure is one run of an unoptimized build on five cores of a machine with a load average over 100.

## The causes

| Cause | Evidence | Cure |
|---|---|---|
| Linux counts no retransmission for a segment that the machine's own queue refuses, so no window saw those drops | `ss` showed 1,785,832 bytes sent, 35,180 retransmitted and 1,516,441 acknowledged, with nothing in flight | That difference is the signal of the host's limit. Nodes do not use it |
| Connections with a running acknowledgement clock keep the queue full, and one that has timed out loses nearly every attempt | All requests of one connection completed together after 20 s, with BBR and with Reno | The client library limits the host's rate |
| BBR kept a rate of a few KB/s after the congestion | [Its note](bugs/collapsed-pacing.md) | Such a connection switches to Reno |

**Refusals as a signal for the nodes' windows gained nothing.** With 20 ms outbound on all nodes, the first run paused for 4.8 s, but later ones for 8.3, 13.8, 13.0 and 7.6 s, against 6.1 to 12 s without them. The signal was removed. As a signal for the egress window alone they gave 9.7 s.

## The host's rate

After a refusal, and if Keep Alive commands to a quarter of the nodes have recently taken 20 ms, the host lowers its rate to 70% of what it uses, at most once a second and to at least 128 KB/s.
The rate grows by 12 KB/s each second, and faster with the time since the last reduction. Lanes take turns, one command each. A window of bytes was rejected, because a stalled node would hold it.

| Signal and rule | Worst pause, s | I/O errors |
|---|---|---|
| None | 21, 21 | 3, 0 |
| 4% of the segments are lost or refused in 0.5 s, on three connections | 28 | 1 |
| 2% in 2 s | 21, 26 | 0, 1 |
| 1% on two connections | 9.8 | 0 |
| The same with the switch to Reno | 13 | 0 |
| And one reduction a second, a floor of 128 instead of 64 KB/s, and a smooth growth | 12 | 0 |
| **Any refusal, and no other loss** | 8.0 | 0 |

- **Wrong guess: that a share of lost segments is a usable signal.** A host with 60 requests a second sends too few, and the losses concentrate on the connections that are locked out. A threshold that worked would also have throttled a host to 128 KB/s for 1% of random loss on a noisy network.
- **Wrong guess: that the rate may double after 5 s without a loss.** All hosts then sent their backlogs at once, and the late reports of that burst took them far below their share.

The limit has a cost. In a separate check, pauses of about 2 s went on for 5 s after the congestion had ended, and the full rate was back within 15 s. That check gave a host 35% of the bandwidth that it needed, during drains. Its worst pauses were 5.6 to 16 s, against 14 to 16 s without the limit.

## Results

Release builds of ba3f776e and 83da346e alternated three times, with three to five AMD EPYC cores for each cluster, tmpfs, and up to 3% steal. The cells are worst pauses in seconds. No run had a failover.

| Case | Before | After |
|---|---|---|
| 24 Mbit/s behind a long queue | 3.3, 3.9, 2.9 | 3.0, 3.2, 2.9 |
| The same with a drain | 3.2, 3.4, 3.5 | 3.3, 3.1, 3.0 |
| 12 Mbit/s behind a long queue | 6.6 with one error, 6.7, 4.9 | 4.7, 4.8, 6.3 |
| 20 ms outbound | 6.1, 11.9, 8.2 | 12.2, 9.1, 9.7 |
| 50 ms each way | 10.1, 9.1, 12.6 with one error | 18.8, 6.2, 10.7 |
| 100 ms inbound on two nodes, for 15 s, in one run | 2.8 | 2.6 |
| The hosts' case | 21, 21, 27 with three errors | 12, 13, 11 |
| Its switchovers | 59, 51, 55 | 13, 0, 0 |

A build that still had the nodes' signal ran three more times:

- At 12 Mbit/s behind a long queue it paused for 5.1, 7.8 and 9.0 s. The last run had 62 failovers, which is one node's targets and probably the known first burst.
- A node lost its power during the congestion at 24 Mbit/s. Its 64 to 66 targets failed over, the worst pause was 3.6 to 4.1 s, and no request failed.
- With two nodes limited inbound for 30 s, none of the three runs had reported when it was stopped after 100 s. The benchmark reports only once every volume is healthy. One run of 83da346e with a longer timeout reported after 126 s, with a worst pause of 4.0 s and no failover or error. Its nodes had shed load in eight steps, and each step takes 20 s to be taken back.

## What stands in the way

- **Short queues on the nodes are no better than before,** and three runs cannot show whether the switch to Reno makes them worse. The busiest nodes need 55 to 68 Mbit/s and get 12. Their queue holds about 94 KB, which is less than one part of a starved write,
  and the worst queue dropped 10 to 24% of its packets. In the traces, the longest pauses were of volumes that waited for one write of 16 to 256 KiB, or behind a run of reads that completed once a second. Smaller parts [were slower](starvation.md).
- **The hosts' case is halved, and not cured.** The rates settle at 130 to 400 KB/s for each host, where an equal share is 400. A host's 30 volumes have up to four busy lanes each, and one request of 256 KiB alone takes up to 2 s of its rate, so one turn of all lanes can take 10 s.
  In one run the queues carried 85 MB each on average, against 102 without the limit.
- **A drop in a switch, or of read data on its way to the host, gives the host no signal.** The node would have to tell it, which is a change of the protocol. Linux hosts have no limit at all.
- **What is already in the sockets cannot be paced.** A simulated host with a fifth of its bandwidth and 512 requests in flight needed 35 s until its queue stopped dropping. That is the open test `short_queue_of_one_host_drops_little`.
