//! A host's record and the namespace identifiers of its subsystem.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use voldrain_types::{NodeId, Timestamp, VolumeId};

use crate::HostRecord;

/// One node may hold a replica of every volume of a host.
pub(crate) const MAX_VOLUMES_PER_HOST: usize = voldrain_nvme::server::MAX_NAMESPACE_COUNT;

/// Linux steps through unused identifiers when it scans, so they stay small.
pub(crate) const MAX_NSID: u32 = 1 << 16;

pub(crate) struct Host {
    pub record: HostRecord,
    pub namespaces: BTreeMap<u32, VolumeId>,
    /// When it last connected to or disconnected from each node, as far as this leader has seen.
    pub connection_change_times: FxHashMap<NodeId, Timestamp>,
}

impl Host {
    /// Returns the next unused identifier. `MAX_VOLUMES_PER_HOST` guarantees that one exists.
    pub fn find_free_nsid(&self) -> u32 {
        let mut nsids = (self.record.last_nsid..).map(|previous| previous % MAX_NSID + 1);
        nsids.find(|nsid| !self.namespaces.contains_key(nsid)).expect("the range has no end")
    }
}
