//! Routes for nodes, drains and rollouts. The doc comments become the OpenAPI summaries.

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::limits::check_limit;
use voldrain_api::*;
use voldrain_reconciler::Command;

use super::ServerState;
use super::error::HttpResult;
use super::extract::{Body, LeaderAccess, Name, Parameters, respond_to_command};
use super::paging::build_page;

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new()
        .routes(routes!(list_nodes))
        .routes(routes!(get_node, remove_node))
        .routes(routes!(cordon_nodes))
        .routes(routes!(uncordon_nodes))
        .routes(routes!(evacuate_nodes))
        .routes(routes!(list_drains, drain_nodes))
        .routes(routes!(get_drains))
        .routes(routes!(plan_drain))
        .routes(routes!(check_ok_to_stop))
        .routes(routes!(rebalance_targets))
        .routes(routes!(list_rollouts, start_rollout))
        .routes(routes!(plan_rollout))
        .routes(routes!(get_rollout))
        .routes(routes!(update_rollout))
}

/// List nodes
#[utoipa::path(get, path = "/v1/nodes", tag = "nodes", params(NodeQuery),
    responses((status = OK, body = Page<Node>)))]
async fn list_nodes(
    access: LeaderAccess,
    Parameters(query): Parameters<NodeQuery>,
) -> HttpResult<Page<Node>> {
    let get_cursor = |node: &Node| node.name.clone();
    build_page(&access, query.limit, get_cursor, move |state, previous, count| {
        let after = previous.map(|node| node.name).or(query.after.clone());
        Ok(state.reconciler.iter_nodes(&NodeQuery { after, ..query.clone() }).take(count).collect())
    })
    .await
}

/// Get a node
#[utoipa::path(get, path = "/v1/nodes/{name}", tag = "nodes", params(("name" = String, Path)),
    responses((status = OK, body = Node)))]
async fn get_node(access: LeaderAccess, Name(name): Name) -> HttpResult<Node> {
    access.read_state(move |state| state.reconciler.get_node(&name)).await
}

/// Remove a node from the cluster
#[utoipa::path(delete, path = "/v1/nodes/{name}", tag = "nodes", params(("name" = String, Path), RemoveNodeQuery),
    responses((status = OK, body = Deletion)))]
async fn remove_node(
    access: LeaderAccess,
    Name(node): Name,
    Parameters(query): Parameters<RemoveNodeQuery>,
) -> HttpResult<Deletion> {
    respond_to_command!(access, Command::RemoveNode { node, force: query.force }, Deleted)
}

/// Add a cordon label
#[utoipa::path(post, path = "/v1/cordon", tag = "nodes", request_body = LabelRequest,
    responses((status = OK, body = Vec<Node>)))]
async fn cordon_nodes(access: LeaderAccess, Body(request): Body<LabelRequest>) -> HttpResult<Vec<Node>> {
    respond_to_command!(access, Command::Cordon(request), Nodes)
}

/// Remove a cordon or drain label
#[utoipa::path(post, path = "/v1/uncordon", tag = "nodes", params(UncordonQuery), request_body = LabelRequest,
    responses((status = OK, body = Vec<Node>)))]
async fn uncordon_nodes(
    access: LeaderAccess,
    Parameters(query): Parameters<UncordonQuery>,
    Body(request): Body<LabelRequest>,
) -> HttpResult<Vec<Node>> {
    if !query.force {
        let (actor, request) = (access.caller.to_string(), request.clone());
        access.leader.read_state(move |state| state.reconciler.check_label_owner(&actor, &request)).await?;
    }
    respond_to_command!(access, Command::Uncordon(request), Nodes)
}

/// Rebuild the nodes' replicas elsewhere
#[utoipa::path(post, path = "/v1/evacuate", tag = "nodes", request_body = EvacuateRequest,
    responses((status = OK, body = Vec<Node>)))]
async fn evacuate_nodes(access: LeaderAccess, Body(request): Body<EvacuateRequest>) -> HttpResult<Vec<Node>> {
    respond_to_command!(access, Command::Evacuate(request), Nodes)
}

/// List the drains in effect
#[utoipa::path(get, path = "/v1/drains", tag = "drains", responses((status = OK, body = Vec<Drain>)))]
async fn list_drains(access: LeaderAccess) -> HttpResult<Vec<Drain>> {
    access.read_state(|state| Ok(state.reconciler.list_drains())).await
}

/// Add a drain label
#[utoipa::path(post, path = "/v1/drains", tag = "drains", request_body = DrainRequest,
    responses((status = OK, body = Vec<Drain>)))]
