//! Restored control stores, and power losses, which look the same to the nodes that missed the difference.

use std::process::Command;

use voldrain_cluster::DaemonKind;

use super::*;

const CONTROLLER: &str = "controller-0";

/// A way to back up the store and to put the backup in its place.
#[derive(Clone, Copy, PartialEq)]
enum Method {
    /// `voldrain backup store`, and `voldrain controller restore` on a new machine.
    Command,
    /// `cp` of `store.redb` over the existing file.
    EmbeddedFile,
    /// `cp -a` of the controller's directory over the existing files.
    EmbeddedDirectory,
    /// `etcdctl snapshot`. The controller's machine is new too, so only etcd shows the restore.
    EtcdSnapshot,
    /// `cp -a` of the etcd members' directories.
    EtcdDirectories,
    /// The same, together with the controller's directory.
    EtcdAndControllerDirectories,
    /// The same, beside a controller on a new machine.
    EtcdDirectoriesOnNewMachines,
}

fn list_etcd_members(fixture: &Fixture) -> Vec<String> {
    let cluster = fixture.workspace.open_cluster();
    let members = cluster.get_daemons().iter().filter(|daemon| daemon.kind == DaemonKind::Etcd);
    members.map(|member| member.name.clone()).collect()
}

fn get_etcd_url(fixture: &Fixture, member: &str, address_index: usize) -> String {
    format!(
        "http://{}",
        fixture.workspace.open_cluster().get_daemon(member).unwrap().addresses[address_index]
    )
}

