//! The kernel's NVMe/TCP controllers and their paths, as sysfs shows them.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, bail};
use voldrain_nvme::auth::Secret;

/// The unit of a block device's `size` attribute, whatever its block size.
const SECTOR_BYTES: u64 = 512;
const SECRET_ATTRIBUTE: &str = "dhchap_secret";
const LIVE_STATE: &str = "live";
const OPTIMIZED_STATE: &str = "optimized";

/// Returns the secret for the controllers of a host that has none. Once nodes require one, Linux 6.12 deletes a
/// controller that was created without any. With a wrong one it keeps reconnecting, and can be given the right one.
pub(crate) fn get_placeholder_secret() -> String {
    Secret::from_key([0; 32]).to_text()
}

/// One namespace as seen through one controller.
#[derive(Clone, Debug)]
pub(crate) struct NamespacePath {
    /// Such as `nvme0c3n1`.
    pub name: String,
    /// The multipath block device, such as `nvme0n1`.
    pub device: String,
    pub nsid: u32,
    pub uuid: String,
    pub size_bytes: u64,
    pub ana_state: String,
}

#[derive(Clone, Debug)]
pub(crate) struct NvmeController {
    /// Such as `nvme3`.
    pub name: String,
    pub address: SocketAddr,
    pub host_nqn: String,
    pub host_id: Option<uuid::Uuid>,
    pub controller_id: Option<u16>,
    pub subsystem_nqn: String,
    pub model: String,
    /// The cluster's number for the host, from the serial number. A host that is created again has a higher one.
    pub host_number: Option<u32>,
    pub state: String,
    /// The kernel has DH-HMAC-CHAP, but this controller was created without a secret and can never take one.
    pub lacks_secret: bool,
    pub paths: Vec<NamespacePath>,
}

impl NvmeController {
    pub fn is_live(&self) -> bool {
        self.state == LIVE_STATE
    }

    /// Returns the paths that the kernel sends I/O to: the optimized ones of a live controller.
    pub fn iter_served_paths(&self) -> impl Iterator<Item = &NamespacePath> {
        self.paths.iter().filter(|path| self.is_path_served(path))
    }

    pub fn is_path_served(&self, path: &NamespacePath) -> bool {
        self.is_live() && path.ana_state == OPTIMIZED_STATE
    }

    pub fn is_resetting(&self) -> bool {
        self.state == "resetting"
    }

    pub fn is_voldrain(&self) -> bool {
        self.model.starts_with("voldrain")
    }
}

/// A sysfs tree.
#[derive(Clone, Debug)]
pub struct Sysfs {
    root: PathBuf,
}

impl Default for Sysfs {
    fn default() -> Self {
        Self::new("/sys")
    }
}

fn read_attribute(directory: &Path, name: &str) -> io::Result<String> {
    Ok(fs::read_to_string(directory.join(name))?.trim().to_owned())
}

fn parse_attribute<T: std::str::FromStr>(directory: &Path, name: &str) -> io::Result<T> {
    let text = read_attribute(directory, name)?;
    text.parse().map_err(|_| io::Error::other(format!("attribute {name} has the invalid value {text:?}")))
}

/// Turns the error of an object that the kernel removed while it was being read into `None`.
fn ignore_removed<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENODEV)) => Ok(None),
        other => other.map(Some),
    }
}

/// Parses `traddr=10.0.0.1,trsvcid=4420,src_addr=10.0.0.9`.
fn parse_address(text: &str) -> Option<SocketAddr> {
    let find_value = |key: &str| text.split(',').find_map(|field| field.strip_prefix(key));
    Some(SocketAddr::new(find_value("traddr=")?.parse().ok()?, find_value("trsvcid=")?.parse().ok()?))
}

/// Returns the multipath device `nvme0n1` for the path directory `nvme0c3n1`.
fn parse_device_name(path_name: &str) -> Option<String> {
    let (subsystem, rest) = path_name.strip_prefix("nvme")?.split_once('c')?;
    let (_, namespace) = rest.split_once('n')?;
    Some(format!("nvme{}n{}", subsystem.parse::<u32>().ok()?, namespace.parse::<u32>().ok()?))
}

/// Returns the path directory `nvme0c3n1` for the controller `nvme3` and the multipath device `nvme0n1`.
fn format_path_name(controller: &str, device: &str) -> Option<String> {
    let (subsystem, namespace) = device.rsplit_once('n')?;
    Some(format!("{subsystem}c{}n{namespace}", controller.strip_prefix("nvme")?))
}

