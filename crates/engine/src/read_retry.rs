//! How often a failed read is repeated. A read error says nothing about what the disk holds.

use std::io;

/// The attempts that follow each other without a delay.
pub const IMMEDIATE_READ_ATTEMPTS: u32 = 3;
/// Writeback and reclaiming go on to this many, with `RETRY_DELAY` between them.
pub const MAX_READ_ATTEMPTS: u32 = IMMEDIATE_READ_ATTEMPTS + 40;

/// Calls the blocking function `read` until it succeeds, at most `IMMEDIATE_READ_ATTEMPTS` times.
pub fn retry_read<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    (1..IMMEDIATE_READ_ATTEMPTS).fold(read(), |result, _| result.or_else(|_| read()))
}
