//! Answers the API server about each eviction of a guard, a controller or an etcd member.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use k8s_openapi::api::core::v1::Node;
use k8s_openapi::api::policy::v1::Eviction;
use kube::ResourceExt;
use kube::api::ListParams;
use kube::core::DynamicObject;
use kube::core::admission::{AdmissionRequest, AdmissionResponse, AdmissionReview};
use serde_json::json;
use voldrain_api::{Blocker, Condition, DrainRequest, ErrorKind};

use super::{DRAIN_LABEL_PREFIX, Guard, ID_LABEL, get_node_name, ignore_repetition, is_cordoned};
use crate::operator::format_selector;

/// Most drains finish within this, which saves them kubectl's retry delay of 5 s.
const RETIREMENT_TIMEOUT: Duration = Duration::from_secs(4);
/// Shorter than the webhook's timeout in the chart, after which the budget answers without a reason.
const DECISION_TIMEOUT: Duration = Duration::from_secs(9);

/// Without it, the chart's admission policy refuses the eviction of a guard that its budget does not hold.
const REVIEWED_ANNOTATION: &str = "voldrain.io/reviewed";

enum Decision {
    Allow,
    /// The client prints the reason and tries again.
    Wait(String),
}

fn describe_wait(node: &str, subject: &str, remaining_count: u64, blockers: &[Blocker]) -> Decision {
    let blocker =
        blockers.first().map(|blocker| format!("; volume {} blocks it: {}", blocker.volume, blocker.message));
    Decision::Wait(format!(
        "voldrain is {subject} {node}, {remaining_count} remaining{}",
        blocker.unwrap_or_default()
    ))
}

impl Guard {
    /// A drain takes the retirement first, then etcd's budget, and then the controllers'. Concurrent drains that
    /// took them in another order would each wait for the other.
    async fn decide_control_plane_eviction(&self, pod_name: &str, node: &Node) -> Result<Decision> {
        // An autoscaler may evict the guard only after the other pods.
        if !is_cordoned(node) || self.is_leaving(node) {
            return Ok(Decision::Allow);
        }
        let name = node.name_any();
        let condition = Condition::NodesDrained { nodes: vec![name.clone()], retire: true };
        if self.is_storage_node(node)
            && !self.operator.voldrain.wait_until(&condition, RETIREMENT_TIMEOUT).await?.satisfied
        {
            return Ok(Decision::Wait(format!(
                "this pod leaves {name} after its guard pod's eviction has retired the node"
            )));
        }
        let parameters = ListParams::default()
            .labels(&format_selector(&self.operator.settings.release, "etcd"))
            .fields(&format!("spec.nodeName={name}"));
        let mut members = self.pod_api.list(&parameters).await?.items;
        members.retain(|member| member.metadata.deletion_timestamp.is_none());
        if members.is_empty() || members.iter().any(|member| member.name_any() == pod_name) {
            return Ok(Decision::Allow);
        }
        Ok(Decision::Wait(format!("this pod leaves {name} after its etcd member")))
    }

    async fn decide_eviction(&self, pod_name: &str, is_dry_run: bool) -> Result<Decision> {
        let Some(pod) = self.pod_api.get_opt(pod_name).await? else { return Ok(Decision::Allow) };
        let Some(name) = get_node_name(&pod) else { return Ok(Decision::Allow) };
        let node = self.node_api.get(name).await?;
        // Anyone may call the webhook, so it acts only on what the API server confirms. A dry run cordons
        // nothing, and then meets the budget.
        if is_dry_run {
            return Ok(Decision::Allow);
        }
        let Some(id) = pod.labels().get(ID_LABEL) else {
            return self.decide_control_plane_eviction(pod_name, &node).await;
        };
        if !is_cordoned(&node) {
            return Ok(Decision::Wait(format!(
                "the storage node {name} is retired only while it is cordoned"
            )));
        }
        if self.is_store_node(&node) && self.is_leaving(&node) {
            return Ok(Decision::Wait(format!(
                "{name} is about to be deleted, and its disk holds voldrain's control store; move the store first"
            )));
        }
        let (voldrain, nodes) = (&self.operator.voldrain, vec![name.to_owned()]);
        let request = DrainRequest {
            nodes: nodes.clone(),
            label: format!("{DRAIN_LABEL_PREFIX}{id}"),
            retire: true,
            reason: None,
        };
        match voldrain.get_node(name).await {
            Err(error) if error.get_kind() == Some(ErrorKind::NotFound) => {
                // A controller that has lost its store knows no node, and those nodes still serve.
                if self.is_storage_node(&node) {
                    return Ok(Decision::Wait(format!(
                        "the controller does not know the storage node {name}, which may still serve volumes; see \
                         `voldrain status`, or remove the node's storage label if it has never joined"
                    )));
                }
            }
            Err(error) => return Err(error.into()),
            Ok(storage_node) => {
                // Its replicas stay in use until they are replaced, so redundancy never falls.
                if self.is_leaving(&node) && storage_node.may_hold_replicas() {
                    let result =
                        voldrain.wait_until(&Condition::NodesEvacuated { nodes }, Duration::ZERO).await?;
                    return Ok(describe_wait(
                        name,
                        "evacuating",
                        storage_node.replica_count,
                        &result.blockers,
                    ));
                }
                voldrain.drain(&request).await?;
                let result = voldrain
                    .wait_until(&Condition::NodesDrained { nodes, retire: true }, RETIREMENT_TIMEOUT)
                    .await?;
                if !result.satisfied {
                    return Ok(describe_wait(name, "retiring", result.remaining_count, &result.blockers));
                }
            }
        }
        ignore_repetition(self.budget_api.delete(pod_name, &Default::default()).await)?;
        tracing::info!(node = name, label = request.label, "allowed the drain of a retired node");
        Ok(Decision::Allow)
    }
}

