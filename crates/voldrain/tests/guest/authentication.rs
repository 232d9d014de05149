//! DH-HMAC-CHAP and secret rotation. Debian builds DH-HMAC-CHAP only into 6.12.

use crate::fixture::{CONNECT_OPTIONS, Fixture, describe_volume, get_port};
use crate::guest::{HOST_NQN, Kernel};

const AGENT_FLAGS: &str = "--secret-file /share/secret --digests";

fn start_fixture(replica_count: u8) -> Fixture {
    let mut volume = describe_volume("private", "16MiB");
    volume["replicas"] = replica_count.into();
    Fixture::start(Kernel::Linux6_12, 3, &[volume])
}

fn set_secret(fixture: &Fixture, flags: &str) {
    let path = fixture.guest.get_share_path("secret");
    fixture.run(&format!("voldrain host-secret set --host {HOST_NQN} --file '{}' {flags}", path.display()));
}

/// Returns a fixture whose guest runs the agent with a secret, and fio with verification.
fn start_authenticated_load(replica_count: u8) -> Fixture {
    let mut fixture = start_fixture(replica_count);
    set_secret(&fixture, "--generate");
    fixture.start_agent(AGENT_FLAGS);
    let device = fixture.find_device("private");
    fixture.guest.run(&format!("start_loop fio verify_device {device}; wait_for_loops"));
    fixture
}

fn restart_agent(fixture: &mut Fixture) {
    fixture.guest.run("kill $(busybox pidof voldrain)");
    fixture.start_agent(AGENT_FLAGS);
}

fn rotate_secret(fixture: &mut Fixture) {
    std::fs::remove_file(fixture.guest.get_share_path("secret")).unwrap();
    set_secret(fixture, "--generate");
    restart_agent(fixture);
}

/// Checks that the guest regains its path to `node` and that fio continues there without an error.
fn assert_path_recovers(fixture: &mut Fixture, node: &str) {
    fixture.wait_until_healthy();
    fixture
        .guest
        .run("has_live_paths() { are_controllers_live && has_path_count 3; }; wait_until has_live_paths");
    fixture.run(&format!("voldrain move private --to {node}"));
    fixture.guest.run("wait_for_new_iteration; stop_loops");
    fixture.assert_consistent();
}

#[test]
#[ignore = "boots a QEMU guest"]
fn host_connects_only_with_the_secret() {
    let mut fixture = start_fixture(3);
    // A transformed 64-byte key from nvme-cli. The other tests use voldrain's own.
    let generate_key =
        format!("nvme gen-dhchap-key --hmac=0 --key-length=64 --nqn={HOST_NQN} | sed s/:00:/:03:/");
    fixture.guest.run(&format!("{generate_key} >/share/secret"));
    set_secret(&fixture, "");
    let volume = fixture.get_volume("private");
    let (subsystem_nqn, port) = (&volume.attachments[0].subsystem_nqn, fixture.get_discovery_port());
    for flags in [String::new(), format!("--dhchap-secret=$({generate_key})")] {
        let connect =
            format!("nvme connect {CONNECT_OPTIONS} --trsvcid={port} --nqn={subsystem_nqn} {flags}");
        let script = format!("if {connect} &>/dev/null; then echo connected; else echo refused; fi");
        assert_eq!(fixture.guest.run(&script), "refused");
    }
    fixture.connect_all("--dhchap-secret=$(</share/secret)");
    let device = fixture.find_device("private");
    fixture.guest.run(&format!("verify_device {device} 1; nvme disconnect-all"));
    fixture.assert_consistent();
}

/// The node stops at once, so before, during or after the re-authentication.
#[test]
#[ignore = "boots a QEMU guest"]
fn node_restarts_while_the_secret_is_rotated() {
    let mut fixture = start_authenticated_load(3);
    let node = fixture.get_volume("private").target_node;
    rotate_secret(&mut fixture);
    fixture
        .run(&format!("voldrain cluster stop --dir $DIR {node}; voldrain cluster start --dir $DIR {node}"));
    assert_path_recovers(&mut fixture, &node);
}

#[test]
#[ignore = "boots a QEMU guest"]
fn wrong_secret_leaves_the_connections_in_place_until_it_is_corrected() {
    let mut fixture = start_authenticated_load(3);
    fixture.guest.run(&format!("nvme gen-dhchap-key --hmac=0 --nqn={HOST_NQN} >/share/secret; dmesg -C"));
    restart_agent(&mut fixture);
    // The node closes a queue 2 s after it has refused it, unless that queue was working.
    fixture.guest.run("wait_until has_logged 3 'qid 0: authentication failed'; sleep 4");
    rotate_secret(&mut fixture);
    fixture
        .guest
        .run("wait_until has_logged 3 'qid 0: authenticated with'; wait_for_new_iteration; stop_loops");
    assert_eq!(fixture.guest.run("dmesg | grep -i reconnect || true"), "");
    fixture.assert_consistent();
}

/// Interrupts a re-authentication with the target, and returns that node (journal/secret-rotation.md).
/// The guest writes to sysfs itself, because the agent would not start one with a silent node.
fn hang_target_controller(fixture: &mut Fixture) -> String {
    let volume = fixture.get_volume("private");
    let (port, node) = (get_port(&volume, &volume.target_node), volume.target_node);
    let directory =
        fixture.guest.run(&format!("dirname $(grep -lw trsvcid={port} /sys/class/nvme/*/address)"));
    fixture.cluster.freeze(&[&node]).unwrap();
    fixture.guest.run(&format!("printf %s $(</share/secret) >{directory}/dhchap_secret"));
    fixture
        .run(&format!("voldrain cluster kill --dir $DIR {node}; voldrain cluster start --dir $DIR {node}"));
    node
}

#[test]
#[ignore = "boots a QEMU guest"]
fn agent_replaces_a_controller_that_hangs_in_reauthentication() {
    let mut fixture = start_authenticated_load(3);
    let node = hang_target_controller(&mut fixture);
    assert_path_recovers(&mut fixture, &node);
}

#[test]
#[ignore = "boots a QEMU guest"]
fn device_whose_only_controller_hangs_is_kept_and_resumes_after_a_drain() {
    let mut fixture = start_authenticated_load(1);
    let device = fixture.find_device("private");
    let node = hang_target_controller(&mut fixture);
    // A kernel without the deadlock reconnects.
    fixture.guest.run(
        "until grep -q 'keeping nvme. hung' /tmp/agent.log || has_logged 1 reconnected; do sleep 1; done",
    );
    fixture.run(&format!("voldrain drain {node} --label replace"));
    fixture.guest.run("wait_for_new_iteration; stop_loops; wait_until are_controllers_live");
    assert_eq!(fixture.find_device("private"), device);
    fixture.assert_consistent();
}
