//! Empty, cloned, superseded and foreign disks, and damaged identity files.

use std::fs;

use serde_json::json;
use tokio::process::Child;

use super::*;

const NODES: [&str; 3] = ["node-0", "node-1", "node-2"];

impl Fixture {
    /// Like `new`, with the only replica of `v` on `node-0`.
    async fn with_single_replica(options: &str) -> Self {
        let workspace = Workspace::with_cluster(options).await;
        workspace.run_ok("create volume v --size 16MiB --replicas 1 --replica-nodes node-0").await;
        let mut host = TestHost::connect(&workspace, HOST_NQN).await;
        host.write(0..BLOCK_COUNT).await;
        Self { workspace, host }
    }

    /// Moves the node's data directory away, as if its disk were not mounted.
    pub(super) fn unmount_disk(&self, name: &str) {
        fs::rename(self.get_data_directory(name), self.workspace.get_path(&format!("{name}.disk"))).unwrap();
    }

    /// Gives node `name` the disk that `unmount_disk` took from `owner`.
    pub(super) fn mount_disk(&self, name: &str, owner: &str) {
        _ = fs::remove_dir_all(self.get_data_directory(name));
        fs::rename(self.workspace.get_path(&format!("{owner}.disk")), self.get_data_directory(name)).unwrap();
    }

    /// Runs `node-0`'s configuration on new ports. `options` override its other settings.
    fn spawn_at_other_address(&self, options: &str) -> Child {
        let [replication, nvme, metrics] = [(); 3].map(|()| voldrain_cluster::reserve_address().unwrap());
        self.workspace.spawn(&format!(
            "node run --config-file cluster/node-0/config.toml --replication-listen {replication} \
             --nvme-listen {nvme} --metrics-listen {metrics} {options}"
        ))
    }

    /// Waits until a disk is refused for `reason`, and checks that `status` names the node and the disk.
    pub(super) async fn wait_for_refusal(&self, name: &str, reason: &str) {
        let mut refused = Value::Null;
        wait_until(&format!("a disk of {name} is refused as {reason}"), async || {
            refused = self.workspace.get_node(name).await["refused_disks"][0].clone();
            refused["reason"] == reason
        })
        .await;
        let warnings = self.workspace.get_json("status").await["warnings"].to_string();
        let is_named = warnings.contains(name) && warnings.contains(refused["ids"][0].as_str().unwrap());
        assert!(is_named, "{warnings}");
    }

    async fn wait_until_online(&self, name: &str, is_online: bool) {
        wait_until(&format!("{name} has online = {is_online}"), async || {
            let nodes = self.workspace.get_json("get nodes").await;
            nodes.as_array().unwrap().iter().any(|node| node["name"] == name && node["online"] == is_online)
        })
        .await;
    }

    pub(super) async fn expect_unsafe_replacement(&self, name: &str) {
        let outcome = self.workspace.run(&format!("replace node {name}")).await.expect_exit_code(3);
        assert!(
            outcome.stderr.contains("(v)") && outcome.stderr.contains("--accept-data-loss"),
            "{outcome:?}"
        );
    }
}

#[tokio::test]
async fn rollout_stops_at_the_first_node_that_boots_with_an_empty_mount_point() {
    let mut fixture = Fixture::new("--nodes 3").await;
    let command = "voldrain cluster kill --dir cluster {node} && mv cluster/{node}/data {node}.disk && \
                   voldrain cluster start --dir cluster {node}";
    let outcome =
        fixture.workspace.run(&format!("rollout run --label patch --wave-size 1 --exec '{command}'")).await;
    assert!(outcome.exit_code != Some(0) && outcome.stderr.contains("is empty"), "{outcome:?}");
    let is_unmounted = |name: &&str| fixture.workspace.get_path(&format!("{name}.disk")).exists();
    let [name] = Vec::from_iter(NODES.into_iter().filter(is_unmounted))[..] else { panic!("{outcome:?}") };
    fixture.wait_for_refusal(name, "empty").await;
    fixture.host.write(0..256).await;

    fixture.control("kill", name).await;
    fixture.mount_disk(name, name);
    fixture.control("start", name).await;
    fixture.workspace.run_ok("rollout abort --label patch").await;
    fixture.check_recovery().await;
    assert_eq!(fixture.workspace.get_json("status").await["warnings"], json!([]));
}

