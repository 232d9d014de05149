# Reports of silent paths

**The threshold** was first a fixed 400 ms. Healthy virtual machines had shown round trips of 211 ms, so it is now three times the slowest recent Keep Alive of that link, between 400 ms and 2 s, halved every 30 s.

**A host that loses its whole network** first queued reports on its other, idle paths. They arrived when the network returned, and moved healthy targets. Now a report goes only through a node that has answered a Keep Alive since the silence began.

**Abandoning the old path.** After a power loss the client waited until a command was 750 ms old, which alone misses the goal of 400 ms. Lowering `stall_timeout` to 250 ms was rejected: an overloaded old target that answers its admin queue would lose the association, and its other volumes would pause. The 250 ms apply only if the admin queue is silent too, and only on a link whose threshold is at its minimum.

**A wrong guess: only late requests need a report.** The benchmark's host cut took 2,629 ms where 700 were expected. A host that was idle towards the node dropped its association at the 5 s admin timeout, without a report. Its next request had no path to be late on, and waited for the node to notice. Now that timeout also reports the node.

**The agent's abort** waited for the same threshold. A frozen target once paused a Linux guest for 2.29 s, which fits the largest threshold of 2 s plus a Keep Alive interval of 250 ms (inferred, not reproduced). Once another node serves the volume, the agent now waits at most 750 ms, like the client library.

## A report outlived the node's restart

In a guest test a host reported a node 160 ms before that node's new run connected. The host had a live path again 12 s
later, but a `move` back to the node was undone, because the report lasted 20 s whatever happened meanwhile.

A restart now ends a node's reports. A reconnection withdraws the host's report, but only once: a host controls its
reconnections, and could otherwise move its volumes without bound. A relay repeats a report for a second, which would use
up that one withdrawal, so only a report's first appearance counts.
