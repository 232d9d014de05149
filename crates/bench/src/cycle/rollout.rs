//! The rollout scenario: the controller chooses the waves, and volumes come and go meanwhile.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::time::sleep;
use voldrain_api::{
    AttachRequest, Condition, DetachRequest, RolloutAction, RolloutNodePhase, RolloutRequest, RolloutState,
    SetVolumeRequest, Volume,
};

use super::phase::ROLLOUT_PHASE;
use super::run::Run;
use crate::load::{LoadOptions, VerifiedLoad};
use crate::testbed::{Outage, Testbed, log_progress};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Creates a volume, verifies I/O on it, attaches it to a busy host, detaches it and deletes it.
async fn churn_volume(testbed: &Testbed, round: u64, busy_volume: &Volume) -> Result<()> {
    let client = &testbed.client;
    let names = testbed.create_volumes(&format!("churn{round}"), 1 << 20, [(Vec::new(), 0)]).await?;
    let volume = client.get_volume(&names[0]).await?;
    let options = LoadOptions { iops: 100.0, seed: round, host_secret: testbed.host_secret.clone() };
    let mut load = VerifiedLoad::start(std::slice::from_ref(&volume), options).await?;
    let host_nqn = busy_volume.attachments[0].host_nqn.clone();
    client.set_volume(&volume.name, &SetVolumeRequest { shared: Some(true), ..Default::default() }).await?;
    client.attach(&volume.name, &AttachRequest { host_nqn: host_nqn.clone() }).await?;
    testbed.wait_until(Condition::VolumesReady { volumes: names.clone() }).await?;
    load.wait_for_requests(50, testbed.step_timeout).await?;
    load.finish().await?;
    for host_nqn in [host_nqn, volume.attachments[0].host_nqn.clone()] {
        client.detach(&volume.name, &DetachRequest { host_nqn, force: false }).await?;
    }
    client.delete_volume(&volume.name, &Default::default()).await?;
    Ok(())
}

impl Run<'_> {
    pub async fn run_rollout(&mut self, wave_size: usize) -> Result<()> {
        let testbed = self.testbed;
        let volumes = self.list_volumes().await?;
        let nodes: Vec<String> =
            testbed.list_usable_nodes().await?.into_iter().map(|node| node.name).collect();
        self.run_warm_up(&volumes, &nodes).await?;
        self.begin_phase(ROLLOUT_PHASE).await?;
        let is_finished = Cell::new(false);
        let churn = async {
            let mut round = 0;
            while !is_finished.get() {
                churn_volume(testbed, round, &volumes[round as usize * 31 % volumes.len()]).await?;
                round += 1;
            }
            anyhow::Ok(round)
        };
        let rollout = async {
            let outcome = self.drive_rollout(&nodes, wave_size).await;
            is_finished.set(true);
            outcome
        };
        let (rollout_outcome, churn_outcome) = tokio::join!(rollout, churn);
        rollout_outcome?;
        self.churned_volume_count = churn_outcome.map_err(|error| error.context("volume churn failed"))?;
        self.run_control().await
    }

    /// Acts as `voldrain rollout run`, with every wave's nodes down together.
    pub async fn drive_rollout(&mut self, nodes: &[String], wave_size: usize) -> Result<()> {
        let (testbed, client, restart) = (self.testbed, &self.testbed.client, &self.args.restart);
        let label = testbed.get_name("rollout");
        let (wave_size, nodes) = (wave_size as u32, nodes.to_vec());
        client
            .start_rollout(&RolloutRequest { label: label.clone(), wave_size, nodes, ..Default::default() })
            .await?;
        let mut deadline = Instant::now() + testbed.step_timeout;
        loop {
            let rollout = client.get_rollout(&label).await?;
            match rollout.state {
                RolloutState::Completed => return Ok(()),
                RolloutState::Running | RolloutState::Rebalancing if Instant::now() < deadline => {}
                state => bail!(
                    "the rollout is {state} in wave {}: {:?} {:?}",
                    rollout.wave,
                    rollout.message,
                    rollout.blockers
                ),
            }
            let ready_nodes = rollout.nodes.into_iter().filter(|node| node.phase == RolloutNodePhase::Ready);
            let wave: Vec<String> = ready_nodes.map(|node| node.name).collect();
            if wave.is_empty() {
                sleep(POLL_INTERVAL).await;
                continue;
            }
            log_progress(format_args!("wave {}: restarting {}", rollout.wave, wave.join(", ")));
            self.sample_counts().await?;
            for node in wave.iter().cloned() {
                client.update_rollout(&label, &RolloutAction::CommandStarted { node, runner: None }).await?;
            }
            let active_outage = testbed.begin_outage(&wave, Outage::Stop, restart).await?;
            sleep(self.args.away).await;
            testbed.end_outage(active_outage, restart).await?;
            for node in wave {
                client
                    .update_rollout(&label, &RolloutAction::CommandSucceeded { node, runner: None })
                    .await?;
            }
            deadline = Instant::now() + testbed.step_timeout;
        }
    }
}
