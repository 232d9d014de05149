//! Renews the shard's `Lease`, from the leader's heartbeats or over the replication links.

use rustc_hash::FxHashSet;
use voldrain_storage::ReplicaStore;
use voldrain_types::{Timestamp, VolumeId};

use super::Replicator;
use crate::lease::{Lease, RENEWAL_AGE};
use crate::volume::Volume;
use crate::{LinkClass, Output};

/// Further links open over at most this many probe intervals, because each handshake takes a core from hosts' I/O.
const LINK_OPENING_ROUND_COUNT: usize = 4;
const MIN_OPENED_LINK_COUNT: usize = 8;

fn needs_lease(volume: &Volume) -> bool {
    volume.get_target().is_some_and(|target| !target.is_stopped() && target.uses_lease())
}

impl<S: ReplicaStore + 'static> Replicator<S> {
    /// Takes the `lease_start` of the leader's heartbeat, after every update that preceded it.
    pub fn renew_lease(&mut self, now: Timestamp, lease_start: Option<Timestamp>) {
        self.context.now = now;
        self.update_lease(|lease| lease.renew(now, lease_start));
        // A leader that has lost its store sends heartbeats that renew nothing.
        if lease_start.is_none_or(|start| now < start + RENEWAL_AGE) {
            self.are_links_outdated |= !std::mem::take(&mut self.lease_links).is_empty();
        }
    }

    /// Applies `change`, and wakes the targets that have waited for the lease.
    pub(super) fn update_lease(&mut self, change: impl FnOnce(&mut Lease)) {
        let (now, lease) = (self.context.now, &mut self.context.lease);
        let was_valid = lease.is_valid(now);
        change(lease);
        if !was_valid && lease.is_valid(now) {
            let volumes = self.volumes.values_mut().filter(|volume| needs_lease(volume));
            volumes.for_each(|volume| volume.mark_woken(&mut self.woken_volumes));
        }
    }

    /// Asks the peers for a renewal, if one is due and some target needs it.
    pub(super) fn request_lease(&mut self) {
        let (now, context) = (self.context.now, &mut self.context);
        let request = context.lease.build_request(now).filter(|_| self.volumes.values().any(needs_lease));
        let Some(request) = request else { return };
        let mut linked_nodes = FxHashSet::from_iter([context.node]);
        for key in context.links.iter_open_live_links().filter(|key| linked_nodes.insert(key.node)) {
            context.outputs.push_back(Output::SendRequest(key, request.clone()));
        }
        if !context.lease.needs_further_links(now) {
            return;
        }
        let voters = context.lease.iter_voters();
        let max_count = voters.len().div_ceil(LINK_OPENING_ROUND_COUNT).max(MIN_OPENED_LINK_COUNT);
        // Any shard of a peer can answer.
        let shard_selector = VolumeId(context.config.shard_index.into());
        let keys = (voters.filter(|node| !linked_nodes.contains(node)))
            .map(|node| context.links.get_key(node, shard_selector, LinkClass::Live));
        for key in Vec::from_iter(keys.filter(|key| self.lease_links.insert(*key)).take(max_count)) {
            context.links.open(now, key, &mut context.outputs);
        }
    }
}
