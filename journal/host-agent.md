# Host agent: discovery in user space

**Problem.** The kernel must be told about each new node before a volume can move there, and about each departed one, without a namespace ever losing its last path.

| Option | Evidence |
|---|---|
| nvme-cli's persistent discovery with udev rules | Only adds connections, and follows one discovery controller for each command. Read, not run |
| nvme-stas | Can disconnect, but is not in Debian 12. Not run |
| A kernel discovery controller, with uevents and ioctls | A second implementation of discovery failover, testable only in a guest. Not built |
| The client library's discovery, plus writes to `/dev/nvme-fabrics` and sysfs | Chosen: one implementation, and tests need only a directory tree |

The kernel creates controllers under one lock, so the agent exchanges ICReq and ICResp with a node first. A TCP connection alone would not do, because a frozen process still accepts one.

An unlisted controller that holds a namespace's last path is kept for ever, even if the volume was detached. The agent cannot tell that from an outdated log, and the wrong guess would delete a mounted device.

sysfs has no volume names, so the target puts the name in the vendor-specific bytes of Identify Namespace. Asking the controller instead would have needed credentials on every host.

## The rules of release 0.5.0

### The agent

The agent follows the discovery log and tells the kernel which nodes to connect to. It is not in the I/O path and needs no controller. It removes a device's last path only once a node has told it that the attachment has ended, and otherwise logs `keeping nvmeN`: start or drain that node, or once the volume is detached run `nvme disconnect --device nvmeN`.

| Flag | Default | Meaning |
|---|---|---|
| `--discovery ADDRESS[:PORT],...` | port 4420 | One of these nodes, or a connected one, must hold a replica for this host. The connected ones may be asked only after 2 s |
| `--host-nqn`, `--nvme-dir` | `/etc/nvme/hostnqn` | The host's identity |
| `--secret-file` | | Read at the start |
| `--io-queues` | 2 | Connections to each node, up to 4 |
| `--keep-alive-seconds` | 10 | With less, 6.1 may wait that long after a silent target |
| `--digests` | off | CRC-32C on the wire |
| `--no-peer-routes` | | Adds no routes |
| `--removal-delay` | `10s` | How long a node is unlisted, or its controller `resetting`, before it is disconnected |

`voldrain host run --help` names their environment variables, for `/etc/voldrain/host.env`.

### Silent targets

After a target's node loses power or hangs, the kernel waits for its Keep Alive timeout, long after the failover. The agent ends that wait. When a node has ignored the agent's own Keep Alive for 400 ms, or up to 2 s on a noisy link, the agent reports it through the other nodes. That records a `silent-path` event, and switches over the volumes that no other host reaches there. Once another node serves one of them, the agent aborts root's TCP connections to that address and port. If other nodes serve all of them, a quarter of that silence suffices.

That needs `CAP_NET_ADMIN`, the host's network namespace, `tcp_diag` and `CONFIG_INET_DIAG_DESTROY`. If the agent is stopped or logs `cannot abort`, the kernel's timers allow a pause of 15 s on 6.12 and 25 s on 6.1, which `--keep-alive-seconds 5` halves. On 6.1 a failover that takes over 2 s can also pause for 15 s.

### What a host sees

| Event | Effect |
|---|---|
| Switchover | A pause of milliseconds. No connection is opened or closed |
| A replica's node fails | Writes pause until the replica is dropped, unless it was retired |
| The target's process dies | I/O pauses until the failover. Without the agent, 6.1 can wait 6 s longer |
| The target's node goes silent | The same with the agent, and several seconds longer without it |
| No node can serve a volume | I/O waits, without a deadline or an error |
| `grow` | The device grows once every node of the volume has confirmed the growth. While one is down or its disk hangs, also one whose replica was rebuilt elsewhere, the growth stays pending and the volume's message names that node. Its return, `delete node` or a detach ends the wait. Then grow the file system. Linux enables each standby path again when it has scanned it, which on 6.1 takes up to 5 s for each volume at its rate limit on that node. A drain waits for that scan, and so does I/O after a failover |
| `detach` | The device disappears, and further I/O fails. The agent disconnects an unreachable node that still has it. The device stays, and its I/O waits, without the agent, if that node has an attached volume's only path, or while it reaches the host but no controller |
| `attach` while that device stays | The agent disconnects the node, and the volume gets a new device. It waits for the node without the agent, or if that node has an attached volume's only path |
| `attach` after `delete host` | The host has a new subsystem. The agent disconnects the former one's controllers. Without it, `nvme disconnect` them, or the volume may get no device |
| A node's address changes | The agent connects to the new one once the old one no longer answers or no volume needs it. If another of the host's nodes takes the old one, Linux removes the paths that it had there, and with a last path its device |
| A node has no controller | It adds no path, except to the volumes that it serves |

The kernel messages `Failed to read smart log`, `Identify namespace failed (11)`, `Duplicate cntlid` and `no usable path - requeuing I/O` are harmless. With `failed to send request -32`, a node died while an application's thread was sending, and **Linux can send that thread SIGPIPE**. A running node avoids this by giving the host 5 s to close its side, and one that stops gives it 1 s. Before that, a drained node waits up to 1 s until its hosts have read that their paths are inaccessible.

### Features and limits

| | |
|---|---|
| Commands | Read, Write, Flush, Write Zeroes and Deallocate. The last two free space on every replica, and the range reads as zeros |
| Logical block size | 4 KiB, or 512 bytes with `--logical-block-size 512` |
| Transfers | 1 MiB, and 32 KiB in the capsule |
| Volumes | 16,384 a host, and Linux is measured with about 1,000. Beyond 128 on one node, a drain waits until the host has paused or finished its scan of new ones |
| Associations | One for each host and node, so no two network paths to one node |
| Authentication | SHA-256, SHA-384 or SHA-512 with the NULL group, on every queue. No controller secret. A wrong secret gets a retryable status, so Linux keeps its devices |
| Discovery | On the I/O port. A node with 16,384 discovery connections refuses hosts that have no path to it. It closes unauthenticated connections that together leave 8 MiB of replies unread on one shard |
| Bad input | A malformed PDU, or one left incomplete for 20 s, ends only that association |
| Other initiators | Need ANA, and are disconnected if they ignore its notice for 2 s after a switchover |

A host that is cut off keeps one of its paths to a volume whose replicas all move for 10 minutes, or until the leader changes. If it is away for longer, its device may be replaced, and must be mounted again.
