//! A snapshot holds its volume's blocks of one instant during its creation, and never changes.

use std::cell::RefCell;
use std::rc::Rc;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::api::Api;
use crate::history::Versions;
use crate::load::Load;
use crate::report;
use crate::scenario::RECOVERY_TIMEOUT;
use crate::volume::{Device, Volume};

/// By block index.
pub struct Contents(pub RefCell<Vec<Versions>>);

impl Contents {
    /// Returns a description of the violation unless the blocks may have had all of `values` at one instant. Later
    /// calls accept only these values.
    pub fn check_values(&self, values: &[u64]) -> Result<(), String> {
        let (mut common_times, mut blocks) = (0..u64::MAX, self.0.borrow_mut());
        for (index, (versions, value)) in blocks.iter_mut().zip(values).enumerate() {
            let Some((_, times)) = versions.iter().find(|version| version.0 == *value) else {
                return Err(format!("block {index} has value {value}, expected one of {versions:?}"));
            };
            if times.end < common_times.start || common_times.end < times.start {
                return Err(format!(
                    "block {index} has value {value} of {times:?}, but the blocks before it are of {common_times:?}"
                ));
            }
            common_times = common_times.start.max(times.start)..common_times.end.min(times.end);
            report::add_count("snapshots.blocks_written_meanwhile", u64::from(versions.len() > 1));
            versions.retain(|version| version.0 == *value);
        }
        Ok(())
    }

    /// Reads a volume that is being filled with these contents, as soon as it serves. Its history starts with them.
    pub async fn check_device(&self, device: &Device) -> Result<()> {
        let block_count = self.0.borrow().len();
        let values = timeout(2 * RECOVERY_TIMEOUT, device.read_values(block_count)).await;
        let values = values.with_context(|| format!("the fill did not end: {device}"))??;
        if let Err(message) = self.check_values(&values) {
            report::add_violation("snapshot-contents", format!("{device}: {message}"));
        }
        report::add_count("snapshots.checked_blocks", block_count as u64);
        device.volume.set_values(&values);
        Ok(())
    }
}

pub struct Snapshot {
    pub name: String,
    pub uuid: Value,
    pub contents: Contents,
    volume: Rc<Volume>,
}

impl Snapshot {
    pub async fn create(api: &Api, volume: &Rc<Volume>, name: &str) -> Result<Self> {
        report::log(format!("create snapshot {}@{name}", volume.name));
        let request = api.post("/v1/snapshots", json!({"name": name, "volume": volume.name}));
        let (response, blocks) = volume.record_snapshot(request).await;
        report::add_count("snapshots.created", 1);
        let (uuid, contents) = (response?["uuid"].clone(), Contents(blocks.into()));
        Ok(Self { name: name.to_owned(), uuid, contents, volume: volume.clone() })
    }

    pub fn get_reference(&self) -> String {
        format!("{}@{}", self.volume.name, self.name)
    }

    /// Creates a clone with the fields of `options`. `Contents::check_device` must be its first use.
    pub async fn start_clone(&self, api: &Api, load: &Load, mut options: Value) -> Result<[Device; 2]> {
        options["source"] = json!({"snapshot": self.get_reference()});
        let record = load.post_volume(api, options).await?;
        report::log(format!("clone {} to {}", self.get_reference(), record["name"]));
        load.build_devices(&self.volume.create_clone(&record), &record)
    }
}

#[test]
fn accepts_only_the_values_of_one_instant_and_then_only_the_same() {
    // Block 0 is overwritten from 10 to 20, and then block 1 from 30 to 40.
    let build_contents = || {
        let blocks = vec![vec![(1, 0..20), (10, 10..u64::MAX)], vec![(2, 0..40), (30, 30..u64::MAX)]];
        Contents(blocks.into())
    };
    for (values, is_valid) in
        [([1, 2], true), ([10, 2], true), ([10, 30], true), ([1, 30], false), ([5, 2], false)]
    {
        assert_eq!(build_contents().check_values(&values).is_ok(), is_valid, "{values:?}");
    }
    let contents = build_contents();
    assert_eq!(
        [[10, 2], [10, 2], [10, 30]].map(|values| contents.check_values(&values).is_ok()),
        [true, true, false]
    );
}
