//! Restarts outdated storage pods through a rollout. Their DaemonSet never restarts one by itself.

use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use k8s_openapi::api::apps::v1::ControllerRevision;
use k8s_openapi::api::core::v1::Pod;
use kube::api::{DeleteParams, ListParams, Preconditions};
use kube::{Api, ResourceExt};
use voldrain_api::{
    HoldReason, NodeState, Rollout, RolloutAction, RolloutNode, RolloutNodePhase, RolloutState,
};

use super::guard::get_node_name;
use super::{ClusterSettings, Operator, compute_short_hash, format_selector, repeat_pass};

const NODE_CONTAINER_NAME: &str = "node";
const PASS_INTERVAL: Duration = Duration::from_secs(10);
const LABEL_PREFIX: &str = "helm-upgrade-";
/// A DaemonSet's pod has its revision's hash there, and a StatefulSet's pod its revision's name.
const HASH_LABEL: &str = "controller-revision-hash";

/// Delete a node's storage pod, as the command of a rollout
#[derive(clap::Args)]
pub struct RestartArgs {
    #[arg(long)]
    release: String,
    node: String,
}

pub fn select_storage_objects(release: &str) -> ListParams {
    ListParams::default().labels(&format_selector(release, "storage"))
}

async fn delete_pod(pods: &Api<Pod>, pod: &Pod) -> Result<()> {
    let parameters =
        DeleteParams::default().preconditions(Preconditions { uid: pod.uid(), resource_version: None });
    pods.delete(&pod.name_any(), &parameters).await?;
    Ok(())
}

pub async fn restart_storage_pod(args: RestartArgs) -> Result<()> {
    let pods = Api::<Pod>::default_namespaced(kube::Client::try_default().await?);
    let parameters = select_storage_objects(&args.release).fields(&format!("spec.nodeName={}", args.node));
    let pod = pods
        .list(&parameters)
        .await?
        .items
        .pop()
        .with_context(|| format!("{} has no storage pod", args.node))?;
    delete_pod(&pods, &pod).await
}

pub async fn upgrade_forever(operator: &Operator, cluster: &ClusterSettings) {
    // A rollout's runner waits for a pod that cannot start, for a command without a result and for its last nodes, so other loops must act.
    tokio::join!(
        repeat_pass("upgrade the storage pods", PASS_INTERVAL, async || {
            upgrade_storage_pods(operator, cluster).await
        }),
        repeat_pass("replace stopped storage pods", PASS_INTERVAL, async || {
            replace_stopped_pods(operator).await
        }),
        repeat_pass("continue the rollout of the storage pods", PASS_INTERVAL, async || {
            unblock_rollouts(operator).await
        }),
    );
}

pub fn is_node_running(pod: &Pod) -> bool {
    let mut statuses = pod.status.iter().flat_map(|status| status.container_statuses.iter().flatten());
    statuses.any(|status| {
        status.name == NODE_CONTAINER_NAME
            && status.state.as_ref().is_some_and(|state| state.running.is_some())
    })
}

/// The storage pods that are not being deleted.
struct StoragePods {
    /// Starts the label of each rollout of the newest revision.
    revision_prefix: String,
    /// The pods of the newest revision whose nodes are online.
    current: Vec<Pod>,
    outdated_online: Vec<Pod>,
    /// The pods whose nodes are offline, and stopped or retired. Any other may only be cut off from the controller.
    outdated_offline: Vec<Pod>,
}

/// Returns the pods of `component`, and the newest revision of their template.
async fn list_pods_and_revision(
    operator: &Operator,
    component: &str,
) -> Result<(Vec<Pod>, ControllerRevision)> {
    let parameters = ListParams::default().labels(&format_selector(&operator.settings.release, component));
    // Pods are listed first, so that none is newer than the newest revision.
    let pods = Api::<Pod>::default_namespaced(operator.kubernetes.clone()).list(&parameters).await?;
    let revisions =
        Api::<ControllerRevision>::default_namespaced(operator.kubernetes.clone()).list(&parameters).await?;
    let newest = revisions.into_iter().max_by_key(|revision| revision.revision);
    Ok((pods.items, newest.with_context(|| format!("the {component} pods have no revision yet"))?))
}

/// A controller that is not ready, such as one whose machine is down, does not lead.
async fn check_controllers_upgraded(operator: &Operator) -> Result<()> {
    let (pods, newest) = list_pods_and_revision(operator, "controller").await?;
    let is_ready = |pod: &&Pod| {
        let mut conditions = pod.status.iter().flat_map(|status| status.conditions.iter().flatten());
        conditions.any(|condition| condition.type_ == "Ready" && condition.status == "True")
    };
    let outdated = pods.iter().filter(|pod| pod.labels().get(HASH_LABEL) != newest.metadata.name.as_ref());
    let names = Vec::from_iter(outdated.filter(is_ready).map(ResourceExt::name_any));
    ensure!(
        names.is_empty(),
        "they wait for the upgrade of the controllers {}; if that is stuck, see `kubectl rollout status statefulset/{}`",
        names.join(", "),
        operator.settings.get_name("controller")
    );
    Ok(())
}

