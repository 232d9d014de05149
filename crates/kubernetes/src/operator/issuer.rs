//! The operator's side of [`crate::enrollment`].

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::routing::post;
use axum::{Json, Router};
use k8s_openapi::api::authentication::v1::{TokenReview, TokenReviewSpec, TokenReviewStatus};
use k8s_openapi::api::core::v1::Node;
use kube::{Api, ResourceExt};
use voldrain_transport::{AuthorityError, CertificateAuthority, Identity, IssuedCertificate};

use super::Operator;
use crate::enrollment::*;

/// Certificates are renewed daily, so one comes within the 30 days of the expiry warning only after two
/// months without the operator.
const CERTIFICATE_VALIDITY: Duration = Duration::from_secs(90 * 86_400);
/// The API server takes it from the pod to which the token is bound.
const NODE_NAME_KEY: &str = "authentication.kubernetes.io/node-name";

type Refusal = (StatusCode, String);

pub fn issue_certificate(
    authority: &CertificateAuthority,
    identity: &Identity,
    host_names: &[String],
) -> Result<IssuedCertificate, AuthorityError> {
    authority.issue_certificate(identity, host_names, CERTIFICATE_VALIDITY)
}

fn convert_error(error: impl std::fmt::Display) -> Refusal {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}"))
}

/// A running pod of this release.
#[derive(Debug, PartialEq, Eq)]
struct Caller {
    /// The name of its service account, without the release's prefix.
    component: String,
    node: String,
}

impl Caller {
    /// `user_prefix` begins the user name of each of the release's service accounts.
    fn from_review(status: TokenReviewStatus, user_prefix: &str) -> Option<Self> {
        // An authenticator that ignores audiences would accept a token that was meant for another service.
        let is_valid =
            status.authenticated == Some(true) && status.audiences?.iter().any(|name| name == TOKEN_AUDIENCE);
        let user = status.user.filter(|_| is_valid)?;
        let component = user.username?.strip_prefix(user_prefix)?.to_owned();
        Some(Self { component, node: user.extra?.remove(NODE_NAME_KEY)?.pop()? })
    }

    fn refuse(&self, subject: &str) -> Refusal {
        (StatusCode::FORBIDDEN, format!("the component {:?} may not have {subject}", self.component))
    }
}

impl FromRequestParts<Arc<Operator>> for Caller {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, operator: &Arc<Operator>) -> Result<Self, Refusal> {
        let refuse = || {
            let message =
                format!("expected the token of a pod of this release, for the audience {TOKEN_AUDIENCE}");
            (StatusCode::UNAUTHORIZED, message)
        };
        let authorization = parts.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let token = authorization.and_then(|value| value.strip_prefix("Bearer ")).ok_or_else(refuse)?;
        let spec =
            TokenReviewSpec { audiences: Some(vec![TOKEN_AUDIENCE.into()]), token: Some(token.into()) };
        let reviews = Api::<TokenReview>::all(operator.kubernetes.clone());
        let review =
            reviews.create(&Default::default(), &TokenReview { spec, ..TokenReview::default() }).await;
        let namespace = operator.kubernetes.default_namespace();
        let user_prefix = format!("system:serviceaccount:{namespace}:{}", operator.settings.get_name(""));
        review
            .map_err(convert_error)?
            .status
            .and_then(|status| Self::from_review(status, &user_prefix))
            .ok_or_else(refuse)
    }
}

async fn serve_certificate(
    State(operator): State<Arc<Operator>>,
    caller: Caller,
) -> Result<Json<CertificateResponse>, Refusal> {
    let (identity, host_names) = match (caller.component.as_str(), &operator.settings.cluster) {
        ("storage", Some(_)) => (Identity::Node(caller.node.clone()), &[][..]),
        ("controller", Some(cluster)) => (Identity::Controller, &cluster.controller_host_names[..]),
        ("csi-controller", Some(_)) => (Identity::Volumes(operator.settings.get_name("csi")), &[][..]),
        ("backup", Some(_)) => (Identity::Admin(operator.settings.get_name("backup")), &[][..]),
        _ => return Err(caller.refuse("a certificate")),
    };
    let failure_domain = match (&identity, &operator.settings.cluster) {
        (Identity::Node(name), Some(cluster)) => {
            let node =
                Api::<Node>::all(operator.kubernetes.clone()).get(name).await.map_err(convert_error)?;
            let label = node.labels().get(&cluster.failure_domain_label).filter(|value| !value.is_empty());
            Some(label.unwrap_or(name).clone())
        }
        _ => None,
    };
    let IssuedCertificate { ca_pem, certificate_pem, key_pem } =
        issue_certificate(&operator.authority, &identity, host_names).map_err(convert_error)?;
    tracing::info!(%identity, node = caller.node, "issued a certificate");
    Ok(Json(CertificateResponse { ca_pem, certificate_pem, key_pem, failure_domain }))
}

async fn serve_host(
    State(operator): State<Arc<Operator>>,
    caller: Caller,
    Json(request): Json<HostRequest>,
) -> Result<Json<HostResponse>, Refusal> {
    if caller.component != "csi-node" {
        return Err(caller.refuse("a host"));
    }
    super::hosts::register_host(&operator, &caller.node, request).await.map(Json).map_err(convert_error)
}

pub fn build_router(operator: Arc<Operator>) -> Router {
    Router::new()
        .route(CERTIFICATE_PATH, post(serve_certificate))
        .route(HOST_PATH, post(serve_host))
        .with_state(operator)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use voldrain_fuzz::fuzz_text;

    use super::*;

    #[test]
    fn only_a_bound_token_of_the_release_for_this_audience_is_a_caller() {
        let valid = json!({
            "authenticated": true,
            "audiences": [TOKEN_AUDIENCE],
            "user": { "username": "system:serviceaccount:ns:vd-storage", "extra": { NODE_NAME_KEY: ["node-1"] } },
        });
        let parse = |status: Value| {
            Caller::from_review(serde_json::from_value(status).unwrap(), "system:serviceaccount:ns:vd-")
        };
        assert_eq!(parse(valid.clone()), Some(Caller { component: "storage".into(), node: "node-1".into() }));
        for (pointer, value) in [
            ("/authenticated", json!(false)),
            ("/audiences", json!(["https://kubernetes.default.svc"])),
            ("/user/username", json!("system:serviceaccount:other:vd-storage")),
            ("/user/extra", json!({})),
        ] {
            let mut status = valid.clone();
            *status.pointer_mut(pointer).unwrap() = value;
            assert_eq!(parse(status), None, "{pointer}");
        }
    }

    #[test]
    fn fuzzed_token_reviews_admit_only_an_authenticated_pod_of_the_release() {
        let user_prefix = "system:serviceaccount:ns:vd-";
        let user = json!({"username": format!("{user_prefix}storage"), "extra": {NODE_NAME_KEY: ["node-1"]}});
        let sample = json!({"authenticated": true, "audiences": [TOKEN_AUDIENCE], "user": user});
        fuzz_text(&[&format!("{sample:#}")], |text| {
            let status: TokenReviewStatus = serde_json::from_str(text).ok()?;
            let review = json!(status);
            let caller = Caller::from_review(status, user_prefix)?;
            assert_eq!(review["authenticated"], true);
            assert!(review["audiences"].as_array().unwrap().contains(&json!(TOKEN_AUDIENCE)));
            assert_eq!(review["user"]["username"], format!("{user_prefix}{}", caller.component));
            Some(format!("{review:#}"))
        });
    }
}
