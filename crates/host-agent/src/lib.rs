//! The agent for Linux hosts: `voldrain host run` and `voldrain host list`. `voldrain peer-routes` shares its
//! routes with nodes and controllers.
//!
//! The kernel carries all I/O. The agent only tells it which nodes to connect to and when to give up
//! on a silent one, so stopping the agent leaves every connection and device in place.

mod agent;
mod deleted_hosts;
mod former_attachments;
mod kernel;
mod list;
mod netlink;
mod path_monitor;
mod peer_routes;
mod plan;
mod routes;
mod settings;
mod socket_diag;
mod source_addresses;
mod sysfs;

pub use agent::Agent;
pub use kernel::{Kernel, LinuxKernel};
pub use list::{DevicePath, VolumeDevice, list_devices, list_volumes, refresh_device};
pub use peer_routes::{PeerRoutesArgs, run_peer_routes};
pub use settings::{RunArgs, Settings};
pub use sysfs::Sysfs;

async fn wait_for_termination() -> anyhow::Result<()> {
    use tokio::signal::unix::{SignalKind, signal};

    let mut termination = signal(SignalKind::terminate())?;
    tokio::select! {
        result = tokio::signal::ctrl_c() => Ok(result?),
        _ = termination.recv() => Ok(()),
    }
}

/// Runs the agent until SIGTERM or SIGINT.
pub async fn run(args: RunArgs) -> anyhow::Result<()> {
    let settings = Settings::load(args)?;
    let sysfs = Sysfs::default();
    sysfs.check_multipath()?;
    LinuxKernel::check_fabrics_device()?;
    let agent = Agent::new(settings, sysfs, LinuxKernel)?;
    tokio::select! {
        result = wait_for_termination() => result,
        result = agent.run_with_routes() => result,
    }
}
