//! The rollout-run scenario: `voldrain rollout run` restarts some waves, the leader's machine among them, and one other
//! node crashes in mid wave.
//!
//! The rollout's command is `voldrain bench restart-node`, which asks the benchmark through a Unix socket. So the
//! nodes are stopped and started as in every other scenario.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use voldrain_api::{
    Client, Condition, ReportQuery, RolloutNodePhase, RolloutRequest, RolloutSettings, Volume,
};

use super::args::CycleArgs;
use super::node_timing::{NodeTiming, Step, StepTiming};
use super::phase::{NODE_FAILURE_PHASE, ROLLOUT_PHASE};
use super::run::Run;
use super::victims::count_dependent_volumes;
use crate::monitor::get_unix_time;
use crate::testbed::{Outage, Testbed, log_progress};

const COMMAND: &str = r#""$VOLDRAIN_BENCH" bench restart-node --socket "$VOLDRAIN_BENCH_SOCKET" {node}"#;
const SUCCESS_REPLY: &str = "restarted";
/// The crash is in the first wave from this one on that has no machine of the control plane.
const FIRST_CRASH_WAVE: u32 = 2;

/// Ask a running benchmark to restart a node
#[derive(Clone, Debug, clap::Args)]
pub struct RestartNodeArgs {
    #[arg(long, value_name = "FILE")]
    socket: PathBuf,
    node: String,
}

pub fn request_restart(args: &RestartNodeArgs) -> Result<()> {
    let mut socket = std::os::unix::net::UnixStream::connect(&args.socket)
        .with_context(|| format!("cannot reach the benchmark at {}", args.socket.display()))?;
    socket.write_all(args.node.as_bytes())?;
    socket.shutdown(std::net::Shutdown::Write)?;
    let mut reply = String::new();
    socket.read_to_string(&mut reply)?;
    ensure!(reply == SUCCESS_REPLY, "the benchmark did not restart {}", args.node);
    Ok(())
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct RolloutRunReport {
    pub nodes: Vec<String>,
    pub wave_count: u32,
    /// The controllers that were the leader when their machine was restarted.
    pub restarted_leaders: Vec<String>,
    pub victim: Option<String>,
    pub crash_wave: Option<u32>,
    /// The volumes whose only full replica outside that wave was on the victim, before the rollout.
    pub dependent_volume_count: usize,
    /// The restarts of the leader's machine, after which its successor logs the wave's nodes as offline again.
    #[serde(skip)]
    pub relogged_nodes: Vec<String>,
    #[serde(skip)]
    pub crash_unix_period: std::ops::Range<Duration>,
}

impl std::fmt::Display for RolloutRunReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { nodes, wave_count, restarted_leaders, dependent_volume_count, .. } = self;
        write!(
            formatter,
            "{} nodes in {wave_count} waves; leaders restarted: {restarted_leaders:?}",
            nodes.len()
        )?;
        let (Some(victim), Some(wave)) = (&self.victim, self.crash_wave) else { return Ok(()) };
        write!(
            formatter,
            "; {victim} killed in wave {wave}, with the last replica of {dependent_volume_count} volumes"
        )
    }
}

/// Serves the rollout's commands.
struct Restarter<'a> {
    args: &'a CycleArgs,
    testbed: &'a Testbed,
    label: String,
    control_plane_nodes: Vec<String>,
    /// The number and the nodes of the wave with the crash.
    crash_wave: RefCell<Option<(u32, Vec<String>)>>,
    crash_wave_down: CancellationToken,
    crash_injected: CancellationToken,
    /// Each leader with the nodes of its wave.
    restarted_leaders: RefCell<BTreeMap<String, Vec<String>>>,
    wave_count: Cell<u32>,
}

