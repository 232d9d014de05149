//! Cordons, drains and `ok-to-stop`.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use humantime::format_duration;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::time::{Instant, sleep, timeout_at};
use voldrain_api::{
    Blocker, Client, ClientError, Condition, Drain, DrainPlan, DrainRequest, LabelRequest, Node, NodeState,
    OkToStopRequest,
};

use crate::Incomplete;
use crate::context::{Context, WaitOptions};
use crate::node_selection::NodeSelection;
use crate::output::{
    format_fields, format_list, format_section, format_short_list, format_short_section, print_blockers,
    print_message,
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// Most blockers clear by themselves within moments, so only those that last this long are announced.
const BLOCKER_ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(2);
/// How long after the timeout the final status request may take.
const FINAL_STATUS_TIMEOUT: Duration = Duration::from_secs(2);

const DRAIN_EXAMPLES: &str = "\
Examples:
  voldrain drain node-0 node-1 --label kernel-patch --retire --dry-run
  voldrain drain node-0 node-1 --label kernel-patch --retire --timeout 10m
  voldrain uncordon node-0 node-1 --label kernel-patch --wait";

#[derive(clap::Args)]
pub struct LabelledNodes {
    #[command(flatten)]
    nodes: NodeSelection,
    /// Names the task. A node is released when its last label is removed
    #[arg(long)]
    label: String,
}

#[derive(clap::Subcommand)]
pub enum DrainCommand {
    /// Keep new targets and replicas off nodes
    #[command(after_help = "Example:\n  voldrain cordon node-3 --label failing-disk")]
    Cordon {
        #[command(flatten)]
        selection: LabelledNodes,
        /// Tells other operators why the label is there
        #[arg(long, value_name = "TEXT")]
        reason: Option<String>,
    },
    /// Move all targets off nodes. Exits with 3 and names the blockers if that does not finish
    #[command(after_help = DRAIN_EXAMPLES, mut_arg("timeout", |timeout| timeout.default_value("1h")))]
    Drain {
        #[command(flatten)]
        selection: LabelledNodes,
        /// Tells other operators why the label is there
        #[arg(long, value_name = "TEXT")]
        reason: Option<String>,
        /// Also retire the nodes' replicas, so that the nodes can lose power without a pause until the label is removed
        #[arg(long)]
        retire: bool,
        /// Show the plan and change nothing. Exits with 3 if the plan has blockers
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Remove a cordon or drain label, which cancels that drain
    #[command(after_help = "Example:\n  voldrain uncordon node-0 --label kernel-patch --wait --timeout 30m")]
    Uncordon {
        #[command(flatten)]
        selection: LabelledNodes,
        /// Also remove the label if another identity has added it
        #[arg(long)]
        force: bool,
        /// Then wait until the nodes are online and all their replicas are in sync
        #[arg(long)]
        wait: bool,
        /// With --wait, exit with code 3 after this long
        #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = crate::context::parse_duration)]
        timeout: Duration,
    },
    /// Exit with 0 if stopping all these nodes together leaves every volume available and each could rejoin, or else with 3
    #[command(after_help = "Example:\n  voldrain ok-to-stop node-0 && ssh node-0 systemctl reboot")]
    OkToStop {
        #[command(flatten)]
        nodes: NodeSelection,
    },
}

impl DrainCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_client()?;
        match self {
            Self::Cordon { selection: LabelledNodes { nodes, label }, reason } => {
                let nodes = nodes.resolve_names(&client).await?;
                context.output.print_rows(&client.cordon(&LabelRequest { nodes, label, reason }).await?)
            }
            Self::Uncordon { selection: LabelledNodes { nodes, label }, force, wait, timeout } => {
                let request =
                    LabelRequest { nodes: nodes.resolve_names(&client).await?, label, reason: None };
                let mut nodes = match force {
                    true => client.force_uncordon(&request).await?,
                    false => client.uncordon(&request).await?,
                };
                nodes.iter().for_each(print_remaining_labels);
                if wait {
                    let condition = Condition::NodesInSync { nodes: request.nodes.clone() };
                    WaitOptions { no_wait: false, timeout }
                        .wait_until(&client, condition, "catch-up")
                        .await?;
                    for node in &mut nodes {
                        *node = client.get_node(&node.name).await?;
                    }
                }
                context.output.print_rows(&nodes)
            }
            Self::Drain { selection: LabelledNodes { nodes, label }, reason, retire, dry_run, wait } => {
                let mut request =
                    DrainRequest { nodes: nodes.resolve_names(&client).await?, label, retire, reason };
                if dry_run {
                    return print_plan(context, &client.plan_drain(&request).await?);
                }
                let mut drains = client.drain(&request).await?;
                if !retire
                    && drains.iter().all(|drain| drain.retire)
                    && client.get_node(&request.nodes[0]).await?.retire_labels.contains(&request.label)
                {
                    print_message(
                        "the label also retires the nodes: one shares its machine with the only controller, or --retire was given before",
                    );
                    request.retire = true;
                }
                let result = if wait.no_wait {
                    Ok(())
                } else {
                    follow_drains(&client, &request, wait.timeout, &mut drains).await
                };
                context.output.print_rows(&drains)?;
                if result.is_err() {
                    print_blockers(drains.iter().flat_map(|drain| &drain.blockers));
                } else if !wait.no_wait {
                    // The drain has succeeded, whether or not this advice is available.
                    let answer = client.check_ok_to_stop(&OkToStopRequest { nodes: request.nodes }).await;
                    if let Some(risk) = answer.ok().and_then(|answer| answer.control_plane_risk) {
                        print_message(format!("warning: {risk}"));
                    }
                }
                result
            }
            Self::OkToStop { nodes } => {
                check_ok_to_stop(context, &client, nodes.resolve_names(&client).await?).await
            }
        }
    }
}

