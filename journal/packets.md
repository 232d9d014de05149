# Packets for each request

**Problem.** On 300 machines, the network ran out of packets at 900,000 of 2 million IOPS. A request is six messages, and took 7.1 packets with 299 peers. The goal was 6, and fewer on a saturated network.

**Answer.** Behind a limit on packets, a request now takes 2.7 to 4.0, and the same network carries about twice the load. Without a queue it still takes about 7, and 7.4 to 8.9 [on 300 machines](#the-count-on-300-machines) at a fifth of the design load. The benchmark's reports of 13 counted the wrong interface.

## A scale model

Whether messages can share a packet depends on the rate of each connection, and not on the number of nodes. So `N` nodes with two shards have the links of the full fleet if they get 22 IOPS and 0.5 volumes for each ordered pair. Each volume then has the design load, and nearly a host connection of its own.

```sh
unshare --net bash    # then: ip link set lo up
voldrain bench patch-cycle --scenario soak --nodes 16 --shards 2 --volumes 120 --hosts 100 --layout uneven --mix small --probes 0 \
    --iops 5350 --keep-alive 15s --warm-up 6s --duration 8s --no-control --seed 2 --dir /dev/shm
# During the warm-up. Each packet counts as about 42,000 bytes. The queue is behind the sender's socket, as in a tunnel.
ip link add q type ifb; ip link set q up mtu 65536; tc qdisc add dev lo ingress
tc filter add dev lo parent ffff: u32 match u32 0 0 action mirred egress redirect dev q
tc qdisc add dev q root stab overhead 40000 tbf rate $((PACKETS_PER_SECOND * 42000 * 8))bit burst 2mb latency 900ms
```

22,000 packets a second are 4.1 for each offered request. That is the ratio of the virtual machines, whose tunnels carried about 30,000 a second. All figures below are from single runs on tmpfs and four Xeon cores, which other work kept 40 to 99% busy. Steal was 0 to 8% where it was read.

## Where the packets come from

`tcpdump` on release 0.4.0, with 20 nodes and no limit. A segment counts under its first message.

| Packets a request | At the links' rate of 2 million IOPS | At that of 400,000 |
|---|---|---|
| Host: commands and responses | 1.55 | 1.90 |
| Host: pure ACKs | 0.52 | 0.82 |
| Links: barriers and their replies | 2.14 | 2.92 |
| Links: writes and their replies | 1.04 | 1.19 |
| Links: pure ACKs from the target | 0.75 | 1.46 |
| Links: pure ACKs from the replica | 0.15 | 0.46 |
| Commit notices | Under 0.005 | 0.04 |
| Retransmissions | 0.01 | 0.06 |
| Store positions and other tagged messages, Keep Alive, control streams | 0.13 | 0.62 |
| Sum | 6.3 | 9.5 |

The busy processors batched some messages in the first column. The same load took 7.2 packets in a quieter run. The last kind is sent by each node whatever its load, so it is 15 times smaller in the real fleet, with most of the replicas' ACKs. Heartbeats, probes and commit notices therefore do not matter. **The whole excess is the ACK of each reply**, which is due after 4 to 8 ms, because Linux bounds the delay of an ACK by [the low minimum RTO](lost-packets.md).

## The floor

A model gave each connection Poisson arrivals at the benchmark's skewed rates, and counted two packets for each exchange and one for each ACK that finds no message.

| Packets a request at 2 million IOPS | ACK after 6 ms | After 40 ms | Send interval of 5 ms; with ACKs after 40 ms | Of 20 ms; the same |
|---|---|---|---|---|
| A link for each pair of shards, as today | 7.05 | 6.25 | 4.7; 4.0 | 3.1; 2.3 |
| One for each pair of nodes, used in both directions | 6.88 | 6.18 | 4.1; 3.5 | 2.6; 1.9 |

| Option | Verdict |
|---|---|
| One link for each pair of nodes | Not built. It was the expected cure, but gains 2 to 16%: most requests belong to a few busy volumes, whose links are dense already. It would add a hop between shards, put replies behind the other direction's data, and make one connection the limit of a small cluster |
| ACKs after 40 ms at all times | Not built. It gives 6.25, and every lost packet then costs 50 ms instead of 8 |
| Barriers over UDP | Not built. It saves at most the ACKs of reads, 1.4 packets, and needs its own authentication and ordering with revocations |
| Fewer confirmations for a read | Not built. Without a clock each read needs a round trip that begins after it, and [every member must answer](shard-threads.md#many-peers). So reads can only share a barrier by waiting for one, which is the next row |
| **A send interval that equals the queueing delay** | Chosen. It needs no change of the protocol, and costs nothing without a queue |

## Each part alone

Temporary switches in one build, at 22,000 packets a second. A rate above 5,350 includes the backlog of the warm-up.

| Held for the queueing delay, up to 16 ms | Longer ACK delay | IOPS | Packets | Read p50, ms | Worst pause, ms |
|---|---|---|---|---|---|
| Nothing | No | 3,101 | 7.26 | 745 | 1,134 |
| Links' requests | Yes | 5,540 | 3.97 | 125 | 223 |
| And responses to hosts | Yes | 5,728 | 3.85 | 55 | 143 |
| And the client's commands | Yes | 6,691 | 3.28 | 24 | 49 |
| The same | No | 4,608 | 4.79 | 750 | 1,049 |
| The same, for half of the median delay | Yes | 5,478 | 4.04 | 39 | 56 |

The third row is the nearest to Linux hosts, which hold no commands. The last row but one shows that holding is not enough: the ACK leaves before the held message that could carry it.

## The result

| Limit, packets a second | Before: IOPS; packets; worst pause | After |
|---|---|---|
| None | 5,361; 7.2; 23 ms | 5,380; 6.8; 9 ms |
| 32,000 | Not run | 5,381; 6.0; 30 ms |
| 22,000, three runs | 2,517 to 3,389; 6.6 to 9.0; 951 to 1,134 ms | 5,564 to 5,969; 3.7 to 4.0; 57 to 76 ms |
| 22,000 with `--mix applications` | 2,704; 8.0; 1,588 ms | 5,105; 4.0; 109 ms |
| 14,000 | 634; 22.7; 6,778 ms, with 5 failovers | 5,066; 2.7; 1,059 ms |

All but the last row and one run of the third had a longest interval of 32 ms. When the limit starts at once under the full load, the worst pause is still 1.2 s at 22,000 and 4 s at 14,000, before the measured period. Its cause was not found. A later build, with demotion and a congestion window for each link, had 0.14 and 0.23 s at that onset, and then 5,400 IOPS, 4.1 packets and pauses of 68 and 74 ms.

## Wrong guesses

- **That 32 ms is a long enough interval.** At 14,000 packets a second that build completed 1,849 IOPS with 9 failovers, because the queue grew far beyond it. The limit is now 128 ms, and the estimate jumps to a delay that has stood for three steps.
- **That linear timeouts are harmless.** An idle socket's RTO predates the queue, so it sends its next segment up to seven times. Without them, the old build sent 7.8 packets a request instead of 22.7 at the lowest limit. A socket now drops them while it is paced. Dropping them altogether gained nothing more.
- **That a small cluster would show the gain.** The question for real machines was whether the interval raises the carried rate, and what it costs below that. Twelve nodes on 4 AMD EPYC cores with 176 links each ran the applications' mix for 8 s, with 5 to 17% steal. Their processors were the limit, and batched as much as the interval does:

| Offered IOPS | Off: packets; read p50, ms | Half of the median delay | All of it, with replies |
|---|---|---|---|
| 22,000 | 8.4; 14 | 8.3; 16 | No report |
| 52,000 | 6.0; 25 | 5.2; 28 | 5.6; 21 |
| 82,000 | 3.7; 51 | 3.8; 43 | 3.4; 45 |

The differences in latency follow the steal of each run. Runs with and without the interval excluded a node for a late disk.

## Sparse links with a real round trip

At 400,000 IOPS, the benchmark reported 12.7 packets a request on 300 machines, and 9.7 to 10.4 on 60 machines with the same load for each. [Those counts are too high](#the-count-on-300-machines). These are the totals of `ss -ti` on one of the 60, which was short of CPU:

| Its sockets | Data segments | Pure ACKs | Retransmissions, all spurious |
|---|---|---|---|
| Its hosts' connections | 35,643 | 34,865 | 1,598 |
| Connections from hosts | 27,273 | 24,823 | 1,645 |
| Links from its targets | 22,627 | 18,902 | 828 |
| Links to its replicas | 40,393 | 28,924 | 912 |

So 45% of its packets were pure ACKs, and each of a request's three exchanges took nearly four packets. A link of the full fleet has a message every 220 ms on average, and Linux delays an ACK for 40 ms at most. **TCP therefore needs up to 9 packets for a request on idle connections, and 12 if the replies take over 40 ms.**

The scale model ran at those links' rate (`--iops 1070 --mix applications`), behind a TAP device that delayed each packet by 1 ms and an exponential 2 ms, and stalled 3% of the time. That gave the fleet's median round trip of 7 ms. Each column is one run of a debug build with temporary switches, on four busy Xeon cores.

| Packets a request | Before | `TCP_QUICKACK` cleared after each send | Minimum RTO of 24 intervals instead of 6 | Both |
|---|---|---|---|---|
| Host: messages | 1.74 | 1.83 | 1.81 | 1.71 |
| Host: pure ACKs | 0.82 | 0.79 | 0.77 | 0.62 |
| Links: barriers and their replies | 2.23 | 2.28 | 2.32 | 2.18 |
| Links: writes and their replies | 1.16 | 1.18 | 1.25 | 1.19 |
| Links: pure ACKs | 1.74 | 1.63 | 1.65 | 1.37 |
| Commit notices | 0.04 | 0.04 | 0.04 | 0.04 |
| Retransmissions | 0.15 | 0.14 | 0.19 | 0.22 |
| Store positions and control streams, 15 times as many as in the fleet | 1.07 | 1.06 | 1.07 | 1.01 |
| Sum | 8.94 | 8.98 | 9.09 | **8.33** |
| Read p50, ms | 17.9 | 17.7 | 17.2 | 20.7 |

Neither gains alone. Linux leaves its interactive mode when a delayed ACK expires, and then acknowledges at once whatever the minimum RTO is. The release has both, with 16 intervals, so that three timeouts still fit into the 200 ms of a silent link at a queueing delay of 1 ms.

**Probes of all links.** A silent link made its shard probe every link, at most once a second. Among 299 peers some link is silent most of the time, which would be about 1.5 packets a request, and most of the difference between 60 and 300 machines. A shard now skips that while eight other links answer. This is counted, not measured.

| Option | Saves, of 10 | Verdict |
|---|---|---|
| One follower confirms a read | 2.2, counted | Rejected. The target and that follower can then answer reads while cut off from all others, so a new epoch must fence one of the two. After the crash of both, the third replica could no longer resume, as it does today. Without a clock, each member that may resume alone must confirm each read |
| The same only under a demotion's grant | 2.2 while granted | Rejected. A saturated fleet would have that exposure all the time, and no grant left for a stall |
| A barrier that travels from one follower to the next | None | Three messages on three connections need six packets, like two exchanges, and take longer |
| Barriers as datagrams that carry the link's byte offset | About 1.9, counted | Not built. It needs a second port, keys and a fallback, and gains nothing at 2 million IOPS, where ACKs already share packets |
| No separate commit notices, fewer heartbeats or store positions | Under 0.2 together | Not worth a change |

## The count on 300 machines

With all of the above, the benchmark still reported 13.2 to 13.8 packets a request on 150 and 300 machines. The scale model did not reproduce that. Each column is one run of the release build with the applications' mix, on five busy Xeon cores.

| Packets a request in the scale model | Round trip of 5.4 ms, tmpfs | 2.7 ms, disk | 3.3 ms with little jitter, disk |
|---|---|---|---|
| Commands, barriers, writes and their replies | 5.22 | 5.63 | 5.93 |
| Pure ACKs of replies | 1.23 | 1.62 | 1.96 |
| Pure ACKs of requests, of which about 0.4 belong to the last row | 0.91 | 0.96 | 1.04 |
| Retransmissions | 0.15 | 0.21 | 0.19 |
| Commit notices | 0.05 | 0.04 | 0.04 |
| Heartbeats, store positions and Keep Alive, which follow the time and not the load | 1.12 | 0.98 | 0.97 |
| Sum | 8.7 | 9.4 | 10.1 |

**The benchmark counted loopback.** It took the interface with the most packets. These machines' tunnel relays inbound traffic over loopback, where each packet also gets an ACK. One of the 300 machines recorded its counters every 10 s:

| That machine, packets a second | Loopback | The cluster's interface | Ratio | Packets a request: reported; divided by the ratio |
|---|---|---|---|---|
| Four runs at 400,000 IOPS | 14,155 to 17,870 | 7,839 to 10,226 | 1.75 to 1.83 | 13.2 to 13.8; **about 7.4** |
| 1.66 million IOPS completed | 29,962 | 19,368 | 1.55 | 5.0; **about 3.2** |

The last column applies one machine's ratio to the mean of all, so it is an estimate. The earlier reports from several machines have the same error, including their limit of about 30,000 packets a second. The benchmark now leaves loopback out on several machines.

The same machine's sockets give a second count, from `ss -ti` at both ends of 10 s at 400,000 IOPS. It had less than the mean load, so its connections were sparser.

| Packets for each exchange | Requests | Replies | Pure ACKs of replies | Of requests | Retransmitted requests | Sum |
|---|---|---|---|---|---|---|
| Its hosts' commands | 1.11 | 1 | 0.61 | 0.34 | 0.01 | 3.06 |
| Its targets' links, two for each request | 1.04 | 1 | 0.71 | 0.16 | 0.02 | 2.92 |
| A request | 3.2 | 3 | 2.0 | 0.6 | 0.05 | **8.9** |

**Nothing more was removed.** Two of the three excess packets acknowledge a reply on a connection that then stays idle, which TCP requires after 40 ms at most. A longer ACK delay at all times would save the 0.6 ACKs of requests and a part of the others, and would make each lost packet cost 50 ms. It would gain only at light load, where packets are not the limit.

## Not covered

Before Linux 6.15 the routes of `peer-routes` and of the host agent set `quickack` and a fixed minimum RTO, so each message has an ACK of its own (reasoned). Messages still share packets there.

## The rules of release 0.5.0

A request is six messages, and on an idle link each reply also needs a packet for its acknowledgement. While the network or the processors
have a standing queue, small messages share packets instead. A connection then sends one small packet in each **send interval**, which equals
the queueing delay, from 1 to 128 ms. So a message is held no longer than it waits in that queue anyway, and the first one after a pause is not held.

| Connection | The queueing delay is | Never held |
|---|---|---|
| A target's requests on a link | What three quarters of the shard's barriers exceed, above their link's shortest round trip. Half of the link's own delay applies if that is more | Replies |
| Responses to a host | The same, for the shard | The response to the connection's last command |
| Commands of the client library | TCP's round-trip time above its minimum, less 8 ms | A command on a connection that awaits no response |

Output of 64 KiB is sent at once, and a shard whose sends average over 32 KiB holds nothing. From Linux 6.15, a socket's minimum
retransmission timeout also rises to 16 intervals, and 56 ms at most, so that acknowledgements wait for the next message.
A lost packet and a silent link then take that much longer to notice. `voldrain_node_held_sends_total` counts the held sends.
