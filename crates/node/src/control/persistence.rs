//! Saves what the node has heard from the controller, which exposes and repairs a restored control store.

use std::rc::Rc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::spawn_blocking;

use super::Node;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// Writes each revision at once, so that a killed process still exposes a restored store. Only the sync
/// is limited to one in `SAVE_INTERVAL`. No update waits for the disk.
pub(super) async fn save_revisions(node: Rc<Node>) {
    let mut revisions = node.seen_revision.subscribe();
    let written = Notify::new();
    let write_revisions = async {
        while revisions.changed().await.is_ok() {
            let (directory, revision) = (node.directory.clone(), *revisions.borrow_and_update());
            if let Ok(Err(error)) = spawn_blocking(move || directory.write_revision(revision)).await {
                tracing::error!(%error, %revision, "cannot write the seen revision");
            }
            written.notify_one();
        }
    };
    let sync_revisions = async {
        loop {
            written.notified().await;
            let directory = node.directory.clone();
            if let Ok(Err(error)) = spawn_blocking(move || directory.sync_revision()).await {
                tracing::error!(%error, "cannot sync the seen revision");
            }
            tokio::time::sleep(SAVE_INTERVAL).await;
        }
    };
    tokio::join!(write_revisions, sync_revisions);
}

/// Saves what a restored control store needs to list the nodes and volumes that are newer than its backup.
pub(super) async fn save_inventories(node: Rc<Node>) {
    let mut views = node.view.subscribe();
    let mut saved = views.borrow().inventory.clone();
    while views.changed().await.is_ok() {
        let changed = views
            .borrow_and_update()
            .inventory
            .as_ref()
            .and_then(|inventory| inventory.build_saved_form(saved.as_ref()));
        if let Some(inventory) = changed {
            let directory = node.directory.clone();
            match spawn_blocking(move || directory.save_inventory(&inventory).map(|()| inventory)).await {
                Ok(Ok(inventory)) => saved = Some(inventory),
                Ok(Err(error)) => tracing::error!(%error, "cannot save the inventory"),
                Err(_) => return,
            }
        }
        tokio::time::sleep(SAVE_INTERVAL).await;
    }
}
