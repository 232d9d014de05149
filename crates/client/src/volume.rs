//! The handle of a volume.

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::driver::Message;
use crate::machine::{Operation, VolumeKey};
use crate::requests::Request;
use crate::{Error, Host, VolumeInfo};

/// An attached volume. Clones are cheap, and requests may be in progress concurrently.
///
/// Offsets and lengths are multiples of the block size. Requests that are in progress together
/// are not ordered. Dropping a future that was polled does not cancel its write, each part of
/// which stays in progress for up to `io_timeout`.
#[derive(Clone, Debug)]
pub struct Volume {
    host: Host,
    key: VolumeKey,
}

impl Volume {
    pub(crate) fn new(host: Host, key: VolumeKey) -> Self {
        Self { host, key }
    }

    /// Returns the identity and the current size.
    pub fn get_info(&self) -> VolumeInfo {
        self.host.topology.borrow().volumes[&self.key]
    }

    /// Reads `length_bytes` at `offset_bytes`.
    pub async fn read(&self, offset_bytes: u64, length_bytes: usize) -> Result<Bytes, Error> {
        self.execute_operation(Operation::Read { offset_bytes, length_bytes: length_bytes as u64 }).await
    }

    /// Writes `data` durably at `offset_bytes`, without copying it.
    pub async fn write(&self, offset_bytes: u64, data: Bytes) -> Result<(), Error> {
        self.execute_operation(Operation::Write { offset_bytes, data }).await.map(drop)
    }

    /// Makes the range read as zeros.
    pub async fn write_zeroes(&self, offset_bytes: u64, length_bytes: u64) -> Result<(), Error> {
        self.execute_operation(Operation::WriteZeroes { offset_bytes, length_bytes }).await.map(drop)
    }

    /// Frees the range. On a voldrain volume it then reads as zeros.
    pub async fn deallocate(&self, offset_bytes: u64, length_bytes: u64) -> Result<(), Error> {
        self.execute_operation(Operation::Deallocate { offset_bytes, length_bytes }).await.map(drop)
    }

    async fn execute_operation(&self, operation: Operation) -> Result<Bytes, Error> {
        let info = self.get_info();
        operation.check_range(&info)?;
        if operation.get_length_bytes() == 0 {
            return Ok(Bytes::new());
        }
        let (reply, result) = oneshot::channel();
        let part_bytes = operation.get_max_length_bytes(&info);
        let request = Request { volume: self.key, operation, part_bytes, reply };
        self.host.messages.send(Message::Submit(request)).map_err(|_| Error::Closed)?;
        result.await.map_err(|_| Error::Closed)?
    }
}
