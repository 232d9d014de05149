//! Which cluster the data directory belongs to, and which node this run is.
//!
//! The cluster is durable before the first snapshot is applied, so before any replica exists.

use std::collections::VecDeque;

use uuid::Uuid;
use voldrain_types::NodeId;

use crate::{Output, Save};

/// The part of the identity file that changes after the directory is formatted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SavedIdentity {
    /// `None` until the node first joins a cluster.
    pub cluster: Option<Uuid>,
}

pub(crate) struct Identity {
    saved: SavedIdentity,
    is_saving: bool,
    /// `None` until the first snapshot of this run.
    node: Option<NodeId>,
}

impl Identity {
    pub fn new(saved: SavedIdentity) -> Self {
        Self { saved, is_saving: false, node: None }
    }

    pub fn get_cluster(&self) -> Option<Uuid> {
        self.saved.cluster
    }

    pub fn get_node(&self) -> Option<NodeId> {
        self.node
    }

    pub fn set_node(&mut self, node: NodeId) {
        self.node = Some(node);
    }

    pub fn check_cluster(&self, cluster: Uuid) -> Result<(), String> {
        match self.saved.cluster.filter(|own_cluster| *own_cluster != cluster) {
            Some(own_cluster) => Err(format!(
                "the data directory belongs to cluster {own_cluster}, the controller to {cluster}"
            )),
            None => Ok(()),
        }
    }

    /// Returns whether a snapshot may be applied now. If not, a save or an exit is under way.
    pub fn prepare_for_snapshot(
        &mut self,
        cluster: Uuid,
        node: NodeId,
        outputs: &mut VecDeque<Output>,
    ) -> bool {
        let result = match self.node.filter(|previous| *previous != node) {
            Some(previous) => Err(format!(
                "node {previous} was removed from the cluster and is now node {node}: restart it"
            )),
            None => self.check_cluster(cluster),
        };
        if result.is_err() {
            outputs.push_back(Output::Exit(result));
            return false;
        }
        if self.saved.cluster.is_none() && !std::mem::replace(&mut self.is_saving, true) {
            outputs.push_back(Output::Save(Save::Identity(SavedIdentity { cluster: Some(cluster) })));
        }
        !self.is_saving
    }

    pub fn handle_save_result(
        &mut self,
        saved: SavedIdentity,
        result: Result<(), String>,
        outputs: &mut VecDeque<Output>,
    ) {
        match result {
            Ok(()) => (self.saved, self.is_saving) = (saved, false),
            Err(error) => outputs.push_back(Output::Exit(Err(format!(
                "cannot save the identity of the data directory: {error}"
            )))),
        }
    }
}
