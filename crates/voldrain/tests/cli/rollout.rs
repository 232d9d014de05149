//! `voldrain rollout`. The operator's command is a script that restarts the node.

use std::net::SocketAddr;

use flate2::read::GzDecoder;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Child;
use tokio::sync::watch;
use voldrain_bench::VerifiedLoad;

use crate::harness::{Workspace, select_field, wait_for_outcome, wait_until};

/// Files in the workspace steer the script: it waits while `hold` exists, and fails if `fail-NODE` does.
pub const RESTART_SCRIPT: &str = r#"
set -eu
echo "$1" >>started
while [ -e hold ]; do sleep 0.02; done
[ ! -e "fail-$1" ] || exit 7
voldrain cluster stop --dir cluster "$1"
[ -e "late-$1" ] || voldrain cluster start --dir cluster "$1"
"#;

pub async fn create_cluster(node_count: usize) -> Workspace {
    let workspace = Workspace::with_cluster(&format!("--nodes {node_count}")).await;
    workspace.create_volumes(4 * node_count).await;
    workspace.write_file("restart.sh", RESTART_SCRIPT);
    workspace
}

pub fn spawn_rollout(workspace: &Workspace, options: &str) -> Child {
    workspace.spawn(&format!("rollout run --label patch --exec 'sh restart.sh {{node}}' -o json {options}"))
}

/// Starts a rollout and returns while the commands of its first wave are all running.
async fn spawn_held_rollout(workspace: &Workspace, wave_size: usize, options: &str) -> Child {
    workspace.write_file("hold", "");
    let rollout = spawn_rollout(workspace, &format!("--wave-size {wave_size} {options}"));
    wait_until("the first wave's commands run", async || list_started_nodes(workspace).len() == wave_size)
        .await;
    rollout
}

pub fn remove_file(workspace: &Workspace, name: &str) {
    std::fs::remove_file(workspace.get_path(name)).unwrap();
}

/// One entry for each execution of the command, sorted.
pub fn list_started_nodes(workspace: &Workspace) -> Vec<String> {
    let mut nodes: Vec<String> = workspace.read_file("started").lines().map(str::to_owned).collect();
    nodes.sort();
    nodes
}

pub async fn get_rollout(workspace: &Workspace) -> Value {
    workspace.get_json("rollout status --label patch").await
}

pub fn count_nodes_in_phase(rollout: &Value, phase: &str) -> usize {
    rollout["nodes"].as_array().unwrap().iter().filter(|node| node["phase"] == phase).count()
}

/// Returns the name of a node in `phase`.
pub async fn wait_for_node_in_phase(workspace: &Workspace, phase: &str) -> String {
    let mut name = None;
    wait_until(&format!("a node is {phase}"), async || {
        let rollout = get_rollout(workspace).await;
        let node = rollout["nodes"].as_array().unwrap().iter().find(|node| node["phase"] == phase);
        name = node.map(|node| node["name"].as_str().unwrap().to_owned());
        name.is_some()
    })
    .await;
    name.unwrap()
}

async fn wait_for_unresolved_restart(workspace: &Workspace) {
    wait_until("the restart does not resolve the start", async || {
        get_rollout(workspace).await["message"].to_string().contains("unresolved: it has restarted")
    })
    .await;
}

fn send_signal(child: &Child, signal: Signal) {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
}

pub async fn assert_no_labels(workspace: &Workspace) {
    assert_eq!(workspace.get_json("get nodes --label patch").await, json!([]));
}

#[tokio::test]
async fn rollout_under_load_restarts_each_node_once_with_whole_waves_down_together() {
    let workspace = create_cluster(6).await;
    let load = workspace.start_load().await;
    let old_run_ids = select_field(&workspace.get_json("get nodes").await, "run_id");
    let rollout = spawn_held_rollout(&workspace, 2, "").await;
    let wave = list_started_nodes(&workspace).join(" ");
    assert_eq!(
        select_field(&workspace.get_json(&format!("get nodes {wave}")).await, "state"),
        json!(["retired", "retired"])
    );
    remove_file(&workspace, "hold");

    assert_eq!(wait_for_outcome(rollout).await.expect_exit_code(0).parse_json()["state"], "completed");
    assert_eq!(list_started_nodes(&workspace), ["node-0", "node-1", "node-2", "node-3", "node-4", "node-5"]);
    let nodes = workspace.get_json("get nodes").await;
    for (node, old_run_id) in nodes.as_array().unwrap().iter().zip(old_run_ids.as_array().unwrap()) {
        assert_ne!(&node["run_id"], old_run_id);
        assert!(node["state"] == "schedulable" && node["target_count"] != 0, "{node}");
    }
    workspace.finish_load(load).await;
}

