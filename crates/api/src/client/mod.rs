//! The HTTP client. It finds the leader among the configured endpoints and repeats a request when
//! the leader changes, which is safe because every request is idempotent.

mod calls;
mod config;
mod placement;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

pub use config::ClientConfig;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use reqwest::{Method, RequestBuilder, Response, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
pub use voldrain_transport::TlsFiles;
use voldrain_transport::{Credentials, Identity, get_unix_time_ms};

use crate::{ApiError, Certificate, CertificateKind, ControllerStatus, ErrorKind, limits};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Covers a controller's restart.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(3);
/// Covers an election. Applies once any controller has answered.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(15);
/// A leader that answers no probe for this long while a request is outstanding is frozen.
const SILENT_LEADER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The controller refused the request.
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error("cannot reach a leading controller: {0}")]
    Unreachable(String),
    #[error("{0}")]
    Config(String),
    #[error("unexpected response from the controller: {0}")]
    InvalidResponse(String),
}

impl ClientError {
    /// Returns the kind of a refusal by the controller.
    pub fn get_kind(&self) -> Option<ErrorKind> {
        match self {
            Self::Api(error) => Some(error.kind),
            _ => None,
        }
    }

    /// Whether the same request may succeed later without an operator's action.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unreachable(_))
            || matches!(self.get_kind(), Some(ErrorKind::NotLeader | ErrorKind::Unavailable))
    }
}

/// A cheaply cloned handle. Needs a tokio runtime.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    endpoints: Arc<[Url]>,
    leader_index: Arc<AtomicUsize>,
    credentials: Option<Credentials>,
}

/// The outcome of asking every endpoint for its status.
enum Probe {
    Leader(usize),
    NoLeader { has_standby: bool, description: String },
}

impl Client {
    pub fn new(config: &ClientConfig) -> Result<Self, ClientError> {
        let endpoints = config.parse_endpoints()?.into();
        let credentials = config.tls.as_ref().map(Credentials::load).transpose();
        let credentials = credentials.map_err(|error| ClientError::Config(error.to_string()))?;
        let tls_config = match &credentials {
            Some(credentials) => credentials.build_client_config(Identity::Controller),
            None => build_unused_tls_config(),
        };
        let http = reqwest::Client::builder()
            .tls_backend_preconfigured(tls_config)
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(PROBE_TIMEOUT)
            .pool_idle_timeout(Duration::from_secs(5))
            .build()
            .map_err(|error| ClientError::Config(describe_error(&error)))?;
        Ok(Self { http, endpoints, leader_index: Arc::default(), credentials })
    }

    /// Returns a sentence for this client's own certificate, and one for its CA's, if they expire soon.
    pub fn list_certificate_warnings(&self) -> Vec<String> {
        let now_ms = get_unix_time_ms();
        self.list_certificates().iter().filter_map(|certificate| certificate.build_warning(now_ms)).collect()
    }

    fn list_certificates(&self) -> Vec<Certificate> {
        let Some(credentials) = &self.credentials else { return Vec::new() };
        let name = credentials.get_identity().to_string();
        Certificate::list_for_holder(CertificateKind::Client, &name, &credentials.get_status())
    }

    /// A server that refuses an expired certificate may close the connection without a readable cause.
    fn describe_own_expiry(&self) -> Option<String> {
        self.list_certificates().first()?.describe_expiry(get_unix_time_ms(), Duration::ZERO)
    }

    /// Returns each endpoint with its controller's status. Does not retry.
    pub async fn get_statuses(&self) -> Vec<(String, Result<ControllerStatus, ClientError>)> {
        let statuses =
            futures::future::join_all((0..self.endpoints.len()).map(|index| self.probe_endpoint(index)));
        self.endpoints.iter().map(format_endpoint).zip(statuses.await).collect()
    }

    async fn get_json<T: DeserializeOwned>(
        &self,
        path: &[&str],
        query: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.call_route(Method::GET, path, |request| request.query(query)).await
    }

    async fn post_json<T: DeserializeOwned>(
        &self,
        path: &[&str],
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.call_route(Method::POST, path, |request| request.json(body)).await
    }

    async fn call_route<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        customize: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, ClientError> {
        check_path(path)?;
        self.run_on_leader(|index| {
            let request = customize(self.build_request(index, method.clone(), path));
            async { parse_body(send_request(request).await?).await }
        })
        .await
    }

