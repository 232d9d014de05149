//! Identity belongs to the disk: a process joins as a node only with that node's recorded disks.
//!
//! Before each start a disk saves a new random token, and the store records it with the next generation
//! before the node gets its snapshot. A disk is current if it holds the store's token. So of two copies
//! only the one that started last is admitted, and a crash between any two steps locks no disk out.
//!
//! A process that is kept out keeps connecting, so the refusals need no record in the store.

mod admission;
mod replacement;

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api as api;
use voldrain_types::control::{ControllerMessage, Hello};
use voldrain_types::{DiskClaim, DiskOrigin, MAX_NAME_BYTES, NodeId, Timestamp};

use self::admission::{Mismatch, check_claims, has_recorded_token};
use crate::node::Node;
use crate::{Output, Reconciler, StreamId};

const MAX_DISK_COUNT: usize = 64;
const MAX_TOKEN_COUNT: usize = 256;
const MAX_REFUSAL_COUNT: usize = 4096;
/// A process that is kept out connects several times a second, so after this long it has stopped.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(3);
/// How long an ephemeral disk may wait for its volumes to fail over before it is reported.
const EPHEMERAL_REPORT_DELAY: Duration = Duration::from_secs(5);
/// Bounds the warnings that name one refusal each.
const MAX_WARNING_COUNT: usize = 20;

struct Refusal {
    /// The latest one, without its inventory.
    hello: Hello,
    mismatch: Mismatch,
    first_at: Timestamp,
    last_at: Timestamp,
    /// Set from the second attempt, because a single `Hello` may be a delayed one of an earlier run.
    is_reported: bool,
}

impl Refusal {
    fn describe(&self) -> String {
        let Hello { name, replication_endpoint, disks, .. } = &self.hello;
        let ids = Vec::from_iter(disks.iter().map(|claim| claim.id.to_string())).join(", ");
        format!("node {name} at {replication_endpoint} is kept out, because its disk {ids} {}", self.mismatch)
    }
}

/// The processes that are kept out, by node name and replication endpoint.
#[derive(Default)]
pub(crate) struct Refusals(BTreeMap<(String, String), Refusal>);

impl Refusals {
    fn iter_for_name<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Refusal> {
        let range = self.0.range((name.to_owned(), String::new())..);
        range.take_while(move |((other, _), _)| other == name).map(|(_, refusal)| refusal)
    }
}

fn get_refusal_key(hello: &Hello) -> (String, String) {
    (hello.name.clone(), hello.replication_endpoint.to_string())
}

fn validate_claims(claims: &[DiskClaim]) -> Result<(), String> {
    let is_valid = |claim: &DiskClaim| {
        (1..=MAX_TOKEN_COUNT).contains(&claim.tokens.len()) && claim.node_name.len() <= MAX_NAME_BYTES
    };
    if !(1..=MAX_DISK_COUNT).contains(&claims.len()) || !claims.iter().all(is_valid) {
        return Err(format!(
            "a node must have 1 to {MAX_DISK_COUNT} disks, each with 1 to {MAX_TOKEN_COUNT} generation tokens \
             and a node name of at most {MAX_NAME_BYTES} bytes"
        ));
    }
    Ok(())
}

impl Reconciler {
    /// Returns the node that has recorded one of `claims` as a current disk.
    fn find_disk_owner(&self, claims: &[DiskClaim]) -> Option<NodeId> {
        let is_owner = |node: &&Node| {
            let disks = &node.record.disks;
            claims.iter().any(|claim| {
                let is_migrating = disks.is_unrecorded()
                    && claim.node_name == node.record.name
                    && claim.get_cluster() == Some(self.cluster.id);
                is_migrating || disks.find_current(claim.id).is_some()
            })
        };
        self.nodes.values().find(is_owner).map(|node| node.record.id)
    }

