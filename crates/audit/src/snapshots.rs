//! A confirmed snapshot stays listed until its deletion, and keeps its contents on every replica.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use anyhow::Result;
use futures::future::try_join_all;
use rand::prelude::*;
use serde_json::json;
use tokio::time::sleep;

use crate::api::{Api, get_text, list_replica_nodes};
use crate::cluster::Cluster;
use crate::faults::draw_duration;
use crate::load::Load;
use crate::payload::find_block_values;
use crate::report;
use crate::snapshot_contents::Snapshot;
use crate::volume::{Device, Volume, take_timestamp};

const MAX_SNAPSHOT_COUNT: usize = 12;
const CHECKED_SNAPSHOT_COUNT: usize = 3;

/// The snapshots that the API has confirmed, by `VOLUME@NAME`. Each name is used once.
#[derive(Default)]
pub struct SnapshotLedger {
    snapshots: RefCell<BTreeMap<String, Rc<Snapshot>>>,
    name_count: Cell<u64>,
}

impl SnapshotLedger {
    /// Creates and deletes snapshots until `is_finished` is set.
    pub async fn make_changes(
        &self,
        api: &Api,
        load: &Load,
        mut rng: StdRng,
        is_finished: &Cell<bool>,
    ) -> Result<()> {
        while !is_finished.get() {
            let existing =
                self.snapshots.borrow().keys().nth(rng.random_range(0..MAX_SNAPSHOT_COUNT)).cloned();
            if let Some(reference) = existing {
                report::log(format!("delete snapshot {reference}"));
                api.delete(&format!("/v1/snapshots/{reference}")).await?;
                self.snapshots.borrow_mut().remove(&reference);
                report::add_count("snapshots.deleted", 1);
            } else {
                let volume = &load.volumes[rng.random_range(0..8)];
                let name = format!("audit-{}", self.name_count.replace(self.name_count.get() + 1));
                let snapshot = Snapshot::create(api, volume, &name).await?;
                self.snapshots.borrow_mut().insert(snapshot.get_reference(), Rc::new(snapshot));
            }
            sleep(draw_duration(&mut rng, 0..400)).await;
        }
        Ok(())
    }

    /// Requires that the volumes of `load` list exactly the confirmed snapshots.
    pub async fn check_listing(&self, api: &Api, load: &Load) -> Result<()> {
        let mut listed = BTreeMap::new();
        for volume in &load.volumes {
            for snapshot in api.list(&format!("/v1/snapshots?volume={}", volume.name)).await? {
                listed.insert(
                    format!("{}@{}", volume.name, get_text(&snapshot["name"])),
                    snapshot["uuid"].clone(),
                );
            }
        }
        let snapshots = self.snapshots.borrow();
        let expected =
            snapshots.iter().map(|(reference, snapshot)| (reference.clone(), snapshot.uuid.clone()));
        let expected = BTreeMap::from_iter(expected);
        if listed != expected {
            report::add_violation("snapshot-list", format!("listed {listed:?}, expected {expected:?}"));
        }
        report::add_count("snapshots.listings", 1);
        Ok(())
    }

    /// Reads `CHECKED_SNAPSHOT_COUNT` random snapshots through clones.
    pub async fn check_contents(&self, api: &Api, load: &Load) -> Result<()> {
        let snapshots = self
            .snapshots
            .borrow()
            .values()
            .cloned()
            .choose_multiple(&mut rand::rng(), CHECKED_SNAPSHOT_COUNT);
        let checks = snapshots.iter().map(async |snapshot| {
            let devices = snapshot.start_clone(api, load, json!({})).await?;
            snapshot.contents.check_device(&devices[0]).await?;
            load.delete_volume(api, &devices).await
        });
        try_join_all(checks).await.map(drop)
    }
}

/// A snapshot whose blocks were all written at `write_times`, and by no other request of that time.
pub struct FullSnapshot {
    volume: Rc<Volume>,
    name: &'static str,
    write_times: Range<u64>,
}

impl FullSnapshot {
    /// Overwrites the volume of `device`, which must have no workers and 4 KiB blocks, and takes the snapshot.
    pub async fn create(api: &Api, device: &Device, name: &'static str) -> Result<Self> {
        let start = take_timestamp();
        device.write_all_blocks().await;
        api.post("/v1/snapshots", json!({"name": name, "volume": device.volume.name})).await?;
        Ok(Self { volume: device.volume.clone(), name, write_times: start..take_timestamp() })
    }

    /// A clone reads only one replica, so this searches the files of each in-sync replica's node for its blocks.
    pub async fn check_replicas(&self, api: &Api, cluster: &Cluster) -> Result<()> {
        let listed = api.list(&format!("/v1/snapshots?volume={}", self.volume.name)).await?;
        if !listed.iter().any(|snapshot| snapshot["name"] == self.name) {
            report::add_violation("snapshot-list", format!("{} is missing in {listed:?}", self.name));
        }
        let record = api.get(&self.volume.get_api_path()).await?;
        for node_name in list_replica_nodes(&record, &["in-sync"]) {
            let node = cluster.get_node(node_name)?;
            let mut is_found = vec![false; self.volume.get_block_count()];
            // A block that moves from the log to a container during the search is found in one of them.
            for path in [node.list_shard_files("journal-"), node.list_shard_files("container-")].concat() {
                let Ok(bytes) = tokio::fs::read(path).await else { continue };
                for (block_index, value) in find_block_values(&bytes, self.volume.tag) {
                    is_found[block_index] |= self.write_times.contains(&value);
                }
            }
            report::add_count(
                "snapshots.blocks_found",
                is_found.iter().filter(|&&is_found| is_found).count() as u64,
            );
            if let Some(block_index) = is_found.iter().position(|&is_found| !is_found) {
                let message =
                    format!("{node_name} lacks block {block_index} of {}@{}", self.volume.name, self.name);
                report::add_violation("snapshot-block", message);
            }
        }
        Ok(())
    }
}
