//! The route for a rollout's report. The doc comment becomes the OpenAPI summary.

use axum::http::header;
use axum::response::IntoResponse;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::{ReportQuery, RolloutReport};

use super::ServerState;
use super::error::HttpError;
use super::extract::{LeaderAccess, Name, Parameters};

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new().routes(routes!(get_rollout_report))
}

/// Get what a rollout did, and the impact on each volume
#[utoipa::path(get, path = "/v1/rollouts/{label}/report", tag = "rollouts",
    params(("label" = String, Path), ReportQuery), responses((status = OK, body = RolloutReport)))]
async fn get_rollout_report(
    access: LeaderAccess,
    Name(label): Name,
    Parameters(query): Parameters<ReportQuery>,
) -> Result<impl IntoResponse, HttpError> {
    let started_at_ms = query.started_at_ms;
    let rollout = (access.leader)
        .read_state(move |state| {
            let Some(time_ms) = started_at_ms else { return state.reconciler.get_rollout(&label) };
            let mut rollouts = state.reconciler.list_rollouts().into_iter();
            rollouts.rfind(|rollout| rollout.label == label && rollout.started_at_ms == time_ms).ok_or_else(
                || {
                    let message = format!("no rollout {label} has started_at_ms {time_ms}");
                    voldrain_api::ApiError::new(voldrain_api::ErrorKind::NotFound, message)
                },
            )
        })
        .await?;
    let body = access.leader.get_reports().encode_report(rollout, query).await?;
    // The report of a leader whose last commit failed has changes that the store lacks.
    access.leader.read_state(|_| Ok(())).await?;
    Ok(([(header::CONTENT_TYPE, "application/json")], body))
}
