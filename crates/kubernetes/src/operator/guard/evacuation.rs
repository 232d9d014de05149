//! Moves the replicas off a machine that is about to be deleted. Retirement assumes that the disk returns.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use k8s_openapi::api::core::v1::Node;
use kube::api::{ApiResource, DynamicObject, GroupVersionKind, Patch};
use kube::runtime::reflector::{ObjectRef, Store};
use kube::{Api, ResourceExt};
use serde_json::json;
use voldrain_api::{self as api, EvacuateRequest, LabelRequest};

use super::{Guard, start_cache};

const EVACUATE_ANNOTATION: &str = "voldrain.io/evacuate";
const DELETION_TAINTS: [&str; 2] = ["ToBeDeletedByClusterAutoscaler", "karpenter.sh/disrupted"];
/// Cluster API keeps a deleted Machine's server until no annotation has this prefix.
const HOOK_ANNOTATION: &str = "pre-terminate.delete.hook.machine.cluster.x-k8s.io/voldrain";
/// Names a held Machine's node, whose Node may be deleted first.
const NODE_ANNOTATION: &str = "voldrain.io/node";
/// Marks an evacuation as ours, so that one which an operator started is never cancelled.
const CORDON_LABEL: &str = "kubernetes-evacuation";

pub fn has_deletion_taint(node: &Node) -> bool {
    let mut taints = node.spec.iter().flat_map(|spec| spec.taints.iter().flatten());
    taints.any(|taint| DELETION_TAINTS.contains(&taint.key.as_str()))
}

fn is_evacuated(storage_node: &api::Node) -> bool {
    storage_node.evacuating && !storage_node.may_hold_replicas()
}

fn is_running_on(storage_node: &api::Node, node: &Node) -> bool {
    let mut addresses = node.status.iter().flat_map(|status| status.addresses.iter().flatten());
    let endpoint = storage_node.nvme_endpoint.parse::<SocketAddr>();
    storage_node.online
        && endpoint
            .is_ok_and(|endpoint| addresses.any(|address| address.address.parse() == Ok(endpoint.ip())))
}

/// The Machines of Cluster API.
pub struct Machines {
    resource: ApiResource,
    store: Store<DynamicObject>,
}

impl Machines {
    pub async fn start(client: &kube::Client, version: &str) -> Result<Self> {
        let resource = ApiResource::from_gvk(&GroupVersionKind::gvk("cluster.x-k8s.io", version, "Machine"));
        let store = start_cache(Api::all_with(client.clone(), &resource), resource.clone(), "").await?;
        Ok(Self { resource, store })
    }

    fn find_machine(&self, node: &Node) -> Option<Arc<DynamicObject>> {
        let get_annotation = |key: &str| node.annotations().get(key);
        let reference =
            ObjectRef::new_with(get_annotation("cluster.x-k8s.io/machine")?, self.resource.clone());
        self.store.get(&reference.within(get_annotation("cluster.x-k8s.io/cluster-namespace")?))
    }

    /// Returns the deleted Machines that have the hook and belong to none of `nodes`, with the names of their nodes.
    fn list_orphaned_machines(&self, nodes: &[Arc<Node>]) -> Vec<(String, Arc<DynamicObject>)> {
        let used_uids: HashSet<_> = nodes.iter().filter_map(|node| self.find_machine(node)?.uid()).collect();
        let machines = self.store.state().into_iter().filter(|machine| {
            machine.metadata.deletion_timestamp.is_some()
                && machine.annotations().contains_key(HOOK_ANNOTATION)
                && machine.uid().is_none_or(|uid| !used_uids.contains(&uid))
        });
        machines.filter_map(|machine| Some((get_machine_node_name(&machine)?.to_owned(), machine))).collect()
    }

    /// Holds `machine` as that of `held_node`, or releases it. A failure is logged.
    async fn set_hook(&self, client: &kube::Client, machine: &DynamicObject, held_node: Option<&str>) {
        let annotations = machine.annotations();
        if annotations.contains_key(HOOK_ANNOTATION) == held_node.is_some()
            && annotations.get(NODE_ANNOTATION).map(String::as_str) == held_node
        {
            return;
        }
        let api = Api::<DynamicObject>::namespaced_with(
            client.clone(),
            &machine.namespace().unwrap_or_default(),
            &self.resource,
        );
        let owner = held_node.map(|_| "voldrain-operator");
        let patch =
            json!({ "metadata": { "annotations": { HOOK_ANNOTATION: owner, NODE_ANNOTATION: held_node } } });
        if let Err(error) = api.patch(&machine.name_any(), &Default::default(), &Patch::Merge(patch)).await {
            tracing::warn!(machine = machine.name_any(), "cannot set the Machine's hook: {error:#}");
        }
    }
}

