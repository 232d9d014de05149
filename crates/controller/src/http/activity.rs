//! Routes for load and latency. The doc comments become the OpenAPI summaries.

use axum::Json;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::*;

use super::ServerState;
use super::error::HttpResult;
use super::extract::{LeaderAccess, Name, Parameters};
use super::paging::validate_page_size;
use crate::activity::FleetActivity;

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new()
        .routes(routes!(rank_volumes))
        .routes(routes!(rank_nodes))
        .routes(routes!(list_long_waits))
        .routes(routes!(get_volume_activity))
}

async fn build_ranking<T: Send + 'static>(
    access: LeaderAccess,
    query: TopQuery,
    rank: fn(&FleetActivity, ActivityOrder, Option<&str>, usize) -> Vec<T>,
) -> HttpResult<Vec<T>> {
    let limit = validate_page_size(query.limit.or(Some(limits::DEFAULT_RANKING_SIZE)))?;
    let (order, node) = (query.sort.unwrap_or(ActivityOrder::Iops), query.node.clone());
    // Also waits for the warm-up of a new leader, and checks its lease.
    access
        .leader
        .read_state(move |state| node.map(|name| state.reconciler.get_node(&name)).transpose())
        .await?;
    let activity = access.leader.get_activity();
    Ok(Json(activity.read_fleet(move |fleet| rank(fleet, order, query.node.as_deref(), limit)).await))
}

/// List the busiest or slowest volumes of the last 10 s
#[utoipa::path(get, path = "/v1/top/volumes", tag = "volumes", params(TopQuery),
    responses((status = OK, body = Vec<VolumeActivity>)))]
async fn rank_volumes(
    access: LeaderAccess,
    Parameters(query): Parameters<TopQuery>,
) -> HttpResult<Vec<VolumeActivity>> {
    build_ranking(access, query, FleetActivity::rank_volumes).await
}

/// List the busiest or slowest nodes of the last 10 s
#[utoipa::path(get, path = "/v1/top/nodes", tag = "nodes", params(TopQuery),
    responses((status = OK, body = Vec<NodeActivity>)))]
async fn rank_nodes(
    access: LeaderAccess,
    Parameters(query): Parameters<TopQuery>,
) -> HttpResult<Vec<NodeActivity>> {
    build_ranking(access, query, FleetActivity::rank_nodes).await
}

/// Get a volume's load and latency of the last 10 s, and why it is slow
#[utoipa::path(get, path = "/v1/volumes/{name}/activity", tag = "volumes", params(("name" = String, Path)),
    responses((status = OK, body = VolumeActivity)))]
async fn get_volume_activity(access: LeaderAccess, Name(name): Name) -> HttpResult<VolumeActivity> {
    let volume = access.leader.read_state(move |state| state.reconciler.get_volume(&name)).await?;
    let activity = access.leader.get_activity();
    let query = LongWaitQuery { volume: Some(volume.name.clone()), ..Default::default() };
    let long_waits = access.leader.get_history().list_waits(query, limits::DEFAULT_RANKING_SIZE).await;
    let id = access
        .leader
        .get_reports()
        .read_catalog(|catalog| catalog.volume_ids.get(&volume.name).copied())
        .await;
    let used_bytes = id.and_then(|id| activity.lock_used_bytes().get(&id).copied());
    let current = activity.read_fleet(|fleet| fleet.describe_volume(volume.name, volume.target_node)).await;
    Ok(Json(VolumeActivity { long_waits, used_bytes, ..current }))
}

/// List the longest requests of the last week, and what they waited for
#[utoipa::path(get, path = "/v1/top/waits", tag = "volumes", params(LongWaitQuery),
    responses((status = OK, body = Vec<LongWait>)))]
async fn list_long_waits(
    access: LeaderAccess,
    Parameters(query): Parameters<LongWaitQuery>,
) -> HttpResult<Vec<LongWait>> {
    let limit = validate_page_size(query.limit.or(Some(limits::DEFAULT_RANKING_SIZE)))?;
    let LongWaitQuery { node, volume, .. } = query.clone();
    (access.leader)
        .read_state(move |state| {
            node.map(|name| state.reconciler.get_node(&name)).transpose()?;
            volume.map(|name| state.reconciler.get_volume(&name)).transpose()
        })
        .await?;
    Ok(Json(access.leader.get_history().list_waits(query, limit).await))
}
