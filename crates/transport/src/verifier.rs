//! rustls hooks that delegate to the currently loaded material.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, verify_server_cert_signed_by_trust_anchor};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::credentials::SharedState;
use crate::{ClientAuthentication, Identity};

#[derive(Debug)]
pub(crate) struct CertificateResolver(pub Arc<SharedState>);

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.material.load().certified_key.clone())
    }
}

impl ResolvesClientCert for CertificateResolver {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.material.load().certified_key.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// The handshake signature methods, which the two verifier traits declare identically.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.state.provider.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.state.provider.signature_verification_algorithms.supported_schemes()
        }
    };
}

#[derive(Debug)]
pub(crate) struct ServerVerifier {
    pub state: Arc<SharedState>,
    pub expected_server: Identity,
}

impl ServerCertVerifier for ServerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        verify_server_cert_signed_by_trust_anchor(
            &ParsedCertificate::try_from(certificate)?,
            &self.state.material.load().roots,
            intermediates,
            now,
            self.state.provider.signature_verification_algorithms.all,
        )
        .map_err(|error| match find_expiry_time(&error) {
            Some(time) => {
                let time = humantime::format_rfc3339_seconds(
                    SystemTime::UNIX_EPOCH + Duration::from_secs(time.as_secs()),
                );
                Error::General(format!(
                    "the certificate of {} expired at {time}; renew it",
                    self.expected_server
                ))
            }
            None => error,
        })?;
        self.state.check_issuer_expiry(certificate, intermediates, now)?;
        self.state.check_revocations(certificate)?;
        let actual = parse_identity(certificate)?;
        if actual != self.expected_server {
            let expected = &self.expected_server;
            return Err(Error::General(format!("the server identifies as {actual}, expected {expected}")));
        }
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

#[derive(Debug)]
pub(crate) struct ClientVerifier {
    pub state: Arc<SharedState>,
    pub client_authentication: ClientAuthentication,
}

impl ClientCertVerifier for ClientVerifier {
    fn client_auth_mandatory(&self) -> bool {
        self.client_authentication == ClientAuthentication::Required
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verifier = &self.state.material.load().client_verifier;
        let result = verifier.verify_client_cert(certificate, intermediates, now);
        let expired_nodes = &self.state.expired_nodes;
        match result.as_ref().map_err(find_expiry_time) {
            Ok(_) => {
                self.state.check_issuer_expiry(certificate, intermediates, now)?;
                self.state.check_revocations(certificate)?;
                if let Identity::Node(name) = parse_identity(certificate)? {
                    expired_nodes.record_success(&name);
                }
            }
            // The expiry is checked before the signature, so only this shows that the name is authentic.
            Err(Some(time)) if verifier.verify_client_cert(certificate, intermediates, time).is_ok() => {
                if let Identity::Node(name) = parse_identity(certificate)? {
                    expired_nodes.record_refusal(name, time.as_secs() * 1000);
                }
            }
            Err(_) => {}
        }
        result
    }

    implement_signature_verification!();
}

/// Returns when the peer's certificate expired, if that is what `error` reports.
fn find_expiry_time(error: &Error) -> Option<UnixTime> {
    match error {
        Error::InvalidCertificate(CertificateError::ExpiredContext { not_after, .. }) => Some(*not_after),
        _ => None,
    }
}

fn parse_identity(certificate: &CertificateDer<'_>) -> Result<Identity, Error> {
    Identity::from_certificate(certificate).map_err(|error| Error::General(error.to_string()))
}
