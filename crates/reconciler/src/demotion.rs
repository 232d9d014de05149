//! Lets a target acknowledge writes without one late member.

use voldrain_types::VolumeId;

use crate::RecordKey;
use crate::state::{ClusterState, Priority};

/// Applies a volume's `demotion` setting. The caller has required `Feature::Demotion`.
pub fn set_demotion(cluster: &mut ClusterState, actor: &str, id: VolumeId, is_allowed: bool) {
    if cluster.volumes[&id].stored.is_demotion_requested() == is_allowed {
        return;
    }
    cluster.update_volume_intent(id, Priority::Command, |stored| stored.is_demotion_pending = is_allowed);
    cluster.update_volume(id, Priority::Command, |record| record.allows_demotion = false);
    let message = if is_allowed { "demotion is allowed" } else { "demotion is disallowed" };
    cluster.log_event("demotion", Some(actor), None, Some(id), message.to_owned());
}

pub fn reconcile_volume(cluster: &mut ClusterState, id: VolumeId) {
    let volume = &cluster.volumes[&id];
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
