//! Starts nodes on empty, cloned and superseded disks that no operator accepts, among other faults.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use voldrain_api::{self as api, RefusalReason};
use voldrain_reconciler::{Command, RecordKey};
use voldrain_storage::ReplicaStore;
use voldrain_types::DiskGeneration;

use crate::node::NodeDisk;
use crate::operator::SETTLE_TIMEOUT;
use crate::process::get_node_name;
use crate::{Failure, World};

const FAULTS_PER_MOUNT: usize = 6;

impl World {
    /// Cuts the node's power, gives it `disk` and starts it. Returns the disk that it had.
    pub(super) fn swap_disk(&mut self, index: usize, disk: NodeDisk) -> NodeDisk {
        self.cut_power(index);
        let previous = self.offline_disks.insert(index, disk).expect("a stopped node has a disk");
        self.start_node(index);
        previous
    }

    /// Replaces the node's disk as the documentation says, and returns the superseded one.
    fn replace_disk(&mut self, index: usize) -> Result<NodeDisk, Failure> {
        let disk = self.create_disk(index);
        let superseded = self.swap_disk(index, disk);
        self.wait_for_refusal(index, RefusalReason::Empty)?;
        let command =
            Command::ReplaceNode { node: get_node_name(index), request: api::ReplaceNodeRequest::default() };
        self.run_command(|world| world.submit_command(command.clone()))?;
        self.wait_for_admission(index, None)?;
        Ok(superseded)
    }

    fn wait_for_refusal(&mut self, index: usize, reason: RefusalReason) -> Result<(), Failure> {
        self.wait_for_reconciler(|reconciler| {
            let node = reconciler.get_node(&get_node_name(index)).expect("the node is registered");
            let is_refused = node.refused_disks.iter().any(|refused| refused.reason == reason);
            (!is_refused).then(|| format!("no {reason} disk is reported for {node:?}"))
        })
    }

    /// Waits until the running process has saved a generation above `generation`.
    fn wait_for_admission(
        &mut self,
        index: usize,
        generation: Option<DiskGeneration>,
    ) -> Result<(), Failure> {
        self.run_until(SETTLE_TIMEOUT, |world| {
            let is_admitted = world.get_disk(index).identity.get_generation() > generation;
            (!is_admitted).then(|| format!("the disk of node {index} is not admitted"))
        })
    }

    /// Returns a copy of the node's disk from before its latest start. Both have crashed around a start.
    fn create_outdated_clone(&mut self, index: usize) -> Result<NodeDisk, Failure> {
        let restart_briefly = |world: &mut Self| {
            world.cut_power(index);
            world.start_node(index);
            let delay = world.environment.choose_delay(Duration::from_secs(3));
            world.run_for(delay)
        };
        restart_briefly(self)?;
        let clone = self.get_disk(index).clone_after_power_loss();
        restart_briefly(self)?;
        self.cut_power(index);
        self.start_node(index);
        self.wait_for_admission(index, self.get_disk(index).identity.get_generation())?;
        Ok(clone)
    }

    /// Runs the node on `disk` during `scenario`, which must not get it admitted, and then on its own again.
    fn run_on_wrong_disk(
        &mut self,
        index: usize,
        disk: NodeDisk,
        scenario: impl FnOnce(&mut Self) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let identity = disk.identity.clone();
        let own_disk = self.swap_disk(index, disk);
        scenario(self)?;
        if self.get_disk(index).identity.origin != identity.origin {
            return Err(self.build_failure(true, format!("node {index} was admitted with {identity:?}")));
        }
        self.swap_disk(index, own_disk);
        Ok(())
    }

    /// Starts a random node of a healthy cluster on a disk of the kind `reason`, and injects faults.
    pub fn inject_wrong_disk(&mut self, reason: RefusalReason) -> Result<(), Failure> {
        let node_count = self.environment.settings.node_count;
        let index = self.environment.random.random_range(0..node_count);
        let disk = match reason {
            RefusalReason::Empty => self.create_disk(index),
            RefusalReason::Cloned => self.create_outdated_clone(index)?,
            RefusalReason::Superseded => self.replace_disk(index)?,
            RefusalReason::Foreign => self.get_disk((index + 1) % node_count).clone_after_power_loss(),
        };
        self.wait_for_healthy_volumes()?;
        self.run_on_wrong_disk(index, disk, |world| {
            world.wait_for_refusal(index, reason)?;
            world.inject_faults(FAULTS_PER_MOUNT, (index + 1) % node_count)?;
            world.stop_faults();
            world.wait_for_refusal(index, reason)
        })
    }

    /// Waits until every node is online, every deletion order has ended, and each replica on a disk is
    /// either a member or listed as an orphan.
    pub fn check_disks(&mut self) -> Result<(), Failure> {
        self.run_until(SETTLE_TIMEOUT, |world| {
            // A failed store logs no deletion. Its documented remedy is a restart.
            let failed = world.nodes.iter().filter(|(_, node)| node.has_failed_store());
            for index in Vec::from_iter(failed.map(|(index, _)| *index)) {
                world.kill_node(index);
                world.start_node(index);
            }
            let Some(reconciler) = world.get_reconciler() else {
                return Some("there is no leader".to_owned());
            };
            let orphans = reconciler.iter_orphans(&api::OrphanQuery::default()).expect("the query is valid");
            let orphans = BTreeMap::from_iter(orphans.map(|orphan| (orphan.replica_id, orphan.node)));
            for (index, node) in &world.nodes {
                let name = get_node_name(*index);
                let Some(view) = reconciler.get_node(&name).ok().filter(|view| view.online) else {
                    return Some(format!("{name} is not online"));
                };
                let replicas = Vec::from_iter(
                    node.shards.iter().flat_map(|shard| shard.core.replicator.get_store().list_replicas()),
                );
                let others = replicas.iter().filter(|replica| orphans.get(&replica.0) != Some(&name));
                if others.count() as u64 != view.replica_count {
                    return Some(format!("{name} has {replicas:?}, and is listed as {view:?}"));
                }
            }
            let mut keys = world.environment.store.records.keys();
            keys.find(|key| matches!(key, RecordKey::Deletion(_))).map(|key| format!("{key} does not end"))
        })
    }
}
