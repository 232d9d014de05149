# A node's new address was never connected, or made a host its own clone

**Found by** a model that tested the hosts part: `hosts/node-at-new-address-is-never-connected` and `hosts/new-advertised-address-makes-host-its-own-clone`. The shared controller ID of two nodes whose identifiers are equal modulo 65,519 was known.

**Cause.** A node had one NVMe controller ID. Linux rejects a new controller whose ID another has (`nvme_validate_cntlid`), and the agent keeps the old one while it is a last path. If the old address still worked, the agent's attempts were second Connects of one initiator, which is how a node recognizes a clone.

**Fix.** A node has four IDs. A host that ends an association after Identify Controller, and before it asks for queues, gets the next. The agent recognizes a node's former controller by the port ID in the discovery log, and does not connect the new address while that controller is live, or may reconnect within 12 s.

**Rejected.** An ID that is a hash of the endpoint would collide on half of the hosts with 300 nodes.

**Cost.** One rejected connection. Nodes of 0.3.0 ignore a silent-path report that names a further ID.

**Tests.** `host_that_rejects_the_controller_id_gets_another`, `new_address_of_a_node_is_connected_only_once_the_former_one_is_dead`, and `only_path_follows_its_node_to_a_new_address` on both guests.

## Both addresses were listed

**Found by** a model that tested the clients part: `clients3-new-node-address-locks-out-host`. A node without a controller still listed the former address, and the host connected to both. After the next restarts it had no path.

**Cause.** The agent looked for a former controller only at unlisted addresses. The library ignored port IDs, which was harmless until [every association was probed](memory-clones.md).

**Fix.** Two endpoints with one port ID are one node, unless a single log has listed both. The library tries them in turn, and keeps one association. The agent connects the higher address only if the lower one does not answer, or has stayed unconnected for 12 s. Those 12 s now count only while the node answers, because they used to expire during its reboot.

**Cost.** A silent former address delays the library's attempt on the new one by up to `max_reconnect_interval`.

**Tests.** `node_that_is_listed_at_two_*` for both, `new_address_is_connected_while_the_former_one_is_listed_*` for the library, and `new_address_is_not_connected_beside_a_live_one_*` for the agent.
