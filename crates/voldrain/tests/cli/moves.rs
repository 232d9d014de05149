//! Commands whose work is abandoned end at once, and never with success.

use voldrain_client::{Endpoint, Host, HostConfig};

use crate::harness::{HOST_NQN, Workspace, wait_for_outcome, wait_until};

/// Runs `arguments` on a cluster with three targets on `node-0`, whose host is connected and frozen, so that it
/// never reads the path state that a move waits for. Returns stderr.
async fn run_with_frozen_host(arguments: &str) -> String {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    for index in 0..3 {
        workspace
            .run_ok(&format!("create volume v{index} --size 1MiB --target-node node-0 --host {HOST_NQN}"))
            .await;
    }
    let client = workspace.open_cluster().create_client().unwrap();
    let paths = client.get_volume("v0").await.unwrap().attachments.remove(0).paths;
    let endpoints = paths.into_iter().map(|path| Endpoint { address: path.address, port: path.port });
    let mut config = HostConfig::new(HOST_NQN, endpoints.collect());
    // The nodes must not end the associations of the frozen host.
    config.keep_alive_interval = std::time::Duration::from_secs(120);
    let host = Host::start(config).unwrap();
    host.wait_until_connected().await.unwrap();
    wait_until("the controller knows of every path", async || {
        workspace.get_json("get hosts").await[0]["connected_nodes"].as_array().unwrap().len() == 3
    })
    .await;

    // The test's runtime has one thread, so blocking it freezes the host.
    let mut child = workspace.spawn(&format!("{arguments} --timeout 100s"));
    while child.try_wait().unwrap().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    let stderr = wait_for_outcome(child).await.expect_exit_code(3).stderr;
    assert!(stderr.contains("was abandoned: the destination or a host did not prepare"), "{stderr}");
    stderr
}

#[tokio::test]
async fn abandoned_move_ends_the_command() {
    let stderr = run_with_frozen_host("move v0 --to node-1").await;
    assert!(stderr.contains("volume v0 did not move to node-1"), "{stderr}");
}

#[tokio::test]
async fn rebalance_that_moves_nothing_is_not_complete() {
    let stderr = run_with_frozen_host("rebalance").await;
    assert!(stderr.contains("2 of 2 planned moves did not happen"), "{stderr}");
}

#[tokio::test]
async fn cancelled_evacuation_ends_the_command() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.create_volumes(1).await;
    let evacuation = workspace.spawn("evacuate node-0");
    wait_until("the node is being evacuated", async || {
        workspace.get_node("node-0").await["evacuating"] == true
    })
    .await;
    workspace.run_ok("evacuate node-0 --cancel").await;
    let outcome = wait_for_outcome(evacuation).await.expect_exit_code(3);
    assert!(outcome.stderr.contains("the evacuation of node-0 was cancelled"), "{outcome:?}");
}
