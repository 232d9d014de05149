# The repair of a snapshot did not ask the delta

**Symptom.** In the independent check, data blocks were corrupted on a volume's only in-sync replica while its two retired replicas caught up. Afterwards a block
of a snapshot was corrupt on all three, and a clone could not end. One disk fault had destroyed it.

**Cause, reproduced in the simulator.** The version had been written during the retirement, so its second copy was on the delta. The repair of older versions
asked only in-sync replicas, which had copied it as corrupt. It then reported that nothing more could be repaired, and the delta was dropped.

**Fix.** The repair also asks each delta, for the stamps after its start, and treats the earlier stamps as lost there. A delta that is no longer required still answers for
the writes that it has. The repair can outlast the catch-up, so a replica reports it until a whole pass has followed its latest damage, and the leader removes no
delta meanwhile. The report of lost blocks could not serve for that, because it never ends for a block that no member has. The simulator finds a corrupt snapshot without either `Safeguard::DeltaVersions` or `Safeguard::DeltaForRepair`.

On real processes, 30 to 100% of the older versions were then corrupted on the only full replica, beside kills of each node and of the leader. All snapshots were exact in
13 of 13 rounds, where the earlier build lost them in 3 of 3. After such damage the delta stayed for 3.5 to 12 s instead of 1 s.