    /// Returns the node as which `hello` connects: the one with its name, or else the one with its disks,
    /// which is then renamed. Refuses the disk of another cluster.
    pub(crate) fn identify_node(
        &mut self,
        stream: StreamId,
        hello: &Hello,
    ) -> Result<Option<NodeId>, String> {
        validate_claims(&hello.disks)?;
        let named = self.node_names.get(&hello.name).copied();
        let mut clusters = hello.disks.iter().filter_map(DiskClaim::get_cluster);
        let Some(cluster) = clusters.find(|cluster| *cluster != self.cluster.id) else {
            return Ok(named.or_else(|| self.find_disk_owner(&hello.disks)));
        };
        if named.is_some_and(|id| self.is_accepted(id, hello)) {
            // The identifiers of its replicas mean other replicas in this cluster.
            self.outputs.push_back(Output::Send { stream, message: ControllerMessage::SetDataAside });
            return Err(format!("the data of cluster {cluster} must be set aside before the node joins"));
        }
        Err(self.refuse_disks(hello, Mismatch::OtherCluster(cluster)))
    }

    /// Whether the store has the tokens of all disks in `hello`.
    fn is_accepted(&self, id: NodeId, hello: &Hello) -> bool {
        hello.disks.iter().all(|claim| has_recorded_token(&self.nodes[&id].record.disks, claim))
    }

    /// Refuses a process whose disks are not those of node `id`, or of a new node for `None`.
    pub(crate) fn check_disks(
        &mut self,
        stream: StreamId,
        id: Option<NodeId>,
        hello: &Hello,
    ) -> Result<(), String> {
        let result = match id {
            Some(id) => self.check_known_disks(stream, id, hello),
            None if hello.disks.iter().any(|claim| claim.origin == DiskOrigin::Unidentified) => {
                Err(Mismatch::Unknown)
            }
            None => Ok(()),
        };
        result.map_err(|mismatch| self.refuse_disks(hello, mismatch))
    }

    fn check_known_disks(&mut self, stream: StreamId, id: NodeId, hello: &Hello) -> Result<(), Mismatch> {
        let record = &self.nodes[&id].record;
        let result = check_claims(record, &hello.disks, hello.shard_count);
        let is_displaced = match result {
            Err(Mismatch::Empty) if hello.has_ephemeral_disks && self.replace_ephemeral_disks(id, hello) => {
                return Ok(());
            }
            Err(Mismatch::Superseded) => true,
            Err(Mismatch::Cloned) => hello.run != self.nodes[&id].record.run,
            _ => false,
        };
        if is_displaced {
            self.outputs.push_back(Output::Send { stream, message: ControllerMessage::DiskSuperseded });
        }
        result
    }

    /// Records the refusal, and returns its text.
    fn refuse_disks(&mut self, hello: &Hello, mismatch: Mismatch) -> String {
        let previous = self.refusals.0.remove(&get_refusal_key(hello));
        let previous = previous.filter(|previous| previous.hello.run == hello.run);
        let first_at = previous.as_ref().map_or(self.now, |previous| previous.first_at);
        let is_failing_over = hello.has_ephemeral_disks && self.now < first_at + EPHEMERAL_REPORT_DELAY;
        let refusal = Refusal {
            hello: Hello { inventory: None, ..hello.clone() },
            mismatch,
            first_at,
            last_at: self.now,
            is_reported: previous.is_some() && !is_failing_over,
        };
        let description = self.describe_refusal(&refusal);
        let is_new = refusal.is_reported && previous.is_some_and(|previous| !previous.is_reported);
        self.change_count += u64::from(is_new);
        if let Some(&id) = self.node_names.get(&hello.name).filter(|_| is_new) {
            self.log_node_event("disk-refused", id, refusal.describe());
            self.mark_node_dirty(id);
        }
        if self.refusals.0.len() < MAX_REFUSAL_COUNT {
            self.refusals.0.insert(get_refusal_key(hello), refusal);
        }
        description
    }

