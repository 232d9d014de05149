//! The large, thinly written volume of the discard shape.
//!
//! It has a host of its own outside the history checker, which keeps state for every block of a request.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::prelude::*;
use voldrain_client::{Host, HostConfig, Volume};
use voldrain_types::BLOCK_SIZE;

use super::IoArgs;
use crate::load::list_endpoints;
use crate::testbed::{Testbed, log_progress};

const DEPTH: usize = 32;

pub struct ScatteredVolume {
    host: Host,
    volume: Volume,
    written_offsets: Vec<u64>,
}

impl ScatteredVolume {
    pub async fn create(
        args: &IoArgs,
        testbed: &Testbed,
        nodes: Vec<String>,
        random: &mut impl Rng,
    ) -> Result<Self> {
        log_progress(format_args!(
            "writing {} blocks of a volume of {}",
            args.discard_writes, args.discard_size
        ));
        let set_name = format!("discard-{:08x}", random.random::<u32>());
        let names = testbed.create_volumes(&set_name, args.discard_size.0, [(nodes, 0)]).await?;
        let attachment = testbed.client.get_volume(&names[0]).await?.attachments.pop();
        let attachment = attachment.with_context(|| format!("{} has no host", names[0]))?;
        let mut config = HostConfig::new(&attachment.host_nqn, list_endpoints(&attachment).collect());
        config.secret = testbed.host_secret.clone().map(voldrain_client::HostSecret);
        let host = Host::start(config)?;
        let volume = host.open_volume(attachment.nsid).await?;
        let block_count = args.discard_size.0 / BLOCK_SIZE as u64;
        let written_offsets: Vec<u64> = (0..args.discard_writes)
            .map(|_| random.random_range(0..block_count) * BLOCK_SIZE as u64)
            .collect();
        let writes = written_offsets.iter().map(|&offset| volume.write(offset, vec![1; BLOCK_SIZE].into()));
        stream::iter(writes).buffer_unordered(DEPTH).try_collect::<()>().await?;
        Ok(Self { host, volume, written_offsets })
    }

    pub async fn discard_all_blocks(&self) -> Result<()> {
        Ok(self.volume.deallocate(0, self.volume.get_info().size_bytes).await?)
    }

    pub async fn check_discarded_blocks(self) -> Result<()> {
        let check_block = async |&offset: &u64| {
            let data = self.volume.read(offset, BLOCK_SIZE).await?;
            ensure!(data.iter().all(|byte| *byte == 0), "the block at offset {offset} survived the discard");
            Ok(())
        };
        stream::iter(&self.written_offsets)
            .map(check_block)
            .buffer_unordered(DEPTH)
            .try_collect::<()>()
            .await?;
        self.host.close().await;
        Ok(())
    }
}
