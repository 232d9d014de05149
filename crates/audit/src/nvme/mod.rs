//! A minimal multipath NVMe/TCP host that follows the decisions of the Linux driver.

mod association;
mod host;
mod queue;

pub use association::{
    Association, FABRICS, GET_LOG_PAGE, OwnedQueue, PROPERTY_SET, build_command, build_connect_command,
};
pub use host::{Host, HostConfig};
pub use queue::{Command, Queue};

fn read_u16(bytes: &[u8], offset: usize) -> u16 {
    u16::from_le_bytes([bytes[offset], bytes[offset + 1]])
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from(read_u16(bytes, offset)) | u32::from(read_u16(bytes, offset + 2)) << 16
}
