//! A CA on disk, with the credentials that it has issued.
//!
//! ```text
//! ca.crt, ca.key       the CA that issues certificates
//! next/                the next CA, between the rotation steps prepare and activate
//! previous.crt         the previous CA, between the steps activate and finish
//! controller/, ROLE/NAME/                                    ca.crt, tls.crt and tls.key
//! ```
//!
//! Each identity trusts all the CAs above. Every rotation step can be repeated after an interruption.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::extensions::GeneralName;

use crate::authority::{read_file, save_file};
use crate::identity::parse_certificate;
use crate::{AuthorityError, CertificateAuthority, Identity, IdentityError, TlsFiles};

const AUTHORITY_VALIDITY: Duration = Duration::from_secs(20 * 365 * 86_400);

type Result<T> = std::result::Result<T, AuthorityError>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertificateSummary {
    pub identity: Identity,
    pub host_names: Vec<String>,
    pub expiry_time: SystemTime,
}

#[derive(Clone, Debug)]
pub struct CertificateDirectory {
    path: PathBuf,
}

impl CertificateDirectory {
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned() }
    }

    /// Returns the directory to configure as the holder's `tls_dir`.
    pub fn get_identity_directory(&self, identity: &Identity) -> PathBuf {
        self.path.join(identity.to_string())
    }

    pub fn has_certificate(&self, identity: &Identity) -> bool {
        self.get_files(identity).certificate_file.exists()
    }

    /// Returns whether it created the CA.
    pub fn create_authority_if_missing(&self) -> Result<bool> {
        if get_authority_certificate_path(&self.path).exists() {
            return Ok(false);
        }
        if self.path.join(CertificateAuthority::KEY_FILE_NAME).exists() {
            CertificateAuthority::complete_save(&self.path)?;
        } else {
            CertificateAuthority::generate(AUTHORITY_VALIDITY)?.save(&self.path)?;
        }
        Ok(true)
    }

    /// Issues or replaces a certificate. With no `host_names`, a replacement keeps the existing ones.
    pub fn issue_certificate(
        &self,
        identity: &Identity,
        host_names: &[String],
        validity: Duration,
    ) -> Result<()> {
        let mut host_names = host_names.to_vec();
        if host_names.is_empty() && self.has_certificate(identity) {
            host_names = read_summary(&self.get_files(identity).certificate_file)?.host_names;
        }
        let mut issued =
            CertificateAuthority::load(&self.path)?.issue_certificate(identity, &host_names, validity)?;
        issued.ca_pem = self.build_trust_bundle()?;
        issued.save(&self.get_identity_directory(identity)).map(drop)
    }

    pub fn list_certificates(&self) -> Result<Vec<CertificateSummary>> {
        read_file(&get_authority_certificate_path(&self.path))?;
        let mut directories = vec![self.get_identity_directory(&Identity::Controller)];
        for path in ["node", "admin", "maintenance", "volumes", "read-only"].map(|role| self.path.join(role))
        {
            if path.exists() {
                let entries = fs::read_dir(&path).and_then(Iterator::collect::<io::Result<Vec<_>>>);
                directories.extend(
                    entries
                        .map_err(|error| AuthorityError::File { path, error })?
                        .iter()
                        .map(fs::DirEntry::path),
                );
            }
        }
        directories.sort();
        let paths = directories.iter().map(|directory| TlsFiles::in_directory(directory).certificate_file);
        paths.filter(|path| path.exists()).map(|path| read_summary(&path)).collect()
    }

    /// Creates the next CA and adds it to every identity's `ca.crt`.
    pub fn prepare_rotation(&self) -> Result<()> {
        if self.get_previous_path().exists() {
            return Err(AuthorityError::RotationOrder("the previous rotation needs its step `finish`"));
        }
        CertificateAuthority::load(&self.path)?;
        if !self.is_rotation_prepared() {
            CertificateAuthority::generate(AUTHORITY_VALIDITY)?.save(&self.get_next_path())?;
        }
        self.write_trust_bundles()
    }

    /// Makes the next CA the issuer, and issues every certificate again.
    pub fn activate_rotation(&self, validity: Duration) -> Result<()> {
        let (next_path, previous_path) = (self.get_next_path(), self.get_previous_path());
        if !self.is_rotation_prepared() {
            let is_activated = previous_path.exists();
            return is_activated
                .then_some(())
                .ok_or(AuthorityError::RotationOrder("run the step `prepare` first"));
        }
        let next_authority = CertificateAuthority::load(&next_path)?;
        if !previous_path.exists() {
            save_file(&previous_path, &read_file(&get_authority_certificate_path(&self.path))?, 0o644)?;
        }
        next_authority.save(&self.path)?;
        for certificate in self.list_certificates()? {
            self.issue_certificate(&certificate.identity, &certificate.host_names, validity)?;
        }
        // The certificate goes first, so that an interruption never leaves it without its key.
        fs::remove_file(get_authority_certificate_path(&next_path))
            .and_then(|()| fs::remove_dir_all(&next_path))
            .map_err(|error| AuthorityError::File { path: next_path, error })?;
        self.write_trust_bundles()
    }

    /// Removes the previous CA from every identity's `ca.crt`.
    pub fn finish_rotation(&self) -> Result<()> {
        if self.is_rotation_prepared() {
            return Err(AuthorityError::RotationOrder("run the step `activate` first"));
        }
        let path = self.get_previous_path();
        if path.exists() {
            fs::remove_file(&path).map_err(|error| AuthorityError::File { path, error })?;
        }
        self.write_trust_bundles()
    }

    fn get_files(&self, identity: &Identity) -> TlsFiles {
        TlsFiles::in_directory(&self.get_identity_directory(identity))
    }

    fn get_next_path(&self) -> PathBuf {
        self.path.join("next")
    }

    fn is_rotation_prepared(&self) -> bool {
        get_authority_certificate_path(&self.get_next_path()).exists()
    }

    fn get_previous_path(&self) -> PathBuf {
        self.path.join("previous.crt")
    }

    fn build_trust_bundle(&self) -> Result<String> {
        let paths = [
            get_authority_certificate_path(&self.path),
            get_authority_certificate_path(&self.get_next_path()),
            self.get_previous_path(),
        ];
        paths.iter().filter(|path| path.exists()).map(|path| read_file(path)).collect()
    }

    fn write_trust_bundles(&self) -> Result<()> {
        let bundle = self.build_trust_bundle()?;
        (self.list_certificates()?.iter()).try_for_each(|certificate| {
            save_file(&self.get_files(&certificate.identity).ca_file, &bundle, 0o644)
        })
    }
}

fn get_authority_certificate_path(directory: &Path) -> PathBuf {
    directory.join(CertificateAuthority::CERTIFICATE_FILE_NAME)
}

fn read_summary(path: &Path) -> Result<CertificateSummary> {
    let certificate = CertificateDer::from_pem_slice(read_file(path)?.as_bytes())
        .map_err(|error| IdentityError::MalformedCertificate(format!("{}: {error}", path.display())))?;
    let (names, expiry_time) = parse_certificate(&certificate)?;
    let host_names = names.iter().filter_map(|name| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let address = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(address.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    });
    Ok(CertificateSummary {
        identity: Identity::from_certificate(&certificate)?,
        host_names: host_names.collect(),
        expiry_time,
    })
}
