# A growth pauses a volume beside rate-limited volumes

**Found by** a model that tested the fixes for hosts: `recheck5/grow-pauses-beside-rate-limited-volumes`. On Linux 6.1, five other volumes of the host were at their `max_iops` on one node. `grow` paused writes for about 22 s if the target was on that node, or if a drain then moved it there. With the drain, Linux 6.12 paused for 0.6 s.

**Cause.** All replicas announce the new size together. The first scan resizes the device, which disables every other path until its own controller is scanned, and 6.1 spends about 5 s on each rate-limited volume before it. `identified_namespaces` keeps the NSID through a growth, so `list_unidentified_volumes` omits the disabled path and the controller permits the move.

**Still open,** for lack of time. The fix to try: record the size that the host has identified, and list the volume as unidentified while it differs. For the pause without a drain, let the standbys report the new size only once the host has identified it at the target.

**Test.** `status_lists_a_grown_volume_until_the_host_has_identified_its_size` in the NVMe target's tests is expected to fail. It covers the status that permits the move. The pause without a drain has no test.
