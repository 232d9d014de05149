//! The CSI Controller service. It keeps no state: every call reads and changes the cluster through its API.

mod capacity;
mod parameters;
mod snapshots;

use std::path::PathBuf;
use std::time::Duration;

use tonic::{Code, Request, Response, Status};
use voldrain_api::{self as api, Client, ClientConfig, ClientError, Condition, ErrorKind};
use voldrain_types::control::Endpoint;

use self::parameters::{SizeRange, has_settings, parse_parameters};
use crate::csi::controller_service_capability::{Rpc, rpc};
use crate::csi::*;
use crate::enrollment::{HOST_NQN_PREFIX, is_same_node};

/// With 15 s of retries during an election, a call still ends before the 60 s that the chart gives the sidecars, so
/// that the claim's event names the blocker.
const READY_TIMEOUT: Duration = Duration::from_secs(20);
const DEFAULT_REPLICA_COUNT: u8 = 3;

/// Serve the CSI Controller service
#[derive(clap::Args)]
pub struct Args {
    /// The Unix socket to serve at
    #[arg(long, value_name = "FILE")]
    socket: PathBuf,
    /// The client configuration of the voldrain cluster
    #[arg(long, value_name = "FILE", env = "VOLDRAIN_CONFIG")]
    config: PathBuf,
    /// Attach volumes to hosts that have no secret
    #[arg(long)]
    allow_unauthenticated_hosts: bool,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = Client::new(&ClientConfig::load(&args.config)?)?;
    let service =
        ControllerService { client, allows_unauthenticated_hosts: args.allow_unauthenticated_hosts };
    let server = tonic::transport::Server::builder()
        .add_service(identity_server::IdentityServer::new(IdentityService))
        .add_service(controller_server::ControllerServer::new(service));
    Ok(server.serve_with_incoming(bind_socket(&args.socket)?).await?)
}

fn convert_error(error: ClientError) -> Status {
    let code = match error.get_kind() {
        _ if error.is_transient() => Code::Unavailable,
        Some(ErrorKind::InvalidArgument) => Code::InvalidArgument,
        Some(ErrorKind::NotFound) => Code::NotFound,
        Some(ErrorKind::Conflict | ErrorKind::Unsafe) => Code::FailedPrecondition,
        Some(ErrorKind::InsufficientCapacity | ErrorKind::LimitExceeded) => Code::ResourceExhausted,
        Some(ErrorKind::PermissionDenied) => Code::PermissionDenied,
        Some(ErrorKind::Timeout) => Code::DeadlineExceeded,
        _ => Code::Internal,
    };
    Status::new(code, error.to_string())
}

