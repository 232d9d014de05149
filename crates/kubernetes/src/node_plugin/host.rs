//! This machine as an NVMe host: its identity, its secret, and the agent that connects it.
//!
//! The kernel owns the connections and the state directory owns the identity, so a restart of the plugin
//! changes neither, and needs no operator.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;
use voldrain_host_agent::{Agent, LinuxKernel, RunArgs, Settings, Sysfs, VolumeDevice};
use voldrain_nvme::auth::Secret;
use voldrain_transport::write_file_atomically;
use voldrain_types::control::{Endpoint, HostSecret};

use super::devices::DeviceIndex;
use crate::enrollment::{HOST_PATH, HostRequest, HostResponse, OperatorClient};

const MACHINE_ID_FILE: &str = "machine-id";
/// Not `hostnqn`, which the agent pairs with a `hostid` file.
const NQN_FILE: &str = "host-nqn";
const SECRET_FILE: &str = "secret";
/// Holds a new secret until the cluster has it.
const NEXT_SECRET_FILE: &str = "secret.next";
/// Registering again restores a host record that was deleted.
const REGISTRATION_INTERVAL: Duration = Duration::from_secs(3600);
/// The same for a machine without volumes.
const IDLE_REGISTRATION_INTERVAL: Duration = Duration::from_secs(60);
/// Shorter than the kubelet's timeout of two minutes.
const DEVICE_TIMEOUT: Duration = Duration::from_secs(60);
/// Between the checks while authentication is being turned on or off.
const TRANSITION_INTERVAL: Duration = Duration::from_secs(10);
/// How long the agent may go without finding a device before discovery starts again from other nodes.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_AGENT_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Clone, clap::Args)]
pub struct HostArgs {
    #[command(flatten)]
    operator: OperatorClient,
    /// Keeps the machine's identity and secret across restarts
    #[arg(long, value_name = "DIR")]
    state_dir: PathBuf,
    /// Connect without DH-HMAC-CHAP, for a kernel that lacks it
    #[arg(long)]
    no_authentication: bool,
    /// The age at which the secret is replaced
    #[arg(long, value_name = "DURATION", default_value = "30days", value_parser = humantime::parse_duration)]
    secret_lifetime: Duration,
}

/// Gives the agent's flags their defaults and the values of their environment variables.
#[derive(Parser)]
struct AgentCommand {
    #[command(flatten)]
    args: RunArgs,
}

fn read_file(path: &Path) -> Result<String> {
    Ok(fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?.trim().to_owned())
}

fn write_file(path: &Path, text: &str) -> Result<()> {
    write_file_atomically(path, text.as_bytes(), 0o600)
        .with_context(|| format!("cannot write {}", path.display()))
}

fn read_or_create_file(path: &Path, create_text: impl FnOnce() -> String) -> Result<String> {
    if !path.try_exists()? {
        write_file(path, &create_text())?;
    }
    read_file(path)
}

fn generate_secret() -> String {
    Secret::from_key(rand::random()).to_text()
}

impl HostArgs {
    fn build_request(&self, secret: Option<String>) -> Result<HostRequest> {
        let path = self.state_dir.join(MACHINE_ID_FILE);
        let text = read_or_create_file(&path, || Uuid::new_v4().to_string())?;
        let machine_id = text.parse().with_context(|| format!("{} is not a UUID", path.display()))?;
        Ok(HostRequest { machine_id, secret: secret.map(HostSecret) })
    }

    fn find_secret_file(&self) -> Option<PathBuf> {
        Some(self.state_dir.join(SECRET_FILE)).filter(|path| path.exists())
    }

    /// Gives a registered machine its first secret, which the agent must use before the cluster requires it.
    fn create_first_secret(&self) -> Result<()> {
        // The cluster may already have the next secret.
        let next_path = self.state_dir.join(NEXT_SECRET_FILE);
        read_or_create_file(&next_path, generate_secret)?;
        Ok(fs::rename(next_path, self.state_dir.join(SECRET_FILE))?)
    }

