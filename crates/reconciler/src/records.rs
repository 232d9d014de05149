//! The records of the control store and their encoding: a format version byte, then Protocol Buffers.

mod fences;
mod format;
mod history;
mod rollout;
mod rollout_progress;
mod saved;
mod schema;
mod tags;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

pub(crate) use self::fences::is_volume_reference;
pub use self::fences::{DeletionFence, DetachedHosts};
pub use self::format::LoadError;
pub use self::history::{ColdStart, SkippedRange, StoreHistory, StoreOrigin, StoreRecovery, Witnesses};
pub use self::rollout::{HealthBaseline, RolloutEntry, RolloutRecord, RolloutStep, RunnerClaim};
pub use self::tags::RecordTagKey;
pub(crate) use self::tags::RecordTagger;
use uuid::Uuid;
use voldrain_types::control::{AcceptedSecrets, Endpoint, Hello};
use voldrain_types::{
    HostId, MembershipVersion, NodeDisks, NodeId, ReplicaId, Role, RunId, StoreRevision, VolumeId,
    VolumeRecord,
};

/// Part of every transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClusterRecord {
    pub id: Uuid,
    pub revision: StoreRevision,
    pub last_node: NodeId,
    pub last_host: HostId,
    pub last_volume: VolumeId,
    pub last_replica: ReplicaId,
    pub last_rollout: u64,
    /// The highest feature level that all nodes have had at one time.
    pub common_feature_level: u32,
    /// The highest level of any `Feature` that the cluster has used. Nodes and controllers of a lower one are refused.
    pub required_feature_level: u32,
    /// Until then, a volume whose target has not reported has no snapshot.
    pub has_had_snapshots: bool,
    /// An operator has paused repair, balancing and scheduled verification.
    pub is_background_paused: bool,
    /// An operator has asked for even allocation, which is not reached yet.
    pub is_balancing_replicas: bool,
    /// The nodes that were not schedulable when the balancing was requested, and that it does not wait for.
    pub unbalanced_nodes: Vec<NodeId>,
    /// By owner.
    pub quotas: BTreeMap<String, Quota>,
    pub revocations: voldrain_types::control::Revocations,
    /// The version of all fields but the counters and `history`.
    pub settings_revision: StoreRevision,
    pub history: StoreHistory,
}

/// What the volumes of one owner may add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quota {
    pub max_volume_count: Option<u64>,
    pub max_size_bytes: Option<u64>,
}

