//! Creates, grows and attaches volumes. A request is validated and placed as a whole, against
//! temporary reservations, before any record changes.

use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use voldrain_api::limits::check_limit;
use voldrain_api::{
    ApiError, ApplyRequest, ApplyResult, ErrorKind, TransferKind, UpdateScope, VolumeSource, VolumeSpec,
    limits,
};
use voldrain_types::{
    Attachment, BLOCK_SIZE, Epoch, Feature, Lifecycle, MemberKind, MembershipVersion, NodeId, Role, VolumeId,
    VolumeRecord,
};

use super::guards::check_host_confirmed;
use super::hosts::{check_free_nsids, check_host_count, register_host};
use super::ownership::{has_ownership, prepare_owner_changes, update_ownership};
use super::protection::{check_schedules, has_schedules, set_schedules};
use super::quotas::check_quotas;
use super::rate_limits::{describe_rate_limits, merge_rate_limits};
use super::replicas::{DEFAULT_MIN_COPIES, validate_redundancy};
use super::writers::{check_writers, list_attached_nqns, set_shared};
use super::{Accepted, PendingReply, Reply};
use crate::RecordKey;
use crate::StoredVolume;
use crate::disks::additional::is_disk_opening;
use crate::placement::{Location, Placement, Reservations, avoid_next_waves, choose_node};
use crate::replica_moves::{build_move_placement, list_nodes_without_space};
use crate::rollback::cold_start::{check_names_unused, check_volume_witnessed};
use crate::state::{
    ClusterState, MAX_VOLUMES_PER_HOST, Priority, describe_disk, generate_uuid, get_disk_name,
};
use crate::validation::{
    check_nodes_decided, check_schedulable, find_node, reject_argument, validate_host_nqn, validate_name,
    validate_size,
};
use crate::views::disks::list_disk_statuses;

const DEFAULT_REPLICA_COUNT: u8 = 3;

enum Step {
    Create { locations: Vec<Location>, target: NodeId, min_copies: u8 },
    Update(VolumeId),
}

/// What the entries of one request have claimed so far.
#[derive(Default)]
struct Claims<'a> {
    names: BTreeSet<&'a str>,
    nodes: Reservations,
    attachment_counts: BTreeMap<&'a str, usize>,
}

fn reject_capacity<T>(message: String) -> Result<T, ApiError> {
    Err(ApiError::new(ErrorKind::InsufficientCapacity, message))
}

pub fn apply_volumes(
    cluster: &mut ClusterState,
    actor: &str,
    request: &ApplyRequest,
) -> Result<Accepted, ApiError> {
    check_limit("the number of volumes", request.volumes.len(), limits::MAX_VOLUMES_PER_REQUEST)?;
    check_quotas(cluster, actor, &request.volumes)?;
    let mut claims = Claims::default();
    let steps: Result<Vec<_>, ApiError> = (request.volumes.iter())
        .map(|spec| {
            validate_name("volume name", &spec.name)?;
            let step = plan_step(cluster, spec, &mut claims);
            let step =
                step.map_err(|error| ApiError::new(error.kind, format!("volume {}: {error}", spec.name)))?;
            Ok((spec, step))
        })
        .collect();
    let mut steps = steps?;
    if !claims.attachment_counts.is_empty()
        || steps.iter().any(|(_, step)| matches!(step, Step::Create { .. }))
    {
        check_names_unused(cluster)?;
    }
    for (spec, step) in &steps {
        if let Step::Update(id) = *step
            && !is_satisfied(cluster, id, spec)
        {
            check_volume_witnessed(cluster, id)?;
        }
    }
    for (nqn, &volume_count) in &claims.attachment_counts {
        check_host_confirmed(cluster, nqn)?;
        check_free_nsids(cluster, nqn, volume_count)?;
    }
    let new_hosts =
        claims.attachment_counts.keys().filter(|nqn| !cluster.index.host_names.contains_key(**nqn));
    check_host_count(cluster, new_hosts.count())?;
    if steps.iter().any(|(spec, _)| spec.demotion == Some(true)) {
        let result = match request.dry_run {
            true => cluster.check_feature(Feature::Demotion),
            false => cluster.require_feature(Feature::Demotion),
        };
        result.map_err(|reason| {
            ApiError::new(ErrorKind::Conflict, format!("cannot allow demotion: {reason}"))
        })?;
    }
    prepare_owner_changes(cluster, request)?;
    // A host's volumes share transactions, so its paths are announced a few times only.
    steps.sort_by_key(|(spec, _)| spec.hosts.first());

    let mut result = ApplyResult::default();
    let mut keys = Vec::new();
    for (spec, step) in steps {
        let (counter, id) = match step {
            Step::Create { .. } if request.dry_run => (&mut result.created_count, None),
            Step::Create { locations, target, min_copies } => (
                &mut result.created_count,
                Some(create_volume(cluster, actor, spec, &locations, target, min_copies)),
            ),
            Step::Update(id) if is_satisfied(cluster, id, spec) => (&mut result.unchanged_count, Some(id)),
            Step::Update(id) => (&mut result.updated_count, Some(id)),
        };
        *counter += 1;
        if let Some(id) = id.filter(|_| !request.dry_run) {
            cluster.reaffirm_volume(id);
            extend_volume(cluster, actor, id, spec);
            keys.push(RecordKey::Volume(id));
        }
    }
    Ok(Accepted { reply: PendingReply::Fixed(Reply::Applied(result)), keys })
}

