//! The agent aborts the connections to a silent target after its failover, and at no other time.

use crate::fixture::{Fixture, describe_volume, get_standby_node};
use crate::guest::Kernel;

crate::test_on_both_kernels!(
    agent_aborts_a_silent_target_and_nothing_in_switchovers,
    agent_reports_a_silent_path,
    agent_lowers_the_retransmission_timeout_until_it_stops
);

const VOLUME_COUNT: usize = 8;
const SWITCHOVER_ROUND_COUNT: usize = 8;

fn agent_aborts_a_silent_target_and_nothing_in_switchovers(kernel: Kernel) {
    let volumes: Vec<_> =
        (0..VOLUME_COUNT).map(|index| describe_volume(&format!("volume-{index}"), "4MiB")).collect();
    let mut fixture = Fixture::start(kernel, 3, &volumes);
    fixture.start_agent("");
    let device = fixture.find_device("volume-0");
    fixture.guest.run(&format!("start_loop fio verify_device {device}; wait_for_loops"));

    for round in 0..SWITCHOVER_ROUND_COUNT {
        for volume in fixture.list_volumes() {
            fixture.run(&format!("voldrain move {} --to {}", volume.name, get_standby_node(&volume)));
        }
        let node = format!("node-{}", round % 3);
        fixture.run(&format!("voldrain drain {node} --label patch; voldrain uncordon {node} --label patch"));
    }
    fixture.guest.run("wait_for_new_iteration");
    fixture.assert_no_reconnection();

    let volume = fixture.get_volume("volume-0");
    fixture.cluster.freeze(&[&volume.target_node]).unwrap();
    fixture.guest.run("wait_for_new_iteration");
    let aborts = fixture.list_aborts();
    let expected_text =
        format!("to node 127.0.0.1:{}:", crate::fixture::get_port(&volume, &volume.target_node));
    assert!(aborts.len() == 1 && aborts[0].contains(&expected_text), "{aborts:?}");
    assert!(aborts[0].contains("aborted ") && !aborts[0].contains("aborted 0 "), "{aborts:?}");

    // The old target wakes up with the aborted commands in its socket buffers.
    fixture.cluster.thaw(&[&volume.target_node]).unwrap();
    fixture.guest.run("wait_until are_controllers_live; wait_for_new_iteration; stop_loops");
    fixture.assert_consistent();
}

fn agent_lowers_the_retransmission_timeout_until_it_stops(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("volume", "4MiB")]);
    fixture.share_iproute2();
    let functions = "export LD_LIBRARY_PATH=/share
        has_route() { /share/ip route show proto 218 | grep -q '^127.0.0.1 .*rto_min lock 5ms'; }
        has_no_route() { [ -z \"$(/share/ip route show proto 218)\" ]; }
        has_low_timeout() { [[ $(/share/ss -Htin) =~ rto:[0-9]{1,2}\\  ]]; }";
    fixture.start_agent("--no-peer-routes");
    let device = fixture.find_device("volume");
    fixture.guest.run(&format!("start_loop fio verify_device {device}; wait_for_loops"));
    fixture.guest.run(&format!("{functions}; has_no_route; if has_low_timeout; then exit 1; fi"));

    let stop_agent = "kill $(cat /tmp/agent.pid); wait_until test ! -e /proc/$(cat /tmp/agent.pid)/exe";
    fixture.guest.run(stop_agent);
    fixture.start_agent("");
    fixture.guest.run(&format!("{functions}; wait_until has_route; wait_until has_low_timeout"));
    fixture.guest.run(&format!("{functions}; {stop_agent}; has_no_route"));
    fixture.guest.run("wait_for_new_iteration; stop_loops");
    fixture.assert_no_reconnection();
    fixture.assert_consistent();
}

fn agent_reports_a_silent_path(kernel: Kernel) {
    let mut fixture = Fixture::start(kernel, 3, &[describe_volume("volume", "4MiB")]);
    fixture.share_iproute2();
    fixture.start_agent("");
    let (device, volume) = (fixture.find_device("volume"), fixture.get_volume("volume"));
    fixture.guest.run(&format!("start_loop fio verify_device {device}; wait_for_loops; stop_loops"));
    let port = crate::fixture::get_port(&volume, &volume.target_node);
    fixture.set_port_cut(port, true);
    fixture.guest.run(&format!("write_block {device} A"));
    assert_ne!(fixture.get_volume("volume").target_node, volume.target_node);
    assert!(fixture.run("voldrain get events --kind silent-path").contains("gets no answer"));
    fixture.set_port_cut(port, false);
    fixture.guest.run("wait_until are_controllers_live");
    assert_eq!(fixture.guest.run(&format!("read_block {device}")), "A");
    fixture.assert_consistent();
}