/// Starts a cluster under load with `binary`, and upgrades it by a rollout.
async fn create_upgraded_cluster(binary: &std::ffi::OsStr) -> (Workspace, VerifiedLoad) {
    let workspace = Workspace::new().await;
    let mut command = tokio::process::Command::new(binary);
    command.args(["cluster", "up", "--nodes", "6", "--dir"]).arg(workspace.get_path("cluster"));
    assert!(command.status().await.unwrap().success());
    workspace.create_volumes(24).await;
    workspace.write_file("restart.sh", RESTART_SCRIPT);
    let load = workspace.start_load().await;
    let get_versions = async || select_field(&workspace.get_json("get nodes").await, "software_version");
    assert_ne!(get_versions().await[0], env!("CARGO_PKG_VERSION"));
    workspace.run_ok("cluster stop --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    workspace.run_ok("rollout run --label upgrade --wave-size 2 --exec 'sh restart.sh {node}'").await;
    assert_eq!(get_versions().await, json!(vec![env!("CARGO_PKG_VERSION"); 6]));
    remove_file(&workspace, "started");
    (workspace, load)
}

#[tokio::test]
async fn store_that_is_deleted_during_a_rollout_is_rebuilt_and_no_node_restarts_twice() {
    let (workspace, load) = rebuild_store_during_rollout(false).await;
    workspace.run_ok("rollout run --label next --wave-size 2 --exec 'sh restart.sh {node}'").await;
    assert_eq!(list_started_nodes(&workspace).len(), 12);
    workspace.finish_load(load).await;
}

#[tokio::test]
async fn runner_that_misses_the_loss_of_the_store_continues_after_resume() {
    let (workspace, load) = rebuild_store_during_rollout(true).await;
    workspace.finish_load(load).await;
}

/// A runner exits if it polls the empty store, and otherwise waits for `resume`. `is_runner_frozen` forces the latter.
/// `VOLDRAIN_PREVIOUS_BINARY` in the environment starts from a cluster that an earlier release has written.
async fn rebuild_store_during_rollout(is_runner_frozen: bool) -> (Workspace, VerifiedLoad) {
    let (workspace, load) = if let Some(binary) = std::env::var_os("VOLDRAIN_PREVIOUS_BINARY") {
        create_upgraded_cluster(&binary).await
    } else {
        let workspace = create_cluster(6).await;
        let load = workspace.start_load().await;
        (workspace, load)
    };
    let volume_uuids = select_field(&workspace.get_json("get volumes").await, "uuid");
    let first_runner =
        spawn_held_rollout(&workspace, 2, if is_runner_frozen { "--claim-timeout 10m" } else { "" }).await;
    if is_runner_frozen {
        send_signal(&first_runner, Signal::STOP);
    }
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    let store_directory = workspace.open_cluster().get_daemon("controller-0").unwrap().get_data_directory();
    std::fs::remove_dir_all(store_directory).unwrap();
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    wait_until("wait fails", async || workspace.run("wait").await.stderr.contains("may be lost")).await;
    workspace.run_ok("recover store --from-nodes --timeout 2m").await;
    assert_eq!(select_field(&workspace.get_json("get volumes").await, "uuid"), volume_uuids);
    assert_eq!(get_rollout(&workspace).await["state"], "paused");
    let wave = list_started_nodes(&workspace).join(" ");
    let get_wave_field =
        async |field| select_field(&workspace.get_json(&format!("get nodes {wave}")).await, field);
    // A new leader reports them as drained until the targets have reported, and must not use them meanwhile.
    wait_until("the wave is reported as retired", async || {
        assert_eq!(get_wave_field("retire_labels").await, json!([["patch"], ["patch"]]));
        let volumes = workspace.get_json("get volumes").await;
        for replica in
            volumes.as_array().unwrap().iter().flat_map(|volume| volume["replicas"].as_array().unwrap())
        {
            assert!(
                replica["role"] == "stale" || !wave.contains(replica["node"].as_str().unwrap()),
                "{replica}"
            );
        }
        get_wave_field("state").await == json!(["retired", "retired"])
    })
    .await;
    send_signal(&first_runner, Signal::CONT);
    remove_file(&workspace, "hold");
    wait_until("the first wave is done", async || {
        count_nodes_in_phase(&get_rollout(&workspace).await, "done") == 2
    })
    .await;
    assert_eq!(get_rollout(&workspace).await["state"], "paused");
    assert_eq!(list_started_nodes(&workspace).join(" "), wave);

    workspace.run_ok("rollout resume --label patch").await;
    let outcome = wait_for_outcome(first_runner).await;
    if is_runner_frozen {
        assert_eq!(outcome.expect_exit_code(0).parse_json()["state"], "completed");
    }
    wait_for_outcome(spawn_rollout(&workspace, "--wave-size 2")).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace), ["node-0", "node-1", "node-2", "node-3", "node-4", "node-5"]);
    (workspace, load)
}

