# A host that gained many volumes on one node was disconnected

**Found by** a model that tested the real programs, as a lead without a script: outgrowing the capacity paused all the host's volumes there for 6 s. A drain that adds replicas could cause it.

**Cause.** A host sizes its ANA log buffer when it connects, and each namespace had a group of 36 bytes. The node ended the association to make the host allocate more.

**Fix.** MNAN is always 16,384. When the namespaces outnumber the groups that the host allows for, they share one group for each state. Linux applies states by NSID (`nvme_update_ana_state`).

**Cost.** Linux reads at least 96 KiB of ANA log for each notice, instead of 36.

**Test.** `ana_log_fits_the_buffer_of_a_host_that_connected_with_fewer_namespaces`, which replaces the test of the reconnection.
