# A volume that served nothing was `healthy`

**Found by** a model that tested the core: `core-stalled-volume-reported-healthy`. The disk of a single replica was full, and `wait` exited with 0.

**Cause.** A target that had given up its path still reported that it served. A member fails only beside another that makes progress.

**Fix.** The target reports the stall. The volume is then `unavailable`, and names the disks to check.

**Cost.** None.

**Test.** `volume_whose_only_disk_hangs_is_unavailable` in the simulator.
