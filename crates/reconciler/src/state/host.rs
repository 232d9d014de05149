//! A host's record and the namespace identifiers of its subsystem.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use voldrain_nvme::server::MAX_NSID;
use voldrain_types::{NodeId, Timestamp, VolumeId};

use crate::HostRecord;

/// One node may hold a replica of every volume of a host.
pub(crate) const MAX_VOLUMES_PER_HOST: usize = voldrain_nvme::server::MAX_NAMESPACE_COUNT;

pub(crate) struct Host {
    pub record: HostRecord,
    pub namespaces: BTreeMap<u32, VolumeId>,
    /// When it last connected to or disconnected from each node, as far as this leader has seen.
    pub connection_change_times: FxHashMap<NodeId, Timestamp>,
}

impl Host {
    /// Returns the identifiers that are left. Earlier releases wrapped, so some above `last_nsid` may be in use.
    pub fn iter_free_nsids(&self) -> impl Iterator<Item = u32> {
        (self.record.last_nsid.saturating_add(1)..=MAX_NSID)
            .filter(|nsid| !self.namespaces.contains_key(nsid))
    }
}
