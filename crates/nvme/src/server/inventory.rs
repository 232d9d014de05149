//! The hosts, namespaces and path states of this node, and the notices that their changes raise.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashSet;
use voldrain_types::control::{HostEntry, Update, push_detached_nsid};
use voldrain_types::{Attachment, HostId, HostStatus, PathState, Timestamp, VolumeId, VolumeRecord};

use super::association::Association;
use super::initiators::Initiators;
use super::{ChangeCount, ConnectionKey, MAX_NAMESPACE_COUNT, MAX_NSID, NvmeServer, Output};
use crate::auth::Secret;
use crate::codec::{AnaState, Command, Notice};

const MAX_CHANGED_NAMESPACE_COUNT: usize = 1024;

pub(super) struct Host {
    pub entry: HostEntry,
    /// The secrets that authenticate the host.
    pub secrets: Vec<Secret>,
    /// False once the host has no path here. Its association stays, since only a connected host
    /// can learn that its last namespace is gone.
    pub is_assigned: bool,
    pub is_connected: bool,
    pub namespaces: BTreeMap<u32, VolumeId>,
    /// The detaches that this node has applied itself. `entry` lacks those of earlier leaders, and that of the last volume here.
    pub detached_nsids: Vec<u32>,
    pub association: Option<ConnectionKey>,
    /// The associations that the host has ended right after it identified the controller.
    pub rejection_count: u32,
    pub initiators: Initiators,
    pub reported_status: HostStatus,
    pub discovery_generation: u64,
    /// Submitted and unanswered writes of associations that have ended.
    pub abandoned_write_count: usize,
    pub waiting_connects: Vec<(ConnectionKey, Command, Vec<u8>)>,
}

/// The record and the path state come from different threads, so either may arrive first.
#[derive(Default)]
pub(super) struct Volume {
    /// Set while this node holds a full replica.
    pub record: Option<Arc<VolumeRecord>>,
    pub path_state: PathState,
    pub changed_at: ChangeCount,
    /// A command exceeded `HOLD_TIMEOUT` in the current, non-optimized state.
    pub is_stalled: bool,
    /// When the present size arrived, while `VolumeRecord::is_size_withheld`.
    pub size_withheld_since: Option<Timestamp>,
}

impl Volume {
    pub fn is_optimized(&self) -> bool {
        self.get_ana_state() == AnaState::Optimized
    }

    pub fn get_ana_state(&self) -> AnaState {
        match self.path_state {
            PathState::Optimized { .. } => AnaState::Optimized,
            PathState::NonOptimized if !self.is_stalled => AnaState::NonOptimized,
            _ => AnaState::Inaccessible,
        }
    }
}

fn get_attachments(record: &Option<Arc<VolumeRecord>>) -> &[Attachment] {
    record.as_ref().map_or(&[], |record| &record.attachments)
}

impl NvmeServer {
    /// Applies the node's complete state: whatever `update` does not list is removed.
    pub fn handle_snapshot(&mut self, now: Timestamp, update: &Update) {
        let peers: FxHashSet<_> = update.peers.iter().map(|peer| peer.id).collect();
        let hosts: FxHashSet<_> = update.hosts.iter().map(|host| host.id).collect();
        let volumes: FxHashSet<_> =
            update.assignments.iter().map(|assignment| assignment.record.id).collect();
        let removals = Update {
            removed_peers: self.peers.keys().filter(|id| !peers.contains(id)).copied().collect(),
            removed_hosts: self.hosts.keys().filter(|id| !hosts.contains(id)).copied().collect(),
            removed_volumes: self.volumes.keys().filter(|id| !volumes.contains(id)).copied().collect(),
            deleted_volumes: update.deleted_volumes.clone(),
            ..Update::default()
        };
        self.lease = None;
        self.handle_update(now, &removals);
        self.handle_update(now, update);
        let hosts = self.hosts.values().filter(|host| !host.reported_status.is_empty());
        let statuses = hosts.map(|host| host.initiators.add_ages(now, host.reported_status.clone()));
        self.outputs.extend(statuses.map(Output::HostStatus));
        self.has_snapshot = true;
    }

