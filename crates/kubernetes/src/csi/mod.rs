//! What both halves of the CSI driver share.

mod capability;
mod handle;
mod identity;

use std::path::Path;

use anyhow::{Context, Result};
pub use capability::{Access, AccessType, FileSystem};
pub use handle::{VolumeHandle, convert_to_volume_name};
pub use identity::IdentityService;
pub use messages::*;
use tokio::net::UnixListener;
use tokio_stream::wrappers::UnixListenerStream;
use tonic::{Response, Status};

#[allow(clippy::enum_variant_names, reason = "the specification names the variants")]
mod messages {
    tonic::include_proto!("csi.v1");
}

pub const DRIVER_NAME: &str = "csi.voldrain.io";
/// The key, in a publish context, of the volume's NVMe/TCP endpoints as JSON.
pub const ENDPOINTS_KEY: &str = "endpoints";

pub type Reply<T> = Result<Response<T>, Status>;

/// Returns the one segment, of all nodes that run the plugin. It keeps pods off other nodes, and the
/// provisioner publishes capacity only for a segment.
pub fn build_topology() -> Topology {
    Topology { segments: [(format!("{DRIVER_NAME}/host"), "true".to_owned())].into() }
}

/// Refuses the empty value with which protobuf represents a missing field.
pub fn require_field<'a>(name: &str, value: &'a str) -> Result<&'a str, Status> {
    if value.is_empty() { Err(Status::invalid_argument(format!("{name} is missing"))) } else { Ok(value) }
}

/// Listens at `path`, in place of the socket of an earlier run.
pub fn bind_socket(path: &Path) -> Result<UnixListenerStream> {
    if path.exists() {
        std::fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    let listener =
        UnixListener::bind(path).with_context(|| format!("cannot listen at {}", path.display()))?;
    Ok(UnixListenerStream::new(listener))
}
