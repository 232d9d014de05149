//! The node daemon.
#![allow(dead_code)]

mod config;

pub use config::NodeArgs;

/// Runs a node until it is shut down.
pub fn run(arguments: NodeArgs) -> anyhow::Result<()> {
    let config = config::NodeConfig::load(arguments)?;
    anyhow::bail!("the data path of {config:?} is not implemented")
}
