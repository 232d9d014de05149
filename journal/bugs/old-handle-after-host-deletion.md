# A detached handle wrote to the next attachment after `delete host`

**Found by** a model that tested the hosts part: `hosts/old-handle-writes-after-host-deletion`.

**Symptom.** A waiting write of a fenced attachment returned `Ok`, and overwrote another host's data.

**Cause.** A recreated host has a new subsystem whose NSIDs start at 1. The client library identified a volume by NSID and UUID alone.

**Fix.** The subsystem is part of that identity.

**Cost.** None.

**Test.** `request_of_a_detached_volume_never_reaches_its_attachment_to_the_recreated_host`.