#[tokio::test]
async fn completed_rollout_is_not_repeated() {
    let workspace = create_cluster(4).await;
    for _ in 0..2 {
        wait_for_outcome(spawn_rollout(&workspace, "--wave-size 1 node-1 node-3")).await.expect_exit_code(0);
    }
    assert_eq!(list_started_nodes(&workspace), ["node-1", "node-3"]);
}

#[tokio::test]
async fn failed_command_stops_the_rollout_and_a_rerun_resumes_it() {
    let workspace = create_cluster(4).await;
    workspace.write_file("fail-node-1", "");
    let outcome = wait_for_outcome(spawn_rollout(&workspace, "--wave-size 1")).await.expect_exit_code(1);
    assert!(
        outcome.stderr.contains("exit status: 7") && outcome.stderr.contains("failed for node-1"),
        "{outcome:?}"
    );
    assert_eq!(outcome.parse_json()["state"], "failed");
    assert_eq!(workspace.read_file("started").lines().last(), Some("node-1"));

    remove_file(&workspace, "fail-node-1");
    wait_for_outcome(spawn_rollout(&workspace, "--wave-size 1")).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace), ["node-0", "node-1", "node-1", "node-2", "node-3"]);
    assert_no_labels(&workspace).await;
}

#[tokio::test]
async fn successor_repeats_an_unresolved_start_only_after_a_retry() {
    let workspace = create_cluster(4).await;
    // The command kills its runner, so that the node is not restarted and no result is recorded.
    let killed = workspace
        .run("rollout run --label patch --wave-size 1 --claim-timeout 4s --exec 'kill -KILL $PPID'")
        .await;
    assert_eq!(killed.exit_code, None);
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    let node = wait_for_node_in_phase(&workspace, "unresolved").await;

    let outcome = workspace.run("rollout run --label patch --wave-size 1 --exec true").await;
    outcome.expect_error("has the command \"kill -KILL $PPID\"");
    let outcome =
        wait_for_outcome(spawn_rollout(&workspace, "--wave-size 1 --timeout 2s --replace-commands"))
            .await
            .expect_exit_code(3);
    assert!(outcome.stderr.contains("voldrain rollout retry"), "{outcome:?}");
    assert!(list_started_nodes(&workspace).is_empty());
    assert!(workspace.get_json("status").await["warnings"].to_string().contains(&node));
    wait_until("the node is retired", async || workspace.get_node(&node).await["state"] == "retired").await;

    let successor = spawn_rollout(&workspace, "--wave-size 1");
    workspace.run_ok(&format!("rollout retry --label patch {node}")).await;
    wait_for_outcome(successor).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace), ["node-0", "node-1", "node-2", "node-3"]);
}

#[tokio::test]
async fn successor_takes_over_from_a_killed_runner_whose_command_restarts_the_node_later() {
    let workspace = create_cluster(4).await;
    let mut first = spawn_held_rollout(&workspace, 1, "--claim-timeout 4s --check true").await;
    first.kill().await.unwrap();
    let successor = spawn_rollout(&workspace, "--wave-size 1 --check true");
    wait_for_node_in_phase(&workspace, "unresolved").await;
    remove_file(&workspace, "hold");
    wait_for_outcome(successor).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace), ["node-0", "node-1", "node-2", "node-3"]);
}

