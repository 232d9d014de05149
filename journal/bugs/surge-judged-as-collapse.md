# A surge of load was judged as a collapse

**Found by** the simulator, when new messages changed the timing of `one_saturated_link_among_idle_ones_keeps_its_replicas`.

**How it showed.** A healthy node was excluded 0.4 s after its load had begun.

**Cause.** Its peers reported a growing backlog before its own sample of that round had arrived, and no sample counted as no work.

**Fix.** Without a sample, a surge in the previous round explains the backlog.

**Test.** That one, unchanged.
