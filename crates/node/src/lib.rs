//! The node daemon: the sockets, threads and clocks around the NVMe target, replication and storage.
//!
//! Each shard is an event loop that owns a replication engine, a store and an NVMe
//! target. A volume belongs to one shard and so do all connections of one host; a request for another
//! shard's volume crosses by an ordered mailbox. The control thread does everything else.

mod config;
mod control;
mod data_directory;
mod metrics;
mod secret_keys;
mod shard;
mod socket;

use anyhow::{Context, Result};
use voldrain_transport::{Credentials, Identity, TlsFiles};
use voldrain_types::RunId;

pub use config::NodeArgs;
use config::NodeConfig;
use data_directory::DataDirectory;

/// Runs a node until SIGTERM or SIGINT, and then until the controller has retired it.
pub fn run(arguments: NodeArgs) -> Result<()> {
    let config = NodeConfig::load(arguments)?;
    let credentials = config.tls_directory.as_deref().map(|directory| {
        Credentials::load_for(&TlsFiles::in_directory(directory), &Identity::Node(config.name.clone()))
    });
    let credentials = credentials.transpose().context("cannot load the credentials in tls_dir")?;
    let directory = DataDirectory::open(&config.data_directory, &config.name, config.shard_count)
        .with_context(|| format!("cannot use data directory {}", config.data_directory.display()))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listeners = runtime.block_on(async { control::Listeners::bind(&config) })?;

    let run = RunId(rand::random());
    let (event_sender, events) = tokio::sync::mpsc::unbounded_channel();
    let (shards, threads) = shard::start_shards(&config, &directory, run, event_sender)?;
    let directory = std::sync::Arc::new(directory);
    let service =
        control::serve(config, credentials, directory.clone(), listeners, run, shards.clone(), events);
    let tasks = tokio::task::LocalSet::new();
    let result = tasks.block_on(&runtime, service);
    let stop_result = shard::stop_shards(&shards, threads);
    drop(tasks);
    runtime.shutdown_background();
    tracing::info!("node stopped");
    result.and(stop_result)
}
