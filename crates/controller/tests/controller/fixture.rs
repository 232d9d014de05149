//! Stores written by earlier releases. Never regenerate one: add a directory for each new format.

use tempfile::TempDir;
use voldrain_api::*;

use crate::store_migration::copy_fixture;
use crate::support::*;

#[tokio::test]
async fn store_of_commit_c4f0ed0_is_readable_and_writable() {
    check_store("0.1.0", &[]).await;
}

#[tokio::test]
async fn store_of_commit_8422b84_is_readable_and_writable() {
    check_store("8422b84", &["scratch-1"]).await;
}

#[tokio::test]
async fn store_of_release_0_3_0_is_readable_and_writable() {
    check_store("0.3.0", &["scratch-1"]).await;
}

#[tokio::test]
async fn store_of_release_0_4_0_is_readable_and_writable() {
    check_store("0.4.0", &["scratch-1"]).await;
}

/// `shared_volumes` are those with several hosts.
async fn check_store(name: &str, shared_volumes: &[&str]) {
    let directory = TempDir::new().unwrap();
    copy_fixture(name, directory.path());
    let controller = TestController::start(build_settings(directory.path())).unwrap();
    let client = build_client(&[controller.api_address], None);
    wait_for_online_nodes(&client, 0).await;

    let volume = client.get_volume("database").await.unwrap();
    assert_eq!((volume.size_bytes, volume.epoch, volume.target_node.as_str()), (8 << 20, 2, "node-2"));
    let roles: Vec<_> = volume.replicas.iter().map(|replica| replica.role).collect();
    assert_eq!(roles, [Role::Stale, Role::Stale, Role::InSync, Role::Delta]);
    assert_eq!((volume.attachments[0].host_nqn.as_str(), volume.attachments[0].nsid), (HOST_NQN, 1));
    assert!(client.list_hosts(&HostQuery::default()).await.unwrap()[0].has_secret);
    let volumes = client.list_volumes(&VolumeQuery::default()).await.unwrap();
    assert_eq!(
        Vec::from_iter(volumes.iter().filter(|volume| volume.shared).map(|volume| &volume.name)),
        shared_volumes
    );
    let node = client.get_node("node-0").await.unwrap();
    assert_eq!(
        (node.cordon_labels, node.drain_labels),
        (vec!["repair".to_owned()], vec!["kernel".to_owned()])
    );
    assert_eq!(client.get_rollout("firmware").await.unwrap().state, RolloutState::Failed);
    let events = client.list_events(&EventQuery::default()).await.unwrap();
    assert!(
        events.iter().any(|event| event.kind == "switchover" && event.volume.as_deref() == Some("database"))
    );

    // From 0.3.0 on, a store without its watermark file may be a restored one, and takes no command without its nodes
    // until it is declared current.
    if matches!(name, "0.3.0" | "0.4.0") {
        let query = EventQuery { kind: Some("store-unverified".to_owned()), ..EventQuery::default() };
        wait_until("the leader has committed its verdict", async || {
            client.list_events(&query).await.ok()?.pop()
        })
        .await;
        // The leader collects reports until shortly after the first node has connected.
        let _node = emulated_node::EmulatedNode::start("node-5", &[controller.node_address], None);
        let request = RecoverStoreRequest { assume_current: true, ..RecoverStoreRequest::default() };
        wait_until("the leader has stopped waiting for reports", async || {
            client.recover_store(&request).await.ok()
        })
        .await;
        // No node is left to save the deletion.
        let error = client
            .delete_volume("database", &DeleteVolumeQuery { force: true, ..Default::default() })
            .await
            .unwrap_err();
        assert!(error.to_string().contains("the change is committed"), "{error}");
    } else {
        assert!(
            client
                .delete_volume("database", &DeleteVolumeQuery { force: true, ..Default::default() })
                .await
                .unwrap()
                .existed
        );
    }
    let volumes = client.list_volumes(&VolumeQuery::default()).await.unwrap();
    assert!(volumes.iter().all(|volume| volume.name != "database"));
}
