//! The flags of `voldrain bench patch-cycle`.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;

use super::copy::CopyKind;
use super::stalls::StallOptions;
use crate::load::{MissedWriteOptions, Mix, WorkerOptions, WorkingSetOptions};
use crate::testbed::{ClusterOptions, Fault, RestartOptions};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// Drain each wave under two labels, retire it, stop it, start it, catch up and uncordon
    Cycle,
    /// The cycle, and another node is killed while the wave is away
    KillMidWave,
    /// The cycle, and the node on which the most volumes depend alone is killed, and stays down until the wave is in sync
    SecondCrash,
    /// The cycle, and the leading controller is killed during the drain
    KillLeader,
    /// The cycle, with SIGKILL after the drain instead of a retirement
    NoRetirement,
    /// SIGTERM without a drain, then a restart
    StopNode,
    /// SIGKILL without a drain, then a restart
    KillNode,
    /// SIGSTOP without a drain, then SIGCONT
    FreezeNode,
    /// Load for --control, then --fault for --duration, then --recovery
    Fault,
    /// The cycle, with the fault scenario while the wave is away
    FaultMidWave,
    /// One node stalls briefly and repeatedly
    Stalls,
    /// The cycle, with the stalls scenario while the wave is away
    StallsMidWave,
    /// Load for --control, then one --copy into one node for up to --duration
    Copy,
    /// A rollout over all nodes, while volumes are created, attached, detached and deleted
    Rollout,
    /// `rollout run` over --waves waves, the leader's machine among them. Another node is killed in mid wave
    RolloutRun,
    /// Repair shared failure domains, balance over a tenth more nodes, then a rollout by failure domain
    Placement,
    /// Load for --duration without faults
    Soak,
    /// Load for --duration, while something else injects faults
    ExternalFaults,
}

impl Scenario {
    pub fn has_drain(self) -> bool {
        matches!(
            self,
            Self::Cycle
                | Self::KillMidWave
                | Self::KillLeader
                | Self::NoRetirement
                | Self::FaultMidWave
                | Self::SecondCrash
                | Self::StallsMidWave
        )
    }

    /// Whether no node fails, so that nothing may fail over and no pause may exceed the promised limit.
    pub fn is_planned(self) -> bool {
        matches!(
            self,
            Self::Cycle | Self::KillLeader | Self::StopNode | Self::Rollout | Self::Placement | Self::Soak
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Layout {
    /// A volume's replicas are in different failure domains, and waves follow the domains
    Domains,
    /// Random and uneven, with some volumes that have two and three replicas in each wave
    Uneven,
    /// The controller places the replicas and plans the waves, and its background work runs
    Automatic,
}

/// Measure the I/O pauses of a patch cycle, beside a control run without one
#[derive(Clone, Debug, clap::Parser)]
pub struct CycleArgs {
    #[arg(long, value_enum, default_value_t = Scenario::Cycle)]
    pub scenario: Scenario,

    /// The number of nodes to start. Ignored with --config
    #[arg(long, value_name = "COUNT", default_value_t = 30, value_parser = clap::value_parser!(u32).range(4..))]
    pub nodes: u32,

    /// The number of failure domains of the started nodes [default: 10, or one a node if uneven or automatic]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(3..))]
    pub failure_domains: Option<u32>,

    #[arg(long, value_enum, default_value_t = Layout::Domains)]
    pub layout: Layout,

    /// The number of three-replica volumes [default: 150 a node]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pub volumes: Option<u32>,

    #[arg(long, value_name = "SIZE", default_value = "1MiB")]
    pub volume_size: ByteSize,

    #[command(flatten)]
    pub working_set: WorkingSetOptions,

    /// Start with empty volumes instead of writing their working sets first
    #[arg(long)]
    pub no_prefill: bool,

    /// The number of hosts, each with its own connections [default: one for 30 volumes]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pub hosts: Option<u32>,

    /// The open-loop rate over all volumes, without the probes
    #[arg(long, value_name = "RATE", default_value_t = 20_000)]
    pub iops: u32,

    #[arg(long, value_enum, default_value_t)]
    pub mix: Mix,

    /// The number of volumes in each group that also carry a request every 5 ms
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    pub probes: usize,

    /// A request that is still not sent this long after it was due is dropped. That shortens no pause
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    pub max_backlog: Duration,

    /// The number of waves or faults [default: 1, or 5 for rollout-run]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    waves: Option<u32>,

    /// The nodes in a wave [default: a failure domain; a tenth of the nodes, up to 10, if uneven or automatic;
    /// 1 without a drain]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pub wave_size: Option<u32>,

    /// How long a wave's nodes stay down
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    pub away: Duration,

    /// The length of the soak and external-faults scenarios, of --fault or of --copy [default: 60s, or 30s of a fault]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    duration: Option<Duration>,

    /// The load before each wave that is not measured
    #[arg(long, value_name = "DURATION", default_value = "3s", value_parser = humantime::parse_duration)]
    pub warm_up: Duration,

    /// The nodes that are killed in mid wave, or that get --fault. `worst` is the node on which the most volumes depend
    /// alone. For --fault also a controller, an etcd member or `leader` [default: the one on which the fewest do]
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    pub victim: Vec<String>,

    /// An argument for the `rollout run` of rollout-run, such as --settle-time=2s. May be repeated
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    pub rollout_option: Vec<String>,

    /// What the copy scenario measures
    #[arg(long, value_enum, default_value_t)]
    pub copy: CopyKind,

    /// Skip the control run
    #[arg(long)]
    pub no_control: bool,

    /// Decides the layout and the load [default: random]
    #[arg(long)]
    pub seed: Option<u64>,

    #[command(flatten)]
    pub fault: FaultOptions,

    #[command(flatten)]
    pub report: ReportOptions,

    #[command(flatten)]
    pub stalls: StallOptions,

    #[command(flatten)]
    pub missed: MissedWriteOptions,

    #[command(flatten)]
    pub cluster: ClusterOptions,

    #[command(flatten)]
    pub restart: RestartOptions,

    #[command(flatten)]
    pub worker: WorkerOptions,
}

impl CycleArgs {
    pub fn get_wave_count(&self) -> usize {
        self.waves.map_or(if self.scenario == Scenario::RolloutRun { 5 } else { 1 }, |count| count as usize)
    }

    pub fn get_duration(&self) -> Duration {
        self.duration.unwrap_or(Duration::from_secs(if self.fault.fault.is_some() { 30 } else { 60 }))
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct FaultOptions {
    /// What the fault and fault-mid-wave scenarios inject, once in each of --waves
    #[arg(long, value_enum, required_if_eq_any = [("scenario", "fault"), ("scenario", "fault-mid-wave")],
        conflicts_with_all = ["no_control", "away", "listen", "stop_command", "external_restart"])]
    pub fault: Option<Fault>,

    /// The load before --fault or --copy, with which it is compared
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    pub control: Duration,

    /// The load after --fault that is measured with it
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration, requires = "fault")]
    pub recovery: Duration,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ReportOptions {
    /// Write report.json, report.txt, report.html and timeline.svg into this directory
    #[arg(long, value_name = "DIR")]
    pub report_dir: Option<PathBuf>,
}
