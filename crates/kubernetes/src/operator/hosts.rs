//! The voldrain hosts of this cluster's machines.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use k8s_openapi::api::storage::v1::CSINode;
use kube::Api;
use uuid::Uuid;
use voldrain_api::{DeleteHostQuery, HostQuery, HostSecretRequest};
use voldrain_types::control::Endpoint;

use super::{Operator, repeat_pass};
use crate::enrollment::{HostRequest, HostResponse};

/// With the prefix and the machine's identifier, an NQN stays within its 223 bytes.
const MAX_NODE_NAME_BYTES: usize = 128;
/// A restarting node plugin is unregistered for seconds, so a host must be unused in two passes.
const DELETION_INTERVAL: Duration = Duration::from_secs(3600);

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
    let host = if request.secret.is_some() {
        let request =
            HostSecretRequest { host_nqn: host_nqn.clone(), secret: request.secret, ..Default::default() };
        Some(operator.voldrain.set_host_secret(&request).await?)
    } else {
        operator
            .voldrain
            .list_hosts(&HostQuery { host: Some(host_nqn.clone()), ..HostQuery::default() })
            .await?
            .pop()
    };
    let paths = host.into_iter().flat_map(|host| host.paths);
    Ok(HostResponse {
        host_nqn,
        endpoints: paths.map(|path| Endpoint { address: path.address, port: path.port }).collect(),
    })
}

async fn list_unused_hosts(operator: &Operator) -> Result<HashSet<String>> {
    let nodes = Api::<CSINode>::all(operator.kubernetes.clone()).list(&Default::default()).await?;
    let used_nqns: HashSet<_> =
        nodes.into_iter().flat_map(|node| node.spec.drivers).map(|driver| driver.node_id).collect();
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
