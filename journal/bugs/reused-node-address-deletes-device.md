# Linux deletes a device when another node takes the address of its only path

**Found by** a model that tested the clients part: `clients3-swapped-node-addresses-delete-device`. Two nodes with single-replica volumes of one host restarted with each other's address. Both writers failed on 6.12. 0.3.0 has it too.

**Cause.** The kernel reconnects by itself, and a Connect names the subsystem but no node. The other node admits it, and the scan removes each NSID that this node does not list. The agent can neither redirect nor suspend a controller.

**Open, and no fix was tried.** A node cannot refuse that Connect, which equals the host's proper one. It could list the NSIDs of the host's other volumes and fail their Identify with a retryable status, because `nvme_scan_ns` then keeps a namespace that it has and adds none. That needs every NSID in `HostEntry`, an ANA state and a path error for each, and a rule that still removes the path of a replica that has moved. It would change every scan of every host.

**Test.** `linux_6_12_device_outlasts_another_node_at_the_address_of_its_only_path` is expected to fail.