impl ClusterRecord {
    pub fn new(id: Uuid) -> Self {
        Self { id, ..Self::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeRecord {
    pub id: NodeId,
    pub name: String,
    pub run: RunId,
    pub failure_domain: String,
    /// `None` until the leader has assigned one. It has no version, because any value is safe.
    pub upgrade_group: Option<u32>,
    pub capacity_bytes: u64,
    pub shard_count: u16,
    pub replication_endpoint: Endpoint,
    pub nvme_endpoint: Endpoint,
    pub software_version: String,
    /// Empty if its release does not report it.
    pub kernel_release: String,
    pub feature_level: u32,
    pub cordon_labels: BTreeSet<String>,
    pub drain_labels: BTreeMap<String, DrainLabel>,
    /// By cordon or drain label. A label may have none.
    pub label_details: BTreeMap<String, LabelDetails>,
    /// `run` received SIGTERM.
    pub is_shutdown_requested: bool,
    /// The run before `run` ended without having reported SIGTERM.
    pub has_previous_run_crashed: bool,
    pub is_evacuating: bool,
    pub disks: NodeDisks,
    pub evacuating_disks: BTreeSet<voldrain_types::DiskKey>,
    /// The node's disks were replaced, and not all its replicas have been made identical to the others since.
    pub has_unverified_disk: bool,
    /// The node's disks are lost at each reboot.
    pub has_ephemeral_disks: bool,
    /// As in `Peer::min_lease_revision`.
    pub min_lease_revision: StoreRevision,
    /// Positions that its stores have reached. They have no version, and no node saves them.
    pub store_positions: Vec<voldrain_types::StorePosition>,
    /// The positions that its disks have lacked, while a replica is still incomplete. They too have no version.
    pub missed_store_positions: Vec<voldrain_types::StorePosition>,
    /// The SHA-256 of `Hello::identity_key`.
    pub identity_key_hash: Option<bytes::Bytes>,
    /// The version of each label, also of the latest ones that were removed.
    pub label_revisions: BTreeMap<String, StoreRevision>,
    /// The version of the removal of every label that the record does not mention.
    pub label_floor: StoreRevision,
    /// The version of `is_evacuating`.
    pub evacuation_revision: StoreRevision,
    /// The version of the other fields.
    pub revision: StoreRevision,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DrainLabel {
    /// The label's owner asked for retirement, and may cut the node's power until it removes the label.
    pub is_retiring: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LabelDetails {
    pub owner: String,
    pub reason: Option<String>,
    pub created_at_ms: u64,
    /// The node's run, if that was offline without having reported SIGTERM when the label was added.
    pub crashed_run: Option<RunId>,
}

pub(crate) fn hash_identity_key(hello: &Hello) -> Option<bytes::Bytes> {
    let hash = ring::digest::digest(&ring::digest::SHA256, &hello.identity_key?.0);
    Some(bytes::Bytes::copy_from_slice(hash.as_ref()))
}

impl NodeRecord {
    /// Returns the cordon and drain labels.
    pub(crate) fn list_labels(&self) -> BTreeSet<&String> {
        self.cordon_labels.iter().chain(self.drain_labels.keys()).collect()
    }

    /// Keeps the owner and the time of an existing label, and its reason unless `details` has one.
    pub(crate) fn merge_label_details(&mut self, label: &str, details: LabelDetails) {
        let reason = details.reason.clone();
        let existing = self.label_details.entry(label.to_owned()).or_insert(details);
        existing.reason = reason.or(existing.reason.take());
    }

    pub(crate) fn iter_retire_labels(&self) -> impl Iterator<Item = &str> {
        self.drain_labels.iter().filter(|(_, label)| label.is_retiring).map(|(name, _)| name.as_str())
    }

    pub(crate) fn is_retiring_for(&self, label: &str) -> bool {
        self.drain_labels.get(label).is_some_and(|label| label.is_retiring)
    }

    pub(crate) fn apply_hello(&mut self, hello: Hello) {
        self.disks.admit(&hello.disks);
        self.identity_key_hash = hash_identity_key(&hello);
        self.name = hello.name;
        self.run = hello.run;
        self.has_ephemeral_disks = hello.has_ephemeral_disks;
        self.upgrade_group.take_if(|_| self.failure_domain != hello.failure_domain);
        self.failure_domain = hello.failure_domain;
        self.capacity_bytes = hello.capacity_bytes;
        self.shard_count = hello.shard_count;
        self.replication_endpoint = hello.replication_endpoint;
        self.nvme_endpoint = hello.nvme_endpoint;
        self.software_version = hello.software_version;
        self.kernel_release = hello.kernel_release;
        self.feature_level = hello.feature_level;
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostRecord {
    pub id: HostId,
    pub host_nqn: String,
    pub subsystem_nqn: String,
    pub secret: Option<AcceptedSecrets>,
    /// The revision at which `secret` last changed.
    pub secret_revision: StoreRevision,
    /// `secret` is `HostSecret::create_lost`, which its encrypted form does not show.
    pub is_secret_lost: bool,
    /// Namespace identifiers are assigned in ascending order after this one, and never reused.
    pub last_nsid: u32,
    /// The one machine or program that may connect. `None` until the first one has.
    pub initiator: Option<voldrain_types::Initiator>,
    /// The instance identifiers of its predecessors, which are never admitted again. Of process identifiers, only the latest.
    pub fenced_initiators: Vec<Uuid>,
    /// The nodes that give `initiator` no association, because it may be one of several clones.
    pub evicted_nodes: BTreeSet<NodeId>,
    /// The clones behind `evicted_nodes` run the agent, so the eviction ends with their conflict.
    pub has_evicted_agent: bool,
    /// An eviction has ended, so a node's report of one that `evicted_nodes` lacks is outdated.
    pub has_ended_eviction: bool,
    /// Several running machines match `initiator`, so it gets no new association.
    pub is_contested: bool,
    /// The version of all fields but the secret and `last_nsid`.
    pub revision: StoreRevision,
}

impl HostRecord {
    pub fn new(id: HostId, host_nqn: String, subsystem_nqn: String) -> Self {
        let secret_revision = StoreRevision::default();
        Self {
            id,
            host_nqn,
            subsystem_nqn,
            secret: None,
            secret_revision,
            is_secret_lost: false,
            last_nsid: 0,
            initiator: None,
            fenced_initiators: Vec::new(),
            evicted_nodes: BTreeSet::new(),
            has_evicted_agent: false,
            has_ended_eviction: false,
            is_contested: false,
            revision: StoreRevision::default(),
        }
    }

    pub(crate) fn has_conflict(&self) -> bool {
        self.is_contested || !self.evicted_nodes.is_empty()
    }

    pub(crate) fn end_conflict(&mut self) {
        self.is_contested = false;
        self.has_ended_eviction |= !self.evicted_nodes.is_empty();
        self.has_evicted_agent = false;
        self.evicted_nodes.clear();
    }

    pub(crate) fn set_secret(&mut self, secret: Option<AcceptedSecrets>, revision: StoreRevision) {
        self.is_secret_lost = secret.as_ref().is_some_and(|secrets| secrets.current.is_lost());
        (self.secret, self.secret_revision) = (secret, revision);
    }

    pub(crate) fn has_previous_secret(&self) -> bool {
        self.secret.as_ref().is_some_and(|secrets| secrets.previous.is_some())
    }
}

/// A volume's record, and the history that only the controller needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredVolume {
    pub record: Arc<VolumeRecord>,
    /// An identity. `None` if a release before 0.5.0 has written the record.
    pub owner: Option<String>,
    /// The volume's PersistentVolumeClaim, as `NAMESPACE/NAME`.
    pub claim: Option<String>,
    /// Former targets, which are not drained until the current epoch is observed serving.
    pub previous_targets: Vec<NodeId>,
    pub replica_move: Option<ReplicaMove>,
    /// What the record gets once that many replicas are in sync.
    pub pending_redundancy: Option<Redundancy>,
    /// What the record gets once the nodes of all replicas have the capacity, and withhold the former size.
    pub pending_size_bytes: Option<u64>,
    /// The Unix time of its creation or of the latest comparison of all its replicas. Zero if it is unknown.
    pub verified_at_ms: u64,
    /// No replica has a block with the checksum of release 0.2.0. False if that is unknown.
    pub has_strong_checksums: bool,
    /// `VolumeRecord::allows_demotion` is set once the witnesses have saved this.
    pub is_demotion_pending: bool,
    /// Demotion has been allowed or disallowed. Otherwise it is allowed once all nodes support it.
    pub has_demotion_setting: bool,
    /// What it was created from, as the request named it.
    pub source: Option<voldrain_api::VolumeSource>,
    /// The volume was deleted, and remains only for its snapshots and clones.
    pub is_kept_for_snapshots: bool,
    /// What the latest comparison found.
    pub mismatched_block_count: u64,
    /// The membership version in which each stale member became stale.
    pub stale_since: Vec<(ReplicaId, MembershipVersion)>,
    /// The membership version in which each delta first became required.
    pub required_since: Vec<(ReplicaId, MembershipVersion)>,
    /// The membership version in which each member that is no longer required last stopped being so.
    pub required_until: Vec<(ReplicaId, MembershipVersion)>,
    /// Full replicas that have never been in sync.
    pub unfinished_replicas: Vec<ReplicaId>,
    /// The record is unconfirmed after a rollback, and its members do not suffice to confirm it.
    pub needs_all_nodes: bool,
    /// The revision of the record from which a recovery continued it, until a command relies on its existence.
    pub presumed_revision: Option<StoreRevision>,
    /// The current epoch, while the only member is incomplete and has acknowledged no write since its image was started.
    pub unused_epoch: Option<voldrain_types::Epoch>,
    /// The hosts whose detach its target may not have applied.
    pub detached_hosts: DetachedHosts,
    /// If a failover has started the current epoch: how long the volume had been unavailable by then.
    pub outage_before_epoch: Option<std::time::Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaMove {
    pub source: ReplicaId,
    pub destination: ReplicaId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Redundancy {
    pub replica_count: u8,
    pub min_copies: u8,
}

impl StoredVolume {
    pub fn new(record: VolumeRecord) -> Self {
        Self {
            record: Arc::new(record),
            owner: None,
            claim: None,
            previous_targets: Vec::new(),
            replica_move: None,
            pending_redundancy: None,
            pending_size_bytes: None,
            verified_at_ms: 0,
            has_strong_checksums: false,
            is_demotion_pending: false,
            has_demotion_setting: true,
            source: None,
            is_kept_for_snapshots: false,
            mismatched_block_count: 0,
            stale_since: Vec::new(),
            required_since: Vec::new(),
            required_until: Vec::new(),
            unfinished_replicas: Vec::new(),
            needs_all_nodes: false,
            presumed_revision: None,
            unused_epoch: None,
            detached_hosts: DetachedHosts::default(),
            outage_before_epoch: None,
        }
    }

    pub(crate) fn is_demotion_requested(&self) -> bool {
        self.record.allows_demotion || self.is_demotion_pending
    }

    pub(crate) fn get_demotion_setting(&self) -> Option<bool> {
        self.has_demotion_setting.then(|| self.is_demotion_requested())
    }

    /// Replaces the record, and updates the history with what changed.
    pub(crate) fn replace_record(&mut self, mut record: VolumeRecord) {
        record.deferrable_replica.take_if(|replica| {
            record.members.iter().all(|member| member.replica != *replica || member.role == Role::InSync)
        });
        self.unused_epoch = (self.unused_epoch)
            .filter(|_| !record.is_salvaging() && record.members == self.record.members)
            .map(|_| record.epoch);
        self.outage_before_epoch.take_if(|_| record.epoch != self.record.epoch);
        let previous_target = self.record.target_node;
        if record.target_node != previous_target && !self.previous_targets.contains(&previous_target) {
            self.previous_targets.push(previous_target);
        }
        let find_role = |replica| {
            record.members.iter().find(|member| member.replica == replica).map(|member| member.role)
        };
        self.stale_since.retain(|&(replica, _)| find_role(replica) == Some(Role::Stale));
        for member in record.members.iter().filter(|member| member.role == Role::Stale) {
            if self.stale_since.iter().all(|&(replica, _)| replica != member.replica) {
                self.stale_since.push((member.replica, record.membership_version));
            }
        }
        self.required_since.retain(|&(replica, _)| find_role(replica).is_some());
        self.required_until
            .retain(|&(replica, _)| find_role(replica).is_some_and(|role| !role.is_required()));
        // An adopted record may skip versions, so each bound is the one that claims less.
        for previous in &self.record.members {
            let replica = previous.replica;
            match (previous.role.is_required(), find_role(replica).map(Role::is_required)) {
                (true, Some(false)) => {
                    self.required_until.push((replica, self.record.membership_version.next()))
                }
                (false, Some(true)) if !previous.is_full() && previous.get_delta_start().is_none() => {
                    self.required_since.push((replica, record.membership_version));
                }
                _ => {}
            }
        }
        self.unfinished_replicas
            .retain(|&replica| find_role(replica).is_some_and(|role| role != Role::InSync));
        self.pending_size_bytes.take_if(|size_bytes| *size_bytes <= record.size_bytes);
        let full_count = record.count_full_members();
        self.record = Arc::new(record);
        // The destination may have replaced another member, which was lost meanwhile.
        if self.find_moving_members().is_none() || full_count <= self.get_desired_replica_count() {
            self.replica_move = None;
        }
    }

    /// Returns the source and the destination of the replica move.
    pub(crate) fn find_moving_members(&self) -> Option<[&voldrain_types::Member; 2]> {
        let find_member = |replica| self.record.members.iter().find(|member| member.replica == replica);
        let ReplicaMove { source, destination } = self.replica_move?;
        Some([find_member(source)?, find_member(destination)?])
    }

    /// Includes a pending value, which needs no further announcement to the witnesses.
    pub(crate) fn get_lowest_min_copies(&self) -> u8 {
        self.pending_redundancy.map_or(u8::MAX, |pending| pending.min_copies).min(self.record.min_copies)
    }

    /// Returns the number of full replicas to keep. A lower pending count applies only once the record has it.
    pub(crate) fn get_desired_replica_count(&self) -> usize {
        self.pending_redundancy
            .map_or(0, |pending| pending.replica_count)
            .max(self.record.replica_count)
            .into()
    }
}

/// The replicas of one volume that their nodes must delete. It outlives the volume's record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeletionRecord {
    pub volume: VolumeId,
    pub replicas: BTreeMap<ReplicaId, NodeId>,
    pub pending_fence: Option<DeletionFence>,
}

/// What a tombstone stands for. Identifiers are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum DeletedId {
    Node(NodeId),
    Host(HostId),
    Volume(VolumeId),
}

impl DeletedId {
    pub(crate) fn get_record_key(self) -> RecordKey {
        match self {
            Self::Node(id) => RecordKey::Node(id),
            Self::Host(id) => RecordKey::Host(id),
            Self::Volume(id) => RecordKey::Volume(id),
        }
    }
}

/// The version of a deletion. It overrides every record in its range of identifiers that is not newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tombstone {
    pub id: DeletedId,
    /// How many identifiers below `id` the range includes.
    pub preceding_count: u64,
    pub revision: StoreRevision,
}

impl Tombstone {
    pub fn new(id: DeletedId, revision: StoreRevision) -> Self {
        Self { id, preceding_count: 0, revision }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    Cluster(ClusterRecord),
    Node(Box<NodeRecord>),
    Host(HostRecord),
    Volume(StoredVolume),
    Rollout(RolloutRecord),
    Deletion(DeletionRecord),
    Tombstone(Tombstone),
}

/// The key's `Display` form is the key in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RecordKey {
    Cluster,
    Node(NodeId),
    Host(HostId),
    Volume(VolumeId),
    Rollout(u64),
    Deletion(VolumeId),
    Tombstone(DeletedId),
}

impl fmt::Display for RecordKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cluster => formatter.write_str("cluster"),
            Self::Node(id) => write!(formatter, "node/{id:010}"),
            Self::Host(id) => write!(formatter, "host/{id:010}"),
            Self::Volume(id) => write!(formatter, "volume/{id:020}"),
            Self::Deletion(id) => write!(formatter, "deletion/{id:020}"),
            Self::Rollout(id) => write!(formatter, "rollout/{id:010}"),
            Self::Tombstone(id) => write!(formatter, "tombstone/{}", id.get_record_key()),
        }
    }
}

impl Record {
    pub fn get_key(&self) -> RecordKey {
        match self {
            Self::Cluster(_) => RecordKey::Cluster,
            Self::Node(node) => RecordKey::Node(node.id),
            Self::Host(host) => RecordKey::Host(host.id),
            Self::Volume(volume) => RecordKey::Volume(volume.record.id),
            Self::Deletion(deletion) => RecordKey::Deletion(deletion.volume),
            Self::Rollout(rollout) => RecordKey::Rollout(rollout.id),
            Self::Tombstone(tombstone) => RecordKey::Tombstone(tombstone.id),
        }
    }
}
