//! The voldrain hosts of this cluster's machines.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use k8s_openapi::api::storage::v1::{CSINode, VolumeAttachment};
use kube::api::Patch;
use kube::{Api, ResourceExt};
use serde_json::json;
use uuid::Uuid;
use voldrain_api::{DeleteHostQuery, HostQuery, HostSecretRequest};
use voldrain_types::control::Endpoint;

use super::{Operator, repeat_pass};
use crate::csi::DRIVER_NAME;
use crate::enrollment::{HostRequest, HostResponse, is_same_node};

/// With the prefix and the machine's identifier, an NQN stays within its 223 bytes.
const MAX_NODE_NAME_BYTES: usize = 128;
/// A restarting node plugin is unregistered for seconds, so a host must be unused in two passes.
const DELETION_INTERVAL: Duration = Duration::from_secs(3600);
const REATTACHMENT_INTERVAL: Duration = Duration::from_secs(15);
/// Where the attacher records the NQN to which it has published a volume.
const NODE_ID_ANNOTATION: &str = "csi.alpha.kubernetes.io/node-id";

/// The node's name comes from the API server, so a machine can set no secret but its own.
fn format_host_nqn(prefix: &str, node: &str, machine_id: Uuid) -> String {
    if node.len() <= MAX_NODE_NAME_BYTES {
        return format!("{prefix}{node}:{}", machine_id.simple());
    }
    // No node's name has a colon.
    format!("{prefix}:{}:{}", Uuid::new_v5(&Uuid::NAMESPACE_DNS, node.as_bytes()), machine_id.simple())
}

pub async fn register_host(operator: &Operator, node: &str, request: HostRequest) -> Result<HostResponse> {
    let host_nqn = format_host_nqn(&operator.host_nqn_prefix, node, request.machine_id);
    let query = HostQuery { host: Some(host_nqn.clone()), ..HostQuery::default() };
    let mut host = operator.voldrain.list_hosts(&query).await?.pop();
    // A storage pod from before the change may lack the trusted networks, and would refuse a host without a secret.
    let is_secret_obsolete = !operator.settings.host_authentication
        && operator.are_online_storage_pods_current.load(Ordering::Relaxed)
        && host.as_ref().is_some_and(|host| host.has_secret);
    if request.secret.is_some() || is_secret_obsolete {
        let request =
            HostSecretRequest { host_nqn: host_nqn.clone(), secret: request.secret, ..Default::default() };
        host = Some(operator.voldrain.set_host_secret(&request).await?);
    }
    let has_secret = Some(host.as_ref().is_some_and(|host| host.has_secret));
    let paths = host.into_iter().flat_map(|host| host.paths);
    Ok(HostResponse {
        host_nqn,
        has_secret,
        endpoints: paths.map(|path| Endpoint { address: path.address, port: path.port }).collect(),
    })
}

/// Returns the NQN of each node's current machine.
async fn list_node_nqns(operator: &Operator) -> Result<HashMap<String, String>> {
    let nodes = Api::<CSINode>::all(operator.kubernetes.clone()).list(&Default::default()).await?;
    let nqns = nodes.iter().filter_map(|node| {
        let driver = node.spec.drivers.iter().find(|driver| driver.name == DRIVER_NAME)?;
        Some((node.name_any(), driver.node_id.clone()))
    });
    Ok(nqns.collect())
}

/// Kubernetes keeps a VolumeAttachment when its node's machine is reinstalled, although the volume is attached to
/// the former NQN. Marking it unattached makes the attacher publish it again, in order with any detachment.
async fn reattach_volumes(operator: &Operator) -> Result<()> {
    let node_nqns = list_node_nqns(operator).await?;
    let used_nqns: HashSet<_> = node_nqns.values().collect();
    let mut former_hosts = operator.voldrain.list_hosts(&HostQuery::default()).await?;
    former_hosts.retain(|host| {
        host.volume_count > 0
            && !used_nqns.contains(&host.host_nqn)
            && used_nqns.iter().any(|nqn| is_same_node(nqn, &host.host_nqn))
    });
    if former_hosts.is_empty() {
        return Ok(());
    }
    let api = Api::<VolumeAttachment>::all(operator.kubernetes.clone());
    for attachment in api.list(&Default::default()).await? {
        let host_nqn = attachment.annotations().get(NODE_ID_ANNOTATION);
        if attachment.metadata.deletion_timestamp.is_none()
            && attachment.status.as_ref().is_some_and(|status| status.attached)
            && former_hosts.iter().any(|host| Some(&host.host_nqn) == host_nqn)
        {
            let metadata = json!({ "resourceVersion": attachment.resource_version() });
            let patch = Patch::Merge(json!({ "metadata": metadata, "status": { "attached": false } }));
            api.patch_status(&attachment.name_any(), &Default::default(), &patch).await?;
            tracing::info!(
                host_nqn,
                attachment = attachment.name_any(),
                "reattaching a former machine's volume"
            );
        }
    }
    Ok(())
}

