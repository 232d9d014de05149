# Hosts report silent paths

**Problem.** A host that was cut off from a healthy target paused for 19 s. Only the node could tell the controller, after three Keep Alive intervals, and the controller then waited 3 s more.

**Chosen.** After 400 ms without an answer to a Keep Alive, the host names that NVMe controller to the volume's other nodes, in the vendor-specific feature 0xC0. The controller treats that one path as absent for 10 s, and the existing rule that a target follows its hosts makes the switchover. A shorter Keep Alive timeout was rejected, because it resets a controller on every stall.

A report moves only that host's volumes, and a shared one only if no other host reaches its target. A reported node is no destination for such a move, which bounds the rate. The threshold is fixed, and has not met a noisy network.
