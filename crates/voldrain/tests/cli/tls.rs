//! Roles, identities and certificate rotation.

use std::path::Path;

use futures::StreamExt;
use serde_json::json;
use tokio::io::AsyncReadExt;
use voldrain_api::{Client, ClientConfig, TlsFiles};
use voldrain_transport::{Credentials, Identity};

use crate::harness::{TIMEOUT, Workspace, select_field, wait_until};

/// Writes a client configuration that presents the credentials in `tls_directory`.
pub fn write_client_config(workspace: &Workspace, name: &str, tls_directory: &str) {
    let tls = Some(TlsFiles::in_directory(Path::new(tls_directory)));
    let config = ClientConfig { tls, ..workspace.open_cluster().get_client_config() };
    workspace.write_file(name, toml::to_string(&config).unwrap());
}

#[tokio::test]
async fn read_only_identity_can_ask_but_not_change() {
    let workspace = Workspace::with_cluster("--nodes 1 --tls").await;
    write_client_config(&workspace, "reader.toml", "cluster/tls/read-only/local");
    for arguments in
        ["get nodes", "get drains node-0", "ok-to-stop node-0", "drain node-0 --label a --dry-run", "wait"]
    {
        workspace.run_ok(&format!("--config reader.toml {arguments}")).await;
    }
    for arguments in
        ["drain node-0 --label a", "create volume a --size 1MiB --replicas 1", "delete node node-0"]
    {
        workspace.run(&format!("--config reader.toml {arguments}")).await.expect_error("read-only");
    }
    assert_eq!(workspace.get_node("node-0").await["state"], "schedulable");
}

#[tokio::test]
async fn node_identity_cannot_act_as_an_operator() {
    let workspace = Workspace::with_cluster("--nodes 1 --tls").await;
    write_client_config(&workspace, "node.toml", "cluster/tls/node/node-0");
    for arguments in ["get nodes", "cordon node-0 --label a"] {
        workspace.run(&format!("--config node.toml {arguments}")).await.expect_error("node/node-0");
    }
}

#[tokio::test]
async fn node_does_not_start_with_the_certificate_of_another_node() {
    let workspace = Workspace::with_cluster("--nodes 2 --tls").await;
    workspace.run_ok("cluster stop --dir cluster node-1").await;
    let other_directory = workspace.get_path("cluster/tls/node/node-0").display().to_string();
    workspace.open_cluster().update_settings("node-1", toml::toml! { tls_dir = other_directory }).unwrap();
    workspace.run("cluster start --dir cluster node-1").await.expect_error("expected node/node-1");
}

#[tokio::test]
async fn admin_of_another_authority_is_refused() {
    let workspace = Workspace::with_cluster("--nodes 1 --tls").await;
    workspace.run_ok("certificate issue --dir other admin/local").await;
    workspace.write_file("other/admin/local/ca.crt", workspace.read_file("cluster/tls/ca.crt"));
    write_client_config(&workspace, "other.toml", "other/admin/local");
    workspace.run("--config other.toml cordon node-0 --label a").await.expect_exit_code(1);
    assert_eq!(workspace.get_node("node-0").await["state"], "schedulable");
}

#[tokio::test]
async fn event_log_names_the_operator() {
    let workspace = Workspace::with_cluster("--nodes 1 --tls").await;
    workspace.run_ok("certificate issue --dir cluster/tls admin/night-shift").await;
    write_client_config(&workspace, "operator.toml", "cluster/tls/admin/night-shift");
    workspace.run_ok("--config operator.toml drain node-0 --label patch").await;
    let actors = select_field(&workspace.get_json("get events --kind drain").await, "actor");
    assert_eq!(actors, json!(["admin/night-shift"]));
}

#[tokio::test]
async fn issue_replaces_a_certificate_only_on_request() {
    let workspace = Workspace::new().await;
    let issue_key = async |options: &str| {
        workspace.run_ok(&format!("certificate issue --dir pki node/a {options}")).await;
        workspace.read_file("pki/node/a/tls.key")
    };
    let key = issue_key("").await;
    assert_eq!(issue_key("").await, key);
    assert_ne!(issue_key("--renew").await, key);
}