fn is_attached(cluster: &ClusterState, id: VolumeId, nqn: &str) -> bool {
    cluster.index.host_names.get(nqn).is_some_and(|&host| cluster.volumes[&id].get_record().is_attached(host))
}

fn has_settings(stored: &StoredVolume, spec: &VolumeSpec) -> bool {
    let record = &stored.record;
    spec.demotion.is_none_or(|demotion| stored.get_demotion_setting() == Some(demotion))
        && spec.shared.is_none_or(|is_shared| is_shared == record.is_shared)
        && merge_rate_limits(record.rate_limits, spec) == record.rate_limits
        && has_ownership(stored, spec)
        && spec.snapshot_space.is_none_or(|space| record.snapshot_use.space_bytes == Some(space.0))
        && has_schedules(record.protection.as_deref(), &spec.schedules)
}

fn is_satisfied(cluster: &ClusterState, id: VolumeId, spec: &VolumeSpec) -> bool {
    let record = cluster.volumes[&id].get_record();
    (record.size_bytes == spec.size.0 || cluster.volumes[&id].stored.pending_size_bytes == Some(spec.size.0))
        && has_settings(&cluster.volumes[&id].stored, spec)
        && spec.hosts.iter().all(|nqn| is_attached(cluster, id, nqn))
}

fn check_update_scope(cluster: &ClusterState, id: VolumeId, spec: &VolumeSpec) -> Result<(), ApiError> {
    match spec.update_scope {
        UpdateScope::Nothing if !is_satisfied(cluster, id, spec) => Err(ApiError::new(
            ErrorKind::Conflict,
            "it exists with another size, other hosts or other settings",
        )),
        UpdateScope::SizeAndHosts if !has_settings(&cluster.volumes[&id].stored, spec) => {
            let message = "only an admin may change `owner`, `claim`, `shared`, `demotion`, `max_iops`, `max_bandwidth`, `snapshot_space` or `schedules` of a volume that exists";
            Err(ApiError::new(ErrorKind::PermissionDenied, message))
        }
        UpdateScope::Nothing | UpdateScope::SizeAndHosts | UpdateScope::Everything => Ok(()),
    }
}

fn plan_step<'a>(
    cluster: &mut ClusterState,
    spec: &'a VolumeSpec,
    claims: &mut Claims<'a>,
) -> Result<Step, ApiError> {
    if !claims.names.insert(&spec.name) {
        return reject_argument("the request lists it twice".into());
    }
    validate_size(spec.size.0)?;
    if let Some(space) = spec.snapshot_space {
        check_limit("snapshot_space in bytes", space.0 as usize, limits::MAX_VOLUME_SIZE_BYTES as usize)?;
    }
    check_limit("the number of hosts", spec.hosts.len(), limits::MAX_HOSTS_PER_VOLUME)?;
    check_limit("the number of replica nodes", spec.replica_nodes.len(), limits::MAX_REPLICA_COUNT.into())?;
    let existing = cluster.index.volume_names.get(&spec.name).copied();
    check_schedules(cluster, existing, &spec.schedules)?;
    existing.map_or(Ok(()), |id| check_update_scope(cluster, id, spec))?;
    let is_view = matches!(spec.source, Some(VolumeSource::SnapshotView(_)))
        || existing.is_some_and(|id| cluster.volumes[&id].get_record().is_view());
    let mut host_count = existing.map_or(0, |id| cluster.volumes[&id].get_record().attachments.len());
    for nqn in BTreeSet::from_iter(&spec.hosts) {
        validate_host_nqn(nqn)?;
        if is_view && TransferKind::from_host_nqn(nqn) != Some(TransferKind::Export) {
            return reject_argument("it is a view of a snapshot, which only an export can attach".into());
        }
        if existing.is_none_or(|id| !is_attached(cluster, id, nqn)) {
            host_count += 1;
            let attached_count =
                cluster.index.host_names.get(nqn).map_or(0, |host| cluster.hosts[host].namespaces.len());
            let count = claims.attachment_counts.entry(nqn).or_insert(attached_count);
            *count += 1;
            check_limit("the number of volumes of its host", *count, MAX_VOLUMES_PER_HOST)?;
        }
    }
    check_limit("the number of attached hosts", host_count, limits::MAX_HOSTS_PER_VOLUME)?;
    let is_shared = existing.is_some_and(|id| cluster.volumes[&id].get_record().is_shared);
    check_writers(spec, is_shared, &existing.map(|id| list_attached_nqns(cluster, id)).unwrap_or_default())?;
    match existing {
        Some(id) => plan_update(cluster, id, spec, claims),
        None => plan_creation(cluster, spec, claims),
    }
}

