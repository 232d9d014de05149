# Where the time goes at full size: the second run of 0.5.0

**Question.** In [the first run](full-size-first-run.md), a few slow machines among 300 paused volumes for up to 30 s. Load shedding and the bound on each volume's wait [cured that on 150 machines](slow-machine-pilots.md), which had half of the steal. Do they hold
with 299 peers, 45,000 volumes and twice as many slow machines: at 400,000 IOPS, with 2 million offered, and in a rollout with a crash? Does the leader keep up? Fewer machines cannot answer that, because the worst of 300 machines sets the pause.
