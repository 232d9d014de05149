//! The versions of records, and the one rule that merges two copies: the newest wins.
//!
//! A version is the store revision of a change, which `history` orders across restores. Parts of a record
//! that change independently have versions of their own. A change to one part of a restored record then
//! hides no newer version of another part, which a node may still report.
//!
//! | Record | Parts |
//! |---|---|
//! | Node | each label; its evacuation; its disks; all other fields |
//! | Host | its secret; all other fields |
//! | Volume with its attachments, rollout, the cluster's settings, tombstone | one |
//!
//! Earlier releases wrote version 0. Of two parts with one version, the one that says more wins.

use std::collections::BTreeSet;

use voldrain_types::StoreRevision;

use super::{ClusterRecord, DrainLabel, HostRecord, LabelDetails, NodeRecord};

/// Bounds a node's record. `label_floor` stands for the older removals.
const MAX_REMOVED_LABEL_COUNT: usize = 16;

/// Everything that a node's record says about one label.
#[derive(Default, PartialEq)]
struct Label {
    is_cordon: bool,
    drain: Option<DrainLabel>,
    details: Option<LabelDetails>,
}

/// Returns `reported` if it is newer than `known`.
fn choose_newest<'a, T, Version: Ord>(
    known: &'a T,
    reported: &'a T,
    get_version: impl Fn(&T) -> Version,
) -> &'a T {
    if get_version(reported) > get_version(known) { reported } else { known }
}

impl NodeRecord {
    fn get_label(&self, name: &str) -> Label {
        Label {
            is_cordon: self.cordon_labels.contains(name),
            drain: self.drain_labels.get(name).cloned(),
            details: self.label_details.get(name).cloned(),
        }
    }

    fn clone_without_intent(&self) -> Self {
        Self {
            cordon_labels: Default::default(),
            drain_labels: Default::default(),
            label_details: Default::default(),
            label_revisions: Default::default(),
            label_floor: Default::default(),
            is_evacuating: false,
            evacuation_revision: Default::default(),
            upgrade_group: None,
            store_positions: Vec::new(),
            missed_store_positions: Vec::new(),
            ..self.clone()
        }
    }

    fn forget_oldest_removed_labels(&mut self) {
        let labels = self.list_labels();
        let removed = self.label_revisions.iter().filter(|(name, _)| !labels.contains(name));
        let removed = BTreeSet::from_iter(removed.map(|(name, revision)| (*revision, name.clone())));
        for (revision, name) in removed.into_iter().rev().skip(MAX_REMOVED_LABEL_COUNT) {
            self.label_revisions.remove(&name);
            self.label_floor = self.label_floor.max(revision);
        }
    }

    /// Gives the version `revision` to each part that differs from `before`.
    pub(crate) fn stamp_changes(&mut self, before: &Self, revision: StoreRevision) {
        for name in Vec::from_iter(self.list_labels().into_iter().chain(before.list_labels()).cloned()) {
            if self.get_label(&name) != before.get_label(&name) {
                self.label_revisions.insert(name, revision);
            }
        }
        self.forget_oldest_removed_labels();
        if self.is_evacuating != before.is_evacuating {
            self.evacuation_revision = revision;
        }
        if self.clone_without_intent() != before.clone_without_intent() {
            self.revision = revision;
        }
    }

