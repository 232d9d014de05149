//! `voldrain bench patch-cycle`: sets up volumes and load, runs a scenario, and reports the pauses.

mod args;
mod charts;
mod copy;
mod counters;
mod fault;
mod fault_report;
mod finish;
mod html;
mod layout;
mod long_pauses;
mod machine_report;
mod node_timing;
mod phase;
mod placement;
mod placement_report;
mod progress;
mod report;
mod report_files;
mod rollout;
mod rollout_run;
mod run;
mod second_crash;
mod slow_volumes;
mod stalls;
mod statistics;
mod text;
mod time_table;
mod victims;
mod wave;

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use rand::prelude::*;
use voldrain_api::VolumeQuery;
use voldrain_types::BLOCK_SIZE;

pub use self::args::CycleArgs;
use self::args::{Layout, Scenario};
use self::copy::CopyKind;
use self::layout::NodeLocation;
use self::progress::run_with_progress;
pub use self::report::Report;
use self::report::{Settings, Setup};
pub use self::rollout_run::{RestartNodeArgs, request_restart};
use self::run::Run;
use self::stalls::StallKind;
use crate::load::{LoadPlan, PROBE_INTERVAL, create_skewed_workloads};
use crate::testbed::{FaultLog, INTERRUPTION_MESSAGE, Testbed, log_progress, run_on_testbed};

const VOLUMES_PER_NODE: usize = 150;
const VOLUMES_PER_HOST: usize = 30;
const PROBED_GROUP_COUNT: usize = 3;
const DEFAULT_DOMAIN_COUNT: u32 = 10;

pub fn run_cycle(args: &CycleArgs, config: Option<&Path>) -> Result<Report> {
    ensure!(
        args.fault.fault.is_none() || matches!(args.scenario, Scenario::Fault | Scenario::FaultMidWave),
        "--fault needs --scenario fault or fault-mid-wave"
    );
    ensure!(
        args.scenario != Scenario::Copy || config.is_none(),
        "--scenario copy needs a temporary cluster: remove --config"
    );
    if args.scenario == Scenario::SecondCrash {
        args.missed.scatter_writes(args.volume_size, 1)?;
    }
    if let Some(directory) = &args.report.report_dir {
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
    }
    let default_domain_count = if args.layout == Layout::Domains && args.scenario != Scenario::Copy {
        DEFAULT_DOMAIN_COUNT
    } else {
        args.nodes
    };
    let domain_count = args.failure_domains.unwrap_or(default_domain_count.min(args.nodes));
    ensure!(
        args.scenario != Scenario::Placement
            || (args.layout == Layout::Domains
                && args.wave_size.is_none()
                && args.nodes.is_multiple_of(domain_count)),
        "--scenario placement needs --nodes as a multiple of --failure-domains, and no --layout or --wave-size"
    );
    let mut options = args.cluster.clone();
    options.isolate |= args.fault.fault.is_some() || args.stalls.stall == StallKind::Disk;
    if args.scenario == Scenario::Copy && args.copy == CopyKind::Verify {
        let setting = format!("policy.verify_interval={}ms", copy::get_verify_interval(args).as_millis());
        options.controller_setting.push(voldrain_cluster::parse_setting(&setting)?);
    }
    run_on_testbed(config, &options, &args.worker, args.nodes, domain_count, async |testbed| {
        let report = run_scenario(args, testbed).await?;
        // The removal of many volumes takes a while, and may be interrupted.
        report.write_files(&args.report)?;
        Ok(report)
    })
}

