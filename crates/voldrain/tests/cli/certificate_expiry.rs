//! Certificates that are about to expire, have expired or would not load.

use std::time::{Duration, Instant};

use voldrain_api::{CertificateKind, ClientConfig, TlsFiles};
use voldrain_transport::{CertificateAuthority, Identity};

use crate::harness::{BINARY, Workspace, wait_until};

const DAY: Duration = Duration::from_secs(86_400);
const ROLLOUT: &str = "rollout run --label patch --wave-size 1 --exec \
    'echo {node} >>started; voldrain cluster stop --dir cluster {node}; voldrain cluster start --dir cluster {node}'";

pub async fn renew_certificates(workspace: &Workspace, identities: &str, validity: &str) {
    workspace
        .run_ok(&format!("certificate issue --dir cluster/tls --renew --valid-for {validity} {identities}"))
        .await;
}

pub async fn get_warnings(workspace: &Workspace) -> String {
    workspace.get_json("status").await["warnings"].to_string()
}

pub async fn wait_for_warning(workspace: &Workspace, fragment: &str) {
    wait_until(&format!("status warns of {fragment:?}"), async || {
        get_warnings(workspace).await.contains(fragment)
    })
    .await;
}

pub async fn wait_for_no_warning(workspace: &Workspace) {
    wait_until("status has no warning", async || get_warnings(workspace).await == "[]").await;
}

/// Issues short-lived certificates until `has_expired`. A daemon ignores one that expires before it is read.
pub async fn expire_certificates(
    workspace: &Workspace,
    directory: &str,
    identities: &str,
    has_expired: impl AsyncFn() -> bool,
) {
    let mut renew_at = Instant::now();
    wait_until(&format!("the certificates of {identities} have expired"), async || {
        if Instant::now() >= renew_at {
            workspace
                .run_ok(&format!("certificate issue --dir {directory} --renew --valid-for 3s {identities}"))
                .await;
            renew_at = Instant::now() + Duration::from_secs(8);
        }
        has_expired().await
    })
    .await;
}

