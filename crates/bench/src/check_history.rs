//! `voldrain check-history`: checks recorded histories offline.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use voldrain_history::{Checker, HistoryReader, Summary};

use crate::{Invocation, print_result};

/// Check recorded I/O histories. Exits 3 if a read returned a wrong value
#[derive(Clone, Debug, clap::Args)]
pub struct CheckHistoryArgs {
    /// Files that a benchmark wrote with --history-dir. They are merged in order of time
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

fn check_files(paths: &[PathBuf]) -> Result<Summary> {
    let describe_file = |index: usize| format!("cannot check {}", paths[index].display());
    let mut sources = Vec::new();
    let mut next_times = BinaryHeap::new();
    for (index, path) in paths.iter().enumerate() {
        let file = File::open(path).with_context(|| describe_file(index))?;
        sources.push((HistoryReader::new(file).with_context(|| describe_file(index))?, None));
        next_times.push(Reverse((Default::default(), index)));
    }
    let mut checker = Checker::default();
    while let Some(Reverse((_, index))) = next_times.pop() {
        let (reader, next_event) = &mut sources[index];
        if let Some(event) = next_event {
            checker.apply_event(event);
        }
        if let Some((time, event)) = reader.read_event().with_context(|| describe_file(index))? {
            *next_event = Some(event);
            next_times.push(Reverse((time, index)));
        }
    }
    Ok(checker.get_summary().clone())
}

pub(crate) fn format_summary(summary: &Summary) -> String {
    format!(
        "{} reads ({} blocks) checked against {} acknowledged writes: {} violations",
        summary.read_count,
        summary.checked_block_count,
        summary.acknowledged_write_count,
        summary.violation_count
    )
}

pub fn run_check_history(mut args: CheckHistoryArgs, invocation: &Invocation) -> Result<ExitCode> {
    args.files.sort();
    args.files.dedup();
    let summary = check_files(&args.files)?;
    let failures: Vec<_> = summary.violations.iter().map(ToString::to_string).collect();
    print_result(invocation, &summary, &format_summary(&summary), &failures)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use voldrain_history::*;

    use super::*;

    /// One host writes a block from 10 to 20 ms. Another reads it as zeros at `read_time_ms`.
    fn count_violations(read_time_ms: u64) -> u64 {
        let (volume, directory) = (1, tempfile::tempdir().unwrap());
        let begin =
            |id, operation| Event::Begin(Request { volume, id, operation, first_block: 0, block_count: 1 });
        let write_end = Event::WriteCompleted { volume, id: 1, outcome: WriteOutcome::Acknowledged };
        let read_end = Event::ReadCompleted { volume, id: 2, observations: vec![Observation::Zeros].into() };
        let histories = [
            ("reader", [(read_time_ms, begin(2, Operation::Read)), (read_time_ms, read_end)]),
            ("writer", [(10, begin(1, Operation::Write)), (20, write_end)]),
        ];
        let paths = histories.map(|(name, events)| {
            let path = directory.path().join(name);
            let mut writer = HistoryWriter::new(File::create(&path).unwrap()).unwrap();
            for (time_ms, event) in events {
                writer.append_event(Duration::from_millis(time_ms), &event).unwrap();
            }
            writer.finish().unwrap();
            path
        });
        check_files(&paths).unwrap().violation_count
    }

    #[test]
    fn files_are_merged_in_order_of_time() {
        assert_eq!([5, 15, 25].map(count_violations), [0, 0, 1]);
    }
}
