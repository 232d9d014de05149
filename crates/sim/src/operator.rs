//! An operator: commands to the leading controller, and what must be true of its answers (P5).

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use voldrain_api::{self as api, ApiError, NodeState};
use voldrain_reconciler::{Command, CommandId, Reconciler, Reply};

use crate::host::get_host_nqn;
use crate::process::get_node_name;
use crate::{Failure, Machine, World};

const LABEL: &str = "patch";
const VOLUME_BYTES: u64 = 128 << 10;
/// Long enough for every backoff and exclusion of a slow member to end.
pub(crate) const SETTLE_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub struct VolumeShape {
    pub replica_count: u8,
    pub min_copies: Option<u8>,
    pub logical_block_size: u32,
    pub hosts: Vec<usize>,
    /// The first is the target. Empty lets the controller choose.
    pub replica_nodes: Vec<usize>,
}

impl VolumeShape {
    pub(crate) fn build_spec(&self, index: usize, settings: &crate::Settings) -> api::VolumeSpec {
        api::VolumeSpec {
            owner: None,
            claim: None,
            schedules: Default::default(),
            update_scope: Default::default(),
            name: get_volume_name(index),
            size: api::Size(VOLUME_BYTES),
            replicas: Some(self.replica_count),
            replica_nodes: get_node_names(&self.replica_nodes),
            target_node: self.replica_nodes.first().copied().map(get_node_name),
            min_copies: self.min_copies,
            demotion: Some(settings.allows_demotion),
            source: None,
            snapshot_space: None,
            max_iops: None,
            max_bandwidth: None,
            logical_block_size: Some(self.logical_block_size),
            shared: Some(self.hosts.len() > 1),
            hosts: self.hosts.iter().copied().map(get_host_nqn).collect(),
        }
    }
}

pub(crate) fn get_volume_name(index: usize) -> String {
    format!("volume-{index}")
}

fn get_node_names(indexes: &[usize]) -> Vec<String> {
    indexes.iter().copied().map(get_node_name).collect()
}

impl World {
    fn find_leader(&self) -> Option<usize> {
        let is_available = |index: usize| !self.is_paused(Machine::Controller(index));
        let mut leaders =
            self.controllers.iter().filter(|(_, controller)| controller.is_leader(&self.environment.store));
        leaders.next().map(|(index, _)| *index).filter(|index| is_available(*index))
    }

    pub(crate) fn get_reconciler(&self) -> Option<&Reconciler> {
        self.controllers[&self.find_leader()?].reconciler.as_ref()
    }

    pub(crate) fn submit_command(&mut self, command: Command) -> Option<CommandId> {
        let index = self.find_leader()?;
        self.command_count += 1;
        let id = CommandId(self.command_count);
        tracing::info!(time = ?self.environment.now, ?command);
        self.allow_loss_by_command(id, &command);
        self.controllers.get_mut(&index)?.reconciler.as_mut()?.submit_command(
            self.environment.now,
            id,
            "operator",
            command,
        );
        self.wake_machine(Machine::Controller(index));
        Some(id)
    }

    /// Submits a command until one attempt succeeds.
    pub(crate) fn run_command(
        &mut self,
        mut submit: impl FnMut(&mut Self) -> Option<CommandId>,
    ) -> Result<Reply, Failure> {
        let mut attempt: Option<(CommandId, Duration)> = None;
        let mut last_result: Option<Result<Reply, ApiError>> = None;
        self.run_until(SETTLE_TIMEOUT, |world| {
            let now = world.get_time();
            if let Some(result) = attempt.and_then(|(id, _)| world.environment.command_results.get(&id)) {
                last_result = Some(result.clone());
            }
            if matches!(last_result, Some(Ok(_))) {
                return None;
            } else if attempt.is_none_or(|(_, submitted_at)| now > submitted_at + Duration::from_secs(3)) {
                attempt = submit(world).map(|id| (id, now));
            }
            Some(format!("a command does not succeed: {last_result:?}"))
        })?;
        Ok(last_result.and_then(Result::ok).expect("the wait ended with a success"))
    }