#[tokio::test]
async fn authority_is_rotated_under_load_and_a_deleted_identity_loses_access() {
    let workspace =
        Workspace::with_cluster(r#"--nodes 4 --tls --node-setting 'trusted_networks=["127.0.0.0/8"]'"#).await;
    workspace.create_volumes(8).await;
    let load = workspace.start_load().await;
    workspace.run_ok("certificate issue --dir cluster/tls admin/former").await;
    workspace.run_ok("certificate rotate-ca --dir cluster/tls prepare").await;
    std::fs::rename(workspace.get_path("cluster/tls/admin/former"), workspace.get_path("former")).unwrap();
    write_client_config(&workspace, "former.toml", "former");
    workspace.run_ok("certificate rotate-ca --dir cluster/tls activate").await;
    workspace.run_ok("--config former.toml status").await;
    let former_client =
        Client::new(&ClientConfig::load(&workspace.get_path("former.toml")).unwrap()).unwrap();
    let mut watch = former_client.watch(&Default::default()).await.unwrap();
    workspace.run_ok("certificate rotate-ca --dir cluster/tls finish").await;
    let read_to_end = async { while let Some(Ok(_)) = watch.next().await {} };
    tokio::time::timeout(TIMEOUT, read_to_end).await.expect("the established connection stays open");
    wait_until("the old certificate is refused", async || {
        workspace.run("--config former.toml status").await.exit_code == Some(1)
    })
    .await;

    // New links between a restarted node and daemons that only reloaded their files.
    workspace.run_ok("cluster stop --dir cluster node-0").await;
    workspace.run_ok("cluster start --dir cluster node-0").await;
    workspace.finish_load(load).await;
}

async fn is_refused(workspace: &Workspace, config: &str) -> bool {
    let outcome = workspace.run(&format!("--config {config} get nodes")).await;
    assert!(outcome.exit_code == Some(0) || outcome.stderr.contains("Revoked"), "{outcome:?}");
    outcome.exit_code == Some(1)
}

#[tokio::test]
async fn revoked_certificate_loses_its_connection_and_its_renewal_works() {
    let workspace = Workspace::with_cluster("--nodes 1 --tls").await;
    workspace.run_ok("certificate issue --dir cluster/tls admin/alice").await;
    std::fs::rename(workspace.get_path("cluster/tls/admin/alice"), workspace.get_path("leaked")).unwrap();
    workspace.run_ok("certificate issue --dir cluster/tls admin/alice").await;
    write_client_config(&workspace, "leaked.toml", "leaked");
    write_client_config(&workspace, "renewed.toml", "cluster/tls/admin/alice");
    let client = Client::new(&ClientConfig::load(&workspace.get_path("leaked.toml")).unwrap()).unwrap();
    let mut watch = client.watch(&Default::default()).await.unwrap();
    for refused in ["cluster/tls/controller/tls.crt", "--identity controller", "--identity admin/local"] {
        workspace.run(&format!("certificate revoke {refused}")).await.expect_exit_code(3);
    }
    workspace.run("certificate revoke cluster/tls/ca.crt").await.expect_error("ca.crt");
    workspace.run("certificate revoke --key sha256:12").await.expect_error("64 hexadecimal digits");
    assert_eq!(workspace.get_json("certificate revoke").await, json!([]));

    workspace.run_ok("certificate revoke leaked/tls.crt").await;
    let read_to_end = async { while let Some(Ok(_)) = watch.next().await {} };
    tokio::time::timeout(TIMEOUT, read_to_end).await.expect("the established connection stays open");
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    assert!(is_refused(&workspace, "leaked.toml").await && !is_refused(&workspace, "renewed.toml").await);
    workspace.run_ok("certificate revoke --identity admin/alice").await;
    assert!(is_refused(&workspace, "renewed.toml").await);
    workspace.run_ok("certificate revoke --identity admin/alice --undo").await;
    assert!(is_refused(&workspace, "leaked.toml").await && !is_refused(&workspace, "renewed.toml").await);
}

#[tokio::test]
async fn revoked_node_is_cut_off_under_load_also_from_a_peer_that_restarts_without_a_controller() {
    let workspace =
        Workspace::with_cluster(r#"--nodes 4 --tls --node-setting 'trusted_networks=["127.0.0.0/8"]'"#).await;
    workspace.create_volumes(8).await;
    let load = workspace.start_load().await;
    workspace.run_ok("certificate revoke cluster/tls/node/node-3/tls.crt").await;
    wait_until("node-3 is offline", async || workspace.get_node("node-3").await["online"] == false).await;
    let path = workspace.get_path("cluster/node-0/data/revoked-certificates");
    wait_until("node-0 has saved the list", async || path.exists()).await;

    workspace.run_ok("cluster kill --dir cluster controller-0 node-0").await;
    let cluster = workspace.open_cluster();
    cluster.spawn(&["node-0"]).unwrap();
    let config: toml::Table = workspace.read_file("cluster/node-0/config.toml").parse().unwrap();
    let address = config["replication_listen"].as_str().unwrap();
    let files = TlsFiles::in_directory(&workspace.get_path("cluster/tls/node/node-3"));
    let credentials = Credentials::load(&files).unwrap();
    wait_until("node-0 refuses the certificate", async || {
        let stream =
            voldrain_transport::connect(address, Some(&credentials), Identity::Node("node-0".into())).await;
        let Ok(mut stream) = stream else { return false };
        stream.read_to_end(&mut Vec::new()).await.is_err_and(|error| error.to_string().contains("Revoked"))
    })
    .await;

    workspace.run_ok("cluster start --dir cluster controller-0").await;
    workspace.run_ok("certificate issue --dir cluster/tls --renew node/node-3").await;
    wait_until("node-3 is online", async || workspace.get_node("node-3").await["online"] == true).await;
    workspace.finish_load(load).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn standby_refuses_a_revoked_certificate() {
    let workspace = Workspace::with_cluster("--nodes 1 --tls --store etcd --controllers 2").await;
    write_client_config(&workspace, "reader.toml", "cluster/tls/read-only/local");
    let client = Client::new(&ClientConfig::load(&workspace.get_path("reader.toml")).unwrap()).unwrap();
    let count_answers =
        async || client.get_statuses().await.iter().filter(|(_, status)| status.is_ok()).count();
    assert_eq!(count_answers().await, 2);
    workspace.run_ok("certificate revoke --identity read-only/local").await;
    wait_until("no controller answers", async || count_answers().await == 0).await;
}
