//! The parts of the committed node and volume records that reports read.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use voldrain_reconciler::{Record, RecordKey};
use voldrain_types::{NodeId, VolumeId, VolumeRecord};

#[derive(Default)]
pub struct Catalog {
    pub volumes: FxHashMap<VolumeId, Arc<VolumeRecord>>,
    pub volume_ids: FxHashMap<String, VolumeId>,
    pub node_names: FxHashMap<NodeId, String>,
}

impl Catalog {
    /// Returns the previous version of a volume's record.
    pub fn apply_put(&mut self, record: &Record) -> Option<Arc<VolumeRecord>> {
        match record {
            Record::Node(node) => _ = self.node_names.insert(node.id, node.name.clone()),
            Record::Volume(volume) => {
                let previous = self.volumes.insert(volume.record.id, volume.record.clone());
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
