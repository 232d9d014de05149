//! The agent for Linux hosts: `voldrain host run` and `voldrain host list`.
//!
//! The kernel carries all I/O. The agent only tells it which nodes to connect to and when to give up
//! on a silent one, so stopping the agent leaves every connection and device in place.

mod agent;
mod kernel;
mod list;
mod path_monitor;
mod plan;
mod settings;
mod socket_diag;
mod source_addresses;
mod sysfs;

pub use agent::Agent;
pub use kernel::{Kernel, LinuxKernel};
pub use list::{DevicePath, VolumeDevice, list_devices, list_volumes};
pub use settings::{RunArgs, Settings};
pub use sysfs::Sysfs;

/// Runs the agent until SIGTERM or SIGINT.
pub async fn run(args: RunArgs) -> anyhow::Result<()> {
    use tokio::signal::unix::{SignalKind, signal};

    let settings = Settings::load(args)?;
    let sysfs = Sysfs::default();
    sysfs.check_multipath()?;
    LinuxKernel::check_fabrics_device()?;
    let mut termination = signal(SignalKind::terminate())?;
    tokio::select! {
        result = Agent::new(settings, sysfs, LinuxKernel)?.run() => result,
        result = tokio::signal::ctrl_c() => Ok(result?),
        _ = termination.recv() => Ok(()),
    }
}