fn get_machine_node_name(machine: &DynamicObject) -> Option<&str> {
    let annotation = machine.annotations().get(NODE_ANNOTATION).map(String::as_str);
    // Operators before 0.4.0 set only the hook.
    annotation.or_else(|| machine.data.pointer("/status/nodeRef/name")?.as_str())
}

impl Guard {
    pub(super) fn is_leaving(&self, node: &Node) -> bool {
        let machine = self.machines.as_ref().and_then(|machines| machines.find_machine(node));
        has_deletion_taint(node)
            || node.annotations().get(EVACUATE_ANNOTATION).is_some_and(|value| value == "true")
            || machine.is_some_and(|machine| machine.metadata.deletion_timestamp.is_some())
    }

    pub(super) async fn reconcile_evacuations(&self, storage_nodes: &[api::Node]) -> Result<()> {
        let nodes = self.nodes.state();
        let orphaned_machines =
            self.machines.iter().flat_map(|machines| machines.list_orphaned_machines(&nodes));
        let deleted_names: HashSet<_> = orphaned_machines.map(|(name, _)| name).collect();
        for storage_node in storage_nodes {
            let is_machine_deleted = deleted_names.contains(&storage_node.name);
            if let Err(error) = self.reconcile_evacuation(storage_node, is_machine_deleted).await {
                tracing::warn!(node = storage_node.name, "cannot reconcile the evacuation: {error:#}");
            }
        }
        Ok(())
    }

    async fn reconcile_evacuation(&self, storage_node: &api::Node, is_machine_deleted: bool) -> Result<()> {
        let (voldrain, name) = (&self.operator.voldrain, &storage_node.name);
        let has_label = storage_node.cordon_labels.iter().any(|label| label == CORDON_LABEL);
        let is_leaving = match self.nodes.get(&ObjectRef::new(name)) {
            Some(node) => self.is_leaving(&node),
            None if has_label && is_evacuated(storage_node) && !storage_node.online => {
                voldrain.remove_node(name, &Default::default()).await?;
                tracing::info!(node = name, "deleted the evacuated node of a machine that is gone");
                return Ok(());
            }
            None if is_machine_deleted => true,
            None => return Ok(()),
        };
        let label_request =
            LabelRequest { nodes: vec![name.clone()], label: CORDON_LABEL.to_owned(), reason: None };
        let evacuate_request = EvacuateRequest { nodes: vec![name.clone()], cancel: !is_leaving };
        if is_leaving && !storage_node.evacuating {
            voldrain.cordon(&label_request).await?;
            voldrain.evacuate(&evacuate_request).await?;
            tracing::info!(node = name, "evacuating a machine that is about to be deleted");
        } else if !is_leaving && has_label {
            voldrain.evacuate(&evacuate_request).await?;
            voldrain.force_uncordon(&label_request).await?;
        }
        Ok(())
    }

    /// Holds each Machine that has the control store or may have a replica.
    pub(super) async fn reconcile_machine_hooks(&self, storage_nodes: &HashMap<&str, &api::Node>) {
        let Some(machines) = &self.machines else { return };
        let (client, nodes) = (&self.operator.kubernetes, self.nodes.state());
        // voldrain does not answer, its store is lost, or it is a backup that may lack a node.
        let is_list_incomplete =
            storage_nodes.is_empty() || storage_nodes.values().any(|node| node.unconfirmed);
        for node in &nodes {
            let (Some(machine), name) = (machines.find_machine(node), node.name_any()) else { continue };
            let is_held = match storage_nodes.get(&*name) {
                _ if self.is_store_node(node) => true,
                Some(storage_node) => !(self.is_leaving(node) && is_evacuated(storage_node)),
                None if is_list_incomplete && !self.is_storage_node(node) => continue,
                None => self.is_storage_node(node),
            };
            machines.set_hook(client, &machine, is_held.then_some(&name)).await;
        }
        for (name, machine) in machines.list_orphaned_machines(&nodes) {
            let successor =
                self.nodes.get(&ObjectRef::new(&name)).filter(|node| machines.find_machine(node).is_some());
            let is_held = match storage_nodes.get(&*name) {
                _ if self.get_cluster_settings().store_nodes.contains(&name) => true,
                Some(storage_node) => {
                    !is_evacuated(storage_node)
                        && !successor.is_some_and(|node| is_running_on(storage_node, &node))
                }
                None => is_list_incomplete,
            };
            machines.set_hook(client, &machine, is_held.then_some(&name)).await;
        }
    }
}
