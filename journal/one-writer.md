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

Release 0.2.0 only reported such machines, after four evictions in a row, and both kept writing.

| What identifies a machine | Result |
|---|---|
| The Host Identifier | Misses the usual case: a cloned image has the same `hostid` |
| The source address | Misses two programs on one machine, and splits a host with two networks |
| An identifier generated for each boot or process | Exact. The client library uses one, and so does the agent for an NQN of its own. Not for nvme-cli's NQN: newer kernels refuse a second identifier under one NQN, which would break the machine's other storage |
| Otherwise, identifier and address together | Chosen. The agent declares further addresses through an admitted connection |

| Who decides | Result |
|---|---|
| Each node, by probing its own association | Two nodes can choose differently, and a restart forgets. Kept only for clones that share identifier and address, which nothing else tells apart |
| A lease that the host renews | Healthy I/O would need the controller |
| The host's record | Chosen. Nodes admit the incumbent from their copy, and only a newcomer waits |

**The probe** is an ANA notice. Every supported host answers it with its next Asynchronous Event Request, so it needs no agent. A node without an association first allows the time for a reconnection, or a restart of all nodes would be a race that a clone can win.

**The fence takes no epoch.** A volume has one target at a time, and the newcomer reaches it only through a node that has applied the new record, ended the old association and finished its writes. A target that cannot be told is replaced by the usual failover. Admitting nobody in between keeps the two machines from writing to different volumes at once.

**A fenced boot or process never returns,** because its cache and queued writes predate the newcomer's. An identifier from a file survives a reboot, so it cannot be barred.

**Clones that share identifier and address** send identical Connects. A node's restart used to let either win that path. Now one node's conflict stops all nodes from giving that initiator a new association, so the clone gains none, and the incumbent loses paths instead of data. A boot identifier that the agent declares after connecting would be exact, but every reconnection would then wait for the agent.

## Identical clones that connect together

They could each win some nodes. A node has one association for a host, so each volume had one writer until its target moved.

| Option | Result |
|---|---|
| Tell them apart | A Connect carries only the NQNs, the Host Identifier and a controller ID, which Linux always sends as 0xFFFF on an admin queue (`nvmf_connect_admin_queue`). Nothing links two associations of one kernel |
| The agent declares a boot identifier before any write | Not built. It misses nvme-cli, and a reconnection would wait for the agent |
| End every association on a conflict | Not built. Any clone could stop a running host |
| Evict the associations younger than 12 s at the first conflict, and keep one if all are | Chosen. A clone tries every node, so an older association cannot be its own |

Two more holes were found while writing it. A Connect replaced an association that had no I/O queue yet, without a probe, so two racing clones could divide the nodes with no conflict at all. And nvme-cli never repeats a refused Connect, so the conflict would have expired while the kernel was still reconnecting the evicted path. Those attempts now prolong it, unless an agent has been seen.

The cost: an incumbent that reconnected just before a clone appeared loses those paths too. An eviction is [stored](bugs/evicted-clone-returns.md).

## A second SPDK process

`spdk_nvme_perf` has a new Host Identifier in each process, and gives up a Connect after 500 ms. The probe allowed the previous process 1.5 s to reconnect, and 12 s on a node that it had never used. Neither wait applies now after a shutdown notification, or to an initiator that was admitted while the node was running. Beside a running process, any PDU 50 ms into the probe answers it (before: 1 s), and the held Connect is refused when the controller withdraws the probe (before: after 4 s). Two programs on different volumes of one NQN stay refused, because both would see all its namespaces.

## The rules of release 0.5.0

The first machine that connects owns its NQN, and reconnects without the controller. Any other, such as a clone, is refused while the owner answers on any path. `status`, `get hosts` and a `host-conflict` event name it. An owner that is silent for 2 s is fenced and the newcomer admitted (`host-takeover`), so a host that reboots or changes its address returns by itself. A node that cannot save its records counts the owner as answering until its association there ends.

| Host | Identified by |
|---|---|
| The client library; the agent with an NQN other than `/etc/nvme/hostnqn` | A random host ID. Once fenced, it is refused until the program restarts or the machine reboots |
| Any other | `/etc/nvme/hostid` and the source address. The agent declares further addresses; nvme-cli alone must use one (`--host-traddr`) |

A host's record keeps 4,096 fenced IDs of the agent and of libraries before 0.4.0, and then refuses new ones. Once none of those can still run, detach its volumes, `delete host`, and attach them again.

After an orderly disconnect, the next machine or program is admitted at once. Programs that run together, such as two `spdk_nvme_perf`, each need an NQN. The second gets Controller Busy.

Clones that share both `hostid` and address, as behind NAT, send identical requests. So do clones of a running machine's memory, which share its random host ID. They are noticed when both try one node. Then:

- Paths older than 12 s stay, and newer ones are evicted. If all are new, one stays, so only one machine writes. The age counts at the first refusal, also if no controller led then. Without the agent, the path to a node that is away throughout the conflict is evicted too. If a node refuses a clone and restarts before a leader knows of the conflict, its path is evicted and all others count as new.
- Neither machine gets a new path until one has been stopped for 30 s, while the other keeps a path. If no path remains, stop one and run `voldrain delete conflict NQN`.
- Without the agent, an eviction also lasts until you end it, because a silent clone may only be frozen. Stop the clone for good, `nvme disconnect` the other machine's paths that are reconnecting, and 30 s later run `voldrain delete conflict NQN`. Then connect those paths again.

Such clones that are connected by hand to different nodes look like one machine. The agent and `nvme connect-all` try every node.
