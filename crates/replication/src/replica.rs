//! A replica: its condition, and the history to which its log belongs.

mod scan;
mod session;
mod snapshots;

use voldrain_storage::{ALL_BLOCKS, Gap, LogIndex, Record, ReplicaState};
use voldrain_types::{DiskKey, Epoch, Member, Position, ReplicaId, SequenceNumber, VolumeId, VolumeRecord};

use self::session::{Session, SessionPhase};
use crate::Safeguard;
use crate::block_limit::BlockLimit;
use crate::context::Context;
use crate::message::{Revocation, SessionId};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Condition {
    /// I9: its disk may be old, because it has not been made identical to a chosen log in this run.
    Untrusted,
    Trusted,
    /// Final for this run. It only describes its log.
    Failed,
    /// The replica's log is not in the volume's history. It changes nothing, and describes its log as empty.
    Diverged {
        has_storage_failed: bool,
        /// A lineage has shown it, and the record does not.
        is_forked: bool,
    },
}

pub(crate) struct Replica {
    pub id: ReplicaId,
    pub volume: VolumeId,
    /// `None` while its disk is absent.
    pub disk: Option<DiskKey>,
    condition: Condition,
    /// Whether anything in its `ReplicaStatus` or its gaps may have changed.
    pub has_status_change: bool,
    pub block_limit: BlockLimit,
    /// Whether the record here makes it a full member.
    is_full: bool,
    session: Option<Session>,
    /// The newest session that was opened. An `Open` delayed on an older connection is refused.
    newest_session: (Epoch, SessionId),
    last_index: LogIndex,
}

impl Replica {
    /// Opens or creates the replica. Its disk may be older than any fence it once had, so it starts
    /// fenced at `epoch`, which the controller read after this process started (I9).
    pub fn open(
        context: &mut Context,
        member: &Member,
        record: &VolumeRecord,
        epoch: Epoch,
        is_failed: bool,
    ) -> Self {
        let (id, volume) = (member.replica, record.id);
        context.store.open_replica(id, volume, member.disk);
        let mut replica = Self {
            id,
            disk: context.store.get_state(id).map(|_| context.store.get_disk(id)),
            volume,
            condition: match is_failed || context.store.get_state(id).is_none() {
                true => Condition::Failed,
                false if context.config.has_safeguard(Safeguard::Verification) => Condition::Untrusted,
                false => Condition::Trusted,
            },
            has_status_change: true,
            block_limit: BlockLimit::default(),
            is_full: false,
            session: None,
            newest_session: Default::default(),
            last_index: LogIndex::default(),
        };
        if context.config.has_safeguard(Safeguard::StartupFence) {
            replica.submit(context, Record::Fence(epoch));
        }
        if !replica.is_in_history(context, record) {
            replica.mark_diverged(false);
        }
        replica
    }

    fn mark_diverged(&mut self, is_forked: bool) {
        tracing::warn!(volume = %self.volume, replica = %self.id, "the replica belongs to an abandoned history");
        self.condition = Condition::Diverged { has_storage_failed: self.is_failed(), is_forked };
        self.has_status_change = true;
    }

    /// Ends the session of a replica that a lineage or a comparison has shown to be diverged.
    pub fn mark_forked(&mut self, context: &mut Context) {
        self.mark_diverged(true);
        self.revoke_session(context, Revocation::StorageFailed);
    }

    /// Opens the replica after its disk has returned. The disk may be old, so it is fenced at every epoch that
    /// it has answered in this run.
    pub fn reopen(
        &mut self,
        context: &mut Context,
        member: &Member,
        record: &VolumeRecord,
        epoch: Epoch,
        is_failed: bool,
    ) {
        let newest_session = self.newest_session;
        *self = Self {
            newest_session,
            ..Self::open(context, member, record, epoch.max(newest_session.0), is_failed)
        };
    }

    pub fn is_in_history(&self, context: &Context, record: &VolumeRecord) -> bool {
        // Only `recover volume --from-node` returns to the history of a forked replica.
        let is_chosen =
            record.is_salvaging() && record.target_node == context.node && record.members.len() == 1;
        let is_forked = matches!(self.condition, Condition::Diverged { is_forked: true, .. });
        if (is_forked || self.has_abandoned_source(context)) && !is_chosen {
            return false;
        }
        context
            .store
            .get_state(self.id)
            .is_none_or(|state| record.is_in_history(state.get_last_position().epoch))
    }

    /// Whether this log includes `source`, the committed position of a copy's source, or is going to. A source omits
    /// the blocks that its later entries have overwritten, so those entries must arrive here too.
    pub fn may_copy_from(&self, context: &Context, source: Position, is_source_required: bool) -> bool {
        let Some(state) = self.get_state(context) else { return true };
        let is_ahead_in_older_epoch =
            source > state.committed && !state.contains(source) && source.epoch < state.fenced_epoch;
        // The next target chooses the most advanced log of the required members.
        let may_be_chosen = is_source_required
            && source > state.get_last_position()
            && self.session.as_ref().is_none_or(|session| session.phase == SessionPhase::Opened);
        let may_be_abandoned = is_ahead_in_older_epoch
            && !may_be_chosen
            && context.config.has_safeguard(Safeguard::SourceLineage);
        !may_be_abandoned && !state.lineage.rejects_position(state.committed, source)
    }

