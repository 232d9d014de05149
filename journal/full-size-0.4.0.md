# Where the time goes at full size: release 0.4.0

**Question.** What do 300 nodes and 45,000 volumes do on the way to 2 million IOPS? We asked what a request costs with 299 peers, what saturates first, and where a wave's time goes. One machine cannot answer that, because its loopback has no queues and its nodes share their cores.

**Answer.** The machines mostly wait, for the slowest of each volume's three nodes. The network saturates first. The controller takes its delays for failures, and above saturation that reaction collapses the fleet. No read was wrong in the run that finished.

## Method

Commit 9608ca85 ran on 300 virtual machines with 5 AMD EPYC cores each. Each had one node (two shards, TLS, 128 MiB of cache, ext4) and one load worker. One more machine ran the controller and one etcd member. Their network is a tunnel in user space, which takes at most one core of each machine. CPU steal averaged 16%, and exceeded 40% on 15 machines. **Each figure is from one run.**

```sh
voldrain --config client.toml bench patch-cycle --layout uneven --volumes 45000 --hosts 1500 --volume-size 48GiB --working-set 24GiB \
    --iops 400000 --wave-size 10 --away 45s --warm-up 15s --keep-alive 15s --external-restart --listen ADDRESS --workers 300 --seed 2
```

Each machine sampled `/proc` and its node's metrics every second. Each also polled `get nodes` every 2 s to restart its node once it was retired, which loaded the controller. The wave's slowest node was evacuated at the start of the control.

Nothing probed round trips outside the product, so **the machines' own share of each pause is unknown**. A 5 ms timer was at most 233 ms late on any machine. On ten such machines a 1-byte round trip took 2 to 8 ms under light load, and 12 to 88 ms at saturation, with a worst of 1.3 s.

## One wave at 403,000 IOPS

The times are seconds from each phase's command, over the wave's ten machines.

| Phase | Limit, and how it is counted | Half | 90% | Last | Why the last was last |
|---|---|---|---|---|---|
| Drain of 1,298 targets | 0.1: one commit of 4 ms and five round trips of 20 ms. Pacing alone takes 1 | 3.8 | 5.4 | 6.8 | It was `drained`, and then had a target again, apparently from a failover |
| Retirement | 0.1: two commits and their round trips | 0.9 | 3.1 | 10.4 | Not established. Its own machine was quiet |
| Catch-up | About 3: 140 MB each at 50 MB/s, which the fastest reached | 3.9 | 9.4 | **85** | A slower machine, with 57% steal. It had copied two thirds of its data after 14 s. The rest may be the 60 s wait for a member that does not keep up |
| Their sum | **About 3** | 8.6 | 18 | **102** | |

| Requests | Limit | Wave | Control |
|---|---|---|---|
| Read p50; write p50 | Two round trips: 4 to 16 ms | 19; 23 ms | 19; 23 ms |
| Read p99; write p99 | | 15; 13 s | 50; 43 s |
| Pause of the median bystander, by phase | | 74 to 223 ms | 56 to 171 ms |
| Pause of the worst 1% of bystanders | | 1.8 to 2.6 s | 1.1 to 2.9 s |
| **Worst pause** | | **28.4 s, with 64 I/O errors in the whole run** | 19.7 s |

The p99 is the backlog of a few hot volumes, whose rate needs more than a depth of 64 at this latency. The worst pause was on a volume with one replica in the wave and another on a machine whose tunnel was saturated. Most of the control's 20 longest pauses are on volumes that seem to share one slow load machine.

| Of a machine's 5 cores, mean over the wave | Cores |
|---|---|
| Computing: the node | 0.59, or 435 µs a request |
| Computing: the load worker | 0.14 |
| Sending: the tunnel, without its kernel work | 0.54 |
| Other work, mostly in the kernel | About 0.7 |
| Stolen | 0.82 |
| Idle | 2.2 |

The median disk was 32% busy, and a write to it took 0.15 ms. In the median target a read took 24 ms and a write 30 ms, so **about 99% of a request's time there is a wait for the network and its peers**. An idle node uses 0.04 cores. A machine has about 3,400 TCP connections.

No fault was injected, yet the wave and its control had **5,731 failovers, 110 degraded-node verdicts, 4,390 silent-path reports and 5 restores**. Failed links caused 99 of the verdicts. A failover took 0.5 s to activate at the median, and 3.1 s at p99. About 2,000 volumes were degraded whenever that was checked after the wave.

## 2 million IOPS offered: collapse

This run used the same fleet, without 19 cordoned machines that had had repeated verdicts.

| Measure | Result |
|---|---|
| Completed | 790,000 to 920,000 IOPS. The median tunnel was 88% busy, and the median node used 0.86 cores |
| A read and a write in the median target | 0.56 and 0.87 s |
| Nodes excluded | 115 to 136 of 300, nearly all because their replication links failed with two nodes |
| Failovers | 87,000 in 55 s |
| Volumes | 700 to 1,900 unavailable, and up to 12,600 degraded |
| The drain | Not finished after 67 s, when the run was stopped. It had started at least 537 rebuilds. No data was compared |

The controller condemned a node for any two failed links of its 299, and a link failed after one silent second. Each verdict added failovers, deltas and catch-ups to the network that had caused it.

## What wasted the runs

The two runs took 590 core-hours, of which about a third measured nothing.

- The benchmark named each replica's node, so one degraded node failed the creation. Five attempts ended that way, and one because a single host missed one node for 30 s.
- Creation took 16 s, connecting 42 s, the prefill 74 s, and the read-back 211 s, with three volumes left at depth 1.
- The benchmark reported only at its end, after its open-loop backlog had drained, so an interrupted run reported nothing.
- Four cores a machine would have sufficed. Two nodes on one machine would not: on ten machines each tunnel saturated at about 11,000 IOPS. Busy loops that keep the cores awake did not reduce the steal.

## The same commit on one machine

Each row is three runs on 32 AMD EPYC cores and tmpfs.

| `bench patch-cycle --nodes 30 --layout uneven --dir /dev/shm --closed-ports` | Worst pause | Write p50 | Machine's CPU |
|---|---|---|---|
| `--iops 60000 --away 15s --seed 77`, with 9 to 21% steal | 90, 137, 206 ms (control: 41, 97, 114) | 1.7 to 4.9 ms | 54 to 60% |
| `--mix small --iops 200000 --away 10s --seed 78 --no-control`, with 1 to 2% steal | 41, 51, 57 ms | 4.6 to 6.0 ms | 89% |

The second row is the design rate for each node, with 29 peers. With `--iops 400000`, one run on 32 Xeon cores completed 267,000 IOPS and made 903 failovers without a fault.

## What follows from it

The machines wait, so the remedy is in how they coordinate: congestion must not change membership, and a request must not wait for its slowest member. Each request must also cost fewer packets and less CPU, because the network's packet rate was the ceiling.
