//! How a pod gets its credentials from the operator.
//!
//! The pod proves its service account and its node with a projected token, and trusts the operator by the
//! CA certificate in a ConfigMap. The operator decides the identity: a request cannot name one.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use backon::{ExponentialBuilder, Retryable};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use uuid::Uuid;
use voldrain_types::control::{Endpoint, HostSecret};

pub const TOKEN_AUDIENCE: &str = "voldrain.io/operator";
pub const CERTIFICATE_PATH: &str = "/v1/certificate";
pub const HOST_PATH: &str = "/v1/host";
pub const HOST_NQN_PREFIX: &str = "nqn.2026-01.io.voldrain:kubernetes:";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub struct CertificateResponse {
    pub ca_pem: String,
    pub certificate_pem: String,
    pub key_pem: String,
    /// For a storage node. A pod cannot read the labels of its own node.
    pub failure_domain: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct HostRequest {
    /// Tells apart the machines that have had one node name.
    pub machine_id: Uuid,
    /// `None` keeps the secret, unless the release has turned authentication off.
    pub secret: Option<HostSecret>,
}

#[derive(Serialize, Deserialize)]
pub struct HostResponse {
    pub host_nqn: String,
    /// The nodes that hold the host's volumes.
    pub endpoints: Vec<Endpoint>,
    /// `None` from an operator before 0.4.0.
    pub has_secret: Option<bool>,
}

/// Whether two NQNs are those of machines that have had one node name in one Kubernetes cluster.
pub fn is_same_node(host_nqn: &str, other_nqn: &str) -> bool {
    let [node, other_node] = [host_nqn, other_nqn].map(|nqn| {
        let (node, machine_id) = nqn.strip_prefix(HOST_NQN_PREFIX)?.rsplit_once(':')?;
        Uuid::try_parse(machine_id).ok().map(|_| node)
    });
    host_nqn == other_nqn || node.is_some() && node == other_node
}

#[derive(Clone, clap::Args)]
pub struct OperatorClient {
    /// Such as https://voldrain-operator.voldrain.svc:7443
    #[arg(long, value_name = "URL", env = "VOLDRAIN_OPERATOR_URL")]
    operator_url: String,
    /// A directory with the operator's ca.crt and this pod's token
    #[arg(long, value_name = "DIR", env = "VOLDRAIN_ENROLLMENT_DIR")]
    enrollment_dir: PathBuf,
}

impl OperatorClient {
    /// The kubelet replaces the token, so each request reads it anew.
    pub async fn send_request<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        let read_file = |name: &str| {
            let path = self.enrollment_dir.join(name);
            std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
        };
        let authorities = reqwest::Certificate::from_pem_bundle(read_file("ca.crt")?.as_bytes())?;
        let client = reqwest::Client::builder().tls_certs_only(authorities).https_only(true).no_proxy();
        let request = client.timeout(REQUEST_TIMEOUT).build()?.post(format!("{}{path}", self.operator_url));
        let response = request.bearer_auth(read_file("token")?.trim()).json(body).send().await?;
        ensure!(
            response.status().is_success(),
            "the operator answered {}: {}",
            response.status(),
            response.text().await?
        );
        Ok(response.json().await?)
    }

    /// Repeats the request until it succeeds.
    pub async fn retry_request<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T> {
        let backoff =
            ExponentialBuilder::new().with_jitter().with_max_delay(MAX_RETRY_DELAY).without_max_times();
        (|| self.send_request(path, body))
            .retry(backoff)
            .notify(|error, _| tracing::warn!("the request to {}{path} failed: {error:#}", self.operator_url))
            .await
    }
}