    /// Gives the node the name under which its disks have connected. No other node has that name.
    pub(crate) fn rename_node(&mut self, id: NodeId, name: &str) {
        let previous = self.get_node_name(id).to_owned();
        if previous != name {
            self.node_names.remove(&previous);
            assert!(self.node_names.insert(name.to_owned(), id).is_none(), "two nodes are named {name}");
            self.update_node(id, |record| name.clone_into(&mut record.name));
            self.log_node_event(
                "node-renamed",
                id,
                format!("the disk of {previous} connected under this name"),
            );
        }
    }

    pub(crate) fn forget_refusal(&mut self, hello: &Hello) {
        self.refusals.0.remove(&get_refusal_key(hello));
    }

    /// Records the tokens that a connected node has saved in answer to `AdvanceGeneration`.
    pub(crate) fn handle_advanced_generation(&mut self, id: NodeId, claims: &[DiskClaim]) {
        let record = &self.nodes[&id].record;
        if validate_claims(claims).is_ok() && check_claims(record, claims, record.shard_count).is_ok() {
            self.update_node(id, |record| record.disks.admit(claims));
        }
    }

    pub(crate) fn run_disk_checks(&mut self) {
        let expired =
            self.refusals.0.extract_if(.., |_, refusal| self.now >= refusal.last_at + REFUSAL_LIFETIME);
        self.change_count += expired.count() as u64;
        self.finish_replacements();
    }

    fn describe_refusal(&self, refusal: &Refusal) -> String {
        let name = &refusal.hello.name;
        let remedy = match self.node_names.get(name).map(|id| &self.nodes[id]) {
            Some(node) if self.is_accepted(node.record.id, &refusal.hello) => {
                "it has been accepted".to_owned()
            }
            Some(node) if node.is_reachable() => {
                format!("stop that process, because {name} is online at {}", node.record.replication_endpoint)
            }
            Some(_) => {
                format!(
                    "start the node with its own disk mounted, or accept this one with `voldrain replace node {name}`"
                )
            }
            None => "check the node's name and controller endpoints and the controller's store, or give a new node an \
                empty data directory".to_owned(),
        };
        format!("{}; {remedy}", refusal.describe())
    }

    pub(crate) fn list_refused_disks(&self, id: NodeId) -> Vec<api::RefusedDisk> {
        let refusals = self.refusals.iter_for_name(self.get_node_name(id));
        let unresolved =
            refusals.filter(|refusal| refusal.is_reported && !self.is_accepted(id, &refusal.hello));
        Vec::from_iter(unresolved.map(|refusal| api::RefusedDisk {
            ids: refusal.hello.disks.iter().map(|claim| claim.id.0).collect(),
            reason: refusal.mismatch.get_reason(),
            replication_endpoint: refusal.hello.replication_endpoint.to_string(),
            message: self.describe_refusal(refusal),
        }))
    }

    /// Returns a sentence about a process that is kept out under the node's name.
    pub(crate) fn describe_refused_disk(&self, id: NodeId) -> Option<String> {
        self.list_refused_disks(id).into_iter().next().map(|refused| refused.message)
    }

    pub(crate) fn list_disk_warnings(&self) -> Vec<String> {
        let mut refusals = self.refusals.0.values().filter(|refusal| refusal.is_reported);
        let mut warnings = Vec::from_iter(
            refusals.by_ref().take(MAX_WARNING_COUNT).map(|refusal| self.describe_refusal(refusal)),
        );
        if let count @ 1.. = refusals.count() {
            warnings.push(format!(
                "{count} more nodes are kept out because of their disks; see `voldrain get nodes`"
            ));
        }
        let lost = self.node_names.values().copied().filter(|id| self.nodes[id].record.disks.is_lost());
        let names = self.abbreviate_node_names(lost);
        if !names.is_empty() {
            warnings.push(format!(
                "the disk of {names} is declared lost; start the node with an empty disk, or run `voldrain delete node`"
            ));
        }
        warnings
    }
}
