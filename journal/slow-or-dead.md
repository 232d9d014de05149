# Telling a slow member from a dead one

**Problem.** A member failed when one request was unanswered for 1 s. On 16 machines whose disks averaged a quarter of
their bandwidth, that gave 655 failovers without a fault, and each one added a resend and a catch-up to the load. The
simulator could not show it, because its disks and links had latency and no bandwidth.

With finite bandwidth (`crates/sim/tests/sim/overload.rs`, seed 0, the new storage engine, no flow control):

| Scenario | Before | After, with flow control |
|---|---|---|
| Deep 64 KiB writes, three saturated disks | 61 failovers, 57 dropped replicas | none |
| Deep 4 KiB writes | 19 and 29 | none |
| Three saturated links | 8 and 53 | none |
| One saturated disk among idle ones | 1 and 6 | none |
| One saturated link among idle ones | 1 and 8 | none |
| All three disks stall for 3 s | 1 dropped replica | none |
| The target's own disk hangs | a pause of 2.5 s | under 1.8 s |
| The target's own disk takes 200 ms | a request of 2.7 s | under 1.5 s |
| A returning replica's disk takes 200 ms | writes take 200 ms | under 50 ms |

## Options

| Option | Why not |
|---|---|
| A longer timeout | Any backlog exceeds it, and a frozen node costs as much more |
| A second connection for probes | It doubles 90,000 links, and proves nothing about the connection that carries the data. Read barriers must be ordered with revocations anyway |
| A periodic keep-alive on each link | 300 links for each shard at 4 a second, when nothing is wrong |
| Any reply on the link is progress, and nothing else | A hung disk answers barriers, and so does a replica that has lost the request |
| The age of the oldest request on the disk | A replica also waits for writeback and for space, with no request of its own on the disk |

We chose two clocks. Until a barrier that was sent after the request is answered, the request may be queued in the link, and
any reply counts. After that only the replica's own replies count, and it sends `Working` if its disk has finished a write
since the last one. Nothing is sent unless a request is 100 ms late. The barrier must not overtake data, because it is the
proof of delivery. What does not queue is the evidence: replies travel in the direction that carries no writes.

## Does a drop help?

"No member answers" was meant to catch a shared stall. It missed the usual case: two members had finished the last write
before the stall, and looked healthy because they were idle. The target now logs an entry without blocks, and a member is
stalled only if another one finishes it.

Latency alone cannot tell a faulty disk from the only saturated one. Throughput cannot either: under an open-loop load, a
disk with 200 ms of latency moves as much as its peers. So a replica is excused if its disk moves 48 MiB/s, or if its queue
is inside the store while some durable write took under 50 ms. A disk that is slow for every write and moves less is dropped.
The limit: a saturated disk below 48 MiB/s, none of whose writes is fast, beside peers ten times as fast, is dropped too.

## Wrong guesses

- That a drop as slow was final. The controller added the replica again 25 ms later. The old test saw `stale` only because
  the slow member then flapped on timeouts.
- That detecting a hung disk once was enough. The failover kept the old target's replica, and the new target needed another
  1.2 s to find the same fault, or 10 s for a slow disk. The failover now drops it.
- That any progress should keep a member. With 200 ms for each request, the store's own writeback held a write for 5.6 s while the
  replica said `Working`. A disk that is not busy now gets 1 s for one write, if the other members are fast.
- The first link model divided the bandwidth by the busy connections, so a heartbeat doubled the time of a copy.
