//! What memory tells about the blocks that a discard covers.

use std::ops::Range;

use voldrain_types::ReplicaId;

use crate::changes::{Change, Content};
use crate::context::Context;
use crate::devices::Pins;
use crate::format::GROUP_BLOCKS;
use crate::replica::Replica;
use crate::view::{Lookup, Source, View};

/// Bounds the time of `find_nonzero_blocks`. It exceeds the regions of the two groups in which a discard may end.
const MAX_LOOKUP_COUNT: usize = 512;

/// See `ReplicaStore::find_nonzero_blocks`.
pub fn find_nonzero_blocks<'a>(
    context: &'a Context,
    replica: &'a Replica,
    queued_changes: impl Iterator<Item = &'a Change>,
    blocks: Range<u64>,
) -> Range<u64> {
    let (changes, pins) =
        (replica.changes.find_changes(blocks.clone()).chain(queued_changes), Pins::default());
    let mut view =
        View::new(&context.tree.maps[&replica.map], changes, blocks.clone(), &context.devices, &pins);
    let (mut block, mut nonzero_blocks) = (blocks.start, None::<Range<u64>>);
    for lookup_count in 0.. {
        if block == blocks.end {
            break;
        }
        let (lookup, end) = match lookup_count < MAX_LOOKUP_COUNT {
            true => view.find_blocks(block, None),
            false => (Lookup::Skipped, blocks.end),
        };
        if !matches!(lookup, Lookup::Found(_, Source::Zeros)) {
            nonzero_blocks.get_or_insert(block..end).end = end;
        }
        block = end;
    }
    nonzero_blocks.unwrap_or(blocks.start..blocks.start)
}

/// Whether a discard of `blocks` may free space of the replica `id`. A snapshot may keep what it discards.
pub fn may_free_space(context: &Context, id: ReplicaId, blocks: &Range<u64>) -> bool {
    let replica =
        context.replicas.get_replica(id).filter(|replica| replica.snapshots.get_newest_snapshot().is_none());
    let Some(replica) = replica else { return false };
    let map = &context.tree.maps[&replica.map];
    let mut changes =
        replica.changes.find_changes(blocks.clone()).chain(map.frozen_changes.find_changes(blocks.clone()));
    map.list_groups(blocks.start / GROUP_BLOCKS..blocks.end.div_ceil(GROUP_BLOCKS))
        .any(|(_, group)| group.block_count > 0)
        || changes.any(|change| !matches!(change.content, Content::Zeros))
}
