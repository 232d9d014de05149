# One writer for each volume

**Problem.** `attach` accepted a second host, and a manifest whose host changed left both attached. Two mounts corrupt ext4. Counting attachments is not enough: a detach is only a record, and the target may not have seen it, or may still have the former host's writes in its queue when the next host reads the superblock.

## Closing the window

| Option | Result |
|---|---|
| Refuse the attach until every member has applied the detach | Rejected. It needs state that survives an election, blocks on a dead node, and misses queued writes |
| Store "a host was detached in this epoch", and take an epoch at the next attach | Rejected. One more field, and a plain detach would still promise nothing |
| Take an epoch at every attach | Rejected. A new volume would activate twice |
| Take an epoch at every detach, and when sharing ends | Chosen. No epoch of such a volume ever has two hosts, so I2 and I7 are the whole proof. The pause falls on a volume that has no host |

A forced detach used to skip the epoch if the target's node was offline. That node may only be cut off and later continue in the same epoch, so now only a run that has ended needs none. A repeated forced detach takes no epoch on a volume that is not shared, because an orchestrator retries it while the next host is already writing.

A manifest could have moved the volume by itself. It is refused instead, since the usual cause is an edit while the file system is still mounted.

## Two machines with one NQN

| Signal | Result |
|---|---|
| A different Host Identifier | Misses the usual case: a cloned image has the same `hostid`, and the client library derives it from the NQN |
| A different source address | Misses two programs on one machine and NAT, and a reboot with DHCP raises it |
| A new association evicts one that has I/O queues | A reboot does that once |
| Four such evictions in a row, at most 30 s apart | Chosen. A single host closes its connections before it reconnects, and any such end resets the count. 30 s covers Linux's default reconnect delay of 10 s |

Refusing the newcomer while the older association is alive would stop the corruption, but the node cannot tell that from a reconnect after a one-way partition, where it would add the Keep Alive timeout to the pause. The conflict is therefore only reported.
