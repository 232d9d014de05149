//! Converts the records of format 1 to current records. Each field that format 1 lacks gets its value here.

use std::sync::Arc;

use voldrain_api::{self as api, RolloutState};
use voldrain_reconciler::*;
use voldrain_types::StoreRevision;
use voldrain_types::control::{Endpoint, HostSecret};
use voldrain_types::version_1::VolumeRecord;

use super::version_1 as v1;
use crate::store::events::encode_events;
use crate::store::{Records, StoreError};

pub fn convert_records(old_records: Records) -> Result<Records, StoreError> {
    let cluster_key = RecordKey::Cluster.to_string();
    let cluster = match old_records.get(&cluster_key).and_then(|value| v1::decode_record(value)) {
        Some(v1::Record::Cluster(cluster)) => cluster,
        None if old_records.is_empty() => return Ok(old_records),
        _ => return Err(StoreError::new_corrupt_key(&format!("records/{cluster_key}"))),
    };
    let mut records = Records::new();
    for (key, value) in old_records {
        let value = if key.starts_with(v1::EVENT_PREFIX) {
            let events = serde_json::from_slice::<Vec<v1::Event>>(&value).ok();
            events.map(|events| {
                encode_events(events.into_iter().map(|event| convert_event(event).into()).collect())
            })
        } else {
            // Format 1 has no checksums, so this comparison is the only check of a record's identifier.
            (v1::decode_record(&value).map(|record| convert_record(record, &cluster)))
                .filter(|record| record.get_key().to_string() == key)
                .map(|record| record.encode().into())
        };
        let value = value.ok_or_else(|| StoreError::new_corrupt_key(&format!("records/{key}")))?;
        records.insert(key, value);
    }
    Ok(records)
}

fn convert_record(record: v1::Record, cluster: &v1::ClusterRecord) -> Record {
    match record {
        v1::Record::Cluster(cluster) => Record::Cluster(convert_cluster(cluster)),
        v1::Record::Node(node) => Record::Node(Box::new(convert_node(node))),
        v1::Record::Host(host) => Record::Host(convert_host(host)),
        v1::Record::Volume(volume) => Record::Volume(convert_volume(volume, cluster)),
        v1::Record::Rollout(rollout) => Record::Rollout(convert_rollout(rollout)),
    }
}

fn convert_event(event: v1::Event) -> api::Event {
    let v1::Event { sequence, time_ms, kind, actor, node, volume, message } = event;
    api::Event { sequence, time_ms, kind, actor, node, volume, message, epoch: None, pause_us: None }
}

/// Format 1 derived the end of `preserved_replicas` from the revision at which its recovery continued.
fn get_recovery_revision(recovery: &v1::StoreRecovery) -> StoreRevision {
    StoreRevision(recovery.preserved_replicas.end().0 >> 16).max(recovery.backup_revision.next())
}

fn convert_history(cluster: &v1::ClusterRecord) -> StoreHistory {
    let Some(recovery) = &cluster.recovery else { return StoreHistory::default() };
    let (first, first_revision) = (recovery.backup_revision.next(), get_recovery_revision(recovery));
    // A store that is only marked has skipped nothing yet.
    let has_started = first < first_revision;
    let range = SkippedRange { first, last: StoreRevision(first_revision.0 - 1), may_diverge: false };
    // Format 1 did not keep the backup's last identifiers.
    let (last_node, last_host) = Default::default();
    StoreHistory {
        is_restored: !recovery.is_complete,
        origin: None,
        is_suspected: false,
        settled_revision: Default::default(),
        skipped_ranges: Vec::from_iter(has_started.then_some(range)),
        cold_start: None,
        witnesses: None,
        record_tag_key: Default::default(),
        recovery: has_started.then_some(StoreRecovery {
            has_unreported_nodes: true,
            first_revision,
            last_node,
            last_host,
            is_proven: true,
            has_abandoned_node: false,
            trusts_nodes: true,
        }),
    }
}

/// Returns a revision at which `record` was current, and whether it is quarantined. A quarantined record
/// predates the recovery, so it becomes an unconfirmed one that waits for all nodes.
fn find_volume_revision(record: &VolumeRecord, cluster: &v1::ClusterRecord) -> (StoreRevision, bool) {
    match &cluster.recovery {
        Some(recovery) if !recovery.is_complete => (recovery.backup_revision, true),
        Some(recovery) if record.is_quarantined() => {
            (StoreRevision(get_recovery_revision(recovery).0 - 1), true)
        }
        _ => (cluster.revision, false),
    }
}

fn convert_cluster(cluster: v1::ClusterRecord) -> ClusterRecord {
    let history = convert_history(&cluster);
    ClusterRecord {
        common_feature_level: 0,
        required_feature_level: 0,
        has_had_snapshots: false,
        is_background_paused: false,
        quotas: Default::default(),
        revocations: Default::default(),
        settings_revision: Default::default(),
        is_balancing_replicas: false,
        unbalanced_nodes: Vec::new(),
        id: cluster.id,
        revision: cluster.revision,
        last_node: cluster.last_node,
        last_host: cluster.last_host,
        last_volume: cluster.last_volume,
        last_replica: cluster.last_replica,
        last_rollout: cluster.last_rollout,
        history,
    }
}

