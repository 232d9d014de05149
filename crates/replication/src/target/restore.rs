//! Serves hosts while the target's own replica is being restored.
//!
//! That replica is not required, so deltas make the writes durable and confirm the reads. It receives every entry before
//! its acknowledgement, and so lacks only the writes of its gaps, which each read fetches first.

use std::ops::Range;

use voldrain_storage::ReplicaState;
use voldrain_types::Position;

use super::member::SessionState;
use super::{Target, TargetEnv};
use crate::Safeguard;
use crate::context::Context;
use crate::replica::Replica;
use crate::verify::get_block_count;

/// Returns the state of `replica`, unless its blocks may be of another history than its log.
fn get_proven_state<'a>(context: &'a Context, replica: &Replica) -> Option<&'a ReplicaState> {
    replica.get_state(context).filter(|state| !state.needs_comparison())
}

/// Returns whether the local replica has every write of `blocks` up to `committed`. Otherwise it starts to fetch them.
pub(super) fn fetch_missing_blocks(env: &mut TargetEnv, committed: Position, blocks: &Range<u64>) -> bool {
    let Some(state) = get_proven_state(env.context, env.replica).filter(|state| state.committed >= committed)
    else {
        return false;
    };
    let is_present = !env.context.config.has_safeguard(Safeguard::FetchBeforeRead)
        || env.catch_up.fetches.request_blocks(env.context.now, state, blocks);
    env.replica.has_status_change |= !is_present;
    // A source that is ahead of this log omits the blocks that it has overwritten since.
    is_present && state.source_positions.is_empty()
}

impl Target {
    /// Whether hosts must wait until the restore has ended.
    pub(super) fn is_blocked_by_restore(&self) -> bool {
        self.is_restoring() && !self.can_fetch_blocks
    }

    /// Updates `can_fetch_blocks`.
    pub(super) fn check_restore_sources(&mut self, env: &mut TargetEnv) {
        let can_fetch_blocks = self.is_restoring() && self.probe_restore_sources(env);
        self.has_status_change |= self.can_fetch_blocks != can_fetch_blocks;
        self.can_fetch_blocks = can_fetch_blocks;
    }

    fn probe_restore_sources(&self, env: &mut TargetEnv) -> bool {
        let has_local_session = self.members.get_local().is_some_and(|member| {
            matches!(member.state, SessionState::Streaming { .. }) && !member.is_awaited()
        });
        // The roles of a full comparison may be outdated, and a salvage may start again with other blocks.
        let is_permitted = self.record.is_initialized() && !self.record.requires_full_comparison();
        let state = get_proven_state(env.context, env.replica);
        let Some(state) =
            state.filter(|_| has_local_session && is_permitted && !env.catch_up.has_no_source())
        else {
            return false;
        };
        if state.gaps.is_empty() {
            return self.can_fetch_blocks;
        }
        let has_sources =
            env.catch_up.fetches.probe_sources(env.context.now, state, get_block_count(&self.record));
        env.replica.has_status_change |= env.catch_up.fetches.has_work();
        has_sources
    }
}