async fn drain_nodes(access: LeaderAccess, Body(request): Body<DrainRequest>) -> HttpResult<Vec<Drain>> {
    respond_to_command!(access, Command::Drain(request), Drains)
}

/// Get the drains of the given nodes
#[utoipa::path(post, path = "/v1/drain-status", tag = "drains", request_body = DrainStatusRequest,
    responses((status = OK, body = Vec<Drain>)))]
async fn get_drains(access: LeaderAccess, Body(request): Body<DrainStatusRequest>) -> HttpResult<Vec<Drain>> {
    check_limit("the node count", request.nodes.len(), limits::MAX_NODES_PER_REQUEST)?;
    let (mut nodes, mut seen_nodes) = (request.nodes, std::collections::HashSet::new());
    nodes.retain(|node| seen_nodes.insert(node.clone()));
    access.read_state(move |state| nodes.iter().map(|node| state.reconciler.get_drain(node)).collect()).await
}

/// Plan a drain without starting it
#[utoipa::path(post, path = "/v1/drain-plan", tag = "drains", request_body = DrainRequest,
    responses((status = OK, body = DrainPlan)))]
async fn plan_drain(access: LeaderAccess, Body(request): Body<DrainRequest>) -> HttpResult<DrainPlan> {
    access.read_state(move |state| state.reconciler.plan_drain(&request)).await
}

/// Ask whether the nodes can be stopped together
#[utoipa::path(post, path = "/v1/ok-to-stop", tag = "drains", request_body = OkToStopRequest,
    responses((status = OK, body = OkToStop)))]
async fn check_ok_to_stop(
    access: LeaderAccess,
    Body(request): Body<OkToStopRequest>,
) -> HttpResult<OkToStop> {
    access.read_state(move |state| state.reconciler.check_ok_to_stop(&request)).await
}

/// Even out the targets by switchovers
#[utoipa::path(post, path = "/v1/rebalance", tag = "drains", request_body = RebalanceRequest,
    responses((status = OK, body = DrainPlan)))]
async fn rebalance_targets(
    access: LeaderAccess,
    Body(request): Body<RebalanceRequest>,
) -> HttpResult<DrainPlan> {
    respond_to_command!(access, Command::Rebalance(request), Plan)
}

/// List rollouts
#[utoipa::path(get, path = "/v1/rollouts", tag = "rollouts", responses((status = OK, body = Vec<Rollout>)))]
async fn list_rollouts(access: LeaderAccess) -> HttpResult<Vec<Rollout>> {
    access.read_state(|state| Ok(state.reconciler.list_rollouts())).await
}

/// Start or resume a rollout
#[utoipa::path(post, path = "/v1/rollouts", tag = "rollouts", request_body = RolloutRequest,
    responses((status = OK, body = Rollout)))]
async fn start_rollout(
    access: LeaderAccess,
    Body(request): Body<RolloutRequest>,
) -> HttpResult<Box<Rollout>> {
    // The baseline and the settle time depend on load that may have begun since the last measurement.
    access.leader.refresh_measurements().await?;
    respond_to_command!(access, Command::StartRollout(request), Rollout)
}

/// Plan a rollout without starting it
#[utoipa::path(post, path = "/v1/rollout-plan", tag = "rollouts", request_body = RolloutRequest,
    responses((status = OK, body = RolloutPlan)))]
async fn plan_rollout(access: LeaderAccess, Body(request): Body<RolloutRequest>) -> HttpResult<RolloutPlan> {
    access.read_state(move |state| state.reconciler.plan_rollout(&request)).await
}

/// Get a rollout
#[utoipa::path(get, path = "/v1/rollouts/{label}", tag = "rollouts", params(("label" = String, Path)),
    responses((status = OK, body = Rollout)))]
async fn get_rollout(access: LeaderAccess, Name(label): Name) -> HttpResult<Rollout> {
    access.read_state(move |state| state.reconciler.get_rollout(&label)).await
}

/// Pause, resume or abort a rollout, or report on a node's command
#[utoipa::path(post, path = "/v1/rollouts/{label}/actions", tag = "rollouts", params(("label" = String, Path)),
    request_body = RolloutAction, responses((status = OK, body = Rollout)))]
async fn update_rollout(
    access: LeaderAccess,
    Name(label): Name,
    Body(action): Body<RolloutAction>,
) -> HttpResult<Box<Rollout>> {
    respond_to_command!(access, Command::UpdateRollout { label, action }, Rollout)
}