fn plan_update(
    cluster: &mut ClusterState,
    id: VolumeId,
    spec: &VolumeSpec,
    claims: &mut Claims,
) -> Result<Step, ApiError> {
    let record = cluster.volumes[&id].stored.record.clone();
    if cluster.volumes[&id].stored.is_kept_for_snapshots && !spec.hosts.is_empty() {
        return Err(ApiError::new(ErrorKind::Conflict, "it is deleted, and remains only for its snapshots"));
    } else if record.is_view() && spec.size.0 > record.size_bytes {
        return reject_argument("it is a view of a snapshot, and cannot grow".into());
    }
    let listed_count = Some(spec.replica_nodes.len() as u8).filter(|&count| count > 0);
    let fixed_fields = [
        ("replicas", spec.replicas.or(listed_count).map(u32::from), u32::from(record.replica_count)),
        ("min_copies", spec.min_copies.map(u32::from), u32::from(record.min_copies)),
        ("logical_block_size", spec.logical_block_size, record.logical_block_size),
    ];
    for (field, requested, actual) in fixed_fields {
        if let Some(requested) = requested.filter(|&requested| requested != actual) {
            let hint = if field == "logical_block_size" { "" } else { " except by `voldrain set volume`" };
            let message =
                format!("it exists with {field} {actual}, which cannot change to {requested}{hint}");
            return Err(ApiError::new(ErrorKind::Conflict, message));
        }
    }
    let Some(growth_bytes) = spec.size.0.checked_sub(record.size_bytes) else {
        let (size, requested) = (ByteSize(record.size_bytes), ByteSize(spec.size.0));
        let message = format!("it exists with size {size}, and cannot shrink to {requested}");
        return Err(ApiError::new(ErrorKind::Conflict, message));
    };
    let mut destinations = Vec::new();
    for member in record.members.iter().filter(|member| member.is_full() || member.is_backfilling()) {
        let node = &cluster.nodes[&member.node];
        if is_disk_opening(node, member.disk) {
            // The growth stays pending until the disk reports its capacity.
            continue;
        }
        let Err(error) = reserve_capacity(cluster, Location::of_member(member), growth_bytes, claims) else {
            continue;
        };
        let mut statuses = list_disk_statuses(cluster, node).into_iter();
        let fault = statuses
            .find(|status| status.path == get_disk_name(node, member.disk))
            .and_then(|status| status.message);
        let error = match fault.filter(|_| node.get_disk_space(member.disk).is_none()) {
            Some(fault) => {
                ApiError::new(ErrorKind::Conflict, format!("{} {fault}", describe_disk(node, member.disk)))
            }
            None => error,
        };
        // The replica moves first, so some other node must have the capacity.
        let mut placement = build_move_placement(cluster, &cluster.volumes[&id], member.node);
        placement.size_bytes = spec.size.0 + record.snapshot_use.reserved_bytes;
        placement.excluded_nodes.extend_from_slice(&destinations);
        let destination = choose_node(cluster, &placement, &claims.nodes).ok_or(error)?;
        claims.nodes.reserve_bytes(destination, placement.size_bytes);
        destinations.push(destination.node);
    }
    Ok(Step::Update(id))
}

