//! `create snapshot`, `get snapshots` and `delete snapshot`. The simulator checks their contents.

use serde_json::json;

use crate::harness::{Workspace, select_field, wait_until};

async fn list_names(workspace: &Workspace) -> serde_json::Value {
    select_field(&workspace.get_json("get snapshots --volume v").await, "name")
}

#[tokio::test]
async fn snapshots_outlast_a_resync_a_move_and_a_restart_of_the_cluster() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace
        .run_ok("create volume v --size 8MiB --replica-nodes node-0,node-1,node-2 --target-node node-0")
        .await;
    let import_pattern = async |pattern: u8| {
        workspace.write_file("image", vec![pattern; 4 << 20]);
        workspace.run_ok("import v image").await;
    };
    import_pattern(1).await;
    let first = workspace.get_json("create snapshot first --volume v").await;
    assert_eq!((&first["volume"], &first["size_bytes"]), (&json!("v"), &json!(8 << 20)));
    assert_eq!(workspace.get_json("create snapshot first --volume v").await["uuid"], first["uuid"]);

    workspace.run_ok("cluster kill --dir cluster node-2").await;
    import_pattern(2).await;
    workspace.run_ok("create snapshot second --volume v").await;
    import_pattern(3).await;
    workspace.run_ok("cluster start --dir cluster node-2").await;
    wait_until("node-2 is in sync", async || workspace.run("verify v").await.exit_code == Some(0)).await;
    workspace.run_ok("move v --to node-2").await;

    workspace.run_ok("cluster down --dir cluster").await;
    workspace.run_ok("cluster up --dir cluster --nodes 3").await;
    wait_until("the volume is verified", async || workspace.run("verify v").await.exit_code == Some(0)).await;
    assert_eq!(list_names(&workspace).await, json!(["first", "second"]));
    // The space is counted at a checkpoint. Each MiB of a snapshot has one map page.
    let expected_bytes = json!([(4 << 20) + 4 * 4096, (4 << 20) + 4 * 4096]);
    wait_until("each snapshot holds the 4 MiB that were overwritten", async || {
        select_field(&workspace.get_json("get snapshots").await, "used_bytes") == expected_bytes
    })
    .await;

    workspace.run("delete volume v").await.expect_exit_code(3);
    assert_eq!(workspace.get_json("delete snapshot v@first").await["existed"], true);
    assert_eq!(workspace.get_json("delete snapshot v@first").await["existed"], false);
    assert_eq!(list_names(&workspace).await, json!(["second"]));
    workspace.run_ok("delete snapshot v@second").await;
    workspace.run_ok("delete volume v").await;
}

#[tokio::test]
async fn bad_names_and_a_snapshot_beyond_the_limit_are_refused() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok("create volume v --size 8MiB").await;
    workspace.run("create snapshot a@b --volume v").await.expect_error("must not contain @");
    workspace.run("create snapshot a --volume missing").await.expect_error("not found");
    workspace.run("get snapshots --volume missing").await.expect_error("not found");
    workspace.run("delete snapshot v").await.expect_exit_code(2);
    let names = Vec::from_iter((0..64).map(|index| format!("s{index}")));
    for name in &names {
        workspace.run_ok(&format!("create snapshot {name} --volume v")).await;
    }
    workspace.run("create snapshot excess --volume v").await.expect_error("64 snapshots");
    assert_eq!(list_names(&workspace).await, json!(names));
    workspace.run_ok("delete volume v --force").await;
    assert_eq!(workspace.get_json("get snapshots").await, json!([]));
}

#[tokio::test]
async fn snapshots_reserve_capacity_until_the_last_one_is_deleted() {
    let workspace = Workspace::with_cluster("--nodes 3 --node-capacity 100MiB").await;
    workspace.run_ok("create volume v --size 90MiB").await;
    workspace.run("create snapshot a --volume v").await.expect_error("--snapshot-space");
    workspace.run_ok("set volume v --snapshot-space 8MiB").await;
    workspace.run_ok("create snapshot a --volume v").await;
    let wait_for_reservation = async |expected_bytes: u64| {
        let is_reserved = async || {
            workspace.get_json("get volumes v").await[0]["snapshot_reserved_bytes"] == expected_bytes
        };
        wait_until("the reservation follows the snapshots", is_reserved).await
    };
    wait_for_reservation(8 << 20).await;
    workspace.run("create volume w --size 4MiB").await.expect_error("free capacity");
    workspace.run_ok("delete snapshot v@a").await;
    wait_for_reservation(0).await;
    workspace.run_ok("create volume w --size 4MiB").await;
}
