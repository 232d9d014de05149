//! One volume on this node: its replica, and its target if it has one here.

use std::sync::Arc;

use voldrain_storage::{Extent, ExtentContent, ScanMode, ScanResult, SnapshotReadError};
use voldrain_types::control::Assignment;
use voldrain_types::{
    Epoch, HostError, HostRequest, LatencySummary, Member, NodeId, PathState, ReplicaCondition, ReplicaId,
    ReplicaStatus, Role, Timestamp, VolumeId, VolumeRecord,
};

use crate::block_source::is_repair_scan;
use crate::catch_up::CatchUp;
use crate::context::{Context, ServedScan};
use crate::conversion::Conversion;
use crate::history_check::HistoryCheck;
use crate::message::{Revocation, ScanReply};
use crate::replica::Replica;
use crate::snapshot_reader::SnapshotReader;
use crate::snapshot_repair::SnapshotRepair;
use crate::snapshot_view::SnapshotView;
use crate::target::{Target, TargetEnv};
use crate::verify::{Verification, get_block_count};
use crate::{LinkClass, LinkKey, Output, Reply, Safeguard};

pub(crate) struct Volume {
    pub record: Arc<VolumeRecord>,
    pub replica: Replica,
    pub catch_up: CatchUp,
    pub conversion: Conversion,
    pub snapshot_repair: SnapshotRepair,
    /// The reads of `Replicator::read_snapshot`.
    pub snapshot_reader: SnapshotReader,
    /// The view exists from the first request for a view on.
    view: Option<Box<SnapshotView>>,
    /// The blocks that the store has lost, from this one on, are not queued for repair yet.
    pub next_lost_block: Option<u64>,
    /// For a replica whose disk arrives later. It exceeds the epoch of an unconfirmed record.
    pub startup_fence: Epoch,
    /// Kept when stopped, until the record has a newer epoch, so that it never starts twice (I1).
    target: Option<Box<Target>>,
    /// When a target whose members or hosts the record has changed stops waiting for the handoff request.
    handoff_deadline: Option<Timestamp>,
    /// The barrier that confirms the links of a requested preparation.
    prepare_barrier: Option<u64>,
    verification: Option<Box<Verification>>,
    history_check: Option<Box<HistoryCheck>>,
    path_state: PathState,
    reported_condition: Option<ReplicaCondition>,
    pub has_reported_lost_blocks: bool,
    has_reported_snapshot_repair: bool,
    /// The result of `list_nodes` under which the replicator has indexed this volume.
    pub indexed_nodes: Vec<NodeId>,
    /// Whether the replicator lists this volume for the next `advance`, and for the next tick.
    pub is_woken: bool,
    pub is_ticking: bool,
}

impl Volume {
    pub fn open(
        context: &mut Context,
        record: Arc<VolumeRecord>,
        member: &Member,
        fence: Epoch,
        is_failed: bool,
    ) -> Self {
        Self {
            replica: Replica::open(context, member, &record, fence, is_failed),
            record,
            startup_fence: fence,
            catch_up: CatchUp::default(),
            conversion: Conversion::default(),
            snapshot_repair: SnapshotRepair::default(),
            snapshot_reader: SnapshotReader::default(),
            view: None,
            next_lost_block: Some(0),
            target: None,
            handoff_deadline: None,
            prepare_barrier: None,
            verification: None,
            history_check: None,
            path_state: PathState::Inaccessible,
            reported_condition: None,
            has_reported_lost_blocks: false,
            has_reported_snapshot_repair: false,
            indexed_nodes: Vec::new(),
            is_woken: false,
            is_ticking: false,
        }
    }

