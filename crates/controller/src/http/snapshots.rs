//! Routes for snapshots. The doc comments become the OpenAPI summaries.

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::*;
use voldrain_reconciler::Command;

use super::ServerState;
use super::error::HttpResult;
use super::extract::{Body, LeaderAccess, Name, Parameters, respond_to_command};
use super::paging::build_page;

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new().routes(routes!(list_snapshots, create_snapshot)).routes(routes!(delete_snapshot))
}

/// List snapshots
#[utoipa::path(get, path = "/v1/snapshots", tag = "volumes", params(SnapshotQuery),
    responses((status = OK, body = Page<Snapshot>)))]
async fn list_snapshots(
    access: LeaderAccess,
    Parameters(query): Parameters<SnapshotQuery>,
) -> HttpResult<Page<Snapshot>> {
    build_page(&access, query.limit, Snapshot::get_cursor, move |state, previous, count| {
        let after = previous.map(|snapshot| snapshot.get_cursor()).or(query.after.clone());
        state.reconciler.list_snapshots(&SnapshotQuery { after, ..query.clone() }, count)
    })
    .await
}

/// Take a snapshot of a volume, without pausing it
#[utoipa::path(post, path = "/v1/snapshots", tag = "volumes", request_body = SnapshotRequest,
    responses((status = OK, body = Snapshot)))]
async fn create_snapshot(access: LeaderAccess, Body(request): Body<SnapshotRequest>) -> HttpResult<Snapshot> {
    respond_to_command!(access, Command::CreateSnapshot(request), Snapshot)
}

/// Delete the snapshot VOLUME@NAME
#[utoipa::path(delete, path = "/v1/snapshots/{name}", tag = "volumes", params(("name" = String, Path)),
    responses((status = OK, body = Deletion)))]
async fn delete_snapshot(access: LeaderAccess, Name(reference): Name) -> HttpResult<Deletion> {
    let (volume, name) = split_snapshot_reference(&reference)
        .map_err(|message| ApiError::new(ErrorKind::InvalidArgument, message))?;
    respond_to_command!(
        access,
        Command::DeleteSnapshot { volume: volume.to_owned(), name: name.to_owned() },
        Deleted
    )
}
