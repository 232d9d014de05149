//! Routes for volumes and hosts. The doc comments become the OpenAPI summaries.

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use voldrain_api::*;
use voldrain_reconciler::Command;

use super::ServerState;
use super::error::HttpResult;
use super::extract::{Body, LeaderAccess, Name, Parameters, respond_to_command};
use super::paging::build_page;

pub fn build_router() -> OpenApiRouter<ServerState> {
    OpenApiRouter::new()
        .routes(routes!(list_volumes, create_volume))
        .routes(routes!(get_volume, delete_volume))
        .routes(routes!(apply_volumes))
        .routes(routes!(grow_volume))
        .routes(routes!(revert_volume))
        .routes(routes!(set_volume))
        .routes(routes!(attach_volume))
        .routes(routes!(detach_volume))
        .routes(routes!(move_volume))
        .routes(routes!(verify_volume))
        .routes(routes!(recover_volume))
        .routes(routes!(list_hosts))
        .routes(routes!(delete_host))
        .routes(routes!(delete_host_conflict))
        .routes(routes!(set_host_secret))
}

/// List volumes
#[utoipa::path(get, path = "/v1/volumes", tag = "volumes", params(VolumeQuery),
    responses((status = OK, body = Page<Volume>)))]
async fn list_volumes(
    access: LeaderAccess,
    Parameters(query): Parameters<VolumeQuery>,
) -> HttpResult<Page<Volume>> {
    let get_cursor = |volume: &Volume| volume.name.clone();
    build_page(&access, query.limit, get_cursor, move |state, previous, count| {
        let after = previous.map(|volume| volume.name).or(query.after.clone());
        Ok(state.reconciler.iter_volumes(&VolumeQuery { after, ..query.clone() })?.take(count).collect())
    })
    .await
}

/// Create a volume, or bring an existing one to this specification
#[utoipa::path(post, path = "/v1/volumes", tag = "volumes", params(CreateVolumeQuery), request_body = VolumeSpec,
    responses((status = OK, body = Volume)))]
async fn create_volume(
    access: LeaderAccess,
    Parameters(query): Parameters<CreateVolumeQuery>,
    Body(mut spec): Body<VolumeSpec>,
) -> HttpResult<Volume> {
    spec.update_scope =
        if query.create_only { UpdateScope::Nothing } else { access.caller.get_update_scope() };
    let name = spec.name.clone();
    access.execute_command(Command::Apply(ApplyRequest { volumes: vec![spec], dry_run: false })).await?;
    get_volume(access, Name(name)).await
}

/// Create, grow and attach many volumes
#[utoipa::path(post, path = "/v1/apply", tag = "volumes", request_body = ApplyRequest,
    responses((status = OK, body = ApplyResult)))]
async fn apply_volumes(
    access: LeaderAccess,
    Body(mut request): Body<ApplyRequest>,
) -> HttpResult<ApplyResult> {
    request.volumes.iter_mut().for_each(|spec| spec.update_scope = access.caller.get_update_scope());
    respond_to_command!(access, Command::Apply(request), Applied)
}

/// Get a volume
#[utoipa::path(get, path = "/v1/volumes/{name}", tag = "volumes", params(("name" = String, Path)),
    responses((status = OK, body = Volume)))]
pub(super) async fn get_volume(access: LeaderAccess, Name(name): Name) -> HttpResult<Volume> {
    access.read_state(move |state| state.reconciler.get_volume(&name)).await
}

/// Delete a detached volume and its data
#[utoipa::path(delete, path = "/v1/volumes/{name}", tag = "volumes", params(("name" = String, Path), DeleteVolumeQuery),
    responses((status = OK, body = Deletion)))]
async fn delete_volume(
    access: LeaderAccess,
    Name(volume): Name,
    Parameters(query): Parameters<DeleteVolumeQuery>,
) -> HttpResult<Deletion> {
    let command = match query {
        DeleteVolumeQuery { force: false, keep_snapshots: true } => {
            Command::DeleteVolumeKeepingSnapshots { volume }
        }
        DeleteVolumeQuery { force, .. } => Command::DeleteVolume { volume, force },
    };
    respond_to_command!(access, command, Deleted)
}

