//! Decides which volumes the leader may change, and when an unconfirmed one may continue.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use voldrain_types::control::{Inventory, Peer, Update};
use voldrain_types::{Member, NodeId, ReplicaId, Role, Timestamp, VolumeId};

use super::StoreHistory;
use crate::RecordKey;
use crate::volume::Volume;

/// Exceeds the nodes' longest delay between connection attempts.
pub(super) const CONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds a wait during which further nodes keep connecting.
const MAX_WAIT_DURATION: Duration = Duration::from_secs(5);

/// Waits for the nodes that are running, without knowing which they are.
#[derive(Default)]
pub(super) struct ConnectionWait {
    names: BTreeSet<String>,
    /// Those of `names` that have restarted, and get no snapshot while a running node may be unheard.
    pub restarted_names: BTreeSet<String>,
    /// When the first node connected, and when the latest did.
    connection_times: Option<(Timestamp, Timestamp)>,
}

impl ConnectionWait {
    pub fn record_node(&mut self, name: &str, now: Timestamp) {
        if self.names.insert(name.to_owned()) {
            self.connection_times = Some((self.connection_times.map_or(now, |(first, _)| first), now));
        }
    }

    pub fn has_node(&self, name: &str) -> bool {
        self.names.contains(name)
    }

    pub fn has_expired(&self, now: Timestamp) -> bool {
        (self.connection_times).is_some_and(|(first, latest)| {
            now >= (latest + CONNECTION_TIMEOUT).min(first + MAX_WAIT_DURATION)
        })
    }
}

#[derive(Default)]
pub(super) struct Reports {
    /// By node name, without their peers.
    pub inventories: BTreeMap<String, Inventory>,
    /// The peers of lost histories, merged because each inventory lists the whole fleet.
    pub peers: BTreeMap<NodeId, Peer>,
}

impl Reports {
    pub fn add_inventory(&mut self, name: &str, inventory: &Inventory, is_from_lost_history: bool) {
        for peer in inventory.peers.values().filter(|_| is_from_lost_history) {
            if self.peers.get(&peer.id).is_none_or(|known| peer.disks.is_newer_than(&known.disks)) {
                self.peers.insert(peer.id, peer.clone());
            }
        }
        let (hosts, volumes) = (inventory.hosts.clone(), inventory.volumes.clone());
        self.inventories
            .insert(name.to_owned(), Inventory { peers: BTreeMap::new(), hosts, volumes, ..*inventory });
    }
}

pub(super) enum Phase {
    /// After an election: a volume with a silent member is left alone, because that member may be about
    /// to prove a rollback. A node that has restarted stays silent meanwhile: if its disk was rolled back
    /// with the store, any other node may hold the proof.
    Listening(ConnectionWait),
    /// The same, until the restarted nodes have reported their replicas, whose fences are evidence too.
    Admitting {
        deadline: Timestamp,
    },
    /// After a detection: every node is refused, and its inventory is kept. Adopting them
    /// together keeps a superseded disk or an old host secret from being used even briefly.
    Collecting(ConnectionWait, Reports),
    Running,
}

pub(crate) struct RollbackGuard {
    pub(super) phase: Phase,
    /// Set if this leader has started a recovery.
    pub(super) evidence: Option<String>,
    pub(super) unconfirmed_volumes: BTreeSet<VolumeId>,
    /// For each node that has sent this leader its inventory, the replicas whose records it has saved.
    pub(super) recorded_replicas: FxHashMap<NodeId, FxHashSet<ReplicaId>>,
    /// Records that were adopted or confirmed, and are not committed. A snapshot without them would erase
    /// the node's own copy.
    pub(super) uncommitted_keys: BTreeSet<RecordKey>,
}

impl RollbackGuard {
    pub fn new() -> Self {
        Self {
            phase: Phase::Running,
            evidence: None,
            unconfirmed_volumes: BTreeSet::new(),
            recorded_replicas: FxHashMap::default(),
            uncommitted_keys: BTreeSet::new(),
        }
    }

