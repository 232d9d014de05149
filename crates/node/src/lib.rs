//! The node daemon: the sockets, threads and clocks around the NVMe target, replication and storage.
//!
//! Each shard owns a replicator, a store on each disk and an NVMe
//! target. A volume belongs to one shard and so do all connections of one host; a request for another
//! shard's volume crosses by an ordered mailbox. The shards share as few threads as their
//! load allows. The control thread does everything else.

mod additional_disks;
mod config;
mod control;
mod data_directory;
mod disk;
mod disk_paths;
mod disk_space;
mod latency_histogram;
mod metrics;
mod resource_limits;
mod revocations;
mod secret_keys;
mod shard;
mod socket;

use anyhow::{Context, Result, bail};
use voldrain_node_core::Exit;
use voldrain_transport::{Credentials, Identity, TlsFiles};
use voldrain_types::RunId;

use additional_disks::AdditionalDisks;
pub use config::NodeArgs;
use config::NodeConfig;
use data_directory::{DataDirectory, NodeLayout};
use resource_limits::ResourceLimits;

/// How long the end of a run waits for its last writes to the data directory.
const SAVE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);

/// Runs a node until SIGTERM or SIGINT, and then until the controller has retired it.
pub fn run(arguments: NodeArgs) -> Result<()> {
    let mut config = NodeConfig::load(arguments)?;
    let limit_bytes = ResourceLimits::get_current().memory_bytes;
    let used_bytes =
        config.buffer_memory_bytes as u64 + config.disk.cache_bytes * config.disk.disk_count as u64;
    if used_bytes > limit_bytes / 2 {
        tracing::warn!(
            used_bytes,
            limit_bytes,
            "buffer_memory and cache_size exceed half of the memory limit"
        );
    }
    loop {
        match run_once(&config)? {
            Exit::Stop => return Ok(()),
            Exit::Failed(reason) => bail!(reason),
            Exit::Restart | Exit::SetDataAside => {
                config.disk_paths = config.reload_disk_paths().unwrap_or(config.disk_paths)
            }
        }
    }
}

fn run_once(config: &NodeConfig) -> Result<Exit> {
    let credentials = config.tls_directory.as_deref().map(|directory| {
        Credentials::load_for(&TlsFiles::in_directory(directory), &Identity::Node(config.name.clone()))
    });
    let credentials = credentials.transpose().context("cannot load the credentials in tls_dir")?;
    let endpoint = config.replication.get_advertised_endpoint(config.replication.address.port()).to_string();
    // Opening the data directory converts its identity, after which release 0.1.0 cannot start again.
    let migrations =
        disk::plan_migrations(&data_directory::list_shard_paths(&config.data_directory)?, &config.disk)?;
    if !migrations.is_empty() {
        control::controller_probe::wait_for_controller(&config.controllers, credentials.as_ref())?;
    }
    let shard_count = config.shard_count.or_else(|| {
        data_directory::find_inherited_shard_count(
            &config.data_directory,
            &config.disk_paths.additional,
            &config.name,
        )
    });
    let directory = DataDirectory::open(&config.data_directory, &config.name, shard_count, endpoint.clone())
        .with_context(|| format!("cannot use data directory {}", config.data_directory.display()))?;
    voldrain_disk_io::limit_pool_size(
        ResourceLimits::get_current().get_pool_size(directory.get_shard_count(), config.disk.disk_count)?,
    );
    disk::run_migrations(migrations, &config.disk)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listeners = runtime.block_on(async { control::Listeners::bind(config) })?;

    let run = RunId(rand::random());
    let (event_sender, events) = tokio::sync::mpsc::unbounded_channel();
    let layout = NodeLayout {
        node_name: config.name.clone(),
        shard_count: directory.get_shard_count(),
        replication_endpoint: endpoint,
        data_directory_claim: directory.get_claim(),
    };
    let (mut disks, mut disk_events) =
        AdditionalDisks::start(&config.disk_paths.additional, layout, config.disk.clone())?;
    let (shards, threads) = shard::start_shards(config, &directory, run, event_sender)?;
    disks.wait_for_start(&mut disk_events, &shards);
    let disks = std::rc::Rc::new(std::cell::RefCell::new(disks));
    let directory = std::sync::Arc::new(directory);
    let service = control::serve(
        config.clone(),
        credentials,
        control::Storage { directory: directory.clone(), additional_disks: disks.clone(), disk_events },
        listeners,
        run,
        shards.clone(),
        events,
    );
    let tasks = tokio::task::LocalSet::new();
    let result = tasks.block_on(&runtime, service);
    let stop_result = shard::stop_shards(&shards, threads);
    drop(tasks);
    disks.borrow_mut().stop(SAVE_TIMEOUT);
    runtime.shutdown_timeout(SAVE_TIMEOUT);
    tracing::info!("node stopped");
    let exit = result?;
    stop_result?;
    if exit == Exit::SetDataAside {
        directory.set_data_aside(&config.name).context("cannot set the data of another cluster aside")?;
    } else if let Err(error) = directory.mark_closed() {
        tracing::warn!(error = format!("{error:#}"), "cannot record the clean stop");
    }
    Ok(exit)
}
