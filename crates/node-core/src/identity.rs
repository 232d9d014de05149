//! The identity of the node's disks, and which node this run is.
//!
//! - A new generation token is durable on every disk before a controller hears of it, so the disks
//!   always hold the token that the store has, and a copy that was made earlier does not.
//! - Older tokens are dropped only after a controller has confirmed a newer one.
//! - The cluster is durable before the first snapshot is applied, so before any replica exists.

use std::collections::VecDeque;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use uuid::Uuid;
use voldrain_types::control::{NodeMessage, Update};
use voldrain_types::{DiskClaim, DiskOrigin, GenerationToken, NodeId};

use crate::{Exit, Output, Save};

/// The progress of an `AdvanceGeneration` request.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Advance {
    Idle,
    Saving,
    Unsent,
}

pub(crate) struct Identity {
    /// `None` until the token of this run is durable.
    saved: Option<Vec<DiskClaim>>,
    /// What the next save writes.
    latest: Vec<DiskClaim>,
    has_changes: bool,
    is_saving: bool,
    advance: Advance,
    /// The cluster and the node. `None` until the first snapshot of this run.
    membership: Option<(Uuid, NodeId)>,
    random: SmallRng,
}

impl Identity {
    pub fn new(disks: Vec<DiskClaim>, random_seed: u64) -> Self {
        let mut identity = Self {
            saved: None,
            latest: disks,
            has_changes: false,
            is_saving: false,
            advance: Advance::Idle,
            membership: None,
            random: SmallRng::seed_from_u64(random_seed),
        };
        identity.add_tokens();
        identity
    }

    fn add_tokens(&mut self) {
        for disk in &mut self.latest {
            disk.add_token(GenerationToken(self.random.random()));
        }
        self.has_changes = true;
    }

    /// Returns what a controller may hear. The node connects to none before it is `Some`.
    pub fn get_claims(&self) -> Option<&[DiskClaim]> {
        self.saved.as_deref()
    }

    pub fn get_cluster(&self) -> Option<Uuid> {
        self.latest.iter().find_map(DiskClaim::get_cluster)
    }

    pub fn has_snapshot(&self) -> bool {
        self.membership.is_some()
    }

    pub fn check_cluster(&self, cluster: Uuid) -> Result<(), String> {
        match self.get_cluster().filter(|own_cluster| *own_cluster != cluster) {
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
        update: &Update,
        outputs: &mut VecDeque<Output>,
    ) -> bool {
        let result = match self.membership.filter(|(_, previous)| *previous != node) {
            Some((_, previous)) => Err(format!(
                "this node was removed from the cluster, and its identifier changes from {previous} to {node}: restart it"
            )),
            None => self.check_cluster(cluster),
        };
        if let Err(reason) = result {
            outputs.push_back(Output::Exit(Exit::Failed(reason)));
            return false;
        }
        for disk in self.latest.iter_mut().filter(|disk| disk.get_cluster().is_none()) {
            disk.origin = DiskOrigin::Joined { cluster, generation: Default::default() };
            self.has_changes = true;
        }
        self.confirm_generations(cluster, node, update);
        let has_joined = self.is_cluster_saved();
        if has_joined {
            self.membership = Some((cluster, node));
        }
        has_joined
    }

    fn is_cluster_saved(&self) -> bool {
        self.saved.as_ref().is_some_and(|disks| disks.iter().all(|disk| disk.get_cluster().is_some()))
    }

    pub fn apply_update(&mut self, update: &Update) {
        if let Some((cluster, node)) = self.membership {
            self.confirm_generations(cluster, node, update);
        }
    }

    /// Takes the name and the generations from this node's own entry among the committed peers.
    fn confirm_generations(&mut self, cluster: Uuid, node: NodeId, update: &Update) {
        let Some(peer) = update.peers.iter().find(|peer| peer.id == node) else { return };
        for disk in &mut self.latest {
            let Some(record) = peer.disks.find_current(disk.id) else { continue };
            let Some(index) = disk.tokens.iter().position(|token| *token == record.token) else { continue };
            let confirmed = DiskClaim {
                id: disk.id,
                node_name: peer.name.clone(),
                origin: DiskOrigin::Joined { cluster, generation: record.generation },
                tokens: disk.tokens[index..].to_vec(),
            };
            self.has_changes |= *disk != confirmed;
            *disk = confirmed;
        }
    }

    /// Starts a new generation while the node runs, which outdates every copy of its disks.
    pub fn advance_generation(&mut self) {
        if self.advance == Advance::Idle {
            self.advance = Advance::Saving;
            self.add_tokens();
        }
    }

    pub fn take_message(&mut self) -> Option<NodeMessage> {
        let disks = self.saved.as_ref().filter(|_| self.advance == Advance::Unsent)?.clone();
        self.advance = Advance::Idle;
        Some(NodeMessage::GenerationAdvanced { disks })
    }

    pub fn process(&mut self, outputs: &mut VecDeque<Output>) {
        if self.has_changes && !self.is_saving {
            (self.has_changes, self.is_saving) = (false, true);
            outputs.push_back(Output::Save(Save::Identity(self.latest.clone())));
        }
    }

    pub fn handle_save_result(
        &mut self,
        disks: Vec<DiskClaim>,
        result: Result<(), String>,
        outputs: &mut VecDeque<Output>,
    ) {
        self.is_saving = false;
        match result {
            Ok(()) => {
                self.saved = Some(disks);
                if self.advance == Advance::Saving && !self.has_changes {
                    self.advance = Advance::Unsent;
                }
            }
            // The saved claims still hold the store's token, so the node can go on.
            Err(error) if self.is_cluster_saved() => {
                tracing::error!(error, "cannot save the identity of the data directory");
                self.advance = Advance::Idle;
            }
            Err(error) => {
                let reason = format!("cannot save the identity of the data directory: {error}");
                outputs.push_back(Output::Exit(Exit::Failed(reason)));
            }
        }
    }
}
