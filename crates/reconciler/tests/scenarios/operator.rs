//! What an operator does with a model cluster, by node index.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use voldrain_api::{self as api, ApiError, NodeState, Role, VolumeSpec, limits};
use voldrain_reconciler::{Command, Reply};

use crate::model::Model;

pub const VOLUME_SIZE: u64 = 1 << 26;

pub fn get_name(index: usize) -> String {
    format!("node-{index}")
}

pub fn get_names(indexes: &[usize]) -> Vec<String> {
    indexes.iter().copied().map(get_name).collect()
}

pub fn get_host_nqn(index: usize) -> String {
    format!("nqn.2026-01.com.example:host-{index}")
}

/// Builds a volume with replicas on `nodes`, the first of which has the target, or placed freely.
pub fn build_spec(name: &str, nodes: &[usize]) -> VolumeSpec {
    VolumeSpec {
        name: name.into(),
        size: api::Size(VOLUME_SIZE),
        replica_nodes: get_names(nodes),
        target_node: nodes.first().copied().map(get_name),
        hosts: vec![get_host_nqn(0)],
        ..Default::default()
    }
}

/// Attaches host 0 to `volume`.
pub fn build_attach() -> Command {
    Command::Attach { volume: "volume".into(), request: api::AttachRequest { host_nqn: get_host_nqn(0) } }
}

/// Detaches host 0 from `volume`.
pub fn build_detach(force: bool) -> Command {
    Command::Detach {
        volume: "volume".into(),
        request: api::DetachRequest { host_nqn: get_host_nqn(0), force },
    }
}

impl Model {
    pub fn apply(&mut self, volumes: Vec<VolumeSpec>) -> Result<Reply, ApiError> {
        self.execute(Command::Apply(api::ApplyRequest { volumes, dry_run: false }))
    }

    pub fn create_volumes(&mut self, specs: Vec<VolumeSpec>) {
        for chunk in specs.chunks(limits::MAX_VOLUMES_PER_REQUEST) {
            self.apply(chunk.to_vec()).unwrap();
        }
        self.wait_until_healthy();
    }

    /// Creates the volume named `volume`.
    pub fn create_volume(&mut self, nodes: &[usize]) {
        self.create_volumes(vec![build_spec("volume", nodes)]);
    }

    /// Such a volume gets no standing delta.
    pub fn create_volume_without_demotion(&mut self, nodes: &[usize]) {
        self.create_volumes(vec![VolumeSpec { demotion: Some(false), ..build_spec("volume", nodes) }]);
    }

    /// Creates volumes that the controller places, 30 for each host.
    pub fn create_fleet(&mut self, count: usize) {
        let build = |index| VolumeSpec {
            hosts: vec![get_host_nqn(index / 30)],
            ..build_spec(&format!("volume-{index}"), &[])
        };
        self.create_volumes((0..count).map(build).collect());
    }

    /// Creates volumes on random nodes, some of which get three times the share of others.
    pub fn create_uneven_fleet(&mut self, count: usize, seed: u64) {
        self.create_uneven_fleet_on(self.nodes.len(), count, seed);
    }

    /// Uses the first `node_count` nodes.
    pub fn create_uneven_fleet_on(&mut self, node_count: usize, count: usize, seed: u64) {
        let mut rng = StdRng::seed_from_u64(seed);
        let weights: Vec<(usize, f64)> =
            (0..node_count).map(|index| (index, rng.random_range(1.0..3.0))).collect();
        let mut build = |index| {
            let nodes: Vec<usize> = weights
                .choose_multiple_weighted(&mut rng, 3, |entry| entry.1)
                .unwrap()
                .map(|entry| entry.0)
                .collect();
            VolumeSpec {
                hosts: vec![get_host_nqn(index / 30)],
                target_node: None,
                ..build_spec(&format!("volume-{index}"), &nodes)
            }
        };
        self.create_volumes((0..count).map(&mut build).collect());
    }

    pub fn drain(&mut self, nodes: &[usize], label: &str, retire: bool) {
        self.execute(Command::Drain(api::DrainRequest {
            nodes: get_names(nodes),
            label: label.into(),
            retire,
            reason: None,
        }))
        .unwrap();
    }

    /// Moves one target with a pause of `unloaded`, and makes later switchovers take `loaded`.
    pub fn set_pauses(&mut self, unloaded: std::time::Duration, loaded: std::time::Duration) {
        self.activation_time = unloaded;
        let volume = self.core.get_volume("volume-0").unwrap();
        let to = volume.replicas.into_iter().find(|replica| replica.node != volume.target_node).unwrap().node;
        self.execute(Command::Move { volume: volume.name, request: api::MoveRequest { to } }).unwrap();
        self.wait_until("the move ends", |model| model.core.get_summary().pending_move_count == 0);
        self.activation_time = loaded;
    }

    pub fn cordon(&mut self, nodes: &[usize], label: &str) {
        self.execute(Command::Cordon(api::LabelRequest {
            nodes: get_names(nodes),
            label: label.into(),
            reason: None,
        }))
        .unwrap();
    }

    pub fn uncordon(&mut self, nodes: &[usize], label: &str) {
        self.execute(Command::Uncordon(api::LabelRequest {
            nodes: get_names(nodes),
            label: label.into(),
            reason: None,
        }))
        .unwrap();
    }

    pub fn check_ok_to_stop(&self, nodes: &[usize]) -> api::OkToStop {
        self.core.check_ok_to_stop(&api::OkToStopRequest { nodes: get_names(nodes) }).unwrap()
    }

    pub fn get_node(&self, index: usize) -> api::Node {
        self.core.get_node(&get_name(index)).unwrap()
    }

    pub fn get_volume(&self) -> api::Volume {
        self.core.get_volume("volume").unwrap()
    }

    pub fn list_volumes(&self) -> Vec<api::Volume> {
        self.core.iter_volumes(&Default::default()).unwrap().collect()
    }

    pub fn get_role(&self, index: usize) -> Option<Role> {
        self.get_volume()
            .replicas
            .iter()
            .find(|replica| replica.node == get_name(index))
            .map(|replica| replica.role)
    }

    pub fn find_node_with_role(&self, role: Role) -> Option<usize> {
        (0..self.nodes.len()).find(|&index| self.get_role(index) == Some(role))
    }

    pub fn list_blocker_reasons(&self, index: usize) -> Vec<String> {
        self.core
            .get_drain(&get_name(index))
            .unwrap()
            .blockers
            .into_iter()
            .map(|blocker| blocker.reason)
            .collect()
    }

    pub fn get_counters(&self) -> api::Counters {
        self.core.get_summary().counters
    }

    pub fn count_unavailable(&self) -> u64 {
        self.core.get_summary().volumes.unavailable
    }

    #[track_caller]
    pub fn wait_for_state(&mut self, nodes: &[usize], state: NodeState) -> std::time::Duration {
        self.wait_until(state.as_str(), |model| {
            nodes.iter().all(|&index| model.get_node(index).state == state)
        })
    }

    /// Waits until every volume is healthy and has no delta.
    #[track_caller]
    pub fn wait_until_healthy(&mut self) -> std::time::Duration {
        self.wait_until("all volumes are healthy", |model| {
            let summary = model.core.get_summary();
            summary.volumes.healthy == summary.volumes.total
                && summary.volumes.with_delta == 0
                && summary.out_of_sync_replica_count == 0
        })
    }
}
