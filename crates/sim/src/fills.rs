//! Clones and reverts volumes, and compares the result with the log that made the source snapshot.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use uuid::Uuid;
use voldrain_api::{self as api, VolumeSource};
use voldrain_history::Operation;
use voldrain_reconciler::{Command, CommandId};
use voldrain_storage::{ReplicaStore, ScanMode};
use voldrain_types::{BLOCK_SIZE, FillSource, Role, VolumeRecord};

use crate::operator::get_volume_name;
use crate::process::get_node_name;
use crate::snapshots::read_blocks;
use crate::{Coverage, Failure, Settings, VolumeShape, World};

const ROUND_COUNT: usize = 2;
const FAULTS_PER_ROUND: usize = 12;

pub(crate) fn find_fill_snapshot(record: &VolumeRecord) -> Option<(u64, Uuid)> {
    let fill = record.fill.as_ref()?;
    match &fill.source {
        FillSource::Revert { snapshot } => Some((fill.id, *snapshot)),
        FillSource::Clone(source) => Some((fill.id, source.snapshot)),
        FillSource::External(_) | FillSource::Cancelled => None,
    }
}

/// Injects random faults while a loaded volume is cloned, and then while it is reverted.
pub fn run_fill_faults(settings: Settings) -> Result<Coverage, Failure> {
    // The interval turns the log history on. No random change of a snapshot is ever due.
    let mut world =
        World::new(Settings { volume_count: 1, snapshot_interval: Some(Duration::ZERO), ..settings });
    world.next_snapshot_change = Duration::MAX;
    // A salvage may give up a snapshot.
    world.allows_recovery = false;
    let shape = VolumeShape {
        replica_count: 3,
        min_copies: None,
        logical_block_size: 4096,
        hosts: vec![0],
        replica_nodes: Vec::new(),
    };
    world.create_volumes(&[shape])?;
    let unreliable_node = world.environment.random.random_range(0..settings.node_count);
    for round in 0..ROUND_COUNT {
        let name = format!("round-{round}");
        world.set_loading(true);
        world.run_for(Duration::from_secs(2))?;
        world.create_snapshot(&name)?;
        world.run_for(Duration::from_secs(2))?;
        world.delay_disks();
        let reference = format!("{}@{name}", get_volume_name(0));
        world.create_clone(&format!("snapshot-clone-{round}"), VolumeSource::Snapshot(reference), &[])?;
        world.create_clone(&format!("live-clone-{round}"), VolumeSource::Volume(get_volume_name(0)), &[])?;
        world.inject_fill_faults(unreliable_node)?;

        world.set_loading(false);
        world.wait_for_idle_hosts()?;
        world.delay_disks();
        let snapshot = format!("round-{}", world.environment.random.random_range(0..=round));
        world.start_revert(&snapshot)?;
        world.inject_fill_faults(unreliable_node)?;
        world.overwrite_reverted_volume()?;
    }
    world.check_recovery()?;
    Ok(world.get_coverage())
}

impl World {
    /// Makes a fill last long enough for a fault to meet it.
    fn delay_disks(&mut self) {
        let delay = Duration::from_millis(self.environment.random.random_range(20..150));
        (0..self.environment.settings.node_count)
            .for_each(|node| self.set_disk_delay(node, delay / 4..delay));
    }

    /// Few random faults change the target of a volume before its fill ends, so half of the fills get a switchover.
    fn move_filling_targets(&mut self) -> Result<(), Failure> {
        let delay = Duration::from_millis(self.environment.random.random_range(0..1000));
        self.run_for(delay)?;
        for volume in self.list_volumes().into_iter().filter(|volume| volume.fill.is_some()) {
            let random = &mut self.environment.random;
            let replica =
                volume.replicas.iter().filter(|replica| replica.node != volume.target_node).choose(random);
            if let Some(replica) = replica.filter(|_| random.random_bool(0.5)) {
                let request = api::MoveRequest { to: replica.node.clone() };
                self.submit_command(Command::Move { volume: volume.name, request });
            }
        }
        Ok(())
    }

    fn inject_fill_faults(&mut self, unreliable_node: usize) -> Result<(), Failure> {
        self.move_filling_targets()?;
        self.inject_faults(FAULTS_PER_ROUND, unreliable_node)?;
        self.stop_faults();
        self.uncordon(&Vec::from_iter(0..self.environment.settings.node_count))?;
        self.check_fills()
    }

