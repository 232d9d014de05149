//! Drives the shard's store on each disk, and publishes their health.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Result, anyhow};
use prometheus_client::metrics::gauge::Gauge;
use voldrain_disk_io::{IoCounts, LocalSubmitter};
use voldrain_engine::Store;
use voldrain_storage::StoreSet;
use voldrain_types::{DiskId, DiskKey, Timestamp};

use super::event_loop::Shard;
use super::registration::Registrar;
use super::store_driver::StoreDriver;
use crate::disk::{OpenStore, SharedDisk};
use crate::metrics::Metrics;

pub(super) struct ShardDisk {
    key: DiskKey,
    disk: Arc<SharedDisk>,
    driver: StoreDriver,
    is_published_as_failed: bool,
    is_published_as_hung: bool,
    published_io_counts: IoCounts,
}

impl ShardDisk {
    pub fn new(key: DiskKey, store: OpenStore, registrar: &Registrar) -> io::Result<(Self, Store)> {
        let OpenStore { store, queue, disk, .. } = store;
        let shard_disk = Self {
            key,
            disk,
            driver: StoreDriver::new(queue, registrar)?,
            is_published_as_failed: false,
            is_published_as_hung: false,
            published_io_counts: IoCounts::default(),
        };
        Ok((shard_disk, store))
    }

    fn get_store<'a>(&self, stores: &'a mut StoreSet<Store>) -> &'a mut Store {
        stores.find_store_mut(self.key).expect("each disk of the shard has a store")
    }

    /// Returns whether each of the two has changed.
    fn publish_health(&mut self, metrics: &Metrics, is_failed: bool, is_hung: bool) -> [bool; 2] {
        let publish_flag = |published: &mut bool, is_set: bool, count: &AtomicU32, gauge: &Gauge| {
            let has_changed = std::mem::replace(published, is_set) != is_set;
            if has_changed && is_set {
                _ = (count.fetch_add(1, Ordering::Relaxed), gauge.inc());
            } else if has_changed {
                _ = (count.fetch_sub(1, Ordering::Relaxed), gauge.dec());
            }
            has_changed
        };
        let SharedDisk { failed_store_count, hung_store_count, .. } = &*self.disk;
        [
            publish_flag(
                &mut self.is_published_as_failed,
                is_failed,
                failed_store_count,
                &metrics.failed_stores,
            ),
            publish_flag(&mut self.is_published_as_hung, is_hung, hung_store_count, &metrics.hung_stores),
        ]
    }
}

impl Shard {
    pub fn add_disk(&mut self, id: DiskId, store: OpenStore) -> io::Result<()> {
        let config = store.config.divide_among(self.disks.len() + 1);
        let (disk, mut store) = ShardDisk::new(DiskKey::Additional(id), store, &self.connections.registrar)?;
        store.set_time(self.now);
        self.disks.push(disk);
        self.core.replicator.add_disk(self.now, id, store);
        // The disk may have been listed after the start, when the others had already taken all the memory.
        let limits = config.build_store_config(self.shards.get_shard_count().into());
        let stores = self.core.replicator.get_store_mut().iter_stores_mut();
        stores.for_each(|(_, store)| store.set_memory_limits(&limits));
        Ok(())
    }

    pub fn remove_disk(&mut self, id: DiskId) -> io::Result<()> {
        let Some(index) = self.disks.iter().position(|disk| disk.key == DiskKey::Additional(id)) else {
            return Ok(());
        };
        let (mut disk, store) = (self.disks.remove(index), self.core.replicator.remove_disk(self.now, id));
        disk.publish_health(self.shards.get_metrics(), false, false);
        // The queue waits for its requests, and the store's lock must outlast them.
        std::thread::Builder::new().name("disk-close".into()).spawn(move || drop((disk, store))).map(drop)
    }

    pub fn register_disks_again(&self, previous_index: usize) -> io::Result<()> {
        self.disks
            .iter()
            .try_for_each(|disk| disk.driver.register_again(&self.connections.registrar, previous_index))
    }

    /// Returns whether there were any.
    pub fn collect_completions(&mut self) -> bool {
        let (stores, mut has_completions) = (self.core.replicator.get_store_mut(), false);
        for disk in &mut self.disks {
            has_completions |= disk.driver.collect_completions(disk.get_store(stores), self.now);
        }
        has_completions
    }

    /// Submits the stores' requests, and returns their next deadline.
    pub fn run_stores(&mut self, mut submitter: Option<&mut LocalSubmitter>) -> Option<Timestamp> {
        let (stores, now) = (self.core.replicator.get_store_mut(), self.now);
        self.disks
            .iter_mut()
            .filter_map(|disk| disk.driver.run_store(disk.get_store(stores), now, submitter.as_deref_mut()))
            .min()
    }

    pub fn publish_disks(&mut self) {
        let (metrics, are_counts_due) =
            (self.shards.get_metrics(), self.counters.take_due_io_counts(self.now));
        for disk in &mut self.disks {
            if are_counts_due || disk.driver.is_idle() {
                let current = disk.driver.get_counts();
                metrics.add_io_counts(std::mem::replace(&mut disk.published_io_counts, current), current);
            }
            let is_hung = self.core.replicator.is_disk_hung(disk.key);
            let failure = disk.get_store(self.core.replicator.get_store_mut()).get_failure();
            let [has_failed, has_hang_changed] = disk.publish_health(metrics, failure.is_some(), is_hung);
            let (shard, path) = (self.core.index, disk.disk.path.display());
            if has_failed {
                tracing::error!(shard, %path, reason = failure, "the store failed: repair the disk and restart the node");
            }
            if has_hang_changed && is_hung {
                tracing::error!(shard, %path, "the disk hangs: a request has not finished");
            } else if has_hang_changed {
                tracing::info!(shard, %path, "the disk works again");
            }
        }
    }

    /// Makes every change durable. Only a fault of the data directory is an error of the node.
    pub fn close_disks(&mut self) -> Result<()> {
        let mut result = Ok(());
        // The data directory is last: without replicas, it may hang unnoticed.
        for disk in std::mem::take(&mut self.disks).into_iter().rev() {
            let (key, path) = (disk.key, disk.disk.path.clone());
            let close_result = if disk.is_published_as_hung {
                // Its queue would wait for the disk, and the kernel may still use the buffers.
                std::mem::forget((self.core.replicator.get_store_mut().remove_store(key), disk));
                Err(anyhow!("cannot close the store in {}: the disk hangs", path.display()))
            } else {
                let store = disk.get_store(self.core.replicator.get_store_mut());
                disk.driver.shut_down(store, || self.shards.get_time())
            };
            match close_result {
                Err(error) if key == DiskKey::DataDirectory => result = Err(error),
                Err(error) => tracing::warn!(path = %path.display(), %error, "cannot close a store"),
                Ok(()) => {}
            }
        }
        result
    }
}
