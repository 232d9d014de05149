# A suspected restore makes volumes wait for absent nodes

**Found by** reading the manual. `moved_store_continues_without_a_member_on_the_word_of_the_operator` reproduces it on real processes.

**Cause.** After `chmod`, or on a new or late controller, the watermark looks as after a restore, so a recovery starts.

**Why it stays.** Each wait was checked for missing evidence, and none is needless:

| The volume waits for | Because |
|---|---|
| An absent member | It can have continued with a node that joined later, or alone with a lower `min_copies` |
| An absent stale replica | `recover volume` can have chosen it |
| Every node, beside a restarted member | That member's disk can have been restored with the store |

This is the intended cost, so it has a passing test and no expected failure. The cold start's quorum would end these waits sooner. It protects only the data of volumes, though, not
secrets, labels or deletions, and it would extend [its open cases](cold-start.md), such as a salvage or a store of 0.3.0, to restores that are safe today. Recording the seal's mode and owner would excuse `chmod`, and with it a restore that `chown` follows.

**Remedy.** `status` names the nodes and `recover store --assume-current`.
