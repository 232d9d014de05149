//! Renewals and rotations that miss a holder, bring the wrong files or are interrupted.

use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::time::Duration;

use voldrain_api::TlsFiles;
use voldrain_transport::{CertificateAuthority, Credentials, Identity};

use crate::certificate_expiry::{
    expire_certificates, get_warnings, renew_certificates, wait_for_no_warning, wait_for_warning,
};
use crate::harness::{BINARY, Workspace, wait_until};

const DAY: Duration = Duration::from_secs(86_400);
const FILE_NAMES: [&str; 3] = ["ca.crt", "tls.crt", "tls.key"];

fn copy_files(workspace: &Workspace, source: &str, destination: &str, names: &[&str]) {
    std::fs::create_dir_all(workspace.get_path(destination)).unwrap();
    for name in names {
        workspace
            .write_file(&format!("{destination}/{name}"), workspace.read_file(&format!("{source}/{name}")));
    }
}

/// Restarts the daemon `name` with `setting`.
async fn restart_with_setting(workspace: &Workspace, name: &str, setting: toml::Table) {
    workspace.run_ok(&format!("cluster stop --dir cluster {name}")).await;
    workspace.open_cluster().update_settings(name, setting).unwrap();
    workspace.run_ok(&format!("cluster start --dir cluster {name}")).await;
}

/// Gives the daemon `name` a copy of the files of `identity` in the directory `name`, which no renewal reaches.
async fn detach_credentials(workspace: &Workspace, name: &str, identity: &str) {
    copy_files(workspace, &format!("cluster/tls/{identity}"), name, &FILE_NAMES);
    let directory = workspace.get_path(name).display().to_string();
    restart_with_setting(workspace, name, toml::toml! { tls_dir = directory }).await;
}

async fn get_leader_and_standby(workspace: &Workspace) -> [&'static str; 2] {
    let is_first_leading = workspace.get_json("status").await["leader"] == "controller-0";
    if is_first_leading { ["controller-0", "controller-1"] } else { ["controller-1", "controller-0"] }
}

#[tokio::test]
async fn node_keeps_its_certificate_when_given_one_that_peers_would_refuse() {
    let workspace = Workspace::with_cluster("--nodes 2 --tls").await;
    workspace.run_ok("certificate issue --dir other node/node-1").await;
    copy_files(&workspace, "cluster/tls", "expired", &["ca.crt", "ca.key"]);
    workspace.run_ok("certificate issue --dir expired node/node-0 --valid-for 1s").await;
    let expired =
        Credentials::load(&TlsFiles::in_directory(&workspace.get_path("expired/node/node-0"))).unwrap();
    wait_until("the certificate has expired", async || !expired.is_usable()).await;
    copy_files(&workspace, "expired/node/node-0", "cluster/tls/node/node-0", &["tls.crt", "tls.key"]);
    copy_files(&workspace, "other/node/node-1", "cluster/tls/node/node-1", &["tls.crt", "tls.key"]);
    wait_for_warning(&workspace, "node-0 are unusable: its certificate has expired").await;
    wait_for_warning(&workspace, "node-1 are unusable: its certificate is not from a CA in its ca.crt").await;

    workspace.run_ok("cluster stop --dir cluster controller-0").await;
    workspace.open_cluster().with_binary(BINARY.as_ref()).spawn(&["controller-0"]).unwrap();
    wait_until("both nodes have joined the new leader", async || {
        workspace.run("status").await.stdout.contains("(2 online)")
    })
    .await;
}

