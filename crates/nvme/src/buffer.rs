//! Receive buffers whose block data a store can write without a copy.

use bytes::{Buf, BytesMut};
use voldrain_types::BLOCK_SIZE;

/// Returns an empty buffer in which a message of `message_bytes` ends at a block boundary in memory, with room for
/// `trailing_bytes` behind it.
pub fn allocate_aligned_buffer(message_bytes: usize, trailing_bytes: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(BLOCK_SIZE + message_bytes + trailing_bytes);
    let padding_bytes = (buffer.as_ptr().addr() + message_bytes).wrapping_neg() % BLOCK_SIZE;
    buffer.resize(padding_bytes, 0);
    buffer.advance(padding_bytes);
    buffer
}
