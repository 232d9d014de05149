//! Routes that start and cancel a volume's backup. The doc comments become the OpenAPI summaries.

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::*;
use voldrain_reconciler::Command;

use super::ServerState;
use super::error::HttpResult;
use super::extract::{Body, LeaderAccess, Name, respond_to_command};

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new().routes(routes!(request_backup, cancel_backup))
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