impl Restarter<'_> {
    async fn restart_node(&self, node: String) -> Result<()> {
        let (testbed, options) = (self.testbed, &self.args.restart);
        let get_state = async |client: &Client| {
            Ok((client.get_rollout(&self.label).await?, client.get_cluster().await?.leader))
        };
        let (rollout, leader) = testbed.call_leader(get_state).await?;
        let wave = rollout.nodes.into_iter().filter(|other| other.wave == Some(rollout.wave));
        let wave = Vec::from_iter(wave.map(|other| other.name));
        self.wave_count.update(|count| count.max(rollout.wave));
        if rollout.wave >= FIRST_CRASH_WAVE
            && !wave.iter().any(|other| self.control_plane_nodes.contains(other))
        {
            self.crash_wave.borrow_mut().get_or_insert_with(|| (rollout.wave, wave.clone()));
        }
        let has_crash = self.crash_wave.borrow().as_ref().is_some_and(|(number, _)| *number == rollout.wave);
        let outage = testbed.begin_outage(std::slice::from_ref(&node), Outage::Stop, options).await?;
        testbed.set_control_plane_running(&node, false, options).await?;
        if testbed.get_controller_node(&leader, options) == node {
            self.restarted_leaders.borrow_mut().insert(leader, wave);
        }
        if has_crash {
            self.crash_wave_down.cancel();
        }
        sleep(self.args.away).await;
        if has_crash {
            self.crash_injected.cancelled().await;
        }
        testbed.set_control_plane_running(&node, true, options).await?;
        testbed.end_outage(outage, options).await
    }

    /// Returns only an error.
    async fn serve_commands(&self, listener: &UnixListener) -> Result<()> {
        let serve_command = async |mut socket: UnixStream| {
            let mut node = String::new();
            socket.read_to_string(&mut node).await?;
            self.restart_node(node).await?;
            anyhow::Ok(socket.write_all(SUCCESS_REPLY.as_bytes()).await?)
        };
        let sockets = stream::repeat(()).then(async |()| anyhow::Ok(listener.accept().await?.0));
        sockets.try_for_each_concurrent(None, serve_command).await
    }

    async fn run_command(&self, nodes: &[String], wave_size: usize, socket_path: &Path) -> Result<()> {
        let executable = std::env::current_exe()?;
        let mut command =
            tokio::process::Command::new(self.args.cluster.binary.as_ref().unwrap_or(&executable));
        command.arg("--config").arg(&self.testbed.config_path).args([
            "rollout",
            "run",
            "--label",
            &self.label,
        ]);
        command
            .args(["--wave-size", &wave_size.to_string(), "--exec", COMMAND])
            .args(&self.args.rollout_option);
        command
            .args(self.control_plane_nodes.iter().map(|node| format!("--control-plane-node={node}")))
            .args(nodes);
        command.env("VOLDRAIN_BENCH", &executable).env("VOLDRAIN_BENCH_SOCKET", socket_path);
        command.stdin(Stdio::null()).stdout(Stdio::null()).process_group(0).kill_on_drop(true);
        let status = command.status().await.context("cannot start `rollout run`")?;
        ensure!(status.success(), "`rollout run` ended with {status}");
        Ok(())
    }
}

impl Testbed {
    /// Returns the waves that the controller would take over the usable nodes, and the machines of the control plane.
    pub(super) async fn plan_waves(
        &self,
        wave_size: usize,
        args: &CycleArgs,
    ) -> Result<(Vec<Vec<String>>, Vec<String>)> {
        let control_plane_hosts = match args.scenario {
            super::Scenario::RolloutRun => self.list_local_control_plane_nodes(&args.restart),
            _ => Vec::new(),
        };
        let request = RolloutRequest {
            label: self.get_name("plan"),
            wave_size: wave_size as u32,
            nodes: self.list_usable_nodes().await?.into_iter().map(|node| node.name).collect(),
            settings: Box::new(RolloutSettings { control_plane_hosts, ..RolloutSettings::default() }),
            ..RolloutRequest::default()
        };
        let plan = self.client.plan_rollout(&request).await?;
        Ok((plan.waves.into_iter().map(|wave| wave.nodes).collect(), plan.control_plane_nodes))
    }
}