fn read_path(directory: &Path, name: String, device: String) -> io::Result<NamespacePath> {
    Ok(NamespacePath {
        name,
        device,
        nsid: parse_attribute(directory, "nsid")?,
        // These two attributes are absent for a target without UUIDs or without ANA.
        uuid: ignore_removed(read_attribute(directory, "uuid"))?.unwrap_or_default(),
        ana_state: ignore_removed(read_attribute(directory, "ana_state"))?.unwrap_or_default(),
        size_bytes: parse_attribute::<u64>(directory, "size")?.saturating_mul(SECTOR_BYTES),
    })
}

/// Returns `None` for a controller of another transport.
fn read_controller(directory: &Path, name: String) -> io::Result<Option<NvmeController>> {
    if read_attribute(directory, "transport")? != "tcp" {
        return Ok(None);
    }
    let Some(address) = parse_address(&read_attribute(directory, "address")?) else { return Ok(None) };
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let path_name = entry.file_name().to_string_lossy().into_owned();
        if let Some(device) = parse_device_name(&path_name) {
            paths.extend(ignore_removed(read_path(&entry.path(), path_name, device))?);
        }
    }
    Ok(Some(NvmeController {
        name,
        address,
        host_nqn: read_attribute(directory, "hostnqn")?,
        host_id: parse_attribute(directory, "hostid").ok(),
        controller_id: parse_attribute(directory, "cntlid").ok(),
        subsystem_nqn: read_attribute(directory, "subsysnqn")?,
        model: read_attribute(directory, "model")?,
        host_number: (read_attribute(directory, "serial").ok())
            .and_then(|serial| serial.strip_prefix("host-")?.parse().ok()),
        state: read_attribute(directory, "state")?,
        lacks_secret: read_attribute(directory, SECRET_ATTRIBUTE).is_ok_and(|text| text == "none"),
        paths,
    }))
}

impl Sysfs {
    /// Uses the tree mounted at `root`.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    /// Fails unless the kernel merges the paths of a namespace into one device.
    pub fn check_multipath(&self) -> anyhow::Result<()> {
        let directory = self.root.join("module/nvme_core/parameters");
        match read_attribute(&directory, "multipath").as_deref() {
            Ok("Y") => Ok(()),
            Ok(_) => bail!("native NVMe multipath is off; boot with nvme_core.multipath=Y"),
            Err(error) => bail!(
                "cannot read {}/multipath: {error}; run `modprobe nvme-tcp` on a kernel with CONFIG_NVME_MULTIPATH",
                directory.display()
            ),
        }
    }

    /// Returns the NVMe/TCP controllers, sorted by address.
    pub(crate) fn read_controllers(&self) -> anyhow::Result<Vec<NvmeController>> {
        let class_directory = self.root.join("class/nvme");
        let describe_failure = |path: &Path| format!("cannot read {}", path.display());
        let entries = ignore_removed(fs::read_dir(&class_directory))
            .with_context(|| describe_failure(&class_directory))?;
        let mut controllers = Vec::new();
        for entry in entries.into_iter().flatten() {
            let entry = entry.with_context(|| describe_failure(&class_directory))?;
            let result = read_controller(&entry.path(), entry.file_name().to_string_lossy().into_owned());
            controllers
                .extend(ignore_removed(result).with_context(|| describe_failure(&entry.path()))?.flatten());
        }
        controllers.sort_by_key(|controller| controller.address);
        Ok(controllers)
    }

    /// Like `read_controllers`, on another thread. It takes 20 µs for each path, which would delay the path monitor.
    pub(crate) async fn scan_controllers(&self) -> anyhow::Result<Vec<NvmeController>> {
        let sysfs = self.clone();
        tokio::task::spawn_blocking(move || sysfs.read_controllers()).await?
    }

    /// Returns the state of `controller` and its path to `device`, such as `nvme0n1`, if it has one.
    pub(crate) fn read_device_path(
        &self,
        controller: &str,
        device: &str,
    ) -> anyhow::Result<Option<(String, NamespacePath)>> {
        let directory = self.get_directory(controller);
        let Some(name) = format_path_name(controller, device) else { return Ok(None) };
        let result = read_path(&directory.join(&name), name, device.to_owned())
            .and_then(|path| Ok((read_attribute(&directory, "state")?, path)));
        ignore_removed(result).with_context(|| format!("cannot read {}", directory.display()))
    }

    /// Reads `controller` again. Returns `None` if it is unreadable, or its name now belongs to another.
    pub(crate) fn refresh_controller(&self, controller: &NvmeController) -> Option<NvmeController> {
        let current =
            read_controller(&self.get_directory(&controller.name), controller.name.clone()).ok()??;
        (current.address == controller.address && current.subsystem_nqn == controller.subsystem_nqn)
            .then_some(current)
    }

    /// Reads whether `path` is optimized and its `controller` is live.
    pub(crate) fn is_path_served(&self, controller: &str, path: &NamespacePath) -> bool {
        let directory = self.get_directory(controller);
        read_attribute(&directory.join(&path.name), "ana_state").is_ok_and(|state| state == OPTIMIZED_STATE)
            && read_attribute(&directory, "state").is_ok_and(|state| state == LIVE_STATE)
    }