fn plan_creation(
    cluster: &mut ClusterState,
    spec: &VolumeSpec,
    claims: &mut Claims,
) -> Result<Step, ApiError> {
    let mut nodes =
        spec.replica_nodes.iter().map(|name| find_node(cluster, name)).collect::<Result<Vec<_>, _>>()?;
    let default_count = if nodes.is_empty() { DEFAULT_REPLICA_COUNT } else { nodes.len() as u8 };
    let replica_count = spec.replicas.unwrap_or(default_count);
    let min_copies = spec.min_copies.unwrap_or(DEFAULT_MIN_COPIES.min(replica_count));
    let target = spec.target_node.as_deref().map(|name| find_node(cluster, name)).transpose()?;
    validate_redundancy(replica_count, min_copies)?;
    if spec.logical_block_size.is_some_and(|size| size != 512 && size != BLOCK_SIZE as u32) {
        return reject_argument(format!("logical_block_size must be 512 or {BLOCK_SIZE}"));
    } else if BTreeSet::from_iter(&nodes).len() < nodes.len() {
        return reject_argument(format!(
            "replica_nodes lists a node twice: {}",
            spec.replica_nodes.join(",")
        ));
    } else if !nodes.is_empty() && nodes.len() != usize::from(replica_count) {
        return reject_argument(format!(
            "replicas is {replica_count}, but replica_nodes lists {} nodes",
            nodes.len()
        ));
    } else if !nodes.is_empty() && target.is_some_and(|target| !nodes.contains(&target)) {
        let name = spec.target_node.as_deref().unwrap_or_default();
        return reject_argument(format!("target_node {name} is not one of replica_nodes"));
    }
    if nodes.is_empty() {
        nodes.extend(target);
    }
    let mut locations = Vec::new();
    for &id in &nodes {
        check_schedulable(cluster, id)?;
        let node = &cluster.nodes[&id];
        let placement = Placement { size_bytes: spec.size.0, ..Placement::default() };
        // If no disk fits, the error names the most free capacity that one has.
        let disks = node.iter_disks().filter(|&disk| node.is_disk_schedulable(disk));
        let disk = (claims.nodes.choose_disk(node, &placement))
            .or_else(|| disks.max_by_key(|&disk| claims.nodes.get_free_bytes(node, disk)));
        let Some(disk) = disk else {
            return reject_capacity(format!("no disk of node {} takes new replicas", node.record.name));
        };
        let location = Location { node: id, disk };
        reserve_capacity(cluster, location, spec.size.0, claims)?;
        locations.push(location);
    }
    while nodes.len() < usize::from(replica_count) {
        let placement = Placement {
            size_bytes: spec.size.0,
            excluded_nodes: nodes.as_slice().into(),
            peer_nodes: nodes.as_slice().into(),
            ..Placement::default()
        };
        let Some(location) = choose_node(cluster, &placement, &claims.nodes) else {
            check_nodes_decided(cluster)?;
            let schedulable_count = cluster.nodes.values().filter(|node| node.is_schedulable()).count();
            return reject_capacity(format!(
                "{replica_count} replicas need as many schedulable nodes with {} of free capacity, but \
                 only {} of the {schedulable_count} schedulable nodes have it",
                ByteSize(spec.size.0),
                nodes.len()
            ));
        };
        let location = match nodes.len() + 1 == usize::from(replica_count) {
            true => avoid_next_waves(cluster, &placement, &claims.nodes, location),
            false => location,
        };
        reserve_capacity(cluster, location, spec.size.0, claims)?;
        nodes.push(location.node);
        locations.push(location);
    }
    let least_busy = nodes.iter().copied().min_by_key(|id| {
        let node = &cluster.nodes[id];
        (node.get_shedding_level(), claims.nodes.get_target_count(node))
    });
    let target = target.or(least_busy).expect("a volume has a replica");
    claims.nodes.reserve_target(target);
    Ok(Step::Create { locations, target, min_copies })
}

fn reserve_capacity(
    cluster: &ClusterState,
    location: Location,
    size_bytes: u64,
    claims: &mut Claims,
) -> Result<(), ApiError> {
    let node = &cluster.nodes[&location.node];
    let free_bytes = claims.nodes.get_free_bytes(node, location.disk);
    if free_bytes < size_bytes {
        let (subject, free, size) =
            (describe_disk(node, location.disk), ByteSize(free_bytes), ByteSize(size_bytes));
        let subject = subject.trim_start_matches("the disk of ");
        return reject_capacity(format!("{subject} has {free} of free capacity, and {size} is needed"));
    }
    claims.nodes.reserve_bytes(location, size_bytes);
    Ok(())
}

