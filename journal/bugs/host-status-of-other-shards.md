# Shards reported on hosts that they do not own

**Found by** models that tested the hosts and production parts: `hosts/second-machine-fences-live-owner-with-several-shards`, `hosts/takeover-of-silent-owner-is-late-with-several-shards`, `production/evicted-clone-returns-with-several-shards`, `production/rotation-ends-connections-with-several-shards` and `production/second-connect-gives-two-associations`.

**Symptoms.** With several shards, a live owner was fenced, a takeover took up to 24 s, an evicted clone returned after 30 s, a rotation dropped a secret in use, and a host got two associations with one node.

**Cause.** Every shard's `NvmeServer` knows every host, and none knew which were its own. Each answered probes and timed evictions, and the node kept the last status. Each also accepted a second Connect for any host.

**Fix.** `NvmeServer::owns_host`. The other shards serve the host's discovery log, and refuse its Connect with a retryable status. Filtering statuses in the shard would have left the second association. That one could also arise without a second Connect, when a connection was routed just before its host became known. The simulator now routes connections as the daemon does.

**Cost.** None.

**Tests.** `crates/nvme/tests/target/shards.rs`.
