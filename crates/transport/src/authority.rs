//! The cluster's certificate authority. Keys are ECDSA P-256, which browsers also accept.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, SanType,
};
use rustls::pki_types::ServerName;

use crate::{Identity, IdentityError, TlsFiles};

/// rcgen's default is P-384, whose handshakes take several times the CPU time.
const KEY_ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
/// Certificates are backdated by this much, so that a machine with a slow clock accepts them.
const CLOCK_SKEW_ALLOWANCE: Duration = Duration::from_secs(3600);
/// Holds a CA's certificate while its key is being written.
const PENDING_CERTIFICATE_FILE_NAME: &str = "ca.crt.pending";
const MAX_VALIDITY: Duration = Duration::from_secs(100 * 365 * 86_400);

#[derive(Debug, thiserror::Error)]
pub enum AuthorityError {
    #[error("cannot access {}: {error}", path.display())]
    File { path: PathBuf, error: io::Error },
    #[error("validity must be between 1 second and 100 years, got {} seconds", .0.as_secs())]
    Validity(Duration),
    #[error("{0:?} is neither a DNS name nor an IP address")]
    HostName(String),
    #[error("{} is not the key of the CA certificate beside it", .0.display())]
    KeyMismatch(PathBuf),
    #[error(
        "{} exists without its certificate: restore ca.crt, which every issued directory has a copy of, \
         or remove the key to create a new CA", .0.display()
    )]
    KeyWithoutCertificate(PathBuf),
    #[error("CA rotation out of order: {0}")]
    RotationOrder(&'static str),
    #[error(transparent)]
    Identity(#[from] IdentityError),
    #[error("certificate operation failed: {0}")]
    Certificate(#[from] rcgen::Error),
}

/// A signing key and its self-signed certificate.
pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

/// A certificate with its private key and the CA certificates that its holder trusts.
pub struct IssuedCertificate {
    pub ca_pem: String,
    pub certificate_pem: String,
    pub key_pem: String,
}

impl CertificateAuthority {
    /// The file names that [`Self::save`] and [`Self::load`] use.
    pub const CERTIFICATE_FILE_NAME: &str = crate::tls_files::CA_FILE_NAME;
    pub const KEY_FILE_NAME: &str = "ca.key";

    pub fn generate(validity: Duration) -> Result<Self, AuthorityError> {
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        // Two CAs share a bundle during a rotation, and some verifiers tell them apart by name only.
        let key_suffix: String =
            key.public_key_raw().iter().rev().take(4).map(|byte| format!("{byte:02x}")).collect();
        let common_name = format!("voldrain CA {key_suffix}");
        let mut parameters = build_parameters(&common_name, validity)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(parameters, key), certificate_pem })
    }

    pub fn load(directory: &Path) -> Result<Self, AuthorityError> {
        let certificate_pem = read_file(&directory.join(Self::CERTIFICATE_FILE_NAME))?;
        let key_path = directory.join(Self::KEY_FILE_NAME);
        let key = KeyPair::from_pem(&read_file(&key_path)?)?;
        // No peer would accept what another key signs, and a renewal would replace valid certificates.
        if extract_public_key(&certificate_pem)? != key.public_key_raw() {
            return Err(AuthorityError::KeyMismatch(key_path));
        }
        Ok(Self { issuer: Issuer::from_ca_cert_pem(&certificate_pem, key)?, certificate_pem })
    }

    pub fn save(&self, directory: &Path) -> Result<(), AuthorityError> {
        save_file(&directory.join(PENDING_CERTIFICATE_FILE_NAME), &self.certificate_pem, 0o644)?;
        save_file(&directory.join(Self::KEY_FILE_NAME), &self.issuer.key().serialize_pem(), 0o600)?;
        Self::complete_save(directory)
    }

    /// Gives the key in `directory` the certificate that [`Self::save`] wrote before it.
    pub(crate) fn complete_save(directory: &Path) -> Result<(), AuthorityError> {
        let [pending_path, key_path, path] =
            [PENDING_CERTIFICATE_FILE_NAME, Self::KEY_FILE_NAME, Self::CERTIFICATE_FILE_NAME]
                .map(|name| directory.join(name));
        if !pending_path.exists()
            || extract_public_key(&read_file(&pending_path)?)?
                != KeyPair::from_pem(&read_file(&key_path)?)?.public_key_raw()
        {
            return Err(AuthorityError::KeyWithoutCertificate(key_path));
        }
        fs::rename(pending_path, &path)
            .and_then(|()| fs::File::open(directory.join("."))?.sync_all())
            .map_err(|error| AuthorityError::File { path, error })
    }

    /// Issues a certificate with a new key. `host_names` are DNS names or IP addresses for clients
    /// that verify those, such as browsers and Prometheus.
    pub fn issue_certificate(
        &self,
        identity: &Identity,
        host_names: &[String],
        validity: Duration,
    ) -> Result<IssuedCertificate, AuthorityError> {
        // Refuses a name that peers would fail to parse.
        identity.to_string().parse::<Identity>()?;
        let mut parameters = build_parameters(&identity.to_string(), validity)?;
        parameters.subject_alt_names = CertificateParams::new(host_names)?.subject_alt_names;
        parameters.subject_alt_names.push(SanType::URI(identity.to_uri().try_into()?));
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if matches!(identity, Identity::Controller | Identity::Node(_)) {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        Ok(IssuedCertificate {
            ca_pem: self.certificate_pem.clone(),
            certificate_pem: parameters.signed_by(&key, &self.issuer)?.pem(),
            key_pem: key.serialize_pem(),
        })
    }
}

impl IssuedCertificate {
    /// Writes the files of [`TlsFiles::in_directory`], replacing existing ones.
    pub fn save(&self, directory: &Path) -> Result<TlsFiles, AuthorityError> {
        let files = TlsFiles::in_directory(directory);
        save_file(&files.ca_file, &self.ca_pem, 0o644)?;
        save_file(&files.key_file, &self.key_pem, 0o600)?;
        save_file(&files.certificate_file, &self.certificate_pem, 0o644)?;
        Ok(files)
    }
}

/// Refuses a `validity` that no certificate can have.
pub fn check_validity(validity: Duration) -> Result<(), AuthorityError> {
    if !(Duration::from_secs(1)..=MAX_VALIDITY).contains(&validity) {
        return Err(AuthorityError::Validity(validity));
    }
    Ok(())
}

/// Accepts an IP address, or a DNS name whose first label may be `*`.
pub fn parse_host_name(text: &str) -> Result<String, AuthorityError> {
    ServerName::try_from(text.strip_prefix("*.").unwrap_or(text))
        .map(|_| text.to_owned())
        .map_err(|_| AuthorityError::HostName(text.to_owned()))
}

fn build_parameters(common_name: &str, validity: Duration) -> Result<CertificateParams, AuthorityError> {
    check_validity(validity)?;
    let now = SystemTime::now();
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = (now - CLOCK_SKEW_ALLOWANCE).into();
    parameters.not_after = (now + validity).into();
    Ok(parameters)
}

fn extract_public_key(certificate_pem: &str) -> Result<Vec<u8>, rcgen::Error> {
    let (_, pem) = x509_parser::pem::parse_x509_pem(certificate_pem.as_bytes())
        .map_err(|_| rcgen::Error::CouldNotParseCertificate)?;
    let certificate = pem.parse_x509().map_err(|_| rcgen::Error::CouldNotParseCertificate)?;
    Ok(certificate.public_key().subject_public_key.data.to_vec())
}

/// Returns a PEM file without a byte order mark and with a final newline, so that files can be concatenated.
pub(crate) fn read_file(path: &Path) -> Result<String, AuthorityError> {
    let text =
        fs::read_to_string(path).map_err(|error| AuthorityError::File { path: path.to_owned(), error })?;
    Ok(format!("{}\n", text.trim_start_matches('\u{feff}').trim()))
}

pub(crate) fn save_file(path: &Path, contents: &str, mode: u32) -> Result<(), AuthorityError> {
    write_file_atomically(path, contents.as_bytes(), mode)
        .and_then(|()| remove_temporary_files(&std::path::absolute(path)?))
        .map_err(|error| AuthorityError::File { path: path.to_owned(), error })
}

fn build_temporary_prefix(path: &Path) -> String {
    format!(".{}.tmp", path.file_name().unwrap_or_default().display())
}

/// Removes what interrupted writes of `path` have left, which may be private keys.
fn remove_temporary_files(path: &Path) -> io::Result<()> {
    let prefix = build_temporary_prefix(path);
    for entry in fs::read_dir(path.parent().ok_or(io::ErrorKind::IsADirectory)?)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(&prefix) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Replaces `path` atomically and durably with a file of the Unix permissions `mode`, creating its directory.
pub fn write_file_atomically(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::with_prefix_in(build_temporary_prefix(&path), directory)?;
    file.write_all(contents)?;
    file.as_file().set_permissions(Permissions::from_mode(mode))?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    fs::File::open(directory)?.sync_all()
}
