//! Keeps the daemons of older releases away from what they would misread.
//!
//! The first use of a `Feature` raises `ClusterRecord::required_feature_level`. That record is part of every
//! transaction, so no record that uses the feature commits before older controllers and nodes are excluded.

use voldrain_types::control::Hello;
use voldrain_types::{Feature, MIN_FEATURE_LEVEL};

use crate::state::ClusterState;

impl ClusterState {
    /// Fails while any node, even an offline one, last ran a release without `feature`.
    pub fn check_feature(&self, feature: Feature) -> Result<(), String> {
        let level = feature.get_level();
        let older_nodes = self.iter_nodes().filter(|node| node.record.feature_level < level);
        let names = self.abbreviate_node_names(older_nodes.map(|node| node.record.id));
        match names.is_empty() || self.record.required_feature_level >= level {
            true => Ok(()),
            false => Err(format!(
                "upgrade voldrain on {names} first, because every node needs feature level {level}"
            )),
        }
    }

    /// Call it before a record or a message first uses `feature`. It fails as `check_feature` does.
    pub fn require_feature(&mut self, feature: Feature) -> Result<(), String> {
        if self.record.required_feature_level < feature.get_level() {
            self.check_feature(feature)?;
            self.record.required_feature_level = feature.get_level();
            self.writes.request_confirmation();
        }
        Ok(())
    }

    /// Refuses a node whose release is too old for this controller, or for a feature that the cluster has used.
    pub fn check_feature_level(&self, hello: &Hello) -> Result<(), String> {
        let Hello { name, software_version, feature_level, .. } = hello;
        let required_level = self.record.required_feature_level;
        if *feature_level < MIN_FEATURE_LEVEL {
            Err(format!(
                "node {name} runs version {software_version}, and this controller admits only 0.4.0 and later: stop \
                 all nodes, upgrade them and start them again, or run the controllers on 0.4.0 for a rolling \
                 upgrade to that release first"
            ))
        } else if *feature_level < required_level {
            Err(format!(
                "node {name} runs version {software_version} with feature level {feature_level}, and this cluster \
                 uses features of level {required_level}: upgrade it"
            ))
        } else {
            Ok(())
        }
    }
}