/// Removing an absent label succeeds, so this is what shows a mistyped one.
fn print_remaining_labels(node: &Node) {
    let labels: Vec<&String> = node.cordon_labels.iter().chain(&node.drain_labels).collect();
    if !labels.is_empty() {
        print_message(format!("{} stays {} under the labels {}", node.name, node.state, format_list(labels)));
    }
}

/// Keeps `drains` current until all are complete, through controller restarts.
async fn follow_drains(
    client: &Client,
    request: &DrainRequest,
    timeout: Duration,
    drains: &mut Vec<Drain>,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    print_message(format!("draining {} under label {}", format_list(&request.nodes), request.label));
    let mut progress = DrainProgress::new()?;
    let is_complete = |drain: &Drain| {
        let is_restore_source =
            drain.blockers.iter().any(|blocker| blocker.reason == Blocker::RESTORE_REASON);
        match request.retire {
            true => drain.state == NodeState::Retired && !is_restore_source,
            false => drain.state >= NodeState::Drained,
        }
    };
    let mut connection_error = None;
    loop {
        if let Some(drain) = drains.iter().find(|drain| !drain.labels.contains(&request.label)) {
            bail!(Incomplete(format!(
                "the drain was cancelled: label {} was removed from {}",
                request.label, drain.node
            )));
        }
        if drains.iter().all(is_complete) {
            return Ok(());
        }
        if Instant::now() >= deadline {
            let nodes =
                format_list(drains.iter().filter(|drain| !is_complete(drain)).map(|drain| &drain.node));
            let cause = connection_error.map(|error| format!(" ({error})")).unwrap_or_default();
            bail!(Incomplete(format!(
                "the drain of {nodes} is not complete after {}{cause}; it continues until the label is removed",
                format_duration(timeout)
            )));
        }
        progress.update(drains);
        match timeout_at(deadline + FINAL_STATUS_TIMEOUT, wait_for_drains(client, request, deadline)).await {
            Ok(Ok(current_drains)) => (*drains, connection_error) = (current_drains, None),
            Ok(Err(error)) if error.is_transient() => {
                if connection_error.replace(error.to_string()).is_none() {
                    progress.bar.suspend(|| print_message(format!("{error}; retrying")));
                }
                sleep(PROGRESS_INTERVAL).await;
            }
            Ok(Err(error)) => return Err(error.into()),
            Err(_) => connection_error = Some("the controller does not answer".to_owned()),
        }
    }
}

/// Returns the drains as soon as they are complete, or when the progress bar is due for an update.
async fn wait_for_drains(
    client: &Client,
    request: &DrainRequest,
    deadline: Instant,
) -> Result<Vec<Drain>, ClientError> {
    let condition = Condition::NodesDrained { nodes: request.nodes.clone(), retire: request.retire };
    client.wait_until(&condition, PROGRESS_INTERVAL.min(deadline - Instant::now())).await?;
    client.get_drains(&request.nodes).await
}

