//! The parts of the committed node and volume records that reports, the history and the volumes' metrics read.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use voldrain_reconciler::{Record, RecordKey};
use voldrain_types::{NodeId, VolumeId, VolumeRecord};

#[derive(Default)]
pub struct Catalog {
    pub volumes: FxHashMap<VolumeId, Arc<VolumeRecord>>,
    pub volume_ids: FxHashMap<String, VolumeId>,
    pub claims: FxHashMap<VolumeId, Arc<str>>,
    pub node_names: FxHashMap<NodeId, String>,
}

impl Catalog {
    /// Returns the previous version of a volume's record.
    pub fn apply_put(&mut self, record: &Record) -> Option<Arc<VolumeRecord>> {
        match record {
            Record::Node(node) => _ = self.node_names.insert(node.id, node.name.clone()),
            Record::Volume(volume) => {
                let previous = self.volumes.insert(volume.record.id, volume.record.clone());
                let is_known =
                    |claim: &&str| self.claims.get(&volume.record.id).is_some_and(|known| **known == **claim);
                if let Some(claim) = volume.claim.as_deref().filter(|claim| !is_known(claim)) {
                    self.claims.insert(volume.record.id, claim.into());
                }
                if previous.is_none() {
                    self.volume_ids.insert(volume.record.name.clone(), volume.record.id);
                }
                return previous;
            }
            _ => {}
        }
        None
    }

    pub fn apply_delete(&mut self, key: RecordKey) {
        match key {
            RecordKey::Node(id) => _ = self.node_names.remove(&id),
            RecordKey::Volume(id) => {
                self.claims.remove(&id);
                if let Some(record) = self.volumes.remove(&id)
                    && self.volume_ids.get(&record.name) == Some(&id)
                {
                    self.volume_ids.remove(&record.name);
                }
            }
            _ => {}
        }
    }
}
