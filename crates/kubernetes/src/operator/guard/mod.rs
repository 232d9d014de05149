//! The drain guard.
//!
//! `kubectl drain` skips the pods of a DaemonSet, so each storage node also runs a guard pod whose
//! disruption budget allows no eviction. The webhook retires the node when the guard is to be evicted,
//! and then deletes the budget. `plan` has the rules.

mod evacuation;
mod plan;
mod webhook;

use std::collections::HashMap;
use std::fmt::Debug;
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use k8s_openapi::api::core::v1::{Node, Pod, ServiceAccount};
use k8s_openapi::api::policy::v1::PodDisruptionBudget;
use kube::api::{DeleteParams, ObjectMeta};
use kube::runtime::reflector::{ObjectRef, Store, store::Writer};
use kube::runtime::{WatchStreamExt, watcher};
use kube::{Api, Resource, ResourceExt};
use serde::de::DeserializeOwned;
use serde_json::json;
use voldrain_api::{self as api, LabelRequest};

use self::evacuation::Machines;
pub use self::plan::DRAIN_LABEL_PREFIX;
use self::plan::{Action, GuardPhase, GuardState, NodeState, plan_actions};
pub use self::webhook::build_router;
use super::{ClusterSettings, Operator, compute_short_hash, format_selector, repeat_pass};

const PASS_INTERVAL: Duration = Duration::from_secs(1);
const ID_LABEL: &str = "voldrain.io/guard";
const TEMPLATE_HASH_LABEL: &str = "voldrain.io/guard-template";

pub struct Guard {
    operator: Arc<Operator>,
    node_api: Api<Node>,
    pod_api: Api<Pod>,
    budget_api: Api<PodDisruptionBudget>,
    nodes: Store<Node>,
    pods: Store<Pod>,
    budgets: Store<PodDisruptionBudget>,
    machines: Option<Machines>,
    /// Owns the guard pods. `kubectl drain` skips the pods of a DaemonSet, and Karpenter those of a Node.
    owner: ServiceAccount,
    template_hash: String,
}

/// Returns a cache of the objects that match `selector`, once it is complete.
async fn start_cache<K>(api: Api<K>, kind: K::DynamicType, selector: &str) -> Result<Store<K>>
where
    K: Resource<DynamicType: Clone + Eq + Hash + Send + Sync>
        + Clone
        + Debug
        + DeserializeOwned
        + Send
        + Sync
        + 'static,
{
    let writer = Writer::new(kind);
    let store = writer.as_reader();
    let events = watcher(api, watcher::Config::default().labels(selector)).default_backoff();
    let events = events.modify(|object| object.managed_fields_mut().clear()).reflect(writer);
    tokio::spawn(events.for_each(async |event| {
        if let Err(error) = event {
            tracing::warn!("a watch failed: {error}");
        }
    }));
    store.wait_until_ready().await?;
    Ok(store)
}

/// Turns the failure of a request that has already taken effect into success.
fn ignore_repetition<T>(result: kube::Result<T>) -> kube::Result<()> {
    match result {
        Err(kube::Error::Api(status)) if status.is_already_exists() || status.is_not_found() => Ok(()),
        result => result.map(drop),
    }
}

fn is_cordoned(node: &Node) -> bool {
    // Autoscalers taint the node that they drain, and may not cordon it.
    node.spec.as_ref().is_some_and(|spec| spec.unschedulable == Some(true))
        || evacuation::has_deletion_taint(node)
}

pub fn get_node_name(pod: &Pod) -> Option<&str> {
    pod.spec.as_ref()?.node_name.as_deref()
}

