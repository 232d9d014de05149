//! The HTTP endpoint for `/metrics`, `/healthz` and `/readyz`. It exposes no names and changes nothing.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use voldrain_types::control::DiskHealth;

use super::Node;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REQUEST_BYTES: usize = 16 << 10;
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) async fn serve_connection(node: &Node, socket: TcpStream) -> Result<()> {
    let service = hyper::service::service_fn(|request: Request<_>| {
        std::future::ready(Ok::<_, Infallible>(build_response(node, request.uri().path())))
    });
    let mut builder = http1::Builder::new();
    builder.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
    Ok(tokio::time::timeout(REQUEST_TIMEOUT, builder.serve_connection(TokioIo::new(socket), service))
        .await??)
}

fn build_response(node: &Node, path: &str) -> Response<String> {
    // A restart for one disk would interrupt the replicas of all others.
    let disk_health = node.get_storage_health();
    let (status, body) = match path {
        "/metrics" => {
            let metrics = node.shards.get_metrics();
            metrics.controller_connected.set(node.core.borrow().has_controller().into());
            metrics.set_disk_status(&node.get_disk_status());
            let mut response = Response::new(metrics.encode());
            response.headers_mut().insert(CONTENT_TYPE, METRICS_CONTENT_TYPE.parse().expect("it is ASCII"));
            return response;
        }
        "/healthz" | "/readyz" if !node.shards.is_making_progress() => {
            (StatusCode::SERVICE_UNAVAILABLE, "a shard makes no progress")
        }
        "/healthz" | "/readyz" if disk_health == DiskHealth::Failed => {
            (StatusCode::SERVICE_UNAVAILABLE, "a store has failed")
        }
        "/healthz" | "/readyz" if disk_health == DiskHealth::Hung => {
            (StatusCode::SERVICE_UNAVAILABLE, "the disk hangs")
        }
        "/readyz" if node.view.borrow().node.is_none() => {
            (StatusCode::SERVICE_UNAVAILABLE, "waiting for the first snapshot from a controller")
        }
        "/readyz" if node.core.borrow().is_shutting_down() => {
            (StatusCode::SERVICE_UNAVAILABLE, "shutting down")
        }
        "/healthz" | "/readyz" => (StatusCode::OK, "ok"),
        _ => (StatusCode::NOT_FOUND, "the paths are /metrics, /healthz and /readyz"),
    };
    let mut response = Response::new(format!("{body}\n"));
    *response.status_mut() = status;
    response
}
