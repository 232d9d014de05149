//! Nodes with additional disks, which are added, evacuated, lost, swapped and replaced.

use std::fs;

use serde_json::json;

use super::*;

const NODES: [&str; 3] = ["node-0", "node-1", "node-2"];
const OPTIONS: &str =
    "--node-setting shards=2 --node-setting capacity=64MiB --node-setting max_log_size=32MiB";

pub(super) fn get_disk_path(workspace: &Workspace, node: &str, disk: &str) -> PathBuf {
    workspace.get_path(&format!("{node}-{disk}"))
}

fn get_disk_name(workspace: &Workspace, node: &str, disk: &str) -> String {
    format!("{node}:{}", get_disk_path(workspace, node, disk).display())
}

/// Changes the node's configuration file while it runs.
pub(super) fn set_disks(workspace: &Workspace, node: &str, disks: &[&str]) {
    let paths = Vec::from_iter(disks.iter().map(|disk| get_disk_path(workspace, node, disk)));
    paths.iter().for_each(|path| fs::create_dir_all(path).unwrap());
    let settings = [("disks".to_owned(), toml::Value::try_from(paths).unwrap())];
    workspace.open_cluster().update_settings(node, settings.into_iter().collect()).unwrap();
}

pub(super) async fn wait_for_disk(workspace: &Workspace, node: &str, disk: &str, state: &str) -> Value {
    let (name, mut statuses) = (get_disk_name(workspace, node, disk), Value::Null);
    wait_until(&format!("{name} is {state}"), async || {
        statuses = workspace.get_json(&format!("get disks {name}")).await;
        statuses.as_array().unwrap().len() == 1 && statuses[0]["state"] == state
    })
    .await;
    statuses[0].take()
}

pub(super) async fn add_disks(workspace: &Workspace, nodes: &[&str], disks: &[&str]) {
    nodes.iter().for_each(|node| set_disks(workspace, node, disks));
    for node in nodes {
        for disk in disks {
            wait_for_disk(workspace, node, disk, "working").await;
        }
    }
}

impl Fixture {
    /// Each of three nodes has the disks `a`, with `v`, and `b`, with `other`.
    async fn with_two_disks(options: &str) -> Self {
        let workspace = Workspace::with_cluster(&format!("{OPTIONS} {options}")).await;
        add_disks(&workspace, &NODES, &["a"]).await;
        let fixture = Self::with_workspace(workspace).await;
        add_disks(&fixture.workspace, &NODES, &["a", "b"]).await;
        fixture
            .workspace
            .run_ok("create volume other --size 4MiB --replica-nodes node-0,node-1,node-2")
            .await;
        fixture
    }

    async fn count_replicas(&self, node: &str) -> Value {
        crate::harness::select_field(
            &self.workspace.get_json(&format!("get disks {node}")).await,
            "replica_count",
        )
    }

    pub(super) async fn wait_for_replica_counts(&self, node: &str, expected: Value) {
        wait_until(&format!("the disks of {node} have {expected} replicas"), async || {
            self.count_replicas(node).await == expected
        })
        .await;
    }

    fn rename_disk(&self, node: &str, from: &str, to: &str) {
        let [from, to] = [from, to].map(|disk| get_disk_path(&self.workspace, node, disk));
        fs::rename(from, to).unwrap();
    }

    pub(super) async fn run_disk_command(
        &self,
        command: &str,
        node: &str,
        disk: &str,
    ) -> crate::harness::Outcome {
        self.workspace.run(&format!("{command} {}", get_disk_name(&self.workspace, node, disk))).await
    }

    async fn wait_for_other_volume(&self) {
        wait_until("the volume on the other disk is healthy", async || {
            self.workspace.get_json("get volumes other").await[0]["health"] == "healthy"
        })
        .await;
    }

    async fn count_rebuilds(&self) -> Value {
        self.workspace.get_json("status").await["counters"]["rebuild_count"].take()
    }
}

