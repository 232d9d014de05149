# Flow control from disk to host

**Problem.** 150 volumes with eight 1 MiB writes each, on three nodes and tmpfs, caused 701 failovers in 25 s and 3.8 GiB in one node, and every volume was still unavailable 40 s after the hosts had gone. Each volume could put 8 MiB into links and logs that all share, so a request waited behind up to 1.2 GiB. That exceeded the member timeout and the hold limit, a link closed at 256 MiB, and every tail was then sent again at once. Each reaction added load.

## Where the bound is

| Option | Verdict |
|---|---|
| One budget for a shard, held until the commit | A stalled volume keeps it and pauses the others. [Rejected before](fairness.md), for that reason |
| A fair queue at the receiver, before its log | Bounds the disk exactly. But a commit, a close and a scan must then be ordered against queued entries, and the local replica has to commit before each acknowledgement. Not built |
| Fixed windows, granted by the receiver | The right size is 256 KiB on one disk and 16 MiB on another, and depends on the round trip, which the receiver does not know. Kept only as the bound on memory |
| **A window for each link and disk at the sender, sized by latency** | Covers the link, the peer's CPU and its disk with one measurement, for any number of senders. Credit returns for each member, so a stalled one holds only its own |

Light requests have separate room in each window. With one limit and a higher threshold for them, a crowd of shallow volumes would starve the heavy ones.

## Whose turn it is

Start-time fair queueing needs one virtual time, but each link is its own bottleneck: volumes on a fast link would race ahead and starve any volume on a slow one that paused once. So the order is by usage that decays with a half-life of 500 ms. Three corrections followed.

- Least-served-first lets a new heavy volume stop the others until it has caught up with them. It now starts at most 256 KiB below the volumes that wait.
- With 150 writers of 1 MiB, each has as little usage just before its turn as a light volume, whose p99 was 885 ms. The order now includes the next request's length.
- A volume was classified only when a request arrived, so a deep backlog became light after a second without arrivals and took 20 of 36 turns. The first guess was the stepwise decay; a continuous one changed nothing.

## A slower disk is not a queue, and the reverse

A simulated disk whose latency rose to 1 s kept its window at the floor, which the simulator had scaled to 16 KiB, and a request took 5.1 s. Taking the latency at the floor as the new unloaded latency fixes that for one sender. It was built and removed: with many senders on one disk each adopts the others' queue, and the target ratchets up to the memory bound, as in LEDBAT's late-comer problem. A disk that slows down for good therefore keeps the floor of 64 entries on each link until it has an unloaded round.

## Reaching the host

An R2T can wait, and a read can. A write of up to 32 KiB brings its data along, and 450 hosts with four queues of 128 could send 7 GiB. Reserving that for each association would leave 18 entries for each queue in 1 GiB, most of it for standing paths that carry nothing. Not reading the socket would stop the host's other volumes. So the queues are overcommitted, and a write beyond the bound loses its data and is returned later with Internal Path Error, the one status that Linux retries without limit and without disabling the path.

The same status keeps every command under 10 s when the hosts have more in flight than the disks can write in that time. A return is safe at any moment: a write that is in the log already precedes its retry, and any other is dropped. On Linux 6.1 and 6.12, with the command timeout lowered to 10 s and a limit of 1 IOPS, 100 small writes took at most 8.1 s, and 64 large ones 14.5 and 15.7 s with a return in between. Neither kernel logged a timeout.

Small and large commands first shared one pool, of which large ones could use the first half. Small ones could then fill that half and starve them, so each kind has its own.

## Measurements

`bench io --shapes overload-small,overload-large --duration 2500ms`, three nodes that share one ext4 disk (synced write 0.14 to 0.21 ms) on 32 AMD EPYC cores, alternating with a54e47b, the commit before. Each cell has the first run, in which the virtual CPUs waited 2 to 6 s for their host, and the third, in which they waited 95 to 147 s. The second run used a floor of 512 KiB. Steps this short and runs this few show large effects only.

| Shape | | Requests a second at the peak | In overload | Light volume's p99 alone, ms | In overload |
|---|---|---|---|---|---|
| 4 KiB, one volume | Before | 21,451; 10,082 | 21,962; 10,110 | 1.5; 4.1 | 4.1; 10.9 |
| | After | 27,934; 16,518 | 24,380; 15,672 | 1.6; 4.1 | 6.3; 8.5 |
| 1 MiB, one volume | Before | 156; 67 | 186; 76 | 1.8; 6.6 | 3.1; 8.1 |
| | After | 285; 206 | 269; 189 | 1.2; 1.5 | 3.8; 5.1 |
| 4 KiB, 150 hosts | After | 20,223; 13,087 | 24,628; 16,074 | 1.4; 2.9 | 15.9; 21.1 |
| 1 MiB, 150 hosts | After | 409; 296 | 416; 261 | 1.7; 4.8 | 6.6; 17.2 |

