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

**Refusals as a signal for the nodes' windows gained nothing.** With 20 ms outbound on all nodes, the first run paused for 4.8 s, but later ones for 8.3, 13.8, 13.0 and 7.6 s, against 6.6 to 8.0 s before. As a signal for the egress window alone they gave 9.7 s.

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
