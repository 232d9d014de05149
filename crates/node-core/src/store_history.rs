//! What the node has heard from the control store, which exposes and repairs a store that was restored.
//!
//! Each revision is written at once, so that a killed process still exposes a restored store. The sync
//! of that write, and the inventory, are limited to one in `SAVE_INTERVAL`. No update waits for the disk.

use std::collections::VecDeque;
use std::time::Duration;

use voldrain_types::control::{Inventory, Update};
use voldrain_types::{NodeId, StoreRevision, Timestamp};

use crate::{Output, Save};

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// What an earlier run saved.
#[derive(Clone, Debug, Default)]
pub struct SavedHistory {
    pub seen_revision: StoreRevision,
    pub inventory: Option<Inventory>,
}

#[derive(Clone, Debug)]
pub enum HistorySave {
    WriteRevision(StoreRevision),
    SyncRevision,
    Inventory(Box<Inventory>),
}

/// Runs one kind of save after each change, one at a time and with a minimum interval between two.
#[derive(Default)]
struct SaveSchedule {
    has_changes: bool,
    is_running: bool,
    next_start: Timestamp,
}

impl SaveSchedule {
    fn get_deadline(&self) -> Option<Timestamp> {
        (self.has_changes && !self.is_running).then_some(self.next_start)
    }

    fn try_start(&mut self, now: Timestamp) -> bool {
        let is_due = self.get_deadline().is_some_and(|deadline| deadline <= now);
        if is_due {
            (self.has_changes, self.is_running) = (false, true);
        }
        is_due
    }

    fn finish(&mut self, next_start: Timestamp) {
        (self.is_running, self.next_start) = (false, next_start);
    }
}

pub(crate) struct StoreHistory {
    seen_revision: StoreRevision,
    last_heartbeat_ms: Option<u64>,
    /// Until the first snapshot of this run, the one that an earlier run saved.
    inventory: Option<Inventory>,
    saved_inventory: Option<Inventory>,
    revision_write: SaveSchedule,
    revision_sync: SaveSchedule,
    inventory_save: SaveSchedule,
}

impl StoreHistory {
    pub fn new(saved: SavedHistory) -> Self {
        Self {
            seen_revision: saved.seen_revision,
            last_heartbeat_ms: None,
            inventory: saved.inventory.clone(),
            saved_inventory: saved.inventory,
            revision_write: SaveSchedule::default(),
            revision_sync: SaveSchedule::default(),
            inventory_save: SaveSchedule::default(),
        }
    }

    pub fn get_seen_revision(&self) -> StoreRevision {
        self.seen_revision
    }

    pub fn get_last_heartbeat_ms(&self) -> Option<u64> {
        self.last_heartbeat_ms
    }

    pub fn clone_inventory(&self) -> Option<Box<Inventory>> {
        self.inventory.clone().map(Box::new)
    }

    pub fn check_revision(&self, revision: StoreRevision) -> Result<(), String> {
        if revision < self.seen_revision {
            return Err(format!(
                "the controller sent revision {revision}, and this node has seen {}: the control store was \
                 rolled back",
                self.seen_revision
            ));
        }
        Ok(())
    }

    pub fn apply_snapshot(&mut self, node: NodeId, update: &Update) -> Result<(), String> {
        self.check_revision(update.revision)?;
        self.inventory = Some(Inventory::new(node));
        self.apply_update(update)
    }

    pub fn apply_update(&mut self, update: &Update) -> Result<(), String> {
        self.check_revision(update.revision)?;
        self.raise_seen_revision(update.revision);
        self.inventory.iter_mut().for_each(|inventory| inventory.apply_update(update));
        self.inventory_save.has_changes = true;
        Ok(())
    }

    pub fn apply_heartbeat(&mut self, revision: StoreRevision, time_ms: u64) {
        self.last_heartbeat_ms = Some(time_ms);
        self.raise_seen_revision(revision);
    }

    fn raise_seen_revision(&mut self, revision: StoreRevision) {
        self.revision_write.has_changes |= revision > self.seen_revision;
        self.seen_revision = self.seen_revision.max(revision);
    }

    pub fn process(&mut self, now: Timestamp, outputs: &mut VecDeque<Output>) {
        let mut start_save = |save| outputs.push_back(Output::Save(Save::History(save)));
        if self.revision_write.try_start(now) {
            start_save(HistorySave::WriteRevision(self.seen_revision));
        }
        if self.revision_sync.try_start(now) {
            start_save(HistorySave::SyncRevision);
        }
        if self.inventory_save.try_start(now) {
            let saved = self.saved_inventory.as_ref();
            match self.inventory.as_ref().and_then(|inventory| inventory.build_saved_form(saved)) {
                Some(inventory) => start_save(HistorySave::Inventory(Box::new(inventory))),
                None => self.inventory_save.finish(now + SAVE_INTERVAL),
            }
        }
    }

    pub fn handle_save_result(&mut self, now: Timestamp, save: HistorySave, result: Result<(), String>) {
        if let Err(error) = &result {
            tracing::error!(error, "cannot save the seen revision or the inventory");
        }
        match save {
            HistorySave::WriteRevision(_) => {
                self.revision_write.finish(now);
                self.revision_sync.has_changes = true;
            }
            HistorySave::SyncRevision => self.revision_sync.finish(now + SAVE_INTERVAL),
            HistorySave::Inventory(inventory) => {
                self.inventory_save.finish(now + SAVE_INTERVAL);
                if result.is_ok() {
                    self.saved_inventory = Some(*inventory);
                }
            }
        }
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let schedules = [&self.revision_write, &self.revision_sync, &self.inventory_save];
        schedules.into_iter().filter_map(SaveSchedule::get_deadline).min()
    }
}
