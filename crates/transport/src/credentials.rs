//! A process's certificate, key and trusted CAs, reloaded when their files change.
//!
//! Every rustls configuration built here uses the current material at each handshake, so callers
//! build one once and keep it. A reload closes no connection by itself. Session
//! resumption is off, because it would admit a peer whose CA has since been removed.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io, thread};

use arc_swap::{ArcSwap, ArcSwapOption};
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::sync::watch;
use voldrain_types::control::{Authority, CredentialStatus, Revocations};

use crate::expiry::{ExpiredNodes, get_expiry_ms, get_unix_time_ms, inspect_chain};
use crate::identity::hash_public_key;
use crate::verifier::{CertificateResolver, ClientVerifier, ServerVerifier};
use crate::{Identity, TlsFiles};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("cannot read {}: {error}", path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot use {}: {reason}", path.display())]
    Invalid { path: PathBuf, reason: String },
    #[error("the certificate identifies {actual}, expected {expected}")]
    UnexpectedIdentity { expected: Identity, actual: Identity },
    #[error("{0}")]
    Unusable(&'static str),
    #[error("cannot start the certificate reload thread: {0}")]
    ReloadThread(io::Error),
}

/// Whether a server completes the handshake with a client that presents no certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientAuthentication {
    Required,
    /// For HTTP servers with public health endpoints. The caller must authorize each request.
    Optional,
}

/// One consistent version of the three files.
#[derive(Debug)]
pub(crate) struct Material {
    identity: Identity,
    status: CredentialStatus,
    pub certified_key: Arc<CertifiedKey>,
    pub roots: Arc<RootCertStore>,
    pub client_verifier: Arc<dyn ClientCertVerifier>,
    authorities: Vec<CertificateDer<'static>>,
    /// When the first of `authorities` expires.
    authority_expires_at_ms: u64,
}

impl Material {
    /// Returns why a peer with the same `ca.crt` would refuse this certificate at the Unix time `now_ms`.
    fn find_fault(&self, now_ms: u64) -> Option<&'static str> {
        let is_expired = |expires_at_ms: u64| expires_at_ms / 1000 < now_ms / 1000;
        let status = &self.status;
        let is_issuer_expired = status.issuer.as_ref().is_some_and(|issuer| is_expired(issuer.expires_at_ms));
        (status.find_fault(now_ms))
            .or(is_expired(status.expires_at_ms).then_some("its certificate has expired"))
            .or(is_issuer_expired.then_some("the CA of its certificate has expired"))
    }
}

#[derive(Debug)]
pub(crate) struct SharedState {
    pub provider: Arc<CryptoProvider>,
    pub material: ArcSwap<Material>,
    pub expired_nodes: ExpiredNodes,
    files: TlsFiles,
    /// Why the latest reload left `material` as it was.
    load_error: ArcSwapOption<String>,
    revocations: ArcSwap<Revocations>,
    /// Counts the changes of `revocations`, and the reloads that have removed a CA and kept another, as the last step
    /// of a rotation does.
    pub revocation_count: watch::Sender<u64>,
}

