//! Limits the disk or the CPU of a running process, with version 1 or 2 of cgroups.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use procfs::process::Process;

/// The kernel's default, which container runtimes keep.
const CPU_PERIOD_US: u64 = 100_000;

#[derive(Clone, Debug)]
pub enum Limit {
    /// Reads a second, and writes a second, on the block device with this major and minor number.
    Disk {
        device: (u32, u32),
        iops: u32,
    },
    /// Allows the block device so few bytes a second that no request completes, or lifts that limit.
    DiskStall {
        device: (u32, u32),
        is_stalled: bool,
    },
    Cpu {
        core_fraction: f64,
    },
}

/// Returns the major and minor number of the block device that holds `path`.
pub fn find_device(path: &Path) -> Result<(u32, u32)> {
    let device = fs::metadata(path)?.dev();
    Ok((rustix::fs::major(device), rustix::fs::minor(device)))
}

impl Limit {
    /// Returns the name of its controller in version 1 and in version 2.
    fn get_controllers(&self) -> [&'static str; 2] {
        match self {
            Self::Disk { .. } | Self::DiskStall { .. } => ["blkio", "io"],
            Self::Cpu { .. } => ["cpu", "cpu"],
        }
    }

    /// Returns the names and contents of the files that set it.
    fn list_files(&self, is_version_2: bool) -> Vec<(&'static str, String)> {
        match *self {
            Self::Disk { device: (major, minor), iops } if is_version_2 => {
                vec![("io.max", format!("{major}:{minor} riops={iops} wiops={iops}"))]
            }
            Self::Disk { device: (major, minor), iops } => {
                let names = ["blkio.throttle.read_iops_device", "blkio.throttle.write_iops_device"];
                names.map(|name| (name, format!("{major}:{minor} {iops}"))).into()
            }
            Self::DiskStall { device: (major, minor), is_stalled } if is_version_2 => {
                let rate = if is_stalled { "2" } else { "max" };
                vec![("io.max", format!("{major}:{minor} rbps={rate} wbps={rate}"))]
            }
            Self::DiskStall { device: (major, minor), is_stalled } => {
                let names = ["blkio.throttle.read_bps_device", "blkio.throttle.write_bps_device"];
                // A rate of 0 removes the limit.
                names.map(|name| (name, format!("{major}:{minor} {}", u8::from(is_stalled)))).into()
            }
            Self::Cpu { core_fraction } => {
                let quota_us = (CPU_PERIOD_US as f64 * core_fraction) as u64;
                if is_version_2 {
                    return vec![("cpu.max", format!("{quota_us} {CPU_PERIOD_US}"))];
                }
                vec![
                    ("cpu.cfs_period_us", CPU_PERIOD_US.to_string()),
                    ("cpu.cfs_quota_us", quota_us.to_string()),
                ]
            }
        }
    }
}

/// A cgroup that holds one limited process. Dropping it moves the process back and removes the cgroup.
pub struct LimitedCgroup {
    path: PathBuf,
    original_path: PathBuf,
    is_version_2: bool,
}

impl LimitedCgroup {
    pub fn create(pid: u32, limit: &Limit) -> Result<Self> {
        let [controller_v1, controller_v2] = limit.get_controllers();
        let process = Process::new(pid.try_into()?)?;
        let (mounts, cgroups) = (process.mountinfo()?.0, process.cgroups()?.0);
        let mount_v1 = (mounts.iter())
            .find(|mount| mount.fs_type == "cgroup" && mount.super_options.contains_key(controller_v1));
        let is_version_2 = mount_v1.is_none();
        let mount = mount_v1.or_else(|| mounts.iter().find(|mount| mount.fs_type == "cgroup2"));
        let cgroup = cgroups.iter().find(|cgroup| match is_version_2 {
            true => cgroup.hierarchy == 0,
            false => cgroup.controllers.iter().any(|name| name == controller_v1),
        });
        let (mount, cgroup) =
            mount.zip(cgroup).with_context(|| format!("no cgroup hierarchy has {controller_v2}"))?;
        let relative_path = Path::new(&cgroup.pathname).strip_prefix(&mount.root)?;
        let original_path = mount.mount_point.join(relative_path);
        // In version 2, a cgroup with processes gives its children no controller, unless it is the root.
        let parent = if is_version_2 { &mount.mount_point } else { &original_path };
        if is_version_2 {
            write_file(&parent.join("cgroup.subtree_control"), &format!("+{controller_v2}"))?;
        }
        let path = parent.join(format!("voldrain-bench-{pid}"));
        fs::create_dir(&path).with_context(|| format!("cannot create {}", path.display()))?;
        let cgroup = Self { path, original_path, is_version_2 };
        cgroup.set_limit(limit)?;
        write_file(&cgroup.path.join("cgroup.procs"), &pid.to_string())?;
        Ok(cgroup)
    }

    /// `limit` must belong to the same controller as the first one.
    pub fn set_limit(&self, limit: &Limit) -> Result<()> {
        let mut files = limit.list_files(self.is_version_2).into_iter();
        files.try_for_each(|(name, value)| write_file(&self.path.join(name), &value))
    }
}

fn write_file(path: &Path, value: &str) -> Result<()> {
    fs::write(path, value).with_context(|| format!("cannot write {value:?} to {}", path.display()))
}

/// Moves the processes of `cgroup` to `destination`, if that accepts them, and removes `cgroup`.
pub fn remove_cgroup(cgroup: &Path, destination: &Path) {
    for pid in fs::read_to_string(cgroup.join("cgroup.procs")).unwrap_or_default().lines() {
        let _ = fs::write(destination.join("cgroup.procs"), pid);
    }
    let _ = fs::remove_dir(cgroup);
}

impl Drop for LimitedCgroup {
    fn drop(&mut self) {
        remove_cgroup(&self.path, &self.original_path);
    }
}
