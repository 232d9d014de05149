//! Applications keep running while nodes restart, fail and lose their replicas.

use std::time::Duration;

use serde_json::json;

use crate::fixture::{CONNECT_OPTIONS, Fixture, describe_volume, get_standby_node, wait_until};
use crate::guest::Kernel;

crate::test_on_both_kernels!(
    fio_and_postgres_survive_a_rollout_and_a_killed_target,
    device_survives_the_replacement_of_all_its_nodes,
    device_survives_a_move_to_an_unknown_node_while_the_host_is_cut_off,
    io_waits_through_a_restart_of_the_only_node,
);

/// Returns the device of the database.
fn start_fio_and_postgres(fixture: &mut Fixture) -> String {
    fixture.start_agent("");
    let (raw, database) = (fixture.find_device("raw"), fixture.find_device("database"));
    fixture.guest.run(&format!(
        "create_database {database}
         start_loop fio verify_device {raw}
         start_loop pgbench run_transactions
         wait_for_loops"
    ));
    database
}

fn fio_and_postgres_survive_a_rollout_and_a_killed_target(kernel: Kernel) {
    let volumes = [describe_volume("raw", "16MiB"), describe_volume("database", "512MiB")];
    let mut fixture = Fixture::start(kernel, 4, &volumes);
    let database = start_fio_and_postgres(&mut fixture);
    fixture.run(
        "voldrain rollout run --label patch --wave-size 1 \
         --exec 'voldrain cluster stop --dir $DIR {node} && voldrain cluster start --dir $DIR {node}'",
    );
    for name in ["database", "raw"] {
        let target_node = fixture.get_volume(name).target_node;
        fixture.run(&format!("voldrain cluster kill --dir $DIR {target_node}"));
        fixture.guest.run("wait_for_new_iteration");
        fixture.run(&format!("voldrain cluster start --dir $DIR {target_node}"));
        fixture.wait_until_healthy();
    }

    println!("{}", fixture.guest.run(&format!("stop_loops; check_database {database}")));
    fixture.assert_consistent();
}

#[test]
#[ignore = "boots a QEMU guest"]
fn fio_and_postgres_survive_stalls_and_a_killed_target_beside_a_lagging_replica() {
    let mut volumes = [describe_volume("raw", "16MiB"), describe_volume("database", "512MiB")];
    volumes.iter_mut().for_each(|volume| volume["demotion"] = json!(true));
    let mut fixture = Fixture::start(Kernel::Linux6_12, 3, &volumes);
    let database = start_fio_and_postgres(&mut fixture);

    let Fixture { guest, cluster, .. } = &mut fixture;
    std::thread::scope(|scope| {
        let loops = scope.spawn(|| guest.run("wait_for_new_iteration"));
        for index in (0..).take_while(|_| !loops.is_finished()) {
            let node = [format!("node-{}", index % 3)];
            cluster.freeze(&node).unwrap();
            std::thread::sleep(Duration::from_millis([20, 100, 300, 600][index % 4]));
            cluster.thaw(&node).unwrap();
            std::thread::sleep(Duration::from_millis(200));
        }
    });

    // The kill of the lagging replica discards the acknowledged writes that wait in its socket.
    let mut killed_nodes = String::new();
    wait_until("a replica of the database has missed an acknowledged write", || {
        fixture.wait_until_healthy();
        let volume = fixture.get_volume("database");
        let follower = [get_standby_node(&volume)];
        fixture.cluster.freeze(&follower).unwrap();
        let initial_count = fixture.count_early_writes(&volume.target_node);
        std::thread::sleep(Duration::from_millis(300));
        let has_missed_write = fixture.count_early_writes(&volume.target_node) > initial_count
            && fixture.get_volume("database").lag.is_some_and(|lag| lag.nodes == follower);
        if !has_missed_write {
            fixture.cluster.thaw(&follower).unwrap();
        }
        killed_nodes = format!("{} {}", volume.target_node, follower[0]);
        has_missed_write
    });
    fixture.run(&format!(
        "voldrain cluster kill --dir $DIR {killed_nodes}; voldrain cluster start --dir $DIR {killed_nodes}"
    ));
    println!(
        "{}",
        fixture.guest.run(&format!("wait_for_new_iteration; stop_loops; check_database {database}"))
    );
    fixture.assert_consistent();
}

