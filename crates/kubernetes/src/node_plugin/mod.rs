//! The CSI Node service. Its state is the kernel's: devices in sysfs, and mounts.

mod devices;
mod encryption;
mod formatting;
mod host;
mod mounts;
mod registration;
mod staging_limit;

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use tonic::{Request, Response, Status};
use uuid::Uuid;
use voldrain_host_agent::VolumeDevice;
use voldrain_nvme::server::MAX_NAMESPACE_COUNT;

use self::encryption::{Encryption, close_mappings, find_mapping, grow_mapping, zero_unwritten_blocks};
use self::host::{Host, HostArgs};
use self::staging_limit::StagingLimit;
use crate::csi::node_service_capability::{Rpc, rpc};
use crate::csi::volume_usage::Unit;
use crate::csi::*;

/// Serve the CSI Node service, and keep this machine connected to its volumes
#[derive(clap::Args)]
pub struct Args {
    /// The Unix socket to serve at, by the path that the kubelet sees too
    #[arg(long, value_name = "FILE")]
    socket: PathBuf,
    /// The kubelet's plugins_registry directory
    #[arg(long, value_name = "DIR")]
    registration_dir: PathBuf,
    /// The most volumes that Kubernetes schedules on this machine
    #[arg(long, value_name = "COUNT", default_value_t = 1024, value_parser = 1..=MAX_NAMESPACE_COUNT as i64)]
    max_volumes: i64,
    #[command(flatten)]
    host: HostArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let host = Arc::new(Host::start(args.host).await?);
    let service = NodeService {
        host: host.clone(),
        max_volume_count: args.max_volumes,
        busy_volumes: Arc::default(),
        staging_limit: StagingLimit::default(),
    };
    let server = tonic::transport::Server::builder()
        .add_service(identity_server::IdentityServer::new(IdentityService))
        .add_service(node_server::NodeServer::new(service))
        .serve_with_incoming(bind_socket(&args.socket)?);
    tokio::select! {
        result = server => Ok(result?),
        result = registration::serve_registration(&args.registration_dir, &args.socket) => result,
        result = host.renew_registration() => result,
    }
}

fn convert_error(error: anyhow::Error) -> Status {
    error.downcast().unwrap_or_else(|error| Status::internal(format!("{error:#}")))
}

fn require_path(name: &str, value: &str) -> Result<PathBuf, Status> {
    require_field(name, value).map(PathBuf::from)
}

struct NodeService {
    host: Arc<Host>,
    max_volume_count: i64,
    busy_volumes: Arc<Mutex<HashSet<String>>>,
    staging_limit: StagingLimit,
}

