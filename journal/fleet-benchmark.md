# A benchmark for 300 machines

**Problem.** The first two runs on 300 machines took 590 core-hours, and a third of that measured nothing. Six attempts failed in the set-up, because one node was degraded or one host lacked one node. The set-up and the read-back took 343 s. The run that collapsed was interrupted and reported nothing. No pause could be attributed, because nothing probed the machines outside voldrain.

## Decisions

| Need | Chosen | Rejected, and why |
|---|---|---|
| Start beside a degraded node | Each request of 2,000 volumes first lists the usable nodes, and replaces the others. A refusal excludes the node that it names | Leaving all placement to the controller loses the hard case of two and three replicas in a wave. It exists as `--layout automatic` |
| A short read-back | The largest volume goes first, with up to 96 requests, in a window of 16 to 512 that grows until requests queue | Depth 16 for a whole worker is 640 requests a second at 25 ms. A fixed deep window would overload one machine's nodes in the prefill |
| A bounded backlog | A request that is 5 s late is dropped, and stays due in its kind's pause until the next completion | Skipping the schedule forward hides the pause of reads that wait behind 64 stuck writes. A closed loop hides every stall |
| Restarts | The benchmark tells the node's worker, which runs the stop or start command from its own command line | 300 machines that poll `get nodes` load the controller. Commands sent over the unauthenticated connection would make each worker a remote shell |
| A machine's network delay | The first reply to two datagrams, which go to all peers in turn | One fixed peer cannot tell whose delay it is. All pairs in each tick would be 3.6 million datagrams a second |
| The culprit of a pause | A machine, if one stall of the volume's machines covers half of the pause | The sum of stalls would blame the machines for every pause on a fleet with steal |
| The limit of a catch-up | The mean bytes at the better of the fastest node's rate and the prefill's | The fastest node alone was the first version. When all nodes are slow, or the wave has one, the limit then equals the result: 7.51 s for 7.51 s |

## The pilot

**Question.** On machines with a real round trip and CPU steal, which one machine cannot show: does `scripts/run-fleet` bring a fleet up, how long do the set-up and the read-back take with a full-size node's share of the data, does the benchmark start beside a degraded node and a missing worker, and do the probes attribute a pause to the machine that caused it? Twelve machines are the fewest for five waves of two beside three controllers.

Twelve virtual machines with 4 AMD EPYC cores and ext4 each ran a node (two shards, TLS, 128 MiB of cache) and a worker, and three also a controller and an etcd member. Each node had 150 targets of 48 GiB. Steal averaged 8 to 12%, and up to 50% on one machine. The round trip was 2 to 2.5 ms, and 7.8 ms in the overload. The daemons were those of 6b7ef235, before the cure of congestion. The pilot took 5.1 core-hours, and **each figure is from one run**. No run had an I/O error or a wrong read.

| Run | Create, connect, prefill, read-back, in s | Wave: half, 90%, last, in s | Worst pause |
|---|---|---|---|
| One wave at 22,000 IOPS, 2 GiB of data | 0.4, 0.4, 5.9, 2.5 | 4.2, 5.9, 5.9 | 269 ms (control: 129) |
| One machine off and one with 15% packet loss, 1 GiB. Interrupted while the wave was away | 1.2, 4.1, 2.6, 2.1 | | 1.75 s |
| `rollout run` of five waves at 16,000 IOPS, with the leader's machine and the worst victim | 0.5, 0.5, 3.0, 1.8 | Last: 1.9, 2.9, 1.8, 2.6, 9.9 | 3.1 s |
| 200,000 IOPS offered, and 112,000 completed | 0.4, 0.4, 2.6, 2.0 | 7.1, 8.6, 8.6 | 994 ms |

- The first run had twice a full-size node's share of the data. At full size the prefill and the read-back took 74 and 211 s, but those machines had three times the latency and a larger hottest volume, so this is no like-for-like comparison.
- The interrupted run had its report 2.7 s after the signal. The overloaded one dropped 1.9 million requests, and its read-back began at once.
- In the second run, one machine's packets were delayed by 400 ms for 1 s. The probe showed 403 ms on that machine, and 26 ms on the median one. The 1.75 s pause was assigned to the product, rightly: the controller made 239 failovers.
- The rollout's two slow catch-ups were both assigned to a slower machine, with 33 and 51% steal against 1 and 5%. Its worst pause was on nine volumes whose last full replica was killed. Twelve nodes form upgrade groups of mostly one node, so its waves of two crossed groups.
- All four runs failed the check for false failures. In three, the controller excluded the machine with the most steal although no fault was injected.

On 4 cores of one busy machine, 10 nodes, 45,000 volumes and 300 workers at `--listen` took 6.6 s to create and 3.4 s to connect. The benchmark's own process used 4 s of CPU and 304 MiB. Removing the volumes took about 38 s, which is why the report's files are written before that.

## Short stalls, the second crash and copies

These were scripts with a load generator of their own. As scenarios they give the same picture of 0.4.0, on 4 cores of a busy Intel Xeon machine with tmpfs or loop devices in it, one small run each:

| Measure | The scenario | The script |
|---|---|---|
| Requests over 10 ms in a process stall, on volumes with only a replica there | 99% | 97% |
| The same in a disk stall | 31% | 30% |
| Service after a second crash, from the wave's return | 15 s for 256 MiB | 11 to 51 s for 1 GiB |
| Balancing; verification | 1.2; 1.4 MB/s | 0.8 to 2.2; 1.1 to 1.5 MB/s |

The first version counted a volume with a delta on the stalled node as a bystander, and 13% of the bystanders' writes seemed to wait.

## The load generator's CPU time

A saturated worker took 16 µs a request, with a flat profile: 38% in the kernel, 17% in the client, 13% in tokio, 10% in the checker and 8% in the generator. The first guess was therefore that little could be gained. But a worker that has time to sleep took 45 µs, or 9 of 32 cores at 200,000 IOPS, because it woke up for each timer and each response.

| Build | µs a request on 32 idle AMD EPYC cores, 200,000 IOPS on 16 workers | µs a request on one core of a busy Intel Xeon, 12,500 IOPS | Its p50, ms |
|---|---|---|---|
| Before | 47.2, 45.7, 44.8 | 32.5, 33.2, 29.7 | 0.73 to 0.99 |
| The timer at most every 100 µs, no clone of the volume's handle, and no store of an unchanged value | 43.6, 43.4, 44.0 | 29.0, 29.1, 30.6 | 0.70 to 0.96 |
| **Chosen:** all wake-ups at most every 200 µs instead of the timer's limit, and tokio's `LocalRuntime` | Not measured | 24.6, 24.7, 25.2 | 0.98 to 1.17 |

Both columns are `bench io --shapes open-loop --mix small` on tmpfs, in alternating runs. Steal was 1 to 10% in the first. The moderation applies only from 8,000 IOPS a worker, so that the default load and the closed loops keep their latencies. What remains above the saturated cost is about one `writev` and one `recv` for each request, because a worker's requests go to hundreds of sockets.

Hosts are now spread over the workers by rate. In the same 32-core runs of `bench patch-cycle --nodes 30 --iops 200000` with 2 GiB of data, the generator's delay at p99 fell from 6.0 to 8.8 ms to 4.5 to 5.2 ms, and the prefill took 2.4 to 2.7 s against 2.6 to 4.2 s. That gain was not measured apart from the second row's.
