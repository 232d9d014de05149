# Replica moves

Placement was decided once, so an outage left two replicas in one failure domain for good.

- **A stored pair of replica identifiers, not a state machine.** The membership rules already add, promote and trim
  members safely. The pair only chooses which member is surplus. Kept in memory, it would let a new leader trim the
  half-built destination.
- **A higher replica count is pending until its replicas are in sync.** Writing it at once would stall a
  single-replica volume on the higher `min_copies`.
- **No oscillation.** A repair lowers the number of shared domains, and a balancing move leaves its destination emptier
  than its source was.

On the reconciler's model, with 30 nodes and 900 volumes, repair takes exactly the least number of moves, and a tenth
more nodes end within 5% of the mean. The alternatives were reasoned about, not built. The effect on host latency is
not measured.
