//! `get`: listings, their filters and `--watch`.

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use voldrain_api::{
    Client, ClientError, Event, EventQuery, HostQuery, NodeQuery, NodeState, Orphan, OrphanQuery, Snapshot,
    SnapshotQuery, VolumeHealth, VolumeQuery,
};

use crate::context::{Context, parse_past_time};
use crate::output::{
    OutputFormat, TableRow, format_boolean, format_list, format_rows, format_section, format_size,
    print_message, write_stdout,
};
use crate::tables::define_table;

const WATCH_INTERVAL: Duration = Duration::from_millis(500);
const LOOKUP_CONCURRENCY: usize = 16;

#[derive(clap::Args)]
pub struct ListOptions {
    /// Only these
    #[arg(value_name = "NAME")]
    names: Vec<String>,

    /// Keep running and print rows that change. With -o json, one array a line
    #[arg(short, long)]
    watch: bool,
}

#[derive(clap::Subcommand)]
pub enum GetCommand {
    /// Storage nodes, with their states and labels
    #[command(
        alias = "node",
        after_help = "Examples:\n  voldrain get nodes --state draining --watch\n  voldrain get nodes node-3 -o json"
    )]
    Nodes {
        #[command(flatten)]
        options: ListOptions,
        /// schedulable, cordoned, draining, drained or retired
        #[arg(long, conflicts_with = "names")]
        state: Option<NodeState>,
        #[arg(long, value_name = "BOOL", conflicts_with = "names")]
        online: Option<bool>,
        #[arg(long, value_name = "NAME", conflicts_with = "names")]
        failure_domain: Option<String>,
        /// Has this cordon or drain label
        #[arg(long, conflicts_with = "names")]
        label: Option<String>,
    },
    /// Volumes, with their targets and replicas
    #[command(
        alias = "volume",
        after_help = "Example:\n  voldrain get volumes --node node-3 --health degraded"
    )]
    Volumes {
        #[command(flatten)]
        options: ListOptions,
        /// Has this text in its name
        #[arg(long, value_name = "TEXT", conflicts_with = "names")]
        search: Option<String>,
        /// Has a replica on this node
        #[arg(long, conflicts_with = "names")]
        node: Option<String>,
        /// Has its target on this node
        #[arg(long, value_name = "NODE", conflicts_with = "names")]
        target_node: Option<String>,
        /// Is attached to this host
        #[arg(long, value_name = "NQN", conflicts_with = "names")]
        host: Option<String>,
        /// creating, healthy, degraded or unavailable
        #[arg(long, conflicts_with = "names")]
        health: Option<VolumeHealth>,
        /// Belongs to this identity
        #[arg(long, value_name = "IDENTITY", conflicts_with = "names")]
        owner: Option<String>,
    },
    /// Snapshots by volume, oldest first
    #[command(alias = "snapshot")]
    Snapshots {
        #[command(flatten)]
        options: ListOptions,
        /// Only those of this volume
        #[arg(long)]
        volume: Option<String>,
    },
    /// The backups in a repository, oldest first. It needs no cluster if the client configuration has the repository
    #[command(alias = "backup")]
    Backups {
        /// A table [repositories.NAME] in the client's or the nodes' configuration
        #[arg(long, value_name = "NAME")]
        repository: String,
        /// Only those of volumes with this name
        #[arg(long)]
        volume: Option<String>,
    },
    /// Drains by node, with every volume that blocks them
    #[command(alias = "drain")]
    Drains(ListOptions),
    /// The event log. Each NAME is a node or a volume
    #[command(
        alias = "event",
        after_help = "Examples:\n  voldrain get events db-1\n  voldrain get events --kind failover --last 20 --watch"
    )]
    Events {
        #[command(flatten)]
        options: ListOptions,
        /// Such as drain, switchover or failover
        #[arg(long)]
        kind: Option<String>,
        /// Only events since this time, such as 2027-01-09T22:00:00Z, or of the last 30m
        #[arg(long, value_name = "TIME|DURATION", value_parser = parse_past_time)]
        since: Option<u64>,
        /// Only events until this time, or until this long ago
        #[arg(long, value_name = "TIME|DURATION", value_parser = parse_past_time)]
        until: Option<u64>,
        /// Only this many of the newest events
        #[arg(long, value_name = "COUNT")]
        last: Option<usize>,
    },
    /// Used, allocated and placeable bytes of the cluster, its failure domains and its nodes
    Capacity,
    /// The volumes of each owner, and its quota
    #[command(alias = "quota")]
    Quotas,
    /// Hosts by NQN, with their paths
    #[command(alias = "host")]
    Hosts(ListOptions),
    /// The disks of nodes, with their space and faults. Each NAME is NODE:PATH or a node
    #[command(alias = "disk")]
    Disks(ListOptions),
    /// Replicas that no volume record names, which nodes keep. Each NAME is an orphan or a node
    #[command(alias = "orphan")]
    Orphans(ListOptions),
    /// Each endpoint of the client configuration, and which one leads
    #[command(alias = "controller")]
    Controllers,
}

