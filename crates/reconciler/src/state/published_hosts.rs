//! The committed hosts with their paths, and the entry that the nodes of those paths receive.

use std::sync::OnceLock;

use rustc_hash::FxHashMap;
use voldrain_types::control::{HostEntry, SharedEntry};
use voldrain_types::{HostAdmission, HostId, NodeId, StoreRevision};

use crate::HostRecord;
use crate::records::RecordTagger;

/// Asks the nodes of a host's paths whether its initiator answers. Needs no commit, because it grants nothing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct HostProbe {
    pub number: u64,
    /// The nodes admit nobody meanwhile, and answer once the initiator's writes have ended.
    pub is_fence: bool,
}

#[derive(Default)]
pub(super) struct PublishedHost {
    pub probe: Option<HostProbe>,
    /// The initiator is also ambiguous while the record has a conflict.
    pub is_initiator_ambiguous: bool,
    pub record: Option<HostRecord>,
    /// The revision of the update with its latest secrets. `None` until that update is built.
    pub secret_revision: Option<StoreRevision>,
    /// Sorted. Every path's node receives a copy, so it is contiguous.
    pub path_nodes: Vec<NodeId>,
    pub detached_nsids: Vec<u32>,
    /// The number of attached volumes with a full replica on each of `path_nodes`.
    volume_counts: Vec<u32>,
    /// Follows from the other fields. `PublishedHosts` clears it before they can change.
    entry: OnceLock<SharedEntry<HostEntry>>,
}

impl PublishedHost {
    pub fn get_entry(&self, node: NodeId, tagger: &RecordTagger) -> Option<SharedEntry<HostEntry>> {
        let record = self.record.as_ref()?;
        Some(match record.evicted_nodes.contains(&node) {
            true => HostEntry { is_path_evicted: true, ..self.build_entry(record, tagger) }.into(),
            false => self.entry.get_or_init(|| self.build_entry(record, tagger).into()).clone(),
        })
    }

    fn build_entry(&self, record: &HostRecord, tagger: &RecordTagger) -> HostEntry {
        let entry = HostEntry {
            id: record.id,
            host_nqn: record.host_nqn.clone(),
            subsystem_nqn: record.subsystem_nqn.clone(),
            secret: record.secret.clone(),
            secret_revision: record.secret_revision,
            path_nodes: self.path_nodes.clone(),
            admission: (record.initiator.clone())
                .filter(|_| self.probe.is_none_or(|probe| !probe.is_fence))
                .map_or(HostAdmission::Nobody, HostAdmission::Only),
            probe_number: self.probe.map(|probe| probe.number),
            is_initiator_ambiguous: self.is_initiator_ambiguous || record.has_conflict(),
            is_path_evicted: false,
            detached_nsids: self.detached_nsids.clone(),
            tag: Default::default(),
        };
        HostEntry { tag: tagger.compute_host_tag(&entry), ..entry }
    }

    /// Returns whether the path to `node` is new.
    pub fn add_volume(&mut self, node: NodeId) -> bool {
        let position = self.path_nodes.binary_search(&node);
        match position {
            Ok(index) => self.volume_counts[index] += 1,
            Err(index) => {
                self.path_nodes.insert(index, node);
                self.volume_counts.insert(index, 1);
            }
        }
        position.is_err()
    }

    /// Returns whether the path to `node` is gone.
    pub fn remove_volume(&mut self, node: NodeId) -> bool {
        let index = self.path_nodes.binary_search(&node).expect("the previous record added this path");
        self.volume_counts[index] -= 1;
        let is_unused = self.volume_counts[index] == 0;
        if is_unused {
            self.path_nodes.remove(index);
            self.volume_counts.remove(index);
        }
        is_unused
    }
}

#[derive(Default)]
pub(super) struct PublishedHosts(FxHashMap<HostId, PublishedHost>);

impl PublishedHosts {
    pub fn get(&self, id: &HostId) -> Option<&PublishedHost> {
        self.0.get(id)
    }

    pub fn get_or_insert(&mut self, id: HostId) -> &mut PublishedHost {
        let host = self.0.entry(id).or_default();
        host.entry.take();
        host
    }

    pub fn remove(&mut self, id: &HostId) {
        self.0.remove(id);
    }
}
