//! Identity belongs to the disk: a process joins as a node only with that node's recorded disks.
//!
//! Before each start a disk saves a new random token, and the store records it with the next generation
//! before the node gets its snapshot. A disk is current if it holds the store's token. So of two copies
//! only the one that started last is admitted, and a crash between any two steps locks no disk out.
//!
//! A process that is refused keeps connecting, so the refusals need no record in the store.

pub(crate) mod additional;
pub(crate) mod claims;
mod commands;
pub(crate) mod evacuation;
pub(crate) mod loss;
pub(crate) mod replacement;

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api as api;
use voldrain_types::control::{ControllerMessage, Hello};
use voldrain_types::{DiskClaim, DiskOrigin, MAX_NAME_BYTES, NodeId, Timestamp};

use self::claims::{Mismatch, check_claims, has_recorded_token};
use self::replacement::finish_replacements;
use crate::records::hash_identity_key;
use crate::state::{ClusterState, Node};

const MAX_DISK_COUNT: usize = 64;
const MAX_TOKEN_COUNT: usize = 256;
const MAX_REFUSAL_COUNT: usize = 4096;
/// A process that is refused connects several times a second, so after this long it has stopped.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(3);
/// How long an ephemeral disk may wait for its volumes to fail over before it is reported.
const EPHEMERAL_REPORT_DELAY: Duration = Duration::from_secs(5);
/// Bounds the warnings that name one refusal each.
pub(crate) const MAX_WARNING_COUNT: usize = 20;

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
        format!("node {name} at {replication_endpoint} is refused, because its disk {ids} {}", self.mismatch)
    }
}

/// Why a stream is refused.
pub(crate) struct Rejection {
    pub reason: String,
    /// Tells the process what to do with its disks.
    pub notice: Option<Box<ControllerMessage>>,
}

impl From<String> for Rejection {
    fn from(reason: String) -> Self {
        Self { reason, notice: None }
    }
}

#[derive(Default)]
pub(crate) struct DiskAdmission {
    /// The processes that are refused, by node name and replication endpoint.
    refusals: BTreeMap<(String, String), Refusal>,
    evacuations: evacuation::Evacuations,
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

impl DiskAdmission {
    fn iter_refusals<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Refusal> {
        let range = self.refusals.range((name.to_owned(), String::new())..);
        range.take_while(move |((other, _), _)| other == name).map(|(_, refusal)| refusal)
    }

    /// Returns the node as which `hello` connects: the one with its name, or else the one with its disks,
    /// which is then renamed. Refuses the disk of another cluster.
    pub fn find_node(
        &mut self,
        cluster: &mut ClusterState,
        hello: &Hello,
    ) -> Result<Option<NodeId>, Rejection> {
        validate_claims(&hello.disks)?;
        additional::validate_found_disks(&hello.found_disks)?;
        let named = cluster.index.node_names.get(&hello.name).copied();
        let Some(other) =
            hello.disks.iter().filter_map(DiskClaim::get_cluster).find(|id| *id != cluster.record.id)
        else {
            return named.map_or_else(|| self.find_renamed_node(cluster, hello), |id| Ok(Some(id)));
        };
        if named.is_some_and(|id| is_accepted(cluster, id, hello)) {
            // The identifiers of its replicas mean other replicas in this cluster.
            let reason = format!("the data of cluster {other} must be set aside before the node joins");
            return Err(Rejection { reason, notice: Some(Box::new(ControllerMessage::SetDataAside)) });
        }
        Err(self.refuse_disks(cluster, hello, Mismatch::OtherCluster(other)).into())
    }

    /// Returns the node whose disks connect under the unused name of `hello`. Every node knows their ids and tokens,
    /// so with a certificate for another name only the identity key proves them.
    fn find_renamed_node(
        &mut self,
        cluster: &mut ClusterState,
        hello: &Hello,
    ) -> Result<Option<NodeId>, Rejection> {
        let Some(id) = find_disk_owner(cluster, &hello.disks) else { return Ok(None) };
        let record = &cluster.nodes[&id].record;
        let is_proven =
            record.identity_key_hash.is_some() && record.identity_key_hash == hash_identity_key(hello);
        if is_proven || !cluster.config.authenticates_nodes {
            return Ok(Some(id));
        }
        let mismatch = Mismatch::UnprovenRename(record.name.clone());
        Err(self.refuse_disks(cluster, hello, mismatch).into())
    }