#[derive(Serialize)]
struct ControllerRow {
    endpoint: String,
    name: Option<String>,
    is_leader: bool,
    software_version: Option<String>,
    message: Option<String>,
}

define_table!(ControllerRow, |controller| {
    "ENDPOINT" => controller.endpoint,
    "NAME" => format_list(&controller.name),
    "LEADER" => format_boolean(controller.is_leader),
    "VERSION" => format_list(&controller.software_version),
    "MESSAGE" => format_list(&controller.message),
});

define_table!(voldrain_api::DiskStatus, |disk| {
    "NAME" => format!("{}:{}", disk.node, disk.path),
    "STATE" => format!("{}{}", disk.state, if disk.evacuating { ",evacuating" } else { "" }),
    "REPLICAS" => disk.replica_count,
    "CAPACITY" => format_size(disk.capacity_bytes),
    "ALLOCATED" => format_size(disk.allocated_bytes),
    "USED" => format_list(disk.used_bytes.map(format_size)),
    "FREE" => format_list(disk.free_bytes.map(format_size)),
    "MESSAGE" => format_list(&disk.message),
});

define_table!(Orphan, |orphan| {
    "NAME" => orphan.name,
    "VOLUME-ID" => orphan.volume_id,
    "VOLUME" => format_list(&orphan.volume),
    "DELTA" => format_boolean(orphan.is_delta),
    "DATA" => format_boolean(orphan.has_data),
});

impl GetCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        if let Self::Backups { repository, volume } = &self {
            return crate::backup_catalog::list_backups(context, repository, volume.as_deref()).await;
        }
        let client = context.create_client()?;
        let output = context.output;
        match self {
            Self::Backups { .. } => unreachable!("it has returned"),
            Self::Nodes { options, state, online, failure_domain, label } => {
                let query = NodeQuery { state, online, failure_domain, label, ..NodeQuery::default() };
                let list_rows = async || match &options.names[..] {
                    [] => client.list_nodes(&query).await,
                    names => look_up_each(names, |name| client.get_node(name)).await,
                };
                options.print_listing(output, list_rows).await
            }
            Self::Volumes { options, search, node, target_node, host, health, owner } => {
                let query =
                    VolumeQuery { search, node, target_node, host, health, owner, ..VolumeQuery::default() };
                let list_rows = async || match &options.names[..] {
                    [] => client.list_volumes(&query).await,
                    names => look_up_each(names, |name| client.get_volume(name)).await,
                };
                options.print_listing(output, list_rows).await
            }
            Self::Snapshots { options, volume } => {
                let query = SnapshotQuery { volume, ..SnapshotQuery::default() };
                let is_selected = |snapshot: &Snapshot| {
                    let names = [snapshot.name.clone(), format!("{}@{}", snapshot.volume, snapshot.name)];
                    options.names.is_empty() || names.iter().any(|name| options.names.contains(name))
                };
                let list_rows = async || {
                    Ok(client.list_snapshots(&query).await?.into_iter().filter(is_selected).collect())
                };
                options.print_listing::<Snapshot>(output, list_rows).await
            }
            Self::Drains(options) => {
                let list_rows = async || match &options.names[..] {
                    [] => client.list_drains().await,
                    names => client.get_drains(names).await,
                };
                if options.watch {
                    return watch_listing(output, list_rows).await;
                }
                let drains = list_rows().await?;
                output.print(&drains, || {
                    let sections = drains
                        .iter()
                        .map(|drain| format_section(&format!("Blockers of {}", drain.node), &drain.blockers));
                    format_rows(&drains) + &sections.collect::<String>()
                })
            }
            Self::Events { options, kind, since, until, last } => {
                let mut query =
                    EventQuery { kind, since_ms: since, until_ms: until, last, ..EventQuery::default() };
                options
                    .print_listing(output, async || list_events(&client, &options.names, &mut query).await)
                    .await
            }
            Self::Hosts(options) => {
                let list_rows = async || {
                    let mut hosts = client.list_hosts(&HostQuery::default()).await?;
                    hosts.retain(|host| options.names.is_empty() || options.names.contains(&host.host_nqn));
                    Ok(hosts)
                };
                options.print_listing(output, list_rows).await
            }
            Self::Disks(options) => {
                options
                    .print_listing(output, async || crate::disks::list_disks(&client, &options.names).await)
                    .await
            }
            Self::Orphans(options) => {
                let is_selected = |orphan: &Orphan| {
                    options.names.is_empty()
                        || options.names.iter().any(|name| [&orphan.name, &orphan.node].contains(&name))
                };
                let list_rows = async || {
                    Ok(client
                        .list_orphans(&OrphanQuery::default())
                        .await?
                        .into_iter()
                        .filter(is_selected)
                        .collect())
                };
                options.print_listing::<Orphan>(output, list_rows).await
            }
            Self::Quotas => output.print_rows(&client.list_quotas().await?),
            Self::Capacity => output.print_rows(&client.list_capacities().await?),
            Self::Controllers => output.print_rows(&list_controllers(&client).await),
        }
    }
}

