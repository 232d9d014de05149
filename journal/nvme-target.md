# The NVMe target: sizes, identifiers and authentication

**Controller identifiers.** Linux refuses two controllers of one subsystem with the same identifier, reconnecting ones included. Ranges for each node were the first plan: 16 each would allow 4,094 node identifiers, which are never reused. But a host has one association with a node, and Linux keeps its controller across reconnects, so one identifier is enough: `node % 65,519 + 1`. The cost is that a host cannot use two network paths to one node.

**ANA groups.** Each namespace has a group of its own, because Linux then finds a new path's state in the log that it has already. On every notice it reads the whole log, and walks the controller's
namespaces once for each group. The group count was four times the namespaces at the Connect, and at least 1,024, which made that walk quadratic up to 134 million steps. It is now 1,024, and above that
the namespaces share one group for each state. [Many volumes on one host](many-volumes.md) has the measurements.

**Unknown namespaces** are answered with ANA inaccessible, never Invalid Namespace. After a restart a node cannot know which namespaces it once listed, and Linux keeps a stale path's last ANA state until its scan ends.

**A removed host stays connected.** Closing its association would leave the kernel reconnecting for ever with the stale namespace, so the device of a detached volume would never go away.

**A closed I/O queue leaves the admin queue for 5 s.** Linux closes I/O queues first and then writes the shutdown request. No I/O queue can join that association again.

**Timers.** A timer for each command or each Keep Alive would cost on every I/O. One pass over the connections every 500 ms finds all timeouts; only a held command brings that pass forward, to its exact deadline.

**Memory.** In-capsule data cannot be deferred, so the capsule is 32 KiB: 4 queues of 1,024 bound it to 128 MiB for each host. Reads and R2Ts wait while an association has 32 MiB in flight or unsent.

**DH-HMAC-CHAP** uses the NULL group only. A Diffie-Hellman exchange protects a guessable secret from a listener and yields a session key; these secrets are 256 random bits and nothing uses the key. It would also put modular exponentiation on a thread that serves I/O, for every queue of every reconnecting host.

Discovery is not authenticated, as on the kernel's target. The log gives addresses and a subsystem name to whoever knows a host's NQN.

**What the kernel's target showed about the client library.**

- With data digests, every write above 64 KiB failed: nvmet computes the digest over the command's whole data, so it cannot take a transfer that is split into several PDUs. The library now sends one PDU for each R2T when data digests are on.
- nvmet in 6.12 refuses a host that offers only the NULL group: its negotiation looks for a group that *differs* from its own (`tmp_dhgid != ctrl->dh_gid`). Offering a group that we do not implement would get past it and break against targets that choose the strongest, so the library cannot authenticate to that nvmet. The response computation is shared with our target, which the kernel's host does check.

**What the kernel's host showed about the cluster.**

- A device was lost when its single replica moved while the host was cut off. The old replica was trimmed at once, since the rule protected only connected hosts. The host came back to the old node first, where it had another volume, and the scan removed the only path it knew. Listing a removed namespace for a while on the old node was rejected: a drained node is rebooted next and would forget it. The controller now keeps the old replica until the host has been connected to the new node for 5 s, or for 10 minutes.
- Discarding 62 MiB freed nothing on two of three replicas. The first guess was a commit position that never reached the members. In fact a zeroed range takes no memory, so it never started a flush on an idle shard. Zeroed blocks now count toward the flush threshold.

**Switchover gap in the guest**, median of 12 windows against its control, in ms at queue depth 1 and 16. Every run shared the machine, so the ratio is the result. The control grows with the load, which flatters the ratio: the least loaded run has the highest.

| Run | 6.1 | 6.12 |
|---|---|---|
| Debug build, load about 40 (6.1) and 160 (6.12) | 7 : 4, 10 : 7 | 29 : 18, 46 : 29 |
| Release build, load about 110 | 13 : 10, 23 : 17 | 21 : 16, 31 : 30 |
| Release build, load about 100 | 11 : 9, 12 : 12 | 21 : 16, 15 : 10 |

## Cost of a command

`cargo run --release -p voldrain-nvme --example command_cost` measures the target's protocol work alone: 0.25 to 0.36 µs for a 4 KiB read or write on an idle 8-core AMD EPYC virtual machine.

## Closing a host's connection

A guest test lost fio to SIGPIPE when its host was given a first secret, which closes the connections that did not
authenticate. Linux sends a command in the submitting thread without `MSG_NOSIGNAL`. A closed socket answers further
data with a reset, and the next send fails with `EPIPE` and signals the application. An immediate reset does not help,
because only the first failed send reports `ECONNRESET`. The node now sends a FIN and discards its input until the host
closes, for at most 5 s and 16 MiB. A killed node cannot do that, so the signal remains possible there.
