//! The log of a salvage, which continues a volume from members that may lack acknowledged writes.
//!
//! The new log starts far beyond every member's, so each member gets a gap. The target fills its own with
//! whatever the others have (`catch_up::salvage`), and the others fill theirs from the target.

use std::cmp::Reverse;

use voldrain_storage::SEQUENCE_JUMP;
use voldrain_types::{Member, MemberKind, Position, ReplicaId, SequenceNumber};

use crate::message::LogSummary;

/// Whether `position` belongs to an interrupted salvage that `other` precedes.
fn has_skipped(position: Position, other: Position) -> bool {
    position.sequence.0 > other.sequence.0 + SEQUENCE_JUMP / 2
}

/// Returns the members whose committed entries the latest history lacks. Their stamps name other writes. A member
/// that precedes the lineage counts too if it can add no write, because the latest member is a complete replica.
pub(super) fn list_forked_replicas(logs: &[(&Member, &LogSummary)]) -> Vec<ReplicaId> {
    let Some((latest_member, latest)) = logs.iter().max_by_key(|(_, summary)| summary.committed) else {
        return Vec::new();
    };
    let is_forked = |position: Position| {
        !has_skipped(position, latest.committed)
            && latest.lineage.rejects_position(latest.committed, position)
    };
    let is_dispensable = |summary: &LogSummary| {
        latest_member.is_full()
            && !latest.has_gaps
            && latest.lineage.starts_after_position(latest.committed, summary.get_last_position())
    };
    logs.iter()
        .filter(|(_, summary)| is_forked(summary.committed) || is_dispensable(summary))
        .map(|(member, _)| member.replica)
        .collect()
}

/// Returns the members whose blocks may be of an abandoned history: their comparison is pending, or no chain of lineages
/// leads from the latest log to theirs.
pub(super) fn list_unproven_replicas(logs: &[(&Member, &LogSummary)]) -> Vec<ReplicaId> {
    let mut logs = logs.to_vec();
    logs.sort_by_key(|(_, summary)| Reverse(summary.committed));
    let (mut proven_logs, mut unproven_replicas) = (Vec::<&LogSummary>::new(), Vec::new());
    for (member, summary) in logs {
        let is_proof = |later: &&LogSummary| {
            // An interrupted salvage has made this check before it replaced a lineage.
            has_skipped(later.committed, summary.committed)
                || has_skipped(summary.committed, later.committed)
                || !(later.lineage.starts_after_position(later.committed, summary.get_last_position())
                    || later.lineage.excludes_position(later.committed, summary.committed))
        };
        let is_log_proven = proven_logs.is_empty() || proven_logs.iter().any(is_proof);
        proven_logs.extend(is_log_proven.then_some(summary));
        unproven_replicas.extend((!is_log_proven || summary.needs_comparison).then_some(member.replica));
    }
    unproven_replicas
}

/// Returns each member that may hold committed writes which the other members do not cover, with the number of its last
/// one. A member with gaps, or a delta without a recorded start, may hold any write and covers none, apart from what
/// an interrupted salvage has recorded.
pub(super) fn list_last_copies(logs: &[(&Member, &LogSummary)]) -> Vec<(ReplicaId, SequenceNumber)> {
    let mut covered_ranges = Vec::from_iter(logs.iter().filter_map(|(member, summary)| {
        let start = if member.is_full() { Position::default() } else { member.get_delta_start()? };
        let end = match summary.has_gaps {
            true => summary.salvage_bounds?.covered_through,
            false => summary.get_last_position().sequence,
        };
        Some((start.sequence, end, member.replica))
    }));
    covered_ranges.sort_unstable();
    let find_last_copy = |(member, summary): &(&Member, &LogSummary)| {
        let start = match member.kind {
            MemberKind::Delta { start: Some(start) } => start.sequence,
            _ => SequenceNumber(0),
        };
        let others = covered_ranges.iter().filter(|(.., replica)| *replica != member.replica);
        let covered_through = others.fold(
            start,
            |end, (other_start, other_end, _)| {
                if *other_start <= end { end.max(*other_end) } else { end }
            },
        );
        let max_stamp = summary.salvage_bounds.map_or(summary.committed.sequence, |bounds| bounds.max_stamp);
        (covered_through < max_stamp).then_some((member.replica, max_stamp))
    };
    logs.iter().filter_map(find_last_copy).collect()
}

/// Returns the position at which the new log starts, and the positions that count as committed.
///
/// A member learns of a commit late, so its tail may hold acknowledged writes. An entry there counts as
/// committed if another member's lineage includes it, or if no more advanced member has a say about its number.
pub(super) fn plan_salvage(logs: &[(&Member, &LogSummary)]) -> (Position, Vec<Position>) {
    // An entry with a corrupt block counts too. That block fails, unless another member has it.
    let summaries = Vec::from_iter(logs.iter().map(|(_, summary)| LogSummary {
        tail_positions: [&summary.tail_positions[..], &summary.damaged_positions].concat(),
        ..(*summary).clone()
    }));
    let logs = &Vec::from_iter(logs.iter().map(|(member, _)| *member).zip(&summaries));
    // The end of each epoch counts, because it also proves the entries of a member that lacks the next epoch.
    let list_kept_ends = |(_, summary): &(&Member, &LogSummary)| {
        let advanced_logs = logs.iter().filter(|(_, other)| {
            other.get_last_position() > summary.get_last_position()
                && !other.lacks_committed(summary.committed)
        });
        let limit =
            advanced_logs.map(|(member, _)| member.get_delta_start().unwrap_or_default().sequence).min();
        let is_kept = |position: &Position| limit.is_none_or(|limit| position.sequence <= limit);
        let kept = &summary.tail_positions[..summary.tail_positions.partition_point(is_kept)];
        Vec::from_iter(
            kept.chunk_by(|first, second| first.epoch == second.epoch).flat_map(<[_]>::last).copied(),
        )
    };
    let last_positions = logs.iter().map(|(_, summary)| summary.get_last_position());
    let last_sequence = last_positions.clone().map(|position| position.sequence).max().unwrap_or_default();
    let start = Position {
        epoch: last_positions.max().unwrap_or_default().epoch,
        sequence: SequenceNumber(last_sequence.0 + SEQUENCE_JUMP),
    };
    let mut positions = Vec::from_iter(logs.iter().flat_map(list_kept_ends));
    for (_, summary) in logs {
        positions.extend(
            logs.iter().flat_map(|(_, other)| summary.list_tail_proofs(&other.lineage, other.committed)),
        );
    }
    (start, positions)
}
