//! Replicas are deleted by an order only, and the others are kept as orphans.

use serde_json::json;

use super::*;

impl Fixture {
    fn count_replica_files(&self, name: &str) -> usize {
        let entries = std::fs::read_dir(self.get_data_directory(name).join("shard-0")).unwrap();
        entries
            .filter(|entry| entry.as_ref().unwrap().file_name().to_string_lossy().starts_with("replica-"))
            .count()
    }

    async fn wait_for_no_replica_file(&self, name: &str) {
        wait_until(&format!("{name} has no replica file"), async || self.count_replica_files(name) == 0)
            .await;
    }
}

#[tokio::test]
async fn deleted_volume_is_freed_on_a_node_that_was_down_across_a_controller_restart() {
    let fixture = Fixture::new("--nodes 3").await;
    fixture.control("stop", "node-2").await;
    assert_eq!(fixture.count_replica_files("node-2"), 1);
    fixture.workspace.run_ok("delete volume v --force").await;
    fixture.wait_for_no_replica_file("node-0").await;
    fixture.control("kill", "controller-0").await;
    fixture.control("start", "controller-0 node-2").await;
    fixture.wait_for_no_replica_file("node-2").await;
    assert_eq!(fixture.workspace.get_json("get orphans").await, json!([]));
}

#[tokio::test]
async fn replica_that_no_record_names_is_kept_and_listed_until_it_is_deleted() {
    let fixture = Fixture::new("--nodes 3").await;
    fixture.control("stop", "node-2").await;
    fixture.save_disk("node-2");
    fixture.control("start", "node-2").await;
    fixture.workspace.run("delete orphan node-2:3").await.expect_error("member of volume v");
    fixture.workspace.run_ok("delete volume v --force").await;
    fixture.wait_for_no_replica_file("node-2").await;
    // A new disk confirms any order that is left, and then the old one returns.
    fixture.control("kill", "node-2").await;
    fixture.erase_disk("node-2");
    fixture.start_replaced_node("node-2").await;
    fixture.workspace.run_ok("create volume w --size 1MiB").await;
    fixture.workspace.run_ok("delete volume w").await;
    fixture.control("stop", "node-2").await;
    fixture.restore_disk("node-2");
    fixture.start_replaced_node("node-2").await;

    for _ in 0..2 {
        wait_until("the orphan is listed", async || {
            fixture.workspace.get_node("node-2").await["orphan_count"] == 1
        })
        .await;
        assert_eq!(fixture.count_replica_files("node-2"), 1);
        fixture.control("kill", "node-2").await;
        fixture.control("start", "node-2").await;
    }
    let orphans = fixture.workspace.get_json("get orphans node-2").await;
    assert_eq!((&orphans[0]["name"], &orphans[0]["has_data"]), (&json!("node-2:3"), &json!(true)));
    let warnings = fixture.workspace.get_json("status").await["warnings"].to_string();
    assert!(warnings.contains("orphan") && warnings.contains("node-2"), "{warnings}");
    fixture.workspace.run("delete orphan 3").await.expect_error("NODE:REPLICA_ID");
    for existed in [true, false] {
        assert_eq!(fixture.workspace.get_json("delete orphan node-2:3").await["existed"], existed);
    }
    fixture.wait_for_no_replica_file("node-2").await;
    assert_eq!(fixture.workspace.get_json("get orphans").await, json!([]));
}