    /// Returns once the clone's record is committed. Empty `replica_nodes` let the controller choose.
    pub fn create_clone(
        &mut self,
        name: &str,
        source: VolumeSource,
        replica_nodes: &[usize],
    ) -> Result<(), Failure> {
        let spec = api::VolumeSpec {
            name: name.to_owned(),
            source: Some(source),
            replica_nodes: replica_nodes.iter().copied().map(get_node_name).collect(),
            target_node: replica_nodes.first().copied().map(get_node_name),
            demotion: Some(self.environment.settings.allows_demotion),
            ..Default::default()
        };
        let request = api::ApplyRequest { volumes: vec![spec], dry_run: false };
        self.run_command(|world| world.submit_command(Command::Apply(request.clone()))).map(drop)
    }

    fn submit_revert(&mut self, snapshot: &str) -> Option<CommandId> {
        for host in Vec::from_iter(self.hosts.keys().copied()) {
            self.submit_detach(0, host, false);
        }
        let request = api::RevertRequest { snapshot: Some(snapshot.to_owned()), cancel: false };
        self.submit_command(Command::Revert { volume: get_volume_name(0), request })
    }

    /// Detaches the first volume, and returns once its revert is committed.
    pub fn start_revert(&mut self, snapshot: &str) -> Result<(), Failure> {
        self.run_command(|world| world.submit_revert(snapshot)).map(drop)
    }

    /// Attaches the first volume to host 0 and writes every block, because the hosts' history knows no revert.
    pub fn overwrite_reverted_volume(&mut self) -> Result<(), Failure> {
        self.run_command(|world| {
            world.submit_detach(0, 1, false);
            world.submit_attach(0, 0)
        })?;
        self.wait_for_volume(|volume| volume.ready)?;
        let volume = self.get_volume(0).expect("the wait has found it");
        let namespace = (volume.attachments[0].nsid, volume.uuid);
        self.run_until(crate::operator::SETTLE_TIMEOUT, |world| {
            let is_found = world.hosts[&0].volumes.values().any(|info| (info.nsid, info.uuid) == namespace);
            (!is_found).then(|| "host 0 does not find the volume".to_owned())
        })?;
        self.environment
            .monitor
            .fills
            .retain(|id, _| self.environment.monitor.records[id].uuid != volume.uuid);
        let host = self.hosts.get_mut(&0).expect("the host exists");
        host.volumes.retain(|_, info| info.uuid != volume.uuid || info.nsid == namespace.0);
        self.environment.monitor.revoked_attachments.remove(&(0, volume.uuid));
        (0..volume.size_bytes / BLOCK_SIZE as u64)
            .for_each(|block| self.submit_request(0, 0, Operation::Write, block));
        self.wait_for_idle_hosts()
    }

    /// Waits until every fill has ended and its temporary snapshot is gone. Then requires the contents of the source
    /// snapshot on each in-sync replica.
    pub fn check_fills(&mut self) -> Result<(), Failure> {
        self.wait_for_healthy_volumes()?;
        self.run_until(crate::operator::SETTLE_TIMEOUT, |world| {
            let mut records = world.environment.monitor.records.values();
            let record = records
                .find(|record| record.fill.is_some() || !record.snapshot_use.pinned_snapshots.is_empty());
            record.map(|record| format!("a fill does not end: {record:?}"))
        })?;
        self.run_for(Duration::from_secs(3))?;
        let mut stores = self.open_store_copies();
        let monitor = &mut self.environment.monitor;
        let mut errors = Vec::new();
        for record in monitor.records.values() {
            for member in record.members.iter().filter(|member| member.role == Role::InSync) {
                for store in &mut stores {
                    let Some(state) = store.get_state(member.replica).filter(|state| state.is_complete())
                    else {
                        continue;
                    };
                    if state.list_tail_snapshots().iter().any(|snapshot| !snapshot.kind.is_listed()) {
                        errors.push(format!("{} keeps the snapshot of a finished clone", record.name));
                    }
                    let fill =
                        monitor.fills.get(&record.id).filter(|(id, _)| state.fill_progress.has_finished(*id));
                    let Some((_, snapshot)) = fill else { continue };
                    let blocks =
                        read_blocks(store, record, member.replica, ScanMode::Contents).unwrap_or_default();
                    monitor.coverage.compared_fill_block_count += blocks.len() as u64;
                    match monitor.log_history.list_wrong_blocks(*snapshot, &blocks) {
                        Some(wrong_blocks) if wrong_blocks.is_empty() => {}
                        result => errors
                            .push(format!("the fill of {} has the wrong blocks {result:?}", record.name)),
                    }
                }
            }
        }
        errors.pop().map_or(Ok(()), |message| Err(self.build_failure(true, message)))
    }
}
