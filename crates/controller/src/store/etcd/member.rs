//! The gRPC connection to one etcd member.
//!
//! A failed call discards the connection and its token. The next call reads the credential files
//! again, so they can be rotated while the controller runs.

use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use hyper::Uri;
use hyper::http::uri::PathAndQuery;
use hyper_util::rt::TokioIo;
use prost::Message;
use tokio::net::TcpStream;
use tonic::client::Grpc;
use tonic::metadata::{AsciiMetadataValue, MetadataValue};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};
use tonic::{Request, Status};
use tonic_prost::ProstCodec;

use super::EtcdConfig;
use super::messages::*;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// etcd closes connections that ping more often than every 5 s.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 256 << 20;

pub struct Member {
    pub url: String,
    connection: Mutex<Option<Connection>>,
}

#[derive(Clone)]
struct Connection {
    channel: Channel,
    token: Option<AsciiMetadataValue>,
}

impl Member {
    /// Checks the URL and the credential files without connecting.
    pub fn new(url: &str, config: &EtcdConfig) -> Result<Self, String> {
        build_endpoint(url, config)?;
        build_authenticate_request(config)?;
        Ok(Self { url: url.to_owned(), connection: Mutex::default() })
    }

    pub async fn call_method<Q, R>(
        &self,
        config: &EtcdConfig,
        method: &'static str,
        message: Q,
    ) -> Result<R, Status>
    where
        Q: Message + 'static,
        R: Message + Default + 'static,
    {
        let cached = self.connection.lock().expect("not poisoned").clone();
        let connection = match cached {
            Some(connection) => connection,
            None => {
                let connection = self.connect(config).await?;
                self.set_connection(Some(connection.clone()));
                connection
            }
        };
        match connection.call_method(method, message).await {
            // Another submission of the same call has had its effect.
            Err(status) if [LEASE_EXISTS_ERROR, LEASE_NOT_FOUND_ERROR].contains(&status.message()) => {
                Ok(R::default())
            }
            Err(status) if status.message() == NO_SPACE_ERROR => Err(status),
            result => result.inspect_err(|_| self.set_connection(None)),
        }
    }

    fn set_connection(&self, connection: Option<Connection>) {
        *self.connection.lock().expect("not poisoned") = connection;
    }

    async fn connect(&self, config: &EtcdConfig) -> Result<Connection, Status> {
        let endpoint = build_endpoint(&self.url, config).map_err(Status::unavailable)?;
        let channel = endpoint.connect_with_connector_lazy(tower::service_fn(connect_stream));
        let mut connection = Connection { channel, token: None };
        if let Some(request) = build_authenticate_request(config).map_err(Status::unavailable)? {
            let response: AuthenticateResponse = connection.call_method(AUTHENTICATE_METHOD, request).await?;
            let mut token: AsciiMetadataValue = response
                .token
                .parse()
                .map_err(|_| Status::internal("the authentication token is not ASCII"))?;
            token.set_sensitive(true);
            connection.token = Some(token);
        }
        Ok(connection)
    }
}

impl Connection {
    async fn call_method<Q, R>(&self, method: &'static str, message: Q) -> Result<R, Status>
    where
        Q: Message + 'static,
        R: Message + Default + 'static,
    {
        let mut request = Request::new(message);
        // A member that has no Raft leader then fails at once instead of holding the request.
        request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
        if let Some(token) = &self.token {
            request.metadata_mut().insert("token", token.clone());
        }
        let mut client = Grpc::new(self.channel.clone()).max_decoding_message_size(MAX_RESPONSE_BYTES);
        client.ready().await.map_err(|error| Status::from_error(error.into()))?;
        let response =
            client.unary(request, PathAndQuery::from_static(method), ProstCodec::default()).await?;
        Ok(response.into_inner())
    }
}

async fn connect_stream(uri: Uri) -> std::io::Result<TokioIo<TcpStream>> {
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let default_port = if uri.scheme_str() == Some("https") { 443 } else { 80 };
    let stream = TcpStream::connect((host, uri.port_u16().unwrap_or(default_port))).await?;
    voldrain_tcp::set_latency_options(&stream)?;
    Ok(TokioIo::new(stream))
}

fn build_endpoint(url: &str, config: &EtcdConfig) -> Result<Endpoint, String> {
    let (scheme, reason) = match config.ca_file {
        Some(_) => ("https", "etcd_ca_file is set"),
        None => ("http", "etcd_ca_file is not set"),
    };
    // The URL is not quoted, because it would hold a password.
    if url.contains('@') {
        return Err("an etcd endpoint contains '@': use etcd_user and etcd_password_file".to_owned());
    }
    let endpoint = Endpoint::from_shared(url.to_owned())
        .ok()
        .filter(|endpoint| endpoint.uri().scheme_str() == Some(scheme))
        .ok_or_else(|| {
            format!("invalid etcd endpoint {url:?}: expected {scheme}://HOST:PORT, because {reason}")
        })?
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_INTERVAL);
    let Some(ca_file) = &config.ca_file else { return Ok(endpoint) };
    let mut tls_config =
        ClientTlsConfig::new().ca_certificate(Certificate::from_pem(read_text_file(ca_file)?));
    if let Some((certificate_file, key_file)) = &config.client_certificate {
        tls_config = tls_config
            .identity(Identity::from_pem(read_text_file(certificate_file)?, read_text_file(key_file)?));
    }
    endpoint
        .tls_config(tls_config)
        .map_err(|error| format!("cannot use the etcd TLS files: {:#}", anyhow::Error::from(error)))
}

fn build_authenticate_request(config: &EtcdConfig) -> Result<Option<AuthenticateRequest>, String> {
    let Some((name, password_file)) = &config.user else { return Ok(None) };
    let password = read_text_file(password_file)?.trim_matches(['\r', '\n']).to_owned();
    Ok(Some(AuthenticateRequest { name: name.clone(), password }))
}

fn read_text_file(path: &Path) -> Result<String, String> {
    let text =
        std::fs::read_to_string(path).map_err(|error| format!("cannot read {}: {error}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}