    /// Keeps the name, which follows the node's disks when they connect.
    pub(crate) fn merge_newest(&self, reported: &Self) -> Self {
        let newest = choose_newest(self, reported, |node| (node.revision, node.capacity_bytes > 0));
        let evacuation = choose_newest(self, reported, |node| (node.evacuation_revision, node.is_evacuating));
        let disks = choose_newest(self, reported, |node| node.disks.get_version());
        let is_replaced = disks.disks.replacement_number > newest.disks.replacement_number;
        let mut merged = Self {
            name: self.name.clone(),
            identity_key_hash: [newest, self, reported]
                .into_iter()
                .find_map(|node| node.identity_key_hash.clone()),
            is_evacuating: evacuation.is_evacuating,
            evacuation_revision: evacuation.evacuation_revision,
            label_floor: self.label_floor.max(reported.label_floor),
            disks: disks.disks.clone(),
            shard_count: disks.shard_count,
            upgrade_group: newest.upgrade_group.or(self.upgrade_group).or(reported.upgrade_group),
            store_positions: self.store_positions.clone(),
            missed_store_positions: self.missed_store_positions.clone(),
            has_unverified_disk: if is_replaced { disks } else { newest }.has_unverified_disk,
            ..newest.clone_without_intent()
        };
        for node in [self, reported] {
            for name in node.list_labels().into_iter().chain(node.label_revisions.keys()) {
                let source = choose_newest(self, reported, |node| {
                    let is_present = node.get_label(name) != Label::default();
                    let floor = if is_present { StoreRevision::default() } else { node.label_floor };
                    (node.label_revisions.get(name).copied().unwrap_or(floor), is_present)
                });
                let Label { is_cordon, drain, details } = source.get_label(name);
                merged.cordon_labels.extend(is_cordon.then(|| name.clone()));
                merged.drain_labels.extend(drain.map(|drain| (name.clone(), drain)));
                merged.label_details.extend(details.map(|details| (name.clone(), details)));
                let revision = source.label_revisions.get(name);
                merged.label_revisions.extend(revision.map(|revision| (name.clone(), *revision)));
            }
        }
        merged.forget_oldest_removed_labels();
        merged
    }

    pub(crate) fn get_latest_revision(&self) -> StoreRevision {
        self.label_revisions.values().copied().fold(self.revision.max(self.evacuation_revision), Ord::max)
    }
}

impl HostRecord {
    fn clone_with_secret_of(&self, other: &Self) -> Self {
        let Self { secret, secret_revision, is_secret_lost, .. } = other.clone();
        Self { secret, secret_revision, is_secret_lost, ..self.clone() }
    }

    /// `set_secret` takes the version of the secret.
    pub(crate) fn stamp_changes(&mut self, before: &Self, revision: StoreRevision) {
        if (Self { last_nsid: before.last_nsid, ..self.clone_with_secret_of(before) }) != *before {
            self.revision = revision;
        }
    }

    pub(crate) fn merge_newest(&self, reported: &Self) -> Self {
        let newest = choose_newest(self, reported, |host| (host.revision, host.initiator.is_some()));
        let secret = choose_newest(self, reported, |host| {
            (host.secret_revision, host.secret.is_some() || host.secret_revision.0 > 0, !host.is_secret_lost)
        });
        Self {
            host_nqn: self.host_nqn.clone(),
            last_nsid: self.last_nsid,
            ..newest.clone_with_secret_of(secret)
        }
    }

    pub(crate) fn get_latest_revision(&self) -> StoreRevision {
        self.revision.max(self.secret_revision)
    }
}

impl ClusterRecord {
    /// Returns its settings, with the counters and the history of `other`.
    pub(crate) fn clone_with_counters_of(&self, other: &Self) -> Self {
        let Self { revision, last_node, last_host, last_volume, last_replica, last_rollout, history, .. } =
            other.clone();
        Self {
            revision,
            last_node,
            last_host,
            last_volume,
            last_replica,
            last_rollout,
            common_feature_level: other.common_feature_level,
            history,
            ..self.clone()
        }
    }

    pub(crate) fn clone_settings(&self) -> Self {
        self.clone_with_counters_of(&Self::default())
    }

    pub(crate) fn merge_newest(&self, reported: &Self) -> Self {
        Self {
            revocations: choose_newest(self, reported, |cluster| cluster.revocations.revision)
                .revocations
                .clone(),
            has_had_snapshots: self.has_had_snapshots || reported.has_had_snapshots,
            required_feature_level: self.required_feature_level.max(reported.required_feature_level),
            ..choose_newest(self, reported, |cluster| cluster.settings_revision).clone_with_counters_of(self)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restored_node_takes_the_newest_identity_key() {
        let build_node = |revision, hash: Option<&'static str>| NodeRecord {
            revision: StoreRevision(revision),
            identity_key_hash: hash.map(Into::into),
            ..NodeRecord::default()
        };
        for (reported_revision, reported_hash, expected) in
            [(3, Some("reported"), "reported"), (1, Some("reported"), "restored"), (3, None, "restored")]
        {
            let merged =
                build_node(2, Some("restored")).merge_newest(&build_node(reported_revision, reported_hash));
            assert_eq!(merged.identity_key_hash, Some(expected.into()));
        }
    }
}
