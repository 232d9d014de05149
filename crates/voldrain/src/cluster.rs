//! `cluster`: local clusters.

use std::env::current_exe;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use voldrain_api::Size;
use voldrain_cluster::{
    ClusterSpec, DaemonStatus, LocalCluster, Settings, StoreKind, merge_settings, parse_setting,
};

use crate::context::{Context, parse_size};
use crate::output::print_message;

const UP_EXAMPLES: &str = "\
Examples:
  voldrain cluster up --dir /tmp/lab --nodes 6 --failure-domains 3
  voldrain cluster up --dir /tmp/lab-2 --nodes 5 --controllers 3 --store etcd --tls
  export VOLDRAIN_CONFIG=/tmp/lab/config.toml";

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Start a cluster on loopback, write DIR/config.toml and return when it is ready
    #[command(after_help = UP_EXAMPLES)]
    Up(UpArguments),
    /// Kill every daemon. `cluster up` resumes from the data
    Down {
        #[command(flatten)]
        location: Location,
        /// Also delete the cluster's files and data
        #[arg(long)]
        remove: bool,
    },
    /// Send SIGTERM to daemons and wait until they exit
    Stop(Selection),
    /// Send SIGKILL to daemons
    Kill(Selection),
    /// Start daemons on their existing data
    Start(Selection),
    /// Send SIGSTOP to daemons
    Freeze(Selection),
    /// Send SIGCONT to daemons
    Thaw(Selection),
    /// List the daemons and their processes
    Status(Location),
}

#[derive(clap::Args)]
pub struct Location {
    /// The cluster's directory
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

#[derive(clap::Args)]
pub struct Selection {
    #[command(flatten)]
    location: Location,
    /// Such as node-0, controller-0 or etcd-0
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
}

#[derive(clap::Args)]
pub struct UpArguments {
    #[command(flatten)]
    location: Location,
    /// The number of storage nodes. An existing cluster needs the options with which it was created
    #[arg(long, value_name = "COUNT")]
    nodes: usize,
    /// Node i is in domain-(i mod COUNT) [default: one domain for each node]
    #[arg(long, value_name = "COUNT")]
    failure_domains: Option<usize>,
    /// More than one needs --store etcd
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    controllers: usize,
    #[arg(long, value_enum, default_value_t)]
    store: StoreKind,
    /// The total size of the replicas that fit on each node [default: 1TiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    node_capacity: Option<Size>,
    /// The first of a contiguous range of ports [default: a free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Create a CA in DIR/tls and use mutual TLS between voldrain processes
    #[arg(long)]
    tls: bool,
    /// A key of every node's configuration file, such as shards=2. May be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_setting)]
    node_setting: Vec<Settings>,
    /// A place for backups, such as local=file:///srv/backups. Pass its other keys as in --node-setting
    /// repositories.NAME.endpoint=URL, with absolute paths. May be repeated
    #[arg(long, value_name = "NAME=URL", value_parser = parse_repository)]
    repository: Vec<Settings>,
    /// A key of every controller's configuration file, such as rebuild_after=1m. May be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_setting)]
    controller_setting: Vec<Settings>,
}

fn parse_repository(text: &str) -> Result<Settings> {
    let (name, url) = text.split_once('=').ok_or_else(|| anyhow::anyhow!("expected NAME=URL"))?;
    voldrain_types::check_repository_name(name).map_err(anyhow::Error::msg)?;
    parse_setting(&format!("repositories.'{name}'.url={url}"))
}

impl ClusterCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let statuses = match &self {
            Self::Up(arguments) => {
                arguments.create_repository_directories()?;
                let cluster =
                    LocalCluster::up(&arguments.location.directory, &arguments.build_spec()?).await?;
                print_message(format!(
                    "ready; use it with: export VOLDRAIN_CONFIG={}",
                    cluster.get_config_path().display()
                ));
                cluster.get_status()?
            }
            Self::Down { location, .. } if !LocalCluster::exists(&location.directory) => {
                print_message(format!("{} holds no local cluster", location.directory.display()));
                Vec::new()
            }
            Self::Down { location, remove } => {
                let cluster = location.open_cluster()?;
                if *remove { cluster.remove() } else { cluster.down() }?;
                let statuses = cluster.get_status()?;
                return context
                    .output
                    .print(&statuses, || format!("all {} daemons are stopped", statuses.len()));
            }
            Self::Status(location) => location.open_cluster()?.get_status()?,
            Self::Stop(selection) => {
                selection.run_operation(async |cluster, names| cluster.stop(names).await).await?
            }
            Self::Kill(selection) => {
                selection.run_operation(async |cluster, names| cluster.kill(names).await).await?
            }
            Self::Start(selection) => {
                selection.run_operation(async |cluster, names| cluster.start(names).await).await?
            }
            Self::Freeze(selection) => {
                selection.run_operation(async |cluster, names| cluster.freeze(names)).await?
            }
            Self::Thaw(selection) => {
                selection.run_operation(async |cluster, names| cluster.thaw(names)).await?
            }
        };
        context.output.print_rows(&statuses)
    }
}

impl Location {
    fn open_cluster(&self) -> Result<LocalCluster> {
        Ok(LocalCluster::open(&self.directory)?.with_binary(&current_exe()?))
    }
}

impl Selection {
    /// Returns the status of the selected daemons after `operation`.
    async fn run_operation(
        &self,
        operation: impl AsyncFnOnce(&LocalCluster, &[String]) -> Result<()>,
    ) -> Result<Vec<DaemonStatus>> {
        let cluster = self.location.open_cluster()?;
        operation(&cluster, &self.names).await?;
        let mut statuses = cluster.get_status()?;
        statuses.retain(|status| self.names.contains(&status.name));
        Ok(statuses)
    }
}

impl UpArguments {
    fn create_repository_directories(&self) -> Result<()> {
        let tables = self.repository.iter().filter_map(|settings| settings["repositories"].as_table());
        let urls =
            tables.flat_map(|table| table.values()).filter_map(|repository| repository["url"].as_str());
        for path in urls.filter_map(|url| url.strip_prefix("file://")).filter(|path| path.starts_with('/')) {
            std::fs::create_dir_all(path).with_context(|| format!("cannot create {path}"))?;
        }
        Ok(())
    }

    fn build_spec(&self) -> Result<ClusterSpec> {
        Ok(ClusterSpec {
            binary: current_exe()?,
            node_count: self.nodes,
            failure_domain_count: self.failure_domains,
            controller_count: self.controllers,
            store: self.store,
            node_capacity_bytes: self
                .node_capacity
                .map_or(ClusterSpec::DEFAULT_NODE_CAPACITY_BYTES, |size| size.0),
            base_port: self.base_port,
            has_tls: self.tls,
            is_isolated: false,
            node_settings: merge_settings(self.repository.iter().chain(&self.node_setting)),
            controller_settings: merge_settings(&self.controller_setting),
        })
    }
}