impl Guard {
    /// Returns `None` if the voldrain cluster runs elsewhere.
    pub async fn start(operator: &Arc<Operator>) -> Result<Option<Arc<Self>>> {
        let Some(cluster) = &operator.settings.cluster else { return Ok(None) };
        let client = &operator.kubernetes;
        let (node_api, pod_api) = (Api::all(client.clone()), Api::default_namespaced(client.clone()));
        let budget_api = Api::default_namespaced(client.clone());
        let selector = format_selector(&operator.settings.release, "guard");
        let accounts = Api::<ServiceAccount>::default_namespaced(client.clone());
        Ok(Some(Arc::new(Self {
            operator: operator.clone(),
            nodes: start_cache(node_api.clone(), (), "").await?,
            pods: start_cache(pod_api.clone(), (), &selector).await?,
            budgets: start_cache(budget_api.clone(), (), &selector).await?,
            machines: match &cluster.machine_api_version {
                Some(version) => Some(Machines::start(client, version).await?),
                None => None,
            },
            owner: accounts.get(&operator.settings.get_name("guard")).await?,
            template_hash: compute_short_hash(&serde_json::to_string(&cluster.guard_template)?),
            node_api,
            pod_api,
            budget_api,
        })))
    }

    fn get_cluster_settings(&self) -> &ClusterSettings {
        self.operator.settings.cluster.as_ref().expect("a guard exists only for a cluster of this release")
    }

    /// Whether the chart runs a storage pod on `node`.
    fn is_storage_node(&self, node: &Node) -> bool {
        let selector = &self.get_cluster_settings().node_selector;
        selector.iter().all(|(key, value)| node.labels().get(key) == Some(value))
    }

    fn is_store_node(&self, node: &Node) -> bool {
        self.get_cluster_settings().store_nodes.contains(&node.name_any())
    }

    /// Returns the name of a guard's pod and of its budget.
    fn get_object_name(&self, id: &str) -> String {
        self.operator.settings.get_name(&format!("guard-{id}"))
    }

    fn get_object_reference<K: Resource<DynamicType = ()>>(&self, id: &str) -> ObjectRef<K> {
        ObjectRef::new(&self.get_object_name(id)).within(self.operator.kubernetes.default_namespace())
    }

    pub async fn reconcile_forever(&self) {
        repeat_pass("reconcile the guards", PASS_INTERVAL, async || self.reconcile_nodes().await).await;
    }

    async fn reconcile_nodes(&self) -> Result<()> {
        // Guards are created also while voldrain does not answer. Nothing is released then.
        let listing = self.operator.voldrain.list_nodes(&Default::default()).await;
        let storage_nodes: HashMap<_, _> =
            listing.iter().flatten().map(|node| (node.name.as_str(), node)).collect();
        let mut guards = HashMap::<String, Vec<GuardState>>::new();
        for pod in self.pods.state().iter().filter(|pod| pod.metadata.deletion_timestamp.is_none()) {
            if let (Some(node), Some(id)) = (get_node_name(pod), pod.labels().get(ID_LABEL)) {
                guards.entry(node.to_owned()).or_default().push(self.describe_guard(pod, id));
            }
        }
        for node in self.nodes.state() {
            let name = node.name_any();
            let (storage_node, guards) =
                (storage_nodes.get(&*name), guards.remove(&name).unwrap_or_default());
            let actions =
                if self.is_storage_node(&node) || self.is_store_node(&node) || storage_node.is_some() {
                    plan_actions(&self.describe_node(&node, guards, storage_node.copied()))
                } else {
                    guards
                        .into_iter()
                        .filter(|_| listing.is_ok())
                        .map(|guard| Action::DeleteGuard(guard.id))
                        .collect()
                };
            for action in actions {
                if let Err(error) = self.apply_action(&node, &action).await {
                    tracing::warn!(node = name, ?action, "{error:#}");
                }
            }
        }
        self.reconcile_machine_hooks(&storage_nodes).await;
        self.reconcile_evacuations(&listing?).await
    }

    fn describe_node(
        &self,
        node: &Node,
        guards: Vec<GuardState>,
        storage_node: Option<&api::Node>,
    ) -> NodeState {
        let labels = storage_node.iter().flat_map(|node| &node.drain_labels);
        NodeState {
            uid: node.uid().unwrap_or_default(),
            is_cordoned: is_cordoned(node),
            template_hash: self.template_hash.clone(),
            guards,
            used_ids: labels
                .filter_map(|label| label.strip_prefix(DRAIN_LABEL_PREFIX))
                .map(str::to_owned)
                .collect(),
            is_retired: storage_node.is_some_and(|node| node.state == api::NodeState::Retired),
            is_deletion_unsafe: self.is_leaving(node)
                && (self.is_store_node(node) || storage_node.is_some_and(api::Node::may_hold_replicas)),
        }
    }

