# A retirement after a restore named no blocker

**Found by** a model that tested the operator part.

**How it showed.** `drain --retire` timed out while a node had not reported since a restore. Only `status` gave the cause. No
script shows it.

**Cause.** Each blocker belonged to a known volume, and this wait is for volumes that the store may lack.

**Fix.** Drains, waits and rollouts list the blocker `unreported-nodes`, with the volume `*` and the message of `status`.

**Tests.** `retirement_names_the_unreported_node_that_it_waits_for` failed before the fix.
