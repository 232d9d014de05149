# A wave beside lagging members

**Problem.** [On 300 machines](full-size-first-run.md) a wave took 10.7 s without demotion and 29.5 s with it. On 60 machines, of which two had a limited network, the drain had not ended after 50 s.

## What each phase waited for

The events of the run on 300 machines give these times, in seconds from the start of the phase.

| Phase | Limit | Without demotion | With it | What the rest waited for |
|---|---|---|---|---|
| Drain: 95% of about 1,400 moves had their epoch | 0.07 | 1.7 | 2.4 | The pacer's 75 slots. Each was held for about 0.1 s, of which the pause was 37 ms |
| Drain: the last move | | 1.9 | 13.1 | The readmission of a member that was neither the source nor the destination |
| Retire | 0.08 | 1.4 | 3.8 | Probably the timeout of 2 s for a standing delta. All ten nodes ended within 0.5 s, and the deltas log no event |
| Catch up | 4.0 | 6.6 | 12.4 | One busy volume, which had also moved late. The cause was not established |

## Simulation

Twenty nodes had 240 volumes and round trips of 6 ms. All nodes stalled for a seventh of the time. Two stalled for 60% of it or more, and could receive 1 MB/s, which 16 volumes with 8 writes in flight saturated. Each cell is one seed. `wave_time.rs` keeps a smaller version.

| Version | Drain with stalls of up to 150 ms, s | With 500 ms | Longest request in the two waves, s |
|---|---|---|---|
| Without demotion | 2.0 | 1.9 | 1.7 and 3.9 |
| A move waits for every lagging member | Over 40 | Over 40 | |
| It waits only for its destination | 15.2 | 13.2 | **21 and 16** |
| And the new target paces the inherited lag | **4.0** | **1.8** | 5.1 before the reboot, and 7.6 |

Without a wave the same fleets had requests of 2.8 and 5.4 s with demotion. In the first of them the last version did not finish its catch-up in 20 s: one slow node had been dropped, and the other was the target and the only source of five volumes. These runs preceded [load shedding](load-shedding.md). With it and the changed preparation, the second fleet took 3.1, 1.1 and 2.4 s for the three phases, and its longest request 2.0 s. The first then waited for the reaction budget, as the next table describes.

**A backlog cannot be waited for.** It is up to 512 entries, and a volume gets about 30 a second from a saturated node. So the new target inherits it. That target already asked for its own grant, but took a member for stalled until it was complete, which needs the whole backlog. The window filled at full speed, and the volume then stood still. Now a demoted member without gaps counts with what it has stored, for the commit and for the limit on the lag. Its readmission and its trust still need all of it.

## The other waits

| Wait | Change |
|---|---|
| A destination starts to lag after the plan | After 250 ms the drain takes the other replica. Only a volume without one waits |
| A preparation needs a reply from every member, so a stalled one cost three attempts of 2 s | After 250 ms the move proceeds unprepared if the third member lags. Doing without any one reply was rejected, because it would move targets onto a cut link |
| No grant was given while another member retired | It is refused only if the retirement would need that member. A required standing delta makes it unnecessary |
| A retirement waited for any move of its volume. Targets that follow a congested host can move again and again | It waits only for a move from a draining node |
| In overload a retirement took 25 s on idle machines, and a drain 10 s. Beside a shed replica, their deltas and destinations counted as reactions, whose budget was empty | The members that a drain needs are exempt. They replace a member that leaves, so they add no load. The reconciler's model took 15 s before, and under 3 s now |
| A target's only destination had been dropped as slow, and waited for its backoff | It gets one attempt after 1 s |
| A catch-up asked a source again right after its link had failed, and waited 9 s or more for one that fell silent | Another replica takes over after 1 s, and the source ranks last for 30 s. With one of 11 sources cut, the simulated catch-up of 150 replicas takes 1.3 s if the link never opens, where it had not ended after 3 s, and 1.6 s if it falls silent. Whether this was the tail on 300 machines is not known |
| Some delta of every node takes the whole timeout | The timeout is 1 s. A delta that is later joins after the retirement |
| The pacer stays at its minimum on a noisy network | The minimum is half of the node count, and not a quarter. Its gain on 300 machines is calculated, at about 1 s |

Standing deltas are not prepared during a plain drain, which must copy nothing. With `--retire`, and in a rollout, the volumes whose target is elsewhere already get theirs during the moves.

## Wrong guesses

- The first simulation had slow nodes that were not saturated, and showed no tail: 1.4 s against 0.9. A member that has capacity repays its lag within a second.
- A retirement of 18 s was blamed on the moves that ran throughout it. That wait existed, but the deltas were added one or two a second, which is the rate of an empty budget.
- The blocker named a lagging member, and that was taken for the destination. The events show that the last volume moved to another node.

## On real machines

Sixty virtual machines with 4 AMD EPYC cores ran 9,000 volumes at 80,000 IOPS, with a wave of three. Each cell is one run, in seconds of drain, retirement and catch-up. The later build also has load shedding and changes to flow control, and its machines had less steal, so the table does not give this change's gain by itself.

| Case | Before | With the first two rules |
|---|---|---|
| No fault | 2.0, 1.0, 4.3 | 1.0, 0.8, 2.6 |
| Two machines lose 85 to 90% of their CPU | 14.8, 2.1, 8.4 | 5.0, 0.9, 2.7 |
| Two machines have half of the bandwidth that they need | Over 51 | 19.5, 18.4, 4.1 |

In the last run all but two moves had their epoch within 4 s. Those volumes had no replica on a schedulable node, and got a new one after 18 s, probably once the reaction budget allowed it.

With all changes but that of a copy's source, 150 such machines with up to 63% steal gave these times for waves of five or six. Each row is one run.

| Load | Drain | Retire | Catch up | Sum | Why the last was last |
|---|---|---|---|---|---|
| Carried | 1.0 | 1.4 | 3.0 | 5.4 | Close behind the median. The limit is 1.7 |
| Carried, five waves of a rollout | 1.8 to 2.3 for both | | 2.5 to 9.5 | 4.8 to 11.3 | The two longest catch-ups were on machines with 54 and 59% steal. The measurement of the fifth wave ended at 7.9 s, before its last node |
| 1 million IOPS offered, and 855,000 carried | 15.1 | 11.7 | 16.1 | **42.9** | The drain's 784 moves shared the pacer with 1,968 of load shedding. Deltas were still being added in the last second of the retirement, for a reason that was not established |
