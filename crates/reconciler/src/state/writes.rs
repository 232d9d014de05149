//! Batches changed records into transactions, one in flight at a time.
//!
//! A transaction writes each record as it is when the transaction starts. Records that others refer
//! to are written first: nodes by their priority, and hosts together with their volumes.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use voldrain_api::{self as api, limits};
use voldrain_types::{HostId, NodeId, StoreRevision, Timestamp, VolumeId};

use super::ClusterState;
use crate::{ClusterRecord, DeletedId, DeletionRecord, Record, RecordKey};

/// Only writes that I/O waits for fill a transaction to this size.
pub const MAX_TRANSACTION_OPERATIONS: usize = 4096;
/// The size of a transaction of other writes, in a small fleet.
const MIN_BATCH_SIZE: usize = 120;
const MAX_BATCH_SIZE: usize = 1024;
/// A transaction ends with the event that exceeds one of these.
const MAX_EVENT_MESSAGE_BYTES: usize = 128 << 10;
const MAX_TRANSACTION_EVENTS: usize = 256;

#[derive(Clone, Debug, Default)]
pub struct Transaction {
    /// Equal to the previous revision if the transaction only confirms leadership.
    pub revision: StoreRevision,
    /// Ends with the cluster record.
    pub puts: Vec<Record>,
    pub deletes: Vec<RecordKey>,
    /// The driver fills in `sequence` and `time_ms`, and stores them in the same transaction.
    pub events: Vec<api::Event>,
    /// `Record::encode` of each volume in `puts`. The store and the nodes share it, because a failover waits for both.
    pub encoded_volumes: Vec<Bytes>,
}

impl Transaction {
    /// Returns each of `puts` with its entry in `encoded_volumes`.
    pub fn iter_puts(&self) -> impl Iterator<Item = (&Record, Option<Bytes>)> {
        let mut encoded_volumes = self.encoded_volumes.iter().cloned();
        self.puts.iter().map(move |record| match record {
            Record::Volume(_) => (record, encoded_volumes.next()),
            _ => (record, None),
        })
    }
}

/// In descending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    Metadata,
    /// I/O waits for it.
    Urgent,
    Command,
    /// May wait for a batch to fill.
    Planned,
}

#[derive(Default)]
pub(crate) struct WriteQueue {
    /// An entry is obsolete unless `pending` has its key with this queue's priority.
    queues: [VecDeque<RecordKey>; 4],
    pending: FxHashMap<RecordKey, Priority>,
    counts: [usize; 4],
    events: VecDeque<api::Event>,
    in_flight: Option<(Transaction, Timestamp)>,
    started_count: u64,
    pub committed_count: u64,
    is_confirmation_requested: bool,
    /// Records that a recovery has adopted or confirmed, and that are not committed. A snapshot without them
    /// would erase the node's own copy.
    snapshot_holds: BTreeSet<RecordKey>,
    /// As in the latest transaction.
    pub(super) written_settings: ClusterRecord,
    pub next_batch_at: Timestamp,
}

impl WriteQueue {
    pub(super) fn enqueue(&mut self, key: RecordKey, priority: Priority) {
        if self.pending.get(&key).is_none_or(|&queued| queued > priority) {
            self.enqueue_last(key, priority);
        }
    }

    /// Like `enqueue`, but also moves a key that is queued with a higher priority.
    pub(super) fn enqueue_last(&mut self, key: RecordKey, priority: Priority) {
        self.remove(key);
        self.pending.insert(key, priority);
        self.counts[priority as usize] += 1;
        self.queues[priority as usize].push_back(key);
    }

    pub fn raise_priority(&mut self, key: RecordKey, priority: Priority) {
        if self.is_pending(key) {
            self.enqueue(key, priority);
        }
    }

    pub fn is_pending(&self, key: RecordKey) -> bool {
        self.pending.contains_key(&key)
    }

    /// Whether a put of `key` is queued or in the transaction in flight.
    pub fn is_uncommitted(&self, key: RecordKey) -> bool {
        self.is_pending(key) || self.iter_puts_in_flight().any(|record| record.get_key() == key)
    }

    fn iter_puts_in_flight(&self) -> impl Iterator<Item = &Record> {
        self.in_flight.iter().flat_map(|(transaction, _)| &transaction.puts)
    }

