//! The fault scenarios: a control period, the fault and its end, alone or while a wave is away.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use tokio::time::sleep;
use voldrain_api::Condition;

use super::fault_report::{FAULT_PHASE, FaultReport, RECOVERY_PHASE};
use super::run::Run;
use crate::testbed::{ActiveFault, Fault, log_progress};

impl Run<'_> {
    pub async fn run_faults_alone(&mut self, fault: Fault) -> Result<()> {
        for _ in 0..self.args.get_wave_count() {
            let volumes = self.list_volumes().await?;
            let victims = self.choose_victims(&volumes, &[], &[], fault.get_default_victim_count()).await?;
            self.run_warm_up(&volumes, &victims).await?;
            self.run_fault(fault, victims, &[]).await?;
            self.begin_phase("catch-up").await?;
            self.testbed.wait_until(Condition::VolumesHealthy).await?;
        }
        Ok(())
    }

    /// Runs the phases of one fault, and leaves the last of them open.
    pub async fn run_fault(&mut self, fault: Fault, victims: Vec<String>, wave: &[String]) -> Result<()> {
        let (args, testbed) = (self.args, self.testbed);
        let cluster = testbed.local.as_ref().context("--fault needs a temporary cluster")?;
        let volumes = self.list_volumes().await?;
        log_progress(format_args!("control: {:?} without the fault", args.fault.control));
        self.begin_timed_phase(FAULT_PHASE, true).await?;
        sleep(args.fault.control).await;
        self.sample_counts().await?;

        let duration = args.get_duration();
        log_progress(format_args!("{fault} of {victims:?} for {duration:?}"));
        let start_unix_time = SystemTime::UNIX_EPOCH.elapsed()?;
        self.begin_timed_phase(FAULT_PHASE, false).await?;
        let (shard_count, phase_index) = (args.cluster.shards, self.phases.len() - 1);
        let active_fault = ActiveFault::begin(cluster, fault, &victims, shard_count).await?;
        self.sample_during(duration).await;
        log_progress("ending the fault");
        self.begin_phase(RECOVERY_PHASE).await?;
        active_fault.end().await?;
        self.sample_during(args.fault.recovery).await;
        self.faults.push(FaultReport::new(fault, victims, wave, &volumes, phase_index, start_unix_time));
        Ok(())
    }

    /// Waits for `duration`. Injected faults may include the controller's, which must not end the wait.
    pub async fn sample_during(&mut self, duration: Duration) {
        let sample_periodically = async {
            loop {
                sleep(Duration::from_secs(1)).await;
                let _ = self.sample_counts().await;
            }
        };
        let _: Result<(), _> = tokio::time::timeout(duration, sample_periodically).await;
    }
}
