//! Turns a node's inventory into store records. Release 0.2.0 saves none, so they are derived from the rest.

use voldrain_types::control::{HostEntry, HostSecret, Inventory};
use voldrain_types::{DiskKey, StoreRevision, VolumeRecord};

use super::authentication::are_tags_optional;
use crate::state::ClusterState;
use crate::{HostRecord, NodeRecord, Record, RecordKey, StoredVolume};

/// Returns the records in the order of their keys, which puts each after those that it refers to.
pub(super) fn list_reported_records(cluster: &ClusterState, inventory: &Inventory) -> Vec<Record> {
    let mut records = Vec::from_iter(inventory.records.values().filter_map(|bytes| {
        let result = Record::decode_known(bytes);
        result.inspect_err(|error| tracing::warn!(%error, "ignoring a record that a node saved")).ok()?
    }));
    records.extend(inventory.peers.values().map(|peer| Record::Node(NodeRecord::from_peer(peer).into())));
    records
        .extend(inventory.hosts.values().map(|entry| Record::Host(convert_host(cluster, inventory, entry))));
    let is_saved = |key: RecordKey| inventory.records.contains_key(&key.get_saved_key());
    // A host that a holder lacks was deleted. Release 0.2.0 left no tombstone, and its secret must admit nobody.
    let is_absence_trusted = inventory.is_record_holder() && are_tags_optional(cluster);
    let hosts = is_absence_trusted.then(|| cluster.hosts.values().map(|host| &host.record));
    let revoked_secrets = (hosts.into_iter().flatten())
        .filter(|host| host.secret.is_some() && !host.is_secret_lost && !is_saved(RecordKey::Host(host.id)))
        .filter(|host| host.get_latest_revision() < inventory.revision)
        .map(|host| (host.id, host.secret_revision.next()));
    // A node that has restarted knows only that the secret has changed.
    let lost_secrets = inventory.secret_revisions.clone().into_iter().chain(revoked_secrets);
    records.extend(lost_secrets.filter_map(|(id, revision)| {
        let mut host = cluster.hosts.get(&id)?.record.clone();
        host.set_secret(Some(HostSecret::create_lost().into()), revision);
        Some(Record::Host(host))
    }));
    let unsaved = inventory.volumes.values().filter(|record| !is_saved(RecordKey::Volume(record.id)));
    records.extend(unsaved.map(|record| Record::Volume(convert_volume(cluster, record))));
    records.sort_by_key(Record::get_key);
    records
}

/// Only a process that has kept running has `entry`, and with it the secret.
fn convert_host(cluster: &ClusterState, inventory: &Inventory, entry: &HostEntry) -> HostRecord {
    let mut host = HostRecord::from_entry(entry);
    // Release 0.1.0 gave a secret no revision. It was current at that of the inventory.
    if entry.secret_revision == StoreRevision::default()
        && are_tags_optional(cluster)
        && cluster.hosts.get(&entry.id).is_some_and(|known| known.record.secret != entry.secret)
    {
        host.set_secret(entry.secret.clone(), inventory.revision);
    }
    host
}

/// Keeps what the store knows of the fields that the node has dropped.
fn convert_volume(cluster: &ClusterState, reported: &VolumeRecord) -> StoredVolume {
    let Some(known) = cluster.volumes.get(&reported.id) else { return StoredVolume::new(reported.clone()) };
    let (mut record, mut stored) = (known.get_record().clone(), known.stored.clone());
    if get_version(&record) == get_version(reported) {
        // The store may have lacked the nodes and hosts that these refer to.
        (record.members, record.attachments) = (reported.members.clone(), reported.attachments.clone());
        record.target_node = reported.target_node;
    } else {
        let VolumeRecord { rate_limits, history_epoch, .. } = record;
        record = VolumeRecord { rate_limits, history_epoch, ..reported.clone() };
    }
    copy_member_disks(&mut record, known.get_record());
    stored.replace_record(record);
    stored
}

/// Orders the records of one volume. A node's removal changes an unconfirmed record, and not its revision.
pub(super) fn get_version(record: &VolumeRecord) -> impl Ord + use<> {
    (record.revision, record.epoch, record.membership_version)
}

/// Gives `record` the disks that release 0.2.0 has dropped from it. A replica never changes its disk, so `source` may
/// have any version.
pub(super) fn copy_member_disks(record: &mut VolumeRecord, source: &VolumeRecord) {
    for member in record.members.iter_mut().filter(|member| member.disk == DiskKey::DataDirectory) {
        let known = source.members.iter().find(|other| other.replica == member.replica);
        member.disk = known.map_or(member.disk, |known| known.disk);
    }
}