    /// Whether this replica's lineage starts after `position`, and so cannot prove that its log includes it.
    pub fn has_lineage_after(&self, context: &Context, position: Position) -> bool {
        self.get_state(context)
            .is_some_and(|state| state.lineage.starts_after_position(state.committed, position))
    }

    /// Makes a full replica incomplete from `epoch` on, until a `HistoryCheck` has compared it.
    pub fn require_comparison(&mut self, context: &mut Context, epoch: Epoch) {
        let is_new = |state: &ReplicaState| state.comparison_epoch.is_none_or(|current| epoch < current);
        if self.is_full && self.get_state(context).is_some_and(is_new) {
            self.submit(context, Record::SetComparisonEpoch(Some(epoch)));
        }
    }

    /// Cancels a comparison that release 0.4.0 has deferred to the next epoch, after a copy from a source of 0.2.0.
    pub fn cancel_deferred_comparison(&mut self, context: &mut Context) {
        if self.get_state(context).is_some_and(|state| state.comparison_epoch > Some(Epoch::default())) {
            self.end_comparison(context);
        }
    }

    pub fn end_comparison(&mut self, context: &mut Context) {
        self.submit(context, Record::SetComparisonEpoch(None));
        self.has_status_change = true;
        self.check_completion(context);
    }

    /// Whether its blocks were copied from a history that its log has left.
    fn has_abandoned_source(&self, context: &Context) -> bool {
        context.store.get_state(self.id).is_some_and(ReplicaState::has_abandoned_source)
            && [Safeguard::SourceLineage, Safeguard::SourcePositions]
                .into_iter()
                .all(|safeguard| context.config.has_safeguard(safeguard))
    }

    pub fn is_diverged(&self) -> bool {
        matches!(self.condition, Condition::Diverged { .. })
    }

    pub fn has_storage_failed(&self) -> bool {
        matches!(self.condition, Condition::Failed | Condition::Diverged { has_storage_failed: true, .. })
    }

    pub fn is_trusted(&self) -> bool {
        self.condition == Condition::Trusted
    }

    pub fn is_failed(&self) -> bool {
        self.condition == Condition::Failed || self.is_diverged()
    }

    pub fn set_trusted(&mut self, is_trusted: bool) {
        if !self.is_failed() {
            self.condition = if is_trusted { Condition::Trusted } else { Condition::Untrusted };
        }
        self.has_status_change = true;
    }

    pub fn mark_failed(&mut self) {
        self.condition = match self.condition {
            Condition::Diverged { is_forked, .. } => {
                Condition::Diverged { has_storage_failed: true, is_forked }
            }
            _ => Condition::Failed,
        };
        self.has_status_change = true;
    }

    /// Returns `None` once the replica has failed.
    pub fn get_state<'a>(&self, context: &'a Context) -> Option<&'a ReplicaState> {
        context.store.get_state(self.id).filter(|_| !self.is_failed())
    }

    pub fn has_session(&self) -> bool {
        self.session.is_some()
    }

    pub fn submit(&mut self, context: &mut Context, record: Record) -> LogIndex {
        if !self.is_failed() {
            self.block_limit.include_record(&record);
            self.last_index = context.store.submit_record(self.id, record);
        }
        self.last_index
    }

    /// Commits the part of the tail that the committed position `known` proves.
    pub fn commit_known(&mut self, context: &mut Context, known: Position) {
        self.commit_proven_entries(context, known, None);
    }

    /// Unless a skip to `skip_position` follows, the commit ends before `ReplicaState::first_damaged_entry`, which may be
    /// sent again.
    fn commit_proven_entries(
        &mut self,
        context: &mut Context,
        known: Position,
        skip_position: Option<Position>,
    ) {
        let Some(state) = self.get_state(context) else { return };
        let first_damaged = state.first_damaged_entry.filter(|_| skip_position.is_none());
        let proven = match skip_position.is_some_and(|to| state.is_salvage_skip(to)) {
            true => state.find_salvaged_sequence(known),
            false => state.find_proven_sequence(known),
        };
        if let Some(proven) = proven {
            let proven = first_damaged.map_or(proven, |first| proven.min(SequenceNumber(first.0 - 1)));
            // A lone commit is not synced, so no reply may wait for its index.
            context.store.submit_record(self.id, Record::Commit(proven));
        }
    }

    /// Declares the blocks complete as they are, for an operator's override.
    pub fn discard_gaps(&mut self, context: &mut Context) {
        let progress = Gap { blocks: ALL_BLOCKS, after: SequenceNumber(u64::MAX) };
        self.submit(context, Record::Install { extents: Vec::new(), progress: Some(progress), source: None });
        self.has_status_change = true;
    }

    /// Follows the record. A full member is a delta on disk only if that disk predates its backfill.
    pub fn set_full(&mut self, context: &mut Context, is_full: bool) {
        self.is_full = is_full;
        if is_full && self.get_state(context).is_some_and(|state| state.delta_start.is_some()) {
            self.submit(context, Record::ConvertDelta { is_backfilled: false });
            self.revoke_session(context, Revocation::Superseded);
            self.set_trusted(false);
        }
    }

    /// Records that this delta holds every earlier write too, and tells the target once that is durable.
    pub fn finish_backfill(&mut self, context: &mut Context) {
        self.submit(context, Record::ConvertDelta { is_backfilled: true });
        if let Some(session) = self.session.as_mut().filter(|session| session.phase == SessionPhase::Complete)
        {
            session.phase = SessionPhase::Converging { complete_at: SequenceNumber(0) };
        }
    }
}
