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

**Tests.** `slow_disk_on_a_noisy_fleet_holds_the_rollout_until_it_is_fast`, and `noise_on_every_disk_does_not_delay_a_wave`
against needless holds.
