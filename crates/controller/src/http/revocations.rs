//! Routes for revoked certificates. The doc comments become the OpenAPI summaries.

use axum::extract::State;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::*;
use voldrain_reconciler::Command;
use voldrain_transport::check_revocation_subject;

use super::ServerState;
use super::error::HttpResult;
use super::extract::{Body, LeaderAccess, respond_to_command};

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new().routes(routes!(list_revocations, revoke_certificate))
}

/// List the revoked keys and identities
#[utoipa::path(get, path = "/v1/revocations", tag = "cluster", responses((status = OK, body = Vec<String>)))]
async fn list_revocations(access: LeaderAccess) -> HttpResult<Vec<String>> {
    access.read_state(|state| Ok(state.reconciler.list_revocations())).await
}

/// Revoke a key or an identity and end its connections, or undo that
#[utoipa::path(post, path = "/v1/revocations", tag = "cluster", request_body = RevocationRequest,
    responses((status = OK, body = Vec<String>)))]
async fn revoke_certificate(
    State(state): State<ServerState>,
    access: LeaderAccess,
    Body(request): Body<RevocationRequest>,
) -> HttpResult<Vec<String>> {
    let subject = &request.subject;
    limits::check_limit("the subject's size in bytes", subject.len(), 2 * limits::MAX_NAME_BYTES)?;
    check_revocation_subject(subject)
        .map_err(|message| ApiError::new(ErrorKind::InvalidArgument, message))?;
    let refusal = match state.certificates.get_credentials() {
        None => Some((ErrorKind::Conflict, "the controller has no tls_dir, so it checks no certificate")),
        Some(_) if request.undo => None,
        Some(credentials) if credentials.is_own_subject(subject) => Some((
            ErrorKind::Unsafe,
            "every node would refuse the leader; renew the controllers' certificate, and then revoke the former file",
        )),
        Some(_) => (access.caller.to_string() == *subject)
            .then_some((ErrorKind::Unsafe, "it is the caller's identity; use another admin certificate")),
    };
    if let Some((kind, reason)) = refusal {
        return Err(ApiError::new(kind, format!("cannot revoke {subject}: {reason}")).into());
    }
    respond_to_command!(access, Command::RevokeCertificate(request), Revocations)
}
