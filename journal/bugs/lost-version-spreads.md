# A resync spread a lost version to replicas that had it

**Symptom.** After corrupt metadata on one node during a rollout, `verify` counted ever more corrupt blocks in a volume's snapshots, and no repair
ended that. All three replicas were in sync.

**Cause, inferred from the order of the faults and reproduced in the simulator.** A replica that loses a map page marks its blocks as lost in all snapshots, because the stamps in that page are unknown. Its
copies passed that mark on. Two replicas that returned from a short absence took it, although they had those versions from before their gaps.
Each then refused to supply the others.

**Fix.** A mark now has a bound: the highest stamp of the lost page, and at most the newest snapshot. A scan omits the marks if it starts at or above
that bound. A repair of a replica without gaps takes no mark from its source.

**What remains.** A replica has one bound for all its marks, and a rewritten leaf keeps no bound for its lost entries alone. So later writes to that
leaf raise the bound. If a snapshot also lies in the receiver's gap, the receiver marks the blocks too, and gets them back only from a replica
without the mark. That is a known issue. A bound in each lost entry of a leaf would end it.