#[tokio::test]
async fn node_whose_peer_lacks_its_ca_is_not_ok_to_stop() {
    let workspace = Workspace::with_cluster("--nodes 3 --tls").await;
    detach_credentials(&workspace, "node-1", "node/node-1").await;
    detach_credentials(&workspace, "node-2", "node/node-2").await;
    detach_credentials(&workspace, "controller-0", "controller").await;
    workspace.create_volumes(1).await;
    workspace.run_ok("certificate rotate-ca --dir cluster/tls prepare").await;
    copy_files(&workspace, "cluster/tls/controller", "controller-0", &FILE_NAMES);
    workspace.run_ok("certificate rotate-ca --dir cluster/tls activate").await;
    let cause = "the ca.crt of node node-1 lacks the CA of the certificate of node node-0";
    wait_until("status names the outdated ca.crt", async || {
        workspace.run("status").await.stdout.contains(cause)
    })
    .await;
    for node in ["node-0", "node-1"] {
        let outcome = workspace.run(&format!("ok-to-stop {node}")).await.expect_exit_code(3);
        assert!(outcome.stderr.contains(cause), "{outcome:?}");
    }

    for node in ["node-1", "node-2"] {
        copy_files(&workspace, &format!("cluster/tls/node/{node}"), node, &FILE_NAMES);
    }
    wait_for_no_warning(&workspace).await;
    wait_until("node-0 may stop", async || workspace.run("ok-to-stop node-0").await.exit_code == Some(0))
        .await;
}

