//! The contents of a sparse file in memory, and changes to them. Clones share their pages.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;

use crate::ALIGNMENT;

const PAGE_BYTES: u64 = ALIGNMENT as u64;
const SECTOR_SIZE: usize = 512;
static ZERO_PAGE: [u8; ALIGNMENT] = [0; ALIGNMENT];

#[derive(Clone)]
pub(super) enum Change {
    Write { offset: u64, data: Bytes },
    Allocate(Range<u64>),
    PunchHole(Range<u64>),
    SetLength(u64),
}

impl Change {
    /// Returns the bytes that the change may affect.
    pub fn get_range(&self) -> Range<u64> {
        match self {
            Self::Write { offset, data } => *offset..offset + data.len() as u64,
            Self::Allocate(range) | Self::PunchHole(range) => range.clone(),
            Self::SetLength(length) => *length..u64::MAX,
        }
    }

    /// Returns the part of the change within `range`. A change of the length is not divisible.
    pub fn clip_to(&self, range: Range<u64>) -> Option<Self> {
        let whole = self.get_range();
        let part = whole.start.max(range.start)..whole.end.min(range.end);
        (!part.is_empty()).then(|| match self {
            Self::Write { offset, data } => Self::Write {
                offset: part.start,
                data: data.slice((part.start - offset) as usize..(part.end - offset) as usize),
            },
            Self::Allocate(_) => Self::Allocate(part),
            Self::PunchHole(_) => Self::PunchHole(part),
            Self::SetLength(length) => Self::SetLength(*length),
        })
    }
}

#[derive(Clone, Default)]
pub(super) struct Content {
    /// The pages that are not all zeros, by offset.
    pages: BTreeMap<u64, Bytes>,
    allocated: RangeSet<u64>,
    pub length: u64,
}

impl Content {
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) {
        for (target, offset) in buffer.chunks_mut(ALIGNMENT).zip((offset..).step_by(ALIGNMENT)) {
            target.copy_from_slice(self.get_page(offset));
        }
    }

    fn get_page(&self, offset: u64) -> &[u8] {
        self.pages.get(&offset).map_or(&ZERO_PAGE, |page| page)
    }

    fn set_page(&mut self, offset: u64, page: Bytes) {
        if page[..] == ZERO_PAGE {
            self.pages.remove(&offset);
        } else {
            self.pages.insert(offset, page);
        }
    }

    /// Returns the offsets of the pages that are not all zeros.
    pub fn list_pages(&self) -> impl Iterator<Item = u64> {
        self.pages.keys().copied()
    }

    pub fn invert_bit(&mut self, offset: u64, bit_index: u8) {
        let page_offset = offset - offset % PAGE_BYTES;
        let mut page = self.get_page(page_offset).to_vec();
        page[(offset - page_offset) as usize] ^= 1 << bit_index;
        self.set_page(page_offset, page.into());
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.allocated.iter().map(|range| range.end - range.start).sum()
    }

    /// Returns the space that `change` would allocate.
    pub fn get_required_bytes(&self, change: &Change) -> u64 {
        match change {
            Change::Write { .. } | Change::Allocate(_) => {
                self.allocated.gaps(&change.get_range()).map(|gap| gap.end - gap.start).sum()
            }
            Change::PunchHole(_) | Change::SetLength(_) => 0,
        }
    }

    fn allocate(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.length = self.length.max(range.end);
            self.allocated.insert(range);
        }
    }

    fn free(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.pages.extract_if(range.clone(), |_, _| true).for_each(drop);
            self.allocated.remove(range);
        }
    }

    pub fn apply(&mut self, change: &Change) {
        match change {
            Change::Write { offset, data } => {
                for start in (0..data.len()).step_by(ALIGNMENT) {
                    self.set_page(offset + start as u64, data.slice(start..start + ALIGNMENT));
                }
                self.allocate(change.get_range());
            }
            Change::Allocate(range) => self.allocate(range.clone()),
            Change::PunchHole(range) => self.free(range.clone()),
            Change::SetLength(length) => {
                let end = length.next_multiple_of(PAGE_BYTES);
                self.free(end..u64::MAX);
                if let Some(page) = self.pages.get(&end.wrapping_sub(PAGE_BYTES)).filter(|_| end > *length) {
                    let mut page = page[..(length % PAGE_BYTES) as usize].to_vec();
                    page.resize(ALIGNMENT, 0);
                    self.set_page(end - PAGE_BYTES, page.into());
                }
                self.length = *length;
            }
        }
    }

    /// Applies the sectors of a write, the pages of a hole, or any other change as a whole, for which
    /// `should_apply` returns true.
    pub fn apply_partially(&mut self, change: &Change, mut should_apply: impl FnMut() -> bool) {
        match change {
            Change::Write { offset, data } => {
                for (new_page, offset) in data.chunks(ALIGNMENT).zip((*offset..).step_by(ALIGNMENT)) {
                    let mut page = self.get_page(offset).to_vec();
                    let mut is_changed = false;
                    for (sector, new_sector) in page.chunks_mut(SECTOR_SIZE).zip(new_page.chunks(SECTOR_SIZE))
                    {
                        if should_apply() {
                            sector.copy_from_slice(new_sector);
                            is_changed = true;
                        }
                    }
                    if is_changed {
                        self.apply(&Change::Write { offset, data: page.into() });
                    }
                }
            }
            Change::PunchHole(range) => {
                let offsets: Vec<u64> = self.pages.range(range.clone()).map(|(offset, _)| *offset).collect();
                for offset in offsets.into_iter().filter(|_| should_apply()) {
                    self.free(offset..offset + PAGE_BYTES);
                }
            }
            Change::Allocate(_) | Change::SetLength(_) if should_apply() => self.apply(change),
            Change::Allocate(_) | Change::SetLength(_) => {}
        }
    }
}
