//! Two guests with one host NQN.

use crate::fixture::{Fixture, describe_volume, wait_until};
use crate::guest::{Guest, Kernel};

crate::test_on_both_kernels!(
    second_machine_is_refused_until_the_first_loses_power,
    identical_clones_that_divide_the_paths_keep_one
);

fn second_machine_is_refused_until_the_first_loses_power(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("volume", "4MiB")]);
    let mut clone = Guest::boot(kernel, None);
    fixture.start_agent("");
    let device = fixture.find_device("volume");
    let port = fixture.get_discovery_port();
    clone.run(&format!("voldrain host run --discovery 127.0.0.1:{port} >/tmp/agent.log 2>&1 &"));
    wait_until("status names the conflict", || {
        fixture.run("voldrain status -o json").contains("is refused while")
    });

    let target = fixture.get_volume("volume").target_node;
    for verb in ["kill", "start"] {
        fixture.run(&format!("voldrain cluster {verb} --dir $DIR controller-0 {target}"));
    }
    fixture.guest.run(&format!("wait_until are_controllers_live; write_block {device} A"));
    clone.run("has_path_count 0");

    fixture.guest = clone;
    fixture.wait_for_paths();
    let device = fixture.find_device("volume");
    assert_eq!(fixture.guest.run(&format!("read_block {device}")), "A");
    assert!(fixture.run("voldrain get events --kind host-takeover").contains("is fenced"));
    fixture.assert_consistent();
}

fn count_live_controllers(guest: &mut Guest) -> usize {
    // A controller may disappear after the glob, and is not live then.
    guest.run("cat /sys/class/nvme/*/state 2>/dev/null || true").matches("live").count()
}

/// Both guests have one source address, because QEMU translates theirs.
fn identical_clones_that_divide_the_paths_keep_one(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("volume", "4MiB")]);
    let mut clone = Guest::boot(kernel, None);
    let host_id = fixture.guest.run("cat /etc/nvme/hostid");
    clone.run(&format!("echo {host_id} >/etc/nvme/hostid"));
    let attachment = fixture.get_volume("volume").attachments.remove(0);
    let discovery_port = fixture.get_discovery_port();
    for (guest, path) in [&mut fixture.guest, &mut clone].into_iter().zip(&attachment.paths) {
        guest.run(&format!(
            "echo nqn={},transport=tcp,traddr=127.0.0.1,trsvcid={},hostnqn={},hostid={host_id},reconnect_delay=1 \
             >/dev/nvme-fabrics",
            attachment.subsystem_nqn, path.port, attachment.host_nqn
        ));
    }
    for guest in [&mut fixture.guest, &mut clone] {
        guest
            .run(&format!("voldrain host run --discovery 127.0.0.1:{discovery_port} >/tmp/agent.log 2>&1 &"));
    }
    wait_until("status names the conflict", || {
        fixture.run("voldrain status -o json").contains("share a host ID")
    });
    wait_until("one path remains", || {
        count_live_controllers(&mut fixture.guest) + count_live_controllers(&mut clone) == 1
    });

    if count_live_controllers(&mut clone) == 1 {
        std::mem::swap(&mut fixture.guest, &mut clone);
    }
    drop(clone);
    fixture.wait_for_paths();
    let device = fixture.find_device("volume");
    fixture.guest.run(&format!("wait_until are_controllers_live; write_block {device} A"));
    fixture.assert_consistent();
}
