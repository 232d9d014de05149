//! Certificates and their expiry.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use voldrain_types::control::{Authority, CredentialStatus};

/// How long before a certificate expires `status` warns of it.
pub const CERTIFICATE_WARNING_PERIOD: Duration = Duration::from_secs(30 * 86_400);

define_string_enum! {
    CertificateKind {
        Controller = "controller",
        Node = "node",
        Client = "client",
        Authority = "ca",
        EtcdClient = "etcd-client",
        EtcdAuthority = "etcd-ca",
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Certificate {
    pub kind: CertificateKind,
    /// The name of the controller, node or client that holds it. For a `ca`, its subject.
    pub name: String,
    pub expires_at_ms: u64,
}

impl From<&Authority> for Certificate {
    fn from(authority: &Authority) -> Self {
        Self::new(CertificateKind::Authority, &authority.subject, authority.expires_at_ms)
    }
}

impl Certificate {
    pub fn new(kind: CertificateKind, name: &str, expires_at_ms: u64) -> Self {
        Self { kind, name: name.to_owned(), expires_at_ms }
    }

    /// Returns the certificate of the holder `name`, and that of its CA.
    pub fn list_for_holder(kind: CertificateKind, name: &str, status: &CredentialStatus) -> Vec<Self> {
        [Self::new(kind, name, status.expires_at_ms)]
            .into_iter()
            .chain(status.issuer.as_ref().map(Self::from))
            .collect()
    }

    /// Returns a sentence if it expires within `period` of the Unix time `now_ms`, or has expired.
    pub fn describe_expiry(&self, now_ms: u64, period: Duration) -> Option<String> {
        if Duration::from_millis(self.expires_at_ms.saturating_sub(now_ms)) > period {
            return None;
        }
        let name = &self.name;
        let renew = "renew it with `voldrain certificate issue --renew`";
        let (subject, remedy) = match self.kind {
            CertificateKind::Controller | CertificateKind::Node | CertificateKind::Client => {
                (format!("the certificate of {} {name}", self.kind), renew)
            }
            CertificateKind::Authority => {
                (format!("the CA certificate {name:?}"), "replace it with `voldrain certificate rotate-ca`")
            }
            CertificateKind::EtcdClient => {
                (format!("the etcd client certificate of controller {name}"), "replace its etcd_cert_file")
            }
            CertificateKind::EtcdAuthority => {
                (format!("the etcd CA certificate of controller {name}"), "replace its etcd_ca_file")
            }
        };
        let verb = if self.expires_at_ms < now_ms { "expired" } else { "expires" };
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(self.expires_at_ms);
        Some(format!("{subject} {verb} at {}; {remedy}", humantime::format_rfc3339_seconds(time)))
    }

    /// Returns the sentence that `status` shows for it at the Unix time `now_ms`, if any.
    pub fn build_warning(&self, now_ms: u64) -> Option<String> {
        self.describe_expiry(now_ms, CERTIFICATE_WARNING_PERIOD)
    }
}

/// `POST /v1/revocations`. Answered with all revoked subjects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevocationRequest {
    /// `sha256:` and the hash of a certificate's public key, or an identity, which revokes all its certificates.
    pub subject: String,
    /// Accepts the subject again.
    #[serde(default)]
    pub undo: bool,
}