impl SharedState {
    /// Returns the trusted CA that issued `chain`, whether or not either has expired.
    pub fn find_issuer(&self, chain: &[CertificateDer<'_>]) -> Option<Authority> {
        inspect_chain(chain, &self.material.load().authorities, &self.provider).ok()?.issuer
    }

    /// Refuses a certificate whose key or identity is revoked.
    pub fn check_revocations(&self, certificate: &CertificateDer<'_>) -> Result<(), rustls::Error> {
        let revoked = &self.revocations.load().subjects;
        match !revoked.is_empty() && list_subjects(certificate).any(|subject| revoked.contains(&subject)) {
            true => Err(rustls::CertificateError::Revoked.into()),
            false => Ok(()),
        }
    }

    /// Refuses a chain whose CA has expired. rustls does not check the validity of a trust anchor.
    pub fn check_issuer_expiry(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        let is_expired = |expires_at_ms: u64| expires_at_ms / 1000 < now.as_secs();
        if is_expired(self.material.load().authority_expires_at_ms)
            && let Some(issuer) =
                self.find_issuer(&[std::slice::from_ref(certificate), intermediates].concat())
            && is_expired(issuer.expires_at_ms)
        {
            return Err(rustls::Error::General(format!(
                "the CA certificate {:?} has expired; replace it with `voldrain certificate rotate-ca`",
                issuer.subject
            )));
        }
        Ok(())
    }
}

/// Returns the subjects that revoke `certificate`.
fn list_subjects(certificate: &CertificateDer<'_>) -> impl Iterator<Item = String> + use<> {
    let identity = Identity::from_certificate(certificate).map(|identity| identity.to_string());
    hash_public_key(certificate).into_iter().chain(identity)
}

/// A cheaply cloned handle. A background thread reloads the files until the last handle is dropped.
#[derive(Clone, Debug)]
pub struct Credentials(pub(crate) Arc<SharedState>);

impl Credentials {
    pub fn load(files: &TlsFiles) -> Result<Self, CredentialsError> {
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange, but builds with only a C compiler"
        )]
        let mut provider = rustls::crypto::ring::default_provider();
        // AES-128-GCM is the fastest suite on servers with AES instructions.
        provider
            .cipher_suites
            .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
        let provider = Arc::new(provider);
        let contents = FileContents::read(files)?;
        let material = ArcSwap::from_pointee(contents.parse(files, &provider)?);
        let state = Arc::new(SharedState {
            provider,
            material,
            expired_nodes: ExpiredNodes::default(),
            files: files.clone(),
            load_error: ArcSwapOption::empty(),
            revocations: ArcSwap::default(),
            revocation_count: watch::Sender::new(0),
        });
        let weak_state = Arc::downgrade(&state);
        thread::Builder::new()
            .name("tls-reload".to_owned())
            .spawn(move || watch_files(&weak_state, contents))
            .map_err(CredentialsError::ReloadThread)?;
        Ok(Self(state))
    }

    /// Loads a daemon's credentials and checks that they were issued for that daemon.
    pub fn load_for(files: &TlsFiles, expected: &Identity) -> Result<Self, CredentialsError> {
        let credentials = Self::load(files)?;
        check_identity(expected, credentials.get_identity())?;
        Ok(credentials)
    }

    pub fn get_identity(&self) -> Identity {
        self.0.material.load().identity.clone()
    }

    /// Refuses the subjects of `revocations` from now on, and ends their connections. Returns false, and changes
    /// nothing, if it has that list or a newer one. Only one thread may call it.
    pub fn set_revocations(&self, revocations: &Revocations) -> bool {
        let current = self.0.revocations.load_full();
        if revocations.revision < current.revision || *revocations == *current {
            return false;
        }
        self.0.revocations.store(Arc::new(revocations.clone()));
        self.0.revocation_count.send_modify(|count| *count += 1);
        true
    }

    /// Whether `subject` would revoke this process's own certificate.
    pub fn is_own_subject(&self, subject: &str) -> bool {
        list_subjects(&self.0.material.load().certified_key.cert[0]).any(|own| own == subject)
    }

    /// Describes the files as they were at most a second ago.
    pub fn get_status(&self) -> CredentialStatus {
        let load_error = self.0.load_error.load().as_deref().cloned();
        CredentialStatus { load_error, ..self.0.material.load().status.clone() }
    }

    /// Whether peers with the same `ca.crt` accept this certificate now.
    pub fn is_usable(&self) -> bool {
        self.0.material.load().find_fault(get_unix_time_ms()).is_none()
    }

    /// Returns the nodes that this server keeps refusing for their expired certificates, with the Unix times
    /// of the expiry in milliseconds.
    pub fn list_expired_nodes(&self) -> BTreeMap<String, u64> {
        self.0.expired_nodes.list_expiry_times()
    }

    /// Returns, with the reason, once a handshake with the client certificate `chain` would be refused:
    /// it has expired or is revoked, or its CA is no longer trusted. It never returns for an empty `chain`.
    pub async fn wait_until_refused(&self, chain: &[CertificateDer<'_>]) -> rustls::Error {
        let Some((certificate, intermediates)) = chain.split_first() else {
            return std::future::pending().await;
        };
        let mut counts = self.0.revocation_count.subscribe();
        loop {
            if let Err(error) = self.0.check_revocations(certificate) {
                return error;
            }
            _ = tokio::time::timeout(RELOAD_INTERVAL, counts.changed()).await;
            let verifier = self.0.material.load().client_verifier.clone();
            let result = verifier.verify_client_cert(certificate, intermediates, UnixTime::now());
            if let Err(error) =
                result.and(self.0.check_issuer_expiry(certificate, intermediates, UnixTime::now()))
            {
                return error;
            }
        }
    }

    /// Accepts any client with a certificate from a trusted CA. The caller authorizes the result of
    /// [`crate::get_peer_identity`].
    pub fn build_server_config(&self, client_authentication: ClientAuthentication) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(self.0.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the ring provider supports TLS 1.3")
            .with_client_cert_verifier(Arc::new(ClientVerifier {
                state: self.0.clone(),
                client_authentication,
            }))
            .with_cert_resolver(Arc::new(CertificateResolver(self.0.clone())));
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config
    }

    /// Accepts only a server whose certificate identifies `expected_server`, at any address.
    pub fn build_client_config(&self, expected_server: Identity) -> ClientConfig {
        let mut config = ClientConfig::builder_with_provider(self.0.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the ring provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(ServerVerifier {
                state: self.0.clone(),
                expected_server,
            }))
            .with_client_cert_resolver(Arc::new(CertificateResolver(self.0.clone())));
        config.resumption = Resumption::disabled();
        config
    }
}

