//! Backs up the control store and restores it, in each way that the controller can tell apart.
//!
//! The monitor keeps the records of the lost transactions, so it sees an epoch that is handed out twice.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use voldrain_api as api;
use voldrain_reconciler::{Command, Record, RecordKey};
use voldrain_types::StoreRevision;

use crate::operator::SETTLE_TIMEOUT;
use crate::process::get_node_name;
use crate::{Failure, Machine, World};

/// How a backup is put in place of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreKind {
    /// An etcd snapshot, copied files or voldrain's own backup. The controller daemon detects them all.
    Detected,
    /// Copied files beside a controller that cannot vouch for the store, and leaves the verdict to the nodes.
    Suspected,
    /// A snapshot of the machines that hold the store. Only nodes can reveal it.
    InPlace,
    /// There is no backup: the store is deleted, and rebuilt from the nodes.
    Rebuild,
}

/// A part of the protection against rollbacks that a test removes, to see the simulator fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RollbackSafeguard {
    /// Without it the controller takes every restored store for the current one.
    RestoreDetection,
    /// Without it a node acts on a record that it has not saved.
    DurableRecords,
    /// Without it a restored store adopts records that no leader has written.
    RecordTags,
}

impl World {
    pub fn back_up_store(&mut self) {
        self.store_backup = Some(self.environment.store.records.clone());
    }

    /// Lets the stopped node `index` claim that the latest revision has doubled the size of each volume which it has saved.
    pub fn forge_records(&mut self, index: usize) {
        let inventory = &mut self.offline_disks.get_mut(&index).expect("the node is stopped").inventory;
        let revision = StoreRevision(
            self.environment
                .monitor
                .records
                .values()
                .map(|record| record.revision.0)
                .max()
                .unwrap_or_default()
                + 1,
        );
        inventory.revision = revision;
        for bytes in inventory.records.values_mut() {
            if let Ok(Record::Volume(mut stored)) = Record::decode(bytes) {
                let record = Arc::make_mut(&mut stored.record);
                record.size_bytes *= 2;
                record.revision = revision;
                *bytes = Record::Volume(stored).encode().into();
            }
        }
    }

    /// Restarts the controllers on the backup, which can be restored again.
    pub fn restore_store(&mut self, kind: RestoreKind) {
        tracing::info!(time = ?self.environment.now, ?kind, "the store is restored");
        let settings = self.environment.settings;
        (0..settings.controller_count).for_each(|index| self.kill_controller(index));
        let mut records = match kind {
            RestoreKind::Rebuild => Default::default(),
            _ => self.store_backup.clone().expect("the store was backed up"),
        };
        if matches!(kind, RestoreKind::Detected | RestoreKind::Suspected)
            && settings.removed_rollback_safeguard != Some(RollbackSafeguard::RestoreDetection)
            && let Some(bytes) = records.get_mut(&RecordKey::Cluster)
            && let Ok(Record::Cluster(mut cluster)) = Record::decode(bytes)
        {
            match kind {
                RestoreKind::Suspected => cluster.history.mark_suspected(),
                _ => cluster.history.mark_restored(),
            }
            if settings.removed_rollback_safeguard == Some(RollbackSafeguard::RecordTags) {
                cluster.common_feature_level = voldrain_types::MIN_FEATURE_LEVEL;
            }
            *bytes = Record::Cluster(cluster).encode();
        }
        let monitor = &mut self.environment.monitor;
        // A volume that has acknowledged nothing may be lost with its record. Its adoption lists it again.
        monitor.records.retain(|id, record| {
            let must_survive = record.is_initialized() && !monitor.deleted_volumes.contains(id);
            must_survive || records.contains_key(&RecordKey::Volume(*id))
        });
        monitor.coverage.store_rollback_count += 1;
        if kind == RestoreKind::InPlace {
            let disks = self.nodes.values().map(|node| &node.disk).chain(self.offline_disks.values());
            let saved_records = disks.flat_map(|disk| disk.inventory.volumes.values().cloned());
            let restored_records = records.values().filter_map(|bytes| match Record::decode(bytes) {
                Ok(Record::Volume(volume)) => Some(volume.record),
                _ => None,
            });
            // The rollback undoes a deletion that no member has applied, unless another node has saved it.
            for record in restored_records.clone() {
                if saved_records.clone().filter(|saved| saved.id == record.id).count() >= record.members.len()
                {
                    monitor.records.entry(record.id).or_insert(record);
                }
            }
            // The nodes that know better may stay away only where a loss is allowed.
            let revealing_records = saved_records.filter(|_| !monitor.allows_data_loss);
            let surviving_records = Vec::from_iter(restored_records.chain(revealing_records));
            monitor.rewind_records(&surviving_records);
            self.allow_loss_by_store_rollback();
        }
        self.forget_unsaved_labels();
        self.environment.store.records = records;
        self.approve_forgotten_disks();
        // A backup may require a retired node until the nodes have reported.
        self.retirements.retired_nodes.clear();
        self.forced_detaches.clear();
        (0..settings.controller_count).for_each(|index| self.start_controller(index));
    }

