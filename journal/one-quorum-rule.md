# One quorum rule for restored stores

**Problem.** A store that is rolled back with its machines is revealed only by nodes. [The witnesses](bugs/cold-start.md) save only selected changes, and rules for each volume cover the rest. Those rules are hard to follow, and 13 scenarios of the reconciler are expected to fail. A review proposed one rule instead: no commit takes effect until a majority of the witnesses has saved its revision, and no leader acts until it has heard from a set that intersects each majority.

**Prototype.** The commit "Prototype one quorum rule for restored stores" (e3740bd5) holds each transaction that changes a volume or a host until that majority has saved it, and replaces the rules for each volume by the count of witnesses. All nodes stay witnesses, because the scenarios choose their absent nodes by that. The review's set of five or seven would need a majority of those, so three or four crashed nodes could stop every failover of the fleet.

| The 13 expected failures | Result |
|---|---|
| Three stalls after a restart of the control plane, among them the dead node of three | Closed |
| A name or a namespace identifier is reused beside half or most of the nodes (two) | Closed, because the first command no longer completes |
| A rollback to before an override or a salvage without a quorum (two), or to before the absent nodes joined | Not reached, because the lost history stalls in the prototype. A product needs the same overrides, which return these cases |
| Two more nodes are rolled back; a detach beside a rolled-back member; a node that joined later; two waits after a power loss | Open |

Another 36 of the 151 scenarios of restores and cold starts failed. Most time out because a failover, a drop or a delta waits when exactly half of the nodes or more are down. Two members of a four-node cluster are enough, and today that volume continues. Others assert today's quorum or waits. Two expect a volume to wait where the prototype continued, and whether that was wrong was not examined.

| Simulator, 8 nodes: from a process's crash until its volumes serve | Today | One rule |
|---|---|---|
| Free network, two seeds | 6, 9 ms | 6, 14 ms |
| Half of the needed bandwidth, two seeds | 200, 292 ms | 200, 420 ms |

**Decision.** Rejected. It closes five of the 13, and puts a round trip and a save on half of the fleet into every failover, which is the longest pause of a patch night. The overrides and the adoption from all nodes remain, so less code would go than the review estimated.

**Two of three witnesses alone** was tried too, in the same commit. It ends the outage that one crashed machine causes in a three-node cluster, and changes four scenarios. The last node of three then needs `recover store --assume-current` before it can continue alone, and a later rollback to before that serves old data, which today it cannot. That trades a stall with a one-command remedy for a wrong answer, so it was not adopted.
