use super::*;

async fn back_up_store(fixture: &mut Fixture) {
    fixture.control("kill", "controller-0").await;
    fixture.save_disk("controller-0");
    fixture.control("start", "controller-0").await;
}

async fn restore_store(fixture: &mut Fixture) {
    fixture.control("kill", "controller-0").await;
    fixture.restore_disk("controller-0");
    fixture.workspace.open_cluster().spawn(&["controller-0"]).unwrap();
    wait_until("the rollback is reported", async || {
        fixture.workspace.run("cordon node-3 --label probe").await.stderr.contains("rolled back")
    })
    .await;
}

async fn wait_for_warning(fixture: &Fixture, fragment: &str) {
    wait_until(&format!("the status has {fragment:?}"), async || {
        fixture.workspace.run("status").await.stdout.contains(fragment)
    })
    .await;
}

#[tokio::test]
async fn restored_store_is_detected_and_reuses_no_epoch() {
    let mut fixture = Fixture::new("--nodes 4").await;
    back_up_store(&mut fixture).await;
    // After the backup its target moves, and its replica on node-0 falls behind without restarting.
    fixture.workspace.run_ok("drain node-0 --label patch --retire").await;
    fixture.host.write(0..100).await;
    let used_epoch = get_volume(&fixture.workspace).await["epoch"].as_u64().unwrap();
    restore_store(&mut fixture).await;
    fixture.host.write(50..150).await;
    fixture.workspace.run_ok("recover store --accept-rollback").await;
    fixture.check_recovery().await;
    assert!(get_volume(&fixture.workspace).await["epoch"].as_u64().unwrap() > used_epoch);
}

#[tokio::test]
async fn restored_store_keeps_a_volume_whose_replicas_all_moved_after_the_backup() {
    let mut fixture = Fixture::new("--nodes 6").await;
    back_up_store(&mut fixture).await;
    fixture.workspace.run_ok("evacuate node-0 node-1 node-2").await;
    fixture.host.write(0..100).await;
    restore_store(&mut fixture).await;
    fixture.workspace.run_ok("recover store --accept-rollback").await;
    fixture.check_recovery().await;
    assert_eq!(fixture.workspace.get_node("node-0").await["replica_count"], 0);
}