    /// Waits until the leader gives no reason to wait.
    pub(crate) fn wait_for_reconciler(
        &mut self,
        check: impl Fn(&Reconciler) -> Option<String>,
    ) -> Result<(), Failure> {
        self.run_until(SETTLE_TIMEOUT, |world| {
            world.get_reconciler().map_or(Some("there is no leader".to_owned()), &check)
        })
    }

    /// Creates `volume-0`, `volume-1` and so on, and waits until their hosts have found them.
    pub fn create_volumes(&mut self, shapes: &[VolumeShape]) -> Result<(), Failure> {
        self.wait_for_online_nodes()?;
        let request = api::ApplyRequest {
            volumes: shapes
                .iter()
                .enumerate()
                .map(|(index, shape)| shape.build_spec(index, &self.environment.settings))
                .collect(),
            dry_run: false,
        };
        self.run_command(|world| world.submit_command(Command::Apply(request.clone())))?;
        self.wait_for_healthy_volumes()?;
        let attachment_count: usize = shapes.iter().map(|shape| shape.hosts.len()).sum();
        self.run_until(SETTLE_TIMEOUT, |world| {
            let found_count: usize = world.hosts.values().map(|host| host.volumes.len()).sum();
            (found_count < attachment_count)
                .then(|| format!("hosts have found {found_count} of {attachment_count} volumes"))
        })
    }

    fn wait_for_online_nodes(&mut self) -> Result<(), Failure> {
        let names = get_node_names(&Vec::from_iter(self.nodes.keys().copied()));
        self.wait_for_reconciler(|reconciler| {
            let offline_name =
                names.iter().find(|name| !reconciler.get_node(name).is_ok_and(|node| node.online));
            offline_name.map(|name| format!("{name} is not online"))
        })
    }

    pub fn get_drain(&self, node: usize) -> Option<api::Drain> {
        self.get_reconciler()?.get_drain(&get_node_name(node)).ok()
    }

    pub fn check_ok_to_stop(&self, nodes: &[usize]) -> Option<api::OkToStop> {
        let nodes = nodes.iter().map(|node| get_node_name(*node)).collect();
        self.get_reconciler()?.check_ok_to_stop(&api::OkToStopRequest { nodes }).ok()
    }

    pub fn get_volume(&self, index: usize) -> Option<api::Volume> {
        self.get_reconciler()?.get_volume(&get_volume_name(index)).ok()
    }

    pub(crate) fn list_volumes(&self) -> Vec<api::Volume> {
        let query = api::VolumeQuery::default();
        let list = |reconciler: &Reconciler| {
            reconciler.iter_volumes(&query).expect("the default query is valid").collect()
        };
        self.get_reconciler().map(list).unwrap_or_default()
    }

    /// Waits until the leader's view of the first volume satisfies `is_expected`.
    pub fn wait_for_volume(&mut self, is_expected: impl Fn(&api::Volume) -> bool) -> Result<(), Failure> {
        self.run_until(SETTLE_TIMEOUT, |world| {
            let volume = world.get_volume(0);
            (!volume.as_ref().is_some_and(&is_expected)).then(|| format!("unexpected volume: {volume:?}"))
        })
    }

    /// Compares the replicas of every volume until no corrupt block is left to repair.
    pub fn check_identical_replicas(&mut self) -> Result<(), Failure> {
        let names: Vec<String> =
            self.environment.monitor.records.values().map(|record| record.name.clone()).collect();
        for volume in names {
            for remaining_attempts in (0..5).rev() {
                let reply = self
                    .run_command(|world| world.submit_command(Command::Verify { volume: volume.clone() }))?;
                match reply {
                    Reply::Verified(verification) if verification.identical => break,
                    Reply::Verified(verification)
                        if verification.mismatched_block_count == 0 && remaining_attempts > 0 =>
                    {
                        self.run_for(Duration::from_secs(2))?;
                    }
                    reply => return Err(self.build_failure(true, format!("replicas differ: {reply:?}"))),
                }
            }
        }
        Ok(())
    }

    pub fn submit_move(&mut self, volume_index: usize, node: usize) -> Option<CommandId> {
        let request = api::MoveRequest { to: get_node_name(node) };
        self.submit_command(Command::Move { volume: get_volume_name(volume_index), request })
    }

