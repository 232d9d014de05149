# A node's new address was never connected, or made a host its own clone

**Found by** a model that tested the hosts part: `hosts/node-at-new-address-is-never-connected` and `hosts/new-advertised-address-makes-host-its-own-clone`. The shared controller ID of two nodes whose identifiers are equal modulo 65,519 was known.

**Cause.** A node had one NVMe controller ID. Linux rejects a new controller whose ID another has (`nvme_validate_cntlid`), and the agent keeps the old one while it is a last path. If the old address still worked, the agent's attempts were second Connects of one initiator, which is how a node recognizes a clone.

**Fix.** A node has four IDs. A host that ends an association after Identify Controller, and before it asks for queues, gets the next. The agent recognizes a node's former controller by the port ID in the discovery log, and does not connect the new address while that controller is live, or may reconnect within 12 s.

**Rejected.** An ID that is a hash of the endpoint would collide on half of the hosts with 300 nodes.

**Cost.** One rejected connection. Nodes of 0.3.0 ignore a silent-path report that names a further ID.

**Tests.** `host_that_rejects_the_controller_id_gets_another`, `new_address_of_a_node_is_connected_only_once_the_former_one_is_dead`, and `only_path_follows_its_node_to_a_new_address` on both guests.
