//! A volume whose every block names its volume, index and version.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

const BLOCK_BYTES: usize = 4096;
pub const BLOCK_COUNT: usize = 512;
/// How long a read of a volume that is reported unavailable gets to return wrong data.
const UNAVAILABLE_READ_TIMEOUT: Duration = Duration::from_secs(1);

pub struct TestVolume {
    pub name: String,
    /// The node of a single-replica volume.
    pub sole_node: Option<String>,
    device: voldrain_client::Volume,
    /// The number of acknowledged writes of each block.
    versions: Vec<u32>,
}

/// The blocks that did not return their latest write.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ReadResult {
    pub failed_count: usize,
    pub outdated_count: usize,
}

impl TestVolume {
    pub fn new(name: String, sole_node: Option<String>, device: voldrain_client::Volume) -> Self {
        Self { name, sole_node, device, versions: vec![0; BLOCK_COUNT] }
    }

    fn get_marker(&self) -> String {
        format!("<volume {}>", self.name)
    }

    fn build_block(&self, block: usize, version: u32) -> Vec<u8> {
        let text = format!("{} block {block} version {version}\n", self.get_marker());
        let text = if version == 0 { "\0" } else { &text };
        text.bytes().cycle().take(BLOCK_BYTES).collect()
    }

    pub fn has_data_in(&self, file_contents: &[u8]) -> bool {
        String::from_utf8_lossy(file_contents).contains(&self.get_marker())
    }

    pub async fn write_blocks(&mut self, blocks: Range<usize>) {
        self.versions[blocks.clone()].iter_mut().for_each(|version| *version += 1);
        let data: Vec<u8> =
            blocks.clone().flat_map(|block| self.build_block(block, self.versions[block])).collect();
        let result = self.device.write((blocks.start * BLOCK_BYTES) as u64, Bytes::from(data)).await;
        result.unwrap_or_else(|error| panic!("a write to {} failed: {error}", self.name));
    }

    /// Panics if a block has contents that were never written to it.
    pub async fn read_all_blocks(&self) -> ReadResult {
        let reads = (0..BLOCK_COUNT).map(|block| self.device.read((block * BLOCK_BYTES) as u64, BLOCK_BYTES));
        let mut result = ReadResult::default();
        for (block, data) in futures::future::join_all(reads).await.into_iter().enumerate() {
            let data = match data {
                Ok(data) => data,
                Err(voldrain_client::Error::Status(_)) => {
                    result.failed_count += 1;
                    continue;
                }
                Err(error) => panic!("block {block} of {}: {error}", self.name),
            };
            match (0..=self.versions[block])
                .rev()
                .position(|version| data == self.build_block(block, version))
            {
                Some(0) => {}
                Some(_) => result.outdated_count += 1,
                None => {
                    panic!("block {block} of {} has {:?}", self.name, String::from_utf8_lossy(&data[..64]))
                }
            }
        }
        result
    }

    pub async fn check_no_read_succeeds(&self) {
        let result = tokio::time::timeout(UNAVAILABLE_READ_TIMEOUT, self.device.read(0, BLOCK_BYTES)).await;
        assert!(!matches!(result, Ok(Ok(_))), "{} is unavailable but answers a read", self.name);
    }
}
