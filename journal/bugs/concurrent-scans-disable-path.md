# A new Linux device hung beside a live, optimized path

**Found by** CI, in `volume_is_attached_again_while_a_node_is_down` on Linux 6.12, after at least eight runs that passed. A model traced it.

**Symptom.** `dd` waited 10 minutes to open a new device, whose partition scan waited for a read. No node had that read.

**Cause.** A race in Linux. `nvme_mpath_revalidate_paths` compares each path's size with the device's, and then clears the ready flag of a path that differs, without a lock.
A path that another controller is adding has size 0 at the comparison, and can be complete before the flag is cleared. It then stays disabled until its controller scans again, and sysfs shows nothing.
The nodes of a volume announce it at the same time, so every attachment risks this. On a standby path it would show only at the next switchover.

**Evidence.** The scenario passed 72 of 72 runs, and 1,920 further attachments did too. With a kprobe on the clearing instruction, which delays it, it hung in 3 of 57 runs with the same symptom.
A scan of the standby's controller changed nothing, and one of the target's ended each hang. With the fix and that probe, 83 of 83 runs passed. In one the probe saw the flag set, and another logged `no usable path` before the further scan.

**Wrong guesses.** A read that the target returned as busy for ever: no request was in flight. Sixty probes on that instruction should have hung more often, and hung in none of 50 runs, which is unexplained.

**Fix.** A node requests one more scan 1 s after the latest namespace that Linux has added through it. By then all paths have one size, so that scan disables none. The agent could have done it, but hosts without one need it too.

**Cost.** A node cannot tell a new path from a reconnected one, so each connection gets that scan too. A scan waits for the requests in flight on its node: on Linux 6.1 beside three rate-limited volumes, a second attachment took 25 s instead of 14 s (two runs each), and 1 s on 6.12. A disabled path stays so for that second, and for good on a node of an older release.

**Tests.** `linux_scans_once_more_after_it_has_added_namespaces`. The probe depends on the kernel's build, so no test uses it.
