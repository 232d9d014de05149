use super::*;

impl Fixture {
    /// Leaves the volume on `node-0` and a delta, with `node-1` and `node-2` stopped. It has no standing delta.
    async fn with_delta() -> Self {
        let mut fixture = Self::new("--nodes 6").await;
        fixture.workspace.run_ok("set volume v --demotion=false").await;
        fixture.workspace.run_ok("drain node-1 node-2 --label patch --retire").await;
        fixture.control("kill", "node-1 node-2").await;
        fixture.host.write(0..100).await;
        fixture
    }

    async fn get_delta_node(&self) -> String {
        self.list_nodes_with_role("delta").await.pop().expect("the volume has a delta")
    }

    async fn restart_wave(&self) {
        self.control("start", "node-1 node-2").await;
        self.workspace.run_ok("uncordon node-1 node-2 --label patch").await;
    }
}

#[tokio::test]
async fn delta_is_replaced_when_its_node_is_lost_drained_or_rebooted() {
    let mut fixture = Fixture::with_delta().await;
    let lost_node = fixture.get_delta_node().await;
    fixture.control("kill", &lost_node).await;
    fixture.host.write(50..150).await;
    let drained_node = fixture.get_delta_node().await;
    fixture.workspace.run_ok(&format!("drain {drained_node} --label other --retire")).await;
    fixture.host.write(100..200).await;
    let rebooted_node = fixture.get_delta_node().await;
    assert!(lost_node != drained_node && drained_node != rebooted_node);
    fixture.control("kill", &rebooted_node).await;
    fixture.control("start", &rebooted_node).await;
    fixture.host.write(150..250).await;
    fixture.control("start", &lost_node).await;
    fixture.restart_wave().await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn volume_resumes_when_its_survivor_returns() {
    let mut fixture = Fixture::with_delta().await;
    fixture.control("kill", "node-0").await;
    fixture.host.check_stall().await;
    fixture.control("start", "node-0").await;
    fixture.host.write(50..150).await;
    fixture.restart_wave().await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn every_write_returns_after_the_survivor_is_wiped() {
    let mut fixture = Fixture::with_delta().await;
    let first_delta_node = fixture.get_delta_node().await;
    fixture.control("stop", &first_delta_node).await;
    fixture.host.write(50..150).await;
    fixture.control("kill", "node-0").await;
    fixture.erase_disk("node-0");
    fixture.start_replaced_node("node-0").await;
    fixture.restart_wave().await;
    // The writes between the two deltas' starts are only on the first one.
    fixture.host.check_stall().await;
    fixture.control("start", &first_delta_node).await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn no_command_gives_up_the_writes_between_a_stale_replica_and_a_delta() {
    let mut fixture = Fixture::with_delta().await;
    let first_delta_node = fixture.get_delta_node().await;
    fixture.control("stop", &first_delta_node).await;
    fixture.host.write(50..150).await;
    fixture.control("kill", "node-0").await;
    fixture.unmount_disk("node-0");
    fixture.control("start", "node-0").await;
    fixture.wait_for_refusal("node-0", "empty").await;
    fixture.expect_unsafe_replacement(&first_delta_node).await;
    let deletion = format!("delete node {first_delta_node} --force");
    let outcome = fixture.workspace.run(&deletion).await.expect_exit_code(3);
    assert!(outcome.stderr.contains("last copy of some writes of volume v"), "{outcome:?}");

    fixture.unmount_disk(&first_delta_node);
    fixture.control("start", &first_delta_node).await;
    fixture.wait_for_refusal(&first_delta_node, "empty").await;
    fixture.expect_unsafe_replacement("node-0").await;
    for node in ["node-0", &first_delta_node] {
        fixture.control("kill", node).await;
        fixture.mount_disk(node, node);
        fixture.control("start", node).await;
    }
    fixture.restart_wave().await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn volume_is_restored_without_its_survivor() {
    let mut fixture = Fixture::with_delta().await;
    fixture.control("kill", "node-0").await;
    fixture.restart_wave().await;
    fixture.host.write(50..150).await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn volume_is_restored_from_retired_nodes_that_stay_safe_to_power_off() {
    let mut fixture = Fixture::new("--nodes 6").await;
    fixture.host.write(0..100).await;
    fixture.workspace.run_ok("drain node-1 node-2 --label patch --retire").await;
    fixture.host.write(50..150).await;
    fixture.control("kill", "node-0").await;
    fixture.host.write(100..200).await;
    // Completes once the restore has copied every block.
    fixture.host.check_contents().await;
    let nodes = fixture.workspace.get_json("get nodes node-1 node-2").await;
    assert!(nodes.as_array().unwrap().iter().all(|node| node["state"] == "retired"), "{nodes}");
    fixture.control("kill", "node-1 node-2").await;
    fixture.host.write(150..250).await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn stalled_volume_leaves_a_retired_node_alone_until_it_is_uncordoned() {
    let mut fixture = Fixture::new("--nodes 3").await;
    fixture.workspace.run_ok("drain node-2 --label patch --retire").await;
    fixture.host.write(0..100).await;
    fixture.control("kill", "node-1").await;
    fixture.host.check_stall().await;
    crate::harness::wait_until("the volume names the retired node", async || {
        fixture.workspace.get_json("get volumes").await[0]["message"].to_string().contains("uncordon node-2")
    })
    .await;
    assert_eq!(fixture.workspace.get_node("node-2").await["state"], "retired");
    fixture.workspace.run_ok("uncordon node-2 --label patch").await;
    fixture.host.write(50..150).await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn volume_whose_survivor_returns_empty_names_the_retired_nodes_that_it_needs() {
    let fixture = Fixture::with_delta().await;
    fixture.control("kill", "node-0").await;
    wait_until("node-0 is offline", async || fixture.workspace.get_node("node-0").await["online"] == false)
        .await;
    fixture.erase_disk("node-0");
    fixture.start_replaced_node("node-0").await;
    wait_until("the target has found no source", async || {
        let message = fixture.workspace.get_json("get volumes v").await[0]["message"].to_string();
        let has_names = message.contains("node-1") && message.contains("node-2");
        assert!(has_names || !message.contains("is copying"), "{message}");
        has_names && message.contains("to resume without loss")
    })
    .await;
    fixture.restart_wave().await;
    fixture.check_recovery().await;
}