#[tokio::test]
async fn rotation_ends_the_stream_and_the_links_of_a_revoked_node() {
    let workspace =
        Workspace::with_cluster(r#"--nodes 4 --tls --node-setting 'trusted_networks=["127.0.0.0/8"]'"#).await;
    detach_credentials(&workspace, "node-0", "node/node-0").await;
    workspace.create_volumes(8).await;
    workspace.run_ok("drain node-0 --label revoked").await;
    let load = workspace.start_load().await;
    // Lets the test see that every process has read the files of a step.
    for (step, validity) in [("prepare", "20d"), ("activate", "10d"), ("finish", "40d")] {
        workspace.run_ok(&format!("certificate rotate-ca --dir cluster/tls {step}")).await;
        if step == "prepare" {
            copy_files(&workspace, "cluster/tls/node/node-0", "node-0", &FILE_NAMES);
        }
        let before = workspace.get_json("get nodes").await;
        let identities = "controller node/node-1 node/node-2 node/node-3";
        renew_certificates(&workspace, identities, validity).await;
        for index in 1..4 {
            let field = "certificate_expires_at_ms";
            wait_until("the node has read its files", async || {
                let outcome = workspace.run("get nodes -o json").await;
                outcome.exit_code == Some(0) && outcome.parse_json()[index][field] != before[index][field]
            })
            .await;
        }
    }
    wait_until("node-0 has lost its stream", async || workspace.get_node("node-0").await["online"] == false)
        .await;
    let log_path =
        |index| workspace.open_cluster().get_daemon(&format!("node-{index}")).unwrap().get_log_path();
    wait_until("a peer has closed a link", async || {
        (1..4).any(|index| std::fs::read_to_string(log_path(index)).unwrap().contains("closing a link"))
    })
    .await;

    copy_files(&workspace, "cluster/tls/node/node-0", "node-0", &FILE_NAMES);
    wait_until("node-0 has rejoined", async || workspace.get_node("node-0").await["online"] == true).await;
    workspace.finish_load(load).await;
}

#[tokio::test]
async fn controller_refuses_a_client_whose_ca_has_expired() {
    let workspace = Workspace::with_cluster("--nodes 1 --tls").await;
    let identity: Identity = "admin/other".parse().unwrap();
    let bundle = workspace.read_file("cluster/tls/ca.crt");
    let mut config = workspace.open_cluster().get_client_config();
    config.tls = Some(TlsFiles::in_directory(Path::new("other")));
    workspace.write_file("other.toml", toml::to_string(&config).unwrap());
    // The second CA's expiry is the only difference.
    for (validity, cause) in [(DAY, ""), (Duration::from_secs(1), "HandshakeFailure")] {
        let authority = CertificateAuthority::generate(validity).unwrap();
        let mut issued = authority.issue_certificate(&identity, &[], DAY).unwrap();
        issued.ca_pem += &bundle;
        issued.save(&workspace.get_path("other")).unwrap();
        workspace.write_file("cluster/tls/controller/ca.crt", &issued.ca_pem);
        wait_until(&format!("the answer for a CA of {validity:?}"), async || {
            let outcome = workspace.run("--config other.toml get nodes").await;
            (outcome.exit_code == Some(0)) == cause.is_empty() && outcome.stderr.contains(cause)
        })
        .await;
    }
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn standby_with_an_expired_certificate_is_named_and_no_successor() {
    let workspace = Workspace::with_cluster("--nodes 3 --controllers 2 --store etcd --tls").await;
    workspace.create_volumes(3).await;
    let [leader, standby] = get_leader_and_standby(&workspace).await;
    copy_files(&workspace, "cluster/tls", "pki", &["ca.crt", "ca.key"]);
    workspace.run_ok("certificate issue --dir pki controller").await;
    let directory = workspace.get_path("pki/controller").display().to_string();
    restart_with_setting(&workspace, standby, toml::toml! { tls_dir = directory }).await;
    expire_certificates(&workspace, "pki", "controller", async || {
        get_warnings(&workspace).await.contains("the certificate of controller expired at")
    })
    .await;
    let address = workspace.open_cluster().get_daemon(standby).unwrap().get_http_address();
    assert!(get_warnings(&workspace).await.contains(&address.to_string()));
    wait_for_warning(&workspace, &format!("the certificate of controller {standby} expired at")).await;

    // The standby takes over for lack of another, and gives way.
    workspace.run_ok(&format!("cluster stop --dir cluster {leader}")).await;
    let log_path = workspace.open_cluster().get_daemon(standby).unwrap().get_log_path();
    wait_until("the standby leads", async || {
        std::fs::read_to_string(&log_path).unwrap().contains("became the leader")
    })
    .await;
    workspace.open_cluster().with_binary(BINARY.as_ref()).spawn(&[leader]).unwrap();
    wait_until("the nodes have a leader", async || {
        workspace.run("status").await.stdout.contains("(3 online)")
    })
    .await;
}

#[tokio::test]
async fn invalid_host_name_creates_no_ca() {
    let workspace = Workspace::new().await;
    for name in ["b\u{fc}ro.example", "two words", "https://example.org"] {
        let outcome =
            workspace.run(&format!("certificate issue --dir pki controller --host-name '{name}'")).await;
        assert!(!workspace.get_path("pki").exists());
        assert!(outcome.expect_exit_code(2).stderr.contains("neither a DNS name nor an IP address"));
    }
    workspace
        .run_ok("certificate issue --dir pki controller --host-name '*.example.org,store-1,2001:db8::1'")
        .await;
}

#[tokio::test]
#[ignore = "needs strace"]
async fn issue_completes_after_a_kill_at_any_rename_and_leaves_no_other_key() {
    let workspace = Workspace::new().await;
    for rename_number in 1.. {
        let directory = workspace.get_path(&format!("pki-{rename_number}"));
        let arguments = format!("certificate issue --dir {} controller", directory.display());
        let mut is_killed = false;
        // strace counts each system call separately.
        for call in ["renameat", "rename"] {
            let output = std::process::Command::new("strace")
                .args(["-fqq", "-e", &format!("inject=?{call}:signal=KILL:when={rename_number}"), BINARY])
                .args(arguments.split(' '))
                .output();
            is_killed |= output.unwrap().status.signal().is_some();
            workspace.run_ok(&arguments).await;
            Credentials::load(&TlsFiles::in_directory(&directory.join("controller"))).unwrap();
            let counts =
                [&directory, &directory.join("controller")].map(|path| path.read_dir().unwrap().count());
            assert_eq!(counts, [3, 3], "a temporary file is left after the kill at {call} {rename_number}");
            std::fs::remove_dir_all(&directory).unwrap();
        }
        if !is_killed {
            assert!(rename_number > 5, "only {rename_number} renames were reached");
            return;
        }
    }
}
