//! A node that is away, or returns changed, gives the kernel no outdated size, namespace or address.

use serde_json::{Value, json};

use crate::fixture::{Fixture, describe_volume, get_port};
use crate::guest::{HOST_NQN, Kernel};

crate::test_on_both_kernels!(
    node_that_has_missed_a_growth_shrinks_no_device,
    volume_is_attached_again_while_a_node_is_down,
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

fn reattach_volume(fixture: &Fixture) {
    fixture
        .run(&format!("voldrain detach volume --host {HOST_NQN}; voldrain attach volume --host {HOST_NQN}"));
}

/// The node was the target, and still takes itself for it.
fn node_that_has_missed_a_growth_shrinks_no_device(kernel: Kernel) {
    let mut fixture = start_with_three_replicas(kernel);
    fixture.connect_all("");
    let (device, port) = (fixture.find_device("volume"), get_port(&fixture.get_volume("volume"), "node-0"));
    // The controller's restart keeps the growth out of the frozen node's socket.
    fixture.run(
        "voldrain cluster freeze --dir $DIR node-0
         voldrain cluster kill --dir $DIR controller-0; voldrain cluster start --dir $DIR controller-0
         voldrain grow volume --size 32MiB",
    );
    fixture.guest.run(&format!(
        "wait_until has_size {device} $((32 << 20)); wait_until grep -q connecting /sys/class/nvme/*/state"
    ));
    fixture.run("voldrain cluster kill --dir $DIR controller-0; voldrain cluster thaw --dir $DIR node-0");
    let write_last_block =
        format!("dd if=/dev/zero of={device} bs=4096 seek=8191 count=1 oflag=direct status=none");
    fixture.guest.run(&format!(
        "wait_until are_controllers_live
         has_scanned() {{ has_logged 1 'Identify namespace failed' || has_size {device} $((16 << 20)); }}
         wait_until has_scanned; has_size {device} $((32 << 20)); {write_last_block}"
    ));
    fixture.run("voldrain cluster start --dir $DIR controller-0");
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
