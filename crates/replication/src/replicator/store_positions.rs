//! Tells other machines how far each store's log has come, and checks a store against that when it opens.
//!
//! A store that opens behind its position is an earlier copy, or has lost the end of its log. Its replicas then prove
//! nothing about acknowledged writes, as after any other damage to the log. No write waits for a position.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_storage::ReplicaStore;
use voldrain_types::{DiskKey, StorePosition, Timestamp, merge_store_position};

use super::Replicator;
use crate::{LinkClass, LinkKey, Output, Request};

/// The peers that keep a position while no leader does. One of them is outside any three replicas.
const WITNESS_COUNT: usize = 3;
const WITNESS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct StorePositions {
    /// The latest position of each store of this shard, from the leader or from this run.
    latest: Vec<StorePosition>,
    /// The open disks whose stores have been checked against `latest`.
    pub checked_disks: BTreeSet<DiskKey>,
    /// The disks that lack their position, and have not superseded it yet.
    outdated_disks: BTreeSet<DiskKey>,
    may_have_advanced: bool,
    /// The changes of `latest` that the witnesses lack.
    unsent: Vec<StorePosition>,
    next_send_at: Timestamp,
}

impl StorePositions {
    pub fn has_unsent_changes(&self) -> bool {
        self.may_have_advanced || !self.unsent.is_empty()
    }
}

impl<S: ReplicaStore + 'static> Replicator<S> {
    /// Takes the leader's `positions`, and checks each store that has opened since the last call. Call it before the
    /// store's replicas open.
    pub(super) fn check_store_positions(&mut self, positions: &[StorePosition]) {
        let (context, state) = (&mut self.context, &mut self.store_positions);
        let shard_index = context.config.shard_index;
        for position in positions.iter().filter(|position| position.shard_index == shard_index) {
            merge_store_position(&mut state.latest, *position);
        }
        let Some(disks) = context.links.get_peer_disks(context.node) else { return };
        for key in context.store.list_disks() {
            let Some(disk) = disks.find_record(key).filter(|_| state.checked_disks.insert(key)) else {
                continue;
            };
            let position =
                state.latest.iter().copied().find(|position| position.is_of_store(disk.id, shard_index));
            let missed = position.filter(|position| context.store.mark_lost_frames(key, position.frame_end));
            if let Some(StorePosition { frame_end, .. }) = missed {
                state.outdated_disks.insert(key);
                tracing::error!(disk = %disk.id, frame_end, "the log ends before a frame that was durable");
            }
            context.outputs.push_back(Output::StoreChecked { disk: disk.id, missed });
        }
    }

    /// Leaves the report to the next tick, unless a crash before it would make a store miss its position again.
    pub(super) fn handle_store_advanced(&mut self) {
        self.store_positions.may_have_advanced = true;
        if !self.store_positions.outdated_disks.is_empty() {
            self.report_store_positions();
        }
    }

    pub(super) fn report_store_positions(&mut self) {
        let (context, state) = (&mut self.context, &mut self.store_positions);
        let has_advanced = std::mem::take(&mut state.may_have_advanced);
        let Some(disks) = context.links.get_peer_disks(context.node).filter(|_| has_advanced) else { return };
        for &key in &state.checked_disks {
            let frame_end = context.store.get_written_frame_end(key);
            let Some(disk) = disks.find_record(key).filter(|_| frame_end > 0) else { continue };
            state.outdated_disks.remove(&key);
            let (node, shard_index) = (context.node, context.config.shard_index);
            let position =
                StorePosition { node, disk: disk.id, shard_index, generation: disk.generation, frame_end };
            if merge_store_position(&mut state.latest, position) {
                merge_store_position(&mut state.unsent, position);
                context.outputs.push_back(Output::StorePosition(position));
            }
        }
    }

    pub(super) fn send_store_positions(&mut self) {
        let (context, state) = (&mut self.context, &mut self.store_positions);
        if state.unsent.is_empty() || context.now < state.next_send_at {
            return;
        }
        state.next_send_at = context.now + WITNESS_INTERVAL;
        let keys =
            context.links.list_successor_links(context.node, context.config.shard_index, WITNESS_COUNT);
        for position in state.unsent.drain(..) {
            for &key in &keys {
                let request = Request::StorePosition(position);
                if context.links.is_up(key) {
                    context.outputs.push_back(Output::SendRequest(key, request));
                } else {
                    let key = LinkKey { class: LinkClass::Bulk, ..key };
                    context.links.send_bulk(context.now, key, request, &mut context.outputs);
                }
            }
        }
    }
}