    /// Does nothing unless a write of `key` is queued.
    pub fn hold_snapshots_for(&mut self, key: RecordKey) {
        self.snapshot_holds.extend(self.pending.contains_key(&key).then_some(key));
    }

    pub fn are_snapshots_held(&self) -> bool {
        !self.snapshot_holds.is_empty()
    }

    pub fn is_in_flight(&self) -> bool {
        self.in_flight.is_some()
    }

    /// Whether a transaction starts as soon as none is in flight, whatever the planned writes.
    pub fn has_immediate_work(&self) -> bool {
        self.is_confirmation_requested || self.pending.len() > self.count_pending(Priority::Planned)
    }

    fn list_pending(&self, predicate: impl Fn(RecordKey) -> bool) -> Vec<RecordKey> {
        self.pending.keys().copied().filter(|&key| predicate(key)).collect()
    }

    fn count_pending(&self, priority: Priority) -> usize {
        self.counts[priority as usize]
    }

    /// Requests a transaction that begins after this call, and returns its index.
    pub fn request_confirmation(&mut self) -> u64 {
        self.is_confirmation_requested = true;
        self.started_count + 1
    }

    fn remove(&mut self, key: RecordKey) {
        if let Some(priority) = self.pending.remove(&key) {
            self.counts[priority as usize] -= 1;
        }
    }

    fn peek(&mut self) -> Option<RecordKey> {
        for (index, queue) in self.queues.iter_mut().enumerate() {
            while let Some(&key) = queue.front() {
                if self.pending.get(&key).is_some_and(|&priority| priority as usize == index) {
                    return Some(key);
                }
                queue.pop_front();
            }
        }
        None
    }
}

impl ClusterState {
    /// Returns the size of a transaction that no I/O waits for. It grows with the fleet, so that one
    /// transaction gives each node about the same work, and a wave takes about the same number of them.
    fn get_batch_size(&self) -> usize {
        self.nodes.len().clamp(MIN_BATCH_SIZE, MAX_BATCH_SIZE)
    }

    /// Whether a committed volume record, or one in the transaction in flight, is attached to `host`.
    pub fn is_host_referenced_in_store(&self, host: HostId) -> bool {
        let is_attached =
            |record: &Record| matches!(record, Record::Volume(stored) if stored.record.is_attached(host));
        !self.publisher.list_path_nodes(host).is_empty() || self.writes.iter_puts_in_flight().any(is_attached)
    }

    /// Limits the queued planned writes, which bounds the age of a planned decision when it is committed.
    pub fn can_write_planned_change(&self) -> bool {
        self.writes.count_pending(Priority::Planned) < 2 * self.get_batch_size() && self.is_wave_complete()
    }

    /// Returns the keys of the removed nodes, hosts and volumes whose deletion is in no transaction yet.
    pub fn list_queued_removals(&self) -> Vec<RecordKey> {
        self.writes.list_pending(|key| match key {
            RecordKey::Node(id) => !self.nodes.contains_key(&id),
            RecordKey::Host(id) => !self.hosts.contains_key(&id),
            RecordKey::Volume(id) => !self.volumes.contains_key(&id),
            RecordKey::Cluster | RecordKey::Rollout(_) | RecordKey::Deletion(_) | RecordKey::Tombstone(_) => {
                false
            }
        })
    }

    /// Refuses a new node record while it would overtake a removal, because the store could then hold one
    /// name twice.
    pub fn check_node_removals_written(&self) -> Result<(), String> {
        match self.list_queued_removals().iter().any(|key| matches!(key, RecordKey::Node(_))) {
            true => Err("the removal of a node is not committed yet; the node must connect again".into()),
            false => Ok(()),
        }
    }

