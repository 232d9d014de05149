//! `revert`, and volumes that are created from a snapshot or a volume.

use serde_json::json;

use crate::harness::{Workspace, select_field, wait_until};

const MIB: usize = 1 << 20;
const HOST: &str = "nqn.2026-01.com.example:host-1";

/// Returns 8 MiB with a distinct value in each block of the MiBs in `written`, and zeros elsewhere.
fn build_image(seed: u8, written: std::ops::Range<usize>) -> Vec<u8> {
    let get_byte =
        |offset: usize| if written.contains(&(offset / MIB)) { (offset / 4096) as u8 ^ seed } else { 0 };
    (0..8 * MIB).map(get_byte).collect()
}

async fn import_image(workspace: &Workspace, volume: &str, image: &[u8]) {
    workspace.write_file("image", image);
    workspace.run_ok(&format!("import {volume} image")).await;
}

async fn check_contents(workspace: &Workspace, volume: &str, expected: &[u8]) {
    workspace.run_ok(&format!("export {volume} exported")).await;
    assert!(std::fs::read(workspace.get_path("exported")).unwrap() == expected, "volume {volume} differs");
}

/// Starts a cluster with the volume `v`, which has the first image in its snapshot `first` and the second one now.
async fn start_cluster(options: &str) -> (Workspace, [Vec<u8>; 2]) {
    let workspace = Workspace::with_cluster(options).await;
    let images = [build_image(1, 0..5), build_image(2, 3..8)];
    workspace.run_ok("create volume v --size 8MiB --replica-nodes node-0,node-1,node-2").await;
    import_image(&workspace, "v", &images[0]).await;
    workspace.run_ok("create snapshot first --volume v").await;
    import_image(&workspace, "v", &images[1]).await;
    (workspace, images)
}

#[tokio::test]
async fn revert_restores_either_of_two_snapshots_and_needs_a_detached_volume() {
    let (workspace, images) = start_cluster("--nodes 3").await;
    workspace.run_ok("create snapshot second --volume v").await;
    workspace.run_ok(&format!("attach v --host {HOST}")).await;
    workspace.run("revert v --to first").await.expect_exit_code(3);
    workspace.run_ok(&format!("detach v --host {HOST}")).await;
    workspace.run("revert v --to missing").await.expect_error("no snapshot");
    assert_eq!(workspace.get_json("revert v --to first").await["ready"], true);
    check_contents(&workspace, "v", &images[0]).await;
    workspace.run_ok("cluster kill --dir cluster node-2").await;
    workspace.run_ok("revert v --to second").await;
    workspace.run_ok("revert v --cancel").await;
    check_contents(&workspace, "v", &images[1]).await;
}

#[tokio::test]
async fn revert_accepts_a_snapshot_reference_only_of_its_own_volume() {
    let (workspace, images) = start_cluster("--nodes 3").await;
    workspace.run("revert v --to other@first").await.expect_error("no snapshot");
    check_contents(&workspace, "v", &images[1]).await;
    workspace.run_ok("revert v --to v@first").await;
    check_contents(&workspace, "v", &images[0]).await;
}

#[tokio::test]
async fn clones_are_independent_of_their_parent() {
    let (workspace, images) = start_cluster("--nodes 5").await;
    workspace.run_ok(&format!("attach v --host {HOST}")).await;
    let create = "create volume old --from-snapshot v@first --replica-nodes node-3,node-4";
    assert_eq!(workspace.get_json(create).await["source"], json!({"snapshot": "v@first"}));
    workspace
        .write_file("manifest", "volumes:\n  - name: new\n    size: 9MiB\n    source:\n      volume: v\n");
    workspace.run_ok("apply -f manifest").await;
    assert_eq!(select_field(&workspace.get_json("get snapshots").await, "name"), json!(["first"]));

    workspace.run("create volume old --from-volume v").await.expect_error("was not created from");
    workspace.run("create volume bad --from-snapshot v@first --size 4MiB").await.expect_error("is below");
    workspace.run("create volume bad --from-snapshot v").await.expect_error("VOLUME@NAME");
    workspace
        .run("create volume bad --from-volume v --logical-block-size 512")
        .await
        .expect_error("must be 4096");
    workspace.run("create volume bad --from-volume v --from-snapshot v@first").await.expect_exit_code(2);

    workspace.run_ok("delete volume v --force").await;
    workspace.run_ok(create).await;
    check_contents(&workspace, "old", &images[0]).await;
    check_contents(&workspace, "new", &[&images[1][..], &[0; MIB]].concat()).await;
}

#[tokio::test]
async fn unfinished_clone_pins_its_snapshot_and_fails_with_its_parent() {
    let (workspace, _) = start_cluster("--nodes 7").await;
    workspace.run_ok("cluster kill --dir cluster node-0 node-1 node-2").await;
    let create = "create volume clone --from-snapshot v@first --replica-nodes node-3,node-4";
    assert_eq!(workspace.get_json(&format!("{create} --no-wait")).await["ready"], false);
    workspace.run(&format!("{create} --timeout 1s")).await.expect_exit_code(3);
    workspace.run("delete snapshot v@first").await.expect_exit_code(3);
    workspace.run("create snapshot early --volume clone").await.expect_error("the copy of its source");
    workspace.run_ok("delete volume v --force --no-wait").await;
    workspace.run(create).await.expect_error("source volume was deleted");
    assert!(
        workspace.run("status -o json").await.parse_json()["warnings"]
            .to_string()
            .contains("volume clone takes no I/O")
    );
}

#[tokio::test]
async fn volume_that_is_deleted_with_keep_snapshots_goes_with_its_last_snapshot() {
    let (workspace, images) = start_cluster("--nodes 3").await;
    let snapshot = &workspace.get_json("get snapshots").await[0];
    let reference =
        format!("{}@{}", snapshot["volume_uuid"].as_str().unwrap(), snapshot["uuid"].as_str().unwrap());
    workspace.run_ok("delete volume v --keep-snapshots").await;
    workspace.run_ok(&format!("create volume v --from-snapshot {reference}")).await;
    check_contents(&workspace, "v", &images[0]).await;
    assert_eq!(workspace.get_json(&format!("delete snapshot {reference}")).await["existed"], true);
    wait_until("only the clone remains", async || {
        select_field(&workspace.get_json("get volumes").await, "name") == json!(["v"])
    })
    .await;
}
