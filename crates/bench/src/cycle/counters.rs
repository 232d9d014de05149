//! The cluster's own counters, kept monotonic across restarts of nodes and controllers.

use std::collections::HashMap;

use anyhow::Result;
use serde::Serialize;
use voldrain_api::{Client, ClusterSummary, Node, NodeQuery};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    pub store_transaction_count: u64,
    pub switchover_count: u64,
    pub failover_count: u64,
    pub rebuild_count: u64,
    pub delta_count: u64,
    pub catch_up_bytes: u64,
    pub single_copy_write_count: u64,
}

impl Counts {
    fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            store_transaction_count: operation(self.store_transaction_count, other.store_transaction_count),
            switchover_count: operation(self.switchover_count, other.switchover_count),
            failover_count: operation(self.failover_count, other.failover_count),
            rebuild_count: operation(self.rebuild_count, other.rebuild_count),
            delta_count: operation(self.delta_count, other.delta_count),
            catch_up_bytes: operation(self.catch_up_bytes, other.catch_up_bytes),
            single_copy_write_count: operation(self.single_copy_write_count, other.single_copy_write_count),
        }
    }

    pub fn get_increase_since(self, earlier: Self) -> Self {
        self.combine(earlier, u64::saturating_sub)
    }
}

#[derive(Debug, Default)]
pub struct CounterSampler {
    /// The last sample of each run of a node or a leader.
    samples: HashMap<String, Counts>,
    /// Distinguishes two terms of one controller.
    pub leader_term: u32,
    /// The latest sample, like `nodes`.
    pub summary: ClusterSummary,
    pub nodes: Vec<Node>,
}

impl CounterSampler {
    /// Samples the counters and returns their totals. A process must be sampled before it stops.
    pub async fn sample_counts(&mut self, client: &Client) -> Result<Counts> {
        let summary = client.get_cluster().await?;
        // A leader's counters start at zero.
        if summary.counters.store_transaction_count < self.summary.counters.store_transaction_count {
            self.leader_term += 1;
        }
        self.summary = summary;
        let counters = self.summary.counters;
        let leader_counts = Counts {
            store_transaction_count: counters.store_transaction_count,
            switchover_count: counters.switchover_count,
            failover_count: counters.failover_count,
            rebuild_count: counters.rebuild_count,
            delta_count: counters.delta_count,
            ..Counts::default()
        };
        let leader_key = format!("{}/{}", self.summary.leader, self.leader_term);
        self.nodes = client.list_nodes(&NodeQuery::default()).await?;
        let node_samples = self.nodes.iter().map(|node| {
            let (catch_up_bytes, single_copy_write_count) =
                (node.catch_up_bytes, node.single_copy_write_count);
            let counts = Counts { catch_up_bytes, single_copy_write_count, ..Counts::default() };
            (format!("{}/{}", node.name, node.run_id), counts)
        });
        for (key, counts) in node_samples.chain([(leader_key, leader_counts)]) {
            let sample = self.samples.entry(key).or_default();
            *sample = sample.combine(counts, u64::max);
        }
        Ok(self.get_totals())
    }

    pub fn get_totals(&self) -> Counts {
        self.samples
            .values()
            .fold(Counts::default(), |total, sample| total.combine(*sample, u64::saturating_add))
    }
}
