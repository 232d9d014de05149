//! Who may make which request. A route is for admins unless `classify_request` lists it.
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
use voldrain_api::{ApiError, ErrorKind, UpdateScope};
use voldrain_transport::Identity;

use super::error::HttpError;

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

impl Caller {
    /// `apply` must not change the settings for which `set volume` needs an admin.
    pub fn get_update_scope(&self) -> UpdateScope {
        match check_role(self, Permission::Admin) {
            Ok(()) => UpdateScope::Everything,
            Err(_) => UpdateScope::SizeAndHosts,
        }
    }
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
    let required = classify_request(&method, uri.path());
    let permission = check_origin(&caller, &request).and_then(|()| check_role(&caller, required));
    let is_logged = !matches!(required, Permission::Public | Permission::Read) && caller != Caller::Anonymous;
    let respond = async move {
        let response = match permission {
            Ok(()) => next.run(request).await,
            Err(message) => HttpError(ApiError::new(ErrorKind::PermissionDenied, message)).into_response(),
        };
        if is_logged {
            tracing::info!(%caller, %method, path = uri.path(), status = response.status().as_u16(), "API request");
        }
        response
    };
    // The server drops this future when the client disconnects, and the command takes effect all the same.
    let mut response = match is_logged {
        true => tokio::spawn(respond).await.unwrap_or_else(|error| {
            HttpError(ApiError::new(ErrorKind::Unavailable, error.to_string())).into_response()
        }),
        false => respond.await,
    };
    response
        .headers_mut()
        .extend(RESPONSE_HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Permission {
    Public,
    Read,
    /// Harmless, but expensive.
    Verify,
    Maintenance,
    Volumes,
    Admin,
}

fn classify_request(method: &Method, path: &str) -> Permission {
    let segments: Vec<&str> = path.split('/').skip(1).collect();
    match (method.as_str(), &segments[..]) {
        ("GET" | "HEAD", ["healthz" | "readyz"]) => Permission::Public,
        ("GET" | "HEAD", _)
        | ("POST", ["v1", "drain-plan" | "rollout-plan" | "drain-status" | "ok-to-stop" | "wait"]) => {
            Permission::Read
        }
        ("POST", ["v1", "volumes", _, "verify"]) => Permission::Verify,
        ("POST", ["v1", "cordon" | "uncordon" | "drains" | "evacuate" | "rebalance" | "rollouts"])
        | ("POST", ["v1", "rollouts", _, _] | ["v1", "volumes", _, "move"]) => Permission::Maintenance,
        ("POST", ["v1", "rebalance-replicas" | "background"] | ["v1", "volumes", _, "move-replica"]) => {
            Permission::Maintenance
        }
        (
            "POST",
            ["v1", "volumes" | "apply" | "snapshots"] | ["v1", "volumes", _, "grow" | "attach" | "detach"],
        )
        | ("POST", ["v1", "volumes", _, "start-transfer" | "end-transfer" | "revert"])
        | ("POST" | "DELETE", ["v1", "volumes", _, "backup"])
        | ("POST", ["v1", "volumes", _, "allocation"])
        | ("DELETE", ["v1", "volumes" | "snapshots", _] | ["v1", "backups"]) => Permission::Volumes,
        _ => Permission::Admin,
    }
}

fn check_role(caller: &Caller, required: Permission) -> Result<(), String> {
    use Permission::*;
    let (action, roles) = match (caller, required) {
        (_, Public)
        | (Caller::Loopback | Caller::Certified(Identity::Admin(_)), _)
        | (Caller::Certified(Identity::ReadOnly(_)), Read)
        | (Caller::Certified(Identity::Maintenance(_)), Read | Verify | Maintenance)
        | (Caller::Certified(Identity::Volumes(_)), Read | Verify | Volumes) => return Ok(()),
        (_, Read) => ("read", "a read-only or an admin"),
        (_, Verify) => ("verify a volume", "a maintenance, a volumes or an admin"),
        (_, Maintenance) => ("change the cluster", "a maintenance or an admin"),
        (_, Volumes) => ("change volumes", "a volumes or an admin"),
        (_, Admin) => ("change the cluster", "an admin"),
    };
    Err(format!("{caller} may not {action}: use {roles} certificate"))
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
