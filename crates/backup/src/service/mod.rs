//! Carries out the `Protection` of the volumes whose targets are on one node.
//!
//! Each such volume has a task, which ends when the target leaves. The volume's log and the repository hold all progress,
//! so the next target's task continues, and nothing waits for a task.

mod backups;
mod restores;
mod snapshots;
mod source;

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroU64;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;
use voldrain_storage::{SnapshotData, SnapshotRead, SnapshotReadError};
use voldrain_types::{
    BackupSeries, FillError, Protection, ProtectionStatus, RepositoryAnswer, RepositoryConfig,
    RepositoryQuery, Snapshot, SnapshotChange, SnapshotKind, SnapshotList, SnapshotOutcome, VolumeId,
    VolumeRecord, is_valid_owner,
};

pub use self::restores::RestoreRead;
use self::source::RateLimiter;
use crate::{BackupError, Repository, get_repository_name};

const MAX_CONCURRENT_BACKUPS: usize = 2;
const MAX_CONCURRENT_RESTORES: usize = 2;
const MAX_CONCURRENT_LOOKUPS: usize = 4;
/// The controller waits longer. The next backup or deletion frees the space that an interrupted deletion has left.
const QUERY_TIMEOUT: Duration = Duration::from_secs(90);
/// A longer sleep could miss a step of the clock.
const MAX_SLEEP: Duration = Duration::from_secs(600);

/// The node's shards and its controller.
pub trait NodeAccess: Send + Sync + 'static {
    fn read_snapshot(
        &self,
        volume: VolumeId,
        read: SnapshotRead,
    ) -> BoxFuture<'_, Result<SnapshotData, SnapshotReadError>>;

    /// `ProtectionService::handle_snapshot_list` has seen the change before this returns `Committed`.
    fn change_snapshots(&self, volume: VolumeId, change: SnapshotChange) -> BoxFuture<'_, SnapshotOutcome>;

    fn report_status(&self, status: ProtectionStatus);
}

#[derive(Clone, Debug, Default)]
pub struct ServiceConfig {
    pub node_name: String,
    pub repositories: BTreeMap<String, RepositoryConfig>,
    pub max_bytes_per_second: Option<NonZeroU64>,
}

impl ServiceConfig {
    pub async fn open_repository(&self, name: &str) -> Result<Repository, BackupError> {
        let config = self.repositories.get(name).ok_or_else(|| BackupError::Config {
            repository: name.to_owned(),
            message: format!(
                "the configuration file of node {} has no [repositories.{name}]",
                self.node_name
            ),
        })?;
        Repository::open(name, config).await
    }
}

/// What the tasks of all volumes share.
struct Shared {
    config: ServiceConfig,
    node: Arc<dyn NodeAccess>,
    backup_permits: Semaphore,
    restore_permits: Semaphore,
    lookup_permits: Semaphore,
    rate_limiter: RateLimiter,
}

#[derive(Clone)]
struct VolumeView {
    record: Arc<VolumeRecord>,
    /// `None` until the target has reported.
    snapshots: Option<Arc<SnapshotList>>,
}

impl VolumeView {
    fn get_protection(&self) -> Arc<Protection> {
        self.record.protection.clone().unwrap_or_default()
    }

    fn get_series(&self) -> BackupSeries {
        // Without TLS, the owner is no identity.
        let owner = self.get_protection().owner.clone().filter(|owner| is_valid_owner(owner));
        BackupSeries { owner, volume_uuid: self.record.uuid }
    }

    fn iter_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.snapshots.iter().flat_map(|list| &list.snapshots).map(|status| &status.snapshot)
    }

    fn needs_task(&self) -> bool {
        self.snapshots.is_some()
            && self.record.fill.is_none()
            && (self.record.protection.is_some()
                || self.iter_snapshots().any(|snapshot| snapshot.kind == SnapshotKind::Temporary))
    }
}

struct VolumeTask {
    shared: Arc<Shared>,
    id: VolumeId,
    view: watch::Receiver<VolumeView>,
    status: Mutex<ProtectionStatus>,
}

impl VolumeTask {
    fn get_view(&self) -> VolumeView {
        self.view.borrow().clone()
    }

    fn update_status(&self, change: impl FnOnce(&mut ProtectionStatus)) {
        let mut status = self.status.lock().expect("no holder panics");
        let previous = status.clone();
        change(&mut status);
        if *status != previous {
            self.shared.node.report_status(status.clone());
        }
    }
}

type RestoreSender = mpsc::UnboundedSender<(Arc<VolumeRecord>, RestoreRead)>;

struct Volume {
    view: watch::Sender<VolumeView>,
    task: Option<(Arc<VolumeTask>, AbortOnDropHandle<()>)>,
    restore: Option<(RestoreSender, AbortOnDropHandle<()>)>,
}

