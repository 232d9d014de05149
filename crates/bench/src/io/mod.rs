//! `voldrain bench io`: throughput, latency and cost of the data path, beside the raw disk's.

mod args;
mod discard;
mod report;
mod run;
mod shape;

use std::path::Path;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use rand::prelude::*;
use voldrain_api::VolumeQuery;
use voldrain_types::BLOCK_SIZE;

pub use self::args::IoArgs;
use self::report::{IoReport, ShapeResult};
use self::run::Run;
use self::shape::Shape;
use crate::load::{LoadPlan, Workload, create_skewed_workloads};
use crate::machine::DiskFile;
use crate::testbed::{FaultLog, Testbed, log_progress, run_on_testbed};

const DISK_FILE_BYTES: usize = 256 << 20;
/// Linux resets a controller after 30 s, so no load may delay a command for a third of that.
const MAX_SERVICE_TIME_S: f64 = 10.0;

pub fn run_io(args: &IoArgs, config: Option<&Path>) -> Result<IoReport> {
    let shapes = if args.shapes.is_empty() { Shape::list_defaults() } else { &args.shapes };
    for shape in shapes {
        let block_count = shape.get_min_fragment_blocks(args);
        ensure!(
            args.working_set
                .get_fragment_blocks()
                .is_none_or(|fragment_blocks| fragment_blocks >= block_count),
            "the shape {} needs a --fragment-size of at least {}",
            shape.get_name(),
            ByteSize(block_count * BLOCK_SIZE as u64)
        );
    }
    run_on_testbed(config, &args.cluster, &args.worker, args.nodes, args.nodes, async |testbed| {
        run_shapes(args, shapes, testbed).await
    })
}

/// Returns each volume's nodes, target first, and the index of its host.
async fn place_volumes(
    args: &IoArgs,
    testbed: &Testbed,
    random: &mut StdRng,
) -> Result<Vec<(Vec<String>, usize)>> {
    let mut nodes = testbed.list_usable_nodes().await?;
    ensure!(!nodes.is_empty(), "no node is online and schedulable");
    let target_node_count = if args.one_target_node { 1 } else { nodes.len() };
    let targets = nodes.clone().into_iter().take(target_node_count).cycle();
    let mut placements = Vec::new();
    for (index, target) in (0..args.volumes as usize).zip(targets) {
        if args.one_target_node {
            nodes.rotate_left(1);
        } else {
            nodes.shuffle(random);
        }
        let mut members = vec![&target];
        for node in &nodes {
            if members.len() < usize::from(args.replicas)
                && members.iter().all(|other| other.failure_domain != node.failure_domain)
            {
                members.push(node);
            }
        }
        ensure!(
            members.len() == usize::from(args.replicas),
            "--replicas {} exceeds the number of failure domains",
            args.replicas
        );
        let names: Vec<_> = members.into_iter().map(|node| node.name.clone()).collect();
        placements.push((names, index * args.hosts as usize / args.volumes as usize));
    }
    Ok(placements)
}

async fn run_shapes(args: &IoArgs, shapes: &[Shape], testbed: &Testbed) -> Result<IoReport> {
    let restarts_node = shapes.iter().any(|shape| matches!(shape, Shape::Restart | Shape::CrashRestart));
    ensure!(testbed.local.is_some() || !restarts_node, "the restart shapes need a local cluster");
    let mut disk_results = Vec::new();
    if let Some(cluster) = testbed.local.as_ref().filter(|_| !args.no_disk) {
        log_progress("measuring the raw disk");
        let file = DiskFile::create(cluster.get_directory(), DISK_FILE_BYTES, true)?;
        for &shape in shapes {
            disk_results.extend(shape.measure_disk(args, &file)?.map(|result| (shape, result)));
        }
    }
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut random = StdRng::seed_from_u64(seed);
    let mut placements = place_volumes(args, testbed, &mut random).await?;
    let first_placement = placements[0].clone();
    let extra_count = shapes.iter().map(|shape| shape.get_extra_volume_count()).max().unwrap_or_default();
    placements.extend(vec![first_placement.clone(); extra_count]);
    let skewed_workloads =
        create_skewed_workloads(args.volumes as usize, args.iops.into(), args.mix, &mut random);
    let all_workloads = [&skewed_workloads[..], &vec![Workload::default(); extra_count]].concat();
    let working_sets = args.working_set.divide_working_set(args.volume_size, &all_workloads)?;

    log_progress(format_args!("creating and writing {} volumes of {}", placements.len(), args.volume_size));
    let mut fault_log = FaultLog::start(&testbed.client).await?;
    testbed.set_background_paused(true).await?;
    testbed.create_volumes("io", args.volume_size.as_u64(), placements).await?;
    let query = VolumeQuery { search: Some(testbed.get_name("io")), ..VolumeQuery::default() };
    // A closed loop takes whatever rate the workers can reach.
    let rates = vec![1e6; working_sets.len()];
    let volumes = testbed.client.list_volumes(&query).await?;
    let plan =
        LoadPlan { volumes: &volumes, rates: &rates, host_secret: testbed.host_secret.as_deref(), seed };
    let load = testbed.connect_load(plan, &args.worker).await?;
    load.set_working_sets(&working_sets).await?;
    load.write_blocks(working_sets.into_iter().map(Some)).await?;
    fault_log.read_new_events(&testbed.client).await?;
    let failures = Vec::from_iter(fault_log.describe_false_failures("in the prefill", &[]));

    let (first_nodes, steps) = (first_placement.0, Vec::new());
    let mut run = Run { args, testbed, load, random, skewed_workloads, first_nodes, steps, failures };
    for &shape in shapes {
        run.run_shape(shape).await?;
    }
    let result = run.load.finish(std::future::pending()).await?;
    let volume_results = result.phases.iter().flat_map(|phase| &phase.volumes);
    let service_us = volume_results.map(|volume| volume.slowest_request.service_us).max().unwrap_or_default();
    let service_s = f64::from(service_us) / 1e6;
    if service_s > MAX_SERVICE_TIME_S {
        run.failures.push(format!(
            "a request took {service_s:.1} s from when it was sent, more than {MAX_SERVICE_TIME_S} s"
        ));
    }
    let shapes = run.steps.iter().map(|step| {
        let disk = disk_results.iter().find(|(shape, _)| *shape == step.shape).map(|(_, disk)| *disk);
        ShapeResult::new(step, &result.phases[step.phase_index], disk)
    });
    Ok(IoReport {
        failures: [result.list_failures(), run.failures].concat(),
        machine: testbed.machine.clone(),
        seed,
        io_error_count: result.error_count,
        shapes: shapes.collect(),
        history: result.summary,
    })
}
