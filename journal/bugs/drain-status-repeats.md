# One `drain-status` call took 450 MiB

**Found by** a model that tested the patching part: `patching/drain-status-duplicate-nodes`.

**How it showed.** A request named one node 2,000 times, and got its blockers 2,000 times.

**Cause.** The route did not remove repeated names.

**Fix.** It does.

**Tests.** `api::repeated_node_name_counts_once_in_a_drain_status`.
