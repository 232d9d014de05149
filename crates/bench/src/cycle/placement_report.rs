//! The result of a placement scenario.

use serde::Serialize;

#[derive(Clone, Debug, Default, Serialize)]
pub struct PlacementReport {
    pub min_repair_count: u64,
    pub repair_count: u64,
    pub repair_s: f64,
    pub new_node_count: usize,
    pub balance_count: u64,
    pub balance_s: f64,
    /// The largest difference between a node's allocation and the mean, after the balancing.
    pub deviation_percent: f64,
}

impl std::fmt::Display for PlacementReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self {
            min_repair_count,
            repair_count,
            repair_s,
            new_node_count,
            balance_count,
            balance_s,
            deviation_percent,
        } = self;
        write!(
            formatter,
            "{repair_count} repairs in {repair_s:.1} s (the least: {min_repair_count}); {balance_count} moves in \
             {balance_s:.1} s for {new_node_count} new nodes, then even within {deviation_percent:.1}%"
        )
    }
}