#[tokio::test]
async fn frozen_runner_starts_nothing_after_its_claim_has_expired() {
    let workspace = create_cluster(4).await;
    let frozen = spawn_held_rollout(&workspace, 1, "--claim-timeout 4s").await;
    send_signal(&frozen, Signal::STOP);
    remove_file(&workspace, "hold");
    // The first command restarts its node, which is unresolved only once the claim has expired.
    wait_for_unresolved_restart(&workspace).await;
    send_signal(&frozen, Signal::CONT);
    let outcome = wait_for_outcome(frozen).await.expect_exit_code(3);
    assert!(outcome.stderr.contains("claim on rollout patch has expired"), "{outcome:?}");
    // The runner has reported the result late.
    wait_for_node_in_phase(&workspace, "done").await;
    assert_eq!(list_started_nodes(&workspace).len(), 1);

    wait_for_outcome(spawn_rollout(&workspace, "--wave-size 1")).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace), ["node-0", "node-1", "node-2", "node-3"]);
}

/// Relays one HTTP connection. Holds the answer to `command-started` until `is_released` is true.
async fn relay_connection(
    mut client: TcpStream,
    controller_address: SocketAddr,
    mut is_released: watch::Receiver<bool>,
) -> std::io::Result<()> {
    let mut controller = TcpStream::connect(controller_address).await?;
    let (mut request, mut response) = (Vec::new(), Vec::new());
    loop {
        tokio::select! {
            byte_count = client.read_buf(&mut request) => {
                let chunk_start = request.len() - byte_count?;
                if chunk_start == request.len() {
                    return Ok(());
                }
                controller.write_all(&request[chunk_start..]).await?;
            }
            byte_count = controller.read_buf(&mut response) => {
                if byte_count? == 0 {
                    return Ok(());
                }
                if String::from_utf8_lossy(&std::mem::take(&mut request)).contains("command-started") {
                    is_released.wait_for(|is_released| *is_released).await.unwrap();
                }
                client.write_all(&std::mem::take(&mut response)).await?;
            }
        }
    }
}

/// To the runner, this is a freeze between the commit of a start and its command.
#[tokio::test]
async fn permission_that_arrives_after_the_claim_has_expired_starts_nothing() {
    let workspace = create_cluster(4).await;
    let controller_address = workspace.open_cluster().get_daemon("controller-0").unwrap().get_http_address();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    workspace.write_file("relay.toml", format!("endpoints = ['http://{}']", listener.local_addr().unwrap()));
    let (release, is_released) = watch::channel(false);
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay_connection(client, controller_address, is_released.clone()));
        }
    });
    let runner = spawn_rollout(&workspace, "--wave-size 1 --claim-timeout 4s --config relay.toml");
    wait_until("the rollout exists", async || workspace.get_json("rollout status").await != json!([])).await;
    let node = wait_for_node_in_phase(&workspace, "unresolved").await;
    release.send_replace(true);
    wait_for_outcome(runner).await.expect_exit_code(3);
    assert!(list_started_nodes(&workspace).is_empty());
    // The runner has said that it ran nothing, so no operator needs to decide.
    wait_until("the node is released", async || workspace.get_node(&node).await["state"] == "schedulable")
        .await;
    assert_eq!(count_nodes_in_phase(&get_rollout(&workspace).await, "pending"), 4);
}

#[tokio::test]
async fn interrupted_runner_releases_its_claim() {
    let workspace = create_cluster(4).await;
    let interrupted = spawn_held_rollout(&workspace, 1, "--claim-timeout 1h").await;
    send_signal(&interrupted, Signal::TERM);
    let node = wait_for_node_in_phase(&workspace, "unresolved").await;
    remove_file(&workspace, "hold");
    wait_for_outcome(interrupted).await.expect_exit_code(3);
    wait_for_unresolved_restart(&workspace).await;
    workspace.run_ok(&format!("rollout release --label patch {node}")).await;
    wait_for_outcome(spawn_rollout(&workspace, "--wave-size 1")).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace), ["node-0", "node-1", "node-2", "node-3"]);
}

