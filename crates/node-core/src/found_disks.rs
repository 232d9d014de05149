//! What the node has found at the paths of its additional disks, and which of them it may serve from.
//!
//! A disk is admitted once this node's own committed entry has the token that the disk saved last. It stays
//! admitted while it proposes a further token. The driver learns the recorded tokens before the shards get the
//! update that carries the entry.

use std::collections::VecDeque;

use uuid::Uuid;
use voldrain_types::control::{NodeMessage, Peer, Update};
use voldrain_types::{DiskClaim, DiskKey, DiskOrigin, FoundDisk, NodeId};

use crate::{Output, StreamId};

#[derive(Default)]
pub(crate) struct FoundDisks {
    disks: Vec<FoundDisk>,
    /// The stream on which `disks` was last sent apart from a `Hello`.
    sent_on: Option<StreamId>,
    /// The cluster and the node. `None` until the first snapshot of this run.
    membership: Option<(Uuid, NodeId)>,
    own_entry: Option<Peer>,
    admitted: Option<Vec<DiskClaim>>,
    has_had_disks: bool,
}

impl FoundDisks {
    pub fn get_disks(&self) -> &[FoundDisk] {
        &self.disks
    }

    pub fn set_disks(&mut self, disks: Vec<FoundDisk>, outputs: &mut VecDeque<Output>) {
        if self.disks != disks {
            (self.disks, self.sent_on, self.has_had_disks) = (disks, None, true);
            self.update_admitted_disks(outputs);
        }
    }

    /// The `Hello` of `stream` may be older than the latest change.
    pub fn take_message(&mut self, stream: StreamId) -> Option<NodeMessage> {
        let is_due = self.has_had_disks && self.sent_on.replace(stream) != Some(stream);
        is_due.then(|| NodeMessage::DisksFound { disks: self.disks.clone() })
    }

    pub fn set_membership(&mut self, cluster: Uuid, node: NodeId) {
        self.membership = Some((cluster, node));
    }

    pub fn apply_update(&mut self, update: &Update, outputs: &mut VecDeque<Output>) {
        let node = self.membership.map(|(_, node)| node);
        if let Some(peer) = update.peers.iter().find(|peer| Some(peer.id) == node) {
            self.own_entry = Some(Peer::clone(peer));
            self.update_admitted_disks(outputs);
        }
    }

    fn update_admitted_disks(&mut self, outputs: &mut VecDeque<Output>) {
        let (Some((cluster, _)), Some(peer)) = (self.membership, &self.own_entry) else { return };
        let confirm_claim = |claim: &DiskClaim| {
            let disk = peer.disks.find_additional(DiskKey::Additional(claim.id));
            let record =
                disk.filter(|disk| !disk.is_lost && claim.tokens.contains(&disk.identity.token))?.identity;
            Some(DiskClaim {
                id: claim.id,
                node_name: peer.name.clone(),
                origin: DiskOrigin::Joined { cluster, generation: record.generation },
                tokens: vec![record.token],
            })
        };
        let admitted =
            Vec::from_iter(self.disks.iter().filter_map(|found| confirm_claim(found.claim.as_ref()?)));
        if self.admitted.as_ref() != Some(&admitted) {
            self.admitted = Some(admitted.clone());
            outputs.push_back(Output::AdmittedDisks(admitted));
        }
    }
}
