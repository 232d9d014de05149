# Unread discovery logs exhausted a node's memory

**Found by** a model that tested the hosts part: `hosts/unread-discovery-logs-exhaust-node-memory`.

**Symptom.** 150 connections without a secret raised the resident memory by 600 MiB.

**Cause.** Unsent admin replies were limited only for each connection, to 4 MiB.

**Fix.** The replies of all connections that are no host's queue share 8 MiB on each shard (`nvme/src/server/unauthenticated.rs`). Beyond that, those with the most are closed. A shared buffer for the padding would not have sufficed: many small replies fill the same 4 MiB.

**Cost.** A discovery connection that is that far behind must reconnect.

**Test.** `unread_discovery_logs_of_all_connections_are_limited_together`.
