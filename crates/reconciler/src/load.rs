//! Builds the in-memory state and its indexes from the store's records.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use uuid::Uuid;
use voldrain_types::{Timestamp, VolumeRecord};

use crate::liveness::FailureDetector;
use crate::pacing::Pacer;
use crate::publisher::Publisher;
use crate::rollback::RollbackGuard;
use crate::volume::Volume;
use crate::{ClusterRecord, Config, LoadError, Reconciler, Record};

pub(crate) fn generate_uuid(rng: &mut StdRng) -> Uuid {
    uuid::Builder::from_random_bytes(rng.random()).into_uuid()
}

impl Reconciler {
    /// Starts a leader from all `records` of the store, or a new cluster from none. `seed` is the
    /// source of UUIDs and placement choices, and must differ between leaders.
    pub fn new(
        config: Config,
        seed: u128,
        mut records: Vec<Record>,
        now: Timestamp,
    ) -> Result<Self, LoadError> {
        let mut seed_bytes = [0; 32];
        seed_bytes[..16].copy_from_slice(&seed.to_le_bytes());
        let mut rng = StdRng::from_seed(seed_bytes);
        // The order of keys puts each record after those that it refers to.
        records.sort_unstable_by_key(Record::get_key);
        let cluster = match records.first() {
            Some(Record::Cluster(cluster)) => cluster.clone(),
            Some(_) => return Err(LoadError::Inconsistent(
                "the cluster record is missing; if `voldrain controller restore` was interrupted, repeat it"
                    .into(),
            )),
            None => ClusterRecord::new(generate_uuid(&mut rng)),
        };
        let mut core = Self {
            now,
            rng,
            nodes: Default::default(),
            node_ids: Vec::new(),
            node_names: Default::default(),
            hosts: Default::default(),
            host_names: Default::default(),
            host_access: Default::default(),
            volumes: Default::default(),
            volume_names: Default::default(),
            rollouts: Default::default(),
            deletions: Default::default(),
            refusals: Default::default(),
            work: Default::default(),
            moves: Default::default(),
            rebalances: Default::default(),
            pacer: Pacer::new(&config),
            detector: FailureDetector::new(now, config.election_grace),
            certificates: Default::default(),
            rollout_progress: Default::default(),
            rollback: RollbackGuard::new(),
            writes: Default::default(),
            publisher: Publisher::new(cluster.id, config.mechanisms.standing_paths),
            streams: Default::default(),
            joining_nodes: Default::default(),
            has_waiting_snapshots: false,
            commands: Default::default(),
            outputs: Default::default(),
            volume_counts: Default::default(),
            counters: Default::default(),
            pauses: Vec::new(),
            change_count: 0,
            cluster,
            config,
        };
        for record in records {
            core.publisher.apply_put(&record);
            match record {
                Record::Cluster(_) => {}
                Record::Node(node) => core.insert_node(*node),
                Record::Host(host) => core.insert_host(host),
                Record::Volume(stored) => {
                    core.check_references(&stored.record)?;
                    core.insert_volume(Volume::from_store(stored, core.cluster.revision));
                }
                Record::Deletion(record) => core.load_deletion_record(record),
                Record::Rollout(rollout) => {
                    core.rollouts.insert(rollout.id, rollout);
                }
            }
        }
        core.start_tenure();
        core.index_rollout_waves();
        core.process(now);
        Ok(core)
    }

    fn check_references(&self, record: &VolumeRecord) -> Result<(), LoadError> {
        let is_consistent = record.find_member(record.target_node).is_some()
            && record.members.iter().all(|member| self.nodes.contains_key(&member.node))
            && record.attachments.iter().all(|attachment| self.hosts.contains_key(&attachment.host));
        if is_consistent {
            return Ok(());
        }
        Err(LoadError::Inconsistent(format!("volume {} refers to a missing node or host", record.name)))
    }
}
