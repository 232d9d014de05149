//! Lets a target acknowledge writes without one late member. A grant changes only `state/lagging.rs`, never the store.

use voldrain_types::quorum::has_spare_member;
use voldrain_types::{DemotionVerdict, Feature, LagReport, Member, NodeId, VolumeId};

use crate::redundancy::is_member_leaving;
use crate::state::{ClusterState, MoveReason, Priority, Volume};
use crate::{RecordKey, Safeguard};

/// Each costs two writes to the store.
const DEFAULT_SETTINGS_PER_STEP: usize = 32;

/// Records the `reports` of the targets on `node`, and returns the verdicts on their requests.
pub fn handle_lag_reports(
    cluster: &mut ClusterState,
    node: NodeId,
    reports: &[LagReport],
) -> Vec<DemotionVerdict> {
    let decide = |report: &LagReport| {
        let is_current = cluster.record_lag_report(node, report);
        let requested_node = report.requested_node?;
        let is_granted =
            is_current && can_grant(cluster, &cluster.volumes[&report.volume], report, requested_node);
        if is_granted {
            cluster.record_grant(report.volume, requested_node);
        }
        Some(report.build_verdict(is_granted))
    };
    reports.iter().filter_map(decide).collect()
}

/// The working record decides, because a queued transaction has the set from before this grant.
fn can_grant(cluster: &ClusterState, volume: &Volume, report: &LagReport, node: NodeId) -> bool {
    let record = volume.get_record();
    let is_available = |member: &Member| {
        !cluster.is_disk_lost(member) && !cluster.nodes[&member.node].observed.is_shutdown_permitted
    };
    let is_needed_in_sync = is_needed_in_sync(cluster, volume, node);
    let mut quorum = volume.get_quorum();
    if !cluster.config.has_safeguard(Safeguard::SingleGrant) {
        quorum.lagging_nodes = Some(&[]);
    }
    report.membership_version == record.membership_version
        && quorum.can_demote(node, is_available)
        && !volume.is_restoring()
        && !is_needed_in_sync
}

/// Whether a move, a drop or a retirement would wait for the readmission of the member on `node`.
fn is_needed_in_sync(cluster: &ClusterState, volume: &Volume, node: NodeId) -> bool {
    let record = volume.get_record();
    let is_leaving = |member: &&Member| member.node != node && is_member_leaving(cluster, volume, member);
    let staying = record.iter_required_members().filter(|member| member.node != node && !is_leaving(member));
    let mut leaving = record.iter_required_members().filter(is_leaving);
    // A retirement may follow the move, whose new target needs its own grant for a member that lags.
    let is_due =
        |member: &Member| !(volume.is_move_in_progress() && cluster.nodes[&member.node].is_retiring());
    volume.get_move().is_some_and(|planned| planned.destination == node)
        || leaving.any(is_due) && volume.get_quorum().find_shortfall(staying).is_some()
}

/// Whether the volume's planned move waits for the readmission of its destination, whose first read would otherwise wait
/// for its whole backlog. Any other member may lag, because the new target inherits the set and asks for a grant.
pub fn delays_switchover(volume: &Volume) -> bool {
    volume.get_move().is_some_and(|planned| {
        let is_urgent = matches!(
            planned.reason,
            MoveReason::DegradedLink | MoveReason::DegradedNode | MoveReason::HostPath | MoveReason::Shedding
        );
        !is_urgent
            && volume.get_quorum().iter_lagging_members().any(|member| member.node == planned.destination)
    })
}

fn write_setting(cluster: &mut ClusterState, id: VolumeId, priority: Priority, is_allowed: bool) {
    let is_change = cluster.volumes[&id].stored.is_demotion_requested() != is_allowed;
    cluster.update_volume_intent(id, priority, |stored| {
        stored.has_demotion_setting = true;
        stored.is_demotion_pending = is_allowed && !stored.record.allows_demotion;
    });
    if is_change {
        cluster.update_volume(id, priority, |record| record.allows_demotion = false);
    }
}

/// Applies a volume's `demotion` setting. The caller has required `Feature::Demotion`.
pub fn set_demotion(cluster: &mut ClusterState, actor: &str, id: VolumeId, is_allowed: bool) {
    if cluster.volumes[&id].stored.get_demotion_setting() == Some(is_allowed) {
        return;
    }
    write_setting(cluster, id, Priority::Command, is_allowed);
    let message = if is_allowed { "demotion is allowed" } else { "demotion is disallowed" };
    cluster.log_event("demotion", Some(actor), None, Some(id), message.to_owned());
}

/// Allows demotion for the next volumes without a setting, once the cluster is upgraded.
pub fn apply_default_setting(cluster: &mut ClusterState) {
    if cluster.work.volumes_without_demotion_setting.is_empty()
        || cluster.record.common_feature_level < Feature::Demotion.get_level()
        || cluster.require_feature(Feature::Demotion).is_err()
    {
        return;
    }
    for _ in 0..DEFAULT_SETTINGS_PER_STEP {
        let Some(id) = cluster.work.volumes_without_demotion_setting.pop_first() else { return };
        // An unconfirmed volume is listed again by the pass that confirms it.
        if cluster.volumes.get(&id).is_some_and(|volume| !volume.stored.has_demotion_setting)
            && !cluster.is_unconfirmed(id)
        {
            write_setting(cluster, id, Priority::Planned, true);
        }
    }
}

pub fn reconcile_volume(cluster: &mut ClusterState, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    let record = volume.get_record();
    // The next leader would start with the record's set, which no later change may replace for a long time.
    let is_inherited = !record.allows_demotion || !has_spare_member(record);
    if is_inherited && !record.lagging_nodes.is_empty() && volume.list_lagging_nodes().is_empty() {
        cluster.update_volume(id, Priority::Planned, |record| record.lagging_nodes.clear());
    }
    let volume = &cluster.volumes[&id];
    if !volume.stored.has_demotion_setting {
        cluster.work.volumes_without_demotion_setting.insert(id);
    }
    if !volume.stored.is_demotion_pending {
        return;
    }
    // A store that is rolled back to before this change would call a demoted member in sync.
    if cluster.writes.is_uncommitted(RecordKey::Volume(id)) || !cluster.is_witnessed(volume) {
        cluster.witness_progress.waiting_volumes.insert(id);
        return;
    }
    cluster.update_volume_intent(id, Priority::Command, |stored| stored.is_demotion_pending = false);
    cluster.update_volume(id, Priority::Command, |record| record.allows_demotion = true);
}
