//! What every voldrain link and daemon shares: mutual TLS with identities, version negotiation,
//! message framing, configuration files and logging.
//!
//! A link is set up in this order: TCP, TLS if the daemon has [`Credentials`], a [`Preamble`] in each
//! direction, then messages. Without credentials a daemon listens on loopback only
//! ([`check_listen_address`]).

mod authority;
mod config_file;
mod credentials;
mod directory;
mod expiry;
mod framing;
mod host_aliases;
mod identity;
mod logging;
mod preamble;
mod revocation;
mod stream;
mod tls_files;
mod verifier;

pub use authority::{
    AuthorityError, CertificateAuthority, IssuedCertificate, check_validity, parse_host_name,
    write_file_atomically,
};
pub use config_file::{ConfigFileError, read_config_file, resolve_config_path};
pub use credentials::{
    ClientAuthentication, Credentials, CredentialsError, read_expiry_times, read_identity, read_key_hash,
};
pub use directory::{CertificateDirectory, CertificateSummary};
pub use expiry::get_unix_time_ms;
pub use framing::{MAX_CONTROL_MESSAGE_BYTES, MessageCodec, MessageStream, open_control_stream};
pub use host_aliases::resolve_host_aliases;
pub use identity::{Identity, IdentityError, check_revocation_subject, get_peer_identity};
pub use logging::{LogFormat, initialize_logging};
pub use preamble::{PREAMBLE_BYTES, Preamble, PreambleError, Protocol, exchange_preamble};
pub use revocation::{CONTROL_REVOCATION_DELAYS, LINK_REVOCATION_DELAYS, wait_for_revocation};
pub use stream::{HANDSHAKE_TIMEOUT, Stream, UnprotectedListener, accept, check_listen_address, connect};
pub use tls_files::TlsFiles;
