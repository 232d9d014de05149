# A volume that was attached to the same Linux host again lacked paths, or a device

**Found by** a model that tested the hosts part: `hosts/reattach-with-node-down-has-no-device` and `hosts/reattach-without-agent-loses-paths`.

**Cause.** A new attachment has a new NSID and the same UUID. Linux ignores it while any controller has the old NSID, even a reconnecting one (`nvme_init_ns_head`), and nodes sent one notice.

**Fix.** Linux identifies a namespace twice when it adds it, and once when it ignores it. A node repeats its notice, at doubling intervals, until it has seen the second command. A change of the volume's record restarts the intervals. The agent asks the live controllers about any namespace that has no live path. If one lists its UUID under a later NSID, the agent deletes the unreachable controllers that hold it.

**Rejected.** Reusing the NSID would let I/O that waits in the former device land after the new attach. A new UUID would change the device's name.

**Limit.** Linux removes a namespace from a reconnecting controller only together with all its others. So without the agent, or if that controller has an attached volume's only path, the volume waits for the node.

**Tests.** `notice_is_repeated_until_linux_has_added_the_namespace`, `unreachable_controller_is_removed_only_if_it_holds_a_former_attachment_and_no_last_path`, and the two scenarios with `attached_again` on both guests.
