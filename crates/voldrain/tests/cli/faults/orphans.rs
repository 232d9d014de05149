//! Replicas are deleted by an order only, and the others are kept as orphans.

use serde_json::json;

use super::*;

impl Fixture {
    /// Whether the node's files hold more than half of the volume's blocks.
    fn has_volume_data(&self, name: &str) -> bool {
        let contents = std::fs::read(self.get_container_path(name)).unwrap();
        let blocks =
            contents.chunks(BLOCK_BYTES as usize).filter(|block| *block == [1; BLOCK_BYTES as usize]);
        blocks.count() as u64 > BLOCK_COUNT / 2
    }

    async fn wait_for_freed_space(&self, name: &str) {
        wait_until(&format!("{name} has freed the volume's space"), async || !self.has_volume_data(name))
            .await;
    }
}

#[tokio::test]
async fn deleted_volume_is_freed_on_a_node_that_was_down_across_a_controller_restart() {
    let fixture = Fixture::new("--nodes 3").await;
    fixture.control("stop", "node-2").await;
    assert!(fixture.has_volume_data("node-2"));
    fixture.workspace.run_ok("delete volume v --force").await;
    fixture.wait_for_freed_space("node-0").await;
    fixture.control("kill", "controller-0").await;
    fixture.control("start", "controller-0 node-2").await;
    fixture.wait_for_freed_space("node-2").await;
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
    fixture.wait_for_freed_space("node-2").await;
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
        assert!(fixture.has_volume_data("node-2"));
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
    fixture.wait_for_freed_space("node-2").await;
    assert_eq!(fixture.workspace.get_json("get orphans").await, json!([]));
}