    /// Opens a replica whose disk was absent. Its target stops,
    /// so the volume gets a new epoch.
    pub fn reopen_replica(&mut self, context: &mut Context, is_failed: bool) {
        let record = self.record.clone();
        let Some(member) = record.find_member(context.node).filter(|_| self.replica.disk.is_none()) else {
            return;
        };
        if context.store.list_disks().contains(&member.disk) {
            self.shut_down(context, Revocation::StorageFailed);
            self.replica.reopen(context, member, &record, self.startup_fence, is_failed);
            (self.catch_up, self.next_lost_block) = (CatchUp::default(), Some(0));
            self.snapshot_repair = SnapshotRepair::default();
            self.apply_assignment(context, &Assignment { record, should_prepare: false });
        }
    }

    /// Adds this volume to `woken_volumes`, unless it is there.
    pub fn mark_woken(&mut self, woken_volumes: &mut Vec<VolumeId>) {
        if !std::mem::replace(&mut self.is_woken, true) {
            woken_volumes.push(self.record.id);
        }
    }

    fn split_borrow<'a>(
        &'a mut self,
        context: &'a mut Context,
    ) -> (&'a mut Option<Box<Target>>, TargetEnv<'a>) {
        let Self { target, replica, catch_up, conversion, path_state, .. } = self;
        (target, TargetEnv { context, replica, catch_up, conversion, path_state })
    }

    /// Calls `action` with the target, if there is one.
    pub fn with_target<T>(
        &mut self,
        context: &mut Context,
        action: impl FnOnce(&mut Target, &mut TargetEnv) -> T,
    ) -> Option<T> {
        let (target, mut env) = self.split_borrow(context);
        target.as_mut().map(|target| action(target, &mut env))
    }

    pub fn get_target(&self) -> Option<&Target> {
        self.target.as_deref()
    }

    /// Returns `None` unless the volume has a target here.
    pub fn take_member_latencies(&mut self) -> Option<Vec<(NodeId, LatencySummary)>> {
        self.target.as_mut().map(|target| target.take_member_latencies())
    }

    pub fn get_target_epoch(&self) -> Option<Epoch> {
        self.target.as_ref().map(|target| target.get_epoch())
    }

    /// Returns the nodes with a member, also an abandoned one, in the record or in the older one that the target follows.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let records = self.target.iter().map(|target| target.get_record()).chain([&*self.record]);
        let members =
            records.flat_map(|record| record.members.iter().chain(record.lifecycle.get_abandoned_members()));
        let mut nodes = Vec::from_iter(members.map(|member| member.node));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    pub fn has_timeouts(&self) -> bool {
        self.target.is_some()
            || self.replica.has_pending_replies()
            || self.history_check.is_some()
            || self.view.as_ref().is_some_and(|view| view.has_delayed_requests())
            || self.conversion.has_timeouts(&self.record)
            || self.snapshot_repair.has_work()
    }

    pub fn needs_advance(&self) -> bool {
        self.target.as_ref().is_none_or(|target| target.has_status_change)
    }

    /// Returns the live links to the other members.
    fn iter_links<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = (&'a Member, LinkKey)> {
        let remote_members = self.record.members.iter().filter(|member| member.node != context.node);
        remote_members
            .map(|member| (member, context.links.get_key(member.node, self.record.id, LinkClass::Live)))
    }

    pub fn apply_assignment(&mut self, context: &mut Context, assignment: &Assignment) {
        let record = &assignment.record;
        self.cancel_scans_of_dropped_members(context, record);
        if self.record.fill.is_some() || record.fill.is_some() {
            // No host waits for the writes of a fill, which would otherwise throttle its own reads.
            context.store.set_awaited(self.replica.id, record.fill.is_none());
        }
        self.record = record.clone();
        self.replica.block_limit.raise_to(get_block_count(record));
        if let Some(member) = record.find_member(context.node) {
            self.replica.set_full(context, member.is_full());
            if member.role.is_required() {
                self.replica.cancel_deferred_comparison(context);
            }
            self.catch_up.backfill.set_enabled(member.is_backfilling(), self.replica.get_state(context));
            self.replica.has_status_change |= member.is_backfilling();
        }
        for start in record.iter_delta_starts() {
            self.replica.commit_known(context, start);
        }
        self.prepare_barrier = assignment
            .should_prepare
            .then(|| self.prepare_barrier.unwrap_or(context.links.get_next_barrier()));
        let is_own_run =
            record.target_run == context.config.run || !context.config.has_safeguard(Safeguard::EpochPerRun);
        if self.get_target_epoch() == Some(record.epoch) {
            self.with_target(context, |target, env| {
                // A restored store takes the epoch away from a target whose record it changes without confirmation.
                if !is_own_run {
                    target.stop(env);
                } else if !target.is_stopped() {
                    target.update_record(env, record.clone());
                }
            });
        } else if record.handoff_node == Some(context.node) && record.target_node != context.node {
            // The old target serves until the new one is ready, whichever hears of the epoch first. The new one may
            // hear of it only from the next leader, so there is no deadline while the old record is equivalent.
            let is_equivalent = self.get_target().map(Target::get_record).is_none_or(|old| {
                (old.size_bytes, &old.members, &old.attachments)
                    == (record.size_bytes, &record.members, &record.attachments)
            });
            if !is_equivalent {
                self.handoff_deadline.get_or_insert(context.now + context.config.link_timeout);
            }
        } else {
            self.remove_target(context);
            if record.target_node == context.node && is_own_run {
                let (target, mut env) = self.split_borrow(context);
                *target = Some(Box::new(Target::start(&mut env, record.clone())));
            }
        }
    }

    /// Fails the copies and comparisons that wait for a member which `record` drops, because its node may be frozen.
    fn cancel_scans_of_dropped_members(&self, context: &mut Context, record: &VolumeRecord) {
        let is_streaming = |record: &VolumeRecord, node| {
            record.find_member(node).is_some_and(|member| member.role != Role::Stale)
        };
        for member in &self.record.members {
            if is_streaming(&self.record, member.node) && !is_streaming(record, member.node) {
                let scans = context.requested_scans.iter().filter(|(tag, scan)| {
                    scan.volume == record.id
                        && scan.link.is_some_and(|key| key.node == member.node)
                        && !self
                            .verification
                            .as_ref()
                            .is_some_and(|verification| verification.has_scan(**tag))
                });
                context.local_replies.extend(scans.map(|(tag, _)| Reply::Scan { tag: *tag, result: None }));
            }
        }
    }

    fn remove_target(&mut self, context: &mut Context) {
        self.with_target(context, Target::stop);
        self.target = None;
        self.handoff_deadline = None;
    }

    /// Ends all use of the replica, because it is deleted or has failed.
    pub fn shut_down(&mut self, context: &mut Context, revocation: Revocation) {
        self.with_target(context, Target::stop);
        self.prepare_barrier = None;
        self.split_borrow(context).1.set_path_state(PathState::Inaccessible);
        self.replica.revoke_session(context, revocation);
        self.replica.mark_failed();
        self.abort_verification(context);
        self.conversion.abort(context, &self.replica);
        for tag in self.snapshot_reader.cancel_reads() {
            context
                .outputs
                .push_back(Output::SnapshotRead { tag, result: Err(SnapshotReadError::Unavailable) });
        }
        self.view.take().into_iter().for_each(|view| view.fail_requests(context));
        let volume = self.record.id;
        for (_, (_, resource, charge)) in context.reads.extract_if(|_, (reader, ..)| *reader == volume) {
            context.credits.release(resource, charge, None);
        }
        let scans: Vec<_> = context.served_scans.extract_if(.., |_, scan| scan.volume == volume).collect();
        for (_, scan) in scans {
            context.send_reply(scan.connection, Reply::Scan { tag: scan.request_tag, result: None });
        }
    }

    pub fn handle_host_request(&mut self, context: &mut Context, request: HostRequest) {
        // A target that awaits its handoff follows an older record, which may lack the fill.
        if self.path_state != (PathState::Optimized { epoch: request.epoch }) || self.record.bars_hosts() {
            context.respond_to_host(request.tag, Err(HostError::Inaccessible));
        } else if self.record.is_view() {
            self.view.get_or_insert_default().handle_host_request(context, &self.record, request);
        } else {
            self.with_target(context, |target, env| target.handle_host_request(env, request));
        }
    }

    pub fn list_allocation(
        &mut self,
        context: &mut Context,
        request_id: u64,
        epoch: Epoch,
        first_block: u64,
    ) {
        if self.record.is_view() {
            return self.view.get_or_insert_default().list_allocation(
                context,
                &self.record,
                request_id,
                first_block,
            );
        }
        let allocation =
            self.with_target(context, |target, env| target.list_allocation(env, epoch, first_block));
        context.outputs.push_back(Output::AllocationListed { request_id, allocation: allocation.flatten() });
    }

    pub fn start_verification(
        &mut self,
        context: &mut Context,
        request_id: u64,
        is_deferrable: bool,
    ) -> Result<(), String> {
        let committed = self.target.as_ref().and_then(|target| target.get_committed());
        let committed = committed.ok_or("the volume's target is not serving on this node")?;
        match &mut self.verification {
            Some(verification) => verification.queue_request(request_id),
            None => {
                self.verification = Some(Box::new(Verification::start(
                    context,
                    &self.record,
                    committed,
                    vec![request_id],
                    is_deferrable,
                )))
            }
        }
        Ok(())
    }

    /// Whether the `reply` to the copy `tag` may contain a misplaced block. A repair may replace an intact weak block,
    /// so it trusts no single source either, which may have been rebuilt from a misplaced one.
    pub fn needs_ballot(&self, context: &Context, tag: u64, reply: &ScanReply) -> bool {
        reply.result.has_weak_checksums == Some(true)
            || self.catch_up.repairs.has_request(tag) && context.store.has_weak_checksums(self.replica.id)
    }

    pub fn check_copy(&mut self, context: &mut Context, tag: u64, source: ReplicaId, reply: ScanReply) {
        let is_repair = self.catch_up.repairs.has_request(tag);
        self.conversion.check_copy(context, (&self.record, &self.replica), tag, (source, reply), is_repair);
    }

    /// Handles the reply to a scan that is no copy.
    pub fn handle_scan_reply(&mut self, context: &mut Context, tag: u64, reply: Option<ScanReply>) {
        if self.snapshot_reader.has_scan(tag) {
            let finished = self.snapshot_reader.handle_reply(context, self.record.id, tag, reply);
            return context
                .outputs
                .extend(finished.map(|(tag, result)| Output::SnapshotRead { tag, result }));
        }
        if let Some(view) = self.view.as_mut().filter(|view| view.has_scan(tag)) {
            return view.handle_reply(context, &self.record, tag, reply);
        }
        if self.get_target().is_some_and(|target| target.has_fill_scan(tag)) {
            self.with_target(context, |target, env| target.handle_fill_reply(env, tag, reply));
            return;
        }
        let Some(reply) = self.conversion.handle_reply(context, (&self.record, &self.replica), tag, reply)
        else {
            return;
        };
        if self.get_target().is_some_and(|target| target.has_repeated_read(tag)) {
            self.with_target(context, |target, env| target.handle_repeated_read(env, tag, reply));
            return;
        }
        if self.snapshot_repair.has_scan(tag) {
            return self.snapshot_repair.handle_reply(context, &mut self.replica, reply);
        }
        if let Some(check) = self.history_check.as_mut().filter(|check| check.has_scan(tag)) {
            return check.handle_reply(context, &self.record, &mut self.replica, tag, reply);
        }
        let Some(committed) = self.target.as_ref().and_then(|target| target.get_committed()) else {
            return self.abort_verification(context);
        };
        let Some(verification) = &mut self.verification else { return };
        let result = verification.handle_reply(context, &self.record, committed, tag, reply);
        if let Some(result) = result
            && let Some(verification) = self.verification.take()
        {
            let request_ids = verification.finish(context, result);
            self.verification = (!request_ids.is_empty())
                .then(|| Box::new(Verification::start(context, &self.record, committed, request_ids, false)));
        }
    }

    fn abort_verification(&mut self, context: &mut Context) {
        if let Some(verification) = self.verification.take() {
            verification.abort(context, "the volume's target stopped during the comparison");
        }
    }

    /// Queues the repair of the blocks that a scan of this replica found corrupt, and the conversion of those with weak
    /// checksums. Removes the corrupt blocks beyond the end of the volume from `result`.
    pub fn handle_corrupt_blocks(&mut self, now: Timestamp, scan: &ServedScan, result: &mut ScanResult) {
        let is_suppressed = is_repair_scan(scan.mode) && now < self.catch_up.repairs.suppressed_until;
        // `SnapshotRepair` copies the versions that a snapshot has lost.
        let needs_repair = |extent: &&Extent| {
            extent.content == ExtentContent::Corrupt
                && (extent.stamp.0 > 0 || scan.mode.get_snapshot().is_none())
        };
        for extent in result.extents.iter().filter(needs_repair).filter(|_| !is_suppressed) {
            tracing::warn!(volume = %self.record.name, blocks = ?extent.blocks, "blocks failed their checksum");
            self.catch_up.repairs.request_repair(extent.blocks.clone());
            self.replica.has_status_change = true;
        }
        if let Some(first) = result.extents.first().filter(|_| result.has_weak_checksums == Some(true)) {
            self.conversion
                .start_walk(first.blocks.start, matches!(scan.mode, ScanMode::Checksums | ScanMode::Hashes));
        }
        self.replica.block_limit.remove_excess_corruption(result);
    }

    pub fn forget_reported_status(&mut self) {
        self.reported_condition = None;
        self.replica.has_status_change = true;
        if let Some(target) = &mut self.target {
            target.forget_reported_status();
        }
    }

    fn is_repairing_snapshots(&self, context: &Context) -> bool {
        self.snapshot_repair.is_repairing(context, self.replica.id)
            && self.replica.get_state(context).is_some()
    }

    fn has_lost_blocks(&self, context: &Context) -> bool {
        self.replica.get_state(context).is_some()
            && (self.catch_up.repairs.has_work()
                || context.store.find_lost_blocks(self.replica.id, 0).is_some()
                || self.snapshot_repair.is_repairing(context, self.replica.id))
    }

    /// Leaves room in the queue for the repairs that reads wait for.
    fn request_lost_blocks(&mut self, context: &Context) {
        while let Some(first_block) = self.next_lost_block.filter(|_| self.catch_up.repairs.has_capacity()) {
            let blocks = context.store.find_lost_blocks(self.replica.id, first_block);
            self.next_lost_block = blocks.as_ref().map(|blocks| blocks.end);
            self.replica.has_status_change |=
                blocks.is_some_and(|blocks| self.catch_up.repairs.request_repair(blocks));
        }
    }

    /// Acts on the events of this batch. Returns a deadline that cannot wait for the periodic tick.
    pub fn advance(&mut self, context: &mut Context) -> Option<Timestamp> {
        self.conversion.advance(context, &self.record, &mut self.replica, &mut self.catch_up);
        self.request_lost_blocks(context);
        self.snapshot_repair.advance(context, &self.record, &self.replica);
        if HistoryCheck::find_due_state(context, &self.replica).is_some() {
            self.history_check.get_or_insert_default().advance(context, &self.record, &self.replica);
            self.replica.has_status_change |= self.has_no_source(context)
                != (self.reported_condition == Some(ReplicaCondition::Incomplete { has_source: false }));
        } else {
            self.history_check = None;
        }
        self.replica.has_status_change |= self.has_reported_lost_blocks && !self.has_lost_blocks(context);
        self.replica.has_status_change |=
            self.has_reported_snapshot_repair != self.is_repairing_snapshots(context);
        let deadline = self.with_target(context, |target, env| {
            target.advance(env);
            target.get_urgent_deadline(env)
        });
        self.catch_up.repairs.lost_blocks.clear();
        self.conversion.read_verdicts.clear();
        let state = match self.target.as_ref().filter(|target| !target.is_stopped()) {
            Some(target) => target.get_path_state(),
            None if self.is_prepared(context) => PathState::NonOptimized,
            None => PathState::Inaccessible,
        };
        self.split_borrow(context).1.set_path_state(state);
        deadline.flatten()
    }

    /// Whether a preparation is requested and every required member's link has answered since.
    fn is_prepared(&self, context: &mut Context) -> bool {
        let Some(barrier) = self.prepare_barrier.filter(|_| !self.replica.is_failed()) else { return false };
        let unconfirmed_links: Vec<LinkKey> = self
            .iter_links(context)
            .filter(|(member, key)| {
                member.role.is_required() && context.links.get_confirmed_barrier(*key) < barrier
            })
            .map(|(_, key)| key)
            .collect();
        for key in &unconfirmed_links {
            context.links.open(context.now, *key, &mut context.outputs);
            context.links.request_barrier(*key, self.record.id);
        }
        unconfirmed_links.is_empty()
    }

    /// Whether no member supplies the replica's gaps, or can be compared with the replica of a target.
    fn has_no_source(&self, context: &Context) -> bool {
        match &self.history_check {
            Some(check) => check.has_no_source() && self.record.target_node == context.node,
            None => self.catch_up.has_no_source(),
        }
    }

    pub fn report_replica_status(&mut self, context: &mut Context) {
        let state = self.replica.get_state(context);
        let condition = match state {
            None if self.replica.disk.is_none() => ReplicaCondition::DiskClosed,
            None if self.replica.is_diverged() => ReplicaCondition::Diverged,
            None if context.store.is_damaged(self.replica.id) => ReplicaCondition::Damaged,
            None => ReplicaCondition::Failed,
            Some(_) if self.replica.is_trusted() => ReplicaCondition::Trusted,
            Some(state) if state.get_last_position().sequence.0 == 0 => {
                ReplicaCondition::Empty { has_lost_records: state.has_lost_records }
            }
            Some(state) if !state.is_complete() => {
                ReplicaCondition::Incomplete { has_source: !self.has_no_source(context) }
            }

            Some(_) => ReplicaCondition::Untrusted,
        };
        let has_lost_blocks = self.has_lost_blocks(context);
        let is_repairing_snapshots = self.is_repairing_snapshots(context);
        let has_changed = (self.has_reported_lost_blocks, self.has_reported_snapshot_repair)
            != (has_lost_blocks, is_repairing_snapshots);
        (self.has_reported_lost_blocks, self.has_reported_snapshot_repair) =
            (has_lost_blocks, is_repairing_snapshots);
        if self.reported_condition.replace(condition) != Some(condition) || has_changed {
            let fenced_epoch = state.map_or(Epoch::default(), |state| state.fenced_epoch);
            let (volume, replica) = (self.record.id, self.replica.id);
            let status = ReplicaStatus {
                volume,
                replica,
                fenced_epoch,
                condition,
                has_lost_blocks,
                is_repairing_snapshots,
            };
            context.outputs.push_back(Output::ReplicaStatus(status));
        }
    }

    /// Applies all timeouts. Returns whether any is still running.
    pub fn handle_tick(&mut self, context: &mut Context) -> bool {
        let is_replaced = self
            .get_target()
            .is_some_and(|target| target.is_stopped() && target.get_epoch() < self.record.epoch);
        if is_replaced || self.handoff_deadline.is_some_and(|deadline| context.now >= deadline) {
            self.remove_target(context);
        }
        self.replica.report_progress(context);
        self.view.iter_mut().for_each(|view| view.handle_tick(context, &self.record));
        let is_converting = self.conversion.handle_tick(&self.record);
        self.with_target(context, Target::handle_tick).unwrap_or(false)
            || is_converting
            || self.view.as_ref().is_some_and(|view| view.has_delayed_requests())
            || self.snapshot_repair.has_work()
            || self.replica.has_pending_replies()
            || self.handoff_deadline.is_some()
            || self.history_check.is_some()
    }
}
