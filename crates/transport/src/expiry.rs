//! When certificates expire, and which peers were refused because theirs has.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use rustls::RootCertStore;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use voldrain_types::control::{Authority, CredentialStatus};
use x509_parser::prelude::{ASN1Time, X509Certificate, X509Error};

/// A node that is refused connects again several times a second, so one that has not for this long is down.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(15);

pub fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64)
}

fn parse_der<'a>(certificate: &'a CertificateDer<'_>) -> Result<X509Certificate<'a>, X509Error> {
    Ok(x509_parser::parse_x509_certificate(certificate)?.1)
}

fn convert_to_unix_ms(time: ASN1Time) -> u64 {
    u64::try_from(time.timestamp()).unwrap_or(0) * 1000
}

/// Returns the Unix time, in milliseconds, at which `certificate` expires.
pub(crate) fn get_expiry_ms(certificate: &CertificateDer<'_>) -> Result<u64, X509Error> {
    Ok(convert_to_unix_ms(parse_der(certificate)?.validity().not_after))
}

/// Describes `chain`, which begins with its holder's certificate, as a holder of `authorities` sees it.
pub(crate) fn inspect_chain(
    chain: &[CertificateDer<'_>],
    authorities: &[CertificateDer<'static>],
    provider: &Arc<CryptoProvider>,
) -> Result<CredentialStatus, X509Error> {
    let mut status = CredentialStatus { expires_at_ms: u64::MAX, ..CredentialStatus::default() };
    for certificate in chain {
        let validity = parse_der(certificate)?.validity().clone();
        status.valid_from_ms = status.valid_from_ms.max(convert_to_unix_ms(validity.not_before));
        status.expires_at_ms = status.expires_at_ms.min(convert_to_unix_ms(validity.not_after));
    }
    // The issuer of an expired chain is found too.
    let last_valid_time = UnixTime::since_unix_epoch(Duration::from_millis(status.expires_at_ms));
    let is_issuer = |authority: &CertificateDer<'static>| {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates([authority.clone()]);
        let verifier = WebPkiClientVerifier::builder_with_provider(Arc::new(roots), provider.clone()).build();
        verifier.is_ok_and(|verifier| {
            verifier.verify_client_cert(&chain[0], &chain[1..], last_valid_time).is_ok()
        })
    };
    let mut issuers = Vec::new();
    for certificate in authorities {
        let parsed = parse_der(certificate)?;
        let public_key = Bytes::copy_from_slice(parsed.public_key().raw);
        status.trusted_keys.push(public_key.clone());
        if is_issuer(certificate) {
            let expires_at_ms = convert_to_unix_ms(parsed.validity().not_after);
            issuers.push(Authority { subject: parsed.subject().to_string(), public_key, expires_at_ms });
        }
    }
    status.issuer = issuers.into_iter().max_by_key(|issuer| issuer.expires_at_ms);
    Ok(status)
}

/// The nodes whose latest handshake failed only because their certificate had expired. Their number is
/// bounded by the certificates that a trusted CA has issued.
#[derive(Debug, Default)]
pub(crate) struct ExpiredNodes(Mutex<BTreeMap<String, (u64, Instant)>>);

impl ExpiredNodes {
    pub fn record_refusal(&self, name: String, expires_at_ms: u64) {
        self.0.lock().expect("not poisoned").insert(name, (expires_at_ms, Instant::now()));
    }

    pub fn record_success(&self, name: &str) {
        self.0.lock().expect("not poisoned").remove(name);
    }

    pub fn list_expiry_times(&self) -> BTreeMap<String, u64> {
        let mut refusals = self.0.lock().expect("not poisoned");
        refusals.retain(|_, (_, refused_at)| refused_at.elapsed() < REFUSAL_LIFETIME);
        refusals.iter().map(|(name, (expires_at_ms, _))| (name.clone(), *expires_at_ms)).collect()
    }
}
