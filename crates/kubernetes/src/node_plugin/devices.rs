//! Finds the device of a volume, at a cost that does not grow with the number of calls in flight.
//!
//! A scan of sysfs reads every path of the machine. All calls share one, which runs on another thread and takes at
//! most a fifth of its time. A volume that the last scan has found costs only the reads of its own paths.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};
use uuid::Uuid;
use voldrain_host_agent::{Sysfs, VolumeDevice, list_devices, refresh_device};

const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(100);
/// The time between two scans, as a multiple of a scan's duration.
const SCAN_DELAY_FACTOR: u32 = 4;

#[derive(Default)]
struct Scan {
    /// By UUID.
    devices: HashMap<String, VolumeDevice>,
    path_count: usize,
    started_at: Option<Instant>,
    /// When a scan last found more paths than its predecessor.
    extended_at: Option<Instant>,
}

pub struct DeviceIndex {
    sysfs: Sysfs,
    latest: watch::Sender<Arc<Scan>>,
    /// Locked during a scan.
    next_scan_time: Mutex<Instant>,
}

impl DeviceIndex {
    pub fn new(sysfs: Sysfs) -> Self {
        Self { sysfs, latest: watch::Sender::default(), next_scan_time: Instant::now().into() }
    }

    /// Returns a scan that has started after this call.
    async fn wait_for_scan(&self) -> Result<Arc<Scan>> {
        let call_time = Instant::now();
        let mut next_scan_time = self.next_scan_time.lock().await;
        let previous = self.latest.borrow().clone();
        if previous.started_at > Some(call_time) {
            return Ok(previous);
        }
        sleep_until(*next_scan_time).await;
        let (sysfs, started_at) = (self.sysfs.clone(), Instant::now());
        let devices = spawn_blocking(move || list_devices(&sysfs)).await??;
        *next_scan_time = Instant::now() + MIN_SCAN_INTERVAL.max(started_at.elapsed() * SCAN_DELAY_FACTOR);
        let path_count = devices.iter().map(|device| device.paths.len()).sum();
        let scan = Arc::new(Scan {
            devices: devices.into_iter().map(|device| (device.uuid.clone(), device)).collect(),
            path_count,
            started_at: Some(started_at),
            extended_at: (path_count > previous.path_count).then(Instant::now).or(previous.extended_at),
        });
        self.latest.send_replace(scan.clone());
        Ok(scan)
    }

    /// Whether the kernel has added a path within `duration`.
    pub fn has_new_paths(&self, duration: Duration) -> bool {
        self.latest.borrow().extended_at.is_some_and(|time| time.elapsed() < duration)
    }

    /// Returns what `select` makes of the current device of the volume `uuid`. It waits for a scan unless the known
    /// paths suffice, so a loop over it needs no delay of its own.
    async fn select_device(
        &self,
        uuid: Uuid,
        select: impl Fn(VolumeDevice) -> Result<Option<VolumeDevice>>,
    ) -> Result<Option<VolumeDevice>> {
        let key = uuid.to_string();
        let refresh = |scan: &Scan| {
            let Some(known) = scan.devices.get(&key) else { return Ok(None) };
            refresh_device(&self.sysfs, known)?.map_or(Ok(None), &select)
        };
        let latest = self.latest.borrow().clone();
        match refresh(&latest)? {
            Some(device) => Ok(Some(device)),
            None => refresh(&*self.wait_for_scan().await?),
        }
    }

    pub async fn find_device(&self, uuid: Uuid) -> Result<Option<VolumeDevice>> {
        self.select_device(uuid, |device| Ok(Some(device))).await
    }

    /// Returns the device of the volume `uuid` if it can take I/O, has at least `min_size_bytes`, and satisfies `has_file`.
    pub async fn find_usable_device(
        &self,
        uuid: Uuid,
        min_size_bytes: u64,
        has_file: impl Fn(&str) -> bool,
    ) -> Result<Option<VolumeDevice>> {
        let select = |device: VolumeDevice| {
            let is_served = device.paths.iter().any(|path| path.is_live() && path.ana_state == "optimized");
            // Linux resizes a path before the device, and the device follows whichever path it scanned last.
            let size_bytes = (self.sysfs.read_device_size(&device.device)?)
                .filter(|&size_bytes| is_served && size_bytes >= min_size_bytes && has_file(&device.device));
            Ok(size_bytes.map(|size_bytes| VolumeDevice { size_bytes, ..device }))
        };
        self.select_device(uuid, select).await
    }
}

