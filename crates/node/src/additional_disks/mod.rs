//! The disks beside the data directory: follows the `disks` setting, and gives the shards the stores of each
//! disk that the controller has admitted. Nothing here blocks once the node has started.

mod worker;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use voldrain_types::{DiskClaim, DiskId, FoundDisk, GenerationToken};

pub(crate) use self::worker::DiskEvent;
use self::worker::{OpenedDisk, Worker, WorkerCommand};
use crate::data_directory::{InventoryWriter, NodeLayout, SavedInventory};
use crate::disk::{DiskConfig, SharedDisk};
use crate::disk_space::FileSystemUsage;
use crate::resource_limits::ResourceLimits;
use crate::shard::{ShardMessage, ShardSet};

/// How long the node's start waits for a disk. One that opens later joins then.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

pub(crate) type DiskEvents = UnboundedReceiver<(PathBuf, DiskEvent)>;

/// A disk whose stores the shards have.
pub(crate) struct AttachedDisk {
    claim: DiskClaim,
    /// The last token that the worker was told to outdate.
    copied_token: Option<GenerationToken>,
    pub disk: Arc<SharedDisk>,
    pub usage: FileSystemUsage,
    pub inventory_writer: InventoryWriter,
}

impl AttachedDisk {
    pub fn get_id(&self) -> DiskId {
        self.claim.id
    }
}

struct DiskPath {
    commands: mpsc::Sender<WorkerCommand>,
    thread: JoinHandle<()>,
    /// `None` until the worker has read the path.
    found: Option<FoundDisk>,
    /// Waits for the first answer of a controller.
    opened: Option<Box<OpenedDisk>>,
    attached: Option<AttachedDisk>,
}

pub(crate) struct AdditionalDisks {
    layout: NodeLayout,
    config: DiskConfig,
    events: UnboundedSender<(PathBuf, DiskEvent)>,
    paths: BTreeMap<PathBuf, DiskPath>,
    admitted: Option<Arc<[DiskClaim]>>,
}

impl AdditionalDisks {
    /// Starts to open the disks at `paths`.
    pub fn start(paths: &[PathBuf], layout: NodeLayout, config: DiskConfig) -> Result<(Self, DiskEvents)> {
        let (events, receiver) = unbounded_channel();
        let mut disks = Self { layout, config, events, paths: BTreeMap::new(), admitted: None };
        disks.set_paths(paths)?;
        Ok((disks, receiver))
    }

    /// Blocks until each disk is open or has an error, or until `START_TIMEOUT`.
    pub fn wait_for_start(&mut self, events: &mut DiskEvents, shards: &ShardSet) {
        let deadline = Instant::now() + START_TIMEOUT;
        while self.paths.values().any(|path| path.found.is_none()) && Instant::now() < deadline {
            match events.try_recv() {
                Ok((path, event)) => self.handle_event(&path, event, shards),
                Err(_) => std::thread::sleep(POLL_INTERVAL),
            }
        }
    }

    /// Returns what the disks that opened at the start have saved for the data directory's cluster.
    pub fn take_inventories(&mut self) -> Vec<SavedInventory> {
        let cluster = self.layout.data_directory_claim.get_cluster();
        let opened_disks = self.paths.values_mut().filter_map(|path| path.opened.as_mut());
        let own_disks = opened_disks.filter(|opened| opened.claim.get_cluster() == cluster);
        own_disks.filter_map(|opened| opened.inventory.take()).collect()
    }

    /// Includes the disks that wait for their admission, which follows the first save of a run.
    pub fn iter_inventory_writers(&self) -> impl Iterator<Item = &InventoryWriter> {
        let cluster = self.layout.data_directory_claim.get_cluster();
        let opened_disks = self.paths.values().filter_map(|path| path.opened.as_ref());
        let own_disks = opened_disks.filter(move |opened| opened.claim.get_cluster() == cluster);
        (own_disks.map(|opened| &opened.inventory_writer))
            .chain(self.iter_attached_disks().map(|attached| &attached.inventory_writer))
    }

    /// Follows the `disks` setting. A disk that has left it stays in use until the cluster gives it up.
    pub fn set_paths(&mut self, paths: &[PathBuf]) -> Result<()> {
        self.paths.retain(|path, state| paths.contains(path) || state.attached.is_some());
        // If the threads do not fit at all, the error of the disk that lacks one says so.
        if let Ok(size) =
            ResourceLimits::get_current().get_pool_size(self.layout.shard_count, paths.len() + 1)
        {
            voldrain_disk_io::limit_pool_size(size);
        }
        for path in paths {
            if !self.paths.contains_key(path) {
                let (layout, config, events) =
                    (self.layout.clone(), self.config.clone(), self.events.clone());
                let (worker, admitted) =
                    (Worker { path: path.clone(), layout, config, events }, self.admitted.clone());
                let (commands, receiver) = mpsc::channel();
                let thread = std::thread::Builder::new()
                    .name("disk".into())
                    .spawn(|| worker.run(receiver, admitted))?;
                self.paths.insert(
                    path.clone(),
                    DiskPath { commands, thread, found: None, opened: None, attached: None },
                );
            }
        }
        Ok(())
    }

