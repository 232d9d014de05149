//! The thread of one path of the `disks` setting. All blocking work on that disk runs here, so a disk that
//! hangs delays no other.
//!
//! A disk that is not admitted is neither locked nor open, so it can be unmounted. A disk in use saves a new token
//! when a copy of it is found, so that the copy stays refused after the disk has gone.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};

use anyhow::Result;
use tokio::sync::mpsc::UnboundedSender;
use voldrain_types::{DiskClaim, DiskOrigin, FoundDisk, GenerationToken};

use crate::data_directory::{DiskDirectory, InventoryWriter, NodeLayout, SavedInventory, open_inventory};
use crate::disk::{DiskConfig, OpenStore, SharedDisk, open_stores};
use crate::disk_space::{FileSystemUsage, MEASUREMENT_INTERVAL, measure_usage};

const MAX_ERROR_CHARACTERS: usize = 250;

pub(super) enum WorkerCommand {
    /// The confirmed claims of all admitted disks of the node.
    Admit(Arc<[DiskClaim]>),
    /// A copy of the open disk has this token.
    OutdateToken(GenerationToken),
    /// The shards have closed their stores.
    Stop,
}

pub(crate) struct OpenedDisk {
    pub claim: DiskClaim,
    pub disk: Arc<SharedDisk>,
    pub stores: Vec<OpenStore>,
    pub usage: FileSystemUsage,
    pub inventory_writer: InventoryWriter,
    /// `None` once it has been taken.
    pub inventory: Option<SavedInventory>,
}

pub(crate) enum DiskEvent {
    Found(FoundDisk),
    Opened(Box<OpenedDisk>),
    Measured(FileSystemUsage),
    Closed,
}

pub(super) struct Worker {
    pub path: PathBuf,
    pub layout: NodeLayout,
    pub config: DiskConfig,
    pub events: UnboundedSender<(PathBuf, DiskEvent)>,
}

#[derive(Default)]
struct WorkerState {
    claim: Option<DiskClaim>,
    /// `claim` with a further token, which the open disk has saved and no controller has confirmed.
    proposed_claim: Option<DiskClaim>,
    copied_token: Option<GenerationToken>,
    /// Set while the stores are open.
    directory: Option<DiskDirectory>,
    /// `None` until a controller has answered.
    admitted: Option<Arc<[DiskClaim]>>,
    reported: Option<FoundDisk>,
}

impl WorkerState {
    fn find_confirmation(&self, claim: &Option<DiskClaim>) -> Option<DiskClaim> {
        let claim = claim.as_ref()?;
        self.admitted.as_ref()?.iter().find(|other| other.has_last_token_of(claim)).cloned()
    }
}

impl Worker {
    /// Runs until `Stop`, or until the sender of `commands` is dropped.
    pub fn run(self, commands: Receiver<WorkerCommand>, admitted: Option<Arc<[DiskClaim]>>) {
        let mut state = WorkerState { admitted, ..WorkerState::default() };
        loop {
            let error = self.advance(&mut state).err();
            self.report_disk(&mut state, error);
            match commands.recv_timeout(MEASUREMENT_INTERVAL) {
                Ok(WorkerCommand::Admit(claims)) => state.admitted = Some(claims),
                Ok(WorkerCommand::OutdateToken(token)) => state.copied_token = Some(token),
                Ok(WorkerCommand::Stop) => break,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
        if let Some(Err(error)) = state
            .directory
            .filter(|directory| !directory.has_moved())
            .as_mut()
            .map(DiskDirectory::mark_closed)
        {
            tracing::warn!(path = %self.path.display(), error = format!("{error:#}"), "cannot record the clean stop");
        }
    }

    fn send_event(&self, event: DiskEvent) {
        // The receiver is gone only while the node stops.
        let _ = self.events.send((self.path.clone(), event));
    }

    fn report_disk(&self, state: &mut WorkerState, error: Option<anyhow::Error>) {
        let error =
            error.map(|error| String::from_iter(format!("{error:#}").chars().take(MAX_ERROR_CHARACTERS)));
        let claim = state.proposed_claim.clone().or(state.claim.clone());
        let found = FoundDisk { path: self.path.display().to_string(), claim, error };
        if state.reported.replace(found.clone()).as_ref() != Some(&found) {
            if let Some(error) = &found.error {
                tracing::error!(path = found.path, error, "cannot use a disk");
            }
            self.send_event(DiskEvent::Found(found));
        }
    }

    fn advance(&self, state: &mut WorkerState) -> Result<()> {
        if state.find_confirmation(&state.proposed_claim).is_some() {
            state.claim = state.proposed_claim.take();
        }
        let is_refused = state.admitted.is_some() && state.find_confirmation(&state.claim).is_none();
        if state.directory.take_if(|directory| is_refused || directory.has_moved()).is_some() {
            state.claim = state.proposed_claim.take().or(state.claim.take());
            self.send_event(DiskEvent::Closed);
        }
        if state.directory.is_none()
            && !state.claim.as_ref().is_some_and(|claim| DiskDirectory::has_claim(&self.path, claim))
        {
            state.claim = None;
            state.claim = Some(DiskDirectory::open(&self.path, &self.layout)?.add_token()?);
        }
        let confirmed = state.find_confirmation(&state.claim);
        if let Some(directory) = &mut state.directory {
            self.send_event(DiskEvent::Measured(measure_usage(&self.path)?));
            if let Some(confirmed) = confirmed.filter(|_| state.proposed_claim.is_none()) {
                directory.confirm_claim(&confirmed)?;
                if confirmed.tokens.last() == state.copied_token.as_ref() {
                    state.proposed_claim = Some(directory.add_token()?);
                }
                state.claim = Some(confirmed);
            }
            return Ok(());
        }
        // At the node's start a disk recovers before the node connects, so that it serves from the first snapshot.
        let is_expected =
            |claim: &DiskClaim| state.admitted.is_none() && matches!(claim.origin, DiskOrigin::Joined { .. });
        if let Some(claim) = confirmed.or(state.claim.clone().filter(is_expected)) {
            let mut directory = DiskDirectory::open(&self.path, &self.layout)?;
            // The identity names its cluster before any replica exists.
            directory.confirm_claim(&claim)?;
            state.claim = Some(claim.clone());
            let disk = SharedDisk::new(self.path.clone());
            let stores = open_stores(&disk, &directory.list_shard_paths(), &self.config)?;
            let usage = measure_usage(&self.path)?;
            let (inventory_writer, saved) = open_inventory(&self.path, self.layout.data_directory_claim.id)?;
            state.directory = Some(directory);
            let opened = OpenedDisk { claim, disk, stores, usage, inventory_writer, inventory: Some(saved) };
            self.send_event(DiskEvent::Opened(Box::new(opened)));
        }
        Ok(())
    }
}
