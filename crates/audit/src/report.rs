//! The counters, violations and log of this process's run.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

const MAX_VIOLATION_MESSAGES: usize = 20;

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    pub counts: BTreeMap<String, u64>,
    pub maxima: BTreeMap<String, u64>,
    pub violations: Vec<String>,
}

impl Report {
    pub fn merge(&mut self, other: Report, source: &str) {
        for (name, count) in other.counts {
            *self.counts.entry(name).or_default() += count;
        }
        for (name, value) in other.maxima {
            self.raise_maximum(name, value);
        }
        self.violations.extend(other.violations.iter().map(|violation| format!("{source}: {violation}")));
    }

    fn raise_maximum(&mut self, name: String, value: u64) {
        let maximum = self.maxima.entry(name).or_default();
        *maximum = value.max(*maximum);
    }
}

thread_local!(static REPORT: RefCell<Report> = RefCell::default());

pub fn log(message: impl AsRef<str>) {
    eprintln!("{} {}", humantime::format_rfc3339_micros(SystemTime::now()), message.as_ref());
}

pub fn add_count(name: &str, count: u64) {
    REPORT.with_borrow_mut(|report| match report.counts.get_mut(name) {
        Some(total) => *total += count,
        None => drop(report.counts.insert(name.to_owned(), count)),
    });
}

pub fn raise_maximum(name: &str, value: u64) {
    REPORT.with_borrow_mut(|report| report.raise_maximum(name.to_owned(), value));
}

/// Returns the count or the maximum with this name, or 0.
pub fn get_value(name: &str) -> u64 {
    REPORT.with_borrow(|report| report.counts.get(name).or(report.maxima.get(name)).copied().unwrap_or(0))
}

pub fn add_violation(kind: &str, message: String) {
    add_count(&format!("violations.{kind}"), 1);
    REPORT.with_borrow_mut(|report| {
        if report.violations.len() < MAX_VIOLATION_MESSAGES {
            log(format!("VIOLATION {kind}: {message}"));
            report.violations.push(format!("{kind}: {message}"));
        }
    });
}

/// Logs when the check itself did not run, which adds to the latencies that it measures.
pub async fn record_scheduling_delays() {
    const INTERVAL: Duration = Duration::from_millis(50);
    loop {
        let start = Instant::now();
        tokio::time::sleep(INTERVAL).await;
        let delay = start.elapsed().saturating_sub(INTERVAL);
        raise_maximum("own_scheduling_delay_ms", delay.as_millis() as u64);
        if delay > 10 * INTERVAL {
            log(format!("the check did not run for {delay:?}"));
        }
    }
}

pub fn has_violations() -> bool {
    REPORT.with_borrow(|report| !report.violations.is_empty())
}

pub fn take_report() -> Report {
    REPORT.take()
}