fn convert_node(node: v1::NodeRecord) -> NodeRecord {
    let convert_endpoint = |(address, port)| Endpoint { address, port };
    NodeRecord {
        evacuating_disks: Default::default(),
        store_positions: Vec::new(),
        missed_store_positions: Vec::new(),
        id: node.id,
        name: node.name,
        run: node.run,
        failure_domain: node.failure_domain,
        upgrade_group: None,
        capacity_bytes: node.capacity_bytes,
        shard_count: node.shard_count,
        replication_endpoint: convert_endpoint(node.replication_endpoint),
        nvme_endpoint: convert_endpoint(node.nvme_endpoint),
        software_version: node.software_version,
        kernel_release: String::new(),
        feature_level: 0,
        min_lease_revision: Default::default(),
        identity_key_hash: None,
        label_revisions: Default::default(),
        label_floor: Default::default(),
        evacuation_revision: Default::default(),
        revision: Default::default(),
        cordon_labels: node.cordon_labels,
        // Format 1 does not say which label asked for the retirement, so the owner of each may rely on it.
        drain_labels: (node.drain_labels.into_iter())
            .map(|name| (name, DrainLabel { is_retiring: node.is_retire_requested }))
            .collect(),
        label_details: Default::default(),
        is_shutdown_requested: node.is_shutdown_requested,
        has_previous_run_crashed: false,
        is_evacuating: node.is_evacuating,
        disks: Default::default(),
        has_unverified_disk: false,
        has_ephemeral_disks: false,
    }
}

fn convert_host(host: v1::HostRecord) -> HostRecord {
    HostRecord {
        secret_revision: Default::default(),
        is_secret_lost: false,
        revision: Default::default(),
        id: host.id,
        host_nqn: host.host_nqn,
        subsystem_nqn: host.subsystem_nqn,
        secret: host.secret.map(|text| HostSecret(text).into()),
        last_nsid: host.last_nsid,
        initiator: None,
        fenced_initiators: Vec::new(),
        evicted_nodes: Default::default(),
        has_evicted_agent: false,
        has_ended_eviction: false,
        is_contested: false,
    }
}

fn convert_volume(volume: v1::StoredVolume, cluster: &v1::ClusterRecord) -> StoredVolume {
    let record = volume.record;
    let (revision, needs_all_nodes) = find_volume_revision(&record, cluster);
    StoredVolume {
        replica_move: None,
        pending_redundancy: None,
        pending_size_bytes: None,
        owner: None,
        claim: None,
        outage_before_epoch: None,
        verified_at_ms: 0,
        has_strong_checksums: false,
        is_demotion_pending: false,
        has_demotion_setting: false,
        source: None,
        is_kept_for_snapshots: false,
        mismatched_block_count: 0,
        record: Arc::new(record.convert(revision)),
        previous_targets: volume.previous_targets,
        stale_since: volume.stale_since,
        required_since: Vec::new(),
        required_until: Vec::new(),
        unfinished_replicas: volume.unfinished_replicas,
        needs_all_nodes,
        presumed_revision: None,
        unused_epoch: None,
        detached_hosts: Default::default(),
    }
}

fn convert_rollout(rollout: v1::RolloutRecord) -> RolloutRecord {
    RolloutRecord {
        id: rollout.id,
        revision: Default::default(),
        label: rollout.label,
        state: match rollout.state {
            v1::RolloutState::Running => RolloutState::Running,
            v1::RolloutState::Paused => RolloutState::Paused,
            v1::RolloutState::Failed => RolloutState::Failed,
            v1::RolloutState::Rebalancing => RolloutState::Rebalancing,
            v1::RolloutState::Completed => RolloutState::Completed,
            v1::RolloutState::Aborted => RolloutState::Aborted,
        },
        wave_size: rollout.wave_size,
        wave: rollout.wave,
        entries: rollout.entries.into_iter().map(convert_rollout_entry).collect(),
        late_node_timeout: rollout.late_node_timeout,
        message: rollout.message,
        started_at_ms: rollout.started_at_ms,
        claim: None,
        requires_claim: false,
        settings: Default::default(),
        baseline: Default::default(),
        wave_started_at_ms: None,
        wave_durations: Vec::new(),
        excessive_pauses: Vec::new(),
        is_aborting: false,
    }
}

fn convert_rollout_entry(entry: v1::RolloutEntry) -> RolloutEntry {
    let run = entry.retired_run;
    RolloutEntry {
        node: entry.node,
        wave: entry.wave,
        step: match entry.phase {
            v1::RolloutNodePhase::Pending => RolloutStep::Pending,
            v1::RolloutNodePhase::Draining => RolloutStep::Draining,
            v1::RolloutNodePhase::Ready => RolloutStep::Ready,
            v1::RolloutNodePhase::Executing => RolloutStep::Started { run, runner_id: None },
            v1::RolloutNodePhase::Restarting => RolloutStep::Restarting { run },
            v1::RolloutNodePhase::CatchingUp => RolloutStep::CatchingUp,
            v1::RolloutNodePhase::Done => RolloutStep::Done,
            v1::RolloutNodePhase::Failed => RolloutStep::Failed { run },
            v1::RolloutNodePhase::Skipped => RolloutStep::Skipped,
        },
        message: entry.message,
        intermediate_run: None,
        is_repeated: false,
        is_deferred: false,
        is_result_unknown: false,
        unpatched_release: None,
        has_crashed: false,
    }
}