fn create_volume(
    cluster: &mut ClusterState,
    actor: &str,
    spec: &VolumeSpec,
    locations: &[Location],
    target: NodeId,
    min_copies: u8,
) -> VolumeId {
    cluster.record.last_volume = cluster.record.last_volume.next();
    let id = cluster.record.last_volume;
    let create_member = |location: &Location| {
        location.build_member(cluster.allocate_replica_id(), Role::InSync, MemberKind::Full)
    };
    let members = locations.iter().map(create_member).collect();
    let demotion = spec.demotion.or_else(|| cluster.require_feature(Feature::Demotion).ok().map(|()| true));
    let record = VolumeRecord {
        id,
        name: spec.name.clone(),
        uuid: generate_uuid(&mut cluster.rng),
        size_bytes: spec.size.0,
        logical_block_size: spec.logical_block_size.unwrap_or(BLOCK_SIZE as u32),
        replica_count: locations.len() as u8,
        min_copies,
        epoch: Epoch(1),
        target_node: target,
        target_run: cluster.nodes[&target].record.run,
        handoff_node: None,
        membership_version: MembershipVersion(1),
        members,
        attachments: Vec::new(),
        lifecycle: Lifecycle::Creating,
        deferrable_replica: None,
        allows_demotion: demotion.unwrap_or(false),
        fill: None,
        snapshot_use: Default::default(),
        lagging_nodes: Vec::new(),
        is_size_withheld: false,
        is_size_withheld_by_standbys: false,
        history_epoch: Default::default(),
        min_position: Default::default(),
        revision: cluster.record.revision,
        is_shared: spec.shared.unwrap_or(false),
        rate_limits: Default::default(),
        protection: None,
    };
    cluster.insert_volume(record, Priority::Command);
    let time_ms = cluster.get_unix_time_ms();
    cluster.update_volume_intent(id, Priority::Command, |stored| {
        (stored.verified_at_ms, stored.has_strong_checksums) = (time_ms, true);
        stored.has_demotion_setting = demotion.is_some();
    });
    cluster.update_volume_intent(id, Priority::Command, |stored| {
        stored.owner = spec.owner.clone().or_else(|| Some(actor.to_owned()))
    });
    let message = format!("created with size {} and {} replicas", ByteSize(spec.size.0), locations.len());
    cluster.log_event("create", Some(actor), None, Some(id), message);
    id
}

/// Brings the size, settings and attachments of a volume up to `spec`.
fn extend_volume(cluster: &mut ClusterState, actor: &str, id: VolumeId, spec: &VolumeSpec) {
    update_ownership(cluster, actor, id, spec);
    let volume = &cluster.volumes[&id];
    let is_growth = volume.get_record().size_bytes < spec.size.0;
    let lacks_space =
        !list_nodes_without_space(cluster, volume, spec.size.0, &Reservations::default()).is_empty();
    if lacks_space || (is_growth && crate::growth::needs_confirmation(cluster, volume)) {
        cluster.update_volume_intent(id, Priority::Command, |stored| {
            stored.pending_size_bytes = Some(spec.size.0)
        });
        let step = if lacks_space { "moving replicas in order to grow" } else { "growing" };
        let message = format!("{step} to {}", ByteSize(spec.size.0));
        cluster.log_event("grow", Some(actor), None, Some(id), message);
    } else if is_growth {
        cluster.update_volume(id, Priority::Command, |record| record.size_bytes = spec.size.0);
        cluster.log_event("grow", Some(actor), None, Some(id), format!("grown to {}", ByteSize(spec.size.0)));
    }
    if let Some(is_shared) =
        spec.shared.filter(|&shared| shared != cluster.volumes[&id].get_record().is_shared)
    {
        set_shared(cluster, actor, id, is_shared);
    }
    if let Some(is_allowed) = spec.demotion {
        crate::demotion::set_demotion(cluster, actor, id, is_allowed);
    }
    if let Some(space) = spec.snapshot_space {
        cluster
            .update_volume(id, Priority::Command, |record| record.snapshot_use.space_bytes = Some(space.0));
    }
    set_schedules(cluster, actor, id, &spec.schedules);
    let current_limits = cluster.volumes[&id].get_record().rate_limits;
    let limits = merge_rate_limits(current_limits, spec);
    if limits != current_limits {
        cluster.update_volume(id, Priority::Command, |record| record.rate_limits = limits);
        cluster.log_event("limit", Some(actor), None, Some(id), describe_rate_limits(limits));
    }
    for nqn in &spec.hosts {
        if is_attached(cluster, id, nqn) {
            continue;
        }
        let host = register_host(cluster, nqn);
        let nsid = cluster.hosts[&host].iter_free_nsids().next().expect("check_free_nsids has counted them");
        cluster.update_host(host, Priority::Command, |record| record.last_nsid = nsid);
        cluster.update_volume(id, Priority::Command, |record| {
            record.attachments.push(Attachment { host, nsid })
        });
        cluster.log_event("attach", Some(actor), None, Some(id), format!("attached to {nqn}"));
    }
}
