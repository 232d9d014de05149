//! The tokio API. The signatures are final; the driver behind them follows in the next commit.

use bytes::Bytes;

use crate::{Error, HostConfig, HostStatus, VolumeInfo};

/// One NVMe host. Clones share it, and it closes when the last `Host` and `Volume` are dropped.
#[derive(Clone, Debug)]
pub struct Host {}

impl Host {
    /// Spawns the host's task on the current tokio runtime. Connections are made in the background.
    pub fn start(_config: HostConfig) -> Result<Self, Error> {
        Ok(Self {})
    }

    /// Waits up to `io_timeout` until a node reports namespace `nsid`.
    pub async fn open_volume(&self, _nsid: u32) -> Result<Volume, Error> {
        Err(Error::Closed)
    }

    /// Waits up to `io_timeout` until every node in the discovery log is connected.
    pub async fn wait_until_connected(&self) -> Result<(), Error> {
        Err(Error::Closed)
    }

    /// Returns the volumes, their paths and the counters.
    pub async fn get_status(&self) -> Result<HostStatus, Error> {
        Err(Error::Closed)
    }

    /// Closes all connections and fails the requests in progress.
    pub async fn close(&self) {}
}

/// An attached volume. Clones are cheap, and any number of requests may be in progress.
#[derive(Clone, Debug)]
pub struct Volume {
    info: VolumeInfo,
}

impl Volume {
    /// Returns the identity and the current size.
    pub fn get_info(&self) -> VolumeInfo {
        self.info
    }

    /// Reads `length_bytes` at `offset_bytes`.
    pub async fn read(&self, _offset_bytes: u64, _length_bytes: usize) -> Result<Bytes, Error> {
        Err(Error::Closed)
    }

    /// Writes `data` durably at `offset_bytes`.
    pub async fn write(&self, _offset_bytes: u64, _data: Bytes) -> Result<(), Error> {
        Err(Error::Closed)
    }

    /// Makes the range read as zeros.
    pub async fn write_zeroes(&self, _offset_bytes: u64, _length_bytes: u64) -> Result<(), Error> {
        Err(Error::Closed)
    }

    /// Frees the range. On a voldrain volume it then reads as zeros.
    pub async fn deallocate(&self, _offset_bytes: u64, _length_bytes: u64) -> Result<(), Error> {
        Err(Error::Closed)
    }
}