    /// Runs `attempt` with the index of the leader's endpoint until it has a final result.
    async fn run_on_leader<T, F>(&self, attempt: impl Fn(usize) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let mut first_failure_time = None;
        let mut retry_timeout = UNREACHABLE_TIMEOUT;
        loop {
            let index = self.leader_index.load(Ordering::Relaxed);
            let result = tokio::select! {
                result = attempt(index) => result,
                error = self.detect_leader_loss(index) => Err(error),
            };
            let mut error = match result {
                Err(error) if error.is_transient() => error,
                result => return result,
            };
            let failure_time = *first_failure_time.get_or_insert_with(Instant::now);
            match self.find_leader().await {
                Probe::Leader(leader_index) if leader_index != index => {
                    self.leader_index.store(leader_index, Ordering::Relaxed);
                    retry_timeout = ELECTION_TIMEOUT;
                }
                Probe::Leader(_) => sleep(RETRY_INTERVAL).await,
                Probe::NoLeader { has_standby, description } => {
                    if has_standby {
                        retry_timeout = ELECTION_TIMEOUT;
                    }
                    error = ClientError::Unreachable(description);
                    sleep(RETRY_INTERVAL).await;
                }
            }
            if failure_time.elapsed() >= retry_timeout {
                return Err(error);
            }
        }
    }

    /// Completes when the endpoint at `index` is frozen or deposed, so that no request hangs on it.
    async fn detect_leader_loss(&self, index: usize) -> ClientError {
        let mut last_answer_time = Instant::now();
        loop {
            sleep(PROBE_INTERVAL).await;
            match self.find_leader().await {
                Probe::Leader(leader_index) if leader_index == index => last_answer_time = Instant::now(),
                Probe::Leader(_) => return ClientError::Unreachable("the leader changed".to_owned()),
                Probe::NoLeader { description, .. }
                    if last_answer_time.elapsed() >= SILENT_LEADER_TIMEOUT =>
                {
                    return ClientError::Unreachable(description);
                }
                Probe::NoLeader { .. } => {}
            }
        }
    }

    async fn find_leader(&self) -> Probe {
        let mut probes: FuturesUnordered<_> = (0..self.endpoints.len())
            .map(|index| async move { (index, self.probe_endpoint(index).await) })
            .collect();
        let mut has_standby = false;
        let mut descriptions = vec![String::new(); self.endpoints.len()];
        while let Some((index, result)) = probes.next().await {
            let description = match result {
                Ok(status) if status.is_leader => return Probe::Leader(index),
                Ok(status) => {
                    has_standby = true;
                    let message = status.message.unwrap_or_else(|| "standby".to_owned());
                    [vec![message], status.warnings].concat().join("; ")
                }
                Err(ClientError::Unreachable(description)) => description,
                Err(error) => error.to_string(),
            };
            descriptions[index] = format!("{}: {description}", format_endpoint(&self.endpoints[index]));
        }
        descriptions.splice(0..0, self.describe_own_expiry());
        Probe::NoLeader { has_standby, description: descriptions.join("; ") }
    }

    async fn probe_endpoint(&self, index: usize) -> Result<ControllerStatus, ClientError> {
        let request = self.build_request(index, Method::GET, &["status"]).timeout(PROBE_TIMEOUT);
        parse_body(send_request(request).await?).await
    }

    fn build_request(&self, index: usize, method: Method, path: &[&str]) -> RequestBuilder {
        let mut url = self.endpoints[index].clone();
        url.path_segments_mut().expect("an http URL has a path").pop_if_empty().push("v1").extend(path);
        self.http.request(method, url)
    }
}

/// Refuses names that would address another resource once the URL is normalized.
fn check_path(path: &[&str]) -> Result<(), ApiError> {
    for segment in path {
        if matches!(*segment, "" | "." | "..") {
            return Err(ApiError::new(ErrorKind::InvalidArgument, format!("invalid name {segment:?}")));
        }
        limits::check_limit("the name's size in bytes", segment.len(), limits::MAX_NAME_BYTES)?;
    }
    Ok(())
}

async fn send_request(request: RequestBuilder) -> Result<Response, ClientError> {
    let response = request.send().await.map_err(convert_transport_error)?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    match parse_body::<ApiError>(response).await {
        Ok(error) => Err(error.into()),
        Err(ClientError::InvalidResponse(_)) => Err(ClientError::InvalidResponse(format!("HTTP {status}"))),
        Err(error) => Err(error),
    }
}

async fn parse_body<T: DeserializeOwned>(response: Response) -> Result<T, ClientError> {
    parse_json(&response.bytes().await.map_err(convert_transport_error)?)
}

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(bytes).map_err(|error| ClientError::InvalidResponse(error.to_string()))
}

fn convert_transport_error(error: reqwest::Error) -> ClientError {
    ClientError::Unreachable(describe_error(&error))
}

/// Returns the innermost cause. The outer ones only repeat the URL.
fn describe_error(mut error: &dyn std::error::Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}

fn format_endpoint(endpoint: &Url) -> String {
    endpoint.origin().ascii_serialization()
}

/// reqwest needs a TLS configuration even for `http` endpoints. This one trusts nobody.
#[allow(deprecated, reason = "ring is the provider that voldrain-transport uses")]
fn build_unused_tls_config() -> rustls::ClientConfig {
    rustls::ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
        .with_safe_default_protocol_versions()
        .expect("the ring provider supports the default versions")
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth()
}
