//! Routes for quotas. The doc comments become the OpenAPI summaries.

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::*;
use voldrain_reconciler::Command;

use super::ServerState;
use super::error::HttpResult;
use super::extract::{Body, LeaderAccess, respond_to_command};

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new().routes(routes!(list_quotas)).routes(routes!(set_quota))
}

/// List each owner's usage and quota
#[utoipa::path(get, path = "/v1/quotas", tag = "volumes", responses((status = OK, body = Vec<Quota>)))]
async fn list_quotas(access: LeaderAccess) -> HttpResult<Vec<Quota>> {
    access.read_state(|state| Ok(state.reconciler.list_quotas())).await
}

/// Set or remove an owner's quota
#[utoipa::path(put, path = "/v1/quota", tag = "volumes", request_body = QuotaRequest,
    responses((status = OK, body = Quota)))]
async fn set_quota(access: LeaderAccess, Body(request): Body<QuotaRequest>) -> HttpResult<Quota> {
    respond_to_command!(access, Command::SetQuota(request), Quota)
}
