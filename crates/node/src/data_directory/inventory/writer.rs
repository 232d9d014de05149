//! Saves the inventory on one disk without blocking the control thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use voldrain_types::control::{DiskHealth, Inventory};

use super::{InventoryFiles, SavedInventory};

const HANG_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
enum WriterState {
    Saved { save_count: u64 },
    Saving { started_at: Instant },
    Failed,
}

#[derive(Clone, Debug)]
pub(crate) struct InventoryWriter {
    /// Locked only by the one save that runs.
    files: Arc<Mutex<InventoryFiles>>,
    state: Arc<Mutex<WriterState>>,
}

impl InventoryWriter {
    pub(super) fn new(files: InventoryFiles) -> Self {
        let state = WriterState::Saved { save_count: files.save_count };
        Self { files: Arc::new(Mutex::new(files)), state: Arc::new(Mutex::new(state)) }
    }

    /// Fails at once while an earlier save runs. A save that has started goes on if the future is dropped.
    pub async fn save(self, saved: Arc<SavedInventory>) -> Result<(), String> {
        self.run_save(move |files| files.save(&saved.inventory, saved.save_count)).await
    }

    /// Like `save`, for a disk that has the save before `save_count`.
    pub async fn save_changes(self, changes: Inventory, save_count: u64) -> Result<(), String> {
        self.run_save(move |files| files.save_changes(&changes, save_count)).await
    }

    async fn run_save(
        self,
        save: impl FnOnce(&mut InventoryFiles) -> anyhow::Result<()> + Send + 'static,
    ) -> Result<(), String> {
        match &mut *self.state.lock() {
            WriterState::Saving { .. } => return Err("an earlier save has not finished".to_owned()),
            state => *state = WriterState::Saving { started_at: Instant::now() },
        }
        let task = tokio::task::spawn_blocking(move || {
            let mut files = self.files.lock();
            let result = save(&mut files);
            *self.state.lock() = match result {
                Ok(()) => WriterState::Saved { save_count: files.save_count },
                Err(_) => WriterState::Failed,
            };
            result.map_err(|error| format!("{error:#}"))
        });
        task.await.unwrap_or_else(|error| Err(error.to_string()))
    }

    pub fn has_saved(&self, expected_count: u64) -> bool {
        matches!(*self.state.lock(), WriterState::Saved { save_count } if save_count == expected_count)
    }

    pub fn get_health(&self) -> DiskHealth {
        match *self.state.lock() {
            WriterState::Failed => DiskHealth::Failed,
            WriterState::Saving { started_at } if started_at.elapsed() >= HANG_TIMEOUT => DiskHealth::Hung,
            WriterState::Saved { .. } | WriterState::Saving { .. } => DiskHealth::Working,
        }
    }
}
