//! Keeps the disks that were taken out of a node, so that they can return.

use rand::seq::IteratorRandom;
use voldrain_reconciler::Record;
use voldrain_types::DiskId;

use crate::World;
use crate::node::NodeDisk;

impl World {
    pub(crate) fn list_recorded_disks(&self) -> Vec<DiskId> {
        let mut recorded_ids = Vec::new();
        for bytes in self.environment.store.records.values() {
            if let Ok(Record::Node(node)) = Record::decode(bytes) {
                recorded_ids.extend(node.disks.current.iter().map(|disk| disk.id));
            }
        }
        recorded_ids
    }

    fn mount_disk(&mut self, index: usize, disk: NodeDisk) {
        let previous = self.swap_disk(index, disk);
        self.unmounted_disks.entry(index).or_default().push(NodeDisk { is_approved: false, ..previous });
    }

    /// Restarts the node on an empty disk, which no operator has accepted yet.
    pub fn mount_empty_disk(&mut self, index: usize) {
        let disk = self.create_disk(index);
        self.mount_disk(index, disk);
    }

    /// Restarts the node on the image that `copy_disk` took, including the disk identity of that time.
    pub fn mount_disk_image(&mut self, index: usize) {
        let image = self.disk_copies.remove(&index).expect("copy_disk has taken an image");
        self.mount_disk(index, image);
    }

    /// Restarts the node on one of the disks that it had before, if there is one.
    pub fn mount_earlier_disk(&mut self, index: usize) {
        let disks = self.unmounted_disks.entry(index).or_default();
        if let Some(disk_index) = (0..disks.len()).choose(&mut self.environment.random) {
            let disk = disks.remove(disk_index);
            self.mount_disk(index, disk);
        }
    }

    /// Restarts the node on its recorded disk, or on an empty one if the store lists none that the node has had.
    pub(crate) fn mount_recorded_disk(&mut self, index: usize) {
        let recorded_ids = self.list_recorded_disks();
        let is_recorded = |disk: &NodeDisk| recorded_ids.contains(&disk.identity.id);
        if is_recorded(self.get_disk(index)) {
            return;
        }
        let disks = self.unmounted_disks.entry(index).or_default();
        match disks.iter().position(is_recorded).map(|disk_index| disks.remove(disk_index)) {
            Some(disk) => self.mount_disk(index, disk),
            None => self.mount_empty_disk(index),
        }
    }
}