pub async fn reattach_volumes_forever(operator: &Operator) {
    repeat_pass("reattach volumes", REATTACHMENT_INTERVAL, async || reattach_volumes(operator).await).await;
}

async fn list_unused_hosts(operator: &Operator) -> Result<HashSet<String>> {
    let used_nqns: HashSet<_> = list_node_nqns(operator).await?.into_values().collect();
    let hosts = operator.voldrain.list_hosts(&HostQuery::default()).await?.into_iter();
    let nqns = hosts.filter(|host| host.volume_count == 0).map(|host| host.host_nqn);
    Ok(nqns.filter(|nqn| nqn.starts_with(&operator.host_nqn_prefix) && !used_nqns.contains(nqn)).collect())
}

/// Deletes the hosts of machines that have left the cluster, with their secrets.
pub async fn delete_unused_hosts_forever(operator: &Operator) {
    let mut previous_nqns = HashSet::new();
    let delete_unused_hosts = async || {
        let candidates = std::mem::take(&mut previous_nqns);
        previous_nqns = list_unused_hosts(operator).await?;
        for host_nqn in candidates.intersection(&previous_nqns) {
            operator.voldrain.delete_host(host_nqn, &DeleteHostQuery { force: true }).await?;
            tracing::info!(host_nqn, "deleted the host of a machine that has left");
        }
        Ok(())
    };
    repeat_pass("delete unused hosts", DELETION_INTERVAL, delete_unused_hosts).await;
}

#[cfg(test)]
mod tests {
    use voldrain_fuzz::fuzz_text;

    use super::*;
    use crate::enrollment::HOST_NQN_PREFIX;

    #[test]
    fn the_longest_node_names_give_distinct_valid_nqns() {
        let format =
            |node: String| format_host_nqn(&format!("{HOST_NQN_PREFIX}12345678:"), &node, Uuid::max());
        let nqns = ["a".repeat(128), "a".repeat(252), "a".repeat(253)].map(format);
        assert!(nqns.iter().all(|nqn| nqn.len() <= voldrain_api::limits::MAX_NQN_BYTES));
        assert_eq!(HashSet::<_>::from_iter(&nqns).len(), 3);
    }

    #[test]
    fn only_machines_of_one_node_name_in_one_cluster_are_the_same_node() {
        let format = |cluster: &str, node: &str, machine_id| {
            format_host_nqn(&format!("{HOST_NQN_PREFIX}{cluster}:"), node, machine_id)
        };
        for node in ["node-1".to_owned(), "a".repeat(200)] {
            let host_nqn = format("12345678", &node, Uuid::nil());
            assert!(is_same_node(&host_nqn, &format("12345678", &node, Uuid::max())));
            assert!(!is_same_node(&host_nqn, &format("12345678", &format!("{node}0"), Uuid::nil())));
            assert!(!is_same_node(&host_nqn, &format("87654321", &node, Uuid::nil())));
        }
        assert!(!is_same_node("nqn.2027-01.test:first", "nqn.2027-01.test:second"));
    }

    #[test]
    fn fuzzed_host_requests_name_only_a_host_of_their_node() {
        fuzz_text(
            &[r#"{"machine_id": "6ba7b810-9dad-11d1-80b4-00c04fd430c8", "secret": "DHHC-1:00:AAAA:"}"#],
            |text| {
                let request: HostRequest = serde_json::from_str(text).ok()?;
                let host_nqn = format_host_nqn("nqn:", "node-1", request.machine_id);
                assert_eq!(host_nqn.strip_prefix("nqn:node-1:").unwrap().parse(), Ok(request.machine_id));
                serde_json::to_string(&request).ok()
            },
        );
    }
}