/// A single replica is trapped on each drained node, so the host must learn of a node that it has
/// never seen before the old path goes.
fn device_survives_the_replacement_of_all_its_nodes(kernel: Kernel) {
    let mut volume = describe_volume("trapped", "16MiB");
    volume["replica_nodes"] = json!(["node-0"]);
    let mut fixture = Fixture::start(kernel, 3, &[volume]);
    fixture.start_agent("--removal-delay 1s");
    let device = fixture.find_device("trapped");
    fixture.guest.run(&format!("start_loop fio verify_device {device}; wait_for_loops"));
    for _ in 0..2 {
        let node = fixture.get_volume("trapped").target_node;
        fixture.run(&format!(
            "voldrain drain {node} --label replace --retire; voldrain cluster stop --dir $DIR {node}"
        ));
    }
    fixture.guest.run("has_one_controller() { [ $(ls /sys/class/nvme | wc -l) = 1 ]; }; wait_until has_one_controller; stop_loops");
    assert_eq!(fixture.find_device("trapped"), device);
    fixture.assert_consistent();
}

/// The second volume keeps the host's association with the old node, whose namespace scan would
/// remove the only path that the kernel knows.
fn device_survives_a_move_to_an_unknown_node_while_the_host_is_cut_off(kernel: Kernel) {
    let mut volumes = [describe_volume("trapped", "16MiB"), describe_volume("bystander", "4MiB")];
    volumes[0]["replica_nodes"] = json!(["node-0"]);
    volumes[1]["replica_nodes"] = json!(["node-1", "node-0"]);
    let mut fixture = Fixture::start(kernel, 3, &volumes);
    fixture.connect_all("");
    let device = fixture.find_device("trapped");
    fixture.guest.run(&format!(
        "start_loop fio verify_device {device}; wait_for_loops; busybox ip link set eth0 down"
    ));
    wait_until("the nodes have given up the host", || {
        let hosts: Vec<voldrain_api::Host> =
            serde_json::from_str(&fixture.run("voldrain get hosts -o json")).unwrap();
        hosts[0].connected_nodes.is_empty()
    });
    fixture.run("voldrain cordon node-1 --label keep; voldrain drain node-0 --label replace");
    assert_eq!(fixture.get_volume("trapped").target_node, "node-2");

    fixture.guest.run(
        "wait_until grep -q connecting /sys/class/nvme/*/state
         busybox ip link set eth0 up
         wait_until are_controllers_live",
    );
    let port = fixture.get_discovery_port();
    fixture.guest.run(&format!("nvme connect-all {CONNECT_OPTIONS} --trsvcid={port}"));
    wait_until("the old replica is removed", || fixture.get_volume("trapped").replicas.len() == 1);
    fixture.guest.run("stop_loops");
    assert_eq!(fixture.find_device("trapped"), device);
    fixture.assert_consistent();
}

fn io_waits_through_a_restart_of_the_only_node(kernel: Kernel) {
    let mut volume = describe_volume("single", "16MiB");
    volume["replicas"] = json!(1);
    let mut fixture = Fixture::start(kernel, 1, &[volume]);
    fixture.connect_all("");
    let device = fixture.find_device("single");
    fixture.guest.run(&format!("start_loop fio verify_device {device}; wait_for_loops"));
    // Without the controller the restarted node cannot learn its epochs, and must refuse the host
    // in a way that makes it try again.
    fixture.run("voldrain cluster kill --dir $DIR controller-0 node-0");
    fixture.cluster.spawn(&["node-0"]).unwrap();
    fixture.guest.run("wait_until has_logged 3 'Failed reconnect'");
    fixture.run("voldrain cluster start --dir $DIR controller-0");
    fixture.guest.run("stop_loops");
    assert_eq!(fixture.find_device("single"), device);
    fixture.assert_consistent();
}
