//! Chooses the disks on which the inventory is saved.
//!
//! It belongs in the data directory. If that fails or is late, every other disk gets it, and the first to finish
//! completes the save. A start takes the newest copy of all disks.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use voldrain_types::control::Inventory;

use super::Node;
use crate::data_directory::SavedInventory;

/// How long a save waits for the data directory alone. Later saves do not wait while that one runs.
const FALLBACK_DELAY: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn save_inventory(node: &Node, inventory: Inventory) -> Result<(), String> {
    node.inventory_save_count.update(|count| count + 1);
    let saved = Arc::new(SavedInventory { inventory, save_count: node.inventory_save_count.get() });
    node.missed_inventory.take();
    save_on_any_disk(node, &saved).await?;
    node.missed_inventory.replace(Some(saved).filter(|saved| !node.inventory_writer.has_saved(saved)));
    Ok(())
}

async fn save_on_any_disk(node: &Node, saved: &Arc<SavedInventory>) -> Result<(), String> {
    let mut first_save = pin!(node.inventory_writer.clone().save(saved.clone()));
    let first_save = match tokio::time::timeout(FALLBACK_DELAY, &mut first_save).await {
        Ok(Ok(())) => return Ok(()),
        Ok(error) => std::future::ready(error).boxed_local(),
        Err(_) => first_save.boxed_local(),
    };
    let mut saves = vec![first_save];
    for writer in node.additional_disks.borrow().iter_inventory_writers() {
        saves.push(writer.clone().save(saved.clone()).boxed_local());
    }
    select_ok(saves).await.map(drop)
}

/// Gives the data directory the saves that it has missed, so that no start depends on another disk for long.
pub(super) async fn repair_data_directory(node: Rc<Node>) {
    loop {
        let missed = node.missed_inventory.borrow().clone();
        if let Some(missed) = missed.filter(|missed| !node.inventory_writer.has_saved(missed)) {
            _ = node.inventory_writer.clone().save(missed).await;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
