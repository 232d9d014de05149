//! The loss of a disk or of its files, and the operator's commands that follow.

use rand::Rng;
use rand::seq::IndexedRandom;
use voldrain_api as api;
use voldrain_reconciler::Command;
use voldrain_storage::{FileSystem, OpenOptions};

use crate::World;

impl World {
    /// Kills a node, and deletes, truncates or flips a bit in one file of its store.
    pub(crate) fn damage_random_file(&mut self, index: usize) {
        self.kill_node(index);
        let Some(disk) = self.offline_disks.get_mut(&index) else { return };
        let (file_system, random) = (&disk.file_system, &mut self.environment.random);
        let names = file_system.list_files().expect("the disk is in memory");
        let Some(name) = names.choose(random) else { return };
        tracing::info!(time = ?self.environment.now, index, name, "damaging a file");
        disk.is_damaged = true;
        self.environment.monitor.coverage.damaged_file_count += 1;
        if random.random_bool(0.5) {
            file_system.corrupt_random_bit(name);
            return;
        }
        let should_truncate = random.random_bool(0.5);
        // On a full disk the truncation is a deletion.
        _ = file_system.remove_file(name).and_then(|()| match should_truncate {
            true => {
                file_system.open_file(name, OpenOptions { should_create: true, is_direct: false }).map(drop)
            }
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
        let request = api::RecoverRequest { from_node, accept_data_loss: true };
        self.submit_command(Command::Recover { volume: volume.name.clone(), request });
    }
}