#[tokio::test]
async fn node_stays_retired_for_another_team_through_a_rollout_and_a_restart() {
    let workspace = create_cluster(5).await;
    let load = workspace.start_load().await;
    let rollout = spawn_held_rollout(&workspace, 2, "node-0 node-1").await;
    workspace.run_ok("drain node-0 --label firmware --retire").await;
    remove_file(&workspace, "hold");
    wait_until("only node-0 is unfinished", async || {
        get_rollout(&workspace).await["hold"]["nodes"] == json!(["node-0"])
    })
    .await;
    workspace.run_ok("cluster kill --dir cluster node-0").await;
    workspace.run_ok("cluster start --dir cluster node-0").await;
    let outcome = workspace.run("wait node-0 --timeout 2s").await.expect_exit_code(3);
    assert!(outcome.stderr.contains("labels are removed: firmware"), "{outcome:?}");
    let node = workspace.get_node("node-0").await;
    assert_eq!((&node["state"], &node["retire_labels"]), (&json!("retired"), &json!(["firmware"])));
    assert_eq!(wait_for_node_in_phase(&workspace, "catching-up").await, "node-0");
    workspace.run_ok("uncordon node-0 --label firmware").await;
    wait_for_outcome(rollout).await.expect_exit_code(0);
    workspace.finish_load(load).await;
}

#[tokio::test]
async fn paused_rollout_starts_no_wave_until_it_is_resumed() {
    let workspace = create_cluster(4).await;
    let rollout = spawn_held_rollout(&workspace, 1, "").await;
    workspace.run_ok("rollout pause --label patch").await;
    remove_file(&workspace, "hold");
    wait_until("the first node is done", async || {
        count_nodes_in_phase(&get_rollout(&workspace).await, "done") == 1
    })
    .await;
    workspace.run_ok("wait").await;
    assert_eq!(count_nodes_in_phase(&get_rollout(&workspace).await, "pending"), 3);

    workspace.run_ok("rollout resume --label patch").await;
    wait_for_outcome(rollout).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace).len(), 4);
}

#[tokio::test]
async fn aborted_rollout_exits_with_3_and_removes_its_labels() {
    let workspace = create_cluster(4).await;
    let rollout = spawn_held_rollout(&workspace, 1, "").await;
    let outcome = workspace.run("rollout abort --label patch").await.expect_exit_code(3);
    assert!(outcome.stderr.contains("its command is running"), "{outcome:?}");
    assert_eq!(workspace.get_node(&list_started_nodes(&workspace)[0]).await["state"], "retired");
    remove_file(&workspace, "hold");
    assert_eq!(wait_for_outcome(rollout).await.expect_exit_code(3).parse_json()["state"], "aborted");
    assert_eq!(list_started_nodes(&workspace).len(), 1);
    assert_no_labels(&workspace).await;
    workspace.run_ok("wait").await;
}

#[tokio::test]
async fn second_runner_of_a_rollout_is_refused_also_by_a_new_leader() {
    let workspace = create_cluster(4).await;
    let rollout = spawn_held_rollout(&workspace, 1, "").await;
    for _ in 0..2 {
        let outcome = wait_for_outcome(spawn_rollout(&workspace, "--wave-size 1")).await.expect_exit_code(1);
        let holder = format!(
            "another `rollout run` holds the claim on rollout patch: process {}",
            rollout.id().unwrap()
        );
        assert!(outcome.stderr.contains(&holder), "{outcome:?}");
        workspace.run_ok("cluster kill --dir cluster controller-0").await;
        workspace.run_ok("cluster start --dir cluster controller-0").await;
    }
    remove_file(&workspace, "hold");
    wait_for_outcome(rollout).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace), ["node-0", "node-1", "node-2", "node-3"]);
}

#[tokio::test]
async fn late_node_is_left_behind_and_reported() {
    let workspace = create_cluster(5).await;
    let load = workspace.start_load().await;
    workspace.write_file("late-node-0", "");
    let outcome = wait_for_outcome(spawn_rollout(&workspace, "--wave-size 1 --late-node-timeout 2s"))
        .await
        .expect_exit_code(3);
    assert!(outcome.stderr.contains("left behind node-0"), "{outcome:?}");
    assert_eq!(count_nodes_in_phase(&outcome.parse_json(), "done"), 4);
    workspace.run_ok("cluster start --dir cluster node-0").await;
    workspace.finish_load(load).await;

    let has_warning =
        async || workspace.run_ok("status").await.stdout.contains("rollout patch left behind node-0");
    assert!(has_warning().await);
    let restart = format!(
        "{0} cluster stop --dir cluster {{node}} && {0} cluster start --dir cluster {{node}}",
        env!("CARGO_BIN_EXE_voldrain")
    );
    workspace.run_ok(&format!("rollout run --label again --wave-size 1 --exec '{restart}' node-0")).await;
    assert!(!has_warning().await);
}

