//! Routes that give an import or export a temporary host. They need no admin, because they set the secret of no other host.

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::*;
use voldrain_reconciler::Command;

use super::ServerState;
use super::error::HttpResult;
use super::extract::{Body, LeaderAccess, Name, respond_to_command};
use super::volumes::get_volume;

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new()
        .routes(routes!(start_transfer))
        .routes(routes!(end_transfer))
        .routes(routes!(list_allocation))
}

/// Attach a temporary host for an import or export, unless the volume has another host
#[utoipa::path(post, path = "/v1/volumes/{name}/start-transfer", tag = "volumes", params(("name" = String, Path)),
    request_body = StartTransferRequest, responses((status = OK, body = Volume)))]
async fn start_transfer(
    access: LeaderAccess,
    Name(name): Name,
    Body(StartTransferRequest { kind, secret }): Body<StartTransferRequest>,
) -> HttpResult<Volume> {
    access.check_volume_owner(&name).await?;
    let volume_name = name.clone();
    let find_host_nqn = move |state: &crate::leader::LeaderState| {
        let volume = state.reconciler.get_volume(&volume_name)?;
        let host_nqn = kind.get_host_nqn(&volume);
        let refuse = |cause: String| {
            Err(ApiError::new(ErrorKind::Unsafe, format!("cannot {kind} volume {volume_name}: {cause}")))
        };
        if let Some(other) = volume.attachments.iter().find(|attachment| attachment.host_nqn != host_nqn) {
            return refuse(format!(
                "it is attached to {}; stop its application and detach it first",
                other.host_nqn
            ));
        }
        let query = HostQuery { host: Some(host_nqn.clone()), ..HostQuery::default() };
        if state.reconciler.iter_hosts(&query).any(|host| !host.connected_nodes.is_empty()) {
            return refuse(format!("another {kind} of it is running"));
        }
        Ok(host_nqn)
    };
    let axum::Json(host_nqn) = access.read_state(find_host_nqn).await?;
    let request =
        HostSecretRequest { host_nqn: host_nqn.clone(), secret: Some(secret), revoke_previous: true };
    access.execute_command(Command::SetHostSecret(request)).await?;
    access
        .execute_command(Command::Attach { volume: name.clone(), request: AttachRequest { host_nqn } })
        .await?;
    get_volume(access, Name(name)).await
}

/// Detach and delete the temporary host of an import or export
#[utoipa::path(post, path = "/v1/volumes/{name}/end-transfer", tag = "volumes", params(("name" = String, Path)),
    request_body = EndTransferRequest, responses((status = OK, body = Volume)))]
async fn end_transfer(
    access: LeaderAccess,
    Name(name): Name,
    Body(EndTransferRequest { kind }): Body<EndTransferRequest>,
) -> HttpResult<Volume> {
    let volume_name = name.clone();
    let axum::Json(host_nqn) = access
        .read_state(move |state| Ok(kind.get_host_nqn(&state.reconciler.get_volume(&volume_name)?)))
        .await?;
    let request = DetachRequest { host_nqn: host_nqn.clone(), force: true };
    access.execute_command(Command::Detach { volume: name.clone(), request }).await?;
    access.execute_command(Command::DeleteHost { host_nqn, force: true }).await?;
    get_volume(access, Name(name)).await
}

/// List the next ranges of a volume that may have data
#[utoipa::path(post, path = "/v1/volumes/{name}/allocation", tag = "volumes", params(("name" = String, Path)),
    request_body = AllocationRequest, responses((status = OK, body = Allocation)))]
async fn list_allocation(
    access: LeaderAccess,
    Name(volume): Name,
    Body(request): Body<AllocationRequest>,
) -> HttpResult<Allocation> {
    respond_to_command!(access, Command::ListAllocation { volume, offset_bytes: request.offset }, Allocation)
}
