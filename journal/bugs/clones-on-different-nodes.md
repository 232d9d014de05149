# Identical clones on different nodes both write (open)

**Found by** a model that tested the known part: `known/k2-clones-on-different-nodes`.

**Symptom.** Two machines have one NQN, Host Identifier and source address. Each is connected to one node. Both write as the target moves, and nothing is reported.

**Cause.** Nothing that a plain NVMe host sends links two of its associations, and no node sees two Connects.

## Why no complete fix exists

Assume that a host with only a standard NVMe driver is supported, that a drain gives it no error and no lasting pause, and that it keeps its volume through a failover.

- **Run A.** One machine has associations with nodes 0 and 1.
- **Run B.** Two machines have one each.

The cluster must execute the write that node 1 receives after a switchover in A, and must not in B. It can decide only by what it receives. The standard gives a host no state that one controller can set and another can read, except the contents of the namespace. So for any behaviour of the cluster, let each machine of B send on its association what A's machine sends on it. Each is then a valid host, because an application may issue any read or write at any time. The cluster receives the same in both runs, so it fails one of them.

That is the worst case, but no artificial one: clones of one image run the same programs on the same blocks.

## What would catch some clones

| Method | Why it is no fix |
|---|---|
| Return the first write on node 1 with a path error, make node 0 optimized again, and see whether it arrives there | Clones that issue the same write pass. A single machine fails whenever its path to node 0 is down, which is so in every failover. Admitting the write in that case lets the clones alternate at each node's reboot |
| Refuse a switchover to a node unless the host has all its paths | Refuses every host that has lost a path, and clones can hold one and two of the three |
| Compare TCP timestamps or source ports | Linux randomizes them for each destination, and NAT or a proxy rewrites them |
| Require an identifier for each boot, declared by the agent on each association | Exact, except for clones of a running machine's memory, but ends the support of plain hosts. With the agent, clones already meet on a node |

Another model checked the argument and found that it holds for arbitrary standard hosts; it does not cover clones that one node has seen, and probes of Linux's per-subsystem state might catch Linux clones but are no complete fix and were not tested.

**Test.** `only_one_of_two_identical_clones_on_different_nodes_writes`, which is expected to fail.
