//! The stamps that the missing versions of a replica's blocks may have.

use std::ops::Range;

use rangemap::RangeMap;
use voldrain_storage::{LostVersions, StampRange};

/// Has one range of stamps for each block, so two losses of a block also cover the stamps between them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LostVersionMap(RangeMap<u64, StampRange>);

impl LostVersionMap {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the parts within `blocks`, ascending.
    pub fn find_losses(&self, blocks: Range<u64>) -> impl Iterator<Item = LostVersions> {
        let parts = self.0.overlapping(blocks.clone()).map(move |(lost, stamps)| LostVersions {
            blocks: lost.start.max(blocks.start)..lost.end.min(blocks.end),
            stamps: *stamps,
        });
        parts.filter(|lost| !lost.blocks.is_empty())
    }

    pub fn contains_blocks(&self, blocks: &Range<u64>) -> bool {
        self.0.gaps(blocks).next().is_none()
    }

    /// Returns whether `lost` adds a block or a stamp.
    pub fn add_loss(&mut self, lost: &LostVersions) -> bool {
        if lost.blocks.is_empty() || lost.stamps.is_empty() {
            return false;
        }
        let existing = Vec::from_iter(self.find_losses(lost.blocks.clone()));
        let mut is_new = !self.contains_blocks(&lost.blocks);
        self.0.insert(lost.blocks.clone(), lost.stamps);
        for LostVersions { blocks, stamps } in existing {
            let joined = stamps.join(lost.stamps);
            is_new |= joined != stamps;
            self.0.insert(blocks, joined);
        }
        is_new
    }

    pub fn remove_blocks(&mut self, blocks: Range<u64>) {
        if !blocks.is_empty() {
            self.0.remove(blocks);
        }
    }

    /// Follows a copy of all versions of `blocks` from a source that has lost `source_losses`. Only a version that both
    /// have lost is still missing.
    pub fn apply_repair(&mut self, blocks: Range<u64>, source_losses: &Self) {
        let losses = Vec::from_iter(self.find_losses(blocks.clone()));
        self.remove_blocks(blocks);
        for own in losses {
            for lost in source_losses.find_losses(own.blocks) {
                self.add_loss(&LostVersions { stamps: lost.stamps.intersect(own.stamps), ..lost });
            }
        }
    }
}

impl FromIterator<LostVersions> for LostVersionMap {
    fn from_iter<T: IntoIterator<Item = LostVersions>>(losses: T) -> Self {
        let mut map = Self::default();
        losses.into_iter().for_each(|lost| _ = map.add_loss(&lost));
        map
    }
}