    /// P5 covers a label command across the restore if two disks have saved it, because one may yet be lost.
    fn forget_unsaved_labels(&mut self) {
        let disks = self.nodes.values().map(|node| &node.disk).chain(self.offline_disks.values());
        let saved = disks.flat_map(|disk| disk.inventory.records.values()).map(|bytes| Record::decode(bytes));
        let saved_nodes = Vec::from_iter(saved.filter_map(|record| match record {
            Ok(Record::Node(node)) => Some(node),
            _ => None,
        }));
        let committed =
            self.environment.store.records.values().filter_map(|bytes| Record::decode(bytes).ok());
        let saved_names = Vec::from_iter(committed.filter_map(|record| {
            let Record::Node(node) = record else { return None };
            let copies = saved_nodes
                .iter()
                .filter(|saved| (saved.id, &saved.label_revisions) == (node.id, &node.label_revisions));
            (copies.count() >= 2).then_some(node.name)
        }));
        self.label_commands.retain(|index, _| saved_names.contains(&get_node_name(*index)));
    }

    /// A disk whose acceptance neither the backup nor another node has recorded is refused as foreign. The
    /// operator then repeats `voldrain replace node`, as the refusal advises.
    fn approve_forgotten_disks(&mut self) {
        let mut recorded_ids = self.list_recorded_disks();
        let running_disks = self.nodes.values_mut().map(|node| &mut node.disk);
        let disks = Vec::from_iter(running_disks.chain(self.offline_disks.values_mut()));
        for disk in &disks {
            let peers = disk.inventory.peers.values().filter(|peer| peer.name != disk.identity.node_name);
            recorded_ids.extend(peers.flat_map(|peer| &peer.disks.current).map(|disk| disk.id));
        }
        for disk in disks {
            disk.is_approved |= !recorded_ids.contains(&disk.identity.id);
        }
    }

    /// Deletes both copies of the inventory of a node that is not running.
    pub fn erase_inventory(&mut self, index: usize) {
        self.offline_disks.get_mut(&index).expect("the node is not running").inventory = Default::default();
    }

    /// Makes the node's saves of its inventory fail, or succeed again.
    pub fn set_inventory_unwritable(&mut self, index: usize, is_unwritable: bool) {
        let disk =
            self.nodes.get_mut(&index).map(|node| &mut node.disk).or(self.offline_disks.get_mut(&index));
        disk.into_iter().for_each(|disk| disk.is_inventory_unwritable = is_unwritable);
    }

    /// Adds `delay` to each save of a running node.
    pub fn set_save_delay(&mut self, index: usize, delay: Duration) {
        self.nodes.get_mut(&index).expect("the node is running").save_delay = delay;
    }

    /// Waits until the node has saved a record with `member_count` members.
    pub fn wait_for_saved_member_count(&mut self, index: usize, member_count: usize) -> Result<(), Failure> {
        self.run_until(SETTLE_TIMEOUT, |world| {
            let mut records = world.nodes[&index].disk.inventory.volumes.values();
            let is_saved = records.any(|record| record.members.len() == member_count);
            (!is_saved).then(|| format!("node {index} has saved no record with {member_count} members"))
        })
    }

    pub fn recover_store(&mut self, request: api::RecoverStoreRequest) -> Result<(), Failure> {
        self.run_command(|world| world.submit_command(Command::RecoverStore(request.clone()))).map(drop)
    }

    /// Loses the transactions of some faults, once or twice, and injects more faults during each recovery.
    pub(crate) fn inject_store_rollbacks(
        &mut self,
        fault_count: usize,
        unreliable_node: usize,
    ) -> Result<(), Failure> {
        // The first backup only keeps deletions out of the faults before the second.
        self.back_up_store();
        self.inject_faults(fault_count / 6, unreliable_node)?;
        self.back_up_store();
        self.inject_faults(fault_count * 2 / 3, unreliable_node)?;
        self.is_recovering_store = true;
        for _ in 0..*[1, 1, 2].choose(&mut self.environment.random).expect("not empty") {
            self.restore_beside_random_nodes()?;
            if self.environment.random.random_bool(0.3) {
                self.back_up_store();
            }
            self.inject_faults(fault_count / 3, unreliable_node)?;
        }
        Ok(())
    }

