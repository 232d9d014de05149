//! Changes that writeback cannot apply, because it can neither read nor replace their page, or because they move too
//! many versions to snapshot maps for one checkpoint.
//!
//! They must leave the log, which all replicas share. So their data goes to new blocks, and the checkpoint lists them with
//! the replica's state. In memory they rejoin the replica's changes, so its next checkpoint tries the page again.

use std::ops::Range;

use voldrain_types::{BLOCK_SIZE, SequenceNumber};

use crate::changes::{Change, Content};
use crate::context::Context;
use crate::format::messages::{DeferredChange, DeferredContent, Empty, Span};
use crate::format::{Address, get_length, push_range};
use crate::map::MapId;
use crate::record::{Bypass, DataSource, compute_checksums};

/// Removes the frozen changes of `map` within `blocks`, and returns their catalog messages. The caller has checked that
/// their logged data can be allocated.
pub fn defer_changes(context: &mut Context, map: MapId, blocks: &Range<u64>) -> Vec<DeferredChange> {
    let mut changes = Vec::new();
    while let Some(change) = context.tree.get_map_mut(map).frozen_changes.take_first_change(blocks.clone()) {
        let source = match &change.content {
            Content::Logged(data) => {
                let checksums = compute_checksums([data].into_iter());
                DataSource::Bypassed(Bypass { runs: write_data_copy(context, map, data), checksums })
            }
            _ => DataSource::Logged,
        };
        source.list_changes(change, 0, &mut |change| changes.push(change));
    }
    let (live_map, snapshot) = context.tree.locate_map(map);
    // In a snapshot map such a change only merges it or rewrites a page, which is requested again.
    changes.retain(|change| snapshot.is_none() || change.stamp.0 > 0);
    let messages = changes.iter().map(|change| encode_change(change, snapshot)).collect();
    context.replicas.insert_earlier_changes(live_map, snapshot, changes);
    messages
}

/// Writes `data` to new blocks of `map`, and returns their addresses.
pub fn write_data_copy(context: &mut Context, map: MapId, data: &bytes::Bytes) -> Vec<Range<Address>> {
    let blocks = (0..data.len()).step_by(BLOCK_SIZE).map(|offset| data.slice(offset..offset + BLOCK_SIZE));
    let mut runs = Vec::new();
    for address in context.devices.write_new_blocks(blocks.collect()) {
        context.tree.add_container(map, context.devices.containers.get_index(address));
        push_range(&mut runs, address..address + 1);
    }
    runs
}

fn encode_change(change: &Change, snapshot: Option<SequenceNumber>) -> DeferredChange {
    let (content, checksums) = match &change.content {
        Content::Zeros => (DeferredContent::Zeros(Empty {}), Default::default()),
        Content::Corrupt => (DeferredContent::Corrupt(Empty {}), Default::default()),
        Content::Bypassed { address, checksums } => {
            let run = Span { start: *address, end: address + get_length(&change.blocks) };
            (DeferredContent::Run(run), checksums.clone())
        }
        Content::Logged(_) => unreachable!("the data of a deferred change has been copied"),
    };
    DeferredChange {
        blocks: (&change.blocks).into(),
        stamp: change.stamp.0,
        is_conditional: change.is_conditional,
        covered_through: change.covered_through.0,
        checksums,
        content: Some(content),
        snapshot: snapshot.map(|sequence| sequence.0),
    }
}

/// Returns `None` if `stored` has a kind that this build does not know, or lacks checksums.
pub fn decode_change(stored: &DeferredChange) -> Option<Change> {
    let block_count = stored.blocks.end.checked_sub(stored.blocks.start)?;
    let content = match stored.content? {
        DeferredContent::Zeros(_) => Content::Zeros,
        DeferredContent::Corrupt(_) => Content::Corrupt,
        DeferredContent::Run(_) if (stored.checksums.len() / size_of::<u32>()) as u64 != block_count => {
            return None;
        }
        DeferredContent::Run(run) => {
            Content::Bypassed { address: run.start, checksums: stored.checksums.clone() }
        }
    };
    Some(Change {
        blocks: (&stored.blocks).into(),
        stamp: SequenceNumber(stored.stamp),
        content,
        is_conditional: stored.is_conditional,
        covered_through: SequenceNumber(stored.covered_through),
    })
}
