//! The identity of a certificate's holder, carried in a URI subject alternative name such as
//! `voldrain://node/node-7`. Addresses and DNS names play no part in authorization.

use std::fmt;
use std::str::FromStr;
use std::time::SystemTime;

use rustls::pki_types::CertificateDer;
use x509_parser::extensions::GeneralName;

const URI_PREFIX: &str = "voldrain://";
const KEY_HASH_PREFIX: &str = "sha256:";
const MAX_NAME_BYTES: usize = 253;

/// The text form is `controller` or `ROLE/NAME`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Identity {
    Controller,
    Node(String),
    /// An operator who may change the cluster.
    Admin(String),
    /// May drain, evacuate and restart nodes, and move targets. It cannot change a volume or delete data.
    Maintenance(String),
    /// May create, attach and delete volumes. It cannot touch nodes.
    Volumes(String),
    /// An operator or a monitoring system that may only read.
    ReadOnly(String),
}

#[derive(Debug, thiserror::Error)]
pub enum IdentityError {
    #[error(
        "invalid identity {0:?}: expected controller, node/NAME, admin/NAME, maintenance/NAME, volumes/NAME or read-only/NAME"
    )]
    UnknownRole(String),
    #[error(
        "invalid identity name {0:?}: expected 1 to 253 letters, digits, '.', '_', '@' or '-', starting with a letter or digit"
    )]
    InvalidName(String),
    #[error("the peer presented no certificate")]
    MissingCertificate,
    #[error("malformed certificate: {0}")]
    MalformedCertificate(String),
    #[error("the certificate has {0} voldrain:// subject alternative names, expected exactly 1")]
    NameCount(usize),
}

impl Identity {
    /// Reads the identity from a certificate, without verifying the certificate.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Result<Self, IdentityError> {
        let (names, _) = parse_certificate(certificate)?;
        let identities: Vec<&str> = names
            .iter()
            .filter_map(|name| match name {
                GeneralName::URI(uri) => uri.strip_prefix(URI_PREFIX),
                _ => None,
            })
            .collect();
        match identities[..] {
            [identity] => identity.parse(),
            _ => Err(IdentityError::NameCount(identities.len())),
        }
    }

    pub(crate) fn to_uri(&self) -> String {
        format!("{URI_PREFIX}{self}")
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Controller => formatter.write_str("controller"),
            Self::Node(name) => write!(formatter, "node/{name}"),
            Self::Admin(name) => write!(formatter, "admin/{name}"),
            Self::Maintenance(name) => write!(formatter, "maintenance/{name}"),
            Self::Volumes(name) => write!(formatter, "volumes/{name}"),
            Self::ReadOnly(name) => write!(formatter, "read-only/{name}"),
        }
    }
}

impl FromStr for Identity {
    type Err = IdentityError;

    fn from_str(text: &str) -> Result<Self, IdentityError> {
        match text.split_once('/') {
            None if text == "controller" => Ok(Self::Controller),
            Some(("node", name)) => parse_name(name).map(Self::Node),
            Some(("admin", name)) => parse_name(name).map(Self::Admin),
            Some(("maintenance", name)) => parse_name(name).map(Self::Maintenance),
            Some(("volumes", name)) => parse_name(name).map(Self::Volumes),
            Some(("read-only", name)) => parse_name(name).map(Self::ReadOnly),
            _ => Err(IdentityError::UnknownRole(text.to_owned())),
        }
    }
}

/// Returns a certificate's subject alternative names and the time at which it expires.
pub(crate) fn parse_certificate(
    certificate: &[u8],
) -> Result<(Vec<GeneralName<'_>>, SystemTime), IdentityError> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate)
        .map_err(|error| IdentityError::MalformedCertificate(error.to_string()))?;
    let extension = parsed
        .subject_alternative_name()
        .map_err(|error| IdentityError::MalformedCertificate(error.to_string()))?;
    let names = extension.map(|extension| extension.value.general_names.clone()).unwrap_or_default();
    Ok((names, parsed.validity().not_after.to_datetime().into()))
}

/// Returns `sha256:` and the hash of the certificate's public key. A hash of the certificate would not identify it,
/// because its holder can derive another valid ECDSA signature from the CA's.
pub fn hash_public_key(certificate: &[u8]) -> Result<String, IdentityError> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate)
        .map_err(|error| IdentityError::MalformedCertificate(error.to_string()))?;
    let hash = ring::digest::digest(&ring::digest::SHA256, parsed.public_key().raw);
    Ok(hash.as_ref().iter().fold(KEY_HASH_PREFIX.to_owned(), |text, byte| format!("{text}{byte:02x}")))
}

/// Refuses text that is neither a result of `hash_public_key` nor an identity.
pub fn check_revocation_subject(subject: &str) -> Result<(), String> {
    let is_hash =
        |text: &str| text.len() == 64 && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    match subject.strip_prefix(KEY_HASH_PREFIX) {
        Some(text) if is_hash(text) => Ok(()),
        Some(_) => Err(format!("expected 64 hexadecimal digits in lower case after {KEY_HASH_PREFIX}")),
        None => subject.parse::<Identity>().map(drop).map_err(|error| error.to_string()),
    }
}

fn parse_name(name: &str) -> Result<String, IdentityError> {
    let is_valid = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._@-".contains(&byte));
    if is_valid { Ok(name.to_owned()) } else { Err(IdentityError::InvalidName(name.to_owned())) }
}

/// Returns the verified identity of the peer of a connection whose handshake is complete.
/// `rustls::Connection`, `ServerConnection` and `ClientConnection` dereference to the argument.
pub fn get_peer_identity(connection: &rustls::CommonState) -> Result<Identity, IdentityError> {
    let certificate = connection.peer_certificates().and_then(<[_]>::first);
    Identity::from_certificate(certificate.ok_or(IdentityError::MissingCertificate)?)
}
