# Work that the whole fleet does at once

**Problem.** At 300 nodes on one machine, bystanders paused as long as moved volumes, at three moments: the start of the drain, the exit of the wave and its return. A profile of the whole machine in 100 ms slices showed why. Each event made every node and most hosts act in the same few milliseconds, and I/O queued behind that work. No single step was slow.

Each row is one run: 300 nodes, 45,000 volumes, 1,500 hosts, 26,000 IOPS, tmpfs, 32 cores shared with compilers at idle priority. The figures are the worst pause of any volume, in milliseconds. The control had 13 to 26.

| State | Move | Shutdown | Catch-up | Drain |
|---|---|---|---|---|
| Before | 60 | 73 | 147 | 0.5 s |
| Preparations, host reconnections and standby links spread | 39 | 65 | 37 | 1.2 s |
| And a retired node closes its connections gradually | 60, during a checkpoint | 13 | 32 | 1.2 s |

The first three changes landed together, but each acts on its own column, except that hosts and links share the catch-up.

| Moment | Cause | Change |
|---|---|---|
| Drain | The pacer bounded switchovers but not preparations, so that a frozen host would hold no slot. All 1,500 were sent in one update, and each costs two barriers, a notice, a log read and a report | A plan's moves start at 1,000 a second, over at most 1 s. A rate holds no slot either. It costs 0.7 s of the drain |
| Return, hosts | The backoff had jitter, but an attempt on a silent node always takes the whole timeout of 1 s, and the next starts at once. So all 4,000 associations kept the phase of the exit for minutes, and came back within 0.4 s | The first delay is uniform over the interval, unless a volume uses that path or has none |
| Return, links | Each peer opened its links to the ten nodes on hearing of their new runs, and they opened theirs: 5,800 handshakes at once | A link that no request waits for opens after a delay of up to 1 s, hashed from its key and the run |
| Exit | Each closed link scanned all 450 volumes of its shard, with two cache misses each: 1.5 cores for 200 ms | An index of volumes by peer. The shutdown fell only from 73 to 65 |
| Exit | 14,000 sockets closed within about 20 ms | A shard whose replicas are all stale closes one connection in 300 µs, for at most 0.5 s |

## Options not taken

- **Limit the rate at which a node accepts hosts.** It would also cover Linux hosts, but after a power loss of the whole cluster it would add seconds to the outage. Only the host knows whether it needs the path.
- **Announce a node's return through discovery.** Every host would read its 80 KB log twice, which is a larger burst.
- **Jitter the checkpoints.** The remaining 60 ms came from all nodes taking their first checkpoint 20 s after a common start, in a virtual machine where touching new memory stalls the core. Real nodes share neither the start nor the memory.

## Wrong guesses

- That the benchmark's own `fork` or the kernel's search for a free port stalled the generator. Neither was in the profile.
- That `nice` protected a run from other jobs. With autogroup scheduling it only ranks the processes of one session, and one such run paused for 12 s, its control for 6 s.

## Connections of trapped volumes

A drain opened 2 to 4 host connections, for the new replicas of volumes wholly inside the wave. Each also changed the host's discovery log on about 78 nodes. Those replicas now go to a node that the host already uses, if one is in a free failure domain.

## What is left

On an idle machine the worst pause was 34 to 43 ms, against 91 to 100 ms for the baseline. One run with 3 minutes away had 114 ms after the move, and 1,000 nodes had 150 to 198 ms. Neither was profiled. Sending some of the 16 steps of an association's setup together would shorten the return, and was not built.

## Measuring hosts without standing paths

The switch `standing_paths` makes the controller list only a volume's target as a path, so the unchanged client connects on demand. Moved volumes then paused for 6.8 to 7.6 ms instead of 4.2 to 4.6. The first run paused for 7.3 s and opened no connection: the publisher skipped a record whose members had not changed, so the path never followed the target.

## The spread between runs

At 2edb926 six runs on one machine had worst pauses of 110, 58, 23, 48, 40 and 138 ms, at median write latencies of 1.03, 0.68, 0.59, 0.60, 0.57 and 0.94 ms. Three runs of 48a872f between the last three had 66, 41 and 22 ms, at 0.75, 0.66 and 0.54 ms. The pause follows the write latency in both, so the spread is probably the machine's or the seed's. The three earlier runs of 34 to 43 ms understated it. So few runs do not exclude a regression.

## Every node rewrote its inventory when a wave returned

In 0.3.0 the worst pause at 300 nodes came in the catch-up each time. A profile in 100 ms slices, on a busy machine, showed about 1 s of CPU time within 200 ms of the return, in the blocking threads of all nodes. The first guess was the controller's broadcast of the peers, because its threads have the same name.

Every node saves the record of a node that a label retires. The label's end removes that record, and any removal made the next save a complete one, of both files. The end of a delta did the same to its node. A frame of the inventory's log now lists removed records and volumes, so a patch cycle only appends, until the log is full.

The same profile's excess in the drain was the kernel clearing new pages for the first checkpoint in tmpfs. The steady state has no function of voldrain above 3%.

One run afterwards, at 5ed396c on an idle machine, had a worst pause of 36 ms (control: 16), against 76 to 119 ms at 13bc989. The runs did not alternate, and other changes lie between them, so the gain of this one is unknown.