fn check_identity(expected: &Identity, actual: Identity) -> Result<(), CredentialsError> {
    if actual == *expected {
        return Ok(());
    }
    Err(CredentialsError::UnexpectedIdentity { expected: expected.clone(), actual })
}

#[derive(PartialEq)]
struct FileContents {
    ca: Vec<u8>,
    certificate: Vec<u8>,
    key: Vec<u8>,
}

impl FileContents {
    fn read(files: &TlsFiles) -> Result<Self, CredentialsError> {
        Ok(Self {
            ca: read_file(&files.ca_file)?,
            certificate: read_file(&files.certificate_file)?,
            key: read_file(&files.key_file)?,
        })
    }

    fn parse(&self, files: &TlsFiles, provider: &Arc<CryptoProvider>) -> Result<Material, CredentialsError> {
        let mut roots = RootCertStore::empty();
        let authorities = parse_certificates(&self.ca, &files.ca_file)?;
        let mut authority_expires_at_ms = u64::MAX;
        for certificate in &authorities {
            let expires_at_ms =
                get_expiry_ms(certificate).map_err(|error| build_invalid_error(&files.ca_file, error))?;
            authority_expires_at_ms = authority_expires_at_ms.min(expires_at_ms);
            roots.add(certificate.clone()).map_err(|error| build_invalid_error(&files.ca_file, error))?;
        }
        let roots = Arc::new(roots);
        let client_verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(|error| build_invalid_error(&files.ca_file, error))?;
        let chain = parse_certificates(&self.certificate, &files.certificate_file)?;
        let identity = Identity::from_certificate(&chain[0])
            .map_err(|error| build_invalid_error(&files.certificate_file, error))?;
        let status = inspect_chain(&chain, &authorities, provider)
            .map_err(|error| build_invalid_error(&files.certificate_file, error))?;
        // The PEM error may quote a line of the key, so it is not reported.
        let key = PrivateKeyDer::from_pem_slice(&self.key)
            .map_err(|_| build_invalid_error(&files.key_file, "no PEM private key found"))?;
        let certified_key = CertifiedKey::from_der(chain, key, provider)
            .map_err(|error| build_invalid_error(&files.key_file, error))?;
        Ok(Material {
            identity,
            status,
            certified_key: Arc::new(certified_key),
            roots,
            client_verifier,
            authorities,
            authority_expires_at_ms,
        })
    }
}

