//! The optional features that a run uses beside its faults.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::api::{Api, get_items, get_text};
use crate::faults::draw_duration;
use crate::faults::process::freeze_daemon;
use crate::report;
use crate::scenario::Fixture;
use crate::volume::Volume;

#[derive(Clone, Copy, clap::Args)]
pub struct Features {
    /// Allow demotion on all volumes. During faults, stall single nodes and turn demotion off and on
    #[arg(long)]
    pub demotion: bool,
    /// Create and delete snapshots during faults
    #[arg(long)]
    pub snapshots: bool,
}

impl Features {
    /// Allows the demotion of `volume` if the run uses it.
    pub async fn apply_demotion(self, api: &Api, volume: &Volume) -> Result<()> {
        if self.demotion {
            api.post(&format!("{}/set", volume.get_api_path()), json!({"demotion": true})).await?;
        }
        Ok(())
    }

    /// Fails if the run has not exercised a selected feature, because it then shows nothing about that feature.
    pub fn check_coverage(self) -> Result<()> {
        let features = [(self.demotion, "early_writes"), (self.snapshots, "snapshots.checked_blocks")];
        for (is_selected, name) in features {
            ensure!(!is_selected || report::get_value(name) > 0, "the run ended with {name} = 0");
        }
        Ok(())
    }
}

/// Runs `operation` while no volume allows demotion or has a lagging replica.
pub async fn run_without_demotion(api: &Api, operation: impl Future<Output = Result<()>>) -> Result<()> {
    let mut volumes = api.list("/v1/volumes").await?;
    volumes.retain(|volume| volume["demotion"] == true);
    let set_demotion = async |is_allowed: bool| {
        for volume in &volumes {
            let path = format!("/v1/volumes/{}/set", get_text(&volume["name"]));
            api.post(&path, json!({"demotion": is_allowed})).await?;
        }
        anyhow::Ok(())
    };
    set_demotion(false).await?;
    api.poll("/v1/volumes", "no lagging replica", |page| {
        get_items(&page["items"]).iter().all(|volume| volume["lag"].is_null())
    })
    .await?;
    operation.await?;
    set_demotion(true).await
}

/// Freezes one node at a time, mostly too briefly for a drop, so that other faults meet a demoted replica.
pub async fn stall_nodes(fixture: &Fixture, mut rng: StdRng, is_finished: &Cell<bool>) -> Result<()> {
    while fixture.features.demotion && !is_finished.get() {
        let node = &fixture.cluster.nodes[rng.random_range(0..fixture.cluster.nodes.len())];
        if node.lock.try_lock().is_ok() {
            freeze_daemon(node, draw_duration(&mut rng, 20..700)).await?;
            report::add_count("stalls", 1);
        }
        sleep(draw_duration(&mut rng, 0..100)).await;
    }
    Ok(())
}

/// Turns the demotion of one volume at a time off and on. The controller may refuse either.
pub async fn toggle_demotion(fixture: &Fixture, mut rng: StdRng, is_finished: &Cell<bool>) -> Result<()> {
    while fixture.features.demotion && !is_finished.get() {
        let volume = &fixture.load.volumes[rng.random_range(0..fixture.load.volumes.len())];
        let path = format!("{}/set", volume.get_api_path());
        for is_allowed in [false, true] {
            sleep(draw_duration(&mut rng, 0..600)).await;
            let request = json!({"demotion": is_allowed});
            let response = timeout(Duration::from_secs(1), fixture.api.send(&path, Some(&request))).await;
            let status = response.ok().transpose()?.map(|response| response.status);
            report::add_count("demotion_changes", u64::from(status == Some(200)));
        }
    }
    Ok(())
}

/// Records the most demotions and early writes that the running nodes have counted.
pub async fn record_demotion_metrics(fixture: &Fixture) -> Result<()> {
    for name in
        ["demotions", "early_writes", "repeated_reads"].into_iter().filter(|_| fixture.features.demotion)
    {
        let mut total = 0.0;
        for node in &fixture.cluster.nodes {
            total += node.fetch_metric(&format!("voldrain_node_{name}_total")).await?;
        }
        report::raise_maximum(name, total as u64);
    }
    Ok(())
}
