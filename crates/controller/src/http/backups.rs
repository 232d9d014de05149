//! Routes that start, cancel, list and delete backups of volumes. The doc comments become the OpenAPI summaries.

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::*;
use voldrain_reconciler::Command;

use super::ServerState;
use super::error::HttpResult;
use super::extract::{Body, LeaderAccess, Name, Parameters, respond_to_command};

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new()
        .routes(routes!(request_backup, cancel_backup))
        .routes(routes!(list_backups, delete_backup))
}

/// Start a backup, whose end `protection.requests` of the volume shows
#[utoipa::path(post, path = "/v1/volumes/{name}/backup", tag = "volumes", params(("name" = String, Path)),
    request_body = BackupVolumeRequest, responses((status = OK, body = Volume)))]
async fn request_backup(
    access: LeaderAccess,
    Name(volume): Name,
    Body(request): Body<BackupVolumeRequest>,
) -> HttpResult<Box<Volume>> {
    respond_to_command!(access, Command::RequestBackup { volume, request }, Volume)
}

/// Cancel the requested backup, if it has not ended
#[utoipa::path(delete, path = "/v1/volumes/{name}/backup", tag = "volumes", params(("name" = String, Path)),
    responses((status = OK, body = Volume)))]
async fn cancel_backup(access: LeaderAccess, Name(volume): Name) -> HttpResult<Box<Volume>> {
    respond_to_command!(access, Command::CancelBackup { volume }, Volume)
}

/// List the backups in a repository, which a node reads
#[utoipa::path(get, path = "/v1/backups", tag = "volumes", params(BackupQuery),
    responses((status = OK, body = BackupPage)))]
async fn list_backups(
    access: LeaderAccess,
    Parameters(query): Parameters<BackupQuery>,
) -> HttpResult<BackupPage> {
    respond_to_command!(access, Command::ListBackups(query), Backups)
}

/// Delete a backup, and the data that no other needs
#[utoipa::path(delete, path = "/v1/backups", tag = "volumes", params(DeleteBackupQuery),
    responses((status = OK, body = Deletion)))]
async fn delete_backup(
    access: LeaderAccess,
    Parameters(query): Parameters<DeleteBackupQuery>,
) -> HttpResult<Deletion> {
    respond_to_command!(access, Command::DeleteBackup(query), Deleted)
}
