# The leader's load in a noisy fleet

**Problem.** On [300 machines](full-size-first-run.md) the leader's event loop was always running, and a drain took 13 s with demotion and 2.7 s without.
On a noisy network some member is late all the time, so every node spends its whole budget of demotions.

**Method.** `measure_core demotion` lets every node send that budget and the heartbeats of a busy fleet, with 100 link samples each. The event loop makes one pass for each
message. The table gives the time of the reconciler's thread in each second, without decoding and sockets. Each figure is one run on a Xeon core of a busy machine.

| | 300 nodes, 60,000 grants | 1,000 nodes, 200,000 grants |
|---|---|---|
| Heartbeats | 0.02 s | 0.08 s |
| Grants and readmissions, if each readmission reconciles its volume | 0.41 s | **1.45 s** |
| **Chosen:** only if a pass or a move has seen the grant, or the lag has lasted 1 s | 0.11 s | 0.41 s |
| Transactions | 0 | 0 |

**Wrong guess.** The link samples are most of the 4 MB/s that the leader received, so they were the suspect. They cost a twentieth of the demotions' time.

## Fewer messages for a leader that answers late

A node's 20 messages a second and their answers are two thirds of its packets to and from the leader. With 60 machines, the controller used 0.15 cores for its streams and 0.11 for its event loop.

| Option | Effect |
|---|---|
| A fixed budget for the fleet | It delays demotions by 150 ms at 300 nodes and 500 ms at 1,000, also on a network that could carry far more |
| Requests share the heartbeats' packets | It saves a third of the packets, and adapts to nothing |
| **Chosen:** a message costs five times the delay of its answer, if that is more than 50 ms | Nothing changes below 10 ms. At 100 ms a node sends 2 messages a second instead of 10. The burst of 100 remains |

These effects are calculated, and a unit test checks the last. Its gain in a fleet was not measured by itself.
