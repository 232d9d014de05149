//! Connects the `ProtectionService`, which has threads of its own, to the shards and the controller.

use std::cell::{LazyCell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

use futures::future::BoxFuture;
use rustc_hash::FxHashSet;
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot};
use voldrain_backup::{NodeAccess, ProtectionService, RestoreRead, ServiceConfig};
use voldrain_node_core::{ShardCommand, ShardReport};
use voldrain_storage::{SnapshotData, SnapshotRead, SnapshotReadError};
use voldrain_types::control::{NodeMessage, Update};
use voldrain_types::{NodeId, ProtectionStatus, RepositoryQuery, SnapshotChange, SnapshotOutcome, VolumeId};

use super::Node;
use crate::shard::{ShardMessage, ShardSet};

const MAX_THREAD_COUNT: usize = 4;
/// Compression and encryption yield to the data path.
const THREAD_NICENESS: i32 = 10;

struct ShardAccess {
    shards: ShardSet,
    /// By request identifier. Those of the controller are random too.
    pending_changes: Mutex<HashMap<u64, oneshot::Sender<SnapshotOutcome>>>,
    statuses: mpsc::UnboundedSender<ProtectionStatus>,
}

impl NodeAccess for ShardAccess {
    fn read_snapshot(
        &self,
        volume: VolumeId,
        read: SnapshotRead,
    ) -> BoxFuture<'_, Result<SnapshotData, SnapshotReadError>> {
        let (reply, result) = oneshot::channel();
        self.shards
            .get_volume_shard(volume)
            .send(ShardMessage::ReadSnapshot(Box::new((volume, read, reply))));
        Box::pin(async { result.await.unwrap_or(Err(SnapshotReadError::Unavailable)) })
    }

    fn change_snapshots(&self, volume: VolumeId, change: SnapshotChange) -> BoxFuture<'_, SnapshotOutcome> {
        let (request_id, (reply, outcome)) = (rand::random(), oneshot::channel());
        self.pending_changes.lock().expect("no holder panics").insert(request_id, reply);
        let command = ShardCommand::ChangeSnapshots { request_id, volume, change };
        self.shards.get_volume_shard(volume).send(ShardMessage::Command(command));
        Box::pin(async { outcome.await.unwrap_or(SnapshotOutcome::Unavailable) })
    }

    fn report_status(&self, status: ProtectionStatus) {
        _ = self.statuses.send(status);
    }
}

/// The runtime's end waits for no request to a hung mount.
struct BackgroundRuntime(Option<Runtime>);

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn start_runtime() -> BackgroundRuntime {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT))
        .thread_name("backup")
        .on_thread_start(|| {
            _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), THREAD_NICENESS)
        })
        .enable_all()
        .build();
    BackgroundRuntime(Some(runtime.expect("the process can start threads")))
}

pub(super) struct ProtectionDriver {
    access: Arc<ShardAccess>,
    service: RefCell<ProtectionService>,
}

impl ProtectionDriver {
    /// Pass the receiver to `report_statuses`.
    pub fn new(config: ServiceConfig, shards: ShardSet) -> (Self, mpsc::UnboundedReceiver<ProtectionStatus>) {
        let (statuses, receiver) = mpsc::unbounded_channel();
        let access = Arc::new(ShardAccess { shards, pending_changes: Mutex::default(), statuses });
        let runtime = LazyCell::new(start_runtime);
        let get_runtime = move || runtime.0.as_ref().expect("it is not dropped").handle().clone();
        let service = RefCell::new(ProtectionService::new(config, access.clone(), Box::new(get_runtime)));
        (Self { access, service }, receiver)
    }

    /// `is_complete` says that `update` lists all volumes of the node.
    pub fn handle_update(&self, node: NodeId, update: &Update, is_complete: bool) {
        let mut service = self.service.borrow_mut();
        let records = update.assignments.iter().map(|assignment| &assignment.record);
        if is_complete {
            let assigned = FxHashSet::from_iter(records.clone().map(|record| record.id));
            service.retain_volumes(|record| assigned.contains(&record.id));
        }
        for record in records {
            match record.target_node == node {
                true => service.handle_record(record),
                false => service.remove_volume(record.id),
            }
        }
        update.removed_volumes.iter().for_each(|id| service.remove_volume(*id));
        if !update.deletions.is_empty() {
            let deleted = FxHashSet::from_iter(update.deletions.iter().map(|order| order.replica));
            service.retain_volumes(|record| {
                record.members.iter().all(|member| !deleted.contains(&member.replica))
            });
        }
    }

    pub fn read_backup(&self, volume: VolumeId, read: RestoreRead) {
        self.service.borrow_mut().read_backup(volume, read);
    }

    /// Takes the answers to the service's own requests out of `report`.
    pub fn handle_shard_report(&self, report: &mut ShardReport) {
        for status in &report.report.targets {
            if let Some(list) = &status.snapshots {
                self.service.borrow_mut().handle_snapshot_list(status.volume, list);
            }
        }
        report.command_results.retain(|message| {
            let NodeMessage::SnapshotsChanged { request_id, outcome } = message else { return true };
            let reply = self.access.pending_changes.lock().expect("no holder panics").remove(request_id);
            reply.map(|reply| reply.send(outcome.clone())).is_none()
        });
    }
}

pub(super) async fn report_statuses(node: Rc<Node>, mut statuses: mpsc::UnboundedReceiver<ProtectionStatus>) {
    while let Some(status) = statuses.recv().await {
        node.update_core(|core, _| core.handle_protection_status(status));
    }
}

pub(super) async fn answer_query(node: Rc<Node>, request_id: u64, query: RepositoryQuery) {
    let (sender, receiver) = oneshot::channel();
    node.protection.service.borrow().answer_query(query, |answer| _ = sender.send(answer));
    if let Ok(answer) = receiver.await {
        node.update_core(|core, _| core.handle_repository_answer(request_id, answer));
    }
}