    /// Refuses a process whose disks are not those of node `id`, or of a new node for `None`.
    pub fn check_disks(
        &mut self,
        cluster: &mut ClusterState,
        id: Option<NodeId>,
        hello: &Hello,
    ) -> Result<(), Rejection> {
        let record = id.map(|id| &cluster.nodes[&id].record);
        let result = match record {
            Some(record) => check_claims(record, &hello.disks, hello.shard_count),
            None if hello.disks.iter().any(|claim| claim.origin == DiskOrigin::Unidentified) => {
                Err(Mismatch::Unknown)
            }
            None => Ok(()),
        };
        let Err(mismatch) = result else { return Ok(()) };
        let is_other_run = record.is_some_and(|record| record.run != hello.run);
        let is_displaced = mismatch == Mismatch::Superseded || (mismatch == Mismatch::Cloned && is_other_run);
        let notice = is_displaced.then(|| Box::new(ControllerMessage::DiskSuperseded));
        Err(Rejection { reason: self.refuse_disks(cluster, hello, mismatch), notice })
    }

    /// Gives the node the name under which its disks have connected. No other node has that name.
    pub fn admit_node(&mut self, cluster: &mut ClusterState, id: NodeId, hello: &Hello) {
        self.refusals.remove(&get_refusal_key(hello));
        let previous = cluster.get_node_name(id).to_owned();
        if cluster.update_node(id, |record| record.name.clone_from(&hello.name)) {
            cluster.log_node_event(
                "node-renamed",
                id,
                format!("the disk of {previous} connected under this name"),
            );
        }
    }

    /// Records the refusal, and returns its text.
    fn refuse_disks(&mut self, cluster: &mut ClusterState, hello: &Hello, mismatch: Mismatch) -> String {
        let previous = self.refusals.remove(&get_refusal_key(hello));
        let previous = previous.filter(|previous| previous.hello.run == hello.run);
        let first_at = previous.as_ref().map_or(cluster.now, |previous| previous.first_at);
        let is_failing_over = hello.has_ephemeral_disks && cluster.now < first_at + EPHEMERAL_REPORT_DELAY;
        let refusal = Refusal {
            hello: Hello { inventory: None, ..hello.clone() },
            mismatch,
            first_at,
            last_at: cluster.now,
            is_reported: previous.is_some() && !is_failing_over,
        };
        let description = describe_refusal(cluster, &refusal);
        let is_new = refusal.is_reported && previous.is_some_and(|previous| !previous.is_reported);
        cluster.change_count += u64::from(is_new);
        if let Some(&id) = cluster.index.node_names.get(&hello.name) {
            let has_erased_disks = hello.has_ephemeral_disks
                && cluster.nodes[&id].record.has_ephemeral_disks
                && refusal.mismatch == Mismatch::Empty;
            let observed = cluster.observe_node(id);
            (observed.has_refused_process, observed.has_erased_disks) = (true, has_erased_disks);
            if is_new {
                cluster.log_node_event("disk-refused", id, refusal.describe());
                cluster.mark_node_dirty(id);
            }
        }
        if self.refusals.len() < MAX_REFUSAL_COUNT {
            self.refusals.insert(get_refusal_key(hello), refusal);
        }
        description
    }

    pub fn run_periodic_checks(&mut self, cluster: &mut ClusterState) {
        let expired =
            self.refusals.extract_if(.., |_, refusal| cluster.now >= refusal.last_at + REFUSAL_LIFETIME);
        cluster.change_count += expired.count() as u64;
        finish_replacements(cluster);
        additional::check_additional_disks(cluster);
        self.replace_ephemeral_disks(cluster);
        self.evacuations.advance(cluster);
    }

    pub fn list_refused_disks(&self, cluster: &ClusterState, id: NodeId) -> Vec<api::RefusedDisk> {
        let refusals = self.iter_refusals(cluster.get_node_name(id));
        let unresolved =
            refusals.filter(|refusal| refusal.is_reported && !is_accepted(cluster, id, &refusal.hello));
        Vec::from_iter(unresolved.map(|refusal| api::RefusedDisk {
            ids: refusal.hello.disks.iter().map(|claim| claim.id.0).collect(),
            reason: refusal.mismatch.get_reason(),
            replication_endpoint: refusal.hello.replication_endpoint.to_string(),
            message: describe_refusal(cluster, refusal),
        }))
    }

    /// Returns a sentence about a process that is refused under the node's name.
    pub fn describe_refused_disk(&self, cluster: &ClusterState, id: NodeId) -> Option<String> {
        self.list_refused_disks(cluster, id).into_iter().next().map(|refused| refused.message)
    }

