//! Behaviour that only the etcd backend has.

use std::time::Duration;

use rustix::process::Signal;
use tempfile::TempDir;
use voldrain_controller::store::*;

use crate::store_conformance::{build_put, build_standby, connect_backend, win_election};
use crate::support::etcd::EtcdCluster;
use crate::support::{TEST_TIMEOUT, generate_authority, issue_certificate};

#[tokio::test]
#[ignore = "needs etcd"]
async fn commits_continue_while_each_member_in_turn_is_frozen() {
    let cluster = EtcdCluster::start(3);
    let backend = connect_backend(cluster.build_config()).await;
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    for (index, member) in cluster.members.iter().enumerate() {
        member.send_signal(Signal::STOP);
        let commit = leader.commit_writes(vec![build_put(&format!("key-{index}"), "value")]);
        tokio::time::timeout(TEST_TIMEOUT, commit).await.unwrap().unwrap();
        member.send_signal(Signal::CONT);
    }
    assert_eq!(win_election(&mut build_standby(&backend, "second")).await.1.len(), 3);
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn leader_without_a_quorum_loses_its_lease_and_steps_down() {
    let mut cluster = EtcdCluster::start(3);
    let backend = connect_backend(cluster.build_config()).await;
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    cluster.members.truncate(1);
    let error = tokio::time::timeout(TEST_TIMEOUT, leader.renew_until_lost()).await.unwrap();
    assert!(matches!(error, StoreError::Unavailable(_)), "{error}");
    assert!(!leader.is_lease_valid());
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn standby_follows_the_log_instead_of_reading_the_records_again() {
    let cluster = EtcdCluster::start(1);
    let backend = connect_backend(cluster.build_config()).await;
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    let mut standby = Standby::new(backend.clone(), "second".to_owned(), Duration::from_secs(600));
    assert!(
        matches!(standby.poll_election().await, Ok(Election::Following { leader_name }) if leader_name == "first")
    );
    for index in 0..40 {
        leader.commit_writes(vec![build_put("key", &index.to_string())]).await.unwrap();
    }
    // Only a scan would find this record.
    cluster.run_etcdctl(&["put", "/test/record/unlogged", "value"]).unwrap();
    leader.release_leader_key().await.unwrap();
    assert_eq!(win_election(&mut standby).await.1, Records::from([("key".to_owned(), "39".into())]));
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn compaction_discards_the_history_before_its_previous_run() {
    let cluster = EtcdCluster::start(1);
    let backend = connect_backend(cluster.build_config()).await;
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    leader.commit_writes(vec![build_put("key", "value")]).await.unwrap();
    let read_old_revision = || cluster.run_etcdctl(&["get", "/test/leader", "--rev=2"]);
    backend.compact_history().await.unwrap();
    read_old_revision().unwrap();
    backend.compact_history().await.unwrap();
    assert!(read_old_revision().unwrap_err().contains("compacted"));
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn clusters_with_different_prefixes_share_nothing() {
    let cluster = EtcdCluster::start(1);
    let backend =
        connect_backend(EtcdConfig { prefix: "/test-2".to_owned(), ..cluster.build_config() }).await;
    win_election(&mut build_standby(&backend, "first"))
        .await
        .0
        .commit_writes(vec![build_put("a", "1")])
        .await
        .unwrap();
    assert_eq!(connect_backend(cluster.build_config()).await.scan_keys().await.unwrap(), []);
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_with_mutual_tls_needs_the_client_certificate() {
    let directory = TempDir::new().unwrap();
    let files = issue_certificate(&generate_authority(), "controller", directory.path());
    let cluster = EtcdCluster::start_with(1, Some(directory.path()), &[]);
    let config = EtcdConfig { ca_file: Some(files.ca_file), ..cluster.build_config() };
    let client_certificate = Some((files.certificate_file, files.key_file));
    let backend = connect_backend(EtcdConfig { client_certificate, ..config.clone() }).await;
    win_election(&mut build_standby(&backend, "first")).await;
    assert!(EtcdBackend::new(config).unwrap().scan_keys().await.is_err());
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn etcd_user_authenticates_with_the_current_password_file() {
    let cluster = EtcdCluster::start(1);
    connect_backend(cluster.build_config()).await;
    for command in [
        "user add root:root-password",
        "user add voldrain:right-password",
        "role add voldrain",
        "role grant-permission voldrain readwrite /test/ --prefix",
        "user grant-role voldrain voldrain",
        "auth enable",
    ] {
        cluster.run_etcdctl(&command.split(' ').collect::<Vec<_>>()).unwrap();
    }
    let directory = TempDir::new().unwrap();
    let password_file = directory.path().join("password");
    std::fs::write(&password_file, "wrong-password").unwrap();
    let config =
        EtcdConfig { user: Some(("voldrain".to_owned(), password_file.clone())), ..cluster.build_config() };
    let backend: std::sync::Arc<dyn Backend> = std::sync::Arc::new(EtcdBackend::new(config).unwrap());
    let message = backend.scan_keys().await.unwrap_err().to_string();
    assert!(message.contains("authentication failed") && !message.contains("wrong-password"), "{message}");

    std::fs::write(&password_file, "\u{feff}right-password\r\n").unwrap();
    let (leader, _) = win_election(&mut build_standby(&backend, "first")).await;
    leader.commit_writes(vec![build_put("a", "1")]).await.unwrap();
    for number in 0..2 {
        backend.compact_history().await.unwrap();
        backend.write_heartbeat(1, number).await.unwrap();
    }
    assert_ne!(backend.read_heartbeat(1).await.unwrap(), Heartbeat::default());
    assert!(backend.measure_usage().await.unwrap().is_some());
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn write_that_a_slow_etcd_election_drops_is_submitted_again() {
    let cluster = EtcdCluster::start_with(3, None, &["--election-timeout", "2500"]);
    let backend = connect_backend(cluster.build_config()).await;
    let statuses = cluster.run_etcdctl(&["endpoint", "status"]).unwrap();
    let leader_line = statuses.lines().find(|line| line.split(", ").nth(4) == Some("true")).unwrap();
    let leader_index = cluster.endpoints.iter().position(|url| leader_line.starts_with(url)).unwrap();
    cluster.members[leader_index].send_signal(Signal::STOP);
    let condition = Condition { key: "key".to_owned(), value: None };
    backend.apply_transaction(&[condition], &[build_put("key", "value")]).await.unwrap();
    assert_eq!(backend.scan_keys().await.unwrap(), [("key".to_owned(), "value".into())]);
}
