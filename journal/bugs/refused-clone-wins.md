# A refused clone won once the owner had no path

**Found by** a model that tested the clients part: `clients2-refused-clone-wins-after-node-restarts`.

**Symptom.** The owner lost a path at each node's restart. With the last one the conflict ended at once, and the clone won the race and wrote.

**Cause.** Only a node with an association notices a clone, and the leader took the end of the reports for the end of the clone.

**Fix.** The host's record stores the conflict. It ends by itself only while some association remains, and no sooner than 30 s after a report was lost with its stream or its leader.

**Cost.** A host that loses every path within 30 s of a refusal, as by a reboot, needs `delete conflict`. That command therefore ignores attempts on evicted paths while no machine has a path. Each conflict takes two commits, and older controllers do not lead during it.

**Test.** `refused_clone_stays_refused_after_the_owner_has_lost_every_path`.