pub struct ProtectionService {
    shared: Arc<Shared>,
    /// The function is first called when a volume needs a task.
    get_runtime: Box<dyn Fn() -> Handle>,
    volumes: HashMap<VolumeId, Volume>,
}

impl ProtectionService {
    pub fn new(
        config: ServiceConfig,
        node: Arc<dyn NodeAccess>,
        get_runtime: Box<dyn Fn() -> Handle>,
    ) -> Self {
        let shared = Shared {
            rate_limiter: RateLimiter::new(config.max_bytes_per_second),
            backup_permits: Semaphore::new(MAX_CONCURRENT_BACKUPS),
            restore_permits: Semaphore::new(MAX_CONCURRENT_RESTORES),
            lookup_permits: Semaphore::new(MAX_CONCURRENT_LOOKUPS),
            config,
            node,
        };
        Self { shared: Arc::new(shared), get_runtime, volumes: HashMap::new() }
    }

    /// Takes a record whose target is on this node. It repeats the volume's status, which a controller may have ignored.
    pub fn handle_record(&mut self, record: &Arc<VolumeRecord>) {
        let create_view = || watch::Sender::new(VolumeView { record: record.clone(), snapshots: None });
        let volume = self.volumes.entry(record.id).or_insert_with(|| Volume {
            view: create_view(),
            task: None,
            restore: None,
        });
        volume.view.send_modify(|view| view.record = record.clone());
        volume.restore.take_if(|_| record.fill.is_none());
        if let Some((task, _)) = &volume.task {
            self.shared.node.report_status(task.status.lock().expect("no holder panics").clone());
        }
        self.start_task(record.id);
    }

    pub fn handle_snapshot_list(&mut self, id: VolumeId, list: &Arc<SnapshotList>) {
        if let Some(volume) = self.volumes.get(&id) {
            volume.view.send_if_modified(|view| view.snapshots.replace(list.clone()).as_ref() != Some(list));
            self.start_task(id);
        }
    }

    /// A volume's target has one such read at a time.
    pub fn read_backup(&mut self, id: VolumeId, read: RestoreRead) {
        let Some(volume) = self.volumes.get_mut(&id) else {
            return (read.send_reply)(Err(FillError {
                message: "the target has moved".into(),
                is_final: false,
            }));
        };
        let (sender, _) = volume.restore.get_or_insert_with(|| {
            let (sender, reads) = mpsc::unbounded_channel();
            let task = (self.get_runtime)().spawn(restores::serve_restore(self.shared.clone(), reads));
            (sender, AbortOnDropHandle::new(task))
        });
        _ = sender.send((volume.view.borrow().record.clone(), read));
    }

    /// The controller bounds the number of queries, and has checked their owners.
    pub fn answer_query(
        &self,
        query: RepositoryQuery,
        send_answer: impl FnOnce(RepositoryAnswer) + Send + 'static,
    ) {
        let shared = self.shared.clone();
        (self.get_runtime)().spawn(async move {
            let find_answer = async {
                shared.config.open_repository(&get_repository_name(&query)?).await?.answer_query(&query).await
            };
            let result = tokio::time::timeout(QUERY_TIMEOUT, find_answer).await;
            let result =
                result.map_err(|_| format!("the repository has not answered within {QUERY_TIMEOUT:?}"));
            let result = result.and_then(|result| result.map_err(|error| error.to_string()));
            send_answer(
                result.unwrap_or_else(|error| RepositoryAnswer { error: Some(error), ..Default::default() }),
            );
        });
    }

    /// Call it once the volume's target is not on this node.
    pub fn remove_volume(&mut self, id: VolumeId) {
        self.volumes.remove(&id);
    }

    pub fn retain_volumes(&mut self, is_retained: impl Fn(&VolumeRecord) -> bool) {
        self.volumes.retain(|_, volume| is_retained(&volume.view.borrow().record));
    }

    fn start_task(&mut self, id: VolumeId) {
        let volume = self.volumes.get_mut(&id).expect("the caller has found it");
        if volume.task.is_some() || !volume.view.borrow().needs_task() {
            return;
        }
        let status = Mutex::new(ProtectionStatus { volume: id, ..ProtectionStatus::default() });
        let task =
            Arc::new(VolumeTask { shared: self.shared.clone(), id, view: volume.view.subscribe(), status });
        let loops = futures::future::join(task.clone().run_snapshot_schedule(), task.clone().run_backups());
        let handle = (self.get_runtime)().spawn(async { _ = loops.await });
        volume.task = Some((task, AbortOnDropHandle::new(handle)));
    }
}

fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Waits until the view changes, or at most until `deadline_ms`. It never returns once the volume is removed.
async fn wait_for_change(view: &mut watch::Receiver<VolumeView>, deadline_ms: u64) {
    let delay = Duration::from_millis(deadline_ms.saturating_sub(get_unix_time_ms())).min(MAX_SLEEP);
    if let Ok(Err(_)) = tokio::time::timeout(delay, view.changed()).await {
        std::future::pending().await
    }
}
