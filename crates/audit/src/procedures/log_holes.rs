//! Holes in one node's log, among the frames that start epochs, lose nothing.

use std::fs;

use anyhow::Result;
use futures::future::try_join_all;
use rand::prelude::*;
use serde_json::json;
use tokio::time::sleep;

use crate::api::{get_text, list_replica_nodes};
use crate::daemon::{kill_daemons, start_daemons};
use crate::faults::corruption::flip_bit;
use crate::faults::draw_duration;
use crate::report;
use crate::scenario::Fixture;

const FRAME_MAGIC: &[u8] = b"VOLDRWAL";
/// The bytes of a frame's header that hold its generation and its number, as the engine's README lays it out.
const FRAME_POSITION_BYTES: std::ops::Range<usize> = 24..40;

/// The volumes of a node get new targets, and it is killed at once, sometimes with all others. The headers of up to
/// five of the last frames in each of its logs are corrupted, and it returns first.
pub async fn check_log_holes(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    let Fixture { api, cluster, .. } = fixture;
    let nodes = cluster.shuffle_nodes(rng);
    let volumes = api.list(&format!("/v1/volumes?node={}", nodes[0].name)).await?;
    let moves = volumes.iter().map(|volume| {
        let request = json!({"to": list_replica_nodes(volume, &["in-sync"]).choose(rng)});
        let path = format!("/v1/volumes/{}/move", get_text(&volume["name"]));
        async move { api.send(&path, Some(&request)).await }
    });
    try_join_all(moves).await?;
    sleep(draw_duration(rng, 0..60)).await;
    let killed_nodes = &nodes[..[1, 2, nodes.len()][rng.random_range(0..3)]];
    kill_daemons(killed_nodes.iter().copied()).await?;

    let mut paths = nodes[0].disk.list_shard_files("journal-");
    paths.sort();
    for shard_paths in paths.chunk_by(|left, right| left.parent() == right.parent()) {
        let mut frames = Vec::new();
        for path in shard_paths {
            let contents = fs::read(path)?;
            let pages = (0..).step_by(4096).zip(contents.as_chunks::<4096>().0);
            frames.extend(pages.filter(|(_, page)| page.starts_with(FRAME_MAGIC)).map(|(offset, page)| {
                let words = page[FRAME_POSITION_BYTES].as_chunks().0;
                ([words[0], words[1]].map(u64::from_le_bytes), path, offset)
            }));
        }
        frames.sort();
        let last_frames = &frames[frames.len().saturating_sub([6, 30, 200][rng.random_range(0..3)])..];
        let hole_count = rng.random_range(1..=5);
        for (position, path, offset) in last_frames.choose_multiple(rng, hole_count) {
            report::log(format!("corrupt frame {position:?} in {path:?}"));
            (8..12).try_for_each(|index| flip_bit(path, offset + index * 4))?;
            report::add_count("log_holes", 1);
        }
    }
    nodes[0].start()?;
    sleep(draw_duration(rng, 0..2500)).await;
    start_daemons(killed_nodes[1..].iter().copied())
}
