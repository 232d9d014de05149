//! The encoding of store records, one file for each subject. See [`voldrain_schema`] for the syntax.

mod cluster;
mod disk;
mod host;
mod node;
mod rollout;
mod volume;

use voldrain_schema::define_schema;

use self::cluster::{ClusterRecord, Tombstone};
use self::disk::DeletionRecord;
use self::host::HostRecord;
use self::node::NodeRecord;
use self::rollout::RolloutRecord;
use self::volume::StoredVolume;

define_schema! {
    oneof Record for crate::Record {
        1 => Cluster(ClusterRecord),
        2 => Node(NodeRecord),
        3 => Host(HostRecord),
        4 => Volume(StoredVolume),
        5 => Rollout(RolloutRecord),
        6 => Deletion(DeletionRecord),
        51 => Tombstone(Tombstone),
    }
}