/// `kubectl drain --dry-run=server` sets only the eviction's own option.
fn is_dry_run(request: &AdmissionRequest<Eviction>) -> bool {
    let options = request.object.as_ref().and_then(|eviction| eviction.delete_options.as_ref());
    request.dry_run
        || options.and_then(|options| options.dry_run.as_ref()).is_some_and(|stages| !stages.is_empty())
}

async fn review_eviction(
    State(guard): State<Arc<Guard>>,
    Json(review): Json<AdmissionReview<Eviction>>,
) -> Json<AdmissionReview<DynamicObject>> {
    let request: AdmissionRequest<Eviction> = match review.try_into() {
        Ok(request) => request,
        Err(error) => return Json(AdmissionResponse::invalid(error).into_review()),
    };
    let decision =
        tokio::time::timeout(DECISION_TIMEOUT, guard.decide_eviction(&request.name, is_dry_run(&request)))
            .await;
    let mut response = AdmissionResponse::from(&request);
    let reason = match decision.map_err(anyhow::Error::from).flatten() {
        Ok(Decision::Allow) => {
            let patch = json!([{ "op": "add", "path": "/metadata/annotations", "value": { REVIEWED_ANNOTATION: "true" } }]);
            let patch = serde_json::from_value(patch).expect("the patch is valid");
            return Json(response.with_patch(patch).expect("the patch is serializable").into_review());
        }
        Ok(Decision::Wait(reason)) => reason,
        Err(error) => format!("voldrain cannot confirm that the node is retired: {error:#}"),
    };
    response = response.deny(reason);
    // The only status after which kubectl tries again.
    response.result.code = StatusCode::TOO_MANY_REQUESTS.as_u16();
    Json(response.into_review())
}

pub fn build_router(guard: Arc<Guard>) -> Router {
    Router::new().route("/v1/eviction", post(review_eviction)).with_state(guard)
}

#[cfg(test)]
mod tests {
    use voldrain_fuzz::fuzz_text;

    use super::*;

    #[test]
    fn fuzzed_reviews_are_rejected_or_keep_their_dry_run() {
        let sample = json!({"apiVersion": "admission.k8s.io/v1", "kind": "AdmissionReview", "request": {
            "uid": "1", "name": "guard-1", "operation": "CREATE", "userInfo": {}, "dryRun": false,
            "kind": {"group": "policy", "version": "v1", "kind": "Eviction"},
            "resource": {"group": "", "version": "v1", "resource": "pods"},
            "object": {"apiVersion": "policy/v1", "kind": "Eviction", "deleteOptions": {"dryRun": ["All"]}},
        }});
        fuzz_text(&[&format!("{sample:#}")], |text| {
            let review: AdmissionReview<Eviction> = serde_json::from_str(text).ok()?;
            let request: AdmissionRequest<Eviction> = review.try_into().ok()?;
            let fields = json!(request);
            let has_stage = fields.pointer("/object/deleteOptions/dryRun/0").is_some();
            assert_eq!(is_dry_run(&request), fields["dryRun"] == true || has_stage);
            Some(text.to_owned())
        });
    }
}
