//! The encryption of hosts' secrets in the control store, and the loss of its key.

use std::fs;

use voldrain_client::HostSecret;

use super::*;

const NODES: [&str; 3] = ["node-0", "node-1", "node-2"];

/// Returns a cluster whose volume `v` has a host with the secret in the file `secret`.
async fn start_cluster(options: &str) -> Workspace {
    let workspace = Workspace::with_cluster(&format!("--nodes 3 {options}")).await;
    workspace.run_ok(&format!("create volume v --size 1MiB --host {HOST_NQN}")).await;
    workspace.run_ok(&format!("host-secret set --host {HOST_NQN} --file secret --generate")).await;
    workspace
}

async fn start_host(workspace: &Workspace, secret_file: Option<&str>) -> Host {
    let volume = workspace.open_cluster().create_client().unwrap().get_volume("v").await.unwrap();
    let paths = volume.attachments[0].paths.iter();
    let endpoints = paths.map(|path| Endpoint { address: path.address.clone(), port: path.port });
    let mut config = HostConfig::new(HOST_NQN, endpoints.collect());
    config.secret = secret_file.map(|file| HostSecret(workspace.read_file(file)));
    config.io_timeout = TIMEOUT;
    Host::start(config).unwrap()
}

async fn check_host_is_admitted(workspace: &Workspace, secret_file: &str) {
    let host = start_host(workspace, Some(secret_file)).await;
    host.open_volume(1).await.unwrap().write(0, vec![1; BLOCK_BYTES as usize].into()).await.unwrap();
}

async fn check_host_is_refused(workspace: &Workspace, secret_file: Option<&str>) {
    let host = start_host(workspace, secret_file).await;
    assert!(
        tokio::time::timeout(Duration::from_secs(2), host.open_volume(1)).await.is_err(),
        "the host connected"
    );
}

/// Searches every file of every daemon, etcd's included.
fn check_no_clear_text(workspace: &Workspace, secret_file: &str) {
    let secret = workspace.read_file(secret_file);
    let mut command = std::process::Command::new("grep");
    command.args([
        "--recursive",
        "--files-with-matches",
        "--fixed-strings",
        "--",
        secret.split(':').nth(2).unwrap(),
    ]);
    let output = command.arg(workspace.get_path("cluster")).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
}

async fn has_key_warning(workspace: &Workspace) -> bool {
    let warnings = workspace.get_json("status").await["warnings"].to_string();
    warnings.contains(&format!("{HOST_NQN}, cannot connect"))
}

fn delete_key_file(workspace: &Workspace, node: &str) {
    fs::remove_file(workspace.get_path(&format!("cluster/{node}/data/secret-keys"))).unwrap();
}

async fn check_secrets_across_a_power_loss(options: &str, controllers: &str) {
    let workspace = start_cluster(options).await;
    check_host_is_admitted(&workspace, "secret").await;
    workspace.run_ok(&format!("host-secret set --host {HOST_NQN} --file next --generate")).await;
    let daemons = format!("--dir cluster {controllers} {}", NODES.join(" "));
    workspace.run_ok(&format!("cluster kill {daemons}")).await;
    check_no_clear_text(&workspace, "secret");
    check_no_clear_text(&workspace, "next");
    workspace.run_ok(&format!("cluster start {daemons}")).await;
    workspace.run_ok("wait").await;
    check_host_is_refused(&workspace, None).await;
    check_host_is_admitted(&workspace, "secret").await;
    check_host_is_admitted(&workspace, "next").await;
}