#[tokio::test]
async fn restored_store_waits_for_the_newer_replicas_of_restarted_nodes_and_adopts_them() {
    let mut fixture = Fixture::new("--nodes 6").await;
    back_up_store(&mut fixture).await;
    // node-2 keeps a replica that lacks the next write.
    fixture.control("kill", "node-2").await;
    fixture.workspace.run_ok("evacuate node-0 node-1 node-2").await;
    fixture.host.write(0..100).await;
    fixture.control("kill", "node-3 node-4 node-5").await;
    restore_store(&mut fixture).await;
    fixture.workspace.open_cluster().spawn(&["node-2"]).unwrap();
    fixture.workspace.run_ok("recover store --accept-rollback").await;
    wait_until("the volume names the missing nodes", async || {
        let volume = get_volume(&fixture.workspace).await;
        volume["message"].as_str().is_some_and(|message| message.contains("may be on node-3, node-4, node-5"))
    })
    .await;
    fixture.host.check_stall().await;
    fixture.control("start", "node-3 node-4 node-5").await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn restored_store_serves_nothing_beside_nodes_that_were_down_since_the_backup() {
    let mut fixture = Fixture::new("--nodes 4").await;
    // Stopped first, so that they see none of the transactions of the controller's restart.
    fixture.control("kill", "controller-0 node-1 node-2").await;
    fixture.save_disk("controller-0");
    fixture.control("start", "controller-0").await;
    fixture.host.write(0..100).await;
    fixture.control("kill", "controller-0 node-0 node-3").await;
    fixture.restore_disk("controller-0");
    fixture.workspace.open_cluster().spawn(&["controller-0", "node-1", "node-2"]).unwrap();
    wait_for_warning(&fixture, "waits for node-0, node-3 to show").await;
    fixture.host.check_stall().await;
    fixture.workspace.open_cluster().spawn(&["node-0", "node-3"]).unwrap();
    wait_for_warning(&fixture, "rolled back").await;
    fixture.workspace.run_ok("recover store --accept-rollback").await;
    fixture.check_recovery().await;
}

fn build_mark_command(workspace: &Workspace) -> String {
    let config_path = workspace.open_cluster().get_daemon("controller-0").unwrap().get_config_path();
    format!("controller mark-restored --config-file {}", config_path.display())
}

#[tokio::test]
async fn marked_store_serves_nothing_beside_nodes_that_were_frozen_since_the_backup() {
    let mut fixture = Fixture::new("--nodes 4").await;
    // Their recent heartbeats would attest the backup.
    fixture.control("freeze", "node-1 node-2").await;
    back_up_store(&mut fixture).await;
    fixture.host.write(0..100).await;
    fixture.control("kill", "controller-0 node-0 node-3").await;
    fixture.restore_disk("controller-0");
    fixture.workspace.run_ok(&build_mark_command(&fixture.workspace)).await;
    fixture.workspace.open_cluster().spawn(&["controller-0"]).unwrap();
    fixture.control("thaw", "node-1 node-2").await;
    wait_for_warning(&fixture, "marked as restored").await;
    fixture.workspace.run_ok("recover store --accept-rollback").await;
    fixture.host.check_stall().await;
    fixture.workspace.open_cluster().spawn(&["node-0", "node-3"]).unwrap();
    fixture.check_recovery().await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn store_is_marked_only_while_no_controller_runs() {
    let fixture = Fixture::new("--nodes 3 --store etcd").await;
    let (workspace, command) = (&fixture.workspace, build_mark_command(&fixture.workspace));
    workspace.run(&command).await.expect_error("controller controller-0 is running");
    workspace.run(&format!("{command} --etcd-prefix /other")).await.expect_error("the store is empty");
    fixture.control("kill", "controller-0").await;
    workspace.run_ok(&command).await;
    workspace.open_cluster().spawn(&["controller-0"]).unwrap();
    wait_for_warning(&fixture, "marked as restored").await;
    workspace.run_ok("recover store --accept-rollback").await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn operator_resumes_a_cluster_that_lost_half_its_nodes_in_a_power_loss() {
    let fixture = Fixture::new("--nodes 4").await;
    fixture.control("kill", "controller-0 node-0 node-1 node-2 node-3").await;
    fixture.workspace.open_cluster().spawn(&["controller-0", "node-1", "node-2"]).unwrap();
    wait_for_warning(&fixture, "waits for node-0, node-3 to show").await;
    fixture.workspace.run_ok("recover store --assume-current").await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn restored_store_adopts_a_newer_volume_after_all_its_nodes_restarted() {
    const NODES: [&str; 3] = ["node-0", "node-1", "node-2"];
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let store_directory = workspace.open_cluster().get_daemon("controller-0").unwrap().get_data_directory();
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    copy_directory(&store_directory, &workspace.get_path("saved"));
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    let mut fixture = Fixture::with_workspace(workspace).await;
    let uuid: uuid::Uuid = get_volume(&fixture.workspace).await["uuid"].as_str().unwrap().parse().unwrap();
    wait_until("a node has saved the volume's record", async || {
        let bytes = std::fs::read(fixture.get_data_directory("node-0").join("inventory")).unwrap_or_default();
        bytes.windows(16).any(|window| window == uuid.as_bytes())
    })
    .await;
    fixture.control("kill", &format!("controller-0 {}", NODES.join(" "))).await;
    fixture.restore_disk("controller-0");
    fixture.workspace.open_cluster().spawn(&[&["controller-0"][..], &NODES].concat()).unwrap();
    wait_for_warning(&fixture, "3 nodes have reported").await;
    fixture.workspace.run_ok("recover store --accept-rollback").await;
    // The host is newer than the backup too, so it is attached again.
    let host = TestHost::connect(&fixture.workspace, OTHER_HOST_NQN).await;
    fixture.host = TestHost { expected_bytes: fixture.host.expected_bytes, ..host };
    fixture.check_recovery().await;
}

#[tokio::test]
async fn forced_removal_of_a_dead_node_rebuilds_its_replica() {
    let mut fixture = Fixture::new("--nodes 4").await;
    assert_ne!(fixture.workspace.run("delete node node-0 --force").await.exit_code, Some(0));
    fixture.control("kill", "node-0").await;
    fixture.host.write(0..100).await;
    fixture.wait_for_role("node-0", "stale").await;
    fixture.workspace.run_ok("delete node node-0 --force").await;
    fixture.host.write(50..150).await;
    fixture.check_recovery().await;
    assert!(fixture.list_nodes_with_role("in-sync").await.contains(&"node-3".to_owned()));
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn slow_store_delays_a_drain_and_causes_no_failover() {
    const FREEZE_DURATION: Duration = Duration::from_millis(400);
    const THAW_DURATION: Duration = Duration::from_millis(40);
    let Fixture { workspace, mut host } = Fixture::new("--nodes 4 --store etcd").await;
    let (cluster, members) = (workspace.open_cluster(), ["etcd-0", "etcd-1", "etcd-2"]);
    let delay_store_and_write = async {
        loop {
            cluster.freeze(&members).unwrap();
            // Completes although no transaction can commit.
            tokio::join!(host.write(0..10), tokio::time::sleep(FREEZE_DURATION));
            cluster.thaw(&members).unwrap();
            tokio::time::sleep(THAW_DURATION).await;
        }
    };
    tokio::select! {
        biased;
        () = delay_store_and_write => {}
        _ = workspace.run_ok("drain node-0 node-1 --label patch --retire") => {}
    }
    cluster.thaw(&members).unwrap();
    // The last write of the loop may have been cancelled.
    host.write(0..10).await;
    let status = workspace.get_json("status").await;
    assert_eq!(status["counters"]["failover_count"], 0);
    assert!(status["store_latency"]["max_us"].as_u64().unwrap() > FREEZE_DURATION.as_micros() as u64 / 2);
    workspace.run_ok("uncordon node-0 node-1 --label patch").await;
    Fixture { workspace, host }.check_recovery().await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn frozen_leader_is_replaced_and_commits_nothing_when_it_wakes() {
    let mut fixture = Fixture::new("--nodes 4 --store etcd --controllers 2").await;
    let cluster = fixture.workspace.open_cluster();
    let leader = fixture.workspace.get_json("status").await["leader"].as_str().unwrap().to_owned();
    cluster.freeze(&[&leader]).unwrap();
    fixture.control("kill", "node-0").await;
    fixture.host.write(0..100).await;
    let volume = get_volume(&fixture.workspace).await;
    // The old leader wakes to a closed stream from node-0, and to its own record of the volume.
    cluster.thaw(&[&leader]).unwrap();
    fixture.control("start", "node-0").await;
    fixture.check_recovery().await;
    assert_ne!(fixture.workspace.get_json("status").await["leader"], leader.as_str());
    assert_eq!(get_volume(&fixture.workspace).await["epoch"], volume["epoch"]);
}
