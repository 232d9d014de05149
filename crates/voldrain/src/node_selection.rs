//! Selects nodes by name and by failure domain.

use anyhow::{Result, ensure};
use voldrain_api::Client;

#[derive(clap::Args)]
pub struct NodeSelection {
    #[arg(value_name = "NODE", required_unless_present = "failure_domains")]
    nodes: Vec<String>,
    /// Also select all nodes of this failure domain. May be repeated
    #[arg(long = "failure-domain", value_name = "DOMAIN")]
    failure_domains: Vec<String>,
}

impl NodeSelection {
    pub async fn resolve_names(self, client: &Client) -> Result<Vec<String>> {
        let mut names = self.nodes;
        if self.failure_domains.is_empty() {
            return Ok(names);
        }
        let nodes = client.list_nodes(&Default::default()).await?;
        for domain in &self.failure_domains {
            ensure!(
                nodes.iter().any(|node| node.failure_domain == *domain),
                "no node is in the failure domain {domain:?}"
            );
        }
        for node in nodes {
            if self.failure_domains.contains(&node.failure_domain) && !names.contains(&node.name) {
                names.push(node.name);
            }
        }
        Ok(names)
    }
}
