//! Copies all older versions of the blocks in which a snapshot is damaged, from another in-sync replica or a delta.
//!
//! It runs beside the catch-up, one scan at a time. A *pass* asks each source once for each damaged range. What no source
//! has intact waits for the next pass.

use std::ops::Range;
use std::time::Duration;

use voldrain_storage::{
    CopySource, ExtentContent, LostVersions, OlderVersions, Record, ReplicaState, ScanMode, StampRange,
};
use voldrain_types::{Backoff, ReplicaId, Role, SequenceNumber, Timestamp, VolumeRecord};

use crate::Safeguard;
use crate::context::Context;
use crate::message::{ScanReply, ScanRequest};
use crate::replica::Replica;

/// The longest wait for the next pass while a member may have the versions.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

struct PendingScan {
    tag: u64,
    source: ReplicaId,
    blocks: Range<u64>,
    /// If the source is a delta, it has no version up to this number.
    delta_start: Option<SequenceNumber>,
    is_source_required: bool,
    /// The replica's committed number when the scan started.
    through: SequenceNumber,
}

pub(crate) struct SnapshotRepair {
    /// Where the pass continues. `None` while no block is known to be damaged.
    next_block: Option<u64>,
    pending: Option<PendingScan>,
    /// The sources that cannot repair `next_block`, each with the next block that it may be able to.
    failed_sources: Vec<(ReplicaId, u64)>,
    /// Whether this pass, and whether the previous one, has left a block damaged.
    has_failure: bool,
    had_failure: bool,
    /// Whether damage has been found that this pass may have passed.
    has_new_damage: bool,
    /// Whether a source has given no usable answer in this pass, so that it may have the versions.
    has_silent_source: bool,
    backoff: Backoff<100, 60_000>,
    retry_at: Timestamp,
}

impl Default for SnapshotRepair {
    fn default() -> Self {
        Self {
            next_block: Some(0),
            pending: None,
            failed_sources: Vec::new(),
            has_failure: false,
            had_failure: false,
            has_new_damage: false,
            has_silent_source: false,
            backoff: Backoff::default(),
            retry_at: Timestamp::ZERO,
        }
    }
}

/// Whether the replica knows every snapshot that the versions of a repair can belong to.
fn can_install(state: &ReplicaState) -> bool {
    state.is_complete() && state.source_positions.is_empty() && state.delta_start.is_none()
}

impl SnapshotRepair {
    /// Follows `StoreEvent::SnapshotsDamaged`.
    pub fn handle_damage(&mut self) {
        self.has_new_damage |= self.pending.is_some() || self.next_block > Some(0);
        self.next_block.get_or_insert(0);
        (self.had_failure, self.retry_at) = (false, Timestamp::ZERO);
    }

    pub fn has_work(&self) -> bool {
        self.next_block.is_some()
    }

    /// Whether the replica has damaged blocks that another one may still supply.
    pub fn is_repairing(&self, context: &Context, replica: ReplicaId) -> bool {
        self.has_work()
            && !self.had_failure
            && context.store.find_damaged_snapshot_blocks(replica, 0).is_some()
    }

    pub fn has_scan(&self, tag: u64) -> bool {
        self.pending.as_ref().is_some_and(|pending| pending.tag == tag)
    }

    /// Requests the next scan, if one is due.
    pub fn advance(&mut self, context: &mut Context, record: &VolumeRecord, replica: &Replica) {
        let Some(first_block) =
            self.next_block.filter(|_| self.pending.is_none() && context.now >= self.retry_at)
        else {
            return;
        };
        let Some(state) = replica.get_state(context) else { return self.next_block = None };
        let Some(blocks) = context.store.find_damaged_snapshot_blocks(replica.id, first_block) else {
            return self.end_pass(context.now, first_block > 0);
        };
        if !can_install(state) {
            return;
        }
        let has_failed = |replica| self.failed_sources.iter().any(|(failed, _)| *failed == replica);
        // A delta may have the only intact copy of a version that was written while the other replicas were away.
        let deltas = record.members.iter().filter(|member| {
            member.get_delta_start().is_some() && context.config.has_safeguard(Safeguard::DeltaVersions)
        });
        let mut sources = record.members.iter().filter(|member| member.role == Role::InSync).chain(deltas);
        let Some(source) = sources.find(|member| member.replica != replica.id && !has_failed(member.replica))
        else {
            tracing::debug!(volume = %record.name, ?blocks, "no member has repaired the older versions");
            self.has_silent_source |=
                record.members.iter().any(|member| member.is_full() && member.role != Role::InSync);
            let next_blocks = self.failed_sources.drain(..).map(|(_, block)| block);
            (self.next_block, self.has_failure) = (Some(next_blocks.fold(blocks.end, u64::min)), true);
            return;
        };
        let (committed, epoch) = (state.committed, record.epoch.max(state.fenced_epoch));
        let delta_start = source.get_delta_start().map(|start| start.sequence);
        let scan = ScanRequest {
            blocks: blocks.clone(),
            mode: ScanMode::Changes { after: delta_start.unwrap_or_default(), through: committed.sequence },
            known_committed: committed,
            max_bytes: context.config.copy_bytes as u32,
            accepts_holes: false,
            prefers_hashes: false,
            is_deferrable: false,
            is_immediate: false,
        };
        let tag = context.request_scan(record.id, epoch, source, scan);
        self.pending = Some(PendingScan {
            tag,
            source: source.replica,
            blocks,
            delta_start,
            is_source_required: source.role.is_required(),
            through: committed.sequence,
        });
    }