async fn run_scenario(args: &CycleArgs, testbed: &Testbed) -> Result<Report> {
    let is_steady = matches!(args.scenario, Scenario::Soak | Scenario::ExternalFaults);
    if !is_steady {
        testbed.check_restart_options(&args.restart)?;
    }
    let monitors = testbed.start_monitors().await?;
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut random = StdRng::seed_from_u64(seed);
    let nodes = testbed.list_usable_nodes().await?.into_iter();
    let mut locations: Vec<_> =
        nodes.map(|node| NodeLocation { node: node.name, failure_domain: node.failure_domain }).collect();
    layout::sort_locations(&mut locations);
    let default_wave_size = (!args.scenario.has_drain()
        && !matches!(args.scenario, Scenario::Rollout | Scenario::RolloutRun | Scenario::Placement))
    .then_some(1);
    let wave_size = args.wave_size.or(default_wave_size).map(|size| size as usize);
    let wave_count = if args.scenario == Scenario::Fault { 1 } else { args.get_wave_count() };
    let waves = layout::choose_waves(&locations, args.layout, wave_size, wave_count)?;
    let node_count = locations.len();
    let (layout, cordon) = match args.scenario {
        Scenario::Placement => {
            (Layout::Uneven, Some(placement::prepare_fleet(testbed, &mut locations).await?))
        }
        _ => (args.layout, None),
    };
    let volume_count = args.volumes.map_or(locations.len() * VOLUMES_PER_NODE, |count| count as usize);
    let host_count = args.hosts.map_or(volume_count.div_ceil(VOLUMES_PER_HOST), |count| count as usize);
    let get_names =
        |nodes: &Vec<usize>| nodes.iter().map(|node| locations[*node].node.clone()).collect::<Vec<_>>();
    let overlapped_waves = if cordon.is_some() { &[] } else { &waves[..] };
    let placements = match args.scenario {
        Scenario::Copy => copy::place_replicas(args.copy, locations.len(), volume_count, &mut random),
        _ => layout::place_replicas(&locations, layout, overlapped_waves, volume_count, &mut random)?,
    };
    // Hosts take consecutive volumes, so that a host's volumes do not share a target node.
    let placements = placements
        .iter()
        .enumerate()
        .map(|(index, nodes)| (get_names(nodes), index * host_count / volume_count));

    let workloads = create_skewed_workloads(volume_count, args.iops.into(), args.mix, &mut random);
    let working_sets = args.working_set.divide_working_set(args.volume_size, &workloads)?;

    // Background repair would undo a layout that the benchmark has chosen.
    let is_placed_automatically = layout == Layout::Automatic && args.scenario != Scenario::Copy;
    if !is_placed_automatically {
        testbed.set_background_paused(true).await?;
    }
    let mut fault_log = FaultLog::start(&testbed.client).await?;
    log_progress(format_args!(
        "creating {volume_count} volumes of {} for {host_count} hosts",
        args.volume_size
    ));
    let start_time = Instant::now();
    run_with_progress(
        &testbed.client,
        None,
        testbed.create_volumes("fleet", args.volume_size.as_u64(), placements),
    )
    .await?;
    if is_placed_automatically {
        testbed.wait_for_placement_repair().await?;
    }
    let creation_period = start_time..Instant::now();
    let create_s = start_time.elapsed().as_secs_f64();
    let start_time = Instant::now();
    let query = VolumeQuery { search: Some(testbed.get_name("fleet")), ..VolumeQuery::default() };
    let volumes = testbed.client.list_volumes(&query).await?;
    let list_s = start_time.elapsed().as_secs_f64();

    log_progress("connecting the hosts");
    let start_time = Instant::now();
    let probe_iops = (args.probes * PROBED_GROUP_COUNT) as f64 / PROBE_INTERVAL.as_secs_f64();
    let rates = Vec::from_iter(
        workloads.iter().map(|workload| workload.get_iops() + probe_iops / volume_count as f64),
    );
    let plan =
        LoadPlan { volumes: &volumes, rates: &rates, host_secret: testbed.host_secret.as_deref(), seed };
    let load = run_with_progress(&testbed.client, None, testbed.connect_load(plan, &args.worker)).await?;
    let connect_s = start_time.elapsed().as_secs_f64();
    let start_time = Instant::now();
    load.set_working_sets(&working_sets).await?;
    if !args.no_prefill {
        log_progress("writing the working set");
        run_with_progress(
            &testbed.client,
            Some(&load),
            load.write_blocks(working_sets.iter().copied().map(Some)),
        )
        .await?;
    }
    let setup = Setup {
        create_s,
        list_s,
        connect_s,
        prefill_s: start_time.elapsed().as_secs_f64(),
        read_back_s: 0.0,
        replaced_replica_count: testbed.replaced_replica_count.get(),
        missing_association_count: load.get_connections().missing_count,
    };
    testbed.evict_cache().await?;
    fault_log.read_new_events(&testbed.client).await?;
    let settings = Settings {
        scenario: args.scenario,
        layout,
        mix: args.mix,
        seed,
        node_count,
        volume_count,
        volume_size_bytes: args.volume_size.as_u64(),
        working_set_bytes: working_sets.iter().map(|set| set.get_block_count() * BLOCK_SIZE as u64).sum(),
        host_count,
        worker_count: load.get_worker_count(),
        requested_iops: args.iops,
        probes_per_group: args.probes,
    };

    let wave_size = waves[0].len();
    let mut waves = Vec::from_iter(waves.iter().map(get_names));
    if layout == Layout::Automatic && args.scenario.has_drain() {
        let (mut planned_waves, control_plane_nodes) = testbed.plan_waves(wave_size, args).await?;
        planned_waves.sort_by_key(|wave| wave.iter().any(|node| control_plane_nodes.contains(node)));
        waves = planned_waves.into_iter().cycle().take(wave_count).collect();
    }

    let mut run = Run::start(args, testbed, load.clone(), query, workloads, random).await?;
    run.failures.extend(fault_log.describe_false_failures("in the prefill", &[]));
    // The record of the set-up is not reported.
    monitors.take_record().await;
    testbed.interruption.defer_next_signal();
    let measurement = async {
        let scenario = async {
            match (args.scenario, args.fault.fault) {
                (Scenario::Fault, Some(fault)) => run.run_faults_alone(fault).await,
                (Scenario::Rollout, _) => run.run_rollout(wave_size).await,
                (Scenario::RolloutRun, _) => run.run_rollout_command(wave_size).await,
                (Scenario::Stalls, _) => run.run_stalls_alone().await,
                (Scenario::Copy, _) => {
                    run.run_copy(&get_names(&Vec::from_iter(0..node_count)), creation_period).await
                }
                _ if let Some(cordon) = &cordon => run.run_placement(cordon, wave_size).await,
                _ if is_steady => run.run_steady_load().await,
                _ => run.run_waves(waves).await,
            }
        };
        let outcome = tokio::select! {
            outcome = scenario => outcome,
            () = testbed.interruption.wait_for_signal() => Err(anyhow!(INTERRUPTION_MESSAGE)),
        };
        // A scenario that fails or is interrupted still gets its read-back and its report.
        run.failures
            .extend(outcome.err().map(|error| format!("{error:#}")).inspect(|message| log_progress(message)));
        run.finish(settings, setup, &monitors).await
    };
    run_with_progress(&testbed.client, Some(&load), measurement).await
}