    /// Registers the host, with a new secret if one is due. Returns whether the secret changed.
    async fn register_host(&self) -> Result<bool> {
        let (path, next_path) = (self.state_dir.join(SECRET_FILE), self.state_dir.join(NEXT_SECRET_FILE));
        let age = fs::metadata(&path)
            .and_then(|metadata| metadata.modified())
            .ok()
            .map(|time| time.elapsed().unwrap_or_default());
        let is_due = !self.no_authentication
            && (age.is_none_or(|age| age >= self.secret_lifetime) || next_path.exists());
        let secret = match is_due {
            true => Some(read_or_create_file(&next_path, generate_secret)?),
            false => (!self.no_authentication).then(|| read_file(&path)).transpose()?,
        };
        let response: HostResponse =
            self.operator.retry_request(HOST_PATH, &self.build_request(secret)?).await?;
        let saved_nqn = read_or_create_file(&self.state_dir.join(NQN_FILE), || response.host_nqn.clone())?;
        ensure!(
            saved_nqn == response.host_nqn,
            "{} belongs to {saved_nqn}, but this node is {}: remove the directory if it was copied from another \
             machine or cluster",
            self.state_dir.display(),
            response.host_nqn
        );
        if is_due {
            // After a power loss that undoes this, the next start registers the same secret again.
            fs::rename(&next_path, &path)?;
        }
        // The agent needs the secret for as long as the cluster requires it.
        let is_removed = self.no_authentication && response.has_secret == Some(false) && path.exists();
        if is_removed {
            fs::remove_file(&path)?;
        }
        Ok(is_due || is_removed)
    }
}

struct RunningAgent {
    task: JoinHandle<()>,
    started_at: Instant,
    endpoints: Vec<Endpoint>,
}

pub struct Host {
    args: HostArgs,
    pub host_nqn: String,
    sysfs: Sysfs,
    pub devices: DeviceIndex,
    agent: Mutex<Option<RunningAgent>>,
}

impl Host {
    /// Waits for the operator only at the machine's first start.
    pub async fn start(args: HostArgs) -> Result<Self> {
        let sysfs = Sysfs::default();
        sysfs.check_multipath()?;
        if !args.state_dir.join(NQN_FILE).exists() {
            args.register_host().await?;
        } else if !args.no_authentication && args.find_secret_file().is_none() {
            args.create_first_secret()?;
        }
        let host = Self {
            host_nqn: read_file(&args.state_dir.join(NQN_FILE))?,
            args,
            devices: DeviceIndex::new(sysfs.clone()),
            sysfs,
            agent: Mutex::default(),
        };
        host.restart_agent(&mut *host.agent.lock().await, Vec::new()).await?;
        Ok(host)
    }

    pub async fn renew_registration(&self) -> Result<()> {
        loop {
            self.wait_until_controllers_have_secret().await?;
            if self.args.register_host().await? {
                tracing::info!("changed the host's secret");
                let agent = &mut *self.agent.lock().await;
                if let Some(endpoints) = agent.as_ref().map(|agent| agent.endpoints.clone()) {
                    self.restart_agent(agent, endpoints).await?;
                }
            }
            let is_removal_pending = self.args.no_authentication && self.args.find_secret_file().is_some();
            let interval = if is_removal_pending { TRANSITION_INTERVAL } else { REGISTRATION_INTERVAL };
            _ = timeout(interval.min(self.args.secret_lifetime), self.wait_until_idle()).await;
        }
    }

    /// A restore of the control store can lose the secret, without which a machine gets no volume.
    async fn wait_until_idle(&self) {
        loop {
            sleep(IDLE_REGISTRATION_INTERVAL).await;
            if self.sysfs.has_devices(&self.host_nqn).await.is_ok_and(|has_devices| !has_devices) {
                return;
            }
        }
    }

    /// Waits for the agent to replace the controllers that the registration of a secret would delete.
    async fn wait_until_controllers_have_secret(&self) -> Result<()> {
        loop {
            let controllers = self.sysfs.list_controllers_without_secret(&self.host_nqn).await?;
            if self.args.no_authentication || controllers.is_empty() {
                return Ok(());
            }
            tracing::warn!(
                ?controllers,
                "the host's secret is registered once these controllers are replaced. If one stays, drain its \
                 storage node, or stop this machine's pods. The kernel must have DH-HMAC-CHAP"
            );
            sleep(TRANSITION_INTERVAL).await;
        }
    }

    /// Without `endpoints`, the agent uses the nodes that the kernel is connected to, and runs only if there is a device.
    async fn restart_agent(
        &self,
        running_agent: &mut Option<RunningAgent>,
        endpoints: Vec<Endpoint>,
    ) -> Result<()> {
        if endpoints.is_empty() && !self.sysfs.has_devices(&self.host_nqn).await? {
            running_agent.take().inspect(|previous| previous.task.abort());
            return Ok(());
        }
        let args = RunArgs {
            discovery: endpoints.clone(),
            host_nqn: Some(self.host_nqn.clone()),
            nvme_dir: self.args.state_dir.clone(),
            secret_file: self.args.find_secret_file(),
            ..AgentCommand::try_parse_from(["agent", "--discovery", "localhost"])?.args
        };
        let (settings, sysfs) = (Settings::load(args)?, self.sysfs.clone());
        let agent = spawn_blocking(move || Agent::new(settings, sysfs, LinuxKernel)).await??;
        let task = tokio::spawn(async {
            if let Err(error) = agent.run_with_routes().await {
                // Without the agent, volumes lose their paths one by one. The kubelet restarts the plugin.
                tracing::error!("the host agent stopped: {error:#}");
                std::process::exit(1);
            }
        });
        if let Some(previous) =
            running_agent.replace(RunningAgent { task, started_at: Instant::now(), endpoints })
        {
            previous.task.abort();
        }
        Ok(())
    }