#[tokio::test]
async fn replicas_spread_over_disks_and_survive_a_crash_and_swapped_paths() {
    let mut fixture = Fixture::with_two_disks("--nodes 3").await;
    assert_eq!(fixture.count_replicas("node-0").await, json!([0, 1, 1]));
    // The node has 108 MiB left, and neither disk has 62.
    let outcome = fixture.workspace.run("create volume large --size 62MiB").await;
    assert!(outcome.exit_code != Some(0) && outcome.stderr.contains("free capacity"), "{outcome:?}");
    let capacities = fixture.workspace.get_json("get capacity").await;
    assert_eq!(capacities[0]["capacity_bytes"], 6 * (64 << 20));
    assert_eq!(capacities.as_array().unwrap().iter().filter(|row| row["scope"] == "disk").count(), 6);

    fixture.host.write(0..300).await;
    fixture.control("kill", &NODES.join(" ")).await;
    for (from, to) in [("a", "temporary"), ("b", "a"), ("temporary", "b")] {
        fixture.rename_disk("node-0", from, to);
    }
    fixture.control("start", &NODES.join(" ")).await;
    fixture.check_recovery().await;
    assert_eq!(
        wait_for_disk(&fixture.workspace, "node-0", "b", "working").await["allocated_bytes"],
        16 << 20
    );
    assert_eq!(fixture.count_rebuilds().await, 0);
    assert_eq!(fixture.workspace.get_json("status").await["warnings"], json!([]));
}

#[tokio::test]
async fn unmounted_disk_costs_only_its_replicas_and_catches_up_when_it_returns() {
    // A needless rebuild would go to the fourth node.
    let mut fixture = Fixture::with_two_disks("--nodes 4").await;
    fixture.control("kill", "node-0").await;
    fixture.rename_disk("node-0", "a", "unmounted");
    fs::create_dir(get_disk_path(&fixture.workspace, "node-0", "a")).unwrap();
    fixture.control("start", "node-0").await;
    let message = wait_for_disk(&fixture.workspace, "node-0", "a", "refused").await["message"].to_string();
    assert!(message.contains("is empty") && message.contains("replace disk"), "{message}");
    fixture.wait_for_other_volume().await;
    fixture.wait_for_role("node-0", "stale").await;
    fixture.host.write(0..300).await;

    fixture.rename_disk("node-0", "a", "mount-point");
    fixture.rename_disk("node-0", "unmounted", "a");
    fixture.check_recovery().await;
    fixture.workspace.run_ok("move v --to node-0").await;

    // The same while the node runs, and serves from that disk.
    fixture.rename_disk("node-0", "a", "unmounted");
    wait_for_disk(&fixture.workspace, "node-0", "a", "missing").await;
    fixture.host.write(100..400).await;
    fixture.rename_disk("node-0", "unmounted", "a");
    fixture.check_recovery().await;
    assert_eq!(fixture.count_rebuilds().await, 0);
}

#[tokio::test]
async fn disk_that_stays_missing_is_rebuilt_on_another_disk_of_its_node() {
    let mut fixture = Fixture::with_two_disks("--nodes 3 --controller-setting rebuild_after=2s").await;
    fixture.rename_disk("node-1", "a", "unmounted");
    fixture.wait_for_replica_counts("node-1", json!([0, 0, 2])).await;
    fixture.host.write(0..300).await;
    fixture.check_recovery().await;
    // The deletion order has waited for the disk.
    fixture.rename_disk("node-1", "unmounted", "a");
    wait_for_disk(&fixture.workspace, "node-1", "a", "working").await;
    assert_eq!(fixture.workspace.get_json("get orphans").await, json!([]));
}

