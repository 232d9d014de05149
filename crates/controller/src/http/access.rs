//! Who may make which request. A route is for admins unless it is a GET or is listed here.
//!
//! Browsers reach loopback and present client certificates on behalf of any page, so a request that
//! names another origin is refused whatever its credentials.

use std::net::IpAddr;

use axum::Extension;
use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderName, HeaderValue, Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use voldrain_api::{ApiError, ErrorKind};
use voldrain_transport::Identity;

use super::extract::HttpError;

const PUBLIC_PATHS: [&str; 2] = ["/healthz", "/readyz"];
const READ_ONLY_POST_PATHS: [&str; 4] = ["/v1/drain-plan", "/v1/drain-status", "/v1/ok-to-stop", "/v1/wait"];

const RESPONSE_HEADERS: [(HeaderName, &str); 4] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'self'; img-src 'self' data:; base-uri 'none'; frame-ancestors 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-store"),
    (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Caller {
    /// The controller has no credentials, so it listens on loopback only and trusts the machine.
    Loopback,
    /// A TLS client without a certificate.
    Anonymous,
    Certified(Identity),
}

impl std::fmt::Display for Caller {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Loopback => formatter.write_str("local"),
            Self::Anonymous => formatter.write_str("a client without a certificate"),
            Self::Certified(identity) => identity.fmt(formatter),
        }
    }
}

pub async fn guard_request(Extension(caller): Extension<Caller>, request: Request, next: Next) -> Response {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let is_read_only =
        matches!(method, Method::GET | Method::HEAD) || READ_ONLY_POST_PATHS.contains(&uri.path());
    let permission =
        check_origin(&caller, &request).and_then(|()| check_role(&caller, uri.path(), is_read_only));
    let mut response = match permission {
        Ok(()) => next.run(request).await,
        Err(message) => HttpError(ApiError::new(ErrorKind::PermissionDenied, message)).into_response(),
    };
    if !is_read_only && caller != Caller::Anonymous {
        tracing::info!(%caller, %method, path = uri.path(), status = response.status().as_u16(), "API request");
    }
    response
        .headers_mut()
        .extend(RESPONSE_HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

fn check_role(caller: &Caller, path: &str, is_read_only: bool) -> Result<(), String> {
    match caller {
        Caller::Loopback | Caller::Certified(Identity::Admin(_)) => Ok(()),
        Caller::Certified(Identity::ReadOnly(_)) if is_read_only => Ok(()),
        _ if is_read_only && PUBLIC_PATHS.contains(&path) => Ok(()),
        _ if is_read_only => Err(format!("{caller} may not read: use a read-only or an admin certificate")),
        _ => Err(format!("{caller} may not change the cluster: use an admin certificate")),
    }
}

fn check_origin(caller: &Caller, request: &Request) -> Result<(), String> {
    let get_header = |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    let host = get_header(header::HOST).unwrap_or_default();
    // With TLS, the server's certificate does not match a rebound DNS name.
    if *caller == Caller::Loopback && !is_loopback_host(host) {
        return Err(format!(
            "the Host header is {host:?}: without TLS it must be localhost or a loopback address"
        ));
    }
    let scheme = if *caller == Caller::Loopback { "http" } else { "https" };
    match get_header(header::ORIGIN) {
        Some(origin) if !origin.eq_ignore_ascii_case(&format!("{scheme}://{host}")) => {
            Err(format!("cross-origin requests are refused: the Origin header is {origin:?}"))
        }
        _ => Ok(()),
    }
}

fn is_loopback_host(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse::<IpAddr>().is_ok_and(|address| address.to_canonical().is_loopback())
    })
}
