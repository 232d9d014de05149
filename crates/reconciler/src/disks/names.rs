//! Names a disk in views and messages.

use voldrain_api as api;
use voldrain_types::DiskKey;

use crate::state::Node;

pub fn get_disk_name(node: &Node, disk: DiskKey) -> String {
    match (disk, node.record.disks.find_additional(disk)) {
        (DiskKey::DataDirectory, _) => api::DATA_DIRECTORY_NAME.to_owned(),
        (_, Some(disk)) => disk.path.clone(),
        (DiskKey::Additional(id), None) => id.to_string(),
    }
}

/// Names the disk as the subject of a sentence.
pub fn describe_disk(node: &Node, disk: DiskKey) -> String {
    match node.record.disks.additional.is_empty() {
        true => format!("the disk of node {}", node.record.name),
        false => format!("the disk {} of node {}", get_disk_name(node, disk), node.record.name),
    }
}
