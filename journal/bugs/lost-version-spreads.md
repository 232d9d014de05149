# A resync spread a lost version to replicas that had it

**Symptom.** After corrupt metadata on one node during a rollout, `verify` counted ever more corrupt blocks in a volume's snapshots, and no repair
ended that. All three replicas were in sync.

**Cause, inferred from the order of the faults and reproduced in the simulator.** A replica that loses a map page marks its blocks as lost in all snapshots, because the stamps in that page are unknown. Its
copies passed that mark on. Two replicas that returned from a short absence took it, although they had those versions from before their gaps.
Each then refused to supply the others.

**Fix.** A mark now has a bound: the highest stamp of the lost page, and at most the newest snapshot. A scan omits the marks if it starts at or above
that bound. A repair of a replica without gaps takes no mark from its source. The first attempt lacked that last rule, and two damaged replicas
raised each other's bound through their repairs.

**What remains.** A replica has one bound for all its marks. If a lost page was written during the receiver's gap, and a snapshot was taken after
that write, the receiver marks the blocks too, and gets them back only from a replica without the mark.
