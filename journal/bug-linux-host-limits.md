# Three limits of Linux hosts that remain

The first was found with `hosts/reattach-with-node-down-has-no-device`, by a model that tested the hosts part. The others were known.

**A detached volume's device stays while one of its nodes is down.** Linux removes a namespace from a controller only in a scan of it, or by deleting the controller. Without the agent nothing can do either. The agent deletes it once the node is unlisted or the volume is attached again. Before that, the live nodes' lists look the same to it as for a volume whose other replicas were removed, whose last path must stay. A fix needs the nodes to name detached NSIDs, which was not built. Test: `linux_6_12_detach_removes_the_device_while_a_node_is_down`, expected to fail.

**A first secret that is set on the cluster first deletes the devices.** A node must end the unauthenticated associations, and ask the next Connect to authenticate. A controller without a key then fails with `ENOKEY` before it sends anything, and 6.12 deletes it (`nvmf_should_reconnect`). The Connect of a controller with a key is identical, so a node cannot ask only that one. Test: `linux_6_12_first_secret_on_the_cluster_keeps_the_device`, expected to fail.

**6.12 stays `resetting` on a last path.** See [secret-rotation.md](secret-rotation.md). A node now has several controller IDs, so the agent could connect a second controller before it deletes the hung one. That was not tried, and has no test.