impl NodeService {
    /// Runs `action` unless another is running on the volume. The kubelet repeats a call that has timed
    /// out, while the first one's mkfs or mount may still be running.
    async fn run_exclusively(
        &self,
        volume_id: &str,
        action: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> Reply<Empty> {
        let (busy_volumes, volume_id) =
            (self.busy_volumes.clone(), require_field("volume_id", volume_id)?.to_owned());
        if !busy_volumes.lock().expect("no holder panics").insert(volume_id.clone()) {
            return Err(Status::aborted(format!("an earlier call for volume {volume_id} is still running")));
        }
        let task = tokio::task::spawn_blocking(move || {
            let result = action();
            busy_volumes.lock().expect("no holder panics").remove(&volume_id);
            result
        });
        task.await.map_err(anyhow::Error::from).flatten().map_err(convert_error)?;
        Ok(Response::new(Empty {}))
    }

    async fn wait_for_device(
        &self,
        uuid: Uuid,
        context: &BTreeMap<String, String>,
        encryption: &Encryption,
    ) -> Result<PathBuf, Status> {
        let key = get_endpoints_key(encryption.is_enabled());
        let endpoints: Option<Vec<_>> = context.get(key).and_then(|text| serde_json::from_str(text).ok());
        let endpoints = endpoints
            .ok_or_else(|| Status::invalid_argument(format!("publish_context lacks valid {key}")))?;
        Ok(self.host.wait_for_device(uuid, 0, &endpoints).await.map_err(convert_error)?.device.into())
    }

    /// Returns the device of a volume that is staged or published at `path`, and its mapping if it is encrypted.
    async fn find_mounted_device(
        &self,
        volume_id: &str,
        path: &Path,
    ) -> Result<(VolumeDevice, Option<PathBuf>), Status> {
        let (uuid, mount_path) = (VolumeHandle::parse(volume_id)?.uuid, path.to_owned());
        let device = self.host.devices.find_device(uuid).await.map_err(convert_error)?;
        let find_mount = move || {
            let Some(device) = device else { return Ok(None) };
            let mapping = find_mapping(uuid, device.device.as_ref())?;
            let is_mounted =
                mounts::is_mounted(&mount_path, mapping.as_deref().unwrap_or(device.device.as_ref()))?;
            Ok(is_mounted.then_some((device, mapping)))
        };
        let found = tokio::task::spawn_blocking(find_mount).await.map_err(anyhow::Error::from).flatten();
        (found.map_err(convert_error)?).ok_or_else(|| {
            Status::not_found(format!("volume {volume_id} is not mounted at {}", path.display()))
        })
    }
}

/// Opens an encrypted volume, and mounts the file system, unless it is raw block, at `path` in place of a dead mount.
/// Returns the device with the plain data.
fn stage_device(
    uuid: Uuid,
    device: &Path,
    encryption: &Encryption,
    path: &Path,
    access: &Access,
) -> anyhow::Result<PathBuf> {
    let plain_device = encryption.open_device(uuid, device, access.is_read_only)?;
    let AccessType::Mount { file_system, flags } = &access.kind else { return Ok(plain_device) };
    if encryption.is_enabled() && !access.is_read_only && !mounts::is_mounted(path, &plain_device)? {
        zero_unwritten_blocks(device, &plain_device)?;
    }
    let flags = Vec::from_iter(flags.iter().cloned().chain(access.is_read_only.then(|| "ro".to_owned())));
    mounts::mount_device(&plain_device, path, *file_system, &flags)?;
    Ok(plain_device)
}

fn measure_usage(path: &Path, size_bytes: u64) -> anyhow::Result<Vec<VolumeUsage>> {
    let build_usage = |unit: Unit, counts: [u64; 3]| {
        let [total, available, used] = counts.map(|count| count as i64);
        VolumeUsage { total, available, used, unit: unit.into() }
    };
    if !path.is_dir() {
        return Ok(vec![build_usage(Unit::Bytes, [size_bytes, 0, 0])]);
    }
    let usage = rustix::fs::statvfs(path)?;
    let block_counts = [usage.f_blocks, usage.f_bavail, usage.f_blocks - usage.f_bfree];
    Ok(vec![
        build_usage(Unit::Bytes, block_counts.map(|count| count * usage.f_frsize)),
        build_usage(Unit::Inodes, [usage.f_files, usage.f_ffree, usage.f_files - usage.f_ffree]),
    ])
}

#[tonic::async_trait]
impl node_server::Node for NodeService {
    async fn node_get_capabilities(&self, _: Request<Empty>) -> Reply<NodeGetCapabilitiesResponse> {
        use rpc::Type::*;
        let capabilities = [StageUnstageVolume, GetVolumeStats, ExpandVolume, SingleNodeMultiWriter]
            .map(|kind| NodeServiceCapability { rpc: Some(Rpc { r#type: kind.into() }) });
        Ok(Response::new(NodeGetCapabilitiesResponse { capabilities: capabilities.into() }))
    }

    async fn node_get_info(&self, _: Request<Empty>) -> Reply<NodeGetInfoResponse> {
        let node_id = self.host.host_nqn.clone();
        Ok(Response::new(NodeGetInfoResponse {
            node_id,
            max_volumes_per_node: self.max_volume_count,
            accessible_topology: Some(build_topology()),
        }))
    }

    async fn node_stage_volume(&self, request: Request<NodeStageVolumeRequest>) -> Reply<Empty> {
        let request = request.into_inner();
        let path = require_path("staging_target_path", &request.staging_target_path)?;
        let access = Access::parse(request.volume_capability.as_ref())?;
        let encryption = Encryption::parse(&request.volume_context, &request.secrets)?;
        let uuid = VolumeHandle::parse(&request.volume_id)?.uuid;
        let device = self.wait_for_device(uuid, &request.publish_context, &encryption).await?;
        let is_copy = request.volume_context.contains_key(COPIED_KEY);
        let stage = move || {
            let device = stage_device(uuid, &device, &encryption, &path, &access)?;
            let can_grow = is_copy && mounts::is_mounted(&path, &device)? && !mounts::is_read_only(&path)?;
            if can_grow { mounts::grow_file_system(&device, &path) } else { Ok(()) }
        };
        self.staging_limit.run_call(self.run_exclusively(&request.volume_id, stage)).await
    }

    async fn node_unstage_volume(&self, request: Request<NodeUnstageVolumeRequest>) -> Reply<Empty> {
        let path = require_path("staging_target_path", &request.get_ref().staging_target_path)?;
        let handle = VolumeHandle::parse(&request.get_ref().volume_id).ok();
        let unstage = move || {
            mounts::unmount_all(&path)?;
            handle.map_or(Ok(()), |handle| close_mappings(handle.uuid))
        };
        self.run_exclusively(&request.get_ref().volume_id, unstage).await
    }

    async fn node_publish_volume(&self, request: Request<NodePublishVolumeRequest>) -> Reply<Empty> {
        let request = request.into_inner();
        let path = require_path("target_path", &request.target_path)?;
        let access = Access::parse(request.volume_capability.as_ref())?;
        let staging_path = require_path("staging_target_path", &request.staging_target_path)?;
        let encryption = Encryption::parse(&request.volume_context, &request.secrets)?;
        let uuid = VolumeHandle::parse(&request.volume_id)?.uuid;
        let device = self.wait_for_device(uuid, &request.publish_context, &encryption).await?;
        let is_read_only = request.readonly || access.is_read_only;
        let publish = move || {
            // The kubelet of a node that was fenced still counts its dead mount as staged.
            let device = stage_device(uuid, &device, &encryption, &staging_path, &access)?;
            if mounts::is_mounted(&path, &device)? && (!is_read_only || mounts::is_read_only(&path)?) {
                return Ok(());
            }
            if access.is_exclusive && mounts::is_mounted_elsewhere(&device, [&staging_path, &path])? {
                return Err(
                    Status::failed_precondition("the volume allows one pod, and another has it").into()
                );
            }
            if !matches!(access.kind, AccessType::Mount { .. }) {
                // The flag belongs to the device, so it is not set while another pod may write.
                if !is_read_only || !mounts::is_mounted_elsewhere(&device, [&staging_path, &path])? {
                    mounts::set_read_only(&device, is_read_only)?;
                }
                return mounts::bind_mount(&device, &path, is_read_only);
            }
            mounts::bind_mount(&staging_path, &path, is_read_only)
        };
        self.run_exclusively(&request.volume_id, publish).await
    }

    async fn node_unpublish_volume(&self, request: Request<NodeUnpublishVolumeRequest>) -> Reply<Empty> {
        let path = require_path("target_path", &request.get_ref().target_path)?;
        self.run_exclusively(&request.get_ref().volume_id, move || mounts::remove_mount_point(&path)).await
    }

    async fn node_expand_volume(
        &self,
        request: Request<NodeExpandVolumeRequest>,
    ) -> Reply<NodeExpandVolumeResponse> {
        let request = request.into_inner();
        let path = require_path("volume_path", &request.volume_path)?;
        let (_, mapping) = self.find_mounted_device(&request.volume_id, &path).await?;
        let uuid = VolumeHandle::parse(&request.volume_id)?.uuid;
        let required_bytes =
            request.capacity_range.unwrap_or_default().required_bytes.try_into().unwrap_or(0);
        let device = self.host.wait_for_device(uuid, required_bytes, &[]).await.map_err(convert_error)?;
        let capacity_bytes = device.size_bytes as i64;
        // A pod's mount may be read-only, and raw block has no staging mount.
        let path =
            if request.staging_target_path.is_empty() { path } else { request.staging_target_path.into() };
        self.run_exclusively(&request.volume_id, move || {
            mapping.as_deref().map_or(Ok(()), grow_mapping)?;
            mounts::grow_file_system(mapping.as_deref().unwrap_or(device.device.as_ref()), &path)
        })
        .await?;
        Ok(Response::new(NodeExpandVolumeResponse { capacity_bytes }))
    }

    async fn node_get_volume_stats(
        &self,
        request: Request<NodeGetVolumeStatsRequest>,
    ) -> Reply<NodeGetVolumeStatsResponse> {
        let path = require_path("volume_path", &request.get_ref().volume_path)?;
        let (device, mapping) = self.find_mounted_device(&request.get_ref().volume_id, &path).await?;
        let size_bytes = device.size_bytes.saturating_sub(mapping.map_or(0, |_| LUKS_HEADER_BYTES));
        let usage = tokio::task::spawn_blocking(move || measure_usage(&path, size_bytes)).await;
        let usage = usage.map_err(anyhow::Error::from).flatten().map_err(convert_error)?;
        Ok(Response::new(NodeGetVolumeStatsResponse { usage }))
    }
}