/// Returns the value of the expiry metric for `kind` on the first controller.
async fn get_expiry_metric(workspace: &Workspace, kind: &str) -> u64 {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let cluster = workspace.open_cluster();
    let credentials =
        voldrain_transport::Credentials::load(&cluster.get_client_config().tls.unwrap()).unwrap();
    let address = cluster.get_daemon("controller-0").unwrap().get_http_address();
    let mut stream =
        voldrain_transport::connect(address, Some(&credentials), Identity::Controller).await.unwrap();
    let request = format!("GET /metrics HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    let prefix = format!("voldrain_certificate_expiry_timestamp_seconds{{kind=\"{kind}\"}} ");
    response.lines().find_map(|line| line.strip_prefix(&prefix)).expect(&response).parse().unwrap()
}

#[tokio::test]
async fn status_names_each_certificate_30_days_before_it_expires() {
    let workspace = Workspace::with_cluster("--nodes 3 --tls").await;
    renew_certificates(&workspace, "node/node-0", "31d").await;
    renew_certificates(&workspace, "node/node-1 controller admin/local", "29d").await;
    for subject in ["node node-1", "controller controller-0", "client admin/local"] {
        wait_for_warning(&workspace, &format!("the certificate of {subject} expires at")).await;
    }
    assert_eq!(workspace.get_json("status").await["warnings"].as_array().unwrap().len(), 3);
    let expires_at_ms = workspace.get_node("node-1").await["certificate_expires_at_ms"].as_u64().unwrap();
    assert_eq!(get_expiry_metric(&workspace, "node").await, expires_at_ms / 1000);
    assert!(get_expiry_metric(&workspace, "controller").await < get_expiry_metric(&workspace, "ca").await);
    workspace.run_ok("ok-to-stop node-1").await;

    renew_certificates(&workspace, "node/node-1 controller admin/local", "365d").await;
    wait_for_no_warning(&workspace).await;
}

#[tokio::test]
async fn status_names_a_ca_that_expires_once() {
    let workspace = Workspace::new().await;
    CertificateAuthority::generate(29 * DAY).unwrap().save(&workspace.get_path("next")).unwrap();
    workspace.run_ok("cluster up --dir cluster --nodes 2 --tls").await;
    std::fs::rename(workspace.get_path("next"), workspace.get_path("cluster/tls/next")).unwrap();
    workspace.run_ok("certificate rotate-ca --dir cluster/tls activate").await;
    wait_until("the daemons have the new CA", async || {
        let outcome = workspace.run("get nodes -o json").await;
        let limit_ms = voldrain_transport::get_unix_time_ms() + (400 * DAY).as_millis() as u64;
        let is_renewed =
            |node: &serde_json::Value| node["certificate_expires_at_ms"].as_u64().unwrap() < limit_ms;
        outcome.exit_code == Some(0) && outcome.parse_json().as_array().unwrap().iter().all(is_renewed)
    })
    .await;
    let warnings = get_warnings(&workspace).await;
    assert_eq!(warnings.matches("the CA certificate").count(), 1, "{warnings}");
}

#[tokio::test]
async fn node_with_an_expired_certificate_is_not_rebooted() {
    let workspace = Workspace::with_cluster("--nodes 4 --tls").await;
    workspace.create_volumes(8).await;
    expire_certificates(&workspace, "cluster/tls", "node/node-1", async || {
        get_warnings(&workspace).await.contains("the certificate of node node-1 expired at")
    })
    .await;
    // The peers of node-1 could not open their links with it again.
    for node in ["node-1", "node-0"] {
        let outcome = workspace.run(&format!("ok-to-stop {node}")).await.expect_exit_code(3);
        assert!(outcome.stderr.contains("certificate of node node-1 expired"), "{outcome:?}");
    }
    let outcome = workspace.run(ROLLOUT).await.expect_exit_code(3);
    assert!(outcome.stderr.contains("certificate of node node-1 expired"), "{outcome:?}");
    assert_eq!(workspace.read_file("started"), "");
    assert_eq!(workspace.get_json("get drains").await, serde_json::json!([]));

    renew_certificates(&workspace, "node/node-1", "365d").await;
    wait_until("status warns only of the stopped rollout", async || {
        let status = workspace.get_json("status").await;
        matches!(&status["warnings"].as_array().unwrap()[..], [warning] if warning.to_string().contains("has failed"))
    })
    .await;
    workspace.run_ok(ROLLOUT).await;
    wait_for_no_warning(&workspace).await;
    assert_eq!(workspace.read_file("started").lines().count(), 4);
}

#[tokio::test]
async fn node_is_judged_by_the_files_that_it_would_load() {
    let workspace = Workspace::with_cluster("--nodes 2 --tls").await;
    workspace.run_ok("certificate issue --dir other node/node-1").await;
    let cases = [
        (&["tls.key"][..], "cannot use"),
        (&["ca.crt"], "its certificate is not from a CA in its ca.crt"),
        (&["ca.crt", "tls.crt", "tls.key"], "the controller does not trust the CA"),
    ];
    for (files, cause) in cases {
        for file in files {
            let contents = workspace.read_file(&format!("other/node/node-1/{file}"));
            workspace.write_file(&format!("cluster/tls/node/node-1/{file}"), contents);
        }
        wait_for_warning(&workspace, &format!("the TLS files of node node-1 are unusable: {cause}")).await;
        let answer = workspace.run("ok-to-stop node-1 -o json").await.expect_exit_code(3).parse_json();
        assert!(answer["rejoin_risks"][0].as_str().unwrap().contains(cause), "{answer}");
        workspace.run_ok("ok-to-stop node-0").await;
        renew_certificates(&workspace, "node/node-1", "365d").await;
        wait_for_no_warning(&workspace).await;
    }
}

#[tokio::test]
async fn status_names_the_expired_certificates_that_keep_nodes_from_a_new_leader() {
    let workspace = Workspace::with_cluster("--nodes 3 --tls").await;
    workspace.create_volumes(3).await;
    expire_certificates(&workspace, "cluster/tls", "node/node-0 node/node-1 node/node-2", async || {
        get_warnings(&workspace).await.matches("expired at").count() == 3
    })
    .await;
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.open_cluster().with_binary(BINARY.as_ref()).spawn(&["controller-0"]).unwrap();
    wait_until("the new leader names all", async || {
        workspace.run("status").await.stdout.matches("expired at").count() == 3
    })
    .await;
    let warnings = get_warnings(&workspace).await;
    assert!(!warnings.contains("recover store"), "{warnings}");

    renew_certificates(&workspace, "node/node-0 node/node-1 node/node-2", "365d").await;
    workspace.run_ok("wait").await;
    wait_for_no_warning(&workspace).await;
}

#[tokio::test]
async fn status_names_an_expired_certificate_of_the_client_or_the_controller() {
    let workspace = Workspace::with_cluster("--nodes 1 --tls").await;
    for (identity, subject) in [("admin/local", "client admin/local"), ("controller", "controller")] {
        expire_certificates(&workspace, "cluster/tls", identity, async || {
            let outcome = workspace.run("status").await;
            outcome.exit_code == Some(1)
                && outcome.stderr.contains(&format!("the certificate of {subject} expired at"))
        })
        .await;
        renew_certificates(&workspace, identity, "365d").await;
    }
}

#[tokio::test]
async fn controller_names_its_etcd_certificate_while_it_cannot_reach_etcd() {
    let workspace = Workspace::new().await;
    workspace.run_ok("certificate issue --dir etcd --valid-for 29d admin/voldrain").await;
    workspace.run_ok("certificate issue --dir pki controller admin/local").await;
    let [api, node, etcd] = [(); 3].map(|()| voldrain_cluster::reserve_address().unwrap());
    let _controller = workspace.spawn(&format!(
        "controller run --name first --api-listen {api} --node-listen {node} --tls-dir pki/controller --store etcd \
         --etcd-endpoints https://{etcd} --etcd-ca-file etcd/ca.crt --etcd-cert-file etcd/admin/voldrain/tls.crt \
         --etcd-key-file etcd/admin/voldrain/tls.key"
    ));
    let tls = Some(TlsFiles::in_directory(&workspace.get_path("pki/admin/local")));
    let client = voldrain_api::Client::new(&ClientConfig {
        endpoints: vec![format!("https://{api}")],
        tls,
        ..Default::default()
    })
    .unwrap();
    let get_status = async || client.get_statuses().await.remove(0).1;
    wait_until("the controller answers", async || get_status().await.is_ok()).await;
    let status = get_status().await.unwrap();
    assert!(status.certificates.iter().any(|certificate| certificate.kind == CertificateKind::EtcdAuthority));
    let [warning] = &status.warnings[..] else { panic!("{status:?}") };
    assert!(warning.starts_with("the etcd client certificate of controller first expires at"), "{warning}");

    workspace.run_ok("certificate issue --dir etcd --renew admin/voldrain").await;
    wait_until("the warning ends", async || get_status().await.unwrap().warnings.is_empty()).await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn status_names_the_certificate_of_a_standby() {
    let workspace = Workspace::with_cluster("--nodes 1 --controllers 2 --store etcd --tls").await;
    let leader = workspace.get_json("status").await["leader"].take();
    let standby = if leader == "controller-0" { "controller-1" } else { "controller-0" };
    let authority = CertificateAuthority::load(&workspace.get_path("cluster/tls")).unwrap();
    let directory = workspace.get_path("standby");
    authority.issue_certificate(&Identity::Controller, &[], 29 * DAY).unwrap().save(&directory).unwrap();
    let directory = directory.display().to_string();
    workspace.run_ok(&format!("cluster stop --dir cluster {standby}")).await;
    workspace.open_cluster().update_settings(standby, toml::toml! { tls_dir = directory }).unwrap();
    workspace.run_ok(&format!("cluster start --dir cluster {standby}")).await;
    wait_for_warning(&workspace, &format!("the certificate of controller {standby} expires at")).await;
}

#[tokio::test]
#[ignore = "needs libfaketime"]
async fn leader_judges_certificates_by_a_clock_that_was_set_after_its_election() {
    let workspace = Workspace::with_cluster("--nodes 3 --tls").await;
    renew_certificates(&workspace, "node/node-0", "100d").await;
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.write_file("clock", "+0");
    let status = tokio::process::Command::new(BINARY)
        .args(["cluster", "start", "controller-0", "--dir"])
        .arg(workspace.get_path("cluster"))
        .env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1")
        .env("FAKETIME_TIMESTAMP_FILE", workspace.get_path("clock"))
        .envs([("FAKETIME_CACHE_DURATION", "1"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")])
        .status();
    assert!(status.await.unwrap().success());
    wait_for_no_warning(&workspace).await;
    workspace.write_file("clock.new", "+80d");
    std::fs::rename(workspace.get_path("clock.new"), workspace.get_path("clock")).unwrap();
    wait_for_warning(&workspace, "the certificate of node node-0 expires").await;
}