/// The progress bar, which is hidden unless stderr is a terminal, and one line for each reason that blocks.
struct DrainProgress {
    bar: ProgressBar,
    /// The last time at which there was no blocker.
    unblocked_time: Instant,
    announced_reasons: HashSet<String>,
}

impl DrainProgress {
    fn new() -> Result<Self> {
        let style = ProgressStyle::with_template("draining [{bar:40}] {pos}/{len} {elapsed} {msg}")?;
        Ok(Self {
            bar: ProgressBar::new(0)
                .with_style(style.progress_chars("=> "))
                .with_finish(ProgressFinish::AndClear),
            unblocked_time: Instant::now(),
            announced_reasons: HashSet::new(),
        })
    }

    fn update(&mut self, drains: &[Drain]) {
        let remaining_count: u64 = drains.iter().map(|drain| drain.remaining_count).sum();
        let moving_count: u64 = drains.iter().map(|drain| drain.moving_count).sum();
        let blockers: Vec<&Blocker> = drains.iter().flat_map(|drain| &drain.blockers).collect();
        let total_count = remaining_count.max(self.bar.length().unwrap_or(0));
        self.bar.set_length(total_count);
        self.bar.set_position(total_count - remaining_count);
        self.bar.set_message(format!("{moving_count} moving, {} blocked", blockers.len()));
        if blockers.is_empty() {
            self.unblocked_time = Instant::now();
        } else if self.unblocked_time.elapsed() >= BLOCKER_ANNOUNCEMENT_DELAY {
            for blocker in &blockers {
                if self.announced_reasons.insert(blocker.reason.clone()) {
                    let count = blockers.iter().filter(|other| other.reason == blocker.reason).count();
                    let Blocker { volume, reason, message } = blocker;
                    let summary = format!("{reason}: {count} blocked, such as volume {volume}: {message}");
                    self.bar.suspend(|| print_message(summary));
                }
            }
        }
    }
}

/// Prints the plan of a drain or a rebalance, and fails with exit code 3 if it has blockers.
pub fn print_plan(context: &Context, plan: &DrainPlan) -> Result<()> {
    context.output.print(plan, || {
        let mut destinations = plan.destinations.clone();
        destinations.sort_by_key(|destination| std::cmp::Reverse(destination.target_count_after));
        format_fields([
            ("Move count", plan.moves.len().to_string()),
            ("Need a full copy", format_short_list(&plan.copy_volumes)),
            ("Need a delta replica", format_short_list(&plan.delta_volumes)),
            ("Keep one full replica", format_short_list(&plan.exposed_volumes)),
        ]) + &format_short_section("Moves", &plan.moves)
            + &format_short_section("Destinations", &destinations)
            + &format_short_section("Blockers", &plan.blockers)
    })?;
    ensure!(plan.blockers.is_empty(), Incomplete(format!("the plan has blockers: {}", plan.blockers.len())));
    Ok(())
}

async fn check_ok_to_stop(context: &Context, client: &Client, nodes: Vec<String>) -> Result<()> {
    let answer = client.check_ok_to_stop(&OkToStopRequest { nodes }).await?;
    let nodes = format_list(&answer.nodes);
    let risks = Vec::from_iter(answer.control_plane_risk.iter().chain(&answer.rejoin_risks).cloned());
    context.output.print(&answer, || match (answer.ok, answer.pausing_volume_count) {
        (false, _) => {
            (risks.join("\n") + &format_section("Volumes at risk", &answer.at_risk)).trim_start().to_owned()
        }
        (true, 0) => format!("ok to stop {nodes}"),
        (true, count) => format!(
            "ok to stop {nodes}; volumes that would pause for a failover: {count} (`voldrain drain --retire` avoids that)"
        ),
    })?;
    if let Some(risk) = risks.first() {
        bail!(Incomplete(format!("not safe to stop {nodes}: {risk}")));
    }
    ensure!(
        answer.ok,
        Incomplete(format!("not safe to stop {nodes}: volumes at risk: {}", answer.at_risk.len()))
    );
    Ok(())
}