/// Turns the error of an object that does not exist into `None`.
fn ignore_missing<T>(result: Result<T, Status>) -> Result<Option<T>, Status> {
    match result {
        Err(status) if status.code() == Code::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn parse_capabilities(capabilities: &[VolumeCapability]) -> Result<Vec<Access>, Status> {
    if capabilities.is_empty() {
        return Err(Status::invalid_argument("volume_capabilities is missing"));
    }
    capabilities.iter().map(|capability| Access::parse(Some(capability))).collect()
}

struct ControllerService {
    client: Client,
    allows_unauthenticated_hosts: bool,
}

impl ControllerService {
    async fn get_volume(&self, volume_id: &str) -> Result<api::Volume, Status> {
        self.client.get_volume(&VolumeHandle::parse(volume_id)?.reference).await.map_err(convert_error)
    }

    async fn wait_until_ready(&self, volume: &api::Volume) -> Result<(), Status> {
        self.wait_for_condition(volume, volume.build_serving_condition()).await
    }

    async fn wait_for_condition(&self, volume: &api::Volume, condition: Condition) -> Result<(), Status> {
        let result = self.client.wait_until(&condition, READY_TIMEOUT).await.map_err(convert_error)?;
        if result.satisfied {
            return Ok(());
        }
        let causes: String = result.blockers.iter().map(|blocker| format!(": {}", blocker.message)).collect();
        Err(Status::deadline_exceeded(format!(
            "volume {} is not ready after {READY_TIMEOUT:?}{causes}",
            volume.name
        )))
    }

    /// The volume exists, so no error is final. After one of those, the provisioner would forget the volume.
    async fn wait_for_fill(&self, volume: &api::Volume) -> Result<(), Status> {
        let result =
            self.wait_for_condition(volume, Condition::VolumeFilled { volume: volume.name.clone() }).await;
        result.map_err(|status| Status::deadline_exceeded(status.message()))
    }

    /// Fails unless the controller's word that a volume does not exist can be trusted. One that has lost its
    /// store knows no volume, although the nodes still hold and serve them.
    async fn check_store(&self) -> Result<(), Status> {
        let condition = Condition::VolumesReady { volumes: Vec::new() };
        self.client.wait_until(&condition, Duration::ZERO).await.map_err(convert_error)?;
        if self.client.get_cluster().await.map_err(convert_error)?.node_count == 0 {
            return Err(Status::unavailable(
                "the controller knows no storage node, so its store may be lost",
            ));
        }
        Ok(())
    }

    /// Refuses an NQN that no node plugin has registered, and one that anybody could claim.
    async fn check_host(&self, host_nqn: &str) -> Result<(), Status> {
        if !host_nqn.starts_with(HOST_NQN_PREFIX) {
            return Err(Status::not_found(format!("{host_nqn:?} is not the identifier of a node plugin")));
        }
        let query = api::HostQuery { host: Some(host_nqn.to_owned()), ..Default::default() };
        if self.allows_unauthenticated_hosts
            || self.client.list_hosts(&query).await.map_err(convert_error)?.iter().any(|host| host.has_secret)
        {
            return Ok(());
        }
        Err(Status::not_found(format!("the node plugin of {host_nqn} has not registered a secret")))
    }

    async fn detach_hosts(&self, volume_id: &str, host_nqns: Vec<&String>) -> Result<(), Status> {
        for host_nqn in host_nqns {
            let request = api::DetachRequest { host_nqn: host_nqn.clone(), force: true };
            self.client.detach(volume_id, &request).await.map_err(convert_error)?;
        }
        Ok(())
    }

    /// After a restore, a read answers from the backup, which may lack the volume or an attachment. A change is refused
    /// until the nodes have confirmed the record, so this detaches an NQN that no node plugin has.
    async fn check_volume_confirmed(&self, volume_id: &str) -> Result<(), Status> {
        let request = api::DetachRequest { host_nqn: format!("{HOST_NQN_PREFIX}none"), force: false };
        let reference = VolumeHandle::parse(volume_id)?.reference;
        self.client.detach(&reference, &request).await.map(drop).map_err(convert_error)
    }

    /// Returns once no detached host can write, so that another node may attach the volume.
    async fn detach_volume(&self, request: ControllerUnpublishVolumeRequest) -> Result<(), Status> {
        self.check_volume_confirmed(&request.volume_id).await?;
        let volume = self.get_volume(&request.volume_id).await?;
        let hosts = volume.attachments.iter().map(|attachment| &attachment.host_nqn);
        // An empty node_id means every node. The attacher names the node's current machine, which after a
        // reinstallation is not the one that was attached.
        let hosts = hosts.filter(|nqn| request.node_id.is_empty() || is_same_node(nqn, &request.node_id));
        self.detach_hosts(&request.volume_id, hosts.collect()).await?;
        self.wait_until_ready(&volume).await
    }
}

#[tonic::async_trait]
impl controller_server::Controller for ControllerService {
    async fn controller_get_capabilities(
        &self,
        _: Request<Empty>,
    ) -> Reply<ControllerGetCapabilitiesResponse> {
        use rpc::Type::*;
        let capabilities = [
            CreateDeleteVolume,
            PublishUnpublishVolume,
            GetCapacity,
            ExpandVolume,
            SingleNodeMultiWriter,
            CreateDeleteSnapshot,
            ListSnapshots,
            CloneVolume,
        ]
        .map(|kind| ControllerServiceCapability { rpc: Some(Rpc { r#type: kind.into() }) });
        Ok(Response::new(ControllerGetCapabilitiesResponse { capabilities: capabilities.into() }))
    }

    async fn create_volume(&self, request: Request<CreateVolumeRequest>) -> Reply<CreateVolumeResponse> {
        let request = request.into_inner();
        let name = convert_to_volume_name(require_field("name", &request.name)?);
        let accesses = parse_capabilities(&request.volume_capabilities)?;
        if !request.mutable_parameters.is_empty() {
            return Err(Status::invalid_argument("VolumeAttributesClasses are not supported"));
        }
        let is_encrypted = parse_encryption(&request.parameters)?;
        if is_encrypted && accesses.iter().any(Access::is_shared) {
            let message =
                "an encrypted volume cannot be ReadWriteMany, because two nodes could each give it a key";
            return Err(Status::invalid_argument(message));
        }
        let header_bytes = if is_encrypted { LUKS_HEADER_BYTES } else { 0 };
        let floors = accesses.iter().filter_map(|access| match access.kind {
            AccessType::Mount { file_system, .. } => Some(file_system.get_min_size_bytes()),
            AccessType::Block | AccessType::SharedBlock => None,
        });
        let range = request.capacity_range.unwrap_or_default();
        let sizes = SizeRange::parse(range, floors.max().unwrap_or(1) + header_bytes)?;
        let mut spec = api::VolumeSpec {
            source: request
                .volume_content_source
                .as_ref()
                .map(snapshots::parse_content_source)
                .transpose()?,
            name,
            size: api::Size(sizes.preferred_bytes),
            shared: Some(accesses.iter().any(Access::is_shared)),
            update_scope: api::UpdateScope::Nothing,
            ..parse_parameters(&request.parameters)?
        };
        let volume = match ignore_missing(self.client.get_volume(&spec.name).await.map_err(convert_error))? {
            Some(volume) if sizes.contains(volume.size_bytes) && has_settings(&volume, &spec) => volume,
            Some(_) => {
                return Err(Status::already_exists(format!(
                    "volume {} has another size, another source or other settings",
                    spec.name
                )));
            }
            None => {
                if let Some(source) = &spec.source {
                    let source_bytes = self.get_source_size(source).await?;
                    if source_bytes > if range.required_bytes > 0 { sizes.min_bytes } else { sizes.max_bytes }
                    {
                        return Err(Status::out_of_range(format!("the source has {source_bytes} bytes")));
                    }
                    spec.size.0 = source_bytes.max(sizes.min_bytes);
                }
                self.client.create_volume(&spec).await.map_err(convert_error)?
            }
        };
        if spec.source.is_some() {
            self.wait_for_fill(&volume).await?;
        }
        self.wait_until_ready(&volume).await?;
        let volume_id = VolumeHandle::new(&volume.name, volume.uuid).reference;
        Ok(Response::new(CreateVolumeResponse {
            volume: Some(Volume {
                capacity_bytes: volume.size_bytes as i64,
                volume_id,
                volume_context: [(ENCRYPTED_KEY, is_encrypted), (COPIED_KEY, spec.source.is_some())]
                    .into_iter()
                    .filter(|(_, is_set)| *is_set)
                    .map(|(key, _)| (key.into(), "true".into()))
                    .collect(),
                content_source: request.volume_content_source,
                accessible_topology: vec![build_topology()],
            }),
        }))
    }

    async fn delete_volume(&self, request: Request<DeleteVolumeRequest>) -> Reply<Empty> {
        if let Some(handle) = ignore_missing(VolumeHandle::parse(&request.get_ref().volume_id))? {
            self.check_store().await?;
            let query = api::DeleteVolumeQuery { keep_snapshots: true, ..Default::default() };
            self.client.delete_volume(&handle.reference, &query).await.map_err(convert_error)?;
        }
        Ok(Response::new(Empty {}))
    }

    async fn create_snapshot(
        &self,
        request: Request<CreateSnapshotRequest>,
    ) -> Reply<CreateSnapshotResponse> {
        Ok(Response::new(CreateSnapshotResponse {
            snapshot: Some(self.take_snapshot(request.into_inner()).await?),
        }))
    }

    async fn delete_snapshot(&self, request: Request<DeleteSnapshotRequest>) -> Reply<Empty> {
        self.remove_snapshot(&request.get_ref().snapshot_id).await.map(|()| Response::new(Empty {}))
    }

    async fn list_snapshots(&self, request: Request<ListSnapshotsRequest>) -> Reply<ListSnapshotsResponse> {
        self.find_snapshots(request.into_inner()).await.map(Response::new)
    }

    async fn controller_publish_volume(
        &self,
        request: Request<ControllerPublishVolumeRequest>,
    ) -> Reply<ControllerPublishVolumeResponse> {
        let request = request.into_inner();
        let host_nqn = require_field("node_id", &request.node_id)?.to_owned();
        let access = Access::parse(request.volume_capability.as_ref())?;
        let endpoints_key = get_endpoints_key(parse_encryption(&request.volume_context)?);
        let volume = self.get_volume(&request.volume_id).await?;
        self.check_host(&host_nqn).await?;
        if volume.shared && !access.is_shared() {
            let message = format!("volume {} is shared, so it cannot guarantee a single writer", volume.name);
            return Err(Status::failed_precondition(message));
        }
        let hosts = volume.attachments.iter().map(|attachment| &attachment.host_nqn);
        let predecessors = hosts.filter(|nqn| **nqn != host_nqn && is_same_node(nqn, &host_nqn));
        self.detach_hosts(&request.volume_id, predecessors.collect()).await?;
        let attach_request = api::AttachRequest { host_nqn };
        let volume = self.client.attach(&request.volume_id, &attach_request).await.map_err(convert_error)?;
        self.wait_until_ready(&volume).await?;
        let attachments =
            volume.attachments.into_iter().filter(|attachment| attachment.host_nqn == request.node_id);
        let paths = attachments.flat_map(|attachment| attachment.paths);
        let endpoints: Vec<_> =
            paths.map(|path| Endpoint { address: path.address, port: path.port }).collect();
        let endpoints =
            serde_json::to_string(&endpoints).map_err(|error| Status::internal(error.to_string()))?;
        Ok(Response::new(ControllerPublishVolumeResponse {
            publish_context: [(endpoints_key.into(), endpoints)].into(),
        }))
    }

    async fn controller_unpublish_volume(
        &self,
        request: Request<ControllerUnpublishVolumeRequest>,
    ) -> Reply<Empty> {
        if ignore_missing(self.detach_volume(request.into_inner()).await)?.is_none() {
            self.check_store().await?;
        }
        Ok(Response::new(Empty {}))
    }

    async fn controller_expand_volume(
        &self,
        request: Request<ControllerExpandVolumeRequest>,
    ) -> Reply<ControllerExpandVolumeResponse> {
        let request = request.into_inner();
        let range =
            request.capacity_range.ok_or_else(|| Status::invalid_argument("capacity_range is missing"))?;
        let sizes = SizeRange::parse(range, 0)?;
        let mut volume = self.get_volume(&request.volume_id).await?;
        if volume.size_bytes < sizes.min_bytes {
            let grow_request = api::GrowRequest { size: api::Size(sizes.min_bytes) };
            volume =
                self.client.grow_volume(&request.volume_id, &grow_request).await.map_err(convert_error)?;
        }
        self.wait_for_condition(&volume, Condition::VolumesReady { volumes: vec![volume.name.clone()] })
            .await?;
        // The new size was still pending if a replica had to move first.
        let size_bytes = self.get_volume(&request.volume_id).await?.size_bytes;
        if size_bytes < sizes.min_bytes {
            return Err(Status::aborted(format!("the growth of volume {} was cancelled", volume.name)));
        }
        // For raw block too, so that the claim shows the new size only once the host has seen it.
        let capacity_bytes = size_bytes as i64;
        Ok(Response::new(ControllerExpandVolumeResponse { capacity_bytes, node_expansion_required: true }))
    }

    async fn validate_volume_capabilities(
        &self,
        request: Request<ValidateVolumeCapabilitiesRequest>,
    ) -> Reply<ValidateVolumeCapabilitiesResponse> {
        let ValidateVolumeCapabilitiesRequest { volume_id, volume_capabilities } = request.into_inner();
        if volume_capabilities.is_empty() {
            return Err(Status::invalid_argument("volume_capabilities is missing"));
        }
        let volume = self.get_volume(&volume_id).await?;
        let refuse = |message: &str| ValidateVolumeCapabilitiesResponse {
            confirmed: None,
            message: message.to_owned(),
        };
        Ok(Response::new(match parse_capabilities(&volume_capabilities) {
            Err(status) => refuse(status.message()),
            Ok(accesses) if accesses.iter().any(Access::is_shared) != volume.shared => {
                refuse("a shared volume needs ReadWriteMany, and no other volume allows it")
            }
            Ok(_) => ValidateVolumeCapabilitiesResponse {
                confirmed: Some(validate_volume_capabilities_response::Confirmed { volume_capabilities }),
                message: String::new(),
            },
        }))
    }

    async fn get_capacity(&self, request: Request<GetCapacityRequest>) -> Reply<GetCapacityResponse> {
        let replica_count =
            parse_parameters(&request.get_ref().parameters)?.replicas.unwrap_or(DEFAULT_REPLICA_COUNT);
        let nodes = self.client.list_nodes(&Default::default()).await.map_err(convert_error)?;
        let capacity = capacity::compute_capacity(&nodes, replica_count.into());
        let max_volume_bytes = capacity.max_volume_bytes.min(api::limits::MAX_VOLUME_SIZE_BYTES);
        Ok(Response::new(GetCapacityResponse {
            available_capacity: capacity.available_bytes.try_into().unwrap_or(i64::MAX),
            maximum_volume_size: Some(Int64Value { value: max_volume_bytes as i64 }),
        }))
    }
}
