# Shedding the load of a slow node

**Problem.** In [the first full-size run](full-size-first-run.md) the longest pauses, 7 to 30 s, shared a few machines that could not carry their share. Such a node counts as congested, which excused its late replies, so it stayed in service.

**Question for many machines.** Does a verdict on the waits that hosts feel single out those machines among naturally noisy ones, and how soon does it relieve them?

## The rule

[The manual](../docs/failure-detection.md#a-node-that-cannot-carry-its-load) states it.
