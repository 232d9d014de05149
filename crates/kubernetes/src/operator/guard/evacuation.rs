//! Moves the replicas off a machine that is about to be deleted. Retirement assumes that the disk returns.

use std::collections::HashMap;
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
/// Marks an evacuation as ours, so that one which an operator started is never cancelled.
const CORDON_LABEL: &str = "kubernetes-evacuation";

pub fn has_deletion_taint(node: &Node) -> bool {
    let mut taints = node.spec.iter().flat_map(|spec| spec.taints.iter().flatten());
    taints.any(|taint| DELETION_TAINTS.contains(&taint.key.as_str()))
}

fn is_evacuated(storage_node: &api::Node) -> bool {
    storage_node.evacuating && storage_node.replica_count == 0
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

    async fn set_hook(&self, client: &kube::Client, node: &Node, is_held: bool) -> Result<()> {
        let machine = self
            .find_machine(node)
            .filter(|machine| machine.annotations().contains_key(HOOK_ANNOTATION) != is_held);
        let Some(machine) = machine else { return Ok(()) };
        let api = Api::<DynamicObject>::namespaced_with(
            client.clone(),
            &machine.namespace().unwrap_or_default(),
            &self.resource,
        );
        let patch = json!({ "metadata": { "annotations": { HOOK_ANNOTATION: is_held.then_some("voldrain-operator") } } });
        api.patch(&machine.name_any(), &Default::default(), &Patch::Merge(patch)).await?;
        Ok(())
    }
}

impl Guard {
    pub(super) fn is_leaving(&self, node: &Node) -> bool {
        let machine = self.machines.as_ref().and_then(|machines| machines.find_machine(node));
        has_deletion_taint(node)
            || node.annotations().get(EVACUATE_ANNOTATION).is_some_and(|value| value == "true")
            || machine.is_some_and(|machine| machine.metadata.deletion_timestamp.is_some())
    }

    pub(super) async fn reconcile_evacuations(&self, storage_nodes: &[api::Node]) -> Result<()> {
        for storage_node in storage_nodes {
            if let Err(error) = self.reconcile_evacuation(storage_node).await {
                tracing::warn!(node = storage_node.name, "cannot reconcile the evacuation: {error:#}");
            }
        }
        Ok(())
    }

    async fn reconcile_evacuation(&self, storage_node: &api::Node) -> Result<()> {
        let (voldrain, name) = (&self.operator.voldrain, &storage_node.name);
        let has_label = storage_node.cordon_labels.iter().any(|label| label == CORDON_LABEL);
        let Some(node) = self.nodes.get(&ObjectRef::new(name)) else {
            if has_label && is_evacuated(storage_node) && !storage_node.online {
                voldrain.remove_node(name, &Default::default()).await?;
                tracing::info!(node = name, "deleted the evacuated node of a machine that is gone");
            }
            return Ok(());
        };
        let is_leaving = self.is_leaving(&node);
        let label_request =
            LabelRequest { nodes: vec![name.clone()], label: CORDON_LABEL.to_owned(), reason: None };
        let evacuate_request = EvacuateRequest { nodes: vec![name.clone()], cancel: !is_leaving };
        if is_leaving && !storage_node.evacuating {
            voldrain.cordon(&label_request).await?;
            voldrain.evacuate(&evacuate_request).await?;
            tracing::info!(node = name, "evacuating a machine that is about to be deleted");
        } else if !is_leaving && has_label {
            voldrain.evacuate(&evacuate_request).await?;
            voldrain.uncordon(&label_request).await?;
        }
        Ok(())
    }

    /// Holds each Machine that has the control store or may have a replica.
    pub(super) async fn reconcile_machine_hooks(&self, storage_nodes: &HashMap<&str, &api::Node>) {
        let Some(machines) = &self.machines else { return };
        for node in self.nodes.state() {
            let is_held = match storage_nodes.get(&*node.name_any()) {
                _ if self.is_store_node(&node) => true,
                Some(storage_node) => !(self.is_leaving(&node) && is_evacuated(storage_node)),
                // voldrain does not answer, or its store is lost.
                None if storage_nodes.is_empty() && !self.is_storage_node(&node) => continue,
                None => self.is_storage_node(&node),
            };
            if let Err(error) = machines.set_hook(&self.operator.kubernetes, &node, is_held).await {
                tracing::warn!(node = node.name_any(), "cannot set the Machine's hook: {error:#}");
            }
        }
    }
}
