//! The handle of a volume. Splits large requests into commands.

use bytes::{Bytes, BytesMut};
use futures::stream::{FuturesOrdered, StreamExt};
use tokio::sync::oneshot;

use crate::driver::Message;
use crate::machine::{Operation, VolumeKey};
use crate::{Error, Host, VolumeInfo};

/// The commands of one split request that are in progress together.
const MAX_PARALLEL_PARTS: usize = 4;

/// An attached volume. Clones are cheap, and requests may be in progress concurrently.
///
/// Offsets and lengths are multiples of the block size. Requests that are in progress together
/// are not ordered. Dropping a future does not cancel the commands it has submitted, so a write
/// that was not awaited stays in progress for up to `io_timeout`.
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
        match operation.get_length_bytes() {
            0 => Ok(Bytes::new()),
            length_bytes if length_bytes <= operation.get_max_length_bytes(&info) => {
                self.execute_command(operation).await
            }
            // Boxed to keep the future of the common case small.
            _ => Box::pin(self.execute_parts(operation.get_max_length_bytes(&info), operation)).await,
        }
    }

    async fn execute_command(&self, operation: Operation) -> Result<Bytes, Error> {
        let (reply, result) = oneshot::channel();
        let message = Message::Submit { volume: self.key, operation, reply };
        self.host.messages.send(message).map_err(|_| Error::Closed)?;
        result.await.map_err(|_| Error::Closed)?
    }

    /// Returns only when no part is in progress, so that none can land after a later write.
    async fn execute_parts(&self, part_bytes: u64, operation: Operation) -> Result<Bytes, Error> {
        let length_bytes = operation.get_length_bytes();
        let mut parts = (0..length_bytes)
            .step_by(part_bytes as usize)
            .map(|start| operation.slice(start, part_bytes.min(length_bytes - start)));
        let mut commands = FuturesOrdered::new();
        commands.extend(parts.by_ref().take(MAX_PARALLEL_PARTS).map(|part| self.execute_command(part)));
        let mut output = BytesMut::new();
        let mut first_error = None;
        while let Some(result) = commands.next().await {
            match result {
                Ok(data) => output.extend_from_slice(&data),
                Err(error) => first_error = first_error.or(Some(error)),
            }
            if first_error.is_none() {
                commands.extend(parts.next().map(|part| self.execute_command(part)));
            }
        }
        first_error.map_or(Ok(output.freeze()), Err)
    }
}
