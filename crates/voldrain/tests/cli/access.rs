//! Which hosts reach a volume: one writer by default, secrets, and shared NQNs.

use std::time::Duration;

use bytes::Bytes;
use serde_json::{Value, json};
use voldrain_api::{AttachRequest, DetachRequest, ErrorKind};
use voldrain_client::{Endpoint, Host, HostConfig, HostSecret, Volume};

use crate::harness::{HOST_NQN, TIMEOUT, Workspace, select_field, wait_for_outcome, wait_until};

const OTHER_HOST_NQN: &str = "nqn.2014-08.org.example:host-2";
/// How long a write must stay unanswered to count as refused.
const STALL_DURATION: Duration = Duration::from_secs(2);

/// Returns a cluster whose volume `v` is attached to [`HOST_NQN`].
async fn start_cluster(options: &str) -> Workspace {
    let workspace = Workspace::with_cluster(&format!("--nodes 3 {options}")).await;
    workspace.run_ok(&format!("create volume v --size 1MiB --host {HOST_NQN}")).await;
    workspace
}

async fn get_volume(workspace: &Workspace) -> Value {
    workspace.get_json("get volumes v").await[0].take()
}

async fn list_attached_hosts(workspace: &Workspace) -> Value {
    select_field(&get_volume(workspace).await["attachments"], "host_nqn")
}

async fn get_warnings(workspace: &Workspace) -> String {
    workspace.get_json("status").await["warnings"].to_string()
}

/// Creates `file` with a new secret for [`HOST_NQN`], unless it exists.
async fn set_secret(workspace: &Workspace, file: &str, flags: &str) -> Value {
    workspace.get_json(&format!("host-secret set --host {HOST_NQN} --file {file} --generate {flags}")).await
}

async fn start_host(workspace: &Workspace, nqn: &str, secret_file: Option<&str>) -> Host {
    let volume = workspace.open_cluster().create_client().unwrap().get_volume("v").await.unwrap();
    let paths = volume.attachments[0].paths.iter();
    let mut config = HostConfig::new(
        nqn,
        paths.map(|path| Endpoint { address: path.address.clone(), port: path.port }).collect(),
    );
    config.secret = secret_file.map(|file| HostSecret(workspace.read_file(file)));
    config.io_timeout = TIMEOUT;
    Host::start(config).unwrap()
}

/// Returns a host that has written to `v`, which is its first volume.
async fn connect_host(workspace: &Workspace, nqn: &str, secret_file: Option<&str>) -> (Host, Volume) {
    let host = start_host(workspace, nqn, secret_file).await;
    let volume = host.open_volume(1).await.unwrap();
    host.wait_until_connected().await.unwrap();
    volume.write(0, create_block(1)).await.unwrap();
    (host, volume)
}

fn create_block(value: u8) -> Bytes {
    vec![value; 4096].into()
}

async fn check_write_is_refused(volume: &Volume) {
    let result = tokio::time::timeout(STALL_DURATION, volume.write(0, create_block(0xEE))).await;
    assert!(!matches!(result, Ok(Ok(()))), "the write was acknowledged");
}

async fn check_host_is_refused(host: Host) {
    assert!(tokio::time::timeout(STALL_DURATION, host.open_volume(1)).await.is_err(), "the host connected");
}

#[tokio::test]
async fn second_host_is_refused_until_the_volume_is_shared() {
    let workspace = start_cluster("").await;
    let attach = format!("attach v --host {OTHER_HOST_NQN}");
    let refusal = workspace.run(&attach).await.expect_exit_code(3);
    assert!(refusal.stderr.contains(&format!("attached to {HOST_NQN}")), "{refusal:?}");
    assert_eq!(list_attached_hosts(&workspace).await, json!([HOST_NQN]));

    assert_eq!(workspace.get_json("set volume v --shared").await["shared"], true);
    workspace.run_ok(&attach).await;
    let (_first_host, first) = connect_host(&workspace, HOST_NQN, None).await;
    let (_second_host, second) = connect_host(&workspace, OTHER_HOST_NQN, None).await;
    second.write(0, create_block(2)).await.unwrap();
    assert_eq!(first.read(0, 4096).await.unwrap(), create_block(2));

    workspace.run("set volume v --shared=false").await.expect_exit_code(3);
    workspace.run_ok(&format!("detach v --host {OTHER_HOST_NQN}")).await;
    workspace.run_ok("set volume v --shared=false").await;
    workspace.run(&attach).await.expect_exit_code(3);
    first.write(0, create_block(3)).await.unwrap();
}

#[tokio::test]
async fn volume_is_created_with_two_hosts_only_if_it_is_shared() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let create = format!("create volume v --size 1MiB --host {HOST_NQN} --host {OTHER_HOST_NQN}");
    assert!(workspace.run(&create).await.expect_exit_code(3).stderr.contains("--shared"));
    assert_eq!(workspace.get_json("get volumes").await, json!([]));
    workspace.run_ok(&format!("{create} --shared")).await;
    // A manifest without the key leaves the volume shared.
    workspace.write_file("v.yaml", "volumes: [{name: v, size: 1MiB, hosts: [nqn.third]}]");
    workspace.run_ok("apply -f v.yaml").await;
    assert_eq!(list_attached_hosts(&workspace).await, json!([HOST_NQN, OTHER_HOST_NQN, "nqn.third"]));
}

