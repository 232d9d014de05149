//! An operator who labels, drains, moves and grows through the API, and checks every label it reads back.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::api::{Api, get_items, get_text};
use crate::load::{INITIAL_BLOCK_COUNT, Load};
use crate::report;

const LABEL_PREFIX: &str = "audit-";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LabelKind {
    Cordon,
    Drain,
    Retire,
}

struct Label {
    nodes: Vec<String>,
    kind: LabelKind,
    is_removed: bool,
    /// An unanswered request may add the label again after its removal.
    may_reappear: bool,
}

/// The labels that the API has confirmed. Each name is used once.
#[derive(Default)]
pub struct Operator {
    labels: RefCell<BTreeMap<String, Label>>,
    label_count: Cell<u64>,
}

impl Operator {
    /// Sends the request twice, because it is idempotent. Returns the label.
    pub async fn add_label(&self, api: &Api, nodes: &[String], kind: LabelKind) -> Result<String> {
        let name = format!("{LABEL_PREFIX}{}", self.label_count.replace(self.label_count.get() + 1));
        let (path, request) = match kind {
            LabelKind::Cordon => ("/v1/cordon", json!({"nodes": nodes, "label": name})),
            _ => ("/v1/drains", json!({"nodes": nodes, "label": name, "retire": kind == LabelKind::Retire})),
        };
        report::log(format!("{kind:?} {nodes:?} under {name}"));
        let mut may_reappear = false;
        for _ in 0..=self.label_count.get() % 2 {
            let response = api.send(path, Some(&request)).await?;
            may_reappear |= response.has_unanswered_attempt;
            response.into_body(path)?;
        }
        let label = Label { nodes: nodes.to_vec(), kind, is_removed: false, may_reappear };
        self.labels.borrow_mut().insert(name.clone(), label);
        report::add_count(&format!("labels.{kind:?}"), 1);
        Ok(name)
    }

    /// Returns when `nodes` are retired.
    pub async fn retire_nodes(&self, api: &Api, nodes: &[String]) -> Result<()> {
        self.add_label(api, nodes, LabelKind::Retire).await?;
        api.require(json!({"condition": "nodes-drained", "nodes": nodes, "retire": true})).await
    }

    pub async fn remove_label(&self, api: &Api, name: &str) -> Result<()> {
        let nodes = self.labels.borrow()[name].nodes.clone();
        report::log(format!("uncordon {nodes:?} under {name}"));
        api.post("/v1/uncordon", json!({"nodes": nodes, "label": name})).await?;
        self.labels.borrow_mut().entry(name.to_owned()).and_modify(|label| label.is_removed = true);
        Ok(())
    }

    /// Compares the nodes' labels with the confirmed ones, and returns those that are present.
    pub async fn check_labels(&self, api: &Api) -> Result<Vec<String>> {
        api.rotate_endpoint();
        let nodes = api.list("/v1/nodes").await?;
        let mut present_labels = Vec::new();
        for (name, label) in self.labels.borrow().iter() {
            let field = if label.kind == LabelKind::Cordon { "cordon_labels" } else { "drain_labels" };
            for node in &nodes {
                let count = get_items(&node[field]).iter().filter(|&actual| actual == name).count();
                let is_listed = label.nodes.iter().any(|listed| node["name"] == *listed);
                let expected_count = usize::from(is_listed && !label.is_removed);
                if count != expected_count && !(count == 1 && is_listed && label.may_reappear) {
                    report::add_violation(
                        "label",
                        format!("{name} appears {count} times, expected {expected_count}: {node}"),
                    );
                }
                if count > 0 && !present_labels.contains(name) {
                    present_labels.push(name.clone());
                }
            }
        }
        report::add_count("label_checks", 1);
        Ok(present_labels)
    }

    pub async fn remove_all_labels(&self, api: &Api) -> Result<()> {
        for name in self.check_labels(api).await? {
            self.remove_label(api, &name).await?;
        }
        Ok(())
    }