    pub fn handle_update(&mut self, now: Timestamp, update: &Update) {
        self.update_peers(update);
        for entry in &update.hosts {
            self.update_host(now, entry);
        }
        let mut notified_hosts = BTreeSet::new();
        for assignment in &update.assignments {
            let record = &assignment.record;
            notified_hosts.extend(record.attachments.iter().map(|attachment| attachment.host));
            self.record_detaches(record.id, &record.attachments);
            let has_path = record.find_member(self.node).is_some_and(|member| member.is_full());
            self.update_record(now, record.id, has_path.then(|| record.clone()));
        }
        for host_id in notified_hosts {
            if self.find_working_association(host_id).is_some() {
                self.report_host_status(host_id);
            }
        }
        for volume in &update.deleted_volumes {
            self.record_detaches(*volume, &[]);
        }
        for volume in &update.removed_volumes {
            self.update_record(now, *volume, None);
        }
        for host_id in &update.removed_hosts {
            if let Some(host) = self.hosts.get_mut(host_id) {
                host.is_assigned = false;
                self.notify_discovery_change(*host_id);
                self.report_host_connection(*host_id);
                self.advance_admission(now, *host_id);
                self.remove_host_if_unused(*host_id);
            }
        }
    }

    /// Sets what this node reports for `volume_id`. The initial state is `Inaccessible`.
    pub fn handle_path_state(&mut self, now: Timestamp, volume_id: VolumeId, path_state: PathState) {
        let volume = self.volumes.entry(volume_id).or_default();
        if volume.path_state != path_state {
            volume.path_state = path_state;
            volume.changed_at = self.change_count.increment();
            volume.is_stalled = false;
            if path_state == PathState::NonOptimized {
                self.preparing_volumes.insert(volume_id);
            } else {
                self.preparing_volumes.remove(&volume_id);
            }
            self.notify_ana_change(now, volume_id);
            self.report_prepared_volume(volume_id);
        }
        self.remove_volume_if_unused(volume_id);
    }

    /// Whether the volume is non-optimized, and every attached host that is connected to this
    /// instance has identified its namespace and read that state.
    pub fn is_volume_prepared(&self, volume_id: VolumeId) -> bool {
        let Some(volume) = self.volumes.get(&volume_id) else { return false };
        let has_read_state = |attachment: &Attachment| {
            self.find_working_association(attachment.host).is_none_or(|association| {
                let identified_at = association.identified_namespaces.get(&attachment.nsid);
                identified_at.is_some_and(|time| association.ana_log_read_at >= volume.changed_at.max(*time))
                    && !association.scans.grown_namespaces.contains(&attachment.nsid)
            })
        };
        volume.path_state == PathState::NonOptimized
            && volume.record.as_ref().is_some_and(|record| record.attachments.iter().all(has_read_state))
    }

    /// Whether `host` is connected and has identified the namespace `nsid` on that association.
    pub fn has_identified_namespace(&self, host: HostId, nsid: u32) -> bool {
        self.find_working_association(host)
            .is_some_and(|current| current.identified_namespaces.contains_key(&nsid))
    }

    pub fn has_usable_path(&self) -> bool {
        self.volumes.values().any(|volume| volume.get_ana_state() != AnaState::Inaccessible)
    }

    /// Whether hosts may be sending I/O commands to this node. A host uses a path until it reads that it is inaccessible.
    pub fn may_receive_io(&self) -> bool {
        self.volumes.values().any(|volume| {
            let mut associations = get_attachments(&volume.record)
                .iter()
                .filter_map(|attachment| self.find_working_association(attachment.host));
            volume.get_ana_state() != AnaState::Inaccessible
                || associations.any(|association| association.ana_log_read_at < volume.changed_at)
        })
    }

    /// Returns the hosts whose last `HostConnection` output was `true`.
    pub fn iter_connected_hosts(&self) -> impl Iterator<Item = HostId> {
        self.hosts.values().filter(|host| host.is_connected).map(|host| host.entry.id)
    }

    pub(super) fn find_working_association(&self, host: HostId) -> Option<&Association> {
        self.associations.get(&self.hosts.get(&host).filter(|host| host.is_connected)?.association?)
    }

    /// Returns the volume and its record for a namespace of `host`.
    pub(super) fn find_namespace(&self, host: HostId, nsid: u32) -> Option<(&Volume, &VolumeRecord)> {
        let volume = self.volumes.get(self.hosts.get(&host)?.namespaces.get(&nsid)?)?;
        Some((volume, volume.record.as_ref()?))
    }

    pub(super) fn report_prepared_volumes(&mut self) {
        for volume_id in self.preparing_volumes.iter().copied().collect::<Vec<_>>() {
            self.report_prepared_volume(volume_id);
        }
    }

    fn report_prepared_volume(&mut self, volume_id: VolumeId) {
        if self.is_volume_prepared(volume_id) && self.preparing_volumes.remove(&volume_id) {
            self.outputs.push_back(Output::VolumePrepared(volume_id));
        }
    }