    pub(crate) fn submit_random_move(&mut self) {
        let random = &mut self.environment.random;
        let volume_index = random.random_range(0..self.environment.monitor.records.len());
        let replicas = self.get_volume(volume_index).map(|volume| volume.replicas).unwrap_or_default();
        let has_replica =
            |index: &usize| replicas.iter().any(|replica| replica.node == get_node_name(*index));
        if let Some(node) =
            (0..self.environment.settings.node_count).filter(has_replica).choose(&mut self.environment.random)
        {
            self.submit_move(volume_index, node);
        }
    }

    /// Moves the first volume, and waits until it serves on `node`.
    pub fn move_volume(&mut self, node: usize) -> Result<(), Failure> {
        self.run_command(|world| world.submit_move(0, node))?;
        self.wait_for_volume(|volume| volume.target_node == get_node_name(node) && volume.ready)
    }

    /// Requests `replica_count` replicas for the first volume, and waits until it has exactly that many.
    pub fn set_replica_count(&mut self, replica_count: u8) -> Result<(), Failure> {
        let request = api::SetVolumeRequest { replicas: Some(replica_count), ..Default::default() };
        let command = Command::SetVolume { volume: get_volume_name(0), request };
        self.run_command(|world| world.submit_command(command.clone()))?;
        self.wait_for_volume(|volume| volume.replicas.len() == usize::from(replica_count))
    }

    pub fn disallow_demotion(&mut self) -> Result<(), Failure> {
        let request = api::SetVolumeRequest { demotion: Some(false), ..Default::default() };
        let command = Command::SetVolume { volume: get_volume_name(0), request };
        self.run_command(|world| world.submit_command(command.clone()))?;
        Ok(())
    }

    /// Applies the operator's override: the first volume continues from its replica on `node`.
    pub fn recover_volume(&mut self, node: usize) -> Result<(), Failure> {
        self.run_recovery(node, false)
    }

    /// Runs `recover_volume`, with `--accept-unproven-replicas` if `accept_unproven_replicas`.
    pub fn run_recovery(&mut self, node: usize, accept_unproven_replicas: bool) -> Result<(), Failure> {
        self.run_command(|world| {
            let request = world.build_recover_request(get_node_name(node), true);
            let request = api::RecoverRequest { accept_unproven_replicas, ..request };
            world.submit_command(Command::Recover { volume: get_volume_name(0), request })
        })
        .map(drop)
    }

    /// Runs `recover_volume` with `powered_off_nodes` as `--powered-off`, whether or not they run.
    pub fn recover_with_statement(
        &mut self,
        node: usize,
        powered_off_nodes: &[usize],
    ) -> Result<(), Failure> {
        let request = api::RecoverRequest {
            powered_off_nodes: powered_off_nodes.iter().copied().map(get_node_name).collect(),
            ..self.build_recover_request(get_node_name(node), true)
        };
        let command = Command::Recover { volume: get_volume_name(0), request };
        self.run_command(|world| world.submit_command(command.clone())).map(drop)
    }

    /// Submits the command of `recover_volume` once, and returns its error.
    pub fn find_recovery_error(&mut self, node: usize) -> Result<Option<ApiError>, Failure> {
        let request = self.build_recover_request(get_node_name(node), true);
        let id = self.submit_command(Command::Recover { volume: get_volume_name(0), request });
        self.run_for(Duration::from_secs(1))?;
        Ok(id.and_then(|id| self.environment.command_results.get(&id)?.clone().err()))
    }

    /// The operator knows which nodes do not run, and calls no other one powered off.
    pub(crate) fn is_powered_off(&self, name: &str) -> bool {
        self.nodes.keys().all(|index| get_node_name(*index) != name)
    }

    pub(crate) fn build_recover_request(
        &mut self,
        from_node: String,
        accept_data_loss: bool,
    ) -> api::RecoverRequest {
        let mut powered_off_nodes =
            Vec::from_iter((0..self.environment.settings.node_count).map(get_node_name));
        powered_off_nodes.retain(|name| {
            self.is_powered_off(name)
                && self.get_reconciler().is_some_and(|reconciler| reconciler.get_node(name).is_ok())
        });
        api::RecoverRequest {
            from_node,
            accept_data_loss,
            powered_off_nodes,
            accept_unproven_replicas: false,
        }
    }

