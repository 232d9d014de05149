# Slow machines in a fleet of 60

**Question.** On [300 machines](full-size-first-run.md) the longest pauses shared a few machines with 58 to 70% CPU steal. Does taking that share of
three machines' cores reproduce them in a fleet of 60, and which change removes them? What does demotion gain by itself there? One machine cannot
answer that, because its kernel moves packets for a tenth of the cost, and all its nodes share their stalls.