    fn restore_beside_random_nodes(&mut self) -> Result<(), Failure> {
        let random = &mut self.environment.random;
        let kind = if random.random_bool(0.75) { RestoreKind::Detected } else { RestoreKind::InPlace };
        let restart_probability = *[0.0, 0.5, 1.0].choose(random).expect("not empty");
        // The worst case: the nodes that know the most are the ones that stay away.
        let hides_latest = random.random_bool(0.5);
        let away_duration = Duration::from_millis(random.random_range(4000..12_000));
        let mut nodes = Vec::from_iter(0..self.environment.settings.node_count);
        nodes.shuffle(random);
        nodes.sort_by_key(|index| {
            let disk = self.nodes.get(index).map_or_else(|| &self.offline_disks[index], |node| &node.disk);
            let revisions = disk.inventory.volumes.values().map(|record| record.revision);
            revisions.max().filter(|_| hides_latest)
        });
        // An undetected rollback is safe only while the members that know better are not down.
        let present_count = match kind {
            RestoreKind::Detected | RestoreKind::Suspected | RestoreKind::Rebuild => {
                self.environment.random.random_range(1..=nodes.len())
            }
            RestoreKind::InPlace => nodes.len(),
        };
        self.heal_network();
        for (position, index) in nodes.iter().copied().enumerate() {
            if self.environment.random.random_bool(restart_probability) {
                self.cut_power(index);
            }
            if position < present_count {
                self.start_node(index);
            }
            self.set_paused(Machine::Node(index), position >= present_count);
        }
        if kind == RestoreKind::Detected && self.environment.settings.rebuilds_store {
            self.rebuild_store(&nodes[..present_count])?;
        } else if kind == RestoreKind::Detected && away_duration.as_millis().is_multiple_of(3) {
            self.restore_store(RestoreKind::Suspected);
        } else {
            self.restore_store(kind);
        }
        self.run_for(away_duration)
    }

    /// A backup from before a rebuild lacks the later history's key. The operator follows the warning about a lone node of
    /// that history.
    pub(crate) fn accept_records_of_rebuilt_store(&mut self) -> Result<(), Failure> {
        if !self.environment.settings.rebuilds_store {
            return Ok(());
        }
        self.run_until(SETTLE_TIMEOUT, |world| {
            let Some(reconciler) = world.get_reconciler() else {
                return Some("there is no leader".to_owned());
            };
            // A node that has just lost power is still online for the leader, and its new run may be refused.
            let offline_name = world.nodes.iter().find_map(|(index, node)| {
                let name = get_node_name(*index);
                let is_online = reconciler.get_node(&name).is_ok_and(|node| node.online);
                (!is_online || node.shards[0].core.nvme.is_none()).then_some(name)
            });
            if reconciler
                .get_summary()
                .warnings
                .iter()
                .any(|warning| warning.contains("no leader of this control store"))
            {
                let request = api::RecoverStoreRequest { accept_rollback: true, ..Default::default() };
                world.submit_command(Command::RecoverStore(request));
            }
            offline_name.map(|name| format!("{name} is not online"))
        })
    }

    /// Rebuilds the store beside `present_nodes`. The operator stops those that are not of this cluster until
    /// then, and restores a backup instead if none is.
    fn rebuild_store(&mut self, present_nodes: &[usize]) -> Result<(), Failure> {
        let Ok(Record::Cluster(cluster)) =
            Record::decode(&self.environment.store.records[&RecordKey::Cluster])
        else {
            unreachable!("the key has the cluster's record")
        };
        let (members, others): (Vec<usize>, Vec<usize>) = present_nodes.iter().partition(|index| {
            self.nodes.get(index).is_some_and(|node| node.disk.identity.get_cluster() == Some(cluster.id))
        });
        if members.is_empty() {
            self.restore_store(RestoreKind::Detected);
            return Ok(());
        }
        others.iter().for_each(|index| self.set_paused(Machine::Node(*index), true));
        self.restore_store(RestoreKind::Rebuild);
        self.run_for(Duration::from_secs(1))?;
        self.recover_store(api::RecoverStoreRequest { from_nodes: true, ..Default::default() })?;
        others.iter().for_each(|index| self.set_paused(Machine::Node(*index), false));
        Ok(())
    }
}