async fn list_storage_pods(operator: &Operator) -> Result<StoragePods> {
    let (mut pods, newest) = list_pods_and_revision(operator, "storage").await?;
    let hash = newest.labels().get(HASH_LABEL).context("the DaemonSet's revision has no hash")?;
    pods.retain(|pod| pod.metadata.deletion_timestamp.is_none());
    let nodes = operator.voldrain.list_nodes(&Default::default()).await?;
    let find_node = |pod: &Pod| nodes.iter().find(|node| Some(&*node.name) == get_node_name(pod));
    let is_online = |pod: &Pod| find_node(pod).is_some_and(|node| node.online);
    let (mut current, outdated): (Vec<_>, _) =
        pods.into_iter().partition(|pod| pod.labels().get(HASH_LABEL) == Some(hash));
    current.retain(|pod| is_online(pod));
    let (outdated_online, mut outdated_offline): (_, Vec<_>) = outdated.into_iter().partition(is_online);
    outdated_offline.retain(|pod| {
        !is_node_running(pod) || find_node(pod).is_some_and(|node| node.state == NodeState::Retired)
    });
    // The numbers start again after a reinstallation, which keeps the rollouts in the control store.
    let uid_hash = compute_short_hash(&newest.uid().unwrap_or_default());
    let revision_prefix = format!("{LABEL_PREFIX}{}-{uid_hash:.6}", newest.revision);
    Ok(StoragePods { revision_prefix, current, outdated_online, outdated_offline })
}

fn is_unfinished_upgrade(rollout: &Rollout) -> bool {
    rollout.label.starts_with(LABEL_PREFIX) && !rollout.state.is_finished()
}

async fn unblock_rollouts(operator: &Operator) -> Result<()> {
    let rollouts = operator.voldrain.list_rollouts().await?;
    for rollout in rollouts.iter().filter(|rollout| is_unfinished_upgrade(rollout)) {
        let pods = list_storage_pods(operator).await?;
        // A runner and its commands end with their operator's pod. The pods' revisions replace the results: a node that
        // has not restarted gets another turn, and one that is still outdated gets the next rollout.
        let running_pods =
            pods.current.iter().chain(&pods.outdated_online).filter(|pod| is_node_running(pod));
        let unresolved_nodes = rollout.nodes.iter().filter(|node| {
            node.phase == RolloutNodePhase::Unresolved
                && running_pods.clone().any(|pod| get_node_name(pod) == Some(&node.name))
        });
        let releases = unresolved_nodes.map(|node| RolloutAction::Release { node: node.name.clone() });
        // The nodes that it has restarted get a later revision only from the next rollout, which has its last nodes too.
        let is_superseded = rollout.state == RolloutState::Running
            && rollout.hold.as_ref().is_some_and(|hold| hold.reason == HoldReason::NodesUnavailable)
            && !rollout.label.starts_with(&pods.revision_prefix);
        for action in releases.chain(is_superseded.then_some(RolloutAction::Abort)) {
            operator.voldrain.update_rollout(&rollout.label, &action).await?;
        }
    }
    Ok(())
}

/// Whether `rollout` has yet to restart `pod`. A pod that was created after its start has a newer revision already.
fn is_restart_pending(rollout: &Rollout, pod: &Pod) -> bool {
    let is_pending = |node: &RolloutNode| {
        node.phase == RolloutNodePhase::Pending && get_node_name(pod) == Some(&node.name)
    };
    let is_older = (pod.creation_timestamp())
        .is_none_or(|time| time.0.as_millisecond() < rollout.started_at_ms.cast_signed());
    is_older && is_unfinished_upgrade(rollout) && rollout.nodes.iter().any(is_pending)
}

/// Fails while the rollout of `revision_prefix`, or an unfinished one that has yet to restart `pod`, is stopped or
/// waits for another pod. The newest revision may then be unable to start.
async fn check_revision_advances(operator: &Operator, revision_prefix: &str, pod: &Pod) -> Result<()> {
    let mut rollouts = operator.voldrain.list_rollouts().await?;
    rollouts.retain(|rollout| rollout.label.starts_with(revision_prefix) || is_restart_pending(rollout, pod));
    for rollout in rollouts {
        let is_restarting = rollout.nodes.iter().any(|node| {
            matches!(node.phase, RolloutNodePhase::Restarting | RolloutNodePhase::Unresolved)
                && get_node_name(pod) != Some(&node.name)
        });
        let is_stopped =
            matches!(rollout.state, RolloutState::Paused | RolloutState::Failed | RolloutState::Aborted);
        ensure!(
            !is_restarting && !is_stopped,
            "they wait for rollout {}, which is {}",
            rollout.label,
            rollout.state
        );
    }
    Ok(())
}

