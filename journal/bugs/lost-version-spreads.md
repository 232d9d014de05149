# A resync spread a lost version to replicas that had it

**Symptom.** After corrupt metadata on one node during a rollout, `verify` counted ever more corrupt blocks in a volume's snapshots, and no repair
ended that. All three replicas were in sync.

**Cause, inferred from the order of the faults and reproduced in the simulator.** A replica that loses a map page marks its blocks as lost in all snapshots, because the stamps in that page are unknown. Its
copies passed that mark on. Two replicas that returned from a short absence took it, although they had those versions from before their gaps.
Each then refused to supply the others.

**First fix.** A replica got one bound for the stamps of all its lost versions, and a scan omitted the marks if it started at or above that bound. That failed
if a snapshot lay in the receiver's gap. A rewritten leaf kept no bound for its lost entries alone, so later writes to the leaf raised the bound into the gap. The
receiver then marked the blocks in all its snapshots, although it had those from before the gap whole.

**Fix.** The broken rule was that a mark may hide only what can be lost. A mark is now a range of stamps for each range of blocks, and each lost entry of a leaf keeps
its own bound in its unused bits.

| Operation | Effect on the range |
|---|---|
| Overwrite of a lost entry | It ends at the entry's bound, and at the newest snapshot before the write |
| Scan | It is cut to the scanned stamps, so a receiver never marks a stamp from before its gap |
| Read of a snapshot | It fails only if the range has a stamp between the best known version and the snapshot |
| Repair | The intersection with the source's range stays. So two replicas that have lost different versions of a block repair each other |
| Second loss of a block | The smallest range that contains both |

A complete replica also omits the marks that no snapshot needs any more. Before, a mark that all replicas had lasted until the volume had no snapshot at all, which
with a schedule is never.

An independent check corrupted 913 pages of real nodes in 35 rounds, and exported every snapshot from each node. 336 exports were exact, none was wrong, and 9 were
refused where every in-sync replica had been damaged.

A snapshot inside the gap is still corrupt where the lost page itself was written during the gap and no replica has it. No replica knows that snapshot's version then.
