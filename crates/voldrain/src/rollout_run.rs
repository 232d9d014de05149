//! The options of `rollout run`, and its dry run.

use std::time::Duration;

use anyhow::Result;
use clap::builder::{NonEmptyStringValueParser, Resettable};
use humantime::format_duration;
use voldrain_api::{
    CLAIM_TIMEOUT_RANGE, Client, ClientConfig, PlannedWave, Rollout, RolloutNodePhase, RolloutPlan,
    RolloutRequest, RolloutSettings, RolloutState,
};
use voldrain_transport::resolve_host_aliases;

use crate::context::{Context, parse_duration};
use crate::node_selection::NodeSelection;
use crate::output::{
    format_fields, format_list, format_section, format_short_list, format_size, print_message,
};
use crate::rollout_runner::RolloutRunner;
use crate::rollout_status::{check_completion, print_rollout};
use crate::rollout_window::parse_window_end;
use crate::tables::define_table;

#[derive(clap::Args)]
#[command(mut_arg("nodes", |nodes| nodes.required_unless_present(Resettable::Reset).help("[default: all nodes]")))]
pub struct RunArgs {
    /// Identifies the rollout, and is the drain label of its waves
    #[arg(long)]
    label: String,
    /// The most nodes that are down together
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    wave_size: u32,
    /// The shell command. {node} and $VOLDRAIN_NODE stand for the node's name
    #[arg(long, value_name = "COMMAND", value_parser = NonEmptyStringValueParser::new())]
    exec: String,
    /// A shell command that must succeed for each restarted node before it returns to service
    #[arg(long, value_name = "COMMAND", value_parser = NonEmptyStringValueParser::new())]
    check: Option<String>,
    /// Continue a rollout with another --exec or --check than it has
    #[arg(long)]
    replace_commands: bool,
    /// Make the first wave a single node
    #[arg(long)]
    canary: bool,
    /// Shrink or hold a wave that would leave more volumes than this with one full replica [default: no limit]
    #[arg(long, value_name = "COUNT")]
    max_exposed_volumes: Option<u64>,
    /// Show the waves, their exposed volumes, deltas and copies, and the expected duration. Change nothing
    #[arg(long)]
    dry_run: bool,
    /// A node whose machine runs a controller or an etcd member, if its name and address do not show that.
    /// May be repeated
    #[arg(long = "control-plane-node", value_name = "NODE")]
    control_plane_nodes: Vec<String>,
    /// In this run the command restarts only the node's daemon, and no controller or etcd member beside it
    #[arg(long, conflicts_with = "control_plane_nodes")]
    daemon_only: bool,
    #[command(flatten)]
    nodes: NodeSelection,

    /// End the window at this local time (05:30), or at 2027-01-09T05:30:00Z, and exit with code 3
    #[arg(long, value_name = "TIME", value_parser = parse_window_end, help_heading = "Timing")]
    until: Option<Duration>,
    /// End the window after this long [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Timing")]
    timeout: Option<Duration>,
    /// The expected duration of a wave, until the next one is measured [default: as measured]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Timing")]
    wave_time: Option<Duration>,
    /// Leave a node behind, if that is safe, when it is not back this long after its command, or is still not
    /// available this long after the last wave [default: wait for it]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Timing")]
    late_node_timeout: Option<Duration>,
    /// Kill a command and its children after this long, and exit with code 3. Also bounds the wait for a restart
    /// after exit code 255, which ssh returns when a reboot cuts it off [default: 30m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Timing")]
    command_timeout: Option<Duration>,
    /// Repeat a failing check for this long [default: 5m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Timing")]
    check_timeout: Option<Duration>,
    /// Another runner may take over after this one has been silent for this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_claim_timeout, help_heading = "Timing")]
    claim_timeout: Duration,

    /// Hold for 5 minutes after any request has waited this long [default: 5s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Health gate")]
    max_pause: Option<Duration>,
    /// Hold while over 0.1% of the volumes exceed this mean latency, and twice that at the start [default: 100ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Health gate")]
    max_latency: Option<Duration>,
    /// Hold while more volumes than this have lost a replica since the start [default: 0.1% of the volumes]
    #[arg(long, value_name = "COUNT", help_heading = "Health gate")]
    max_degraded_volumes: Option<u64>,
    /// Go on beside this many running nodes that are degraded, slow or late with their catch-up [default: 2% of the
    /// nodes, and at most 10% of the restarted ones]
    #[arg(long, value_name = "COUNT", help_heading = "Health gate")]
    max_unhealthy_nodes: Option<u64>,
    /// Let restarted nodes serve load for this long before the next wave [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, help_heading = "Health gate")]
    settle_time: Option<Duration>,
    /// Ignore the health of the fleet in this run. Waves are still retired first, and the control plane keeps its quorum
    #[arg(long, help_heading = "Health gate")]
    no_health_gate: bool,
}

fn parse_claim_timeout(text: &str) -> Result<Duration, String> {
    let timeout = parse_duration(text).ok().filter(|timeout| CLAIM_TIMEOUT_RANGE.contains(timeout));
    timeout.ok_or_else(|| "expected a duration from 1s to 1h".to_owned())
}