impl Run<'_> {
    pub async fn run_rollout_command(&mut self, wave_size: usize) -> Result<()> {
        let (args, testbed) = (self.args, self.testbed);
        let (mut waves, control_plane_nodes) = testbed.plan_waves(wave_size, args).await?;
        let leader = testbed.client.get_cluster().await?.leader;
        let leader_node = testbed.get_controller_node(&leader, &args.restart);
        // The leader's wave, and then those without a machine of the control plane.
        waves.sort_by_key(|wave| {
            (!wave.contains(&leader_node), wave.iter().any(|node| control_plane_nodes.contains(node)))
        });
        let has_leader = waves.first().is_some_and(|wave| wave.contains(&leader_node));
        ensure!(has_leader, "the leader {leader} is not on the machine of a usable node with the same name");
        let nodes = waves[..waves.len().min(args.get_wave_count())].concat();
        let volumes = self.list_volumes().await?;
        self.run_warm_up(&volumes, &nodes).await?;
        self.rollout = Some(RolloutRunReport { nodes: nodes.clone(), ..RolloutRunReport::default() });

        let directory = tempfile::tempdir()?;
        let socket_path = directory.path().join("socket");
        let listener = UnixListener::bind(&socket_path)
            .with_context(|| format!("cannot bind {}", socket_path.display()))?;
        let (crash_wave, crash_wave_down, crash_injected, restarted_leaders, wave_count) = Default::default();
        let restarter = Restarter {
            args,
            testbed,
            label: testbed.get_name("rollout"),
            control_plane_nodes,
            crash_wave,
            crash_wave_down,
            crash_injected,
            restarted_leaders,
            wave_count,
        };
        log_progress(format_args!(
            "rollout run over {} nodes, with the leader's machine {leader_node}",
            nodes.len()
        ));
        self.begin_phase(ROLLOUT_PHASE).await?;
        tokio::select! {
            result = restarter.run_command(&nodes, wave_size, &socket_path) => result?,
            result = restarter.serve_commands(&listener) => result?,
            result = self.observe_rollout(&restarter, &volumes) => result?,
        }
        self.copy_restarts(&restarter);
        self.run_control().await?;
        match self.get_rollout_report() {
            report if report.victim.is_none() => {
                bail!("no wave from the second on could take the crash: raise --waves")
            }
            report if report.restarted_leaders.is_empty() => {
                bail!("{leader} was no longer the leader at its restart")
            }
            _ => Ok(()),
        }
    }

    fn get_rollout_report(&mut self) -> &mut RolloutRunReport {
        self.rollout.get_or_insert_default()
    }

    fn copy_restarts(&mut self, restarter: &Restarter) {
        let (report, leaders) = (self.get_rollout_report(), restarter.restarted_leaders.borrow());
        report.wave_count = restarter.wave_count.get();
        report.restarted_leaders = leaders.keys().cloned().collect();
        report.relogged_nodes = leaders.values().flatten().cloned().collect();
    }

    async fn sample_rollout_forever(&mut self, restarter: &Restarter<'_>) -> Result<()> {
        loop {
            self.sample_during(Duration::from_secs(5)).await;
            self.copy_restarts(restarter);
        }
    }

    /// Samples the counters, and injects the crash. Returns only an error.
    async fn observe_rollout(&mut self, restarter: &Restarter<'_>, volumes: &[Volume]) -> Result<()> {
        let (testbed, options, half_away) = (self.testbed, &self.args.restart, self.args.away / 2);
        tokio::select! {
            result = self.sample_rollout_forever(restarter) => result?,
            () = restarter.crash_wave_down.cancelled() => {}
        }
        let (number, wave) = restarter.crash_wave.borrow().clone().context("the crash has no wave")?;
        let victims = self.choose_victims(volumes, &wave, &restarter.control_plane_nodes, 1).await?;
        self.sample_during(half_away).await;
        log_progress(format_args!("wave {number}: killing {}", victims.join(", ")));
        self.begin_phase(NODE_FAILURE_PHASE).await?;
        let report = self.get_rollout_report();
        (report.victim, report.crash_wave) = (Some(victims.join(", ")), Some(number));
        report.dependent_volume_count = count_dependent_volumes(volumes, &wave, &victims);
        report.crash_unix_period = get_unix_time()..Duration::MAX;
        let outage = testbed.begin_outage(&victims, Outage::Kill, options).await?;
        restarter.crash_injected.cancel();
        self.sample_during(half_away).await;
        testbed.end_outage(outage, options).await?;
        testbed.wait_until(Condition::NodesInSync { nodes: victims }).await?;
        self.get_rollout_report().crash_unix_period.end = get_unix_time();
        self.begin_phase(ROLLOUT_PHASE).await?;
        self.sample_rollout_forever(restarter).await
    }

    /// Adds the steps of the run's rollout, if it had one, as the controller has timed them.
    pub async fn add_rollout_timings(&mut self) -> Result<()> {
        let label = self.testbed.get_name("rollout");
        let query = ReportQuery { limit: Some(1), ..ReportQuery::default() };
        let mut waves = BTreeMap::<_, Vec<_>>::new();
        for timeline in self.testbed.client.get_rollout_report(&label, &query).await?.nodes {
            waves.entry(timeline.wave).or_default().push(timeline);
        }
        for (wave, timelines) in waves {
            for (step, phase) in [
                (Step::DrainAndRetire, RolloutNodePhase::Draining),
                (Step::CatchUp, RolloutNodePhase::CatchingUp),
            ] {
                let mut timing = StepTiming::start(wave.saturating_sub(1) as usize, step, []);
                for timeline in &timelines {
                    let Some(index) =
                        timeline.phases.iter().position(|change| change.phase == phase.as_str())
                    else {
                        continue;
                    };
                    let start = Duration::from_millis(timeline.phases[index].time_ms);
                    let end =
                        timeline.phases.get(index + 1).map(|change| Duration::from_millis(change.time_ms));
                    let node = self.sampler.nodes.iter().find(|node| node.name == timeline.name);
                    timing.start_unix_time = timing.start_unix_time.min(start);
                    timing.nodes.push(NodeTiming {
                        node: timeline.name.clone(),
                        duration_s: end.unwrap_or_else(get_unix_time).saturating_sub(start).as_secs_f64(),
                        is_finished: end.is_some(),
                        work: node.map_or(0, |node| {
                            if step == Step::CatchUp { node.catch_up_bytes } else { node.replica_count }
                        }),
                        ..NodeTiming::default()
                    });
                }
                self.timings.push(timing);
            }
        }
        Ok(())
    }
}
