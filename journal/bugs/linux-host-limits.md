# Three limits of Linux hosts

The first was found with `hosts/reattach-with-node-down-has-no-device`, by a model that tested the hosts part. The others were known.

## A detached volume's device stayed while one of its nodes was down

Linux removes a namespace from a controller only in a scan of it, or by deleting the controller. The agent now [learns of the detach](detached-volume-blocks-reattach.md) and deletes it.

**Open without the agent.** The node is down and no other controller's answer affects its namespaces, so no target can fix that. Test: `linux_6_12_detach_removes_the_device_without_the_agent_*`, expected to fail.

**Open beside an attached volume whose only path is on that node.** Deleting the controller would fail that volume's I/O, so the agent keeps it, and a new attachment waits. The agent could first give that volume a path to a placeholder target of its own. That was not tried: the kernel would keep reconnecting to a local port, which any user can take once the agent stops. Test: `linux_6_12_volume_is_attached_again_beside_the_only_path_*`, expected to fail.

## A first secret that was set on the cluster first deleted the devices

**Cause.** A node must end the unauthenticated associations, and ask the next Connect to authenticate. A controller without a key then fails with `ENOKEY` before it sends anything, and 6.12 deletes it (`nvmf_should_reconnect`).

**Fix.** An agent without a secret connects with a placeholder, if `/dev/nvme-fabrics` lists the option. A node that requires no secret never sees it. One that does answers with a retryable status, and sysfs takes the real secret later. So a single-replica volume needs no drain for its first secret either.

**Open for a controller that was created without any secret.** Its Connect is identical to that of one with a key, so a node cannot ask only the latter, and `dhchap_secret_store` refuses to give it one.

**Tests.** `only_path_outlasts_a_first_secret_that_the_cluster_gets_before_the_agent` and `only_path_takes_a_first_secret_*` on 6.12. `linux_6_12_first_secret_on_the_cluster_keeps_the_device_without_the_agent` is expected to fail.

## 6.12 stayed `resetting` on a last path

**Cause.** A [deadlock in the kernel](../secret-rotation.md), which only the controller's deletion ends. That would have deleted the device.

**Fix.** The agent first connects a second controller to the node, with `duplicate_connect`. The kernel rejects its ID once, the node offers its next one, and the agent deletes the hung controller when the new one has its paths. The pause is the removal delay and a few seconds.

**Tests.** `hung_controller_with_a_last_path_is_removed_once_a_second_one_has_that_path` for the agent, and `device_whose_only_controller_hangs_is_kept_and_resumes` on 6.12.
