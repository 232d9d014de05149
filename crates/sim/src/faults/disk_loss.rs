//! The loss of a disk or of its files, and the operator's commands that follow.

use rand::Rng;
use rand::seq::IndexedRandom;
use voldrain_api as api;
use voldrain_disk_io::{AccessKind, Fault, OpenMode};
use voldrain_reconciler::Command;

use crate::process::get_node_name;
use crate::{Failure, World};

impl World {
    /// Cuts the power of a node for good.
    pub fn lose_disk(&mut self, index: usize) {
        self.cut_power(index);
        self.offline_disks.remove(&index);
    }

    pub(crate) fn is_disk_lost(&self, index: usize) -> bool {
        !self.nodes.contains_key(&index) && !self.offline_disks.contains_key(&index)
    }

    /// Starts a node whose disk is lost with an empty one, which no operator has accepted yet.
    pub fn start_with_empty_disk(&mut self, index: usize) {
        let disk = self.create_disk(index);
        self.offline_disks.insert(index, disk);
        self.start_node(index);
    }

    /// Runs `voldrain replace node` until it succeeds. It accepts no loss of data.
    pub fn declare_disk_lost(&mut self, index: usize) -> Result<(), Failure> {
        self.replace_offline_node(index, false)
    }

    /// Runs `voldrain replace node --accept-data-loss` until it succeeds.
    pub fn abandon_disk(&mut self, index: usize) -> Result<(), Failure> {
        self.replace_offline_node(index, true)
    }

    fn replace_offline_node(&mut self, index: usize, accept_data_loss: bool) -> Result<(), Failure> {
        let name = get_node_name(index);
        self.wait_for_reconciler(|reconciler| {
            reconciler.get_node(&name).is_ok_and(|node| node.online).then(|| format!("{name} is online"))
        })?;
        let request = api::ReplaceNodeRequest { accept_data_loss, powered_off: self.is_powered_off(&name) };
        self.run_command(|world| world.submit_command(Command::ReplaceNode { node: name.clone(), request }))
            .map(drop)
    }

    /// Requires each volume that waits to advise the declaration of node `index` before `recover volume`.
    pub(crate) fn check_waiting_volumes(&mut self, index: usize) -> Result<(), Failure> {
        let remedy = format!("`voldrain replace node {}`", get_node_name(index));
        self.run_until(crate::operator::SETTLE_TIMEOUT, |world| {
            let has_wrong_remedy = |volume: &api::Volume| {
                let message = volume.message.as_deref().unwrap_or_default();
                let lossless_part = message.split("recover volume").next().unwrap_or_default();
                volume.health == api::VolumeHealth::Unavailable && !lossless_part.contains(&remedy)
            };
            let volume = world.list_volumes().into_iter().find(has_wrong_remedy)?;
            Some(format!(
                "{} neither serves nor names {remedy}: {:?} {:?}",
                volume.name, volume.replicas, volume.message
            ))
        })?;
        let waiting =
            self.list_volumes().into_iter().filter(|volume| volume.health == api::VolumeHealth::Unavailable);
        self.environment.monitor.coverage.awaited_declaration_count += waiting.count() as u64;
        Ok(())
    }

    /// Every read of the log fails until the faults stop.
    pub fn restart_with_unreadable_log(&mut self, index: usize) {
        self.damage_disk(index, |disk| {
            disk.set_fault_rule(|access| {
                (access.kind == AccessKind::Read && access.path.starts_with("journal")).then_some(Fault::Fail)
            })
        });
        self.kill_node(index);
        self.start_node(index);
    }

    pub fn has_failed_store(&self, index: usize) -> bool {
        self.nodes[&index].has_failed_store()
    }

    /// Kills a node, and deletes, truncates or flips a bit in one file of its store.
    pub(crate) fn damage_random_file(&mut self, index: usize) {
        self.kill_node(index);
        let Some(disk) = self.offline_disks.get_mut(&index) else { return };
        let (directory, random) = (disk.device.open_root(), &mut self.environment.random);
        let names = directory.list_files().expect("the disk is in memory");
        let Some(name) = names.choose(random) else { return };
        tracing::info!(time = ?self.environment.now, index, name, "damaging a file");
        disk.is_damaged = true;
        self.environment.monitor.coverage.damaged_file_count += 1;
        if random.random_bool(0.5) {
            disk.device.corrupt_random_bit(name);
            return;
        }
        let should_truncate = random.random_bool(0.5);
        // On a full disk the truncation is a deletion.
        _ = directory.remove_file(name).and_then(|()| match should_truncate {
            true => directory.open_file(name, OpenMode::CreateIfMissing).map(drop),
            false => Ok(()),
        });
    }

    /// Runs `recover volume` on a random unavailable volume whose replicas are all reachable, which must
    /// lose nothing whichever replica it names.
    pub(crate) fn submit_lossless_recovery(&mut self) {
        let Some(reconciler) = self.get_reconciler() else { return };
        let is_online =
            |replica: &api::Replica| reconciler.get_node(&replica.node).is_ok_and(|node| node.online);
        let mut volumes = self.list_volumes();
        volumes.retain(|volume| {
            volume.health == api::VolumeHealth::Unavailable && volume.replicas.iter().all(is_online)
        });
        let random = &mut self.environment.random;
        let Some(volume) = volumes.choose(random) else { return };
        let from_node = volume.replicas.choose(random).expect("a volume has a replica").node.clone();
        let request = api::RecoverRequest { from_node, accept_data_loss: true, ..Default::default() };
        self.submit_command(Command::Recover { volume: volume.name.clone(), request });
    }
}
