//! Maps volume names to block devices.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{Kernel, Sysfs};

/// One path of a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DevicePath {
    /// The kernel's controller, such as `nvme3`.
    pub controller: String,
    pub address: String,
    pub port: u16,
    /// The controller's state, such as `live` or `connecting`.
    pub state: String,
    /// The last ANA state read, such as `optimized` or `inaccessible`.
    pub ana_state: String,
}

/// A volume on this host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct VolumeDevice {
    /// `None` if no live path could be asked, which needs root.
    pub name: Option<String>,
    /// Such as `/dev/nvme0n1`. It may change with a reboot of the host.
    pub device: String,
    /// The link that udev makes from the UUID. It never changes.
    pub stable_device: String,
    pub uuid: String,
    pub nsid: u32,
    pub size_bytes: u64,
    pub paths: Vec<DevicePath>,
}

impl DevicePath {
    pub fn is_live(&self) -> bool {
        self.state == "live"
    }
}

/// Returns the voldrain volumes that the kernel has a path to, without their names. It waits for no node.
pub fn list_devices(sysfs: &Sysfs) -> anyhow::Result<Vec<VolumeDevice>> {
    let mut volumes = BTreeMap::new();
    for controller in sysfs.read_controllers()?.into_iter().filter(|controller| controller.is_voldrain()) {
        for path in controller.paths {
            let volume = volumes.entry(path.device.clone()).or_insert_with(|| VolumeDevice {
                name: None,
                device: format!("/dev/{}", path.device),
                stable_device: format!("/dev/disk/by-id/nvme-uuid.{}", path.uuid),
                uuid: path.uuid,
                nsid: path.nsid,
                size_bytes: 0,
                paths: Vec::new(),
            });
            volume.size_bytes = volume.size_bytes.max(path.size_bytes);
            volume.paths.push(DevicePath {
                controller: controller.name.clone(),
                address: controller.address.ip().to_string(),
                port: controller.address.port(),
                state: controller.state.clone(),
                ana_state: path.ana_state,
            });
        }
    }
    Ok(volumes.into_values().collect())
}

/// Reads the known paths of `device` again, and no others. Returns `None` if none of them leads to its volume any more.
pub fn refresh_device(sysfs: &Sysfs, device: &VolumeDevice) -> anyhow::Result<Option<VolumeDevice>> {
    let mut current = VolumeDevice { size_bytes: 0, paths: Vec::new(), ..device.clone() };
    for known in &device.paths {
        let found = sysfs.read_device_path(&known.controller, device.device.trim_start_matches("/dev/"))?;
        if let Some((state, path)) = found.filter(|(_, path)| path.uuid == device.uuid) {
            (current.nsid, current.size_bytes) = (path.nsid, current.size_bytes.max(path.size_bytes));
            current.paths.push(DevicePath { state, ana_state: path.ana_state, ..known.clone() });
        }
    }
    Ok((!current.paths.is_empty()).then_some(current))
}

/// Returns the voldrain volumes that the kernel has a path to, sorted by name.
pub fn list_volumes(sysfs: &Sysfs, kernel: &impl Kernel) -> anyhow::Result<Vec<VolumeDevice>> {
    let mut volumes = list_devices(sysfs)?;
    let mut last_error = None;
    for volume in &mut volumes {
        volume.name = volume.paths.iter().filter(|path| path.is_live()).find_map(|path| {
            let result = kernel.read_volume_name(&path.controller, volume.nsid);
            result.map_err(|error| last_error = Some(error)).ok().filter(|name| !name.is_empty())
        });
    }
    if let Some(error) = last_error.filter(|_| volumes.iter().any(|volume| volume.name.is_none())) {
        tracing::warn!("cannot read some volume names, which needs root: {error}");
    }
    volumes.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(volumes)
}