fn read_file(path: &Path) -> Result<Vec<u8>, CredentialsError> {
    match fs::read_to_string(path) {
        Ok(text) => Ok(text.trim_start_matches('\u{feff}').into()),
        Err(error) => Err(CredentialsError::Read { path: path.to_owned(), error }),
    }
}

/// Returns the Unix time, in milliseconds, at which each certificate in the PEM file `path` expires.
pub fn read_expiry_times(path: &Path) -> Result<Vec<u64>, CredentialsError> {
    let certificates = parse_certificates(&read_file(path)?, path)?;
    certificates
        .iter()
        .map(|certificate| get_expiry_ms(certificate).map_err(|error| build_invalid_error(path, error)))
        .collect()
}

/// Returns the identity of the first certificate in the PEM file `path`, even if that has expired.
pub fn read_identity(path: &Path) -> Result<Identity, CredentialsError> {
    let certificate = &parse_certificates(&read_file(path)?, path)?[0];
    Identity::from_certificate(certificate).map_err(|error| build_invalid_error(path, error))
}

/// Returns the subject that revokes the first certificate in the PEM file `path`.
pub fn read_key_hash(path: &Path) -> Result<String, CredentialsError> {
    let certificate = &parse_certificates(&read_file(path)?, path)?[0];
    // The certificate of a CA has no identity, and revoking its key would have no effect.
    Identity::from_certificate(certificate)
        .and_then(|_| hash_public_key(certificate))
        .map_err(|error| build_invalid_error(path, error))
}

fn parse_certificates(pem: &[u8], path: &Path) -> Result<Vec<CertificateDer<'static>>, CredentialsError> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(pem)
        .collect::<Result<_, _>>()
        .map_err(|error| build_invalid_error(path, error))?;
    if certificates.is_empty() {
        return Err(build_invalid_error(path, "no PEM certificate found"));
    }
    Ok(certificates)
}

fn build_invalid_error(path: &Path, reason: impl ToString) -> CredentialsError {
    CredentialsError::Invalid { path: path.to_owned(), reason: reason.to_string() }
}

/// Files that are unreadable, mismatched or issued for another identity leave the current material in use. So
/// does a certificate that peers would refuse, unless they would refuse the current one too.
fn watch_files(state: &Weak<SharedState>, mut loaded_contents: FileContents) {
    loop {
        thread::sleep(RELOAD_INTERVAL);
        let Some(state) = state.upgrade() else { return };
        let error =
            reload_if_changed(&state, &mut loaded_contents).err().map(|error| Arc::new(error.to_string()));
        if state.load_error.swap(error.clone()) != error
            && let Some(error) = error
        {
            tracing::warn!(%error, "keeping the previous TLS credentials");
        }
    }
}

fn reload_if_changed(
    state: &SharedState,
    loaded_contents: &mut FileContents,
) -> Result<(), CredentialsError> {
    let contents = FileContents::read(&state.files)?;
    if contents != *loaded_contents {
        let material = contents.parse(&state.files, &state.provider)?;
        let (current, now_ms) = (state.material.load_full(), get_unix_time_ms());
        check_identity(&current.identity, material.identity.clone())?;
        if let Some(fault) = material.find_fault(now_ms).filter(|_| current.find_fault(now_ms).is_none()) {
            return Err(CredentialsError::Unusable(fault));
        }
        // Files that keep no CA may be those of another cluster. Closing every link would hide that mistake.
        let previous_keys = &current.status.trusted_keys;
        let kept_count =
            previous_keys.iter().filter(|key| material.status.trusted_keys.contains(key)).count();
        state.material.store(Arc::new(material));
        if (1..previous_keys.len()).contains(&kept_count) {
            state.revocation_count.send_modify(|count| *count += 1);
        }
        *loaded_contents = contents;
        tracing::info!("reloaded the TLS credentials");
    }
    Ok(())
}