    /// Returns a sentence while nodes of another cluster connect to a store that has no volume.
    pub fn describe_lost_store(&self, cluster: &ClusterState) -> Option<String> {
        let refusal = self.refusals.values().find(|refusal| indicates_lost_store(cluster, refusal))?;
        Some(describe_refusal(cluster, refusal))
    }

    /// Returns each other cluster whose nodes are refused, with the one that has seen its highest revision.
    pub fn list_foreign_clusters(&self) -> BTreeMap<uuid::Uuid, (String, voldrain_types::StoreRevision)> {
        let mut refusals = Vec::from_iter(self.refusals.values());
        refusals.sort_by_key(|refusal| refusal.hello.seen_revision);
        BTreeMap::from_iter(refusals.into_iter().filter_map(|Refusal { hello, mismatch, .. }| {
            let Mismatch::OtherCluster(id) = mismatch else { return None };
            Some((*id, (hello.name.clone(), hello.seen_revision)))
        }))
    }

    pub fn list_disk_warnings(&self, cluster: &ClusterState) -> Vec<String> {
        let mut refusals = self.refusals.values().filter(|refusal| refusal.is_reported);
        let mut warnings = Vec::from_iter(
            refusals.by_ref().take(MAX_WARNING_COUNT).map(|refusal| describe_refusal(cluster, refusal)),
        );
        if let count @ 1.. = refusals.count() {
            warnings.push(format!(
                "{count} more nodes are refused because of their disks; see `voldrain get nodes`"
            ));
        }
        let lost =
            cluster.index.node_names.values().copied().filter(|id| cluster.nodes[id].record.disks.is_lost());
        let names = cluster.abbreviate_node_names(lost);
        if !names.is_empty() {
            warnings.push(format!(
                "the disk of {names} is declared lost; start the node with an empty disk, or run `voldrain delete node`"
            ));
        }
        warnings
    }
}

/// Returns the node that has recorded one of `claims` as a current disk.
fn find_disk_owner(cluster: &ClusterState, claims: &[DiskClaim]) -> Option<NodeId> {
    let is_owner = |node: &&Node| {
        let disks = &node.record.disks;
        claims.iter().any(|claim| {
            let is_migrating = disks.is_unrecorded()
                && claim.node_name == node.record.name
                && claim.get_cluster() == Some(cluster.record.id);
            is_migrating || disks.find_current(claim.id).is_some()
        })
    };
    cluster.nodes.values().find(is_owner).map(|node| node.record.id)
}

/// Whether the store has the tokens of all disks in `hello`.
fn is_accepted(cluster: &ClusterState, id: NodeId, hello: &Hello) -> bool {
    hello.disks.iter().all(|claim| has_recorded_token(&cluster.nodes[&id].record.disks, claim))
}

/// Records the tokens that a connected node has saved in answer to `AdvanceGeneration`.
pub fn record_advanced_generation(cluster: &mut ClusterState, id: NodeId, claims: &[DiskClaim]) {
    let record = &cluster.nodes[&id].record;
    if validate_claims(claims).is_ok() && check_claims(record, claims, record.shard_count).is_ok() {
        cluster.update_node(id, |record| record.disks.admit(claims));
    }
}

fn indicates_lost_store(cluster: &ClusterState, refusal: &Refusal) -> bool {
    cluster.volumes.is_empty()
        && matches!(refusal.mismatch, Mismatch::OtherCluster(_))
        && !cluster.index.node_names.contains_key(&refusal.hello.name)
}

fn describe_refusal(cluster: &ClusterState, refusal: &Refusal) -> String {
    let name = &refusal.hello.name;
    if let Mismatch::UnprovenRename(recorded_name) = &refusal.mismatch {
        return format!(
            "{}; to rename that node, first start it once as {recorded_name} with release 0.4.0 or later, and otherwise \
             revoke the certificate of {name}",
            refusal.describe()
        );
    }
    let remedy = match cluster.index.node_names.get(name).map(|id| &cluster.nodes[id]) {
        Some(node) if is_accepted(cluster, node.record.id, &refusal.hello) => {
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
        None if indicates_lost_store(cluster, refusal) => "the control store may be lost: keep the node's data, \
            check the controller's data_dir or etcd_prefix and the node's controller endpoints; then restore a \
            backup with `voldrain controller restore`, or run `voldrain recover store --from-nodes`".to_owned(),
        None => "check the node's name and controller endpoints and the controller's store, or give a new node an \
            empty data directory".to_owned(),
    };
    format!("{}; {remedy}", refusal.describe())
}