    /// Whether `disk` is at one of `paths`, and so will be opened at the next start.
    pub fn is_listed(&self, disk: &AttachedDisk, paths: &[PathBuf]) -> bool {
        let mut listed = paths.iter().filter_map(|path| self.paths.get(path)?.attached.as_ref());
        listed.any(|other| other.get_id() == disk.get_id())
    }

    pub fn list_found_disks(&self) -> Vec<FoundDisk> {
        let build_pending = |path: &PathBuf| FoundDisk {
            path: path.display().to_string(),
            claim: None,
            error: Some("it has not answered yet".to_owned()),
        };
        self.paths
            .iter()
            .map(|(path, state)| state.found.clone().unwrap_or_else(|| build_pending(path)))
            .collect()
    }

    pub fn iter_attached_disks(&self) -> impl Iterator<Item = &AttachedDisk> + Clone {
        self.paths.values().filter_map(|path| path.attached.as_ref())
    }

    pub fn handle_event(&mut self, path: &PathBuf, event: DiskEvent, shards: &ShardSet) {
        let Some(state) = self.paths.get_mut(path) else { return };
        match event {
            DiskEvent::Found(found) => state.found = Some(found),
            DiskEvent::Opened(opened) => state.opened = Some(opened),
            DiskEvent::Measured(usage) => {
                state.attached.iter_mut().for_each(|attached| attached.usage = usage)
            }
            DiskEvent::Closed => {
                state.opened = None;
                state.detach_disk(shards);
            }
        }
        self.update_shards(shards);
    }

    /// The shards have the stores that were open before any message that is sent after this call.
    pub fn set_admitted_disks(&mut self, claims: Vec<DiskClaim>, shards: &ShardSet) {
        let claims = self.admitted.insert(claims.into());
        for path in self.paths.values() {
            // A worker that has panicked has no disk open.
            let _ = path.commands.send(WorkerCommand::Admit(claims.clone()));
        }
        self.update_shards(shards);
    }

    fn update_shards(&mut self, shards: &ShardSet) {
        let Some(admitted) = &self.admitted else { return };
        let is_admitted = |claim: &DiskClaim| admitted.iter().any(|other| other.has_last_token_of(claim));
        let mut opened_disks = Vec::new();
        for (path, state) in &mut self.paths {
            // The worker reports `Closed` before the claim of any other directory.
            let found_claim = state.found.as_ref().and_then(|found| found.claim.as_ref());
            if let (Some(attached), Some(claim)) = (&mut state.attached, found_claim)
                && is_admitted(claim)
            {
                attached.claim = claim.clone();
            }
            if state.attached.as_ref().is_some_and(|attached| !is_admitted(&attached.claim)) {
                state.detach_disk(shards);
            }
            opened_disks.extend(
                state
                    .opened
                    .take()
                    .filter(|opened| is_admitted(&opened.claim))
                    .map(|opened| (path.clone(), opened)),
            );
        }
        for (path, opened) in opened_disks {
            let OpenedDisk { claim, disk, stores, usage, inventory_writer, .. } = *opened;
            // A disk that has moved to this path may not have been closed at its former one yet.
            let states = self.paths.values_mut();
            let former = states
                .filter(|state| state.attached.as_ref().is_some_and(|other| other.get_id() == claim.id));
            former.for_each(|state| state.detach_disk(shards));
            tracing::info!(path = %path.display(), id = %claim.id, "using a disk");
            for (index, store) in (0..).zip(stores) {
                shards.get_shard(index).send(ShardMessage::AddDisk(claim.id, Box::new(store)));
            }
            self.paths.get_mut(&path).expect("it was just listed").attached =
                Some(AttachedDisk { claim, copied_token: None, disk, usage, inventory_writer });
        }
        self.outdate_copies();
    }

    /// Makes each disk in use save a new token if a disk at another path has its current one.
    fn outdate_copies(&mut self) {
        let unattached = self.paths.values().filter(|state| state.attached.is_none());
        let others = Vec::from_iter(unattached.filter_map(|state| state.found.as_ref()?.claim.clone()));
        for state in self.paths.values_mut() {
            let Some(AttachedDisk { claim, copied_token, .. }) = &mut state.attached else { continue };
            let Some(&token) = claim.tokens.last() else { continue };
            let has_copy = others.iter().any(|other| other.id == claim.id && other.tokens.contains(&token));
            if has_copy && copied_token.replace(token) != Some(token) {
                // A worker that has panicked has no disk open.
                let _ = state.commands.send(WorkerCommand::OutdateToken(token));
            }
        }
    }

    /// Records the clean stop on each disk, and waits at most `timeout` for that. Call it after the shards' stop.
    pub fn stop(&mut self, timeout: Duration) {
        let (paths, deadline) = (std::mem::take(&mut self.paths), Instant::now() + timeout);
        paths.values().for_each(|path| drop(path.commands.send(WorkerCommand::Stop)));
        while paths.values().any(|path| !path.thread.is_finished()) && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

impl DiskPath {
    fn detach_disk(&mut self, shards: &ShardSet) {
        if let Some(attached) = self.attached.take() {
            tracing::warn!(path = %attached.disk.path.display(), id = %attached.get_id(), "closing a disk");
            shards.broadcast(|| ShardMessage::RemoveDisk(attached.get_id()));
        }
    }
}
