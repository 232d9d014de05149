//! Backs up the control store, restores it, and recovers from the rollback as an operator would.
//!
//! The monitor keeps the records of the lost transactions, so it sees an epoch that is handed out twice.

use std::time::Duration;

use rand::Rng;
use voldrain_api as api;
use voldrain_reconciler::{ClusterRecord, Command, RECENT_CONTACT_DURATION, Record, RecordKey};
use voldrain_types::StoreRevision;

use crate::{Failure, Machine, World};

impl World {
    pub fn back_up_store(&mut self) {
        self.store_backup = Some(self.environment.store.records.clone());
    }

    fn decode_backup(&self) -> Vec<Record> {
        let encoded_records = self.store_backup.iter().flat_map(|backup| backup.values());
        encoded_records.map(|bytes| Record::decode(bytes).expect("a stored record decodes")).collect()
    }

    /// Returns the running nodes that have seen a later revision than the backup's, each with whether
    /// the backup requires one of its replicas.
    fn list_nodes_ahead_of_backup(&self, records: &[Record], revision: StoreRevision) -> Vec<(usize, bool)> {
        let has_required_member = |node| {
            records.iter().any(|record| {
                matches!(record, Record::Volume(volume) if volume.record.iter_required_members().any(|member| member.node == node))
            })
        };
        let nodes_ahead = self.nodes.iter().filter(|(_, node)| node.disk.seen_revision > revision);
        nodes_ahead
            .map(|(index, node)| {
                (*index, node.disk.inventory.as_ref().is_some_and(|saved| has_required_member(saved.node)))
            })
            .collect()
    }

    /// Does to the backup what `voldrain controller mark-restored` does to a restored store.
    pub fn mark_backup_restored(&mut self) {
        let backup = self.store_backup.as_mut().expect("the store was backed up");
        if let Some(bytes) = backup.get_mut(&RecordKey::Cluster)
            && let Ok(Record::Cluster(mut cluster)) = Record::decode(bytes)
        {
            cluster.mark_restored();
            *bytes = Record::Cluster(cluster).encode();
        }
    }

    /// Replaces the store by the backup while the controllers are down for `downtime`.
    pub fn replace_store(&mut self, downtime: Duration) -> Result<(), Failure> {
        tracing::info!(time = ?self.environment.now, "the store is restored");
        let controller_count = self.environment.settings.controller_count;
        (0..controller_count).for_each(|index| self.kill_controller(index));
        self.run_for(downtime)?;
        self.environment.store.records = self.store_backup.take().expect("the store was backed up");
        self.environment.monitor.coverage.store_rollback_count += 1;
        // Labels return to their state in the backup.
        self.label_commands.clear();
        self.heal_network();
        (0..controller_count).for_each(|index| self.start_controller(index));
        Ok(())
    }

    /// Deletes the inventory that a node which is not running has saved.
    pub fn erase_inventory(&mut self, index: usize) {
        self.offline_disks.get_mut(&index).expect("the node is not running").inventory = None;
    }

    fn pause_only(&mut self, is_paused: impl Fn(usize) -> bool) {
        for machine in self.list_machines() {
            self.set_paused(machine, matches!(machine, Machine::Node(index) if is_paused(index)));
        }
    }

    /// Restarts the controllers on the backup, and waits until the leader detects the rollback. Does
    /// nothing and returns false if no running node has seen a later revision than the backup's.
    ///
    /// Where the attestation covers the case, the leader first hears only from the other nodes.
    /// Otherwise it first hears only from these.
    pub fn restore_store(&mut self) -> Result<bool, Failure> {
        let records = self.decode_backup();
        let Some(&Record::Cluster(ClusterRecord { revision, .. })) = records.first() else {
            return Ok(false);
        };
        let nodes_ahead = self.list_nodes_ahead_of_backup(&records, revision);
        if nodes_ahead.is_empty() {
            return Ok(false);
        }
        let is_ahead = |index| nodes_ahead.iter().any(|(other, _)| *other == index);
        if nodes_ahead.len() >= 2 && nodes_ahead.iter().any(|(_, is_required)| *is_required) {
            let has_other_nodes = nodes_ahead.len() < self.environment.settings.node_count;
            let downtime = if has_other_nodes {
                RECENT_CONTACT_DURATION + Duration::from_secs(1)
            } else {
                Duration::ZERO
            };
            let outdated = self.offline_disks.iter().filter(|(_, disk)| disk.seen_revision <= revision);
            let outdated_nodes = Vec::from_iter(outdated.map(|(index, _)| *index));
            self.replace_store(downtime)?;
            self.pause_only(is_ahead);
            if has_other_nodes {
                outdated_nodes.into_iter().for_each(|index| self.start_node(index));
                self.run_for(Duration::from_secs(8))?;
            }
        } else {
            self.replace_store(Duration::ZERO)?;
            self.pause_only(|index| !is_ahead(index));
            self.wait_for_rollback_detection()?;
        }
        self.pause_only(|_| false);
        self.wait_for_rollback_detection().map(|()| true)
    }

    /// Restarts the controllers on the marked backup, and recovers while only random nodes run.
    pub fn recover_marked_store(&mut self) -> Result<(), Failure> {
        self.mark_backup_restored();
        self.replace_store(Duration::ZERO)?;
        let paused_mask: u64 = self.environment.random.random();
        self.pause_only(|index| paused_mask >> index & 1 == 1);
        self.wait_for_rollback_detection()?;
        self.recover_store()?;
        self.run_for(Duration::from_secs(8))?;
        self.pause_only(|_| false);
        Ok(())
    }

    pub fn wait_for_rollback_detection(&mut self) -> Result<(), Failure> {
        self.wait_for_reconciler(|reconciler| {
            reconciler
                .get_summary()
                .store_rollback
                .is_none()
                .then(|| "the rollback is not detected".to_owned())
        })
    }

    pub fn recover_store(&mut self) -> Result<(), Failure> {
        let request = api::RecoverStoreRequest { accept_rollback: true, assume_current: false };
        self.run_command(|world| world.submit_command(Command::RecoverStore(request.clone()))).map(drop)
    }
}
