//! Routes for the disks of nodes and the orphans on them. The doc comments become the OpenAPI summaries.

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::*;
use voldrain_reconciler::Command;
use voldrain_types::ReplicaId;

use super::ServerState;
use super::error::HttpResult;
use super::extract::{Body, LeaderAccess, Name, Parameters, respond_to_command};
use super::paging::build_page;

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new()
        .routes(routes!(replace_node))
        .routes(routes!(update_disk))
        .routes(routes!(list_orphans))
        .routes(routes!(delete_orphan))
}

/// Accept the disk that is refused under a node's name, or declare its recorded disk lost
#[utoipa::path(post, path = "/v1/nodes/{name}/replace", tag = "nodes", params(("name" = String, Path)),
    request_body = ReplaceNodeRequest, responses((status = OK, body = NodeReplacement)))]
async fn replace_node(
    access: LeaderAccess,
    Name(node): Name,
    Body(request): Body<ReplaceNodeRequest>,
) -> HttpResult<NodeReplacement> {
    respond_to_command!(access, Command::ReplaceNode { node, request }, Replaced)
}

/// Evacuate, delete or replace one disk of a node
#[utoipa::path(post, path = "/v1/nodes/{name}/disks", tag = "nodes", params(("name" = String, Path)),
    request_body = DiskRequest, responses((status = OK, body = Vec<Node>)))]
async fn update_disk(
    access: LeaderAccess,
    Name(node): Name,
    Body(request): Body<DiskRequest>,
) -> HttpResult<Vec<Node>> {
    respond_to_command!(access, Command::UpdateDisk { node, request }, Nodes)
}

/// List the replicas that no volume record names
#[utoipa::path(get, path = "/v1/orphans", tag = "nodes", params(OrphanQuery),
    responses((status = OK, body = Page<Orphan>)))]
async fn list_orphans(
    access: LeaderAccess,
    Parameters(query): Parameters<OrphanQuery>,
) -> HttpResult<Page<Orphan>> {
    let get_cursor = |orphan: &Orphan| orphan.name.clone();
    build_page(&access, query.limit, get_cursor, move |state, previous, count| {
        let after = previous.map(|orphan| orphan.name).or(query.after.clone());
        Ok(state.reconciler.iter_orphans(&OrphanQuery { after, ..query.clone() })?.take(count).collect())
    })
    .await
}

/// Delete an orphan replica
#[utoipa::path(delete, path = "/v1/orphans/{name}", tag = "nodes", params(("name" = String, Path), DeleteOrphanQuery),
    responses((status = OK, body = Deletion)))]
async fn delete_orphan(
    access: LeaderAccess,
    Name(name): Name,
    Parameters(query): Parameters<DeleteOrphanQuery>,
) -> HttpResult<Deletion> {
    let (node, replica) = parse_orphan_name(&name)?;
    let command = Command::DeleteOrphan { node, replica: ReplicaId(replica), force: query.force };
    respond_to_command!(access, command, Deleted)
}