/// Defines a route that applies a command to one volume and responds with the volume.
#[rustfmt::skip] // rustfmt indents a multi-line attribute in a macro further on every run.
macro_rules! define_volume_route {
    ($summary:literal, $function:ident, $path:literal, $request:ident, $command:ident) => {
        #[utoipa::path(post, path = $path, summary = $summary, tag = "volumes", params(("name" = String, Path)),
                                            request_body = $request, responses((status = OK, body = Volume)))]
        async fn $function(
            access: LeaderAccess,
            Name(volume): Name,
            Body(request): Body<$request>,
        ) -> HttpResult<Box<Volume>> {
            respond_to_command!(access, Command::$command { volume, request }, Volume)
        }
    };
}

define_volume_route!(
    "Return a detached volume to a snapshot",
    revert_volume,
    "/v1/volumes/{name}/revert",
    RevertRequest,
    Revert
);
define_volume_route!("Grow a volume", grow_volume, "/v1/volumes/{name}/grow", GrowRequest, Grow);
define_volume_route!(
    "Change a volume's settings",
    set_volume,
    "/v1/volumes/{name}/set",
    SetVolumeRequest,
    SetVolume
);
define_volume_route!(
    "Grant a host access",
    attach_volume,
    "/v1/volumes/{name}/attach",
    AttachRequest,
    Attach
);
define_volume_route!(
    "Revoke a host's access",
    detach_volume,
    "/v1/volumes/{name}/detach",
    DetachRequest,
    Detach
);
define_volume_route!("Move the target", move_volume, "/v1/volumes/{name}/move", MoveRequest, Move);
define_volume_route!(
    "Continue with the reachable replicas, accepting data loss",
    recover_volume,
    "/v1/volumes/{name}/recover",
    RecoverRequest,
    Recover
);

/// Compare the in-sync replicas online
#[utoipa::path(post, path = "/v1/volumes/{name}/verify", tag = "volumes", params(("name" = String, Path)),
    responses((status = OK, body = Verification)))]
async fn verify_volume(access: LeaderAccess, Name(volume): Name) -> HttpResult<Verification> {
    respond_to_command!(access, Command::Verify { volume }, Verified)
}

/// List hosts
#[utoipa::path(get, path = "/v1/hosts", tag = "hosts", params(HostQuery),
    responses((status = OK, body = Page<Host>)))]
async fn list_hosts(
    access: LeaderAccess,
    Parameters(query): Parameters<HostQuery>,
) -> HttpResult<Page<Host>> {
    let get_cursor = |host: &Host| host.host_nqn.clone();
    build_page(&access, query.limit, get_cursor, move |state, previous, count| {
        let after = previous.map(|host| host.host_nqn).or(query.after.clone());
        Ok(state.reconciler.iter_hosts(&HostQuery { after, ..query.clone() }).take(count).collect())
    })
    .await
}

/// Delete the record of a host that has no attachment
#[utoipa::path(delete, path = "/v1/hosts/{nqn}", tag = "hosts", params(("nqn" = String, Path), DeleteHostQuery),
    responses((status = OK, body = Deletion)))]
async fn delete_host(
    access: LeaderAccess,
    Name(host_nqn): Name,
    Parameters(query): Parameters<DeleteHostQuery>,
) -> HttpResult<Deletion> {
    respond_to_command!(access, Command::DeleteHost { host_nqn, force: query.force }, Deleted)
}

/// Let a host connect to the nodes that evicted one of its clones
#[utoipa::path(delete, path = "/v1/hosts/{nqn}/conflict", tag = "hosts", params(("nqn" = String, Path)),
    responses((status = OK, body = Deletion)))]
async fn delete_host_conflict(access: LeaderAccess, Name(host_nqn): Name) -> HttpResult<Deletion> {
    respond_to_command!(access, Command::DeleteHostConflict { host_nqn }, Deleted)
}

/// Set or remove a host's DH-HMAC-CHAP secret
#[utoipa::path(put, path = "/v1/host-secret", tag = "hosts", request_body = HostSecretRequest,
    responses((status = OK, body = Host)))]
async fn set_host_secret(access: LeaderAccess, Body(request): Body<HostSecretRequest>) -> HttpResult<Host> {
    respond_to_command!(access, Command::SetHostSecret(request), Host)
}
