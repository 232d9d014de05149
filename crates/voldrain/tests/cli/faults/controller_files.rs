//! Damage to each file that a controller keeps, on a running cluster.

use std::fs;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const CONTROLLER: &str = "controller-0";

#[derive(Clone, Copy, Debug)]
enum Damage {
    FlipRandomBit,
    /// Changes every copy of the volume's name, so that a record in use is hit.
    FlipBitsOfRecord,
    Truncate,
    Empty,
    Delete,
    /// Puts the file of another cluster in its place.
    Swap,
}

/// Returns `None` for a deleted file.
fn apply_damage(
    damage: Damage,
    mut bytes: Vec<u8>,
    foreign_path: &Path,
    random: &mut StdRng,
) -> Option<Vec<u8>> {
    let used_offsets = Vec::from_iter((0..bytes.len()).filter(|offset| bytes[*offset] != 0));
    let offset = used_offsets.choose(random).copied().unwrap_or(0);
    match damage {
        Damage::FlipRandomBit => {
            bytes.iter_mut().skip(offset).take(1).for_each(|byte| *byte ^= 1 << random.random_range(0..8))
        }
        Damage::FlipBitsOfRecord => {
            // The volume's identifier precedes the field with its name.
            let offsets =
                Vec::from_iter((1..bytes.len()).filter(|offset| bytes[*offset..].starts_with(b"\x12\x01v")));
            offsets.into_iter().for_each(|offset| bytes[offset - 1] ^= 2);
        }
        Damage::Truncate => bytes.truncate(offset),
        Damage::Empty => bytes.clear(),
        Damage::Delete => return None,
        Damage::Swap => return fs::read(foreign_path).ok(),
    }
    Some(bytes)
}

/// Waits until the controller has exited, or has answered every node. Returns its log since `log_offset`.
async fn wait_for_reaction(fixture: &Fixture, log_offset: usize, node_log_offsets: [usize; 3]) -> String {
    let read_log = |name: &str, offset: usize| {
        fixture.workspace.read_file(&format!("cluster/{name}/log")).split_off(offset)
    };
    wait_until("the controller has exited or has answered every node", async || {
        let status = fixture.workspace.run("cluster status --dir cluster -o json").await.parse_json();
        let has_exited = status
            .as_array()
            .unwrap()
            .iter()
            .any(|daemon| daemon["name"] == CONTROLLER && daemon["running"] == false);
        has_exited
            || node_log_offsets.iter().enumerate().all(|(index, offset)| {
                let log = read_log(&format!("node-{index}"), *offset);
                log.contains("following a controller") || log.contains("refused: ")
            })
    })
    .await;
    read_log(CONTROLLER, log_offset)
}

#[tokio::test]
async fn damaged_controller_file_never_deletes_or_misdirects_data() {
    let foreign = Fixture::new("--nodes 3").await;
    foreign.workspace.run_ok("cluster down --dir cluster").await;
    let foreign_directory = tempfile::tempdir().unwrap();
    copy_directory(&foreign.get_data_directory(CONTROLLER), foreign_directory.path());
    drop(foreign);

    let mut fixture = Fixture::new("--nodes 3").await;
    let directory = fixture.get_data_directory(CONTROLLER);
    let mut names = Vec::from_iter(directory.read_dir().unwrap().map(|entry| entry.unwrap().file_name()));
    names.sort();
    let seed = std::env::var("VOLDRAIN_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (mut random, mut refusal_count) = (StdRng::seed_from_u64(seed), 0);
    use Damage::*;
    for name in &names {
        for damage in [FlipRandomBit, FlipRandomBit, FlipBitsOfRecord, Truncate, Empty, Delete, Swap] {
            eprintln!("seed {seed}: {damage:?} of {name:?}");
            fixture.control(["stop", "kill"].choose(&mut random).unwrap(), CONTROLLER).await;
            fixture.save_disk(CONTROLLER);
            let path = directory.join(name);
            match apply_damage(
                damage,
                fs::read(&path).unwrap(),
                &foreign_directory.path().join(name),
                &mut random,
            ) {
                Some(bytes) => fs::write(&path, bytes).unwrap(),
                None => fs::remove_file(&path).unwrap(),
            }
            let get_log_length =
                |name: &str| fixture.workspace.read_file(&format!("cluster/{name}/log")).len();
            let log_offsets =
                (get_log_length(CONTROLLER), ["node-0", "node-1", "node-2"].map(get_log_length));
            fixture.workspace.run(&format!("cluster start --dir cluster {CONTROLLER}")).await;
            let log = wait_for_reaction(&fixture, log_offsets.0, log_offsets.1).await;
            refusal_count += usize::from(log.contains("Restore the store from a backup"));
            fixture.host.check_contents().await;
            let first_block = random.random_range(0..BLOCK_COUNT - 8);
            fixture.host.write(first_block..first_block + 8).await;

            let node_log = fixture.workspace.read_file("cluster/node-0/log").split_off(log_offsets.1[0]);
            if !node_log.contains("following a controller") {
                fixture.control("kill", CONTROLLER).await;
                fixture.restore_disk(CONTROLLER);
                fixture.control("start", CONTROLLER).await;
            }
            fixture.check_recovery().await;
        }
    }
    assert!(refusal_count >= 3, "only {refusal_count} cases were refused with the remedy");
}
