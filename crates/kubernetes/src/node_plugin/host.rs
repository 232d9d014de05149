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
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;
use voldrain_host_agent::{Agent, LinuxKernel, RunArgs, Settings, Sysfs, VolumeDevice, list_devices};
use voldrain_nvme::auth::Secret;
use voldrain_transport::write_file_atomically;
use voldrain_types::control::{Endpoint, HostSecret};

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
const POLL_INTERVAL: Duration = Duration::from_millis(100);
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

/// Returns the device of the volume `uuid` if it can take I/O and has at least `min_size_bytes`.
fn find_usable_device(sysfs: &Sysfs, uuid: Uuid, min_size_bytes: u64) -> Result<Option<VolumeDevice>> {
    let Some(device) = find_device(sysfs, uuid)? else { return Ok(None) };
    let is_served = device.paths.iter().any(|path| path.is_live() && path.ana_state == "optimized");
    // Linux resizes a path before the device, and the device follows whichever path it scanned last.
    let size_bytes = sysfs.read_device_size(&device.device)?;
    let size_bytes = size_bytes.filter(|&size_bytes| is_served && size_bytes >= min_size_bytes);
    Ok(size_bytes.map(|size_bytes| VolumeDevice { size_bytes, ..device }))
}

fn find_device(sysfs: &Sysfs, uuid: Uuid) -> Result<Option<VolumeDevice>> {
    Ok(list_devices(sysfs)?.into_iter().find(|device| device.uuid == uuid.to_string()))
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
            sysfs,
            agent: Mutex::default(),
        };
        host.restart_agent(&mut *host.agent.lock().await, Vec::new())?;
        Ok(host)
    }

    pub async fn renew_registration(&self) -> Result<()> {
        loop {
            self.wait_until_controllers_have_secret().await?;
            if self.args.register_host().await? {
                tracing::info!("changed the host's secret");
                let agent = &mut *self.agent.lock().await;
                if let Some(endpoints) = agent.as_ref().map(|agent| agent.endpoints.clone()) {
                    self.restart_agent(agent, endpoints)?;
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
            if self.sysfs.has_devices(&self.host_nqn).is_ok_and(|has_devices| !has_devices) {
                return;
            }
        }
    }

    /// Waits for the agent to replace the controllers that the registration of a secret would delete.
    async fn wait_until_controllers_have_secret(&self) -> Result<()> {
        loop {
            let controllers = self.sysfs.list_controllers_without_secret(&self.host_nqn)?;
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
    fn restart_agent(
        &self,
        running_agent: &mut Option<RunningAgent>,
        endpoints: Vec<Endpoint>,
    ) -> Result<()> {
        if endpoints.is_empty() && !self.sysfs.has_devices(&self.host_nqn)? {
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
        let agent = Agent::new(Settings::load(args)?, self.sysfs.clone(), LinuxKernel)?;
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
            return self.restart_agent(agent, endpoints.to_vec());
        };
        if waited_time < DISCOVERY_TIMEOUT || started_at.elapsed() < MIN_AGENT_LIFETIME {
            return Ok(());
        }
        self.sysfs.rescan_host(&self.host_nqn)?;
        let request = self.args.build_request(None)?;
        let response =
            timeout(DISCOVERY_TIMEOUT, self.args.operator.send_request::<HostResponse>(HOST_PATH, &request))
                .await;
        let current_endpoints = response.ok().and_then(Result::ok).map(|response| response.endpoints);
        self.restart_agent(agent, [endpoints, &current_endpoints.unwrap_or_default()].concat())
    }

    pub fn find_device(&self, uuid: Uuid) -> Result<Option<VolumeDevice>> {
        find_device(&self.sysfs, uuid)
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
            let device = find_usable_device(&self.sysfs, uuid, min_size_bytes)?;
            if let Some(device) = device.filter(|device| Path::new(&device.device).exists()) {
                return Ok(device);
            }
            ensure!(
                start_time.elapsed() < DEVICE_TIMEOUT,
                "the volume has no usable device of at least {min_size_bytes} bytes after {DEVICE_TIMEOUT:?}: see the \
                 log of the node plugin. On a kernel without DH-HMAC-CHAP, set hosts.authentication to false"
            );
            self.rediscover_paths(endpoints, start_time.elapsed()).await?;
            sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    const HOST_NQN: &str = "nqn.2027-01.test:host";

    fn write_attribute(root: &TempDir, name: &str, value: &str) {
        write_file(&root.path().join(name), value).unwrap();
    }

    /// Returns a sysfs tree with one controller, whose path to the volume with the nil UUID has 2 MiB.
    fn create_sysfs() -> (TempDir, Sysfs) {
        let root = TempDir::new().unwrap();
        for (name, value) in [
            ("transport", "tcp"),
            ("address", "traddr=127.0.0.1,trsvcid=4420"),
            ("hostnqn", HOST_NQN),
            ("subsysnqn", "nqn.2027-01.test:subsystem"),
            ("model", "voldrain"),
            ("state", "live"),
            ("nvme0c0n1/nsid", "1"),
            ("nvme0c0n1/uuid", &Uuid::nil().to_string()),
            ("nvme0c0n1/ana_state", "optimized"),
            ("nvme0c0n1/size", "4096"),
        ] {
            write_attribute(&root, &format!("class/nvme/nvme0/{name}"), value);
        }
        let sysfs = Sysfs::new(root.path());
        (root, sysfs)
    }

    #[test]
    fn device_that_is_smaller_than_its_path_has_not_grown() {
        let (root, sysfs) = create_sysfs();
        for (sector_count, expected) in [("2048", None), ("4096", Some(2 << 20))] {
            write_attribute(&root, "block/nvme0n1/size", sector_count);
            let device = find_usable_device(&sysfs, Uuid::nil(), 2 << 20).unwrap();
            assert_eq!(device.map(|device| device.size_bytes), expected);
        }
    }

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
        let host = Host { args, host_nqn: "nqn.2027-01.test:other".into(), sysfs, agent: Mutex::default() };
        let mut agent = None;
        host.restart_agent(&mut agent, Vec::new()).unwrap();
        assert!(agent.is_none());
    }

    #[test]
    fn controller_without_a_secret_delays_the_registration_on_any_kernel() {
        let (root, sysfs) = create_sysfs();
        let list_controllers = |host_nqn| sysfs.list_controllers_without_secret(host_nqn).unwrap();
        assert_eq!(list_controllers(HOST_NQN), ["nvme0"]);
        write_attribute(&root, "class/nvme/nvme0/dhchap_secret", "none");
        assert_eq!(list_controllers(HOST_NQN), ["nvme0"]);
        assert!(list_controllers("nqn.2027-01.test:other").is_empty());
        write_attribute(&root, "class/nvme/nvme0/dhchap_secret", &generate_secret());
        assert!(list_controllers(HOST_NQN).is_empty());
    }
}
