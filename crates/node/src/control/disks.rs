//! The control thread's view of the node's disks: their space, their health and the `disks` setting.

use std::rc::Rc;

use tokio::task::spawn_blocking;
use voldrain_engine::DiskStatus;
use voldrain_types::DiskStatistics;
use voldrain_types::control::{DiskHealth, DiskSpace, NodeStatistics};

use super::Node;
use crate::additional_disks::DiskEvents;
use crate::disk_space::{FileSystemUsage, MEASUREMENT_INTERVAL, measure_usage};

impl Node {
    /// Disks on one file system get equal shares of it.
    fn compute_space(&self, usage: FileSystemUsage) -> DiskSpace {
        let disks = self.additional_disks.borrow();
        let data_directory =
            self.disk_paths.borrow().has_data_directory.then(|| self.data_directory_usage.get());
        let usages = disks.iter_attached_disks().map(|disk| disk.usage).chain(data_directory);
        self.space_policy.compute_space(usage, usages.filter(|other| other.device == usage.device).count())
    }

    fn get_data_directory_health(&self) -> DiskHealth {
        match self.shards.get_data_directory_disk().get_health() {
            // Stores without replicas send no request that could show a fault.
            DiskHealth::Working if !self.disk_paths.borrow().has_data_directory => {
                self.inventory_writer.get_health()
            }
            health => health,
        }
    }

    /// Returns `Working` while any disk works, and else the data directory's fault.
    pub(super) fn get_storage_health(&self) -> DiskHealth {
        let disks = self.additional_disks.borrow();
        let mut healths = disks.iter_attached_disks().map(|attached| attached.disk.get_health());
        healths
            .find(|health| *health == DiskHealth::Working)
            .unwrap_or_else(|| self.get_data_directory_health())
    }

    pub(super) fn build_statistics(&self) -> NodeStatistics {
        let mut space = self.compute_space(self.data_directory_usage.get());
        if !self.disk_paths.borrow().has_data_directory {
            space.capacity_bytes = 0;
        }
        let disks = self.additional_disks.borrow();
        let additional_disks = disks.iter_attached_disks().map(|attached| DiskStatistics {
            id: attached.get_id(),
            space: match disks.is_listed(attached, &self.disk_paths.borrow().additional) {
                true => self.compute_space(attached.usage),
                false => DiskSpace { capacity_bytes: 0, ..self.compute_space(attached.usage) },
            },
            health: attached.disk.get_health(),
        });
        let mut cpu_meter = self.cpu_meter.borrow_mut();
        cpu_meter.update(self.shards.get_time());
        NodeStatistics {
            disk_space: Some(space),
            steal_percent: cpu_meter.get_steal_percent(),
            busy_cpu_percent: cpu_meter.get_busy_percent(),
            disk_health: self.get_data_directory_health(),
            additional_disks: additional_disks.collect(),
            ..self.shards.get_metrics().get_statistics(&self.get_disk_status())
        }
    }

    /// Returns the total space of all disks, and the worst of their latencies.
    pub(super) fn get_disk_status(&self) -> DiskStatus {
        let now = self.shards.get_time();
        let mut total = self.shards.get_data_directory_disk().scheduler.get_status(now);
        for attached in self.additional_disks.borrow().iter_attached_disks() {
            let status = attached.disk.scheduler.get_status(now);
            total.read_latency = total.read_latency.max(status.read_latency);
            total.log_write_latency = total.log_write_latency.max(status.log_write_latency);
            total.oldest_request_age = total.oldest_request_age.max(status.oldest_request_age);
            total.space = total.space + status.space;
            total.is_full |= status.is_full;
        }
        total
    }

    pub(super) fn report_found_disks(&self) {
        let found_disks = self.additional_disks.borrow().list_found_disks();
        self.update_core(|core, _| core.handle_found_disks(found_disks));
    }
}

pub(super) async fn handle_disk_events(node: Rc<Node>, mut events: DiskEvents) {
    while let Some((path, event)) = events.recv().await {
        node.additional_disks.borrow_mut().handle_event(&path, event, &node.shards);
        node.report_found_disks();
    }
}

/// Heartbeats carry the latest result, so they never wait for the file system.
pub(super) async fn measure_data_directory(node: Rc<Node>) {
    loop {
        tokio::time::sleep(MEASUREMENT_INTERVAL).await;
        let path = node.config.data_directory.clone();
        if let Ok(Ok(usage)) = spawn_blocking(move || measure_usage(&path)).await {
            node.data_directory_usage.set(usage);
        }
    }
}

/// Reads `disks` from the configuration file again and again. An invalid file changes nothing.
pub(super) async fn follow_disk_paths(node: Rc<Node>) {
    let mut previous_error = None;
    loop {
        tokio::time::sleep(MEASUREMENT_INTERVAL).await;
        let config = node.config.clone();
        let Ok(result) = spawn_blocking(move || config.reload_disk_paths()).await else { return };
        let result = result.and_then(|paths| {
            node.additional_disks.borrow_mut().set_paths(&paths.additional)?;
            node.disk_paths.replace(paths);
            Ok(())
        });
        node.report_found_disks();
        let error = result.err().map(|error| format!("{error:#}"));
        if error.is_some() && error != previous_error {
            tracing::error!(error, "cannot apply the `disks` setting");
        }
        previous_error = error;
    }
}
