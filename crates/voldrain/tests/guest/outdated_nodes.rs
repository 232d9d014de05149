//! A node that is away, or returns changed, gives the kernel no outdated size, namespace or address.

use serde_json::{Value, json};

use crate::fixture::{Fixture, describe_volume, get_port};
use crate::guest::{HOST_NQN, Kernel};

crate::test_on_both_kernels!(
    node_that_has_missed_a_growth_shrinks_no_device,
    volume_is_attached_again_while_a_node_is_down,
    detach_removes_the_device_while_a_node_is_down,
    volume_is_attached_again_beside_a_detached_one_while_a_node_is_down,
    volume_is_attached_again_while_a_node_has_no_controller,
    volume_is_attached_again_after_its_host_was_deleted_while_a_node_was_down,
    growth_beside_rate_limited_volumes_disables_no_path_in_use,
    volume_that_is_attached_again_gets_every_path_without_the_agent,
    only_path_follows_its_node_to_a_new_address,
);

fn describe_placed_volume(nodes: &[&str]) -> Value {
    let mut volume = describe_volume("volume", "16MiB");
    (volume["replica_nodes"], volume["target_node"]) = (json!(nodes), json!(nodes[0]));
    volume
}

fn start_with_three_replicas(kernel: Kernel) -> Fixture {
    Fixture::start(kernel, 3, &[describe_placed_volume(&["node-0", "node-1", "node-2"])])
}

/// In a cluster of three, a restarted controller would wait for a frozen node.
fn start_with_spare_node(kernel: Kernel) -> Fixture {
    Fixture::start(kernel, 4, &[describe_placed_volume(&["node-0", "node-1", "node-2"])])
}

fn reattach_volume(fixture: &Fixture) {
    fixture
        .run(&format!("voldrain detach volume --host {HOST_NQN}; voldrain attach volume --host {HOST_NQN}"));
}

/// The node was the target, and still takes itself for it. The growth waits for it.
fn node_that_has_missed_a_growth_shrinks_no_device(kernel: Kernel) {
    let mut fixture = start_with_spare_node(kernel);
    fixture.connect_all("");
    let (device, port) = (fixture.find_device("volume"), get_port(&fixture.get_volume("volume"), "node-0"));
    // The controller's restart keeps the growth out of the frozen node's socket.
    fixture.run(
        "voldrain cluster freeze --dir $DIR node-0
         voldrain cluster kill --dir $DIR controller-0; voldrain cluster start --dir $DIR controller-0
         exit_code=0; voldrain grow volume --size 32MiB --timeout 8s || exit_code=$?; [ $exit_code = 3 ]",
    );
    fixture.guest.run("wait_until grep -q connecting /sys/class/nvme/*/state");
    fixture.run("voldrain cluster kill --dir $DIR controller-0; voldrain cluster thaw --dir $DIR node-0");
    fixture.guest.run(&format!(
        "wait_until are_controllers_live; wait_until has_logged 1 'Identify namespace failed'
         has_size {device} $((16 << 20))"
    ));
    fixture.run("voldrain cluster start --dir $DIR controller-0");
    fixture.guest.run(&format!("wait_until has_size {device} $((32 << 20))"));
    let write_last_block =
        format!("dd if=/dev/zero of={device} bs=4096 seek=8191 count=1 oflag=direct status=none");
    fixture.guest.run(&format!(
        "directory=$(dirname $(grep -l trsvcid={port} /sys/class/nvme/*/address))
         wait_until grep -qx 65536 $directory/nvme*n*/size; {write_last_block}"
    ));
    assert_eq!(fixture.guest.run("dmesg | grep 'capacity change from 65536' || true"), "");
    fixture.assert_consistent();
}

fn volume_is_attached_again_while_a_node_is_down(kernel: Kernel) {
    let mut fixture = start_with_three_replicas(kernel);
    fixture.start_agent("");
    let device = fixture.find_device("volume");
    fixture.guest.run(&format!("write_block {device} A"));
    fixture.run("voldrain drain node-2 --label patch --retire; voldrain cluster stop --dir $DIR node-2");
    reattach_volume(&fixture);
    fixture.guest.run(
        "wait_until grep -q 'disconnected.*former attachment' /tmp/agent.log; wait_until has_path_count 2",
    );
    let device = fixture.find_device("volume");
    assert_eq!(fixture.guest.run(&format!("read_block {device}")), "A");
    fixture.run("voldrain cluster start --dir $DIR node-2; voldrain uncordon node-2 --label patch");
    fixture.wait_for_paths();
}

