# A growth pauses a volume beside rate-limited volumes

**Found by** a model that tested the fixes for hosts: `recheck5/grow-pauses-beside-rate-limited-volumes`. On Linux 6.1, five other volumes of the host were at their `max_iops` on one node. `grow` paused writes for about 22 s if the target was on that node, or if a drain then moved it there. With the drain, Linux 6.12 paused for 0.6 s.

**Cause.** All replicas announce the new size together. The first scan resizes the device, which disables every other path until its own controller is scanned, and 6.1 spends about 5 s on each rate-limited volume before it. `identified_namespaces` keeps the NSID through a growth, so `list_unidentified_volumes` omits the disabled path and the controller permits the move.

**Fix.** A node lists a grown volume as unidentified, and prepares no move for it, until the host has identified the new size there. Standbys withhold the size (`is_size_withheld_by_standbys`) until the target no longer lists it, or for 5 minutes. So the target's scan is the one that resizes the device, and the old size serves until then.

**Regression.** A host that had just lost its link to the target could not scan it, so the switchover waited for the Keep Alive timeout (`recheck8-grow-delays-silent-path-switchover`). Its silent-path report now ends the standbys' wait (`standbys_report_a_growth_once_the_host_has_reported_*`).

**Rejected.** Shortening the scan by returning the rate-limited requests when the host identifies their namespace. It races with their resubmission, and helps with no other slow volume.

**Cost.** A third commit for a growth. Linux still disables each standby path between the target's scan and its own, so a failover in that time waits for the scan. No target can avoid that.

**Tests.** `status_lists_a_grown_volume_until_*`, `only_the_target_reports_a_size_that_standbys_withhold` and `destination_is_prepared_only_once_*` for the NVMe target, `standbys_withhold_a_growth_until_*` for the reconciler, and `growth_beside_rate_limited_volumes_disables_no_path_in_use` on both guests.
