//! Leaves the paths of a host to one machine, when several have its Host Identifier and address.
//!
//! Nothing in NVMe tells whether two associations belong to one of them. A clone tries every path, so it is noticed
//! soon after its first association. The older associations are therefore the incumbent's, and the new ones are
//! evicted. If all are new, one stays. See journal/one-writer.md.

use std::collections::{BTreeMap, BTreeSet};

use voldrain_types::{ContestedPath, HostStatus, NodeId};

#[derive(Default)]
pub(crate) struct CloneConflict {
    pub evicted_nodes: BTreeSet<NodeId>,
    /// An agent tries every path without end, so the nodes report a conflict as long as two machines run.
    has_agent: bool,
}

impl CloneConflict {
    /// Chooses the paths to evict. Returns whether several machines may still be running.
    pub fn apply_statuses(&mut self, statuses: &BTreeMap<NodeId, HostStatus>, path_nodes: &[NodeId]) -> bool {
        let iter_nodes = |path| {
            let reports = statuses.iter().filter(move |(_, status)| status.contested_path == Some(path));
            reports.map(|(node, _)| *node).filter(|node| path_nodes.contains(node))
        };
        self.evicted_nodes.retain(|node| path_nodes.contains(node));
        self.evicted_nodes.extend(iter_nodes(ContestedPath::Evicted));
        let kept_count = usize::from(iter_nodes(ContestedPath::Established).next().is_none());
        let new_nodes = iter_nodes(ContestedPath::New).filter(|node| !self.evicted_nodes.contains(node));
        self.evicted_nodes.extend(Vec::from_iter(new_nodes.skip(kept_count)));
        self.has_agent |= statuses.values().any(|status| status.declared_initiator.is_some());
        // nvme-cli does not repeat a refused Connect, but the kernel reconnects an evicted path.
        let is_retrying = !self.evicted_nodes.is_subset(&iter_nodes(ContestedPath::Abandoned).collect());
        statuses.values().any(|status| !status.conflicting_addresses.is_empty())
            || (is_retrying && !self.has_agent)
    }
}
