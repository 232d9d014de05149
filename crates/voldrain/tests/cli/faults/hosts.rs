use super::*;

#[tokio::test]
async fn displaced_host_cannot_write_once_a_forced_detach_returns() {
    let fixture = Fixture::new("--nodes 4").await;
    let cluster = fixture.workspace.open_cluster();
    // The target misses the detach, and has the displaced host's write in its socket.
    cluster.freeze(&["node-0"]).unwrap();
    let displaced_volume = fixture.host.volume.clone();
    let write =
        tokio::spawn(async move { displaced_volume.write(0, vec![0xEE; BLOCK_BYTES as usize].into()).await });
    fixture.workspace.run_ok(&format!("detach v --host {HOST_NQN} --force")).await;
    cluster.thaw(&["node-0"]).unwrap();
    let mut new_host = TestHost::connect(&fixture.workspace, OTHER_HOST_NQN).await;
    new_host.write(0..BLOCK_COUNT).await;
    let late_write = fixture.host.volume.write(0, vec![0xEF; BLOCK_BYTES as usize].into());
    assert!(!matches!(tokio::time::timeout(Duration::from_secs(3), late_write).await, Ok(Ok(()))));
    write.abort();
    Fixture { host: new_host, workspace: fixture.workspace }.check_recovery().await;
}

/// The test's runtime has one thread, so blocking it freezes the host.
#[tokio::test]
async fn host_frozen_through_a_drain_finds_the_new_target() {
    let mut fixture = Fixture::new("--nodes 4").await;
    for arguments in ["drain node-0 --label patch --retire", "cluster kill --dir cluster node-0"] {
        let mut child = fixture.workspace.spawn(arguments);
        while child.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(child.try_wait().unwrap().unwrap().success());
    }
    fixture.host.write(0..8).await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn forced_deletion_waits_until_a_node_has_stopped_serving_the_volume() {
    let fixture = Fixture::new("--nodes 6").await;
    let (cluster, volumes) =
        (fixture.workspace.open_cluster(), fixture.workspace.get_json("get volumes v").await);
    let nodes = Vec::from_iter(
        volumes[0]["replicas"].as_array().unwrap().iter().map(|replica| replica["node"].as_str().unwrap()),
    );
    cluster.freeze(&nodes).unwrap();
    fixture.workspace.run("delete volume v --force --timeout 2s").await.expect_exit_code(3);
    cluster.thaw(&nodes).unwrap();
    fixture.workspace.run_ok("delete volume v --force").await;
    let write = fixture.host.volume.write(0, vec![0xEF; BLOCK_BYTES as usize].into());
    assert!(!matches!(tokio::time::timeout(Duration::from_secs(1), write).await, Ok(Ok(()))));
}
