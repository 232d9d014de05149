//! Two guests with one host NQN.

use crate::fixture::{Fixture, describe_volume, wait_until};
use crate::guest::{Guest, Kernel};

crate::test_on_both_kernels!(second_machine_is_refused_until_the_first_loses_power);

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
