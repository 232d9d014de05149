# The long tail of a wave's catch-up

**Problem.** [At full size](full-size-0.4.0.md), half of a wave's nodes were in sync after 3.9 s and the last after 85 s, where the limit is 3. That machine had 57% steal, and had copied two thirds of its data after 14 s. On [a congested network](congestion-pilot.md) the catch-up did not finish in 40 s.

## Method

The test machine's kernel has no netem, so the round trips are the simulator's (`catch_up_time.rs`). Twelve nodes have round trips of 20 ms, and a new link takes four of them. One node returns with a replica of every volume. Its copies are a 64th of the real size, and it has missed 32 blocks of each tenth volume and one of the others. Each figure is one seed, in simulated seconds from the uncordon until every replica is in sync.

| Case | Volumes | Condition |
|---|---|---|
| Quiet | 450 | |
| Steal | 450 | The node is stopped for 57% of the time, in periods of up to 200 ms |
| Slow | 150 | Its round trips take 140 ms, and the controller gives no verdict |
| Congested | 150 | Each node can send a quarter of what the load needs |

## Results

| Version | Quiet | Steal | Slow | Congested |
|---|---|---|---|---|
| Before (background moves were not paused) | 1.65 | 4.35 | Not run | 18.9 |
| The new window alone | 1.25 | 3.65 | **81.5** | 17.3 |
| All changes, but 64 resyncs at a time | 1.25 | 3.7 | 13.2 | 14.7 |
| All, but the old promotion | 1.2 | 3.7 | 63 | 11.4 |
| All, but the old choice of a source | 1.2 | 3.05 | 9.15 | 15.3 |
| **All** | **1.2** | **3.7** | **8.9** | **11.4** |

## Causes

**Two waits added up.** A member that was four times as slow as the others stayed `syncing` for 60 s, and for ever if it was ten times as slow. Meanwhile it held one of its node's 64 resync slots for 10 s, so the last volume started a minute late. The slow case took 81.5 s that way, which is close to the 85 s of the real run. That run has no log that could confirm the cause.

The target was a second judge of slow nodes, with a stricter rule than the controller's and without a message. Now it waits 6 s, which is what a verdict needs after a catch-up, and then requires any member that meets the member timeout. The slots only repeated the limit that the receiver puts on its own copies, so their default now exceeds a node's 450 replicas.

**The window followed the peak of the round trips.** It fell with the square of that peak, which has a half-life of 5 s. By calculation one pause of 800 ms left 64 KiB in each round trip, and so did a congested fleet, although the sources there limit themselves. Only the receiver's inbound queue needs a limit, and that queue delays every reply. So the window now follows the fastest reply of each 100 ms, through the latency controller that the credits use.

**A late source collected the last requests.** In the congested case the last 14 volumes took 5 s, at the rate of one source. The choice counted only the volume's own requests, and now counts those of all volumes.

**Each new link waited for the pacing of handshakes.** That delay is eight times the lateness of a timer, so by calculation 5 ms of mean lateness spread a returning node's 900 links over 36 s. The links of copies now start at once, because the scheduler bounds their number. The simulator has no such pacing, so this gain is not measured.

## Wrong guesses

- The first guess was that steal holds a member back through its peak latency. The steal case does not show that: the old promotion is as fast there. The latest write replaced the peak anyway, because a peak recurs for as long as the noise does.
- Drops of replicas after 8 s looked like timeouts of the slow node. They were background moves.

## What remains

The slow case is 6 s of waiting for a verdict that never comes. The steal case is near the quiet one divided by the 43% of the time in which the node runs, which is 2.8 s.