/// Such a pod serves nothing, and a rollback must replace a pod that cannot start or is refused. It may also be on a booting machine.
async fn replace_stopped_pods(operator: &Operator) -> Result<()> {
    let pods = list_storage_pods(operator).await?;
    operator.are_online_storage_pods_current.store(pods.outdated_online.is_empty(), Ordering::Relaxed);
    let mut result = Ok(());
    for pod in &pods.outdated_offline {
        check_controllers_upgraded(operator).await?;
        match check_revision_advances(operator, &pods.revision_prefix, pod).await {
            Ok(()) => delete_pod(&Api::default_namespaced(operator.kubernetes.clone()), pod).await?,
            // It may wait for a later pod of this list.
            Err(error) => result = Err(error),
        }
    }
    result
}

async fn upgrade_storage_pods(operator: &Operator, cluster: &ClusterSettings) -> Result<()> {
    let StoragePods { revision_prefix, outdated_online: online, .. } = list_storage_pods(operator).await?;
    let node_names: Vec<_> = online.iter().filter_map(get_node_name).map(str::to_owned).collect();
    let pod_uids: String = online.iter().filter_map(|pod| pod.uid()).collect();

    // A node that was down during a revision's rollout gets a rollout of its own when it returns.
    let label = format!("{revision_prefix}{}", compute_short_hash(&pod_uids));
    let is_final = |rollout: &Rollout| {
        rollout.label == label
            || rollout.state == RolloutState::Aborted && rollout.label.starts_with(&revision_prefix)
    };
    let rollouts = operator.voldrain.list_rollouts().await?;
    let mut own_rollouts = rollouts.iter().filter(|rollout| rollout.label.starts_with(LABEL_PREFIX));
    match own_rollouts.clone().find(|rollout| !rollout.state.is_finished()) {
        // An unfinished rollout restarts its pods with the newest template too.
        Some(rollout) if matches!(rollout.state, RolloutState::Running | RolloutState::Rebalancing) => {
            let node_names: Vec<_> = rollout.nodes.iter().map(|node| node.name.clone()).collect();
            run_rollout(operator, &rollout.label, rollout.wave_size, &node_names).await
        }
        // Whoever paused or aborted a rollout, or must look into its failure, also continues it.
        Some(_) => Ok(()),
        None if node_names.is_empty() || own_rollouts.any(is_final) => Ok(()),
        None => run_rollout(operator, &label, cluster.upgrade_wave_size, &node_names).await,
    }
}

async fn run_rollout(operator: &Operator, label: &str, wave_size: u32, nodes: &[String]) -> Result<()> {
    check_controllers_upgraded(operator).await?;
    let release = &operator.settings.release;
    tracing::info!(label, node_count = nodes.len(), "restarting storage pods");
    let mut command = tokio::process::Command::new("voldrain");
    command.args([
        "rollout",
        "run",
        "--daemon-only",
        "--label",
        label,
        "--wave-size",
        &wave_size.to_string(),
        "--exec",
    ]);
    // The name of a release needs no quoting.
    command.arg(format!("voldrain-kubernetes restart-storage-pod --release {release} {{node}}")).args(nodes);
    let status = command.kill_on_drop(true).status().await.context("cannot run voldrain")?;
    ensure!(status.success(), "the runner of rollout {label} ended with {status}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    /// The rollout started at 00:01:00.
    fn create_paused_rollout() -> Rollout {
        let rollout = json!({
            "label": "helm-upgrade-2-a", "state": "paused", "wave_size": 1, "wave": 1, "blockers": [],
            "started_at_ms": 60_000, "nodes": [{ "name": "node-1", "phase": "pending" }],
        });
        from_value(rollout).unwrap()
    }

    fn create_waiting_pod(created_at: &str, unready_at: &str, reason: &str) -> Pod {
        let pod = json!({
            "metadata": { "creationTimestamp": format!("1970-01-01T{created_at}Z") },
            "spec": { "nodeName": "node-1" },
            "status": {
                "conditions": [{ "type": "Ready", "status": "False", "lastTransitionTime": format!("1970-01-01T{unready_at}Z") }],
                "containerStatuses": [{ "name": "node", "state": { "waiting": { "reason": reason } } }],
            },
        });
        from_value(pod).unwrap()
    }

    #[test]
    fn rollout_protects_only_the_pods_from_before_its_start_whatever_their_status() {
        for reason in ["CrashLoopBackOff", "PodInitializing"] {
            for (created_at, expected) in [("00:00:59", true), ("00:01:01", false)] {
                let pod = create_waiting_pod(created_at, created_at, reason);
                assert_eq!(
                    is_restart_pending(&create_paused_rollout(), &pod),
                    expected,
                    "{reason}, {created_at}"
                );
            }
        }
    }

    #[test]
    #[should_panic(expected = "a pod that has been ready gets the newest revision")]
    fn rollout_protects_a_later_pod_that_has_been_ready() {
        let pod = create_waiting_pod("00:02:00", "01:00:00", "CrashLoopBackOff");
        let is_protected = is_restart_pending(&create_paused_rollout(), &pod);
        assert!(is_protected, "a pod that has been ready gets the newest revision");
    }
}
