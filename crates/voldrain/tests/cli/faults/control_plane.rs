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
