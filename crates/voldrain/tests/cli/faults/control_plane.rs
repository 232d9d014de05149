use super::*;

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
