//! A write that is acknowledged without a frozen replica survives the crash of its target.

use super::*;
use crate::history::fetch_metrics;

#[tokio::test]
async fn command_and_manifest_turn_demotion_off() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    assert_eq!(workspace.get_json("create volume v --size 1MiB").await["demotion"], true);
    assert_eq!(workspace.get_json("set volume v --demotion=false").await["demotion"], false);
    // A manifest without the key leaves the setting.
    for (key, expected) in [("", false), (", demotion: true", true), (", demotion: false", false)] {
        workspace.write_file("v.yaml", format!("volumes: [{{name: v, size: 1MiB{key}}}]"));
        workspace.run_ok("apply -f v.yaml").await;
        assert_eq!(get_volume(&workspace).await["demotion"], expected, "with {key:?}");
    }
}

#[tokio::test]
async fn write_beside_a_frozen_replica_survives_the_crash_of_the_target() {
    let mut fixture = Fixture::new("--nodes 4").await;
    assert_eq!(fixture.workspace.get_json("set volume v --demotion").await["demotion"], true);
    let cluster = fixture.workspace.open_cluster();
    // On a busy machine the replica can be dropped before the listing.
    wait_until("node-2 is listed as lagging", async || {
        cluster.thaw(&["node-2"]).unwrap();
        fixture.workspace.run_ok("wait").await;
        cluster.freeze(&["node-2"]).unwrap();
        fixture.host.write(0..64).await;
        let metrics = fetch_metrics(&fixture.workspace, "/metrics").await;
        fixture.workspace.run_ok("get volumes").await.stdout.contains("node-2(lagging:")
            && metrics.contains("voldrain_replicas_lagging{node=\"node-2\"} 1\n")
    })
    .await;
    fixture.host.check_contents().await;
    fixture.control("kill", "node-0").await;
    cluster.thaw(&["node-2"]).unwrap();
    fixture.host.check_contents().await;
    fixture.control("start", "node-0").await;
    fixture.workspace.run_ok("wait").await;
    fixture.workspace.run_ok("verify v").await;
}
