//! The addresses of the reads that are queued or in flight. None of them may be allocated again.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::format::{Address, get_length};

#[derive(Default)]
pub struct ActiveReads {
    /// The number of reads of each range, by its start and end.
    counts: BTreeMap<(Address, Address), u32>,
    max_block_count: u64,
}

impl ActiveReads {
    pub fn add_read(&mut self, addresses: &Range<Address>) {
        *self.counts.entry((addresses.start, addresses.end)).or_default() += 1;
        self.max_block_count = self.max_block_count.max(get_length(addresses));
    }

    pub fn remove_read(&mut self, addresses: &Range<Address>) {
        let key = (addresses.start, addresses.end);
        let count = self.counts.remove(&key).expect("a completed read was active");
        if count > 1 {
            self.counts.insert(key, count - 1);
        }
    }

    pub fn has_overlap(&self, addresses: &Range<Address>) -> bool {
        let min_start = addresses.start.saturating_sub(self.max_block_count);
        self.counts.range((min_start, 0)..(addresses.end, 0)).any(|((_, end), _)| *end > addresses.start)
    }
}