#[tokio::test]
async fn superseded_disks_are_never_trusted_again() {
    let mut fixture = Fixture::new("--nodes 3").await;
    for name in NODES {
        fixture.control("kill", name).await;
        fixture.unmount_disk(name);
        fixture.start_replaced_node(name).await;
        fixture.wait_for_role(name, "in-sync").await;
        fixture.host.write(0..1).await;
        fixture.check_recovery().await;
    }
    fixture.host.write(0..256).await;
    fixture.control("kill", &NODES.join(" ")).await;
    for name in NODES {
        fs::rename(fixture.get_data_directory(name), fixture.workspace.get_path(&format!("new-{name}.disk")))
            .unwrap();
        fixture.mount_disk(name, name);
    }
    fixture.control("start", &format!("controller-0 {}", NODES.join(" "))).await;
    for name in NODES {
        fixture.wait_for_refusal(name, "superseded").await;
    }
    fixture.expect_unsafe_replacement("node-0").await;
    fixture.host.check_stall().await;

    fixture.control("kill", &NODES.join(" ")).await;
    NODES.iter().for_each(|name| fixture.mount_disk(name, &format!("new-{name}")));
    fixture.control("start", &NODES.join(" ")).await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn only_copy_is_superseded_only_on_request_and_can_be_recovered() {
    let fixture = Fixture::with_single_replica("--nodes 2").await;
    assert_eq!(fixture.workspace.get_json("replace node node-0").await["outcome"], "unchanged");
    fixture.control("kill", "node-0").await;
    fixture.unmount_disk("node-0");
    fixture.control("start", "node-0").await;
    fixture.expect_unsafe_replacement("node-0").await;
    fixture.workspace.run_ok("replace node node-0 --accept-data-loss").await;
    fixture.host.check_stall().await;

    fixture.control("kill", "node-0").await;
    fixture.mount_disk("node-0", "node-0");
    fixture.control("start", "node-0").await;
    fixture.wait_for_refusal("node-0", "superseded").await;
    fixture.expect_unsafe_replacement("node-0").await;
    fixture.workspace.run_ok("replace node node-0 --accept-data-loss").await;
    fixture.host.check_contents().await;
}

/// Crashes the original and starts the clone in `saved` first. Then expects the original's data afterwards.
async fn check_clone_is_refused(fixture: &mut Fixture) {
    fixture.host.write(0..256).await;
    fixture.control("kill", "node-0").await;
    let _clone = fixture.spawn_at_other_address("--data-dir saved");
    fixture.wait_until_online("node-0", false).await;
    fixture.wait_for_refusal("node-0", "cloned").await;
    fixture.host.check_stall().await;
    assert_eq!(fixture.workspace.get_node("node-0").await["online"], false);
    fixture.control("start", "node-0").await;
    fixture.host.check_contents().await;
    fixture.workspace.run("replace node node-0").await.expect_error("stop it first");
}

#[tokio::test]
async fn clone_of_a_stopped_node_is_refused() {
    let mut fixture = Fixture::with_single_replica("--nodes 1").await;
    fixture.control("stop", "node-0").await;
    fixture.save_disk("node-0");
    fixture.control("start", "node-0").await;
    check_clone_is_refused(&mut fixture).await;
}

#[tokio::test]
async fn file_copy_of_a_running_node_is_refused() {
    let mut fixture = Fixture::with_single_replica("--nodes 1").await;
    fixture.save_disk("node-0");
    check_clone_is_refused(&mut fixture).await;
}

#[tokio::test]
async fn exact_clone_that_connects_beside_its_original_is_refused_for_good() {
    let mut fixture = Fixture::with_single_replica("--nodes 1").await;
    let generation = fixture.workspace.get_node("node-0").await["disks"][0]["generation"].as_u64();
    fixture.save_disk("node-0");
    // With the original's advertised address the clone cannot tell that it is one.
    let address = fixture.workspace.get_node("node-0").await["replication_endpoint"].take();
    let options = format!("--data-dir saved --replication-advertise {}", address.as_str().unwrap());
    let clone = fixture.spawn_at_other_address(&options);
    fixture.wait_for_refusal("node-0", "cloned").await;
    assert!(fixture.workspace.get_node("node-0").await["disks"][0]["generation"].as_u64() > generation);
    fixture.host.write(0..256).await;
    fixture.control("kill", "node-0").await;
    fixture.wait_until_online("node-0", false).await;
    fixture.host.check_stall().await;
    assert_eq!(fixture.workspace.get_node("node-0").await["online"], false);
    drop(clone);
    fixture.control("start", "node-0").await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn known_disk_rejoins_under_another_name_and_address() {
    let mut fixture = Fixture::new("--nodes 3").await;
    fixture.control("kill", "node-0").await;
    fixture.host.write(0..10).await;
    let _node = fixture.spawn_at_other_address("--name renamed");
    fixture.wait_for_role("renamed", "in-sync").await;
    fixture.check_recovery().await;
    assert_eq!(fixture.workspace.get_json("get nodes").await.as_array().unwrap().len(), 3);
}

#[tokio::test]
async fn node_without_a_configured_name_takes_that_of_its_disk() {
    let fixture = Fixture::with_single_replica("--nodes 1").await;
    fixture.control("kill", "node-0").await;
    let path = "cluster/node-0/config.toml";
    let config = fixture.workspace.read_file(path);
    assert!(config.contains("name = \"node-0\"\n"));
    fixture.workspace.write_file(path, config.replace("name = \"node-0\"\n", ""));
    fixture.control("start", "node-0").await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn disks_of_two_nodes_that_were_swapped_are_refused() {
    let fixture = Fixture::new("--nodes 3").await;
    fixture.control("kill", "node-0 node-1").await;
    for is_swapped in [true, false] {
        ["node-0", "node-1"].iter().for_each(|name| fixture.unmount_disk(name));
        fixture.mount_disk("node-0", "node-1");
        fixture.mount_disk("node-1", "node-0");
        fixture.control("start", "node-0 node-1").await;
        if is_swapped {
            fixture.wait_for_refusal("node-0", "foreign").await;
            fixture.workspace.run("replace node node-0").await.expect_error("current disk of node node-1");
            fixture.control("kill", "node-0 node-1").await;
        }
    }
    fixture.check_recovery().await;
}

#[tokio::test]
async fn accepted_disk_of_another_cluster_keeps_its_data_aside() {
    let mut fixture = Fixture::new("--nodes 3").await;
    // The same identifiers name other data there.
    fixture.host.write(0..BLOCK_COUNT).await;
    fixture.workspace.run_ok("cluster up --dir other --nodes 1").await;
    fixture.workspace.run_ok("--config other/config.toml create volume w --size 16MiB --replicas 1").await;
    fixture.workspace.run_ok("cluster down --dir other").await;
    fixture.control("kill", "node-0").await;
    fixture.erase_disk("node-0");
    copy_directory(&fixture.workspace.get_path("other/node-0/data"), &fixture.get_data_directory("node-0"));
    fixture.control("start", "node-0").await;
    fixture.wait_for_refusal("node-0", "foreign").await;
    fixture.workspace.run_ok("replace node node-0").await;
    fixture.host.write(0..1).await;
    fixture.check_recovery().await;
    let entries =
        fs::read_dir(fixture.get_data_directory("node-0")).unwrap().map(|entry| entry.unwrap().path());
    assert_eq!(
        entries.filter(|path| path.join("shard-0").exists() && path.join("identity.json").exists()).count(),
        1
    );
}

#[tokio::test]
async fn changed_shard_count_in_the_identity_file_deletes_nothing_and_is_repaired() {
    let workspace = Workspace::with_cluster("--nodes 1 --node-setting shards=2").await;
    for name in ["a", "b", "c", "v"] {
        workspace.run_ok(&format!("create volume {name} --size 16MiB --replicas 1")).await;
    }
    let mut fixture = Fixture { host: TestHost::connect(&workspace, HOST_NQN).await, workspace };
    fixture.host.write(0..256).await;
    let config_path = "cluster/node-0/config.toml";
    fixture
        .workspace
        .write_file(config_path, fixture.workspace.read_file(config_path).replace("shards = 2", ""));
    fixture.control("kill", "node-0").await;
    let path = "cluster/node-0/data/identity.json";
    let intact = fixture.workspace.read_file(path);
    assert!(intact.contains("\"shard_count\": 2"));
    for text in [intact.replace("\"shard_count\": 2", "\"shard_count\": 3"), intact] {
        fixture.workspace.write_file(path, text);
        fixture.control("start", "node-0").await;
        fixture.workspace.run_ok("wait").await;
        fixture.host.check_contents().await;
        assert_eq!(fixture.workspace.get_json("get orphans").await, json!([]));
        fixture.control("kill", "node-0").await;
        assert!(fixture.workspace.read_file(path).contains("\"shard_count\": 2"));
    }
}

#[tokio::test]
async fn disk_that_lost_every_copy_of_its_identity_is_accepted_with_its_data() {
    let fixture = Fixture::with_single_replica("--nodes 1").await;
    fixture.control("kill", "node-0").await;
    for name in ["identity.json", "identity.copy.json"] {
        fs::remove_file(fixture.get_data_directory("node-0").join(name)).unwrap();
    }
    fixture.control("start", "node-0").await;
    fixture.wait_for_refusal("node-0", "foreign").await;
    fixture.workspace.run_ok("replace node node-0 --accept-data-loss").await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn ephemeral_disk_is_accepted_only_while_its_volumes_serve_elsewhere() {
    let mut fixture = Fixture::new("--nodes 3 --node-setting ephemeral_disk=true").await;
    let reboot = async |fixture: &Fixture, name| {
        fixture.control("kill", name).await;
        fixture.erase_disk(name);
        fixture.control("start", name).await;
    };
    reboot(&fixture, "node-0").await;
    fixture.host.write(0..10).await;
    fixture.check_recovery().await;

    fixture.control("kill", "node-1").await;
    reboot(&fixture, "node-0").await;
    fixture.wait_for_refusal("node-0", "empty").await;
    fixture.control("start", "node-1").await;
    fixture.wait_until_online("node-0", true).await;
    fixture.host.write(0..20).await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn empty_ephemeral_disk_is_accepted_after_a_power_loss_of_all_members() {
    let fixture = Fixture::new("--nodes 3 --node-setting ephemeral_disk=true").await;
    fixture.control("kill", "node-0 node-1 node-2").await;
    fixture.erase_disk("node-2");
    fixture.control("start", "node-0 node-1 node-2").await;
    fixture.host.check_contents().await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn node_whose_disk_was_declared_lost_stops_serving_when_it_returns() {
    let mut fixture = Fixture::new("--nodes 4").await;
    fixture.control("freeze", "node-0").await;
    fixture.wait_until_online("node-0", false).await;
    fixture.wait_for_role("node-0", "stale").await;
    for _ in 0..2 {
        assert_eq!(fixture.workspace.get_json("replace node node-0").await["outcome"], "declared-lost");
    }
    fixture.host.write(0..10).await;
    fixture.control("thaw", "node-0").await;
    fixture.wait_for_refusal("node-0", "superseded").await;
    wait_until("node-0 has ended the run that served", async || {
        fixture.workspace.read_file("cluster/node-0/log").matches("node started").count() == 2
    })
    .await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn sigterm_between_two_runs_of_one_process_stops_it() {
    let fixture = Fixture::new("--nodes 4").await;
    fixture.control("freeze", "node-0").await;
    fixture.wait_until_online("node-0", false).await;
    fixture.wait_for_role("node-0", "stale").await;
    fixture.workspace.run_ok("replace node node-0").await;
    // The second run blocks on this pipe before it listens for signals.
    let pipe_path = fixture.get_data_directory("node-0").join("secret-keys");
    fs::remove_file(&pipe_path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
    fixture.control("thaw", "node-0").await;
    wait_until("the second run has started", async || {
        fixture.workspace.read_file("cluster/node-0/log").matches("node started").count() == 2
    })
    .await;
    let get_status = async || fixture.workspace.get_json("cluster status --dir cluster").await[1].clone();
    let pid = rustix::process::Pid::from_raw(get_status().await["pid"].as_i64().unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    fs::write(pipe_path, "").unwrap();
    wait_until("node-0 has exited", async || get_status().await["running"] == false).await;
}

/// Writes to `node-1` and `node-2` alone, and recovers from `node-0` without their disks. Returns the contents
/// of the abandoned history.
async fn abandon_history(fixture: &mut Fixture) -> Vec<u8> {
    let recovered_bytes = fixture.host.expected_bytes.clone();
    // It commits the earlier writes on every member.
    fixture.workspace.run_ok("move v --to node-1").await;
    fixture.control("kill", "node-0").await;
    fixture.wait_for_role("node-0", "stale").await;
    for block in 0..64 {
        fixture.host.write(block..block + 1).await;
    }
    fixture.control("kill", "node-1 node-2").await;
    for name in ["node-1", "node-2"] {
        fixture.unmount_disk(name);
        fixture.control("start", name).await;
        fixture.wait_for_refusal(name, "empty").await;
        fixture.workspace.run_ok(&format!("replace node {name} --accept-data-loss")).await;
        fixture.wait_until_online(name, true).await;
    }
    fixture.control("start", "node-0").await;
    fixture.workspace.run_ok("recover volume v --from-node node-0 --accept-data-loss").await;
    let abandoned_bytes = std::mem::replace(&mut fixture.host.expected_bytes, recovered_bytes);
    fixture.host.write(0..8).await;
    fixture.check_recovery().await;
    abandoned_bytes
}

#[tokio::test]
async fn replica_of_an_abandoned_history_becomes_an_orphan() {
    let mut fixture = Fixture::new("--nodes 3").await;
    abandon_history(&mut fixture).await;
    fixture.control("kill", "node-1").await;
    fixture.mount_disk("node-1", "node-1");
    fixture.start_replaced_node("node-1").await;
    fixture.wait_until_online("node-1", true).await;
    fixture.host.write(0..1).await;
    fixture.check_recovery().await;
    fixture.workspace.run_ok("move v --to node-1").await;
    fixture.host.check_contents().await;
    let orphans = fixture.workspace.get_json("get orphans").await;
    assert_eq!((&orphans[0]["node"], &orphans[0]["has_data"]), (&json!("node-1"), &json!(true)));
}

#[tokio::test]
async fn recovery_returns_to_an_abandoned_history_when_the_current_one_is_lost() {
    let mut fixture = Fixture::new("--nodes 5").await;
    fixture.host.expected_bytes = abandon_history(&mut fixture).await;
    fixture.control("kill", &NODES.join(" ")).await;
    fixture.mount_disk("node-1", "node-1");
    fixture.control("start", "node-1").await;
    fixture.wait_for_refusal("node-1", "superseded").await;
    for name in NODES {
        fixture.wait_until_online(name, false).await;
        fixture.workspace.run_ok(&format!("replace node {name} --accept-data-loss --powered-off")).await;
    }
    fixture.host.check_stall().await;
    fixture.workspace.run_ok("recover volume v --from-node node-1 --accept-data-loss").await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn disk_rejoins_with_the_certificate_of_another_name_only_with_its_identity_key() {
    let fixture = Fixture::new(r#"--nodes 3 --tls --node-setting 'trusted_networks=["127.0.0.0/8"]'"#).await;
    fixture.control("kill", "node-0").await;
    fixture.workspace.run_ok("certificate issue --dir cluster/tls node/renamed").await;
    let options = "--name renamed --tls-dir cluster/tls/node/renamed";
    let (key_path, saved_path) =
        (fixture.get_data_directory("node-0").join("identity-key"), fixture.workspace.get_path("saved"));
    fs::rename(&key_path, &saved_path).unwrap();
    let mut node = fixture.spawn_at_other_address(options);
    wait_until("status names the refusal", async || {
        fixture.workspace.get_json("status").await["warnings"].to_string().contains("identity key")
    })
    .await;
    node.kill().await.unwrap();
    fs::rename(&saved_path, &key_path).unwrap();
    let _node = fixture.spawn_at_other_address(options);
    fixture.wait_for_role("renamed", "in-sync").await;
    fixture.check_recovery().await;
}
