//! The HTTP server: its connections and its routes.

mod access;
mod activity;
mod backups;
mod cluster;
mod disks;
mod error;
mod extract;
mod metrics;
mod nodes;
mod paging;
mod placement;
mod quotas;
mod reports;
mod revocations;
mod snapshots;
mod transfers;
mod volume_metrics;
mod volumes;
mod web;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::http::{Method, Uri};
use axum::routing::get;
use axum::{Json, Router, middleware};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use utoipa::OpenApi;
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use voldrain_api::{ActivityOrder, ApiError, ErrorKind, NodeState, VolumeHealth, limits};
use voldrain_transport::{ClientAuthentication, Credentials, HANDSHAKE_TIMEOUT, get_peer_identity};

use self::access::Caller;
use self::error::HttpError;
use crate::certificates::OwnCertificates;
use crate::listener::accept_connections;
use crate::role::Role;
use crate::store::StoreHealth;

const MAX_CONNECTION_COUNT: usize = 1024;
/// Also the idle timeout between requests.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HEADER_BYTES: usize = 64 << 10;

#[derive(Clone)]
struct ServerState {
    name: Arc<str>,
    role: watch::Receiver<Role>,
    store_health: watch::Receiver<StoreHealth>,
    certificates: Arc<OwnCertificates>,
}

#[derive(OpenApi)]
#[openapi(
    info(title = "voldrain", description = "The HTTP API of the voldrain controller."),
    components(schemas(ActivityOrder, ApiError, NodeState, VolumeHealth))
)]
struct ApiDocument;

fn build_api() -> (Router<ServerState>, utoipa::openapi::OpenApi) {
    let (router, mut document) = OpenApiRouter::with_openapi(ApiDocument::openapi())
        .merge(cluster::build_router())
        .merge(nodes::build_router())
        .merge(disks::build_router())
        .merge(volumes::build_router())
        .merge(transfers::build_router())
        .merge(snapshots::build_router())
        .merge(backups::build_router())
        .merge(placement::build_router())
        .merge(quotas::build_router())
        .merge(revocations::build_router())
        .merge(activity::build_router())
        .merge(reports::build_router())
        .merge(metrics::build_router())
        .merge(volume_metrics::build_router())
        .split_for_parts();
    let error_response = ResponseBuilder::new()
        .description("The request was refused or failed")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ApiError"))))
        .build();
    for item in document.paths.paths.values_mut() {
        for operation in
            [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten()
        {
            operation.responses.responses.insert("default".to_owned(), error_response.clone().into());
        }
    }
    (router, document)
}

pub async fn serve(
    listener: TcpListener,
    credentials: Option<Credentials>,
    name: String,
    role: watch::Receiver<Role>,
    store_health: watch::Receiver<StoreHealth>,
    certificates: Arc<OwnCertificates>,
) {
    let refuse_route = async |method: Method, uri: Uri| {
        HttpError(ApiError::new(ErrorKind::NotFound, format!("the API has no call {method} {}", uri.path())))
    };
    let router = build_api()
        .0
        .route("/v1/openapi.json", get(async || Json(build_api().1)))
        .merge(web::build_router())
        .fallback(refuse_route)
        .method_not_allowed_fallback(refuse_route)
        .layer(DefaultBodyLimit::max(limits::MAX_BODY_BYTES))
        .layer(middleware::from_fn(access::guard_request))
        .with_state(ServerState { name: name.into(), role, store_health, certificates });
    // The health endpoints need no certificate, so `access` authorizes each request.
    let tls = credentials.map(|credentials| {
        (
            TlsAcceptor::from(Arc::new(credentials.build_server_config(ClientAuthentication::Optional))),
            credentials,
        )
    });
    accept_connections(listener, MAX_CONNECTION_COUNT, |socket| {
        let connection = serve_connection(socket, tls.clone(), router.clone());
        async {
            if let Err(error) = connection.await {
                tracing::debug!(%error, "an HTTP connection failed");
            }
        }
    })
    .await;
}

async fn serve_connection(
    socket: TcpStream,
    tls: Option<(TlsAcceptor, Credentials)>,
    router: Router,
) -> anyhow::Result<()> {
    let Some((acceptor, credentials)) = tls else {
        return serve_requests(socket, Caller::Loopback, router).await;
    };
    let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??;
    let caller = get_peer_identity(stream.get_ref().1).map_or(Caller::Anonymous, Caller::Certified);
    // A client that keeps its connection busy must not keep the rights of an expired or revoked certificate.
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
    tokio::select! {
        result = serve_requests(stream, caller.clone(), router) => result,
        error = credentials.wait_until_refused(&chain) => {
            tracing::warn!(%caller, %error, "closing an API connection whose certificate is no longer valid");
            Ok(())
        }
    }
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    caller: Caller,
    router: Router,
) -> anyhow::Result<()> {
    let router = TowerToHyperService::new(router);
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES)
        .keep_alive(caller != Caller::Anonymous);
    let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(caller.clone());
        router.call(request)
    });
    Ok(builder.serve_connection(TokioIo::new(stream), service).await?)
}
