//! What a daemon knows about its TLS files.

use bytes::Bytes;

/// Describes the certificate that a process uses for new connections. It reloads valid files by itself, so
/// it would start with the same certificate, unless `load_error` is set. Times are Unix milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CredentialStatus {
    /// From when, and until when, every certificate of its chain is valid.
    pub valid_from_ms: u64,
    pub expires_at_ms: u64,
    /// The CA that issued the chain. `None` if the process itself does not trust that CA.
    pub issuer: Option<Authority>,
    /// The public keys of the CAs that it trusts.
    pub trusted_keys: Vec<Bytes>,
    /// Why the files, as they are now, would make a start fail.
    pub load_error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Authority {
    pub subject: String,
    pub public_key: Bytes,
    pub expires_at_ms: u64,
}

impl CredentialStatus {
    /// Returns why a peer with the same `ca.crt` would refuse the certificate at `now_ms`, its expiry aside.
    pub fn find_fault(&self, now_ms: u64) -> Option<&'static str> {
        if self.valid_from_ms > now_ms {
            Some("its certificate is not valid yet")
        } else {
            self.issuer.is_none().then_some("its certificate is not from a CA in its ca.crt")
        }
    }

    /// Whether this process would accept the certificate of `peer`, its expiry aside.
    pub fn trusts_issuer_of(&self, peer: &Self) -> bool {
        peer.issuer.as_ref().is_none_or(|issuer| self.trusted_keys.contains(&issuer.public_key))
    }
}