/// Waits until the device with `uuid` is that of `nsid`, and returns its first block.
fn read_new_device(fixture: &mut Fixture, uuid: &str, nsid: u32) -> String {
    fixture.guest.run(&format!(
        "has_new_device() {{ device=$(find_device {uuid}) && [ -b $device ] && grep -sqx {nsid} /sys/block/${{device#/dev/}}/nsid; }}
         wait_until has_new_device; read_block $device"
    ))
}

fn detach_removes_the_device_while_a_node_is_down(kernel: Kernel) {
    let mut fixture = start_with_three_replicas(kernel);
    fixture.start_agent("--removal-delay 1h");
    fixture
        .run(&format!("voldrain cluster stop --dir $DIR node-2; voldrain detach volume --host {HOST_NQN}"));
    fixture.guest.run("wait_until has_path_count 0");
}

fn volume_is_attached_again_beside_a_detached_one_while_a_node_is_down(kernel: Kernel) {
    let mut fixture = start_with_three_replicas(kernel);
    // No node that stays up has a replica of it.
    fixture.apply_volumes(&[
        json!({ "name": "other", "size": "4MiB", "replica_nodes": ["node-2"], "hosts": [HOST_NQN] }),
    ]);
    fixture.start_agent("");
    let device = fixture.find_device("volume");
    fixture.guest.run(&format!("write_block {device} A"));
    fixture.run(&format!(
        "voldrain cluster kill --dir $DIR node-2; voldrain detach other --host {HOST_NQN} --no-wait"
    ));
    reattach_volume(&fixture);
    let volume = fixture.get_volume("volume");
    assert_eq!(read_new_device(&mut fixture, &volume.uuid.to_string(), volume.attachments[0].nsid), "A");
    fixture.run("voldrain cluster start --dir $DIR node-2");
    fixture.wait_for_paths();
}

fn volume_is_attached_again_while_a_node_has_no_controller(kernel: Kernel) {
    let mut fixture = start_with_spare_node(kernel);
    let port = fixture.get_discovery_port();
    // The association outlasts the freeze.
    fixture.connect_all("--keep-alive-tmo=600");
    let device = fixture.find_device("volume");
    fixture.guest.run(&format!("write_block {device} A"));
    // The controller's restart keeps the detach out of the frozen node's socket.
    fixture.run(
        "voldrain cluster freeze --dir $DIR node-2
         voldrain cluster kill --dir $DIR controller-0; voldrain cluster start --dir $DIR controller-0",
    );
    reattach_volume(&fixture);
    let volume = fixture.get_volume("volume");
    fixture.run("voldrain cluster kill --dir $DIR controller-0; voldrain cluster thaw --dir $DIR node-2");
    fixture.guest.run(&format!(
        "wait_until has_path_count 1; are_controllers_live
         voldrain host run --discovery 127.0.0.1:{port} >/tmp/agent.log 2>&1 &"
    ));
    assert_eq!(read_new_device(&mut fixture, &volume.uuid.to_string(), volume.attachments[0].nsid), "A");
    fixture.run("voldrain cluster start --dir $DIR controller-0");
    fixture.wait_for_paths();
}

fn volume_is_attached_again_after_its_host_was_deleted_while_a_node_was_down(kernel: Kernel) {
    let mut fixture = start_with_three_replicas(kernel);
    // Without the agent, which would remove the device at the detach.
    fixture.connect_all("");
    let device = fixture.find_device("volume");
    fixture.guest.run(&format!("write_block {device} A"));
    fixture.run(&format!(
        "voldrain cluster stop --dir $DIR node-2; voldrain detach volume --host {HOST_NQN}
         voldrain delete host {HOST_NQN}; voldrain cluster start --dir $DIR node-2
         voldrain attach volume --host {HOST_NQN}"
    ));
    fixture.guest.run("wait_until has_path_count 1");
    fixture.start_agent("");
    let device = fixture.find_device("volume");
    assert_eq!(fixture.guest.run(&format!("read_block {device}")), "A");
    fixture.guest.run("wait_until are_controllers_live");
}