    pub(crate) fn has_secret(&self, controller: &str, secret: &str) -> bool {
        read_attribute(&self.get_directory(controller), SECRET_ATTRIBUTE).is_ok_and(|text| text == secret)
    }

    /// Returns whether `host_nqn` has a path to any voldrain volume.
    pub async fn has_devices(&self, host_nqn: &str) -> anyhow::Result<bool> {
        Ok(self.scan_controllers().await?.iter().any(|controller| {
            controller.host_nqn == host_nqn && controller.is_voldrain() && !controller.paths.is_empty()
        }))
    }

    /// Returns the controllers of `host_nqn` that have a namespace and no secret. Once its node requires
    /// authentication, Linux deletes such a controller, or its I/O waits if it has the placeholder.
    pub async fn list_controllers_without_secret(&self, host_nqn: &str) -> anyhow::Result<Vec<String>> {
        let mut controllers = self.scan_controllers().await?;
        controllers.retain(|controller| {
            // A kernel without DH-HMAC-CHAP has no such attribute.
            let secret = read_attribute(&self.get_directory(&controller.name), SECRET_ATTRIBUTE);
            controller.host_nqn == host_nqn
                && !controller.paths.is_empty()
                && (controller.lacks_secret
                    || secret.ok().is_none_or(|text| text == get_placeholder_secret()))
        });
        Ok(controllers.into_iter().map(|controller| controller.name).collect())
    }

    /// Returns the size of a multipath `device`, such as `/dev/nvme0n1`, which may differ from those of its paths.
    /// Returns `None` if it does not exist.
    pub fn read_device_size(&self, device: &str) -> anyhow::Result<Option<u64>> {
        let directory = self.root.join("block").join(device.trim_start_matches("/dev/"));
        let sector_count = ignore_removed(parse_attribute::<u64>(&directory, "size"))
            .with_context(|| format!("cannot read the size of {device}"))?;
        Ok(sector_count.map(|count| count.saturating_mul(SECTOR_BYTES)))
    }

    /// Makes a live controller authenticate again, even if `secret` is the one that it has.
    pub(crate) fn set_secret(&self, controller: &str, secret: &str) -> anyhow::Result<()> {
        self.write_attribute(controller, SECRET_ATTRIBUTE, secret)
    }

    /// Blocks until the controller and its paths are gone.
    pub(crate) fn delete_controller(&self, controller: &str) -> anyhow::Result<()> {
        self.write_attribute(controller, "delete_controller", "1")
    }

    /// Makes the kernel read the controller's namespaces again, in the background.
    fn rescan_controller(&self, controller: &str) -> anyhow::Result<()> {
        self.write_attribute(controller, "rescan_controller", "1")
    }

    /// Linux ignores a namespace whose UUID another NSID still has on any controller. So a volume that was
    /// detached and attached again lacks paths until a scan that follows the old NSID's removal.
    pub async fn rescan_host(&self, host_nqn: &str) -> anyhow::Result<()> {
        let controllers = self.scan_controllers().await?.into_iter();
        controllers
            .filter(|controller| {
                controller.host_nqn == host_nqn && controller.is_voldrain() && controller.is_live()
            })
            .try_for_each(|controller| self.rescan_controller(&controller.name))
    }

    fn get_directory(&self, controller: &str) -> PathBuf {
        self.root.join("class/nvme").join(controller)
    }

    fn write_attribute(&self, controller: &str, name: &str, value: &str) -> anyhow::Result<()> {
        let path = self.get_directory(controller).join(name);
        (fs::OpenOptions::new().write(true).truncate(true).open(&path))
            .and_then(|mut file| io::Write::write_all(&mut file, value.as_bytes()))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use voldrain_fuzz::fuzz_text;

    use super::*;

    #[test]
    fn fuzzed_addresses_are_rejected_or_round_trip() {
        fuzz_text(
            &["traddr=10.0.0.1,trsvcid=4420,src_addr=10.0.0.9", "traddr=fd00::1,trsvcid=4420"],
            |text| {
                let address = parse_address(text)?;
                let canonical = format!("traddr={},trsvcid={}", address.ip(), address.port());
                assert_eq!(parse_address(&canonical), Some(address));
                Some(canonical)
            },
        );
    }

    #[test]
    fn fuzzed_path_names_give_a_device_without_a_controller() {
        fuzz_text(&["nvme0c3n1", "nvme10c300n4294967295"], |text| {
            let device = parse_device_name(text)?;
            assert_eq!(device.replace(|character: char| character.is_ascii_digit(), ""), "nvmen");
            Some(text.to_owned())
        });
    }
}