#[tokio::test]
async fn command_that_restarts_nothing_never_completes_a_node() {
    let workspace = create_cluster(4).await;
    let outcome =
        workspace.run("rollout run --label patch --wave-size 1 --exec true --timeout 2s -o json").await;
    assert_eq!(count_nodes_in_phase(&outcome.expect_exit_code(3).parse_json(), "done"), 0);
}

/// `fixtures/write-rollout` wrote the archive.
#[tokio::test]
async fn rollout_that_release_0_1_left_in_mid_wave_finishes() {
    let workspace = Workspace::with_cluster("--nodes 6").await;
    workspace.run_ok("cluster down --dir cluster").await;
    for daemon in workspace.open_cluster().get_daemons() {
        std::fs::remove_dir_all(daemon.get_data_directory()).unwrap();
    }
    let archive = GzDecoder::new(&include_bytes!("fixtures/rollout-mid-wave-0.1.0.tar.gz")[..]);
    tar::Archive::new(archive).unpack(workspace.get_path("cluster")).unwrap();
    workspace.run_ok("cluster up --dir cluster --nodes 6").await;
    workspace.write_file("restart.sh", RESTART_SCRIPT);

    let runner = spawn_rollout(&workspace, "--wave-size 2");
    // Both commands of the interrupted wave had started, one without a result, and its nodes were then killed.
    let node = wait_for_node_in_phase(&workspace, "unresolved").await;
    workspace.run_ok(&format!("rollout release --label patch {node}")).await;
    let outcome = wait_for_outcome(runner).await.expect_exit_code(0);
    assert_eq!(count_nodes_in_phase(&outcome.parse_json(), "done"), 6);
    assert_eq!(list_started_nodes(&workspace), ["node-0", "node-2"]);
    assert_no_labels(&workspace).await;
    workspace.run_ok("wait").await;
    workspace.run_ok("verify --all").await;
}

#[tokio::test]
async fn rollout_over_two_windows_and_a_controller_crash_restarts_each_node_once() {
    let workspace = create_cluster(4).await;
    let load = workspace.start_load().await;
    let first = workspace
        .spawn("rollout run --label patch --wave-size 1 --timeout 5s --exec 'sleep 5; sh restart.sh {node}'");
    wait_for_outcome(first).await.expect_exit_code(3);
    wait_for_node_in_phase(&workspace, "done").await;
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    workspace.run_ok("wait").await;
    assert_no_labels(&workspace).await;
    assert_eq!(count_nodes_in_phase(&get_rollout(&workspace).await, "pending"), 3);

    wait_for_outcome(spawn_rollout(&workspace, "--wave-size 1 --replace-commands")).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace), ["node-0", "node-1", "node-2", "node-3"]);
    workspace.finish_load(load).await;
}