#[cfg(test)]
pub(super) mod tests {
    use futures::future::try_join_all;
    use tempfile::TempDir;

    use super::*;

    pub const HOST_NQN: &str = "nqn.2027-01.test:host";

    pub fn write_attribute(root: &TempDir, name: &str, value: &str) {
        let path = root.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, value).unwrap();
    }

    /// Gives the controller `nvme{controller}` a path of 2 MiB to `/dev/nvme0n{nsid}`.
    fn write_path(root: &TempDir, controller: u32, nsid: u32, uuid: Uuid, ana_state: &str) {
        let path = format!("nvme0c{controller}n{nsid}");
        for (name, value) in [
            ("transport", "tcp"),
            ("address", "traddr=127.0.0.1,trsvcid=4420"),
            ("hostnqn", HOST_NQN),
            ("subsysnqn", "nqn.2027-01.test:subsystem"),
            ("model", "voldrain"),
            ("state", "live"),
            (&format!("{path}/nsid"), &nsid.to_string()),
            (&format!("{path}/uuid"), &uuid.to_string()),
            (&format!("{path}/ana_state"), ana_state),
            (&format!("{path}/size"), "4096"),
        ] {
            write_attribute(root, &format!("class/nvme/nvme{controller}/{name}"), value);
        }
        write_attribute(root, &format!("block/nvme0n{nsid}/size"), "4096");
    }

    /// Returns a sysfs tree with one controller, which has a path to the volume with the nil UUID.
    pub fn create_sysfs() -> (TempDir, Sysfs) {
        let root = TempDir::new().unwrap();
        write_path(&root, 0, 1, Uuid::nil(), "optimized");
        let sysfs = Sysfs::new(root.path());
        (root, sysfs)
    }

    async fn find_device_name(index: &DeviceIndex, uuid: Uuid) -> Result<Option<String>> {
        Ok(index.find_usable_device(uuid, 2 << 20, |_| true).await?.map(|device| device.device))
    }

    #[tokio::test]
    async fn device_that_is_smaller_than_its_path_has_not_grown() {
        let (root, sysfs) = create_sysfs();
        let index = DeviceIndex::new(sysfs);
        for (sector_count, expected) in [("2048", None), ("4096", Some(2 << 20))] {
            write_attribute(&root, "block/nvme0n1/size", sector_count);
            let device = index.find_usable_device(Uuid::nil(), 2 << 20, |_| true).await.unwrap();
            assert_eq!(device.map(|device| device.size_bytes), expected);
        }
    }

    #[tokio::test]
    async fn concurrent_calls_share_scans_and_known_volumes_need_none() {
        let (root, sysfs) = create_sysfs();
        let uuids = Vec::from_iter((2..332).map(Uuid::from_u128));
        (2..).zip(&uuids).for_each(|(nsid, &uuid)| write_path(&root, nsid % 8, nsid, uuid, "optimized"));
        let index = DeviceIndex::new(sysfs);
        let scans = try_join_all(uuids.iter().map(|_| index.wait_for_scan())).await.unwrap();
        assert!(scans[1..].iter().all(|scan| Arc::ptr_eq(scan, &scans[1])));
        for (nsid, &uuid) in (2..).zip(&uuids) {
            assert_eq!(find_device_name(&index, uuid).await.unwrap(), Some(format!("/dev/nvme0n{nsid}")));
        }
        assert!(Arc::ptr_eq(&index.latest.borrow(), &scans[1]));
    }

    #[tokio::test]
    async fn known_device_name_that_another_volume_has_taken_is_not_returned() {
        let (root, sysfs) = create_sysfs();
        let index = DeviceIndex::new(sysfs);
        assert_eq!(find_device_name(&index, Uuid::nil()).await.unwrap().unwrap(), "/dev/nvme0n1");
        write_path(&root, 0, 1, Uuid::max(), "optimized");
        assert_eq!(find_device_name(&index, Uuid::nil()).await.unwrap(), None);
        write_path(&root, 0, 2, Uuid::nil(), "inaccessible");
        assert_eq!(find_device_name(&index, Uuid::nil()).await.unwrap(), None);
        write_path(&root, 1, 2, Uuid::nil(), "optimized");
        assert_eq!(find_device_name(&index, Uuid::nil()).await.unwrap().unwrap(), "/dev/nvme0n2");
    }
}
