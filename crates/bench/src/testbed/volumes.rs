//! Creates a run's volumes, also on a fleet in which some nodes take no replicas.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use voldrain_api::limits::MAX_VOLUMES_PER_REQUEST;
use voldrain_api::{
    ApplyRequest, ClientError, Condition, ErrorKind, HostSecret, HostSecretRequest, Node, Size, VolumeSpec,
};

use super::{REQUEST_CONCURRENCY, RETRY_INTERVAL, Testbed, log_progress};

/// Bounds the repetitions of one request that the controller refuses because of a node.
const MAX_REFUSAL_COUNT: usize = 30;
const REPAIR_TIMEOUT: Duration = Duration::from_secs(20);

/// Replaces each of `nodes` that is not in `domains` with the next of `candidates` that is in another failure domain
/// than the rest, or else with the next one. `domains` maps the usable nodes. Returns the number of replacements.
fn replace_unusable_nodes<'a>(
    nodes: &mut [String],
    domains: &HashMap<&str, &str>,
    candidates: &mut (impl Iterator<Item = &'a str> + Clone),
) -> Result<u64> {
    let mut count = 0;
    while let Some(index) = nodes.iter().position(|node| !domains.contains_key(node.as_str())) {
        let unused =
            candidates.clone().take(domains.len()).filter(|name| nodes.iter().all(|node| node != name));
        let shares_domain =
            |name: &&str| nodes.iter().any(|node| domains.get(node.as_str()) == domains.get(name));
        let replacement = unused.min_by_key(shares_domain).with_context(|| {
            format!("{} takes no replica, and only {} nodes do", nodes[index], domains.len())
        })?;
        candidates.find(|name| *name == replacement);
        nodes[index] = replacement.to_owned();
        count += 1;
    }
    Ok(count)
}

impl Testbed {
    /// Creates one attached volume for each pair of replica nodes, target first, and host index. The
    /// controller places a volume without nodes. Returns the names, which sort in the given order.
    pub async fn create_volumes(
        &self,
        set_name: &str,
        size_bytes: u64,
        placements: impl IntoIterator<Item = (Vec<String>, usize)>,
    ) -> Result<Vec<String>> {
        let prefix = self.get_name(set_name);
        let create_spec = |(index, (nodes, host_index)): (usize, (Vec<String>, usize))| VolumeSpec {
            name: format!("{prefix}-{index:07}"),
            size: Size(size_bytes),
            replica_nodes: nodes,
            hosts: vec![format!("nqn.2026-01.io.voldrain:{prefix}-host-{host_index}")],
            demotion: self.demotion,
            schedules: self.schedules.clone(),
            ..VolumeSpec::default()
        };
        let volumes: Vec<_> = placements.into_iter().enumerate().map(create_spec).collect();
        let names: Vec<_> = volumes.iter().map(|spec| spec.name.clone()).collect();
        for part in volumes.chunks(MAX_VOLUMES_PER_REQUEST) {
            self.apply_on_usable_nodes(part).await?;
        }
        self.set_host_secrets(volumes.into_iter().flat_map(|spec| spec.hosts).collect()).await?;
        self.wait_until(Condition::VolumesReady { volumes: names.clone() }).await?;
        Ok(names)
    }

    /// Waits up to `REPAIR_TIMEOUT` until no volume has two replicas in one failure domain or upgrade group.
    pub async fn wait_for_placement_repair(&self) -> Result<()> {
        let deadline = Instant::now() + REPAIR_TIMEOUT;
        loop {
            let state = self.call_leader(async |client| Ok(client.get_background().await?)).await?;
            let count = state.shared_domain_volume_count + state.shared_group_volume_count;
            if count + state.replica_move_count == 0 {
                return Ok(());
            } else if Instant::now() >= deadline {
                log_progress(format_args!(
                    "{count} volumes still have two replicas in one failure domain or upgrade group"
                ));
                return Ok(());
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn apply_on_usable_nodes(&self, specs: &[VolumeSpec]) -> Result<()> {
        // The listing of a node does not show that it has missed a heartbeat. Only the refusal names it.
        let mut refusals: Vec<String> = Vec::new();
        loop {
            let mut nodes: Vec<Node> = self.call_leader(async |_| self.list_usable_nodes().await).await?;
            nodes.retain(|node| {
                !refusals.iter().flat_map(|message| message.split(' ')).any(|word| word == node.name)
            });
            let domains = HashMap::from_iter(nodes.iter().map(|node| (&*node.name, &*node.failure_domain)));
            let mut candidates = nodes.iter().map(|node| &*node.name).cycle();
            let (mut volumes, mut replaced_count) = (specs.to_vec(), 0);
            for spec in &mut volumes {
                replaced_count += replace_unusable_nodes(&mut spec.replica_nodes, &domains, &mut candidates)?;
                spec.target_node = spec.replica_nodes.first().cloned();
            }
            match self.client.apply(&ApplyRequest { volumes, dry_run: false }).await {
                Ok(_) => {
                    self.replaced_replica_count.update(|count| count + replaced_count);
                    return Ok(());
                }
                Err(ClientError::Api(error))
                    if matches!(error.kind, ErrorKind::Conflict | ErrorKind::Unavailable)
                        && refusals.len() < MAX_REFUSAL_COUNT =>
                {
                    log_progress(format_args!("repeating the creation on other nodes: {error}"));
                    refusals.push(error.message);
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn set_host_secrets(&self, hosts: BTreeSet<String>) -> Result<()> {
        let Some(secret) = &self.host_secret else { return Ok(()) };
        (stream::iter(hosts).map(Ok).try_for_each_concurrent(REQUEST_CONCURRENCY, async |host_nqn| {
            let request = HostSecretRequest {
                host_nqn,
                secret: Some(HostSecret(secret.clone())),
                revoke_previous: false,
            };
            self.client.set_host_secret(&request).await?;
            self.wait_until(Condition::HostSecretApplied { host_nqn: request.host_nqn }).await
        }))
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replace_nodes(nodes: [&str; 3], usable_nodes: &[(&str, &str)]) -> Result<[String; 3]> {
        let (mut nodes, mut candidates) =
            (nodes.map(String::from), usable_nodes.iter().map(|node| node.0).cycle());
        replace_unusable_nodes(
            &mut nodes,
            &HashMap::from_iter(usable_nodes.iter().copied()),
            &mut candidates,
        )?;
        Ok(nodes)
    }

    #[test]
    fn a_replacement_is_in_another_failure_domain_if_there_is_one() {
        let usable_nodes = [("a", "1"), ("b", "2"), ("c", "1"), ("d", "3")];
        assert_eq!(replace_nodes(["x", "a", "b"], &usable_nodes).unwrap(), ["d", "a", "b"]);
        assert_eq!(replace_nodes(["x", "a", "b"], &usable_nodes[..3]).unwrap(), ["c", "a", "b"]);
        assert!(
            replace_nodes(["x", "a", "b"], &usable_nodes[..2])
                .unwrap_err()
                .to_string()
                .starts_with("x takes")
        );
    }
}
