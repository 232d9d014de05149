//! Limits the number of an owner's volumes, and the sum of their sizes and snapshot spaces.
//!
//! No creation, growth, schedule or manual snapshot takes an owner above its quota. A lower quota, a change of owner or
//! overwrites beyond a snapshot space may, because no write is refused for a quota.

use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use voldrain_api::limits::{MAX_QUOTA_COUNT, check_limit};
use voldrain_api::{self as api, ApiError, ErrorKind, VolumeSpec};
use voldrain_types::{VolumeId, get_default_snapshot_space};

use super::ownership::{require_access_control, validate_claim, validate_owner};
use super::{Accepted, Reply};
use crate::snapshot_space::{check_requested_space, sum_used_bytes};
use crate::state::{ClusterState, Volume};
use crate::{Quota, Reconciler};

/// What decides one volume's part of a quota.
#[derive(Clone, Copy, Default)]
struct Charge {
    size_bytes: u64,
    /// The setting `snapshot_space`.
    space_bytes: Option<u64>,
    reserved_bytes: u64,
    has_snapshots: bool,
    has_schedule: bool,
}

impl Charge {
    fn new(volume: &Volume) -> Self {
        let record = volume.get_record();
        Self {
            size_bytes: volume.stored.pending_size_bytes.unwrap_or(record.size_bytes),
            space_bytes: record.snapshot_use.space_bytes,
            reserved_bytes: record.snapshot_use.reserved_bytes,
            has_snapshots: sum_used_bytes(volume).is_some(),
            has_schedule: record.has_snapshot_schedule(),
        }
    }

    fn apply_spec(self, spec: &VolumeSpec) -> Self {
        Self {
            size_bytes: self.size_bytes.max(spec.size.0),
            space_bytes: spec.snapshot_space.map(|space| space.0).or(self.space_bytes),
            has_schedule: spec
                .schedules
                .snapshot_interval
                .map_or(self.has_schedule, |interval| !interval.0.is_zero()),
            ..self
        }
    }

    /// A schedule counts before its first snapshot, because nothing can refuse that.
    fn get_snapshot_bytes(self) -> u64 {
        let space_bytes = self.space_bytes.unwrap_or(get_default_snapshot_space(self.size_bytes));
        self.reserved_bytes.max(if self.has_snapshots || self.has_schedule { space_bytes } else { 0 })
    }

    fn get_total_bytes(self) -> u64 {
        self.size_bytes.saturating_add(self.get_snapshot_bytes())
    }
}

/// Returns the usage of each owner that satisfies `is_selected`. It visits every volume.
fn sum_usage(
    cluster: &ClusterState,
    is_selected: impl Fn(Option<&str>) -> bool,
) -> BTreeMap<Option<&str>, api::Quota> {
    let mut rows = BTreeMap::<_, api::Quota>::new();
    for (owner, quota) in cluster.record.quotas.iter().filter(|(owner, _)| is_selected(Some(owner))) {
        let row = rows.entry(Some(owner.as_str())).or_default();
        (row.max_volumes, row.max_size_bytes) = (quota.max_volume_count, quota.max_size_bytes);
    }
    for volume in cluster.volumes.values().filter(|volume| is_selected(volume.stored.owner.as_deref())) {
        let (row, charge) = (rows.entry(volume.stored.owner.as_deref()).or_default(), Charge::new(volume));
        row.volume_count += 1;
        row.size_bytes += charge.size_bytes;
        row.snapshot_bytes = row.snapshot_bytes.saturating_add(charge.get_snapshot_bytes());
    }
    rows.iter_mut().for_each(|(owner, row)| row.owner = owner.map(str::to_owned));
    rows
}

/// Refuses `additions`, which are a number of volumes and of bytes for each owner, if they exceed a quota.
fn check_additions(cluster: &ClusterState, additions: &BTreeMap<&str, (u64, u64)>) -> Result<(), ApiError> {
    if additions.is_empty() {
        return Ok(());
    }
    let usage = sum_usage(cluster, |owner| owner.is_some_and(|owner| additions.contains_key(owner)));
    for (owner, (added_count, added_bytes)) in additions.iter().map(|(owner, added)| (*owner, *added)) {
        let api::Quota { volume_count, max_volumes, size_bytes, snapshot_bytes, max_size_bytes, .. } =
            usage[&Some(owner)];
        let total_bytes = size_bytes.saturating_add(snapshot_bytes).saturating_add(added_bytes);
        let excess = if let Some(limit) =
            max_volumes.filter(|&limit| added_count > 0 && volume_count + added_count > limit)
        {
            format!("{limit} volumes: it has {volume_count}, and the request adds {added_count}")
        } else if let Some(limit) = max_size_bytes.filter(|&limit| total_bytes > limit) {
            let [limit, used, space, added] = [limit, size_bytes, snapshot_bytes, added_bytes].map(ByteSize);
            let snapshots =
                if snapshot_bytes > 0 { format!(" and {space} of snapshot space") } else { String::new() };
            format!("{limit}: its volumes have {used}{snapshots}, and the request adds {added}")
        } else {
            continue;
        };
        let message = format!("{owner} would exceed its quota of {excess}");
        return Err(ApiError::new(ErrorKind::InsufficientCapacity, message));
    }
    Ok(())
}

