//! Replica moves, balancing and capacity.

use serde_json::json;

use crate::harness::{Workspace, select_field};

#[tokio::test]
async fn replicas_move_and_change_their_count_under_load() {
    let workspace = Workspace::with_cluster("--nodes 6").await;
    workspace.run_ok("cordon node-3 node-4 node-5 --label new").await;
    workspace.create_volumes(12).await;
    let load = workspace.start_load().await;
    let name = workspace.get_json("get volumes").await[0]["name"].as_str().unwrap().to_owned();
    let command = format!("move-replica {name} --from node-0 --to node-3");
    workspace.run(&command).await.expect_error("node-3");
    workspace.run_ok("uncordon node-3 node-4 node-5 --label new").await;
    for _ in 0..2 {
        let nodes = select_field(&workspace.get_json(&command).await["replicas"], "node");
        assert!(nodes[2] == "node-3" && !nodes.as_array().unwrap().contains(&json!("node-0")), "{nodes}");
    }
    for (count, min_copies) in [(4, 2), (1, 1), (3, 2)] {
        let volume = workspace.get_json(&format!("set volume {name} --replicas {count}")).await;
        assert_eq!(select_field(&volume["replicas"], "role"), json!(vec!["in-sync"; count]));
        assert_eq!(volume["min_copies"], min_copies);
    }
    workspace.run(&format!("set volume {name} --min-copies 4")).await.expect_error("min_copies is 4");
    let plan = workspace.get_json("rebalance --replicas --dry-run").await;
    assert!(plan["total_bytes"].as_u64().unwrap() > 0);
    assert_eq!(workspace.get_json("background").await["balancing"], false);
    workspace.run_ok("rebalance --replicas").await;
    assert_eq!(select_field(&workspace.get_json("get nodes").await, "replica_count"), json!(vec![6; 6]));
    let cluster = &workspace.get_json("get capacity").await[0];
    assert!(cluster["used_bytes"].as_u64().unwrap() > 0, "{cluster}");
    workspace.finish_load(load).await;
}

#[tokio::test]
async fn move_bandwidth_holds_a_move_until_its_volume_loses_a_replica() {
    let workspace = Workspace::with_cluster("--nodes 4 --node-setting move_bandwidth=1").await;
    workspace.run_ok("cordon node-3 --label new").await;
    workspace.create_volumes(1).await;
    let mut load = workspace.start_load().await;
    load.wait_for_requests(1000, crate::harness::TIMEOUT).await.unwrap();
    let name = workspace.get_json("get volumes").await[0]["name"].as_str().unwrap().to_owned();
    workspace.run_ok("uncordon node-3 --label new").await;
    workspace.run(&format!("move-replica {name} --from node-0 --timeout 3s")).await.expect_exit_code(3);
    workspace.run_ok("cluster kill --dir cluster node-0").await;
    workspace.run_ok("wait node-3 --timeout 1m").await;
    workspace.run_ok("cluster start --dir cluster node-0").await;
    workspace.finish_load(load).await;
}
