# A node that stopped could kill an application with SIGPIPE

**Found by** the guest tests, and known since: see [nvme-target.md](../nvme-target.md).

**Cause.** Linux sends commands in the application's thread without `MSG_NOSIGNAL`. A stopping node closed its sockets at once, so the next command was answered by a reset.

**Fix.** A node that still has a target, or a host that has not read that its path is inaccessible, sends a FIN, and discards input for up to 1 s until the host closes, as a running node does. A drained node gets no application's commands. When a process dies its kernel sends the reset, which nothing on the node can prevent.

**Wrong guess.** Asking whether the shard is retired: the shard of a host may own none of its volumes. Asking only whether a path is usable: a stopping node hands its targets over, and a slow host then still sends on the old path.

**A second case.** A guest's fio got SIGPIPE when the FIN came 25 ms after the switchover, before the guest had read its ANA log. Linux then shuts the socket down itself, while the application's thread still sends (inferred). So a shard without a usable path first keeps serving until its hosts have read that log and 50 ms more, for 1 s at most. Only a unit test covers this rule.

**Cost.** Up to 2 s at such a stop, beside a host that does not answer.

**Test.** `node_that_stops_does_not_reset_a_host_that_is_sending`, and `host_may_send_io_until_it_has_read_that_its_path_is_inaccessible`.