#[tokio::test]
async fn disk_is_replaced_online_and_its_predecessor_is_refused() {
    let mut fixture = Fixture::with_two_disks("--nodes 3").await;
    let run_id = fixture.workspace.get_node("node-0").await["run_id"].take();
    fixture.run_disk_command("delete disk", "node-0", "a").await.expect_exit_code(0);
    fixture.host.write(0..300).await;
    fixture.wait_for_replica_counts("node-0", json!([0, 0, 2])).await;
    fixture.check_recovery().await;

    fixture.rename_disk("node-0", "a", "old");
    fs::create_dir(get_disk_path(&fixture.workspace, "node-0", "a")).unwrap();
    let old_id = wait_for_disk(&fixture.workspace, "node-0", "a", "lost").await["id"].take();
    fixture.run_disk_command("replace disk", "node-0", "a").await.expect_exit_code(0);
    assert_ne!(wait_for_disk(&fixture.workspace, "node-0", "a", "working").await["id"], old_id);
    assert_eq!(fixture.workspace.get_node("node-0").await["run_id"], run_id);
    assert_eq!(fixture.workspace.get_json("status").await["warnings"], json!([]));

    fixture.rename_disk("node-0", "a", "new");
    fixture.rename_disk("node-0", "old", "a");
    wait_for_disk(&fixture.workspace, "node-0", "a", "refused").await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn old_copy_and_disk_of_another_node_are_refused() {
    let mut fixture = Fixture::with_two_disks("--nodes 3").await;
    let get_path = |node, disk| get_disk_path(&fixture.workspace, node, disk);
    fixture.control("kill", "node-0").await;
    copy_directory(&get_path("node-0", "a"), &get_path("node-0", "copy"));
    copy_directory(&get_path("node-1", "a"), &get_path("node-0", "foreign"));
    set_disks(&fixture.workspace, "node-0", &["a", "b", "copy", "foreign"]);
    fixture.control("start", "node-0").await;
    for (disk, expected) in [("copy", "clone"), ("foreign", "belongs to node node-1")] {
        let status = wait_for_disk(&fixture.workspace, "node-0", disk, "refused").await;
        assert!(status["message"].to_string().contains(expected), "{status}");
    }
    fixture.host.write(0..300).await;
    fixture.check_recovery().await;

    fixture.control("kill", "node-0").await;
    set_disks(&fixture.workspace, "node-0", &["a", "b"]);
    fixture.rename_disk("node-0", "a", "original");
    fixture.rename_disk("node-0", "copy", "a");
    fixture.control("start", "node-0").await;
    wait_for_disk(&fixture.workspace, "node-0", "a", "refused").await;
    let outcome = fixture.run_disk_command("replace disk", "node-0", "a").await.expect_exit_code(3);
    assert!(outcome.stderr.contains("outdated copy"), "{outcome:?}");
    fixture.run_disk_command("replace disk --accept-data-loss", "node-0", "a").await.expect_exit_code(0);
    fixture.check_recovery().await;
}

#[tokio::test]
async fn copy_that_was_refused_beside_its_original_stays_refused_without_it() {
    let workspace = Workspace::with_cluster(&format!("{OPTIONS} --nodes 1")).await;
    add_disks(&workspace, &["node-0"], &["a"]).await;
    workspace.run_ok("create volume v --size 16MiB --replicas 1").await;
    let host = TestHost::connect(&workspace, HOST_NQN).await;
    let mut fixture = Fixture { workspace, host };
    fixture.host.write(0..BLOCK_COUNT).await;
    let [original, copy] = ["a", "copy"].map(|disk| get_disk_path(&fixture.workspace, "node-0", disk));
    let read_tokens = |path: &Path| {
        let identity = serde_json::from_slice::<Value>(&fs::read(path.join("identity.json")).unwrap());
        identity.unwrap_or_default()["tokens"].as_array().cloned().unwrap_or_default()
    };
    copy_directory(&original, &copy);
    let copied_tokens = read_tokens(&copy);
    set_disks(&fixture.workspace, "node-0", &["a", "copy"]);
    wait_for_disk(&fixture.workspace, "node-0", "copy", "refused").await;
    wait_until(
        "the original has only a token that the copy lacks",
        async || matches!(&read_tokens(&original)[..], [token] if !copied_tokens.contains(token)),
    )
    .await;
    fixture.host.write(0..300).await;
    assert!(!fixture.workspace.read_file("cluster/node-0/log").contains("closing a disk"));

    fixture.rename_disk("node-0", "a", "unmounted");
    wait_for_disk(&fixture.workspace, "node-0", "a", "missing").await;
    fixture.host.check_stall().await;
    wait_for_disk(&fixture.workspace, "node-0", "copy", "refused").await;
    fixture.rename_disk("node-0", "unmounted", "a");
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn disk_with_the_only_copy_is_not_given_up_and_serves_again_when_it_returns() {
    let workspace = Workspace::with_cluster(&format!("{OPTIONS} --nodes 1")).await;
    add_disks(&workspace, &["node-0"], &["a"]).await;
    workspace.run_ok("create volume v --size 16MiB --replicas 1").await;
    let mut host = TestHost::connect(&workspace, HOST_NQN).await;
    host.write(0..BLOCK_COUNT).await;
    let fixture = Fixture { workspace, host };
    fixture.rename_disk("node-0", "a", "unmounted");
    wait_for_disk(&fixture.workspace, "node-0", "a", "missing").await;
    let outcome = fixture.run_disk_command("delete disk", "node-0", "a").await.expect_exit_code(3);
    assert!(outcome.stderr.contains("(v)") && outcome.stderr.contains("--accept-data-loss"), "{outcome:?}");
    fixture.control("kill", "node-0").await;
    fixture.control("start", "node-0").await;
    fixture.host.check_stall().await;
    fixture.rename_disk("node-0", "unmounted", "a");
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn evacuation_uses_another_node_and_else_another_disk() {
    let mut fixture = Fixture::with_two_disks("--nodes 4").await;
    fixture.run_disk_command("evacuate", "node-0", "b").await.expect_exit_code(0);
    assert_eq!(fixture.count_replicas("node-3").await, json!([1]));
    fixture.run_disk_command("evacuate --cancel", "node-0", "b").await.expect_exit_code(0);

    fixture.workspace.run_ok("evacuate node-3:data_dir").await;
    assert_eq!(fixture.count_replicas("node-0").await, json!([0, 1, 1]));
    fixture.run_disk_command("evacuate", "node-0", "a").await.expect_exit_code(0);
    fixture.host.write(0..300).await;
    fixture.check_recovery().await;
    assert_eq!(fixture.count_replicas("node-0").await, json!([0, 0, 2]));
    assert_eq!(fixture.workspace.get_json("status").await["counters"]["failover_count"], 0);

    let outcome = fixture.run_disk_command("evacuate --timeout 1s", "node-0", "b").await.expect_exit_code(3);
    assert!(outcome.stderr.contains("still has 2 replicas"), "{outcome:?}");
    assert!(outcome.stderr.contains("(no-replica-node)"), "{outcome:?}");
    let warnings = fixture.workspace.get_json("status").await["warnings"].to_string();
    assert!(warnings.contains("no schedulable node can take"), "{warnings}");

    fixture.run_disk_command("delete disk", "node-0", "a").await.expect_exit_code(0);
    set_disks(&fixture.workspace, "node-0", &["b"]);
    fixture.wait_for_replica_counts("node-0", json!([0, 2])).await;
}

#[tokio::test]
async fn replaced_data_directory_keeps_the_replicas_of_the_other_disks() {
    let mut fixture = Fixture::with_two_disks("--nodes 3").await;
    fixture.control("kill", "node-0").await;
    fixture.erase_disk("node-0");
    fixture.host.write(0..1).await;
    fixture.start_replaced_node("node-0").await;
    fixture.check_recovery().await;
    assert_eq!(fixture.count_replicas("node-0").await, json!([0, 1, 1]));
    let copied_bytes = fixture.workspace.get_node("node-0").await["catch_up_bytes"].as_u64().unwrap();
    assert!(copied_bytes < 1 << 20, "{copied_bytes} bytes were copied");
}

#[tokio::test]
async fn replaced_data_directory_takes_its_shard_count_from_the_other_disks() {
    // No machine has this default.
    let options = "--node-setting shards=9 --node-setting capacity=64MiB --node-setting max_log_size=32MiB";
    let workspace = Workspace::with_cluster(&format!("{options} --nodes 3")).await;
    add_disks(&workspace, &NODES, &["a"]).await;
    let fixture = Fixture::with_workspace(workspace).await;
    fixture.control("kill", "node-0").await;
    fixture.erase_disk("node-0");
    let path = fixture.workspace.open_cluster().get_daemon("node-0").unwrap().get_config_path();
    let mut settings: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    settings.remove("shards").unwrap();
    fs::write(path, settings.to_string()).unwrap();
    fixture.start_replaced_node("node-0").await;
    wait_for_disk(&fixture.workspace, "node-0", "a", "working").await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn volume_that_waits_for_a_missing_disk_names_the_command_that_gives_it_up() {
    let mut fixture = Fixture::with_two_disks("--nodes 3").await;
    fixture.control("kill", "node-2").await;
    fixture.host.write(0..300).await;
    fixture.control("kill", "node-0 node-1").await;
    fixture.rename_disk("node-0", "a", "unmounted");
    fixture.control("start", &NODES.join(" ")).await;
    let command = format!("delete disk {}", get_disk_name(&fixture.workspace, "node-0", "a"));
    wait_until("the volume names both remedies", async || {
        let message = get_volume(&fixture.workspace).await["message"].to_string();
        message.contains("mount the missing disk of node-0") && message.contains(&command)
    })
    .await;
    fixture.workspace.run_ok(&command).await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn inventory_that_only_another_disk_has_saved_survives_a_crash_and_returns_to_the_data_directory() {
    let fixture = Fixture::with_two_disks("--nodes 3").await;
    let paths = ["inventory.0", "inventory.1"].map(|name| fixture.get_data_directory("node-0").join(name));
    fixture.control("kill", "node-0").await;
    paths.iter().try_for_each(|path| fs::remove_file(path).and_then(|()| fs::create_dir(path))).unwrap();
    fixture.control("start", "node-0").await;
    fixture.check_recovery().await;
    fixture.workspace.run_ok("create volume created-later --size 4MiB --target-node node-0").await;
    fixture.workspace.run_ok("wait").await;
    wait_until("data_dir has failed", async || {
        fixture.workspace.get_json("get disks node-0").await[0]["state"] == "failed"
    })
    .await;

    // Without a controller, the record can come only from the other disks.
    fixture.control("kill", "controller-0 node-0").await;
    paths.iter().try_for_each(fs::remove_dir).unwrap();
    fixture.control("start", "node-0").await;
    let has_record =
        |path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).contains("created-later");
    wait_until("data_dir has the record", async || paths.iter().all(has_record)).await;
}

#[tokio::test]
async fn growth_is_accepted_while_the_leader_has_not_heard_the_disks_of_an_offline_node() {
    let fixture = Fixture::with_two_disks("--nodes 3").await;
    fixture.control("kill", "node-1").await;
    fixture.wait_for_role("node-1", "stale").await;
    fixture.control("kill", "controller-0").await;
    fixture.control("start", "controller-0").await;
    fixture.workspace.run_ok("grow v --size 20MiB --no-wait").await;
    assert_eq!(get_volume(&fixture.workspace).await["pending_size_bytes"], 20 << 20);
    fixture.control("start", "node-1").await;
    fixture.workspace.run_ok("grow v --size 20MiB").await;
    assert_eq!(get_volume(&fixture.workspace).await["size_bytes"], 20 << 20);
}

#[tokio::test]
async fn disks_of_all_three_nodes_are_evacuated_together() {
    let workspace = Workspace::with_cluster(&format!("{OPTIONS} --nodes 3")).await;
    add_disks(&workspace, &NODES, &["a"]).await;
    for (index, node) in NODES.iter().enumerate() {
        workspace.run_ok(&format!("create volume v{index} --size 1MiB --target-node {node}")).await;
    }
    add_disks(&workspace, &NODES, &["a", "b"]).await;
    // The label makes all evacuations begin in one pass.
    workspace.run_ok("cordon node-0 --label repair").await;
    for node in NODES {
        workspace.run_ok(&format!("evacuate --no-wait {}", get_disk_name(&workspace, node, "a"))).await;
    }
    let drains = workspace.get_json("get drains").await;
    let message = drains[2]["blockers"][0]["message"].to_string();
    assert!(message.contains("removed from node-0: repair"), "{drains}");
    workspace.run_ok("uncordon node-0 --label repair").await;
    for node in NODES {
        workspace.run_ok(&format!("evacuate --timeout 90s {}", get_disk_name(&workspace, node, "a"))).await;
    }
}

#[tokio::test]
async fn growth_beside_a_missing_disk_names_that_disk() {
    let fixture = Fixture::with_two_disks("--nodes 3").await;
    fixture.control("stop", "node-2").await;
    fixture.rename_disk("node-2", "a", "unmounted");
    fixture.control("start", "node-2").await;
    wait_for_disk(&fixture.workspace, "node-2", "b", "working").await;
    fixture.workspace.run("grow v --size 32MiB").await.expect_error("mount the recorded disk");
}

#[tokio::test]
async fn disks_that_are_added_while_the_node_runs_share_its_cache() {
    const MIB: u64 = 1 << 20;
    let settings = ["shards=1", "capacity=128MiB", "cache_size=128MiB", "max_log_size=32MiB"];
    let workspace =
        Workspace::with_cluster(&format!("--nodes 1 --node-setting {}", settings.join(" --node-setting ")))
            .await;
    add_disks(&workspace, &["node-0"], &["a", "b", "c"]).await;
    workspace.run_ok("create volume v --size 80MiB --replicas 1").await;
    let host = TestHost::connect(&workspace, HOST_NQN).await;
    let offsets = (0..80 * MIB).step_by(MIB as usize);
    for offset in offsets.clone() {
        host.volume.write(offset, vec![1; MIB as usize].into()).await.unwrap();
    }
    // The volume fits in the whole cache, and not in a quarter of it and the log.
    let read_bytes = async || {
        for offset in offsets.clone() {
            host.volume.read(offset, MIB as usize).await.unwrap();
        }
        let daemons = workspace.get_json("cluster status --dir cluster").await;
        let node = daemons.as_array().unwrap().iter().find(|daemon| daemon["name"] == "node-0").unwrap();
        let counters = fs::read_to_string(format!("/proc/{}/io", node["pid"])).unwrap();
        let get_counter =
            |name| counters.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok());
        // io_uring counts only in the second, and tmpfs only in the first.
        ["rchar: ", "read_bytes: "].map(|name| get_counter(name).unwrap())
    };
    let (first, second) = (read_bytes().await, read_bytes().await);
    assert!((0..2).any(|index| second[index] - first[index] > 8 * MIB), "the second pass was cached");
}

#[tokio::test]
async fn disk_that_has_left_the_list_keeps_its_replica_and_takes_no_new_one() {
    let mut fixture = Fixture::with_two_disks("--nodes 3").await;
    set_disks(&fixture.workspace, "node-0", &["a"]);
    wait_until("the disk has no capacity", async || {
        wait_for_disk(&fixture.workspace, "node-0", "b", "working").await["capacity_bytes"] == 0
    })
    .await;
    fixture.workspace.run_ok("create volume third --size 1MiB").await;
    assert_eq!(fixture.count_replicas("node-0").await, json!([0, 2, 1]));
    let warnings = fixture.workspace.get_json("status").await["warnings"].to_string();
    assert!(warnings.contains("is not in `disks`"), "{warnings}");
    fixture.host.write(0..10).await;
    fixture.wait_for_other_volume().await;
}