    /// Makes random changes until `is_finished` is set. Some labels may remain.
    pub async fn make_changes(
        &self,
        api: &Api,
        load: &Load,
        mut rng: StdRng,
        is_finished: &Cell<bool>,
    ) -> Result<()> {
        let mut own_labels: Vec<String> = Vec::new();
        while !is_finished.get() {
            match rng.random_range(0..14) {
                0..5 if own_labels.len() > rng.random_range(0..3) => {
                    let name = own_labels.swap_remove(rng.random_range(0..own_labels.len()));
                    self.remove_label(api, &name).await?;
                }
                0..5 => {
                    let node_count = rng.random_range(1..=2);
                    let nodes: Vec<_> =
                        load.node_names.choose_multiple(&mut rng, node_count).cloned().collect();
                    let kind = [LabelKind::Cordon, LabelKind::Drain, LabelKind::Retire, LabelKind::Retire];
                    own_labels
                        .push(self.add_label(api, &nodes, kind[rng.random_range(0..kind.len())]).await?);
                }
                5 => drop(api.post("/v1/rebalance", json!({})).await?),
                6 => grow_volume(api, load, &mut rng).await?,
                7..10 => change_replicas(api, load, &mut rng).await?,
                _ => move_volume(api, load, &mut rng).await?,
            }
            sleep(Duration::from_millis(rng.random_range(0..800))).await;
            self.check_labels(api).await?;
        }
        Ok(())
    }
}

/// The controller may refuse the move, for example to a cordoned node.
async fn move_volume(api: &Api, load: &Load, rng: &mut StdRng) -> Result<()> {
    let volume_index = rng.random_range(0..load.volumes.len()).min(rng.random_range(0..load.volumes.len()));
    let path = load.volumes[volume_index].get_api_path();
    let volume = api.get(&path).await?;
    let replica = get_items(&volume["replicas"]).choose(rng).map(|replica| get_text(&replica["node"]));
    let destination = match replica {
        Some(node) if rng.random_bool(0.85) => node,
        _ => &load.node_names[rng.random_range(0..load.node_names.len())],
    };
    let response = api.send(&format!("{path}/move"), Some(&json!({"to": destination}))).await?;
    report::log(format!("move {path} to {destination}: status {}", response.status));
    report::add_count("requested_moves", u64::from(response.status == 200));
    Ok(())
}

/// Moves a replica, gives a three-replica volume three or four, or balances the replicas. The controller may
/// refuse each, for example while a node is cordoned.
async fn change_replicas(api: &Api, load: &Load, rng: &mut StdRng) -> Result<()> {
    let volume_path = load.volumes[rng.random_range(0..load.volumes.len())].get_api_path();
    let volume = api.get(&volume_path).await?;
    let (path, request) = match rng.random_range(0..8) {
        0 => ("/v1/rebalance-replicas".to_owned(), json!({})),
        1..3 if matches!(volume["replica_count"].as_u64(), Some(3 | 4)) => (
            format!("{volume_path}/set"),
            json!({"replicas": if volume["replica_count"] == 3 { 4 } else { 3 }}),
        ),
        _ => {
            let source = get_items(&volume["replicas"]).choose(rng).map(|replica| &replica["node"]);
            (format!("{volume_path}/move-replica"), json!({"from": source}))
        }
    };
    // Status 503, which `Api` repeats, can last as long as a fault.
    let response = timeout(Duration::from_secs(1), api.send(&path, Some(&request))).await.ok().transpose()?;
    let status = response.map(|response| response.status);
    report::log(format!("{path} {request}: status {status:?}"));
    report::add_count("requested_replica_changes", u64::from(status == Some(200)));
    Ok(())
}

/// The load uses the new blocks as soon as the API reports the volume as ready.
async fn grow_volume(api: &Api, load: &Load, rng: &mut StdRng) -> Result<()> {
    let volume = &load.volumes[rng.random_range(0..load.volumes.len())];
    if volume.get_block_count() > 2 * INITIAL_BLOCK_COUNT {
        return Ok(());
    }
    // An earlier growth that was not ready in time has enlarged the record, but not the history.
    let recorded_size = api.get(&volume.get_api_path()).await?["size_bytes"].as_u64().unwrap_or(0) as usize;
    if recorded_size < volume.get_size() {
        report::add_violation("lost-growth", format!("{} shrank to {recorded_size} bytes", volume.name));
    }
    let size = recorded_size + 4096 * rng.random_range(1..=100);
    report::log(format!("grow {} to {size}", volume.name));
    api.post(&format!("{}/grow", volume.get_api_path()), json!({"size": size})).await?;
    let condition = json!({"condition": "volumes-ready", "volumes": [volume.name]});
    if api.wait_until(condition, Duration::from_secs(1)).await? {
        volume.extend_to(size);
        report::add_count("growths", 1);
    }
    Ok(())
}