- With 150 hosts a54e47b did not finish in 50 s, in its one run. No run of the new code had a failover or dropped a replica.
- Overload kept 87 to 123% of the peak. A light volume's p99 was 2.1 to 3.9 times its value alone, and 7 to 11 times beside 150 hosts of small writes. The goal was 3. The likely cause of the last is that light and heavy requests share a shard's loop, which handles every ready socket before it answers any; that was not isolated.
- Beside a light volume, a lone heavy one is faster than with the fixed window of 32 entries or 256 KiB, and the light one pays for that.
- 150 hosts with 1 MiB writes leave 1.2 GiB submitted when the generator stops. That takes 3 to 5 s to write, so latency is not yet normal after 2 s.
- A floor of 512 KiB has parts of 256 KiB, which the store writes once instead of through its log. It was expected to be faster, and its one run, on a contended host, was not: 139 and 322 writes a second, and a light p99 of 12 and 22 ms. The floor stays at 256 KiB.

**Many links to one disk.** The floor is for each link, so a disk with n busy links has up to n times 256 KiB queued, and more in the first round. With 12 nodes on one disk, 150 hosts and 1 MiB writes, on a machine with a load average above 100, a light volume's p99 was 0.65 and 3.0 s in two runs, and the second dropped two replicas. Once the windows had shrunk it was 61 and 105 ms. A grant that follows the receiver's own disk latency would bound that queue, and is not built.

**CPU with many peers** is unchanged: 209 µs a request against 194 to 210 µs, on 20 nodes at 40,000 requests a second, both with overflow checks. In the two runs on a contended host that shape fell behind, with a p99 of 1.0 and 1.7 s against 74 ms for a54e47b in its one such run, whose CPUs waited less. A profile has 61% in the kernel, for sockets and wake-ups, and no function of ours above 2%. I5 needs a barrier to each other member for nearly every read there, so 150 µs was not reached.

## Summary for release 0.2.0

On three nodes, the p99 of a quiet volume beside ten times their capacity was 2 to 4 times its value alone, and up to 11 times beside 150 hosts of small writes. It rises further when many nodes overload one disk.

## A lower floor beside light requests

Three windows of 256 KiB hold 192 small writes, which is 8 ms at 25,000 a second. One run each of a trial build on an idle 32-core machine and its disk, with 12 busy volumes. Each cell is their requests a second, and the light volume's p99 in ms, which alone is 1.2 to 2.1.

| Floor | 4 KiB at the peak | In overload | 1 MiB at the peak | In overload | 150 hosts in overload |
|---|---|---|---|---|---|
| 256 KiB | 21,990; 10.2 | 24,570; 37 | 283; 6.4 | 209; 10.9 | 25,363; 10.9 |
| **64 KiB** | 20,330; 4.9 | 19,310; 19 | 257; 4.2 | 240; 5.5 | Not run |
| 32 KiB | 17,516; 4.3 | 12,684; 7.6 | 252; 4.2 | 214; 4.7 | 19,258; 15 |
| 16 KiB | 17,198; 3.5 | 15,795; 32 | 219; 3.8 | 260; 5.5 | 25,832; 10.0 |

In these runs 64 KiB halves the p99 for up to a fifth of the busy volumes' throughput. A lower floor loses up to half, and does not remove the tail of small writes in overload, so that has another cause, which was not found. The floor changes nothing for 150 hosts. A target of 1.5 times the unloaded latency, on a busy machine, left 18 large writes a second.

Nearly every real link has light requests, so the lower floor applies only after 100 ms of continuous heavy ones. Otherwise one write of 256 KiB would take four round trips.
It also needs a latency above 2.5 ms: without that, a simulated link of 128 MB/s was only 86% used. With both conditions (c962b0d), p99 at the peak of small writes was 3.9 and 6.3 ms, but in overload 27 and 18 ms, and 6.1 and 7.6 ms beside large writes. Three earlier runs of the old floor had 15 to 32 and 5.6 to 6.3 ms, so **no gain is shown in overload**.
