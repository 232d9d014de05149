//! Each test asserts the right behaviour, and is expected to fail. See journal/bugs/linux-host-limits.md and
//! journal/bugs/reused-node-address-deletes-device.md.

use serde_json::json;

use crate::fixture::{Fixture, describe_volume, get_port};
use crate::guest::{HOST_NQN, Kernel};

#[test]
#[ignore = "boots a QEMU guest"]
#[should_panic(expected = "the detached volume's device remains")]
fn linux_6_12_detach_removes_the_device_without_the_agent_while_a_node_is_down() {
    let mut fixture = Fixture::start(Kernel::Linux6_12, 3, &[describe_volume("volume", "4MiB")]);
    fixture.connect_all("");
    fixture
        .run(&format!("voldrain cluster stop --dir $DIR node-2; voldrain detach volume --host {HOST_NQN}"));
    let path_count = fixture.guest.run(
        "has_lost_paths() { [ $(get_path_count) -le 1 ]; }; wait_until has_lost_paths; sleep 5; get_path_count",
    );
    assert_eq!(path_count, "0", "the detached volume's device remains");
}

#[test]
#[ignore = "boots a QEMU guest"]
#[should_panic(expected = "the first secret has deleted the device")]
fn linux_6_12_first_secret_on_the_cluster_keeps_the_device_without_the_agent() {
    let mut fixture = Fixture::start(Kernel::Linux6_12, 3, &[describe_volume("volume", "4MiB")]);
    fixture.connect_all("");
    fixture.run(&format!("voldrain host-secret set --host {HOST_NQN} --file $DIR/host.secret --generate"));
    let path_count = fixture.guest.run(
        "wait_until has_logged 3 'no key'
         for _ in $(seq 60); do ! has_path_count 0 || break; sleep 1; done
         get_path_count",
    );
    assert_ne!(path_count, "0", "the first secret has deleted the device");
}

#[test]
#[ignore = "boots a QEMU guest"]
#[should_panic(expected = "the new attachment waits for the node")]
fn linux_6_12_volume_is_attached_again_beside_the_only_path_of_another_on_a_stopped_node() {
    let mut single = describe_volume("single", "4MiB");
    single["replica_nodes"] = json!(["node-2"]);
    let mut fixture = Fixture::start(Kernel::Linux6_12, 3, &[describe_volume("volume", "4MiB")]);
    fixture.apply_volumes(&[single]);
    fixture.start_agent("");
    fixture.run(&format!(
        "voldrain cluster kill --dir $DIR node-2
         voldrain detach volume --host {HOST_NQN}; voldrain attach volume --host {HOST_NQN}"
    ));
    let nsid = fixture.get_volume("volume").attachments[0].nsid;
    let output = fixture.guest.run(&format!(
        "wait_until grep -q 'former attachment' /tmp/agent.log; sleep 10
         grep -qx {nsid} /sys/class/nvme/*/nvme*c*n*/nsid && echo added || echo ignored"
    ));
    assert_eq!(output, "added", "the new attachment waits for the node");
}

#[test]
#[ignore = "boots a QEMU guest"]
#[should_panic(expected = "the other node's namespace list has deleted the device")]
fn linux_6_12_device_outlasts_another_node_at_the_address_of_its_only_path() {
    let volumes = [("first", "node-0"), ("second", "node-1")].map(
        |(name, node)| json!({ "name": name, "size": "4MiB", "replica_nodes": [node], "hosts": [HOST_NQN] }),
    );
    let mut fixture = Fixture::start(Kernel::Linux6_12, 2, &volumes);
    fixture.start_agent("");
    let (first, second) = (fixture.get_volume("first"), fixture.get_volume("second"));
    let (first_port, second_port) = (get_port(&first, "node-0"), get_port(&second, "node-1"));
    fixture.run(&format!(
        "voldrain cluster kill --dir $DIR node-0; voldrain cluster kill --dir $DIR node-1
         sed -i 's/:{second_port}\"/:{first_port}\"/' $DIR/node-1/config.toml; voldrain cluster start --dir $DIR node-1"
    ));
    let output = fixture.guest.run(&format!(
        "wait_until has_logged 1 'Successfully reconnected'
         for _ in $(seq 60); do has_device {uuid} || break; sleep 1; done
         has_device {uuid} && echo kept || echo deleted",
        uuid = first.uuid
    ));
    assert_eq!(output, "kept", "the other node's namespace list has deleted the device");
}