    /// Tells the controller that only one clone of host `index` can still run.
    pub fn delete_host_conflict(&mut self, index: usize) -> Result<(), Failure> {
        let command = Command::DeleteHostConflict { host_nqn: crate::host::get_host_nqn(index) };
        self.run_command(|world| world.submit_command(command.clone())).map(drop)
    }

    fn submit_label_command(
        &mut self,
        nodes: &[usize],
        is_labelled: bool,
        command: Command,
    ) -> Option<CommandId> {
        let id = self.submit_command(command)?;
        self.label_commands.extend(nodes.iter().map(|node| (*node, (id, is_labelled))));
        self.retirements.retired_nodes.retain(|node| is_labelled || !nodes.contains(node));
        Some(id)
    }

    pub fn submit_drain(&mut self, nodes: &[usize], retire: bool) -> Option<CommandId> {
        let request =
            api::DrainRequest { nodes: get_node_names(nodes), label: LABEL.to_owned(), retire, reason: None };
        self.submit_label_command(nodes, true, Command::Drain(request))
    }

    pub fn submit_uncordon(&mut self, nodes: &[usize]) -> Option<CommandId> {
        let request =
            api::LabelRequest { nodes: get_node_names(nodes), label: LABEL.to_owned(), reason: None };
        self.submit_label_command(nodes, false, Command::Uncordon(request))
    }

    pub fn drain(&mut self, nodes: &[usize], retire: bool) -> Result<(), Failure> {
        self.run_command(|world| world.submit_drain(nodes, retire)).map(drop)
    }

    pub fn evacuate(&mut self, nodes: &[usize]) -> Result<(), Failure> {
        self.run_evacuate_command(nodes, false)
    }

    pub fn cancel_evacuation(&mut self, nodes: &[usize]) -> Result<(), Failure> {
        self.run_evacuate_command(nodes, true)
    }

    fn run_evacuate_command(&mut self, nodes: &[usize], cancel: bool) -> Result<(), Failure> {
        let request = api::EvacuateRequest { nodes: get_node_names(nodes), cancel };
        self.run_command(|world| world.submit_command(Command::Evacuate(request.clone()))).map(drop)
    }

    pub fn force_delete_node(&mut self, node: usize) -> Result<(), Failure> {
        let command = self.prepare_node_deletion(node, true);
        self.run_command(|world| world.submit_command(command.clone())).map(drop)
    }

    pub fn uncordon(&mut self, nodes: &[usize]) -> Result<(), Failure> {
        self.run_command(|world| world.submit_uncordon(nodes)).map(drop)
    }

    pub fn wait_for_node_state(&mut self, nodes: &[usize], state: NodeState) -> Result<(), Failure> {
        self.wait_for_reconciler(|reconciler| {
            let mut drains = get_node_names(nodes).into_iter().map(|name| reconciler.get_drain(&name));
            let unexpected = drains.find(|drain| !drain.as_ref().is_ok_and(|drain| drain.state == state));
            unexpected.map(|drain| format!("expected {state:?}: {drain:?}"))
        })
    }

    /// P5: confirmed labels stand, and every drain completes or names its blockers.
    pub(crate) fn check_drains(&mut self) -> Result<(), Failure> {
        self.wait_for_online_nodes()?;
        for (node, (id, is_labelled)) in &self.label_commands {
            let labels = self
                .get_reconciler()
                .and_then(|reconciler| reconciler.get_node(&get_node_name(*node)).ok())
                .map(|node| node.drain_labels);
            let is_confirmed = matches!(self.environment.command_results.get(id), Some(Ok(_)));
            if is_confirmed && labels.as_ref().is_some_and(|labels| labels.is_empty() == *is_labelled) {
                return Err(self.build_failure(
                    true,
                    format!("P5: node {node} has labels {labels:?} after confirmed {id:?}"),
                ));
            }
        }
        self.wait_for_reconciler(|reconciler| {
            let is_unsettled = |drain: &api::Drain| {
                let is_done =
                    drain.state == NodeState::Retired || (drain.state == NodeState::Drained && !drain.retire);
                !is_done && drain.blockers.is_empty()
            };
            reconciler
                .list_drains()
                .into_iter()
                .find(is_unsettled)
                .map(|drain| format!("P5: no blocker is named in {drain:?}"))
        })
    }
}
