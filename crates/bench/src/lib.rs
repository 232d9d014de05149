//! Benchmarks that check every answer, the demo, and verified load for fault tests.

mod check_history;
mod cycle;
mod demo;
mod io;
mod load;
mod machine;
mod machine_usage;
mod monitor;
mod testbed;

use std::io::{ErrorKind, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde::Serialize;

pub use check_history::{CheckHistoryArgs, run_check_history};
pub use demo::{DemoArgs, run_demo};
pub use load::{LoadOptions, VerifiedLoad};

/// The exit code of a run whose checks found a fault.
const EXIT_NOT_SAFE: u8 = 3;

/// The global flags of the command line.
#[derive(Clone, Debug, Default)]
pub struct Invocation {
    /// The client configuration of the cluster to measure. `None` starts a temporary cluster.
    pub config: Option<PathBuf>,
    pub is_json: bool,
}

/// Measure a cluster under load that checks every answer
#[derive(Clone, Debug, clap::Args)]
pub struct BenchArgs {
    #[command(subcommand)]
    command: BenchCommand,
}

#[derive(Clone, Debug, clap::Subcommand)]
enum BenchCommand {
    PatchCycle(Box<cycle::CycleArgs>),
    Io(Box<io::IoArgs>),
    Worker(load::WorkerArgs),
    #[command(hide = true)]
    RestartNode(cycle::RestartNodeArgs),
}

/// Runs a benchmark to completion. Must not be called inside a tokio runtime.
pub fn run_bench(args: BenchArgs, invocation: &Invocation) -> Result<ExitCode> {
    match args.command {
        BenchCommand::PatchCycle(args) => {
            let report = cycle::run_cycle(&args, invocation.config.as_deref())?;
            print_cycle_result(invocation, &report, &report.format_text())
        }
        BenchCommand::Io(args) => {
            let report = io::run_io(&args, invocation.config.as_deref())?;
            print_result(invocation, &report, &report.format_text(), &report.failures)
        }
        BenchCommand::Worker(args) => load::run_worker(args).map(|()| ExitCode::SUCCESS),
        BenchCommand::RestartNode(args) => cycle::request_restart(&args).map(|()| ExitCode::SUCCESS),
    }
}

/// An interrupted run is reported, and then ends as an error.
fn print_cycle_result(invocation: &Invocation, report: &cycle::Report, text: &str) -> Result<ExitCode> {
    let exit_code = print_result(invocation, report, text, &report.failures)?;
    Ok(if report.is_interrupted { ExitCode::FAILURE } else { exit_code })
}

/// Prints `value` or `text` on standard output and `failures` on standard error.
fn print_result(
    invocation: &Invocation,
    value: &impl Serialize,
    text: &str,
    failures: &[String],
) -> Result<ExitCode> {
    let output = if invocation.is_json { &serde_json::to_string_pretty(value)? } else { text };
    match writeln!(std::io::stdout(), "{}", output.trim_end()) {
        // The exit code is the result of the checks, also if the reader has closed the pipe.
        Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
        result => result.context("cannot write to stdout")?,
    }
    failures.iter().for_each(|failure| print_message(format_args!("FAILED: {failure}")));
    Ok(if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::from(EXIT_NOT_SAFE) })
}

/// Prints one line on stderr. `eprintln!` panics if stderr is closed, and a release build then aborts
/// without stopping its daemons or removing its labels.
fn print_message(message: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{message}");
}

/// Formats a table whose first `text_column_count` columns are aligned left and the others right.
fn format_table(
    header: &[&str],
    text_column_count: usize,
    rows: impl IntoIterator<Item = Vec<String>>,
) -> String {
    let mut table = comfy_table::Table::new();
    table.load_style(comfy_table::presets::NOTHING).set_header(header).add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2));
        if index >= text_column_count {
            column.set_cell_alignment(comfy_table::CellAlignment::Right);
        }
    }
    table.trim_fmt()
}
