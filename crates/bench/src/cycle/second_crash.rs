//! The second-crash scenario: the last full replica of some volumes crashes while a wave is away, and stays down.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use serde::Serialize;
use voldrain_types::BLOCK_SIZE;

use super::layout::Group;
use super::phase::{AWAY_PHASE, Phase};
use super::run::Run;
use crate::load::PhaseResult;
use crate::testbed::log_progress;

#[derive(Clone, Debug, Default, Serialize)]
pub struct SecondCrashReport {
    /// The busiest of the volumes that depend on the victim. `None` if the layout has none.
    pub volume: Option<String>,
    /// Written to `volume` before the crash, beside the load.
    pub missed_bytes: u64,
    /// From the wave's return until the last I/O error, or the end of the last pause of 1 s or more, of the volumes
    /// that depend on the victim. `None` if the wave did not return.
    pub resume_s: Option<f64>,
    /// The longest pause of all other volumes, from the crash on.
    pub other_pause_ms: f64,
    #[serde(skip)]
    pub crash_phase_index: Option<usize>,
    #[serde(skip)]
    pub return_unix_time: Option<Duration>,
}

impl SecondCrashReport {
    /// Fills in the measured fields.
    pub fn complete(&mut self, phases: &[Phase], results: &[PhaseResult]) {
        let Some(first_index) = self.crash_phase_index else { return };
        let (mut resume_unix_us, mut other_pause_us) = (0, 0);
        for (phase, result) in
            phases.iter().zip(results).skip(first_index).filter(|(phase, _)| !phase.is_control)
        {
            for (volume, group) in result.volumes.iter().zip(&phase.impact.groups) {
                match group {
                    Group::Dependent => resume_unix_us = volume.outage_end_unix_us.max(resume_unix_us),
                    _ => other_pause_us = volume.pause_us.max(other_pause_us),
                }
            }
        }
        self.other_pause_ms = f64::from(other_pause_us) / 1000.0;
        self.resume_s = (self.return_unix_time)
            .map(|time| Duration::from_micros(resume_unix_us).saturating_sub(time).as_secs_f64());
    }
}

impl std::fmt::Display for SecondCrashReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match (&self.volume, self.resume_s) {
            (None, _) => write!(formatter, "no volume depends on the victim alone")?,
            (Some(_), None) => write!(formatter, "the wave did not return")?,
            (Some(volume), Some(resume_s)) => write!(
                formatter,
                "its volumes served {resume_s:.2} s after the wave's return, with {} missed on {volume}",
                ByteSize(self.missed_bytes)
            )?,
        }
        write!(formatter, "; the others paused for at most {:.0} ms", self.other_pause_ms)
    }
}

impl Run<'_> {
    /// Groups the volumes for the crash of `victims` while `wave` is away, and writes `--missed-size` to the busiest
    /// volume that depends on them.
    pub async fn prepare_second_crash(&mut self, wave: &[String], victims: &[String]) -> Result<()> {
        let mut impact = (*self.impact).clone();
        impact.regroup_for_victims(wave, victims);
        let indexes = (0..impact.groups.len()).filter(|index| impact.groups[*index] == Group::Dependent);
        let get_rate = |index: &usize| self.workloads[*index].get_iops();
        let busiest_index = indexes.max_by(|a, b| get_rate(a).total_cmp(&get_rate(b)));
        let mut report = SecondCrashReport::default();
        let mut sets = vec![None; impact.volumes.len()];
        if let Some(index) = busiest_index {
            let set = self.args.missed.scatter_writes(self.args.volume_size, 1)?;
            report.volume = Some(impact.volumes[index].name.clone());
            report.missed_bytes = set.get_block_count() * BLOCK_SIZE as u64;
            log_progress(format_args!(
                "writing {} to {}",
                ByteSize(report.missed_bytes),
                impact.volumes[index].name
            ));
            (sets[index], impact.probes[index]) = (Some(set), true);
        }
        self.second_crash = Some(report);
        self.set_impact(impact.into()).await?;
        self.load.write_blocks(sets).await?;
        self.begin_phase(AWAY_PHASE).await?;
        self.second_crash.get_or_insert_default().crash_phase_index = Some(self.phases.len());
        Ok(())
    }
}
