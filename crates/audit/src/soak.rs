//! Evaluates the resource samples that the `soak` script writes.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};

use crate::report;

const MAX_GROWTH_PERCENT: u64 = 10;

/// Compares each series' median in the last quarter of the run with that in the third quarter.
/// The first half is the warm-up, in which bounded buffers such as the event log fill.
pub fn check_samples(text: &str) -> Result<()> {
    let mut series: BTreeMap<String, Vec<u64>> = BTreeMap::new();
    for line in text.lines() {
        let [_seconds, daemon, resource, value] = line.split('\t').collect::<Vec<_>>()[..] else {
            bail!("expected 4 fields in {line:?}");
        };
        series.entry(format!("{daemon}.{resource}")).or_default().push(value.parse()?);
    }
    ensure!(!series.is_empty(), "there are no samples");
    for (name, mut values) in series {
        ensure!(values.len() >= 8, "{name} has only {} samples", values.len());
        let quarter_length = values.len() / 4;
        let quarters = values.chunks_exact_mut(quarter_length).take(4);
        let medians: Vec<u64> =
            quarters.map(|quarter| *quarter.select_nth_unstable(quarter_length / 2).1).collect();
        report::log(format!("{name}: medians by quarter {medians:?}"));
        report::add_count("series", 1);
        if medians[3] * 100 > medians[2] * (100 + MAX_GROWTH_PERCENT) {
            report::add_violation("growth", format!("{name} has the medians {medians:?}"));
        }
    }
    Ok(())
}

#[test]
fn reports_linear_growth_but_not_a_plateau() {
    let format_samples = |limit: u64| {
        (0..40).map(|index| format!("0\tnode\tmemory\t{}\n", limit.min(index))).collect::<String>()
    };
    check_samples(&format_samples(15)).unwrap();
    assert!(!report::has_violations());
    check_samples(&format_samples(u64::MAX)).unwrap();
    assert!(report::has_violations());
}
