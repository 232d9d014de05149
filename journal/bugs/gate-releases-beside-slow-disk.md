# The health gate started the next wave beside a slow disk

**Found by** the two `*_returns_with_a_slow_disk_holds_the_rollout_and_is_named` tests, which failed now and then on a
loaded machine. A model that tested the known part reproduced it: `known/k11-gate-releases-beside-slow-disk`.

**Symptom.** Every disk takes 30 ms for a fifth of the time, and the canary's always. The gate named the disk and
started the next wave 12 to 24 s later, or never named it.

**Cause.** A finding needs a disk to be 8 times as late as the others in consecutive rounds, so under noise findings come
and go. The gate looked at one instant and took the absence of a finding for health.

**Fix.** `degradation/late_disks.rs` keeps the last 25 rounds with requests of each node. A disk whose lower quartile is late
and 3 times the median disk's is suspected. A suspected or degraded node is cleared only by a full window in service whose
median is at most twice that. It uses quantiles, because one stall of the machine dominates a mean.

**Rejected.** Making the probe stricter too changes when every degraded node recovers, and the gate does not need it.
Restarting the settle time at each symptom costs 10 s for every latency spike of any restarted node.

**Cost.** A restarted node that had a verdict holds the next wave for 5 s more, or 10 s if it has no requests. A restarted
node whose disk is permanently that much slower holds it until `rollout accept` or a cordon.

**Second find.** The script still showed the bug in 1 of 12 runs on busy cores. 68 further runs of 0.4.0, beside steady and bursty CPU
load, did not. Longer noise did, as a starved script would produce it: the median disk's median round then comes within a factor of 2 or 3 of the slow disk.
A stall of all disks clears a suspicion in the same way. Noise leaves a disk quiet rounds, so the detector now also compares lower quartiles,
against the fleet's lowest of the last 30 s. A new suspicion must still exceed 1.5 times the current median, or a lasting slowdown of all disks would suspect each.

| Length of each burst of noise, about every 200 ms | Waves released by 0.4.0 | With the fix |
|---|---|---|
| 50 ms, as in the script | 0 of 68 | 0 of 8 |
| 100 ms | 0 of 4 | Not run |
| 150 ms | 1 of 4 | 0 of 8 |
| 200 ms | 3 of 4 | 0 of 8 |

These ran on four shared cores, with the data on tmpfs. The fix was a test build, and 0.4.0 its release build.
A fleet that is late in most rounds for over 30 s, or throughout the settle time, still hides a disk that is no slower than the rest.

**Third find.** The test with 30 nodes failed once more, in a CI run whose other jobs shared its disk and its cores. A shortage of CPU was the first guess, and was wrong: with the cluster on two cores the median disk was never late, in three runs.
A writer on the same throttled file system made the median disk 21 to 25 ms late and the slow one 47 to 70 ms. That ratio is at the threshold of 2, and an idle node's lower quartile is often 0, so one round could clear the suspicion. None of those three runs released a wave, so the cause of that failure is an inference.
Contention adds time and does not multiply it. A suspected disk now also stays so while its requests take 10 ms longer than the median disk's. Keeping the quiet reference for good was rejected, because a lasting slowdown of all disks would then hold a rollout without end.

**Tests.** `lasting_contention_on_every_disk_does_not_clear_a_slow_disk`, `slow_disk_holds_the_rollout_while_the_others_*`, `stall_of_the_whole_fleet_does_not_clear_a_slow_disk`, `heavy_noise_or_a_lasting_slowdown_*`,
`slow_disk_on_a_noisy_fleet_holds_the_rollout_until_it_is_fast`, and `noise_on_every_disk_does_not_delay_a_wave`
against needless holds.
