//! `top`, and the latency part of `describe`.

use std::io::IsTerminal;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use voldrain_api::{
    ActivityOrder, ClientError, LongWait, LongWaitQuery, NodeActivity, ReplicaLatency, RequestActivity,
    TopQuery, VolumeActivity, limits,
};
use voldrain_types::ACTIVITY_INTERVAL;

use crate::context::{Context, parse_past_time};
use crate::output::{
    OutputFormat, TableRow, format_list, format_rows, format_size, format_time, print_message, write_stdout,
};
use crate::tables::define_table;

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Subcommand)]
pub enum TopCommand {
    /// The volumes that had requests in the last 10 s, and why the slow ones are slow
    #[command(after_help = "Example:\n  voldrain top volumes --sort wait --node node-3")]
    Volumes(TopOptions),
    /// The nodes, with the latency of their targets, their replicas and their disks
    #[command(after_help = "Example:\n  voldrain top nodes --sort latency")]
    Nodes(TopOptions),
    /// The longest requests of the last week, and what they waited for
    #[command(
        after_help = "Examples:\n  voldrain top waits --since 10m --node node-3\n  voldrain top waits --volume db-1 --since 2027-01-10T02:10:00Z --until 2027-01-10T02:15:00Z"
    )]
    Waits {
        /// Only the waits of this volume
        #[arg(long)]
        volume: Option<String>,
        /// Only the waits that ended since this time, such as 2027-01-09T22:00:00Z, or in the last 10m
        #[arg(long, value_name = "TIME|DURATION", value_parser = parse_past_time)]
        since: Option<u64>,
        /// Only the waits that had begun by this time, or this long ago
        #[arg(long, value_name = "TIME|DURATION", value_parser = parse_past_time)]
        until: Option<u64>,
        /// Only the waits that name this node as their cause
        #[arg(long, value_name = "NODE")]
        node: Option<String>,
        /// The number of rows
        #[arg(long, value_name = "COUNT", default_value_t = limits::DEFAULT_RANKING_SIZE)]
        limit: usize,
    },
}

#[derive(clap::Args)]
pub struct TopOptions {
    /// The column to sort by, highest first
    #[arg(long, value_name = "COLUMN", default_value = "iops", value_parser =
        PossibleValuesParser::new(ActivityOrder::ALL.iter().map(|order| order.as_str()))
            .try_map(|text| text.parse::<ActivityOrder>()))]
    sort: ActivityOrder,
    /// Only this node, or the volumes whose requests wait for it
    #[arg(long, value_name = "NODE")]
    node: Option<String>,
    /// The number of rows
    #[arg(long, value_name = "COUNT", default_value_t = limits::DEFAULT_RANKING_SIZE)]
    limit: usize,
    /// Print one table. By default, a table on a terminal is refreshed every 2 s until Ctrl-C
    #[arg(long)]
    once: bool,
}

impl TopCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_client()?;
        match self {
            Self::Volumes(options) => {
                options.show_ranking(context, async |query| client.rank_volumes(query).await).await
            }
            Self::Nodes(options) => {
                options.show_ranking(context, async |query| client.rank_nodes(query).await).await
            }
            Self::Waits { volume, since, until, node, limit } => {
                let query =
                    LongWaitQuery { volume, node, since_ms: since, until_ms: until, limit: Some(limit) };
                context.output.print_rows(&client.list_long_waits(&query).await?)
            }
        }
    }
}

impl TopOptions {
    async fn show_ranking<Row: TableRow>(
        self,
        context: &Context,
        fetch_rows: impl AsyncFn(&TopQuery) -> Result<Vec<Row>, ClientError>,
    ) -> Result<()> {
        let query = TopQuery { sort: Some(self.sort), node: self.node, limit: Some(self.limit) };
        let mut rows = fetch_rows(&query).await?;
        if self.once || context.output == OutputFormat::Json || !std::io::stdout().is_terminal() {
            return context.output.print_rows(&rows);
        }
        while write_stdout(&format!("{CLEAR_SCREEN}{}", format_rows(&rows)))? {
            rows = loop {
                tokio::time::sleep(ACTIVITY_INTERVAL).await;
                match fetch_rows(&query).await {
                    Err(error) if error.is_transient() => {
                        print_message(format!("the table is outdated: {error}"))
                    }
                    result => break result?,
                }
            };
        }
        Ok(())
    }
}

pub fn format_latency(latency_us: impl Into<Option<u64>>) -> String {
    format_list(latency_us.into().map(|latency_us| format!("{:.1}ms", latency_us as f64 / 1e3)))
}

fn format_iops(requests: &RequestActivity) -> String {
    let iops = requests.read_iops + requests.write_iops;
    format!("{iops:.*}", usize::from(iops < 10.0))
}

pub fn describe_latency(requests: &RequestActivity) -> String {
    format!(
        "read {}, write {}, longest wait {} (last 10 s)",
        format_latency(requests.read_latency_us),
        format_latency(requests.write_latency_us),
        format_latency(requests.longest_wait_us)
    )
}

define_table!(VolumeActivity, |volume| {
    "NAME" => volume.name,
    "TARGET" => volume.target_node,
    "IOPS" => format_iops(&volume.requests),
    "BANDWIDTH" => format_size(volume.requests.bytes_per_second) + "/s",
    "READ" => format_latency(volume.requests.read_latency_us),
    "WRITE" => format_latency(volume.requests.write_latency_us),
    "LONGEST" => format_latency(volume.requests.longest_wait_us),
    "SLOWED-BY" => format_list(volume.slowness.as_ref().map(|slow| format!("{}({})", slow.cause, slow.node))),
});

define_table!(LongWait, |wait| {
    "ENDED" => format_time(wait.ended_at_ms),
    "VOLUME" => wait.volume,
    "REQUEST" => if wait.is_read { "read" } else { "write" },
    "LONGEST" => format_latency(wait.duration_us),
    "COUNT" => wait.request_count,
    "WAITED-FOR" => wait.message,
});

define_table!(NodeActivity, |node| {
    "NAME" => node.name,
    "IOPS" => format_iops(&node.requests),
    "BANDWIDTH" => format_size(node.requests.bytes_per_second) + "/s",
    "READ" => format_latency(node.requests.read_latency_us),
    "WRITE" => format_latency(node.requests.write_latency_us),
    "LONGEST" => format_latency(node.requests.longest_wait_us),
    "AS-REPLICA" => format_latency(node.replicas.write_latency_us),
    "DISK-READ" => format_latency(node.replicas.disk_read_latency_us),
    "DISK-WRITE" => format_latency(node.replicas.disk_write_latency_us),
    "SLOWED-VOLUMES" => node.slowed_volume_count,
});

define_table!(ReplicaLatency, |replica| {
    "NODE" => replica.node,
    "WRITE" => format_latency(replica.write_latency_us),
    "LONGEST" => format_latency(replica.longest_wait_us),
    "DISK-READ" => format_latency(replica.disk_read_latency_us),
    "DISK-WRITE" => format_latency(replica.disk_write_latency_us),
});