/// The kernel's scan of the target's node waits for the requests of each rate-limited volume there.
fn growth_beside_rate_limited_volumes_disables_no_path_in_use(kernel: Kernel) {
    let names = ["limited-0", "limited-1"];
    let limited_volumes = names.map(|name| {
        let mut volume = describe_placed_volume(&["node-0"]);
        (volume["name"], volume["max_iops"]) = (json!(name), json!(5));
        volume
    });
    let mut fixture = Fixture::start(kernel, 3, &limited_volumes);
    // It has the highest NSID, so it is scanned last.
    fixture.apply_volumes(&[describe_placed_volume(&["node-0", "node-1", "node-2"])]);
    fixture.connect_all("");
    let jobs = names.map(|name| format!("--name={name} --filename={}", fixture.find_device(name))).join(" ");
    let device = fixture.find_device("volume");
    fixture.guest.run(&format!(
        "fio --direct=1 --ioengine=libaio --rw=randread --iodepth=22 --time_based --runtime=1h --eta=never {jobs} >/tmp/fio.log 2>&1 &
         is_queue_full() {{ [ $(cat /sys/block/nvme*c*n*/inflight | awk '{{ sum += $1 }} END {{ print sum }}') -ge 40 ]; }}
         write_once() {{ write_block {device} A; }}
         wait_until is_queue_full; start_loop writer write_once; wait_for_loops; dmesg -C"
    ));
    fixture.run("voldrain grow volume --size 32MiB");
    fixture.guest.run(
        "has_grown_paths() { [ \"$(cat /sys/class/nvme/*/nvme*c*n*/size | grep -cx 65536)\" = 3 ]; }
         wait_until has_grown_paths; wait_for_new_iteration; stop_loops",
    );
    let log = fixture.guest.run("dmesg");
    assert!(!log.contains("no usable path"), "the growth has disabled the target's path:\n{log}");
}

fn volume_that_is_attached_again_gets_every_path_without_the_agent(kernel: Kernel) {
    let mut fixture = start_with_three_replicas(kernel);
    fixture.connect_all("");
    fixture.run("voldrain cluster kill --dir $DIR node-2");
    reattach_volume(&fixture);
    fixture.guest.run("wait_until has_logged 2 'duplicate IDs in subsystem'");
    fixture.run("voldrain cluster start --dir $DIR node-2");
    let nsid = fixture.get_volume("volume").attachments[0].nsid;
    fixture.guest.run(&format!(
        "has_new_paths() {{ [ \"$(cat /sys/class/nvme/*/nvme*c*n*/nsid | grep -cx {nsid})\" = 3 ]; }}
         wait_until has_new_paths"
    ));
    let device = fixture.find_device("volume");
    assert_eq!(fixture.guest.run(&format!("write_block {device} A; read_block {device}")), "A");
}

fn only_path_follows_its_node_to_a_new_address(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 2, &[describe_placed_volume(&["node-0"])]);
    // The host learns the new address through this volume's node.
    fixture.apply_volumes(&[
        json!({ "name": "other", "size": "4MiB", "replica_nodes": ["node-1"], "hosts": [HOST_NQN] }),
    ]);
    fixture.start_agent("--removal-delay 1s");
    let device = fixture.find_device("volume");
    fixture.guest.run(&format!("write_block {device} A"));
    let old_port = get_port(&fixture.get_volume("volume"), "node-0");
    let new_port = voldrain_cluster::reserve_address().unwrap().port();
    fixture.run(&format!(
        "voldrain cluster kill --dir $DIR node-0; sed -i 's/:{old_port}\"/:{new_port}\"/' $DIR/node-0/config.toml
         voldrain cluster start --dir $DIR node-0"
    ));
    assert_eq!(fixture.guest.run(&format!("read_block {device}")), "A");
    fixture.guest.run("wait_until are_controllers_live");
    assert!(!fixture.run("voldrain get events").contains("host-conflict"));
    fixture.assert_consistent();
}
