//! Stores written by earlier releases. Never regenerate one: add a directory for each new format.

use std::path::Path;

use tempfile::TempDir;
use voldrain_api::*;

use crate::support::*;

#[tokio::test]
async fn store_of_release_0_1_0_is_readable_and_writable() {
    let directory = TempDir::new().unwrap();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/store-0.1.0/store.redb");
    std::fs::copy(fixture, directory.path().join("store.redb")).unwrap();
    let controller = TestController::start(build_settings(directory.path())).unwrap();
    let client = build_client(&[controller.api_address], None);
    wait_for_online_nodes(&client, 0).await;

    let volume = client.get_volume("database").await.unwrap();
    assert_eq!((volume.size_bytes, volume.epoch, volume.target_node.as_str()), (8 << 20, 2, "node-2"));
    let roles: Vec<_> = volume.replicas.iter().map(|replica| replica.role).collect();
    assert_eq!(roles, [Role::Stale, Role::Stale, Role::InSync, Role::Delta]);
    assert_eq!((volume.attachments[0].host_nqn.as_str(), volume.attachments[0].nsid), (HOST_NQN, 1));
    assert!(client.list_hosts(&HostQuery::default()).await.unwrap()[0].has_secret);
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

    // No node is running to attest the store.
    client
        .recover_store(&RecoverStoreRequest { assume_current: true, accept_rollback: false })
        .await
        .unwrap();
    assert!(client.delete_volume("database", &DeleteVolumeQuery { force: true }).await.unwrap().existed);
}
