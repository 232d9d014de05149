use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Semaphore;
use voldrain_types::BLOCK_SIZE;

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn random_backups_and_deletions_keep_every_remaining_backup_whole() {
    for seed in 0..4 {
        let (fixture, mut volume) = (Fixture::create(seed % 2 == 0).await, Volume::default());
        let (mut random, mut backups) = (SmallRng::seed_from_u64(seed), Vec::new());
        for _ in 0..25 {
            for _ in 0..random.random_range(0..6) {
                let start = random.random_range(1..=3) * SEGMENT_BLOCK_COUNT - random.random_range(0..900);
                let blocks = start..BLOCK_COUNT.min(start + random.random_range(1..700));
                if random.random_ratio(1, 3) {
                    volume.discard_blocks(blocks)
                } else {
                    volume.write_blocks(blocks)
                }
            }
            backups.push(fixture.back_up_volume(&mut volume).await);
            if random.random_ratio(1, 2) {
                let (backup, _) = backups.remove(random.random_range(0..backups.len()));
                assert_eq!(fixture.repository.delete_backup(&SERIES, backup.id.number).await, Ok(true));
                fixture.repository.collect_garbage(&SERIES).await.unwrap();
            }
        }
        assert_eq!(
            fixture.list_numbers().await,
            Vec::from_iter(backups.iter().map(|(backup, _)| backup.id.number))
        );
        for (backup, mut contents) in backups {
            for first_block in [0, SEGMENT_BLOCK_COUNT - random.random_range(0..900)] {
                contents = contents.split_off(&first_block);
                assert!(
                    fixture.read_backup(backup.id.number, first_block).await.unwrap() == contents,
                    "seed {seed}"
                );
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn upload_after_one_percent_of_random_writes_is_within_a_tenth_of_the_change() {
    let (fixture, mut volume) = (Fixture::create(true).await, Volume::default());
    volume.write_blocks(0..1);
    fixture.back_up_volume(&mut volume).await;
    volume.write_blocks(1..10_000);
    fixture.back_up_volume(&mut volume).await;
    let previous_bytes = fixture.sum_file_bytes();
    for block in rand::seq::index::sample(&mut SmallRng::seed_from_u64(1), 10_000, 100) {
        volume.write_blocks(block as u64..block as u64 + 1);
    }
    let (backup, _) = fixture.back_up_volume(&mut volume).await;
    assert_eq!(backup.changed_bytes, 100 * BLOCK_SIZE as u64);
    assert!(fixture.sum_file_bytes() - previous_bytes <= 110 * BLOCK_SIZE as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_reads_at_most_twice_the_data() {
    let (fixture, mut volume) = (Fixture::create(false).await, Volume::default());
    volume.write_blocks(0..1000);
    for _ in 0..8 {
        volume.write_blocks(0..400);
        assert!(fixture.back_up_volume(&mut volume).await.0.stored_bytes <= 2010 * BLOCK_SIZE as u64);
    }
    volume.discard_blocks(0..1000);
    assert_eq!(fixture.back_up_volume(&mut volume).await.0.stored_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_of_an_older_snapshot_or_another_history_keeps_no_earlier_pack() {
    let (fixture, mut volume) = (Fixture::create(false).await, Volume::default());
    volume.write_blocks(0..100);
    let (older, mut fork) = (volume.take_snapshot(), volume.clone());
    volume.write_blocks(90..110);
    fixture.back_up_volume(&mut volume).await;
    (0..5).for_each(|block| fork.write_blocks(block..block + 1));
    fork.history_start = u64::MAX;
    fixture.back_up_volume(&mut fork).await;
    let number = fixture.upload_snapshot(&older).await.unwrap().id.number;
    assert!(fixture.read_backup(number, 0).await.unwrap() == older.get_contents());
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_upload_resumes_and_a_complete_one_is_not_repeated() {
    let (fixture, mut volume) = (Fixture::create(true).await, Volume::default());
    volume.write_blocks(0..10);
    volume.write_blocks(SEGMENT_BLOCK_COUNT..SEGMENT_BLOCK_COUNT + 4000);
    let (first, second) = (volume.clone().take_snapshot(), volume.take_snapshot());
    first.read_permits.forget_permits(Semaphore::MAX_PERMITS);
    let interrupt = async {
        while fixture.list_files("packs").is_empty() {
            tokio::time::sleep(Duration::from_millis(20)).await;
            // The second pack needs 16 reads.
            if first.read_bytes.load(Ordering::Relaxed) < 10 << 20 {
                first.read_permits.add_permits(1);
            }
        }
        first.read_permits.close();
    };
    assert!(tokio::join!(fixture.upload_snapshot(&first), interrupt).0.is_err());
    assert_eq!(fixture.list_numbers().await, [0; 0]);
    let backup = fixture.upload_snapshot(&second).await.unwrap();
    assert_eq!(fixture.upload_snapshot(&second).await, Ok(backup));
    assert_eq!(second.read_bytes.load(Ordering::Relaxed), 4000 * BLOCK_SIZE as u64);
    assert!(fixture.read_backup(1, 0).await.unwrap() == second.get_contents());
}