#[tokio::test]
async fn only_one_of_many_concurrent_attaches_succeeds() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok("create volume v --size 1MiB").await;
    let children: Vec<_> =
        (0..8).map(|index| workspace.spawn(&format!("attach v --host nqn.{index}"))).collect();
    let mut attached_hosts = Vec::new();
    for (index, child) in children.into_iter().enumerate() {
        match wait_for_outcome(child).await {
            outcome if outcome.exit_code == Some(0) => attached_hosts.push(format!("nqn.{index}")),
            outcome => drop(outcome.expect_exit_code(3)),
        }
    }
    assert_eq!((attached_hosts.len(), list_attached_hosts(&workspace).await), (1, json!(attached_hosts)));
}

#[tokio::test]
async fn manifest_that_names_another_host_is_refused_with_the_command_that_moves_the_volume() {
    let workspace = start_cluster("").await;
    let next_nqn = "nqn.it's $HOME; true";
    let volumes =
        json!([{"name": "new", "size": "1MiB"}, {"name": "v", "size": "1MiB", "hosts": [next_nqn]}]);
    workspace.write_file("v.json", json!({ "volumes": volumes }).to_string());
    workspace.run("apply -f v.json --dry-run").await.expect_exit_code(3);
    let refusal = workspace.run("apply -f v.json").await.expect_exit_code(3);
    assert_eq!(select_field(&workspace.get_json("get volumes").await, "name"), json!(["v"]));
    assert_eq!(list_attached_hosts(&workspace).await, json!([HOST_NQN]));

    for command in refusal.stderr.split('`').nth(1).unwrap().split(" && ") {
        workspace.run_ok(command.strip_prefix("voldrain ").unwrap()).await;
    }
    assert_eq!(list_attached_hosts(&workspace).await, json!([next_nqn]));
    assert_eq!(workspace.get_json("apply -f v.json").await["unchanged_count"], 1);
}

#[tokio::test]
async fn former_host_is_fenced_before_the_next_one_reads() {
    let workspace = start_cluster("").await;
    let (_former_host, former) = connect_host(&workspace, HOST_NQN, None).await;
    let former_epoch = get_volume(&workspace).await["epoch"].as_u64().unwrap();
    let mut writers = tokio::task::JoinSet::new();
    for block_index in 0..32 {
        let volume = former.clone();
        writers.spawn(async move {
            for value in (0..=u8::MAX).cycle() {
                let _ = volume.write(block_index * 4096, create_block(value)).await;
                tokio::task::yield_now().await;
            }
        });
    }
    workspace.run_ok(&format!("detach v --host {HOST_NQN} --no-wait")).await;
    workspace.run_ok(&format!("attach v --host {OTHER_HOST_NQN} --no-wait")).await;
    let next_host = start_host(&workspace, OTHER_HOST_NQN, None).await;
    let next = next_host.open_volume(1).await.unwrap();
    let first_contents = next.read(0, 32 * 4096).await.unwrap();
    assert!(get_volume(&workspace).await["epoch"].as_u64().unwrap() > former_epoch);
    check_write_is_refused(&former).await;
    assert!(next.read(0, 32 * 4096).await.unwrap() == first_contents, "the former host's write landed");
}

#[tokio::test]
async fn attach_and_detach_with_the_uuid_of_a_deleted_volume_leave_its_successor_alone() {
    let workspace = start_cluster("").await;
    let client = workspace.open_cluster().create_client().unwrap();
    let handle = format!("v={}", client.get_volume("v").await.unwrap().uuid);
    let attach = AttachRequest { host_nqn: HOST_NQN.into() };
    client.attach(&handle, &attach).await.unwrap();
    workspace.run_ok("delete volume v --force").await;
    workspace.run_ok(&format!("create volume v --size 1MiB --host {HOST_NQN}")).await;
    let detach = DetachRequest { host_nqn: HOST_NQN.into(), force: true };
    for result in [client.attach(&handle, &attach).await, client.detach(&handle, &detach).await] {
        assert_eq!(result.unwrap_err().get_kind(), Some(ErrorKind::NotFound));
    }
    assert_eq!(list_attached_hosts(&workspace).await, json!([HOST_NQN]));
}

