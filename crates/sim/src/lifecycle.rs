//! Creates, deletes, attaches and detaches volumes, and tracks when a forced detach has returned.

use std::collections::BTreeSet;

use rand::Rng;
use uuid::Uuid;
use voldrain_api as api;
use voldrain_reconciler::{Command, CommandId};

use crate::host::get_host_nqn;
use crate::operator::{SETTLE_TIMEOUT, get_volume_name};
use crate::{Failure, VolumeShape, World};

/// The number of volume names, after those of the initial volumes, that are created and deleted.
const TEMPORARY_VOLUME_COUNT: usize = 2;

/// A forced detach that has not returned. Like the CLI, it returns when the volume is ready again.
pub(crate) struct ForcedDetach {
    command: CommandId,
    host_index: usize,
    volume_index: usize,
    volume: Uuid,
}

impl World {
    fn find_volume_uuid(&self, volume_index: usize) -> Option<Uuid> {
        self.get_volume(volume_index).map(|volume| volume.uuid)
    }

    pub(crate) fn choose_temporary_volume(&mut self) -> usize {
        self.environment.settings.volume_count
            + self.environment.random.random_range(0..TEMPORARY_VOLUME_COUNT)
    }

    pub(crate) fn choose_volume(&mut self) -> usize {
        self.environment
            .random
            .random_range(0..self.environment.settings.volume_count + TEMPORARY_VOLUME_COUNT)
    }

    pub(crate) fn submit_create(&mut self, volume_index: usize, hosts: Vec<usize>) {
        let shape = VolumeShape {
            replica_count: 3,
            min_copies: None,
            logical_block_size: 4096,
            hosts,
            replica_nodes: Vec::new(),
        };
        if self.get_volume(volume_index).is_none() {
            let request = api::ApplyRequest {
                volumes: vec![shape.build_spec(volume_index, &self.environment.settings)],
                dry_run: false,
            };
            self.submit_command(Command::Apply(request));
            self.environment.monitor.coverage.created_volume_count +=
                u64::from(self.get_volume(volume_index).is_some());
        }
    }

    pub fn submit_delete(&mut self, volume_index: usize) {
        let Some(volume) = self.find_volume_uuid(volume_index) else { return };
        let monitor = &mut self.environment.monitor;
        monitor.revoked_attachments.extend(self.hosts.keys().map(|&host_index| (host_index, volume)));
        monitor.coverage.deleted_volume_count += 1;
        self.submit_command(Command::DeleteVolume { volume: get_volume_name(volume_index), force: true });
    }

    pub(crate) fn submit_attach(&mut self, volume_index: usize, host_index: usize) -> Option<CommandId> {
        let volume = self.find_volume_uuid(volume_index)?;
        if !self.hosts.get_mut(&host_index)?.try_end_displacement(volume) {
            return None;
        }
        self.forced_detaches.retain(|detach| (detach.host_index, detach.volume) != (host_index, volume));
        let request = api::AttachRequest { host_nqn: get_host_nqn(host_index) };
        self.submit_command(Command::Attach { volume: get_volume_name(volume_index), request })
    }

    pub(crate) fn submit_detach(
        &mut self,
        volume_index: usize,
        host_index: usize,
        force: bool,
    ) -> Option<CommandId> {
        let api::Volume { uuid: volume, shared, .. } = self.get_volume(volume_index)?;
        self.environment.monitor.revoked_attachments.insert((host_index, volume));
        let request = api::DetachRequest { host_nqn: get_host_nqn(host_index), force };
        let command =
            self.submit_command(Command::Detach { volume: get_volume_name(volume_index), request })?;
        // Every detach from a volume that is not shared fences the host.
        self.forced_detaches.extend((force || !shared).then_some(ForcedDetach {
            command,
            host_index,
            volume_index,
            volume,
        }));
        Some(command)
    }

    /// Detaches the first volume from `host_index` by force, and waits until the command returns.
    pub fn force_detach(&mut self, host_index: usize) -> Result<(), Failure> {
        let count_before = self.environment.monitor.coverage.forced_detach_count;
        self.run_command(|world| world.submit_detach(0, host_index, true))?;
        self.run_until(SETTLE_TIMEOUT, |world| {
            (world.environment.monitor.coverage.forced_detach_count == count_before)
                .then(|| format!("the forced detach of host {host_index} does not return"))
        })
    }

    pub(crate) fn observe_forced_detaches(&mut self) {
        let has_returned = |detach: &ForcedDetach| {
            matches!(self.environment.command_results.get(&detach.command), Some(Ok(_)))
                && self.get_volume(detach.volume_index).is_none_or(|volume| volume.ready)
                && self.get_reconciler().is_some()
        };
        let Some(index) = self.forced_detaches.iter().position(has_returned) else { return };
        let ForcedDetach { host_index, volume_index, volume, .. } = self.forced_detaches.remove(index);
        if self.find_volume_uuid(volume_index) == Some(volume) {
            tracing::info!(time = ?self.environment.now, host_index, volume_index, "a forced detach returned");
            self.environment.monitor.coverage.forced_detach_count += 1;
            self.hosts
                .get_mut(&host_index)
                .expect("the host exists")
                .displace_from_volume(&mut self.environment.monitor, volume);
        }
    }

    /// Attaches each volume without an attachment to host 0, so that its data is read back.
    pub(crate) fn attach_detached_volumes(&mut self) -> Result<(), Failure> {
        for index in 0..self.environment.settings.volume_count + TEMPORARY_VOLUME_COUNT {
            if self.get_volume(index).is_some_and(|volume| volume.attachments.is_empty()) {
                self.run_command(|world| world.submit_attach(index, 0))?;
            }
        }
        Ok(())
    }

    /// Returns each namespace identifier of the host with its volume.
    pub(crate) fn list_namespaces(&self, host_index: usize) -> BTreeSet<(u32, Uuid)> {
        let host_nqn = get_host_nqn(host_index);
        let find_namespace = |volume: api::Volume| {
            let attachment = volume.attachments.iter().find(|attachment| attachment.host_nqn == host_nqn)?;
            Some((attachment.nsid, volume.uuid))
        };
        self.list_volumes().into_iter().filter_map(find_namespace).collect()
    }
}