/// Starts the stopped `daemons`. Their `uname` reports another kernel release, as after a reboot into a new kernel.
fn start_with_other_kernel_release(workspace: &Workspace, daemons: &[&str]) {
    let mut command = std::process::Command::new("setarch");
    command.args(["--uname-2.6", env!("CARGO_BIN_EXE_voldrain"), "cluster", "start", "--dir"]);
    let output = command.arg(workspace.get_path("cluster")).args(daemons).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn node_that_restarts_with_another_kernel_after_exit_code_255_is_done() {
    let workspace = create_cluster(4).await;
    let runner = workspace.spawn("rollout run --label patch --wave-size 1 --exec 'exit 255' node-0");
    wait_until("the rollout exists", async || workspace.get_json("rollout status").await != json!([])).await;
    wait_for_node_in_phase(&workspace, "executing").await;
    workspace.run_ok("cluster stop --dir cluster node-0").await;
    wait_for_node_in_phase(&workspace, "restarting").await;
    start_with_other_kernel_release(&workspace, &["node-0"]);
    wait_for_outcome(runner).await.expect_exit_code(0);
    let events = workspace.get_json("get events --kind rollout").await.to_string();
    assert!(!events.contains("failed"), "{events}");
    let plan = workspace.get_json("rollout run --label next --wave-size 1 --exec 'exit 255' --dry-run").await;
    assert!(plan["expected_wave_duration_ms"].is_u64(), "{plan}");
}

#[tokio::test]
async fn exit_code_255_fails_a_node_that_crashes() {
    let workspace = create_cluster(4).await;
    workspace.write_file(
        "crash.sh",
        "voldrain cluster kill --dir cluster node-0; voldrain cluster start --dir cluster node-0; exit 255",
    );
    let outcome = workspace.run("rollout run --label patch --wave-size 1 --exec 'sh crash.sh' node-0").await;
    assert!(outcome.exit_code != Some(0) && outcome.stderr.contains("without SIGTERM"), "{outcome:?}");
    assert_eq!(wait_for_node_in_phase(&workspace, "failed").await, "node-0");
}

/// The connection is lost before the patch. The runner sees what it sees when the command's reboot ends the connection.
#[tokio::test]
async fn reboot_by_somebody_else_after_exit_code_255_does_not_count_as_a_patch() {
    let workspace = create_cluster(4).await;
    let runner = workspace
        .spawn("rollout run --label patch --wave-size 1 --exec 'echo {node} >started; exit 255' node-0");
    wait_until("the command has run", async || list_started_nodes(&workspace) == ["node-0"]).await;
    workspace.run_ok("cluster stop --dir cluster node-0").await;
    workspace.run_ok("cluster start --dir cluster node-0").await;
    let outcome = wait_for_outcome(runner).await.expect_exit_code(3);
    assert!(outcome.stderr.contains("exited with 255 on node-0"), "{outcome:?}");
    assert_eq!(wait_for_node_in_phase(&workspace, "unresolved").await, "node-0");
    assert_eq!(workspace.get_node("node-0").await["state"], "retired");
    let events = workspace.get_json("get events --kind rollout").await.to_string();
    assert!(events.contains("restarted with the same kernel release"), "{events}");
}

#[tokio::test]
async fn exit_code_255_fails_a_node_that_keeps_running_also_if_it_restarts_later() {
    let workspace = create_cluster(4).await;
    let command = "rollout run --label patch --wave-size 1 --command-timeout 3s --exec 'exit 255' node-0";
    assert_ne!(workspace.run(command).await.exit_code, Some(0));
    wait_for_node_in_phase(&workspace, "failed").await;
    workspace.run_ok("cluster kill --dir cluster node-0").await;
    workspace.run_ok("cluster start --dir cluster node-0").await;
    let rerun = spawn_rollout(&workspace, "--wave-size 1 --command-timeout 10m --replace-commands node-0");
    wait_for_outcome(rerun).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace), ["node-0"]);
}

#[tokio::test]
async fn hung_command_times_out_and_leaves_its_node_unresolved() {
    let workspace = create_cluster(4).await;
    let command =
        "rollout run --label patch --wave-size 1 --command-timeout 1s --exec 'exec sleep 600' node-2";
    let outcome = workspace.run(command).await.expect_exit_code(3);
    assert!(outcome.stderr.contains("exceeded --command-timeout 1s on node-2"), "{outcome:?}");
    assert_eq!(wait_for_node_in_phase(&workspace, "unresolved").await, "node-2");
    assert_eq!(workspace.get_node("node-2").await["state"], "retired");
}

