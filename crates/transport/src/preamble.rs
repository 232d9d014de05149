//! Version negotiation. Each side sends a preamble without waiting for the other's, and both use the
//! highest version that both support. The layout never changes: `VOLDRAIN`, then the protocol, the
//! oldest version and the newest version as big-endian `u16`, then two reserved bytes.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::stream::run_with_handshake_timeout;

pub const PREAMBLE_BYTES: usize = 16;
const MAGIC: &[u8; 8] = b"VOLDRAIN";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// Between a node and a controller.
    Control = 1,
    /// Between two nodes.
    Replication = 2,
}

/// The protocol versions that this process supports on a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    pub protocol: Protocol,
    pub min_version: u16,
    pub max_version: u16,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PreambleError {
    #[error("the peer sent no voldrain preamble: check its address, and that both sides or neither use TLS")]
    InvalidMagic,
    #[error("the peer speaks protocol number {actual}, expected {expected:?}: check its port")]
    UnexpectedProtocol { expected: Protocol, actual: u16 },
    #[error(
        "no common {:?} protocol version: this process supports {} to {}, the peer {peer_min_version} to \
         {peer_max_version}", local.protocol, local.min_version, local.max_version
    )]
    NoCommonVersion { local: Preamble, peer_min_version: u16, peer_max_version: u16 },
    #[error(
        "the peer runs voldrain 0.1.0, which cannot communicate with this release: stop all controllers and \
         nodes, upgrade them, and start them again"
    )]
    FirstRelease,
}

impl Preamble {
    /// The versions of the messages in `voldrain_types::control` that this release supports.
    pub const CONTROL: Self = Self { protocol: Protocol::Control, min_version: 2, max_version: 2 };

    pub fn encode(&self) -> [u8; PREAMBLE_BYTES] {
        let mut bytes = [0; PREAMBLE_BYTES];
        bytes[..8].copy_from_slice(MAGIC);
        bytes[8..10].copy_from_slice(&(self.protocol as u16).to_be_bytes());
        bytes[10..12].copy_from_slice(&self.min_version.to_be_bytes());
        bytes[12..14].copy_from_slice(&self.max_version.to_be_bytes());
        bytes
    }

    /// Returns the version to use with the peer that sent `peer_bytes`.
    pub fn negotiate_version(&self, peer_bytes: &[u8; PREAMBLE_BYTES]) -> Result<u16, PreambleError> {
        if !peer_bytes.starts_with(MAGIC) {
            return Err(PreambleError::InvalidMagic);
        }
        let [protocol, peer_min_version, peer_max_version] =
            [8, 10, 12].map(|offset| u16::from_be_bytes([peer_bytes[offset], peer_bytes[offset + 1]]));
        if protocol != self.protocol as u16 {
            return Err(PreambleError::UnexpectedProtocol { expected: self.protocol, actual: protocol });
        }
        if peer_max_version == 1 {
            return Err(PreambleError::FirstRelease);
        }
        let version = self.max_version.min(peer_max_version);
        if version < self.min_version.max(peer_min_version) {
            return Err(PreambleError::NoCommonVersion { local: *self, peer_min_version, peer_max_version });
        }
        Ok(version)
    }
}

/// Sends `local`, reads the peer's preamble and returns the negotiated version.
pub async fn exchange_preamble(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    local: Preamble,
) -> io::Result<u16> {
    run_with_handshake_timeout(async {
        stream.write_all(&local.encode()).await?;
        stream.flush().await?;
        let mut peer_bytes = [0; PREAMBLE_BYTES];
        stream.read_exact(&mut peer_bytes).await?;
        local
            .negotiate_version(&peer_bytes)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    })
    .await
}
