# `ControllerExpandVolume` answered with the former size

**Found by** a model that tested the clients and connectors: `clients4-expand-returns-former-size`.

**Cause.** It returned the size in the answer to `grow`, where the new one is still pending if a replica must move first.

**Fix.** It reads the volume again after the wait, and fails if the growth was cancelled.

**Test.** The rig's `moved_expansion`.
