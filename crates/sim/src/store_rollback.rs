//! Backs up the control store, restores it, and recovers from the rollback as an operator would.
//!
//! The monitor keeps the records of the lost transactions, so it sees an epoch that is handed out twice.

use voldrain_api as api;
use voldrain_reconciler::{Command, Record, RecordKey};
use voldrain_types::StoreRevision;

use crate::{Failure, Machine, World};

impl World {
    pub fn back_up_store(&mut self) {
        self.store_backup = Some(self.environment.store.records.clone());
    }

    fn get_backup_revision(&self) -> Option<StoreRevision> {
        match Record::decode(self.store_backup.as_ref()?.get(&RecordKey::Cluster)?) {
            Ok(Record::Cluster(cluster)) => Some(cluster.revision),
            _ => None,
        }
    }

    /// Restarts the controllers on the backup, and waits until the leader detects the rollback. Does
    /// nothing and returns false if no running node has seen a later revision than the backup's.
    ///
    /// A leader cannot detect a rollback from the other nodes, so they are paused until it has.
    pub fn restore_store(&mut self) -> Result<bool, Failure> {
        let Some(revision) = self.get_backup_revision() else { return Ok(false) };
        let outdated = self.nodes.iter().filter(|(_, node)| node.disk.seen_revision <= revision);
        let outdated_nodes = Vec::from_iter(outdated.map(|(index, _)| Machine::Node(*index)));
        if outdated_nodes.len() == self.nodes.len() {
            return Ok(false);
        }
        tracing::info!(time = ?self.environment.now, %revision, "the store is restored");
        let controller_count = self.environment.settings.controller_count;
        (0..controller_count).for_each(|index| self.kill_controller(index));
        self.environment.store.records = self.store_backup.take().expect("checked above");
        self.environment.monitor.coverage.store_rollback_count += 1;
        // Labels return to their state in the backup.
        self.label_commands.clear();
        self.heal_network();
        for machine in self.list_machines() {
            self.set_paused(machine, outdated_nodes.contains(&machine));
        }
        (0..controller_count).for_each(|index| self.start_controller(index));
        self.wait_for_core(|core| {
            core.get_summary().store_rollback.is_none().then(|| "the rollback is not detected".to_owned())
        })?;
        outdated_nodes.into_iter().for_each(|machine| self.set_paused(machine, false));
        Ok(true)
    }

    pub fn recover_store(&mut self) -> Result<(), Failure> {
        let request = api::RecoverStoreRequest { accept_rollback: true };
        self.run_command(|world| world.submit_command(Command::RecoverStore(request.clone()))).map(drop)
    }
}