impl ListOptions {
    async fn print_listing<Row: TableRow>(
        &self,
        output: OutputFormat,
        mut list_rows: impl AsyncFnMut() -> Result<Vec<Row>, ClientError>,
    ) -> Result<()> {
        if self.watch {
            watch_listing(output, list_rows).await
        } else {
            output.print_rows(&list_rows().await?)
        }
    }
}

/// Prints the listing, then the rows whose printed form changes, until stdout is closed.
async fn watch_listing<Row: TableRow>(
    output: OutputFormat,
    mut list_rows: impl AsyncFnMut() -> Result<Vec<Row>, ClientError>,
) -> Result<()> {
    let format_row = |row: &Row| match output {
        OutputFormat::Json => serde_json::to_string(row),
        OutputFormat::Table => Ok(row.format_cells().join(" ")),
    };
    let mut previous_rows: Option<HashSet<String>> = None;
    loop {
        let start = Instant::now();
        let mut rows = match list_rows().await {
            Err(error) if error.is_transient() && previous_rows.is_some() => {
                print_message(format!("{error}; retrying"));
                tokio::time::sleep(WATCH_INTERVAL).await;
                continue;
            }
            result => result?,
        };
        let current_rows: Vec<String> = rows.iter().map(format_row).collect::<Result<_, _>>()?;
        if let Some(previous_rows) = &previous_rows {
            let mut is_changed = current_rows.iter().map(|row| !previous_rows.contains(row));
            rows.retain(|_| is_changed.next() == Some(true));
        }
        if previous_rows.is_none() || !rows.is_empty() {
            let text = match output {
                OutputFormat::Json => serde_json::to_string(&rows)? + "\n",
                OutputFormat::Table => {
                    format_rows(&rows).split_inclusive('\n').skip(previous_rows.iter().len()).collect()
                }
            };
            if !write_stdout(&text)? {
                return Ok(());
            }
        }
        previous_rows = Some(current_rows.into_iter().collect());
        // A large listing is repeated less often, which bounds the load on the controller.
        tokio::time::sleep(WATCH_INTERVAL.max(start.elapsed() * 10)).await;
    }
}

async fn look_up_each<'a, Row, Lookup: Future<Output = Result<Row, ClientError>>>(
    names: &'a [String],
    look_up: impl FnMut(&'a String) -> Lookup,
) -> Result<Vec<Row>, ClientError> {
    futures::stream::iter(names).map(look_up).buffered(LOOKUP_CONCURRENCY).try_collect().await
}

/// Advances `query`, so that the next call returns only newer events.
async fn list_events(
    client: &Client,
    names: &[String],
    query: &mut EventQuery,
) -> Result<Vec<Event>, ClientError> {
    let mut events = match names {
        [] => client.list_events(query).await?,
        // A name may be a node's or a volume's. The calls end at one event, from which a watch continues.
        _ => {
            let newest = client.list_events(&EventQuery { last: Some(1), ..EventQuery::default() }).await?;
            let last_sequence = newest.last().map_or(0, |event| event.sequence);
            let mut events = BTreeMap::new();
            for name in names.iter().map(|name| Some(name.clone())) {
                for (node, volume) in [(name.clone(), None), (None, name)] {
                    let matches = client.list_events(&EventQuery { node, volume, ..query.clone() }).await?;
                    events.extend(matches.into_iter().map(|event| (event.sequence, event)));
                }
            }
            query.after = Some(last_sequence);
            events.into_values().filter(|event| event.sequence <= last_sequence).collect()
        }
    };
    query.after = query.after.max(events.last().map(|event| event.sequence));
    if let Some(count) = query.last.take() {
        events.drain(..events.len().saturating_sub(count));
    }
    Ok(events)
}

async fn list_controllers(client: &Client) -> Vec<ControllerRow> {
    let statuses = client.get_statuses().await.into_iter();
    statuses
        .map(|(endpoint, result)| match result {
            Ok(status) => ControllerRow {
                endpoint,
                name: Some(status.name),
                is_leader: status.is_leader,
                software_version: Some(status.software_version),
                message: status.message,
            },
            Err(error) => {
                let message = match error {
                    ClientError::Unreachable(cause) => cause,
                    error => error.to_string(),
                };
                ControllerRow {
                    endpoint,
                    name: None,
                    is_leader: false,
                    software_version: None,
                    message: Some(message),
                }
            }
        })
        .collect()
}
