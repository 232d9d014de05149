//! Keeps a local cluster's data out of the page cache, as on a node with far more data than memory.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rustix::fs::{Advice, fadvise};
use voldrain_cluster::{DaemonKind, LocalCluster};
use walkdir::WalkDir;

use super::cgroup::remove_cgroup;

/// The file that holds the limit in version 2 of cgroups, and in version 1.
const LIMIT_FILE_NAMES: [&str; 2] = ["memory.max", "memory.limit_in_bytes"];

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Page cache (nodes on this machine)")]
pub struct CacheOptions {
    /// Limit the memory of each node, its page cache included
    #[arg(long, value_name = "SIZE", requires = "cgroup")]
    pub node_memory: Option<ByteSize>,

    /// A writable cgroup whose children have the memory controller, for --node-memory
    #[arg(long, value_name = "DIR", requires = "node_memory")]
    pub cgroup: Option<PathBuf>,

    /// Evict the nodes' files from the page cache after the prefill, and whenever a node is down
    #[arg(long)]
    pub evict_cache: bool,
}

/// Applies `CacheOptions` to the nodes of one run.
pub struct CacheControl {
    options: CacheOptions,
    /// Begins the name of each cgroup.
    prefix: String,
    cluster: LocalCluster,
}

impl CacheControl {
    /// Returns `None` if `options` asks for nothing.
    pub fn new(options: &CacheOptions, prefix: &str, cluster: Option<&LocalCluster>) -> Result<Option<Self>> {
        if options.node_memory.is_none() && !options.evict_cache {
            return Ok(None);
        }
        let cluster = cluster.context("--node-memory and --evict-cache need a local cluster")?.clone();
        let control = Self { options: options.clone(), prefix: prefix.to_owned(), cluster };
        control.limit_memory()?;
        Ok(Some(control))
    }

    fn iter_node_names(&self) -> impl Iterator<Item = &str> {
        let nodes = self.cluster.get_daemons().iter().filter(|daemon| daemon.kind == DaemonKind::Node);
        nodes.map(|daemon| daemon.name.as_str())
    }

    fn get_cgroup(&self, node: &str) -> Option<PathBuf> {
        Some(self.options.cgroup.as_ref()?.join(format!("{}-{node}", self.prefix)))
    }

    /// Moves each running node into a cgroup of its own.
    pub fn limit_memory(&self) -> Result<()> {
        let statuses =
            self.cluster.get_status()?.into_iter().filter(|status| status.kind == DaemonKind::Node);
        for status in statuses {
            if let (Some(cgroup), Some(limit), Some(pid)) =
                (self.get_cgroup(&status.name), self.options.node_memory, status.pid)
            {
                join_cgroup(&cgroup, limit, pid).with_context(|| {
                    format!("cannot limit the memory of {} in {}", status.name, cgroup.display())
                })?;
            }
        }
        Ok(())
    }

    pub async fn evict_node(&self, node: &str) -> Result<()> {
        if !self.options.evict_cache {
            return Ok(());
        }
        let directory = self.cluster.get_daemon(node)?.get_data_directory();
        tokio::task::spawn_blocking(move || evict_directory(&directory)).await?
    }

    pub async fn evict_all_nodes(&self) -> Result<()> {
        futures::future::try_join_all(self.iter_node_names().map(|node| self.evict_node(node)))
            .await
            .map(drop)
    }
}

impl Drop for CacheControl {
    /// Moves the nodes to the parent cgroup where it accepts processes, and removes the empty cgroups.
    fn drop(&mut self) {
        for cgroup in self.iter_node_names().filter_map(|node| self.get_cgroup(node)) {
            remove_cgroup(&cgroup, cgroup.parent().unwrap_or(&cgroup));
        }
    }
}

fn join_cgroup(cgroup: &Path, limit: ByteSize, pid: u32) -> Result<()> {
    ensure!(cgroup.with_file_name("cgroup.procs").exists(), "--cgroup is not a cgroup");
    fs::create_dir_all(cgroup)?;
    let limit_path = LIMIT_FILE_NAMES.iter().map(|name| cgroup.join(name)).find(|path| path.exists());
    fs::write(limit_path.context("the cgroup lacks the memory controller")?, limit.0.to_string())?;
    Ok(fs::write(cgroup.join("cgroup.procs"), pid.to_string())?)
}

fn evict_directory(directory: &Path) -> Result<()> {
    // A running node may remove a file at any time.
    let entries = WalkDir::new(directory).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    for file in entries.flat_map(|entry| File::open(entry.path())) {
        // Dirty pages are not evicted.
        file.sync_data()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}
