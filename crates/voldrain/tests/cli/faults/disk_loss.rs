//! The loss of one disk or replica file loses no write, whatever else restarts.

use super::*;

impl Fixture {
    /// Writes to `node-0` and a delta on `node-3` while the others are retired and off. Then kills `node-0`.
    async fn with_dead_survivor() -> Self {
        let mut fixture = Self::new("--nodes 4").await;
        fixture.workspace.run_ok("drain node-1 node-2 --label patch --retire").await;
        fixture.control("kill", "node-1 node-2").await;
        fixture.host.write(0..100).await;
        fixture.control("kill", "node-0").await;
        fixture
    }

    /// Restarts the delta's node too, so that no replica is verified, and then ends the wave.
    async fn with_unverified_delta() -> Self {
        let fixture = Self::with_dead_survivor().await;
        fixture.control("kill", "node-3").await;
        fixture.control("start", "node-1 node-2 node-3").await;
        fixture.workspace.run_ok("uncordon node-1 node-2 --label patch").await;
        fixture.wait_for_advice("run `voldrain replace node node-0`").await;
        fixture
    }

    /// Waits until the volume's message has `advice` ahead of `recover volume`.
    async fn wait_for_advice(&self, advice: &str) {
        wait_until(&format!("the volume advises {advice}"), async || {
            let volume = get_volume(&self.workspace).await;
            let parts = volume["message"].as_str().and_then(|message| message.split_once("recover volume"));
            parts.is_some_and(|(lossless_part, _)| lossless_part.contains(advice))
        })
        .await;
    }

    fn delete_container_file(&self, name: &str) {
        let directories = std::fs::read_dir(self.get_data_directory(name)).unwrap();
        let paths = directories.flat_map(|entry| std::fs::read_dir(entry.unwrap().path())).flatten();
        let mut paths = paths.map(|entry| entry.unwrap().path());
        let path = paths.find(|path| path.file_name().unwrap().to_string_lossy().starts_with("container-"));
        std::fs::remove_file(path.unwrap()).unwrap();
    }
}

#[tokio::test]
async fn volume_resumes_once_the_disk_of_a_machine_that_never_returns_is_declared_lost() {
    let mut fixture = Fixture::with_unverified_delta().await;
    fixture.host.check_stall().await;
    fixture.workspace.run_ok("replace node node-0").await;
    fixture.host.write(50..150).await;
    fixture.check_recovery().await;
    fixture.workspace.run_ok("delete node node-0").await;
}

#[tokio::test]
async fn node_that_returned_empty_is_not_listed_in_sync_and_is_rebuilt_once_accepted() {
    let fixture = Fixture::with_unverified_delta().await;
    fixture.erase_disk("node-0");
    fixture.workspace.open_cluster().spawn(&["node-0"]).unwrap();
    fixture.wait_for_role("node-0", "stale").await;
    fixture.workspace.run_ok("replace node node-0").await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn recovery_from_a_stale_replica_keeps_the_writes_of_the_delta() {
    let fixture = Fixture::with_unverified_delta().await;
    fixture.workspace.run_ok("recover volume v --from-node node-1 --accept-data-loss").await;
    fixture.check_recovery().await;
    // The replica that was given up is kept.
    fixture.control("start", "node-0").await;
    wait_until("node-0 has an orphan", async || {
        fixture.workspace.get_json("get orphans").await[0]["node"] == "node-0"
    })
    .await;
}

#[tokio::test]
async fn waiting_volume_names_its_stale_replicas_and_resumes_from_them() {
    let fixture = Fixture::with_dead_survivor().await;
    fixture.wait_for_advice("start node-0, or start node-1, node-2").await;
    fixture.control("start", "node-1 node-2").await;
    fixture.workspace.run_ok("uncordon node-1 node-2 --label patch").await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn replica_in_a_deleted_container_is_rebuilt_in_place_after_every_node_restarts() {
    let mut fixture = Fixture::new("--nodes 3 --node-setting max_log_size=32MiB").await;
    // Until a checkpoint has written the blocks, a restart writes them again from the log.
    for _ in 0..2 {
        fixture.host.write(0..BLOCK_COUNT).await;
    }
    fixture.control("kill", "node-0 node-1 node-2").await;
    fixture.delete_container_file("node-0");
    fixture.control("start", "node-0 node-1 node-2").await;
    fixture.check_recovery().await;
    assert_eq!(fixture.workspace.get_json("status").await["counters"]["rebuild_count"], 1);
    fixture.workspace.run_ok("move v --to node-0").await;
    fixture.host.check_contents().await;
}