    fn describe_guard(&self, pod: &Pod, id: &str) -> GuardState {
        let phase = match pod.status.as_ref().and_then(|status| status.phase.as_deref()) {
            Some("Running") => GuardPhase::Running,
            Some("Succeeded" | "Failed") => GuardPhase::Exited,
            _ => GuardPhase::Pending,
        };
        // The budget of an earlier pod with this name is about to be collected.
        let budget = self.budgets.get(&self.get_object_reference(id));
        let has_budget = budget.is_some_and(|budget| {
            budget.owner_references().iter().any(|owner| Some(&owner.uid) == pod.metadata.uid.as_ref())
        });
        let template_hash = pod.labels().get(TEMPLATE_HASH_LABEL).cloned().unwrap_or_default();
        GuardState { id: id.to_owned(), phase, has_budget, template_hash }
    }

    fn build_metadata(&self, id: &str, owner: &impl Resource<DynamicType = ()>) -> ObjectMeta {
        let mut metadata = self.get_cluster_settings().guard_template.metadata.clone().unwrap_or_default();
        metadata.name = Some(self.get_object_name(id));
        let labels = [(ID_LABEL, id), (TEMPLATE_HASH_LABEL, &self.template_hash)];
        metadata.labels.get_or_insert_default().extend(labels.map(|(key, value)| (key.into(), value.into())));
        // `kubectl drain` refuses a pod without a controller.
        metadata.owner_references = owner.controller_owner_ref(&()).map(|reference| vec![reference]);
        metadata
    }

    async fn delete_guard(&self, id: &str) -> kube::Result<()> {
        // A guard has nothing to finish, and its kubelet may be down.
        ignore_repetition(
            self.pod_api.delete(&self.get_object_name(id), &DeleteParams::default().grace_period(0)).await,
        )
    }

    async fn apply_action(&self, node: &Node, action: &Action) -> Result<()> {
        tracing::debug!(node = node.name_any(), ?action);
        match action {
            Action::CreateGuard(id) => {
                let mut spec = self.get_cluster_settings().guard_template.spec.clone().unwrap_or_default();
                spec.node_name = Some(node.name_any());
                let pod =
                    Pod { metadata: self.build_metadata(id, &self.owner), spec: Some(spec), status: None };
                ignore_repetition(self.pod_api.create(&Default::default(), &pod).await)?;
            }
            Action::CreateBudget(id) => {
                let pod = self.pods.get(&self.get_object_reference(id)).context("the guard is gone")?;
                let budget = serde_json::from_value(json!({
                    "metadata": self.build_metadata(id, &*pod),
                    // More than exist, which also holds a pod that is not ready.
                    "spec": { "minAvailable": 2, "selector": { "matchLabels": { ID_LABEL: id } } },
                }))?;
                ignore_repetition(self.budget_api.create(&Default::default(), &budget).await)?;
            }
            Action::DeleteGuard(id) => self.delete_guard(id).await?,
            Action::Release(ids) => {
                if is_cordoned(&self.node_api.get(&node.name_any()).await?) {
                    return Ok(());
                }
                for id in ids {
                    self.delete_guard(id).await?;
                    let request = LabelRequest {
                        nodes: vec![node.name_any()],
                        label: format!("{DRAIN_LABEL_PREFIX}{id}"),
                        reason: None,
                    };
                    match self.operator.voldrain.force_uncordon(&request).await {
                        // A node that holds only the control store has no labels.
                        Err(error) if error.get_kind() == Some(api::ErrorKind::NotFound) => continue,
                        result => result?,
                    };
                    tracing::info!(
                        node = node.name_any(),
                        label = request.label,
                        "released an uncordoned node"
                    );
                }
            }
        }
        Ok(())
    }
}