fn run_etcdctl(fixture: &Fixture, arguments: &str) {
    let mut command = Command::new("etcdctl");
    command.env("ETCDCTL_API", "3").args(arguments.split(' ')).current_dir(fixture.workspace.get_path(""));
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Starts the daemons without waiting for them to be ready.
fn spawn_daemons(fixture: &Fixture, names: &str) {
    fixture.workspace.open_cluster().spawn(&Vec::from_iter(names.split(' '))).unwrap();
}

fn build_offline_command(fixture: &Fixture, verb: &str) -> String {
    let config_path = fixture.workspace.open_cluster().get_daemon(CONTROLLER).unwrap().get_config_path();
    format!("controller {verb} --config-file {}", config_path.display())
}

impl Method {
    async fn back_up_store(self, fixture: &Fixture) {
        let copied_daemons = match self {
            Self::Command => return drop(fixture.workspace.run_ok("backup store backup").await),
            Self::EtcdSnapshot => {
                let endpoint = get_etcd_url(fixture, "etcd-0", 0);
                return run_etcdctl(fixture, &format!("--endpoints {endpoint} snapshot save backup"));
            }
            Self::EmbeddedFile | Self::EmbeddedDirectory => vec![CONTROLLER.to_owned()],
            Self::EtcdDirectories | Self::EtcdDirectoriesOnNewMachines => list_etcd_members(fixture),
            Self::EtcdAndControllerDirectories => {
                [list_etcd_members(fixture), vec![CONTROLLER.to_owned()]].concat()
            }
        };
        fixture.control("kill", &copied_daemons.join(" ")).await;
        for name in &copied_daemons {
            copy_directory(&fixture.get_data_directory(name), &fixture.workspace.get_path(name));
        }
        fixture.control("start", &copied_daemons.join(" ")).await;
        // Every node follows the leader again.
        fixture.workspace.run_ok("wait").await;
    }

    /// The controller must be stopped.
    async fn restore_store(self, fixture: &Fixture) {
        let (workspace, members) = (&fixture.workspace, list_etcd_members(fixture));
        let restore_directory =
            |name: &str| copy_directory(&workspace.get_path(name), &fixture.get_data_directory(name));
        match self {
            Self::Command => {
                fixture.erase_disk(CONTROLLER);
                workspace.run_ok(&build_offline_command(fixture, "restore backup --force")).await;
            }
            Self::EmbeddedFile => {
                let destination = fixture.get_data_directory(CONTROLLER).join("store.redb");
                std::fs::copy(workspace.get_path(CONTROLLER).join("store.redb"), destination).unwrap();
            }
            Self::EmbeddedDirectory => restore_directory(CONTROLLER),
            Self::EtcdSnapshot
            | Self::EtcdDirectories
            | Self::EtcdAndControllerDirectories
            | Self::EtcdDirectoriesOnNewMachines => {
                fixture.control("kill", &members.join(" ")).await;
                let peers = members.iter().map(|name| format!("{name}={}", get_etcd_url(fixture, name, 1)));
                let peers = Vec::from_iter(peers).join(",");
                for name in &members {
                    fixture.erase_disk(name);
                    if self != Self::EtcdSnapshot {
                        restore_directory(name);
                        continue;
                    }
                    let (url, directory) = (get_etcd_url(fixture, name, 1), fixture.get_data_directory(name));
                    let options = format!(
                        "--name {name} --initial-cluster {peers} --initial-advertise-peer-urls {url}"
                    );
                    run_etcdctl(
                        fixture,
                        &format!("snapshot restore backup {options} --data-dir {}", directory.display()),
                    );
                }
                match self {
                    Self::EtcdSnapshot | Self::EtcdDirectoriesOnNewMachines => fixture.erase_disk(CONTROLLER),
                    Self::EtcdAndControllerDirectories => restore_directory(CONTROLLER),
                    _ => {}
                }
                fixture.control("start", &members.join(" ")).await;
            }
        }
    }
}

async fn wait_for_message(fixture: &Fixture, fragment: &str) {
    wait_until(&format!("the status has {fragment:?}"), async || {
        fixture.workspace.run("status").await.stdout.contains(fragment)
    })
    .await;
}

/// Two members miss a write, and are then the only ones that run beside the restored store.
async fn check_frozen_members_serve_no_old_data(method: Method, store: &str) {
    let mut fixture = Fixture::new(&format!("--nodes 5 --store {store}")).await;
    method.back_up_store(&fixture).await;
    fixture.control("freeze", "node-0 node-1").await;
    fixture.host.write(0..100).await;
    fixture.control("kill", "controller-0 node-2 node-3 node-4").await;
    method.restore_store(&fixture).await;
    spawn_daemons(&fixture, CONTROLLER);
    fixture.control("thaw", "node-0 node-1").await;
    wait_for_message(&fixture, "may be on node-2").await;
    fixture.host.check_stall().await;
    spawn_daemons(&fixture, "node-2 node-3 node-4");
    fixture.check_recovery().await;
}

async fn check_power_loss(store: &str) {
    let fixture = Fixture::new(&format!("--nodes 6 --store {store}")).await;
    let control_plane = [list_etcd_members(&fixture), vec![CONTROLLER.to_owned()]].concat().join(" ");
    // The second time, one of the missing nodes is the volume's target, which it waits for.
    for returning_nodes in ["node-0 node-1 node-2 node-3 node-4", "node-1 node-2"] {
        fixture.workspace.run_ok("move v --to node-0").await;
        fixture.control("kill", &format!("{control_plane} node-0 node-1 node-2 node-3 node-4 node-5")).await;
        spawn_daemons(&fixture, &format!("{control_plane} {returning_nodes}"));
        if !returning_nodes.contains("node-0") {
            fixture.host.check_stall().await;
            let fragment = "later writes may be on node-0, node-3, node-4, node-5; start each";
            wait_for_message(&fixture, fragment).await;
            let message = fixture.workspace.run_ok("describe volume v").await.stdout;
            assert!(message.contains(fragment), "{message}");
            // Half of the nodes may have continued a lost history, with one member that was rolled back since.
            spawn_daemons(&fixture, "node-0 node-3");
            wait_for_message(&fixture, "later writes may be on node-4, node-5; start each").await;
            fixture.host.check_stall().await;
            spawn_daemons(&fixture, "node-4");
        }
        fixture.host.check_contents().await;
        let events = fixture.workspace.run_ok("get events").await.stdout;
        assert!(!events.contains("store-"), "{events}");
        if returning_nodes.contains("node-0") {
            fixture.check_recovery().await;
        }
    }
}

#[tokio::test]
async fn backup_file_serves_no_old_data() {
    check_frozen_members_serve_no_old_data(Method::Command, "embedded").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn backup_file_serves_no_old_data_on_etcd() {
    check_frozen_members_serve_no_old_data(Method::Command, "etcd").await;
}

#[tokio::test]
async fn restore_refuses_a_damaged_file_a_running_controller_and_a_store_in_use() {
    use std::os::unix::fs::PermissionsExt;

    let fixture = Fixture::new("--nodes 3").await;
    let (workspace, command) = (&fixture.workspace, build_offline_command(&fixture, "restore"));
    assert_eq!(workspace.get_json("backup store backup").await["volume_count"], 1);
    assert_eq!(workspace.get_path("backup").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    workspace.run("backup store missing/backup").await.expect_error("cannot write missing/backup");
    workspace.run(&format!("{command} backup")).await.expect_error("another controller is using");
    fixture.control("kill", CONTROLLER).await;
    workspace.write_file("truncated", &std::fs::read(workspace.get_path("backup")).unwrap()[..200]);
    workspace.run(&format!("{command} truncated --force")).await.expect_error("fails its checksum");
    workspace
        .run(&format!("{command} cluster/config.toml --force"))
        .await
        .expect_error("it is not a file that");
    workspace.run(&format!("{command} backup")).await.expect_exit_code(3);
    fixture.erase_disk(CONTROLLER);
    for _ in 0..2 {
        workspace.run_ok(&format!("{command} backup")).await;
    }
    fixture.control("start", CONTROLLER).await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn copy_of_the_embedded_file_serves_no_old_data() {
    check_frozen_members_serve_no_old_data(Method::EmbeddedFile, "embedded").await;
}

#[tokio::test]
async fn copy_of_the_embedded_directory_serves_no_old_data() {
    check_frozen_members_serve_no_old_data(Method::EmbeddedDirectory, "embedded").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_snapshot_serves_no_old_data() {
    check_frozen_members_serve_no_old_data(Method::EtcdSnapshot, "etcd").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn copy_of_the_etcd_directories_serves_no_old_data() {
    check_frozen_members_serve_no_old_data(Method::EtcdDirectories, "etcd").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn copy_of_the_etcd_and_controller_directories_serves_no_old_data() {
    check_frozen_members_serve_no_old_data(Method::EtcdAndControllerDirectories, "etcd").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn copy_of_the_etcd_directories_on_new_machines_serves_no_old_data() {
    check_frozen_members_serve_no_old_data(Method::EtcdDirectoriesOnNewMachines, "etcd").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn controller_on_a_new_machine_trusts_the_store_of_a_leader_that_it_has_followed() {
    let fixture = Fixture::new("--nodes 3 --store etcd --controllers 2").await;
    fixture.control("kill", "controller-1").await;
    fixture.workspace.run_ok("wait").await;
    fixture.erase_disk("controller-1");
    fixture.control("start", "controller-1").await;
    let path = fixture.get_data_directory("controller-1").join("store-watermark");
    wait_until("controller-1 has followed the leader", async || {
        path.metadata().is_ok_and(|file| file.len() > 0)
    })
    .await;
    fixture.control("kill", CONTROLLER).await;
    fixture.workspace.run_ok("wait").await;
    let events = fixture.workspace.run_ok("get events").await.stdout;
    assert!(!events.contains("store-"), "{events}");
}

#[tokio::test]
async fn volume_serves_after_a_power_loss_once_one_of_six_nodes_is_missing() {
    check_power_loss("embedded").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn volume_serves_after_a_power_loss_of_etcd_once_one_of_six_nodes_is_missing() {
    check_power_loss("etcd").await;
}

async fn stop_spare_controller(has_missed_changes: bool) -> Fixture {
    let fixture = Fixture::new("--nodes 5 --store etcd --controllers 3").await;
    fixture.control("kill", "controller-1").await;
    if has_missed_changes {
        fixture.workspace.run_ok("cordon node-4 --label unseen").await;
        fixture.workspace.run_ok("uncordon node-4 --label unseen").await;
        // Two of the leader's periods of 5 s, after which a running standby would have seen that.
        tokio::time::sleep(Duration::from_secs(11)).await;
    }
    fixture
}

/// Copies etcd's directories while `controller-1` is stopped, and puts them back after a write that `node-0` and
/// `node-1` miss. `controller-1` then leads.
async fn lead_restored_store_by_spare(has_missed_changes: bool) -> Fixture {
    let mut fixture = stop_spare_controller(has_missed_changes).await;
    Method::EtcdDirectories.back_up_store(&fixture).await;
    fixture.control("freeze", "node-0 node-1").await;
    fixture.host.write(0..100).await;
    fixture.control("kill", "controller-0 controller-2 node-2 node-3 node-4").await;
    Method::EtcdDirectories.restore_store(&fixture).await;
    fixture.control("start", "controller-1").await;
    fixture.workspace.run_ok("status").await;
    fixture
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn spare_controller_serves_no_old_data_from_copied_etcd_directories() {
    for has_missed_changes in [true, false] {
        let fixture = lead_restored_store_by_spare(has_missed_changes).await;
        if !has_missed_changes {
            spawn_daemons(&fixture, CONTROLLER);
        }
        wait_for_message(
            &fixture,
            if has_missed_changes { "cannot tell whether" } else { "was rolled back" },
        )
        .await;
        fixture.control("thaw", "node-0 node-1").await;
        wait_for_message(&fixture, "may be on node-2").await;
        fixture.host.check_stall().await;
        spawn_daemons(&fixture, "node-2 node-3 node-4");
        fixture.check_recovery().await;
        assert!(fixture.workspace.run_ok("get events").await.stdout.contains("store-rollback"));
    }
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn spare_controller_that_cannot_detect_copied_etcd_directories_waits_for_witnesses() {
    let fixture = lead_restored_store_by_spare(false).await;
    fixture.control("thaw", "node-0 node-1").await;
    wait_for_message(&fixture, "may be on node-2").await;
    fixture.host.check_stall().await;
    spawn_daemons(&fixture, "node-2 node-3 node-4");
    fixture.check_recovery().await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn two_standbys_that_prove_a_restore_elect_a_leader() {
    let fixture = lead_restored_store_by_spare(false).await;
    spawn_daemons(&fixture, "controller-0 controller-2");
    wait_for_message(&fixture, "was rolled back").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn spare_controller_that_returns_alone_after_a_power_loss_reports_no_rollback() {
    let fixture = stop_spare_controller(true).await;
    let daemons = format!("{} node-0 node-1 node-2 node-3 node-4", list_etcd_members(&fixture).join(" "));
    fixture.control("kill", &format!("controller-0 controller-2 {daemons}")).await;
    spawn_daemons(&fixture, &format!("controller-1 {daemons}"));
    fixture.host.check_contents().await;
    let events = fixture.workspace.run_ok("get events").await.stdout;
    assert!(events.contains("store-unverified") && !events.contains("store-rollback"), "{events}");
}

#[tokio::test]
#[ignore = "needs libfaketime"]
async fn controller_whose_clock_was_behind_that_of_its_file_system_suspects_no_restore() {
    let fixture = Fixture::new("--nodes 3").await;
    fixture.control("kill", CONTROLLER).await;
    let status = Command::new(crate::harness::BINARY)
        .args(["cluster", "start", CONTROLLER, "--dir"])
        .arg(fixture.workspace.get_path("cluster"))
        .env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1")
        .envs([("FAKETIME", "-1d"), ("NO_FAKE_STAT", "1"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")])
        .status();
    assert!(status.unwrap().success());
    let read_watermark = || fixture.workspace.read_file("cluster/controller-0/data/store-watermark");
    let old_watermark = read_watermark();
    fixture.workspace.run_ok("cordon node-0 --label patch").await;
    wait_until("the watermark is written", async || read_watermark() != old_watermark).await;
    fixture.control("kill", CONTROLLER).await;
    fixture.control("start", CONTROLLER).await;
    fixture.workspace.run_ok("uncordon node-0 --label patch").await;
    let events = fixture.workspace.run_ok("get events").await.stdout;
    assert!(!events.contains("store-"), "{events}");
}

#[tokio::test]
async fn rebuilt_store_waits_for_the_holders_of_the_newest_record() {
    let mut fixture = Fixture::new("--nodes 5").await;
    fixture.control("freeze", "node-0 node-1").await;
    fixture.host.write(0..100).await;
    fixture.workspace.run_ok("cordon node-1 --label suspect").await;
    fixture.control("kill", "controller-0 node-2 node-3 node-4").await;
    fixture.erase_disk(CONTROLLER);
    fixture.control("start", CONTROLLER).await;
    fixture.control("thaw", "node-0 node-1").await;
    wait_for_message(&fixture, "recover store --from-nodes").await;
    let outcome = fixture.workspace.run("recover store --from-nodes --timeout 8s").await.expect_exit_code(3);
    assert!(outcome.stderr.contains("node-2, node-3, node-4"), "{outcome:?}");
    assert!(outcome.stderr.contains("replace node --accept-data-loss --powered-off"), "{outcome:?}");
    fixture.host.check_stall().await;
    spawn_daemons(&fixture, "node-2 node-3 node-4");
    fixture.workspace.run_ok("recover store --from-nodes --timeout 2m").await;
    assert_eq!(fixture.workspace.get_node("node-1").await["cordon_labels"][0], "suspect");
    fixture.workspace.run_ok("uncordon node-1 --label suspect").await;
    fixture.check_recovery().await;
}

async fn restart_on_backup(fixture: &Fixture) {
    fixture.control("kill", CONTROLLER).await;
    Method::EmbeddedDirectory.restore_store(fixture).await;
    spawn_daemons(fixture, CONTROLLER);
}

#[tokio::test]
async fn restored_store_recovers_by_itself_and_reuses_no_epoch() {
    let mut fixture = Fixture::new("--nodes 4").await;
    Method::EmbeddedDirectory.back_up_store(&fixture).await;
    // After the backup its target moves, and its replica on node-0 falls behind without restarting.
    for _ in 0..2 {
        fixture.workspace.run_ok("drain node-0 --label patch --retire").await;
        fixture.host.write(0..100).await;
        let used_epoch = get_volume(&fixture.workspace).await["epoch"].as_u64().unwrap();
        restart_on_backup(&fixture).await;
        fixture.host.write(50..150).await;
        wait_until("node-0 is retired again", async || {
            let outcome = fixture.workspace.run("get nodes node-0").await;
            outcome.stdout.contains("retired")
        })
        .await;
        fixture.workspace.run_ok("uncordon node-0 --label patch").await;
        fixture.check_recovery().await;
        assert!(get_volume(&fixture.workspace).await["epoch"].as_u64().unwrap() > used_epoch);
    }
}

#[tokio::test]
async fn restored_store_waits_for_the_newer_members_and_for_no_other_node_if_those_kept_running() {
    let mut fixture = Fixture::new("--nodes 6").await;
    Method::EmbeddedDirectory.back_up_store(&fixture).await;
    // node-2 keeps a replica that lacks the next write.
    fixture.control("kill", "node-2").await;
    fixture.workspace.run_ok("evacuate node-0 node-1 node-2").await;
    fixture.host.write(0..100).await;
    fixture.control("freeze", "node-3 node-4 node-5").await;
    restart_on_backup(&fixture).await;
    spawn_daemons(&fixture, "node-2");
    wait_for_message(&fixture, "may be on node-3, node-4, node-5").await;
    fixture.host.check_stall().await;
    fixture.control("kill", "node-0 node-1 node-2").await;
    fixture.control("thaw", "node-3 node-4 node-5").await;
    wait_until("the volume serves", async || get_volume(&fixture.workspace).await["ready"] == true).await;
    // Every discovery endpoint of the first host is down. Its successor is refused until it has stopped.
    let TestHost { expected_bytes, .. } = { fixture.host };
    let host = TestHost::connect(&fixture.workspace, HOST_NQN).await;
    fixture.host = TestHost { expected_bytes, ..host };
    fixture.check_recovery().await;
}

#[tokio::test]
async fn restored_store_adopts_a_newer_volume_after_all_its_nodes_restarted() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let store_directory = workspace.open_cluster().get_daemon(CONTROLLER).unwrap().get_data_directory();
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    copy_directory(&store_directory, &workspace.get_path(CONTROLLER));
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    let mut fixture = Fixture::with_workspace(workspace).await;
    fixture.control("kill", "node-0 node-1 node-2").await;
    restart_on_backup(&fixture).await;
    fixture.control("start", "node-0 node-1 node-2").await;
    // The host is newer than the backup too, and stays attached.
    fixture.host.write(0..100).await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn restored_store_revives_no_detached_host() {
    let fixture = Fixture::new("--nodes 3").await;
    Method::EmbeddedDirectory.back_up_store(&fixture).await;
    fixture.workspace.run_ok(&format!("detach v --host {HOST_NQN}")).await;
    fixture.control("kill", "node-0 node-1 node-2").await;
    restart_on_backup(&fixture).await;
    fixture.control("start", "node-0 node-1 node-2").await;
    fixture.workspace.run_ok("wait").await;
    assert_eq!(get_volume(&fixture.workspace).await["attachments"], serde_json::json!([]));
}

#[tokio::test]
async fn restored_store_revives_no_superseded_disk() {
    let mut fixture = Fixture::new("--nodes 3").await;
    Method::EmbeddedDirectory.back_up_store(&fixture).await;
    fixture.control("kill", "node-0").await;
    let (mount_point, old_disk) =
        (fixture.get_data_directory("node-0"), fixture.workspace.get_path("old-disk"));
    std::fs::rename(&mount_point, &old_disk).unwrap();
    fixture.wait_for_role("node-0", "stale").await;
    fixture.workspace.run_ok("replace node node-0").await;
    fixture.control("start", "node-0").await;
    fixture.host.write(0..100).await;
    fixture.check_recovery().await;
    fixture.control("kill", "node-0 node-1 node-2").await;
    std::fs::rename(&mount_point, fixture.workspace.get_path("new-disk")).unwrap();
    std::fs::rename(&old_disk, &mount_point).unwrap();
    restart_on_backup(&fixture).await;
    spawn_daemons(&fixture, "node-0 node-1 node-2");
    wait_for_message(&fixture, "was superseded").await;
    fixture.control("kill", "node-0").await;
    fixture.erase_disk("node-0");
    std::fs::rename(fixture.workspace.get_path("new-disk"), &mount_point).unwrap();
    spawn_daemons(&fixture, "node-0");
    fixture.check_recovery().await;
}

#[tokio::test]
async fn moved_store_continues_without_a_member_on_the_word_of_the_operator() {
    let fixture = Fixture::new("--nodes 4").await;
    fixture.control("kill", "controller-0 node-0").await;
    fixture.save_disk(CONTROLLER);
    fixture.restore_disk(CONTROLLER);
    spawn_daemons(&fixture, CONTROLLER);
    wait_for_message(&fixture, "--assume-current").await;
    fixture.host.check_stall().await;
    fixture.workspace.run_ok("recover store --assume-current").await;
    fixture.host.check_contents().await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn store_is_marked_only_while_no_controller_runs() {
    let fixture = Fixture::new("--nodes 3 --store etcd").await;
    let (workspace, command) = (&fixture.workspace, build_offline_command(&fixture, "mark-restored"));
    workspace.run(&command).await.expect_error("controller controller-0 is running");
    workspace.run(&format!("{command} --etcd-prefix /other")).await.expect_error("the store is empty");
    fixture.control("kill", "controller-0 node-2").await;
    workspace.run_ok(&command).await;
    spawn_daemons(&fixture, CONTROLLER);
    wait_for_message(&fixture, "may be on node-2").await;
    workspace.run_ok("recover store --accept-rollback").await;
    spawn_daemons(&fixture, "node-2");
    fixture.check_recovery().await;
}