impl RunArgs {
    pub async fn run(self, context: &Context, client: Client) -> Result<()> {
        let convert = |duration: Option<Duration>| duration.map(|duration| duration.as_millis() as u64);
        for name in &self.control_plane_nodes {
            client.get_node(name).await?;
        }
        // Only a client's configuration lists the standby controllers.
        let controller_hosts = ClientConfig::load(&context.get_config_path()?)?.list_hosts()?;
        let request = RolloutRequest {
            label: self.label,
            wave_size: self.wave_size,
            nodes: self.nodes.resolve_names(&client).await?,
            late_node_timeout_ms: convert(self.late_node_timeout),
            runner: None,
            replace_commands: self.replace_commands,
            settings: Box::new(RolloutSettings {
                command: Some(self.exec),
                check_command: self.check,
                command_timeout_ms: convert(self.command_timeout),
                check_timeout_ms: convert(self.check_timeout),
                canary: self.canary,
                wave_time_ms: convert(self.wave_time),
                settle_time_ms: convert(self.settle_time),
                max_pause_ms: convert(self.max_pause),
                max_latency_ms: convert(self.max_latency),
                max_degraded_volumes: self.max_degraded_volumes,
                max_exposed_volumes: self.max_exposed_volumes,
                max_unhealthy_nodes: self.max_unhealthy_nodes,
                health_gate_disabled: self.no_health_gate,
                daemon_only: self.daemon_only,
                control_plane_hosts: [
                    self.control_plane_nodes,
                    resolve_host_aliases(&controller_hosts).await,
                ]
                .concat(),
            }),
        };
        let window = self.until.into_iter().chain(self.timeout).min();
        if self.dry_run {
            let plan = client.plan_rollout(&request).await?;
            return context.output.print(&plan, || format_plan(&plan, window));
        }
        let mut runner = RolloutRunner::claim_rollout(client, request, self.claim_timeout, window).await?;
        let result = runner.run_until_stopped().await;
        print_rollout(context, runner.get_rollout())?;
        print_retired_nodes(runner.get_rollout());
        result.and_then(|()| check_completion(runner.get_rollout()))
    }
}

fn print_retired_nodes(rollout: &Rollout) {
    use RolloutNodePhase::{Checking, Executing, Failed, Restarting, Unresolved};
    let nodes = rollout
        .nodes
        .iter()
        .filter(|node| matches!(node.phase, Executing | Unresolved | Failed | Restarting | Checking));
    let names = Vec::from_iter(nodes.map(|node| node.name.clone()));
    if !names.is_empty() && rollout.state != RolloutState::Aborted {
        print_message(format!(
            "these nodes stay retired until they have restarted and their command and check have succeeded, or \
             until `voldrain rollout release`: {}",
            format_short_list(&names)
        ));
    }
}

define_table!(PlannedWave, |wave| {
    "WAVE" => wave.wave,
    "EXPOSED" => wave.exposed_volumes.len(),
    "DELTAS" => wave.delta_volumes.len(),
    "COPIES" => wave.copy_volumes.len(),
    "NODES" => format_list(&wave.nodes),
});

fn format_plan(plan: &RolloutPlan, window: Option<Duration>) -> String {
    let format_time = |time_ms: u64| format_duration(Duration::from_secs(time_ms.div_ceil(1000)));
    let list_volumes = |select: fn(&PlannedWave) -> &Vec<String>| {
        format_short_list(&Vec::from_iter(plan.waves.iter().flat_map(select).cloned()))
    };
    let basis = match plan.expected_wave_duration_ms {
        Some(duration_ms) => format!("{} for a wave", format_time(duration_ms)),
        None => "no wave was measured, so each counts as 4m; see --wave-time".to_owned(),
    };
    let wave_count = plan.waves.len();
    let fitting_waves = window.map(|window| {
        let count = window.as_millis() * wave_count as u128 / u128::from(plan.expected_duration_ms.max(1));
        ("Waves in the window", count.min(wave_count as u128).to_string())
    });
    let fields = [
        ("Wave count", wave_count.to_string()),
        ("Expected duration", format!("{} ({basis})", format_time(plan.expected_duration_ms))),
        (
            "Exposed volumes",
            plan.waves.iter().map(|wave| wave.exposed_volumes.len()).sum::<usize>().to_string(),
        ),
        ("Need a delta replica", list_volumes(|wave| &wave.delta_volumes)),
        ("Need a full copy", list_volumes(|wave| &wave.copy_volumes)),
        ("Copied at most", format_size(plan.waves.iter().map(|wave| wave.copy_bytes).sum())),
        ("Control plane", format_list(&plan.control_plane_nodes)),
    ];
    let passed_over = plan.unavailable_nodes.iter().map(|description| ("Passed over", description.clone()));
    format_fields(fields.into_iter().chain(fitting_waves).chain(passed_over))
        + &format_section("Waves", &plan.waves)
}