/// Refuses `specs` if an owner or a claim is invalid, or if they together exceed a quota.
pub fn check_quotas(cluster: &ClusterState, actor: &str, specs: &[VolumeSpec]) -> Result<(), ApiError> {
    let mut additions = BTreeMap::<&str, (u64, u64)>::new();
    for spec in specs {
        spec.owner.as_deref().map_or(Ok(()), validate_owner)?;
        spec.claim.as_deref().map_or(Ok(()), validate_claim)?;
        let existing = cluster.index.volume_names.get(&spec.name).map(|id| &cluster.volumes[id]);
        existing.map_or_else(|| check_requested_space(actor, spec), |_| Ok(()))?;
        let owner =
            spec.owner.as_deref().or(existing.map_or(Some(actor), |volume| volume.stored.owner.as_deref()));
        let charge = existing.map(|volume| Charge::new(volume)).unwrap_or_default();
        let added_bytes = charge.apply_spec(spec).get_total_bytes().saturating_sub(charge.get_total_bytes());
        if let Some(owner) =
            owner.filter(|owner| added_bytes > 0 && cluster.record.quotas.contains_key(*owner))
        {
            let (count, size_bytes) = additions.entry(owner).or_default();
            *count += u64::from(existing.is_none());
            *size_bytes = size_bytes.saturating_add(added_bytes);
        }
    }
    check_additions(cluster, &additions)
}

/// Refuses a manual snapshot of the volume `id` if its owner is above its quota, or would be with the snapshot space of that
/// volume and of `pending_ids`, whose snapshots are not reported yet.
pub(super) fn check_snapshot_quota(
    cluster: &ClusterState,
    id: VolumeId,
    pending_ids: impl Iterator<Item = VolumeId>,
) -> Result<(), ApiError> {
    let owner = &cluster.volumes[&id].stored.owner;
    let Some(name) = owner.as_deref().filter(|name| cluster.record.quotas.contains_key(*name)) else {
        return Ok(());
    };
    let ids = BTreeSet::from_iter(pending_ids.chain([id]));
    let volumes =
        ids.iter().filter_map(|id| cluster.volumes.get(id)).filter(|volume| volume.stored.owner == *owner);
    let get_added_bytes = |charge: Charge| {
        Charge { has_snapshots: true, ..charge }.get_snapshot_bytes() - charge.get_snapshot_bytes()
    };
    let added_bytes =
        volumes.map(|volume| Charge::new(volume)).map(get_added_bytes).fold(0, u64::saturating_add);
    check_additions(cluster, &BTreeMap::from([(name, (0, added_bytes))]))
}

pub fn set_quota(
    cluster: &mut ClusterState,
    actor: &str,
    request: api::QuotaRequest,
) -> Result<Accepted, ApiError> {
    let api::QuotaRequest { owner, max_volumes, max_size } = request;
    validate_owner(&owner)?;
    let quota = Quota { max_volume_count: max_volumes, max_size_bytes: max_size.map(|size| size.0) };
    let previous = if quota == Quota::default() {
        cluster.record.quotas.remove(&owner)
    } else {
        let other_count = cluster.record.quotas.keys().filter(|other| **other != owner).count();
        check_limit("the number of quotas", other_count + 1, MAX_QUOTA_COUNT)?;
        require_access_control(cluster, false)?;
        cluster.record.quotas.insert(owner.clone(), quota)
    };
    if previous.unwrap_or_default() != quota {
        let count = max_volumes.map_or("any number of".to_owned(), |count| count.to_string());
        let size = max_size.map_or("any size".to_owned(), |size| format!("{} in all", ByteSize(size.0)));
        cluster.log_event(
            "quota",
            Some(actor),
            None,
            None,
            format!("{owner} may have {count} volumes of {size}"),
        );
    }
    let row = sum_usage(cluster, |other| other == Some(&owner)).into_values().next();
    Ok(Accepted::with_reply(Reply::Quota(
        row.unwrap_or(api::Quota { owner: Some(owner), ..Default::default() }),
    )))
}

impl Reconciler {
    /// Returns each owner that has a volume or a quota.
    pub fn list_quotas(&self) -> Vec<api::Quota> {
        sum_usage(&self.cluster, |_| true).into_values().collect()
    }
}
