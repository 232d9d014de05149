# A rotation never ended if a node got the new secret after the host had used it

**Found by** a model that tested the clients part: `clients2-rotation-never-ends-beside-slow-node`. All controllers had the new secret, and `status` still asked to give it to the host.

**Cause.** The node refused the re-authentication and kept the queues, which had proved the previous secret. Linux tries once, and sysfs does not show the failure.

**Fix.** A working queue keeps its refused reply. When a secret arrives that verifies it, the node ends the association, and the host reconnects with that secret.

**Rejected.** Counting the late proof for the whole association. Linux stops after the admin queue, and an I/O queue may belong to a thief of the previous secret.

**Cost.** The volumes that this node serves pause for a second or two, in this case only.

**Test.** `association_ends_once_a_secret_arrives_that_its_reauthentication_has_used_too_early`.
