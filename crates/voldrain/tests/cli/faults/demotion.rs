//! A write that is acknowledged without a frozen replica survives the crash of its target.

use super::*;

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
        fixture.workspace.run_ok("get volumes").await.stdout.contains("node-2(lagging:")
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