#[tokio::test]
async fn second_host_with_one_nqn_is_refused_and_restarts_of_one_are_not() {
    let workspace = start_cluster("").await;
    for _ in 0..10 {
        connect_host(&workspace, HOST_NQN, None).await;
    }
    let (first, volume) = connect_host(&workspace, HOST_NQN, None).await;
    assert_eq!(workspace.get_json("get events --kind host-conflict").await, json!([]));
    assert_eq!(get_warnings(&workspace).await, "[]");

    let second = start_host(&workspace, HOST_NQN, None).await;
    wait_until("status names the NQN", async || get_warnings(&workspace).await.contains(HOST_NQN)).await;
    wait_until("an event names the NQN", async || {
        workspace.get_json("get events --kind host-conflict").await.to_string().contains(HOST_NQN)
    })
    .await;
    assert_eq!(workspace.get_json("get hosts").await[0]["conflicting_addresses"], json!(["127.0.0.1"]));
    assert!(
        workspace.read_file("cluster/controller-0/log").contains(&format!("use the host NQN {HOST_NQN}"))
    );
    for verb in ["kill", "start"] {
        workspace.run_ok(&format!("cluster {verb} --dir cluster controller-0 node-0 node-1 node-2")).await;
    }
    wait_until("status names the NQN again", async || get_warnings(&workspace).await.contains(HOST_NQN))
        .await;
    volume.write(0, create_block(7)).await.unwrap();
    assert!(tokio::time::timeout(STALL_DURATION, second.open_volume(1)).await.is_err());

    drop((first, volume));
    let volume = second.open_volume(1).await.unwrap();
    assert_eq!(volume.read(0, 4096).await.unwrap(), create_block(7));
}

#[tokio::test]
async fn unauthenticated_host_cannot_write_once_its_first_secret_is_set() {
    let workspace = start_cluster("").await;
    let (host, volume) = connect_host(&workspace, HOST_NQN, None).await;
    set_secret(&workspace, "secret", "").await;
    check_write_is_refused(&volume).await;
    drop((host, volume));
    connect_host(&workspace, HOST_NQN, Some("secret")).await;
}

#[tokio::test]
async fn change_of_a_secret_is_incomplete_while_a_serving_node_has_not_heard_of_it() {
    let workspace = Workspace::with_cluster("--nodes 1").await;
    workspace.run_ok(&format!("create volume v --size 1MiB --replicas 1 --host {HOST_NQN}")).await;
    workspace.open_cluster().freeze(&["node-0"]).unwrap();
    wait_until("node-0 is offline", async || workspace.get_node("node-0").await["online"] == false).await;
    let command = format!("host-secret set --host {HOST_NQN} --file secret --generate");
    workspace.run(&format!("{command} --timeout 1s")).await.expect_exit_code(3);
    workspace.open_cluster().thaw(&["node-0"]).unwrap();
    workspace.run_ok(&command).await;
}

#[tokio::test]
async fn local_host_needs_a_secret_if_the_nodes_have_tls() {
    let workspace = start_cluster("--tls").await;
    check_host_is_refused(start_host(&workspace, HOST_NQN, None).await).await;
    set_secret(&workspace, "secret", "").await;
    let (_host, volume) = connect_host(&workspace, HOST_NQN, Some("secret")).await;
    workspace.run_ok(&format!("host-secret delete --host {HOST_NQN}")).await;
    check_write_is_refused(&volume).await;
}

#[tokio::test]
async fn previous_secret_is_accepted_until_the_new_one_is_used() {
    let workspace = start_cluster("").await;
    set_secret(&workspace, "first", "").await;
    let (host, volume) = connect_host(&workspace, HOST_NQN, Some("first")).await;
    // The host never receives the second secret, so the first outlasts it.
    for file in ["second", "third", "third"] {
        assert_eq!(set_secret(&workspace, file, "").await["has_previous_secret"], true);
    }
    workspace.run_ok("cluster down --dir cluster").await;
    workspace.run_ok("cluster up --dir cluster --nodes 3").await;
    volume.write(0, create_block(2)).await.unwrap();
    assert!(get_warnings(&workspace).await.contains(HOST_NQN));
    drop((host, volume));
    check_host_is_refused(start_host(&workspace, HOST_NQN, Some("second")).await).await;

    let connection = connect_host(&workspace, HOST_NQN, Some("third")).await;
    wait_until("the rotation ends", async || !get_warnings(&workspace).await.contains(HOST_NQN)).await;
    // Repeating the command changes nothing, and waits for the nodes.
    assert_eq!(set_secret(&workspace, "third", "").await["has_previous_secret"], false);
    drop(connection);
    check_host_is_refused(start_host(&workspace, HOST_NQN, Some("first")).await).await;
}

#[tokio::test]
async fn revoked_secret_loses_its_association_before_the_command_returns() {
    let workspace = start_cluster("").await;
    set_secret(&workspace, "leaked", "").await;
    let (_host, volume) = connect_host(&workspace, HOST_NQN, Some("leaked")).await;
    set_secret(&workspace, "new", "").await;
    volume.write(0, create_block(2)).await.unwrap();
    assert_eq!(set_secret(&workspace, "new", "--revoke-previous").await["has_previous_secret"], false);
    check_write_is_refused(&volume).await;
    let host = start_host(&workspace, HOST_NQN, Some("new")).await;
    assert_eq!(host.open_volume(1).await.unwrap().read(0, 4096).await.unwrap(), create_block(2));
}
