# A new member announced a growth that the target lacked

**Found by** a model that tested the core part: `core4-new-member-announces-unapplied-growth` and `core4-former-member-reports-old-size`.

**Symptom.** A single-replica volume grows while its node is cut off from the controller, and then gets a second member. That member reports the new size, and the target fails I/O to the new range with LBA Out of Range. Likewise, a cut-off member that was removed just before a growth reported the old size after it.

**Cause.** The [first fix](outdated-size.md) withheld a size only if the volume had several members at the moment of its growth, and waited only for its present members.

**Fix.** Every growth of an attached volume is withheld until the target has applied it, and former members are awaited like present ones. A new member on a node of 0.3.0 ignores that.

**Cost.** A single-replica volume's growth takes up to two more commits, like any other.

**Tests.** `growth_is_withheld_until_the_lease_of_an_unreported_former_member_has_ended` and `growth_of_a_single_replica_is_withheld_by_a_member_that_joins_before_the_target_has_it`.
