# A host with the agent stayed locked out after a conflict

**Found by** a model that tested the clients part: `clients2-agent-locked-out-by-unheard-node`.

**Symptom.** A conflict expired beside a node without a controller. The owner rebooted and got no path, and `delete conflict` refused as long as its agent ran.

**Cause.** Only the agent's declaration of its addresses shows that a host runs it, and an agent with all its paths declared nothing. The eviction of the unheard node therefore had no end.

**Fix.** The agent declares on each new association. `delete conflict` accepts a host that has no path left, which also frees one with an older agent.

**Cost.** One admin command for each address and association.

**Test.** `agent_with_all_its_paths_declares_its_address_on_each_of_them`.
