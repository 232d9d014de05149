//! Chooses the disks on which the inventory is saved.
//!
//! It belongs in the data directory. If that fails or is late, every other disk gets it, and the first to finish
//! completes the save. A start takes the newest copy of all disks.

use std::cell::LazyCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, select_ok};
use voldrain_types::control::Inventory;

use super::Node;
use crate::data_directory::SavedInventory;

/// How long a save waits for the data directory alone. Later saves do not wait while that one runs.
const FALLBACK_DELAY: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum InventorySave {
    Complete(Inventory),
    /// What the inventory has gained since the previous save.
    Changes(Inventory),
}

pub(super) async fn save_inventory(node: &Node, save: InventorySave) -> Result<(), String> {
    node.inventory_save_count.update(|count| count + 1);
    let (writer, save_count) = (node.inventory_writer.clone(), node.inventory_save_count.get());
    let (inventory, changes) = match save {
        InventorySave::Complete(inventory) => (Some(inventory), None),
        InventorySave::Changes(changes) => (None, Some(changes)),
    };
    let complete = LazyCell::new(|| {
        let inventory = inventory.unwrap_or_else(|| node.core.borrow().get_inventory().clone_saved_part());
        Arc::new(SavedInventory { inventory, save_count })
    });
    node.missed_inventory.take();
    let first_save = match changes.filter(|_| writer.has_saved(save_count - 1)) {
        Some(changes) => writer.save_changes(changes, save_count).boxed_local(),
        None => writer.save(complete.clone()).boxed_local(),
    };
    save_on_any_disk(node, first_save, || complete.clone()).await?;
    node.missed_inventory.replace((!node.inventory_writer.has_saved(save_count)).then(|| complete.clone()));
    Ok(())
}

async fn save_on_any_disk(
    node: &Node,
    mut first_save: LocalBoxFuture<'_, Result<(), String>>,
    get_complete_inventory: impl Fn() -> Arc<SavedInventory>,
) -> Result<(), String> {
    let first_save = match tokio::time::timeout(FALLBACK_DELAY, &mut first_save).await {
        Ok(Ok(())) => return Ok(()),
        Ok(error) => std::future::ready(error).boxed_local(),
        Err(_) => first_save,
    };
    let mut saves = vec![first_save];
    for writer in node.additional_disks.borrow().iter_inventory_writers() {
        saves.push(writer.clone().save(get_complete_inventory()).boxed_local());
    }
    select_ok(saves).await.map(drop)
}

/// Gives the data directory the saves that it has missed, so that no start depends on another disk for long.
pub(super) async fn repair_data_directory(node: Rc<Node>) {
    loop {
        let missed = node.missed_inventory.borrow().clone();
        if let Some(missed) = missed.filter(|missed| !node.inventory_writer.has_saved(missed.save_count)) {
            _ = node.inventory_writer.clone().save(missed).await;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