    /// Whether the volume's record may be older than one on which its members have acted.
    pub fn is_unconfirmed(&self, volume: VolumeId) -> bool {
        self.unconfirmed_volumes.contains(&volume)
    }

    /// Whether any record may be outdated, including those of nodes, hosts and unknown volumes.
    pub fn is_collecting(&self) -> bool {
        matches!(self.phase, Phase::Collecting(..))
    }

    pub fn is_listening(&self) -> bool {
        matches!(self.phase, Phase::Listening(_) | Phase::Admitting { .. })
    }

    pub fn is_snapshot_delayed(&self, node_name: &str) -> bool {
        matches!(&self.phase, Phase::Listening(wait) if wait.restarted_names.contains(node_name))
    }

    pub fn may_send_snapshots(&self) -> bool {
        self.uncommitted_keys.is_empty()
    }

    /// Call it after each commit.
    pub fn forget_committed_keys(&mut self, is_pending: impl Fn(RecordKey) -> bool) {
        self.uncommitted_keys.retain(|key| is_pending(*key));
    }

    pub fn index_volume(&mut self, volume: &Volume, history: &StoreHistory) {
        let record = volume.get_record();
        if history.is_before_recovery(record.revision) {
            self.unconfirmed_volumes.insert(record.id);
        }
    }

    pub fn forget_volume(&mut self, volume: VolumeId) {
        self.unconfirmed_volumes.remove(&volume);
    }

    /// Replaces what is known of the records on the disk of `node`.
    pub fn record_inventory(&mut self, node: NodeId, inventory: Option<&Inventory>) {
        let inventory = inventory.filter(|inventory| inventory.node == node && !inventory.is_outdated);
        let records = inventory.into_iter().flat_map(|inventory| inventory.volumes.values());
        let replicas = records.filter_map(|record| Some(record.find_member(node)?.replica));
        self.recorded_replicas.insert(node, replicas.collect());
    }

    fn has_record(&self, member: &Member) -> bool {
        self.recorded_replicas.get(&member.node).is_some_and(|replicas| replicas.contains(&member.replica))
    }

    /// Keeps unconfirmed records from a node that has no record of its replica. It may have deleted the
    /// replica in the lost history. Given the record, it would confirm it to the next leader, and its empty
    /// replica would let a replaced target serve again.
    pub fn withhold_assignments(&self, node: Option<NodeId>, update: &mut Update, history: &StoreHistory) {
        update.assignments.retain(|assignment| {
            !history.is_before_recovery(assignment.record.revision)
                || (assignment.record.members.iter())
                    .any(|member| Some(member.node) == node && self.has_record(member))
        });
    }

    /// Whether `member` has shown that it acted on no newer record than the volume's.
    ///
    /// Only a process that has kept running can, because a disk may have been rolled back too. A replica that
    /// has restarted is fenced beyond the epoch of every unconfirmed record, so it confirms none to any leader.
    pub(super) fn has_confirmed(&self, volume: &Volume, member: &Member) -> bool {
        let record = volume.get_record();
        let must_have_log = member.role.is_required() && record.is_initialized;
        self.has_record(member)
            && volume.find_replica_status(member).is_some_and(|status| {
                status.fenced_epoch <= record.epoch
                    && !(status.is_failed() || must_have_log && status.is_empty())
            })
    }

    /// Returns the members of an unconfirmed volume that may know a newer record, and have not denied it.
    ///
    /// The first target to act on a newer record knows it. That target was one of these:
    /// - This record's target, or a required member.
    /// - A syncing member, whose promotion no other member need have heard of.
    /// - A stale full member, which `recover volume` can choose while all others are unreachable.
    pub(super) fn iter_missing_members<'a>(&'a self, volume: &'a Volume) -> impl Iterator<Item = &'a Member> {
        let record = volume.get_record();
        record.members.iter().filter(move |member| {
            let is_needed = member.role != Role::Stale || member.is_full() || record.is_compared(member);
            is_needed && !self.has_confirmed(volume, member)
        })
    }
}