#[tokio::test]
async fn timeout_kills_the_descendants_of_a_command_and_abort_waits_for_the_operator() {
    let workspace = create_cluster(4).await;
    workspace.write_file("outer.sh", "sh -c 'echo $$ >pid; exec sleep 600' >/dev/null 2>&1; true");
    let command =
        "rollout run --label patch --wave-size 1 --command-timeout 5s --exec 'sh outer.sh; true' node-2";
    workspace.run(command).await.expect_exit_code(3);
    let status_path = format!("/proc/{}/status", workspace.read_file("pid").trim());
    wait_until("the command's grandchild has ended", async || {
        std::fs::read_to_string(&status_path).map_or(true, |status| status.contains("zombie"))
    })
    .await;

    workspace.run_ok("cluster stop --dir cluster node-2").await;
    workspace.run_ok("cluster start --dir cluster node-2").await;
    wait_for_unresolved_restart(&workspace).await;
    let outcome = workspace.run("rollout abort --label patch").await.expect_exit_code(3);
    assert!(outcome.stderr.contains("node-2 (its command may still stop it"), "{outcome:?}");
    assert_eq!(workspace.get_node("node-2").await["state"], "retired");
    workspace.run_ok("rollout release --label patch node-2").await;
    wait_until("the rollout is aborted", async || get_rollout(&workspace).await["state"] == "aborted").await;
    assert_no_labels(&workspace).await;
}

#[tokio::test]
async fn exit_code_255_succeeds_after_a_controller_outage_that_outlasts_the_wait_for_the_stop() {
    let workspace = create_cluster(4).await;
    workspace.write_file(
        "reboot.sh",
        "voldrain cluster stop --dir cluster node-0; voldrain cluster kill --dir cluster controller-0; touch down; exit 255",
    );
    let runner = workspace
        .spawn("rollout run --label patch --wave-size 1 --command-timeout 10s --exec 'sh reboot.sh' node-0");
    wait_until("the controller is down", async || workspace.get_path("down").exists()).await;
    tokio::time::sleep(std::time::Duration::from_secs(11)).await;
    start_with_other_kernel_release(&workspace, &["controller-0", "node-0"]);
    wait_for_outcome(runner).await.expect_exit_code(0);
}

#[tokio::test]
async fn exit_code_255_succeeds_after_a_stop_that_no_controller_heard_of() {
    let workspace = create_cluster(4).await;
    workspace.open_cluster().update_settings("node-0", toml::toml! { shutdown_timeout = "2s" }).unwrap();
    workspace.run_ok("cluster stop --dir cluster node-0").await;
    workspace.run_ok("cluster start --dir cluster node-0").await;
    workspace.run_ok("wait").await;
    workspace
        .write_file("reboot.sh", "voldrain cluster kill --dir cluster controller-0; touch down; exit 255");
    let runner = workspace.spawn("rollout run --label patch --wave-size 1 --exec 'sh reboot.sh' node-0");
    wait_until("the controller is down", async || workspace.get_path("down").exists()).await;
    workspace.run_ok("cluster stop --dir cluster node-0").await;
    start_with_other_kernel_release(&workspace, &["controller-0", "node-0"]);
    wait_for_outcome(runner).await.expect_exit_code(0);
}

#[tokio::test]
async fn failure_during_a_controller_outage_is_recorded_after_the_window() {
    let workspace = create_cluster(4).await;
    workspace.write_file("fail.sh", "voldrain cluster kill --dir cluster controller-0; touch down; exit 7");
    let mut runner =
        workspace.spawn("rollout run --label patch --wave-size 1 --timeout 10s --exec 'sh fail.sh' node-0");
    wait_until("the controller is down", async || workspace.get_path("down").exists()).await;
    // Exceeds the window and the client's retries.
    let exit = tokio::time::timeout(std::time::Duration::from_secs(35), runner.wait()).await;
    assert!(exit.is_err(), "the runner has discarded the command's result");
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    assert_ne!(wait_for_outcome(runner).await.exit_code, Some(0));
    assert_eq!(wait_for_node_in_phase(&workspace, "failed").await, "node-0");
}

#[tokio::test]
async fn check_starts_again_if_its_node_has_restarted_during_its_timeout() {
    let workspace = create_cluster(4).await;
    // The first execution uses up the timeout, and the second passes.
    workspace.write_file("check.sh", "[ -e checked ] && exit 0; touch checked; exec sleep 600");
    let runner = spawn_rollout(&workspace, "--wave-size 1 --check 'sh check.sh' --check-timeout 15s node-0");
    wait_until("the check runs", async || workspace.get_path("checked").exists()).await;
    workspace.run_ok("cluster stop --dir cluster node-0").await;
    workspace.run_ok("cluster start --dir cluster node-0").await;
    wait_for_outcome(runner).await.expect_exit_code(0);
    assert_eq!(list_started_nodes(&workspace), ["node-0"]);
}