    /// `may_have_damage` is false if the pass has found no damaged block.
    fn end_pass(&mut self, now: Timestamp, may_have_damage: bool) {
        self.had_failure = std::mem::take(&mut self.has_failure) & !std::mem::take(&mut self.has_new_damage);
        if !self.had_failure {
            self.backoff.reset();
        }
        self.next_block = may_have_damage.then_some(0);
        let max_delay =
            if std::mem::take(&mut self.has_silent_source) { MAX_RETRY_DELAY } else { Duration::MAX };
        self.retry_at = if may_have_damage {
            now + self.backoff.record_failure().min(max_delay)
        } else {
            Timestamp::ZERO
        };
    }

    pub fn handle_reply(&mut self, context: &mut Context, replica: &mut Replica, reply: Option<ScanReply>) {
        let Some(PendingScan { source, blocks, delta_start, is_source_required, through, .. }) =
            self.pending.take()
        else {
            return;
        };
        // A source with `source_positions` may hold a version that is older here as its latest one.
        let is_usable = |reply: &ScanReply| {
            (reply.covered_through >= through || delta_start.is_some())
                && reply.source_positions.is_empty()
                && reply.committed.is_some_and(|position| {
                    replica.may_copy_from(context, position, is_source_required)
                        && (delta_start.is_none() || !replica.has_lineage_after(context, position))
                })
                && replica.get_state(context).is_some_and(|state| {
                    can_install(state) && state.list_retained_snapshots().all(|sequence| sequence <= through)
                })
        };
        let Some(ScanReply { mut result, covered_through, committed, snapshots, .. }) =
            reply.filter(is_usable)
        else {
            self.has_silent_source = true;
            return self.failed_sources.push((source, blocks.end));
        };
        self.has_silent_source |= result.has_read_error;
        // A delta that has been dropped is behind, so its latest version of a block may be an older one here.
        let is_behind = covered_through < through;
        if is_behind {
            result.older_versions.extents.extend(result.extents);
            result.older_versions.extents.sort_by_key(|extent| extent.blocks.start);
        }
        let OlderVersions { extents, mut losses } = result.older_versions;
        let (corrupt_extents, extents): (Vec<_>, _) =
            extents.into_iter().partition(|extent| extent.content == ExtentContent::Corrupt);
        losses.extend(corrupt_extents.into_iter().map(|extent| LostVersions {
            blocks: extent.blocks,
            stamps: StampRange::new_single(extent.stamp),
        }));
        if let Some(start) = delta_start {
            let stamps = if is_behind { StampRange::ALL } else { StampRange::new_through(start) };
            losses.push(LostVersions { blocks: blocks.start..result.next_block, stamps });
        }
        let first_damaged = losses.iter().map(|lost| lost.blocks.clone()).min_by_key(|damaged| damaged.start);
        let end = first_damaged.as_ref().map_or(result.next_block, |damaged| damaged.start);
        // The source may have applied a deletion that this log has yet to reach.
        let copy_source =
            Some(CopySource { positions: committed.into_iter().collect(), ..CopySource::default() });
        replica.submit(context, Record::Install { extents: Vec::new(), progress: None, source: copy_source });
        replica.release_source_snapshots(context, &snapshots);
        // The intact versions of a damaged block help too, because two replicas may each lack another one.
        replica.submit_older_versions(
            context,
            OlderVersions { extents, losses },
            blocks.start..result.next_block,
        );
        tracing::debug!(replica = %replica.id, %source, ?blocks, ?first_damaged, "copied older versions");
        if end > blocks.start {
            self.next_block = Some(end);
            self.failed_sources.clear();
        } else {
            self.failed_sources.push((source, first_damaged.map_or(blocks.end, |damaged| damaged.end)));
        }
    }
}