    /// Tells the volume's hosts of its ANA state, and reconsiders the commands that they have held.
    pub(super) fn notify_ana_change(&mut self, now: Timestamp, volume_id: VolumeId) {
        let Some(volume) = self.volumes.get(&volume_id) else { return };
        let optimized_at = volume.is_optimized().then_some(volume.changed_at);
        for attachment in get_attachments(&volume.record.clone()) {
            let Some(key) = self.hosts.get(&attachment.host).and_then(|host| host.association) else {
                continue;
            };
            if let Some((association, optimized_at)) = self.associations.get_mut(&key).zip(optimized_at) {
                association.required_confirmation = association.required_confirmation.max(optimized_at);
            }
            self.announce_if_reportable(now, key, attachment.host, attachment.nsid);
            self.raise_notice(key, Notice::AnaChanged);
            self.readmit_held_commands(now, key);
        }
    }

    fn update_peers(&mut self, update: &Update) {
        let mut changed_nodes = FxHashSet::default();
        for peer in &update.peers {
            if self.peers.insert(peer.id, peer.nvme_endpoint.clone()).as_ref() != Some(&peer.nvme_endpoint) {
                changed_nodes.insert(peer.id);
            }
        }
        changed_nodes.extend(update.removed_peers.iter().filter(|node| self.peers.remove(node).is_some()));
        if changed_nodes.is_empty() {
            return;
        }
        let is_affected =
            |host: &&Host| host.entry.path_nodes.iter().any(|node| changed_nodes.contains(node));
        for host_id in self.hosts.values().filter(is_affected).map(|host| host.entry.id).collect::<Vec<_>>() {
            self.notify_discovery_change(host_id);
        }
    }

    fn update_host(&mut self, now: Timestamp, entry: &HostEntry) {
        // The NQN was deleted and created again, and the former host's association remained.
        if let Some(former_id) =
            self.host_ids.insert(entry.host_nqn.clone(), entry.id).filter(|id| *id != entry.id)
            && let Some(key) = self.hosts.get(&former_id).and_then(|host| host.association)
        {
            self.end_association(now, key);
        }
        let host = self.hosts.entry(entry.id).or_insert_with(|| Host {
            entry: entry.clone(),
            secrets: Vec::new(),
            is_assigned: false,
            is_connected: false,
            namespaces: BTreeMap::new(),
            detached_nsids: Vec::new(),
            association: None,
            rejection_count: 0,
            initiators: Initiators::new(now, entry),
            reported_status: HostStatus { host: entry.id, ..HostStatus::default() },
            discovery_generation: 0,
            abandoned_write_count: 0,
            waiting_connects: Vec::new(),
        });
        let has_changed = !host.is_assigned || host.entry != *entry;
        let HostEntry {
            admission,
            probe_number,
            is_initiator_ambiguous,
            is_path_evicted,
            detached_nsids,
            ..
        } = entry.clone();
        let has_new_log = !host.is_assigned
            || *entry
                != HostEntry {
                    admission,
                    probe_number,
                    is_initiator_ambiguous,
                    is_path_evicted,
                    detached_nsids,
                    ..host.entry.clone()
                };
        host.initiators.handle_entry(now, &host.entry, entry);
        host.entry = entry.clone();
        host.secrets = parse_secrets(entry);
        host.is_assigned = true;
        if has_changed {
            self.end_association_if_revoked(now, entry.id);
            if has_new_log {
                self.notify_discovery_change(entry.id);
            }
            self.report_host_connection(entry.id);
            self.advance_admission(now, entry.id);
        }
    }

    fn notify_discovery_change(&mut self, host_id: HostId) {
        let Some(host) = self.hosts.get_mut(&host_id) else { return };
        host.discovery_generation = self.change_count.increment().0;
        for key in self.discovery_associations.get(&host.entry.host_nqn).cloned().unwrap_or_default() {
            self.raise_notice(key, Notice::DiscoveryChanged);
        }
    }

    pub(super) fn remove_host_if_unused(&mut self, host_id: HostId) {
        if let Some(host) = self.hosts.get(&host_id)
            && !host.is_assigned
            && host.association.is_none()
            && host.abandoned_write_count == 0
            && host.reported_status.is_empty()
        {
            if self.host_ids.get(&host.entry.host_nqn) == Some(&host_id) {
                self.host_ids.remove(&host.entry.host_nqn);
            }
            self.hosts.remove(&host_id);
        }
    }

    fn remove_volume_if_unused(&mut self, volume_id: VolumeId) {
        let is_unused =
            |volume: &Volume| volume.record.is_none() && volume.path_state == PathState::Inaccessible;
        if self.volumes.get(&volume_id).is_some_and(is_unused) {
            self.volumes.remove(&volume_id);
        }
    }

