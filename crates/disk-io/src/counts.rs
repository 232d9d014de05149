//! Totals of the work that a disk was asked to do.

use crate::Operation;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IoCounts {
    pub read_count: u64,
    pub read_bytes: u64,
    pub write_count: u64,
    pub written_bytes: u64,
    /// Flushes of files, and durable writes.
    pub flush_count: u64,
}

impl IoCounts {
    pub(crate) fn add_read(&mut self, size_bytes: u64) {
        self.read_count += 1;
        self.read_bytes += size_bytes;
    }

    pub(crate) fn add_write(&mut self, size_bytes: u64) {
        self.write_count += 1;
        self.written_bytes += size_bytes;
    }

    pub fn add_operation(&mut self, operation: &Operation) {
        match operation {
            Operation::Read { buffer, .. } => self.add_read(buffer.len() as u64),
            Operation::Write { data, .. } | Operation::WriteDurably { data, .. } => {
                self.add_write(data.iter().map(|part| part.len() as u64).sum());
            }
            _ => {}
        }
        self.flush_count +=
            u64::from(matches!(operation, Operation::Flush { .. } | Operation::WriteDurably { .. }));
    }
}
