//! `voldrain demo`: the patch-cycle benchmark at a size that any laptop runs in seconds.

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

use crate::check_history::format_summary;
use crate::cycle::{CycleArgs, run_cycle};
use crate::{Invocation, print_cycle_result};

const CYCLE_FLAGS: &str = "patch-cycle --nodes 6 --failure-domains 3 --volumes 60 --volume-size 512KiB --hosts 4 \
    --iops 600 --probes 1 --wave-size 2 --away 2s --warm-up 1s --closed-ports";

/// Patch two nodes of a temporary local cluster under verified load, and show what the hosts saw
#[derive(Clone, Debug, clap::Args)]
pub struct DemoArgs {}

pub fn run_demo(_: DemoArgs, invocation: &Invocation) -> Result<ExitCode> {
    let mut args = CycleArgs::try_parse_from(CYCLE_FLAGS.split_whitespace())?;
    args.worker.is_in_process = true;
    let report = run_cycle(&args, None)?;
    let text = format!(
        "\nPause of each volume, in milliseconds\n{}\n\n{} targets moved, {} I/O errors\n{}\nLongest pause of any volume: {}",
        report.format_pause_table(),
        report.counts.switchover_count,
        report.io_error_count,
        format_summary(&report.history),
        report.format_worst_pause()
    );
    print_cycle_result(invocation, &report, &text)
}