    /// Records the attachments that a volume had here and that are not among its `attachments`.
    fn record_detaches(&mut self, volume_id: VolumeId, attachments: &[Attachment]) {
        let Some(volume) = self.volumes.get(&volume_id) else { return };
        for detached in get_attachments(&volume.record).iter().filter(|old| !attachments.contains(old)) {
            if let Some(host) = self.hosts.get_mut(&detached.host) {
                push_detached_nsid(&mut host.detached_nsids, detached.nsid);
            }
        }
    }

    fn update_record(&mut self, now: Timestamp, volume_id: VolumeId, record: Option<Arc<VolumeRecord>>) {
        let volume = self.volumes.entry(volume_id).or_default();
        let old_record = std::mem::replace(&mut volume.record, record.clone());
        let is_resized = old_record
            .as_ref()
            .zip(record.as_ref())
            .is_some_and(|(old, new)| old.size_bytes != new.size_bytes);
        let withheld_since = volume.size_withheld_since.filter(|_| !is_resized).unwrap_or(now);
        volume.size_withheld_since =
            record.as_ref().is_some_and(|record| record.is_size_withheld).then_some(withheld_since);
        for attachment in get_attachments(&old_record) {
            if !get_attachments(&record).contains(attachment) {
                self.remove_namespace(now, volume_id, *attachment);
            }
        }
        let mut has_new_namespace = false;
        for &Attachment { host: host_id, nsid } in get_attachments(&record) {
            let Some(host) = self.hosts.get_mut(&host_id) else { continue };
            let is_new = host.namespaces.get(&nsid) != Some(&volume_id);
            if is_new && (!(1..=MAX_NSID).contains(&nsid) || host.namespaces.len() >= MAX_NAMESPACE_COUNT) {
                tracing::error!(
                    host_nqn = host.entry.host_nqn,
                    nsid,
                    MAX_NSID,
                    MAX_NAMESPACE_COUNT,
                    "namespace not exposed"
                );
            } else if is_new {
                let replaced_volume = host.namespaces.insert(nsid, volume_id);
                has_new_namespace = true;
                if let Some(key) = host.association.filter(|_| replaced_volume.is_some()) {
                    self.forget_namespace(key, nsid);
                }
                self.notify_namespace_change(host_id, nsid);
            } else if is_resized {
                self.announce_growth(now, host_id, nsid);
            } else if let Some(key) = host.association {
                self.associations.entry(key).and_modify(|current| current.scans.restart_rescans(now, nsid));
                self.announce_if_reportable(now, key, host_id, nsid);
            }
        }
        if has_new_namespace {
            self.notify_ana_change(now, volume_id);
        }
        self.report_prepared_volume(volume_id);
        self.remove_volume_if_unused(volume_id);
    }

    fn remove_namespace(
        &mut self,
        now: Timestamp,
        volume_id: VolumeId,
        Attachment { host: host_id, nsid }: Attachment,
    ) {
        let Some(host) =
            self.hosts.get_mut(&host_id).filter(|host| host.namespaces.get(&nsid) == Some(&volume_id))
        else {
            return;
        };
        host.namespaces.remove(&nsid);
        if let Some(key) = host.association {
            self.forget_namespace(key, nsid);
            self.notify_namespace_change(host_id, nsid);
            self.readmit_held_commands(now, key);
        }
    }

    fn forget_namespace(&mut self, key: ConnectionKey, nsid: u32) {
        if let Some(association) = self.associations.get_mut(&key) {
            association.identified_namespaces.remove(&nsid);
            association.scans.forget_namespace(nsid);
        }
    }

    pub(super) fn notify_namespace_change(&mut self, host_id: HostId, nsid: u32) {
        let Some(host) = self.hosts.get(&host_id) else { return };
        let Some((key, association)) =
            host.association.and_then(|key| Some((key, self.associations.get_mut(&key)?)))
        else {
            return;
        };
        if association.changed_namespaces.len() <= MAX_CHANGED_NAMESPACE_COUNT {
            association.changed_namespaces.push(nsid);
        }
        self.raise_notice(key, Notice::NamespacesChanged);
    }
}

/// Returns the secrets that `entry` accepts. A malformed one is left out, so it admits nobody.
fn parse_secrets(entry: &HostEntry) -> Vec<Secret> {
    let parse_secret = |text: &str| {
        Secret::parse(text)
            .inspect_err(
                |error| tracing::error!(host_nqn = entry.host_nqn, %error, "the host cannot authenticate"),
            )
            .ok()
    };
    let texts =
        entry.secret.iter().flat_map(|secrets| std::iter::once(&secrets.current).chain(&secrets.previous));
    texts.filter_map(|secret| parse_secret(&secret.0)).collect()
}