    /// Returns the next transaction, unless one is in flight or nothing is due.
    pub fn start_transaction(&mut self) -> Option<Transaction> {
        let planned_count = self.writes.count_pending(Priority::Planned);
        let is_due = self.writes.has_immediate_work()
            || planned_count >= self.get_batch_size() - 1
            || (self.now >= self.writes.next_batch_at && planned_count + self.writes.events.len() > 0);
        if self.writes.is_in_flight() || !is_due {
            return None;
        }
        let mut transaction = Transaction::default();
        if !(self.writes.pending.is_empty() && self.writes.events.is_empty()) {
            self.record.revision = self.record.revision.next();
            self.fill_transaction(&mut transaction);
            self.writes.next_batch_at = self.now + self.config.batch_interval;
        }
        let written = &self.writes.written_settings;
        // Settings that were adopted from a node have a version already.
        if self.record.settings_revision == written.settings_revision
            && self.record.id == written.id
            && self.record.clone_settings() != *written
        {
            self.record.settings_revision = self.record.revision;
        }
        self.writes.written_settings = self.record.clone_settings();
        transaction.revision = self.record.revision;
        transaction.puts.push(Record::Cluster(self.record.clone()));
        self.writes.is_confirmation_requested = false;
        self.writes.started_count += 1;
        self.writes.in_flight = Some((transaction.clone(), self.now));
        Some(transaction)
    }

    /// Publishes the transaction in flight, which is durable. Returns how long it took.
    pub fn finish_transaction(&mut self) -> Duration {
        let (transaction, started_at) = self.writes.in_flight.take().expect("a transaction is in flight");
        self.writes.committed_count += 1;
        self.writes.snapshot_holds.retain(|key| self.writes.pending.contains_key(key));
        self.change_count += 1;
        for (record, encoded) in transaction.iter_puts() {
            self.publisher.0.apply_put(record, encoded.or_else(|| record.encode_for_nodes()));
            if let RecordKey::Volume(id) = record.get_key()
                && let Some(volume) = self.volumes.0.get_mut(&id)
                && !std::mem::replace(&mut volume.is_in_store, true)
            {
                self.work.mark_dirty(id);
            }
        }
        transaction.deletes.iter().for_each(|&key| self.publisher.0.apply_delete(key));
        let deleted_keys = BTreeSet::from_iter(transaction.deletes);
        for (&id, node) in self.nodes.0.iter_mut().filter(|_| !deleted_keys.is_empty()) {
            let committed = node
                .uncommitted_deletions
                .extract_if(.., |&volume| deleted_keys.contains(&RecordKey::Volume(volume)));
            if committed.count() > 0 {
                self.work.changed_nodes.insert(id);
            }
        }
        self.now - started_at
    }

    /// Gives a volume's record the current revision. An unconfirmed one keeps that of its own history.
    fn stamp_revision(&mut self, id: VolumeId) {
        if !self.is_unconfirmed(id)
            && let Some(volume) = self.volumes.0.get_mut(&id)
        {
            Arc::make_mut(&mut volume.stored.record).revision = self.record.revision;
        }
    }

    /// Gives the queued volume records a new revision now, instead of when they are written.
    pub fn stamp_queued_volumes(&mut self) {
        self.record.revision = self.record.revision.next();
        for key in self.writes.list_pending(|_| true) {
            if let RecordKey::Volume(id) = key {
                self.stamp_revision(id);
            }
        }
    }

    fn fill_transaction(&mut self, transaction: &mut Transaction) {
        let mut record_bytes = 0;
        while let Some(key) = self.writes.peek() {
            let is_urgent = self.writes.pending[&key] <= Priority::Urgent;
            let limit = if is_urgent { MAX_TRANSACTION_OPERATIONS } else { self.get_batch_size() };
            let keys = self.list_atomic_keys(key);
            if transaction.puts.len() + transaction.deletes.len() + keys.len() >= limit
                || record_bytes > self.config.max_transaction_record_bytes
            {
                break;
            }
            for key in keys {
                self.writes.remove(key);
                match self.take_record(key) {
                    // Every transaction ends with it.
                    Some(Record::Cluster(_)) => {}
                    Some(record @ Record::Volume(_)) => {
                        let bytes = record.encode();
                        record_bytes += bytes.len();
                        transaction.encoded_volumes.push(bytes.into());
                        transaction.puts.push(record);
                    }
                    Some(record) => {
                        record_bytes += record.get_encoded_size();
                        transaction.puts.push(record);
                    }
                    None => transaction.deletes.push(key),
                }
            }
        }
        let mut message_bytes = 0;
        while transaction.events.len() < MAX_TRANSACTION_EVENTS
            && message_bytes <= MAX_EVENT_MESSAGE_BYTES
            && let Some(event) = self.writes.events.pop_front()
        {
            message_bytes += event.message.len();
            transaction.events.push(event);
        }
    }

