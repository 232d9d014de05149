//! Serves scans of a replica's blocks to other nodes.

use std::ops::Range;

use voldrain_storage::{ReplicaState, SEQUENCE_JUMP, ScanMode, ScanResult, Urgency};
use voldrain_types::{BLOCK_SIZE, Epoch, MAX_TRANSFER_BYTES, SequenceNumber};

use super::Replica;
use crate::context::{Context, ServedScan};
use crate::message::{ScanReply, ScanRequest};
use crate::{ConnectionId, Reply, Safeguard};

/// Returns the end of the first of `blocks` that lack no write up to `after`, and the number up to which they lack none.
fn find_covered_prefix(
    state: &ReplicaState,
    blocks: &Range<u64>,
    after: SequenceNumber,
) -> Option<(u64, SequenceNumber)> {
    let later_gaps = state.gaps.iter().filter(|gap| gap.blocks.end > blocks.start);
    let open_gap = later_gaps.clone().find(|gap| gap.after <= after);
    let end = open_gap.map_or(blocks.end, |gap| gap.blocks.start.min(blocks.end));
    let covered_through = later_gaps.filter(|gap| gap.blocks.start < end).map(|gap| gap.after).min();
    (end > blocks.start).then(|| (end, covered_through.unwrap_or(state.committed.sequence)))
}

impl Replica {
    /// Starts a scan for another member. Returns false if this replica cannot serve it.
    pub fn serve_scan(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        epoch: Epoch,
        request_tag: u64,
        scan: ScanRequest,
    ) -> bool {
        let mut scan =
            ScanRequest { mode: if scan.prefers_hashes { ScanMode::Hashes } else { scan.mode }, ..scan };
        // The requester would ask another source only after its timeout.
        if self.disk.is_some_and(|disk| context.disk_monitors.is_hung(disk)) {
            return false;
        }
        self.commit_known(context, scan.known_committed);
        let Some(state) = self.get_state(context) else { return false };
        let covered_after = state.delta_start.unwrap_or_default().sequence;
        let mut covered_through =
            state.gaps.iter().map(|gap| gap.after).min().unwrap_or(state.committed.sequence);
        let is_covered = match scan.mode {
            ScanMode::Changes { .. } if scan.accepts_holes => {
                // Until the target has made it skip, its tail may hold writes that the scan would miss.
                if state.committed.sequence < scan.known_committed.sequence {
                    return false;
                }
                true
            }
            ScanMode::Changes { through, .. } if !context.config.has_safeguard(Safeguard::SourceCoverage) => {
                covered_through = through;
                true
            }
            ScanMode::Changes { after, .. } => {
                // Two members that catch up must tell each other of a lost block that one of them has already copied.
                if after >= covered_through
                    && let Some(coverage) = find_covered_prefix(state, &scan.blocks, after)
                {
                    (scan.blocks.end, covered_through) = coverage;
                }
                (covered_after..covered_through).contains(&after)
            }
            ScanMode::Snapshot { .. } | ScanMode::SnapshotRanges { .. } | ScanMode::Revert { .. } => {
                self.can_serve_snapshot(context, scan.mode, scan.known_committed)
            }
            ScanMode::Contents | ScanMode::Checksums | ScanMode::Hashes => {
                let is_own_comparison = connection == ConnectionId::LOCAL
                    && scan.mode != ScanMode::Contents
                    && state.needs_comparison();
                covered_after.0 == 0
                    && (self.is_trusted() || is_own_comparison)
                    && covered_through >= scan.known_committed.sequence
            }
        };
        let (committed, known) = (state.committed, scan.known_committed);
        let precedes_salvage = known.sequence.0.saturating_sub(committed.sequence.0) >= SEQUENCE_JUMP;
        let is_other_history = precedes_salvage || state.lineage.excludes_position(committed, known);
        let is_immutable = matches!(scan.mode, ScanMode::Snapshot { .. } | ScanMode::SnapshotRanges { .. });
        if scan.blocks.is_empty() || (!is_immutable && (epoch < state.fenced_epoch || is_other_history)) {
            return false;
        }
        // Its position no longer shows the requester that its blocks may be of another history.
        let is_unproven = state.needs_comparison() && matches!(scan.mode, ScanMode::Changes { .. });
        if !is_covered || is_unproven {
            // Unlike a refusal, an empty reply tells the requester not to wait for this replica.
            let ScanMode::Changes { after, .. } = scan.mode else { return false };
            let next_block = scan.blocks.start;
            let is_lacking = state.get_last_position().sequence <= after
                || (after < state.gap_end.sequence
                    && state.gaps.iter().any(|gap| gap.blocks.contains(&next_block) && gap.after <= after));
            if is_lacking {
                let reply = ScanReply {
                    result: ScanResult { next_block, ..ScanResult::default() },
                    covered_through: after,
                    committed: Some(committed),
                    source_positions: Vec::new(),
                    snapshots: Default::default(),
                };
                context.send_reply(connection, Reply::Scan { tag: request_tag, result: Some(reply) });
            }
            return is_lacking;
        }
        let (max_bytes, urgency) = match (scan.is_immediate, scan.is_deferrable) {
            (true, _) => (MAX_TRANSFER_BYTES + BLOCK_SIZE, Urgency::Immediate),
            (false, true) => (context.config.copy_bytes, Urgency::Deferrable),
            (false, false) => (context.config.copy_bytes, Urgency::Normal),
        };
        let (tag, max_bytes) = (context.allocate_tag(), max_bytes.min(scan.max_bytes as usize));
        context.served_scans.insert(
            tag,
            ServedScan {
                volume: self.volume,
                connection,
                request_tag,
                covered_through,
                mode: scan.mode,
                known_committed: known,
            },
        );
        context.store.start_scan(tag, self.id, scan.blocks, scan.mode, max_bytes, urgency);
        true
    }
}