    /// Starts discovery at `endpoints`, which may be as old as the attachment, and at the current ones.
    async fn rediscover_paths(&self, endpoints: &[Endpoint], waited_time: Duration) -> Result<()> {
        let agent = &mut *self.agent.lock().await;
        let Some(started_at) = agent.as_ref().map(|agent| agent.started_at) else {
            return self.restart_agent(agent, endpoints.to_vec()).await;
        };
        // The kernel connects to one node at a time, and a restart would only delay the remaining ones.
        let is_connecting = waited_time < DEVICE_TIMEOUT / 2 && self.devices.has_new_paths(DISCOVERY_TIMEOUT);
        if waited_time < DISCOVERY_TIMEOUT || started_at.elapsed() < MIN_AGENT_LIFETIME || is_connecting {
            return Ok(());
        }
        self.sysfs.rescan_host(&self.host_nqn).await?;
        let request = self.args.build_request(None)?;
        let response =
            timeout(DISCOVERY_TIMEOUT, self.args.operator.send_request::<HostResponse>(HOST_PATH, &request))
                .await;
        let current_endpoints = response.ok().and_then(Result::ok).map(|response| response.endpoints);
        self.restart_agent(agent, [endpoints, &current_endpoints.unwrap_or_default()].concat()).await
    }

    /// Returns the device of the volume `uuid` once it can take I/O and has at least `min_size_bytes`.
    pub async fn wait_for_device(
        &self,
        uuid: Uuid,
        min_size_bytes: u64,
        endpoints: &[Endpoint],
    ) -> Result<VolumeDevice> {
        let start_time = Instant::now();
        // A controller of an earlier process may have created the device, which still needs an agent for its other paths.
        self.rediscover_paths(endpoints, Duration::ZERO).await?;
        loop {
            let has_file = |device: &str| Path::new(device).exists();
            if let Some(device) = self.devices.find_usable_device(uuid, min_size_bytes, has_file).await? {
                return Ok(device);
            }
            ensure!(
                start_time.elapsed() < DEVICE_TIMEOUT,
                "the volume has no usable device of at least {min_size_bytes} bytes after {DEVICE_TIMEOUT:?}: see the \
                 log of the node plugin. On a kernel without DH-HMAC-CHAP, set hosts.authentication to false"
            );
            self.rediscover_paths(endpoints, start_time.elapsed()).await?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::devices::tests::{HOST_NQN, create_sysfs, write_attribute};
    use super::*;

    #[derive(Parser)]
    struct HostCommand {
        #[command(flatten)]
        args: HostArgs,
    }

    #[tokio::test]
    async fn agent_without_endpoints_starts_only_for_a_device_of_its_own_nqn() {
        let (root, sysfs) = create_sysfs();
        let state_dir = root.path().to_str().unwrap();
        let flags = ["plugin", "--state-dir", state_dir, "--operator-url=unused", "--enrollment-dir=unused"];
        let args = HostCommand::parse_from(flags).args;
        let devices = DeviceIndex::new(sysfs.clone());
        let host =
            Host { args, host_nqn: "nqn.2027-01.test:other".into(), sysfs, devices, agent: Mutex::default() };
        let mut agent = None;
        host.restart_agent(&mut agent, Vec::new()).await.unwrap();
        assert!(agent.is_none());
    }

    #[tokio::test]
    async fn controller_without_a_secret_delays_the_registration_on_any_kernel() {
        let (root, sysfs) = create_sysfs();
        let list_controllers =
            async |host_nqn| sysfs.list_controllers_without_secret(host_nqn).await.unwrap();
        assert_eq!(list_controllers(HOST_NQN).await, ["nvme0"]);
        write_attribute(&root, "class/nvme/nvme0/dhchap_secret", "none");
        assert_eq!(list_controllers(HOST_NQN).await, ["nvme0"]);
        assert!(list_controllers("nqn.2027-01.test:other").await.is_empty());
        write_attribute(&root, "class/nvme/nvme0/dhchap_secret", &generate_secret());
        assert!(list_controllers(HOST_NQN).await.is_empty());
    }
}