    /// Returns `key` and the queued keys that must be in its transaction. A deletion order must neither
    /// precede the record that stops naming the replica, nor be lost after it.
    fn list_atomic_keys(&self, key: RecordKey) -> Vec<RecordKey> {
        let add_tombstone = |id: DeletedId| {
            let keys = [id.get_record_key(), RecordKey::Tombstone(id)];
            Vec::from_iter(keys.into_iter().filter(|&key| self.writes.is_pending(key)))
        };
        let id = match key {
            RecordKey::Node(id) => return add_tombstone(DeletedId::Node(id)),
            RecordKey::Host(id) => return add_tombstone(DeletedId::Host(id)),
            RecordKey::Volume(id) | RecordKey::Deletion(id) => id,
            RecordKey::Cluster | RecordKey::Rollout(_) | RecordKey::Tombstone(_) => return vec![key],
        };
        if !self.writes.is_pending(RecordKey::Volume(id)) {
            return vec![key];
        }
        let attachments =
            self.volumes.get(&id).into_iter().flat_map(|volume| &volume.get_record().attachments);
        attachments
            .map(|attachment| RecordKey::Host(attachment.host))
            .chain([
                RecordKey::Volume(id),
                RecordKey::Deletion(id),
                RecordKey::Tombstone(DeletedId::Volume(id)),
            ])
            .filter(|&key| self.writes.is_pending(key))
            .collect()
    }

    /// Returns the record to put under `key`, or `None` if it was deleted.
    fn take_record(&mut self, key: RecordKey) -> Option<Record> {
        Some(match key {
            RecordKey::Cluster => Record::Cluster(self.record.clone()),
            RecordKey::Node(id) => Record::Node(Box::new(self.nodes.get(&id)?.record.clone())),
            RecordKey::Host(id) => Record::Host(self.hosts.get(&id)?.record.clone()),
            RecordKey::Deletion(id) => Record::Deletion(DeletionRecord {
                volume: id,
                replicas: self.deletion_orders.get(&id)?.clone(),
                pending_fence: self.deletion_fences.get_mut(&id).map(|fence| {
                    fence.revision.get_or_insert(self.record.revision);
                    fence.clone()
                }),
            }),
            RecordKey::Rollout(id) => Record::Rollout(self.rollouts.get(&id)?.clone()),
            RecordKey::Tombstone(id) => Record::Tombstone(*self.tombstones.records.get(&id)?),
            RecordKey::Volume(id) => {
                self.stamp_revision(id);
                let volume = self.volumes.0.get_mut(&id)?;
                volume.is_epoch_unwritten = false;
                volume.definition_revision.get_or_insert(self.record.revision);
                Record::Volume(volume.stored.clone())
            }
        })
    }

    /// Adds an event to a coming transaction. `actor` is `None` for the controller's own decisions.
    pub fn log_event(
        &mut self,
        kind: &str,
        actor: Option<&str>,
        node: Option<NodeId>,
        volume: Option<VolumeId>,
        message: String,
    ) {
        let event = api::Event {
            kind: kind.to_owned(),
            actor: actor.unwrap_or(api::CONTROLLER_ACTOR).to_owned(),
            node: node.map(|id| self.get_node_name(id).to_owned()),
            volume: volume.map(|id| self.volumes[&id].get_record().name.clone()),
            epoch: volume.map(|id| self.volumes[&id].get_record().epoch.0),
            message,
            ..api::Event::default()
        };
        tracing::debug!(kind, node = event.node, volume = event.volume, "{}", event.message);
        let events = &mut self.writes.events;
        if events.len() == limits::MAX_EVENT_COUNT {
            let mut oldest = events.iter().take(limits::MAX_RETAINED_EVENT_COUNT);
            let index = oldest.position(|event| event.volume.is_some() && !event.is_by_operator());
            events.remove(index.unwrap_or(0));
        }
        events.push_back(event);
    }

    /// Adds `pause` to the event of its move, if that is still queued.
    pub(super) fn amend_queued_event(&mut self, pause: &super::Pause) {
        self.writes.events.iter_mut().any(|event| pause.add_to_event(event));
    }

    pub fn log_node_event(&mut self, kind: &str, node: NodeId, message: String) {
        tracing::info!(kind, node = self.get_node_name(node), "{message}");
        self.log_event(kind, None, Some(node), None, message);
    }
}
