//! Routes for replica moves, background work and capacity. The doc comments become the OpenAPI summaries.

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::*;
use voldrain_reconciler::Command;

use super::ServerState;
use super::error::HttpResult;
use super::extract::{Body, LeaderAccess, Name, respond_to_command};

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new()
        .routes(routes!(move_replica))
        .routes(routes!(rebalance_replicas))
        .routes(routes!(get_background, set_background))
        .routes(routes!(list_capacities))
}

/// Move one replica of a volume to another node
#[utoipa::path(post, path = "/v1/volumes/{name}/move-replica", tag = "placement", params(("name" = String, Path)),
    request_body = MoveReplicaRequest, responses((status = OK, body = Volume)))]
async fn move_replica(
    access: LeaderAccess,
    Name(volume): Name,
    Body(request): Body<MoveReplicaRequest>,
) -> HttpResult<Box<Volume>> {
    respond_to_command!(access, Command::MoveReplica { volume, request }, Volume)
}

/// Even out allocation by moving replicas in the background
#[utoipa::path(post, path = "/v1/rebalance-replicas", tag = "placement", request_body = RebalanceRequest,
    responses((status = OK, body = ReplicaPlan)))]
async fn rebalance_replicas(
    access: LeaderAccess,
    Body(request): Body<RebalanceRequest>,
) -> HttpResult<ReplicaPlan> {
    respond_to_command!(access, Command::RebalanceReplicas(request), ReplicaPlan)
}

/// Get the state of repair, replica balancing and scheduled verification
#[utoipa::path(get, path = "/v1/background", tag = "placement", responses((status = OK, body = Background)))]
async fn get_background(access: LeaderAccess) -> HttpResult<Background> {
    access.read_state(|state| Ok(state.reconciler.get_background())).await
}

/// Pause or resume repair, replica balancing and scheduled verification
#[utoipa::path(post, path = "/v1/background", tag = "placement", request_body = BackgroundRequest,
    responses((status = OK, body = Background)))]
async fn set_background(
    access: LeaderAccess,
    Body(request): Body<BackgroundRequest>,
) -> HttpResult<Background> {
    respond_to_command!(access, Command::SetBackground(request), Background)
}

/// List the capacity of the cluster, of each failure domain and of each node
#[utoipa::path(get, path = "/v1/capacity", tag = "placement", responses((status = OK, body = Vec<Capacity>)))]
async fn list_capacities(access: LeaderAccess) -> HttpResult<Vec<Capacity>> {
    access.read_state(|state| Ok(state.reconciler.list_capacities())).await
}