#[tokio::test]
async fn current_and_previous_secret_are_in_no_file_and_survive_a_power_loss() {
    check_secrets_across_a_power_loss("", "controller-0").await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn controllers_on_etcd_share_secrets_without_a_key_of_their_own() {
    check_secrets_across_a_power_loss("--store etcd --controllers 2", "controller-0 controller-1").await;
}

#[tokio::test]
async fn one_node_with_the_key_restores_access_and_gives_it_to_the_others() {
    let workspace = start_cluster("").await;
    workspace.run_ok("cluster down --dir cluster").await;
    delete_key_file(&workspace, "node-0");
    delete_key_file(&workspace, "node-1");
    workspace.run_ok("cluster start --dir cluster controller-0 node-0 node-1").await;
    workspace.run_ok("cluster start --dir cluster node-2").await;
    workspace.run_ok("wait").await;
    check_host_is_admitted(&workspace, "secret").await;

    workspace.run_ok("cluster down --dir cluster").await;
    delete_key_file(&workspace, "node-2");
    workspace.run_ok("cluster up --dir cluster --nodes 3").await;
    check_host_is_admitted(&workspace, "secret").await;
    assert!(!has_key_warning(&workspace).await);
}

#[tokio::test]
async fn lost_key_admits_nobody_until_the_secret_is_set_again() {
    let workspace = start_cluster("").await;
    workspace.run_ok("cluster down --dir cluster").await;
    NODES.iter().for_each(|node| delete_key_file(&workspace, node));
    workspace.run_ok("cluster up --dir cluster --nodes 3").await;
    wait_until("status names the host", async || has_key_warning(&workspace).await).await;
    check_host_is_refused(&workspace, None).await;
    check_host_is_refused(&workspace, Some("secret")).await;

    workspace.run_ok(&format!("host-secret set --host {HOST_NQN} --file secret")).await;
    check_host_is_admitted(&workspace, "secret").await;
    assert!(!has_key_warning(&workspace).await);
    check_no_clear_text(&workspace, "secret");
}

#[tokio::test]
async fn backup_has_no_clear_text_and_restores_secrets_on_a_new_machine() {
    let workspace = start_cluster("").await;
    // The search for clear text covers this directory.
    workspace.run_ok("backup store cluster/backup").await;
    workspace.run_ok("cluster down --dir cluster").await;
    fs::remove_dir_all(workspace.get_path("cluster/controller-0/data")).unwrap();
    workspace
        .run_ok("controller restore cluster/backup --config-file cluster/controller-0/config.toml")
        .await;
    workspace.run_ok("cluster up --dir cluster --nodes 3").await;
    workspace.run_ok("wait").await;
    check_host_is_refused(&workspace, None).await;
    check_host_is_admitted(&workspace, "secret").await;
    check_no_clear_text(&workspace, "secret");
}

#[tokio::test]
async fn secret_that_nodes_return_to_an_older_store_is_encrypted() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok(&format!("create volume v --size 1MiB --host {HOST_NQN}")).await;
    workspace.run_ok("backup store cluster/backup").await;
    workspace.run_ok(&format!("host-secret set --host {HOST_NQN} --file secret --generate")).await;
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace
        .run_ok("controller restore cluster/backup --force --config-file cluster/controller-0/config.toml")
        .await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    wait_until("the host has its secret again", async || {
        workspace.get_json("get hosts").await[0]["has_secret"] == true
    })
    .await;
    workspace.run_ok("wait").await;
    check_host_is_admitted(&workspace, "secret").await;
    check_no_clear_text(&workspace, "secret");
}

#[tokio::test]
async fn restored_store_revives_no_revoked_secret_after_all_nodes_restarted() {
    let workspace = start_cluster("").await;
    let daemons = "controller-0 node-0 node-1 node-2";
    workspace.run_ok("backup store backup").await;
    let set_secret = format!("host-secret set --host {HOST_NQN} --file next --revoke-previous");
    workspace.run_ok(&format!("{set_secret} --generate")).await;
    check_host_is_admitted(&workspace, "next").await;
    workspace.run_ok(&format!("cluster kill --dir cluster {daemons}")).await;
    let config_path = workspace.open_cluster().get_daemon("controller-0").unwrap().get_config_path();
    workspace
        .run_ok(&format!("controller restore backup --force --config-file {}", config_path.display()))
        .await;
    workspace.run_ok(&format!("cluster start --dir cluster {daemons}")).await;
    workspace.run_ok("wait").await;
    check_host_is_refused(&workspace, Some("secret")).await;
    check_host_is_refused(&workspace, None).await;
    assert!(workspace.run("status").await.stdout.contains("its secret changed after the backup"));
    workspace.run_ok(&set_secret).await;
    check_host_is_admitted(&workspace, "next").await;
}
