use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::Semaphore;
use uuid::Uuid;
use voldrain_backup::{BackupDescription, BackupError};

use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn deleting_all_backups_frees_all_packs_and_reuses_no_number() {
    let (fixture, mut volume) = (Fixture::create(false).await, Volume::default());
    for block in 0..2 {
        volume.write_blocks(block..block + 1);
        fixture.back_up_volume(&mut volume).await;
    }
    for (number, existed) in [(2, true), (2, false), (3, false), (1, true)] {
        assert_eq!(fixture.repository.delete_backup(&SERIES, number).await, Ok(existed));
    }
    fixture.repository.collect_garbage(&SERIES).await.unwrap();
    assert_eq!((fixture.list_numbers().await.len(), fixture.list_files("packs").len()), (0, 0));
    assert!(matches!(fixture.read_backup(3, 0).await, Err(BackupError::UnknownBackup(_))));
    assert_eq!(fixture.back_up_volume(&mut volume).await.0.id.number, 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn upload_is_superseded_if_its_base_is_deleted_or_its_number_was_used() {
    for is_number_used in [false, true] {
        let (fixture, mut volume) = (Fixture::create(false).await, Volume::default());
        volume.write_blocks(0..100);
        fixture.back_up_volume(&mut volume).await;
        volume.write_blocks(0..1);
        volume.write_blocks(SEGMENT_BLOCK_COUNT..SEGMENT_BLOCK_COUNT + 1);
        let snapshot = volume.take_snapshot();
        snapshot.read_permits.forget_permits(Semaphore::MAX_PERMITS - 1);
        let interfere = async {
            while snapshot.read_bytes.load(Ordering::Relaxed) == 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            for _ in 0..if is_number_used { 2 } else { 0 } {
                volume.write_blocks(0..100);
                fixture.back_up_volume(&mut volume).await;
            }
            fixture.repository.delete_backup(&SERIES, 1).await.unwrap();
            fixture.repository.delete_backup(&SERIES, 2).await.unwrap();
            fixture.repository.collect_garbage(&SERIES).await.unwrap();
            snapshot.read_permits.add_permits(100);
        };
        assert_eq!(
            tokio::join!(fixture.upload_snapshot(&snapshot), interfere).0,
            Err(BackupError::Superseded)
        );
        assert!(!fixture.list_numbers().await.contains(&2));
        let number = fixture.upload_snapshot(&snapshot).await.unwrap().id.number;
        assert!(fixture.read_backup(number, 0).await.unwrap() == snapshot.get_contents());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retention_keeps_the_newest_scheduled_backups_and_all_requested_ones() {
    let (fixture, mut volume) = (Fixture::create(false).await, Volume::default());
    volume.write_blocks(0..10);
    let snapshot = volume.take_snapshot();
    let description = BackupDescription { request_uuid: Some(Uuid::max()), ..snapshot.build_description() };
    fixture.repository.upload_backup(&SERIES, description, true, snapshot.clone()).await.unwrap();
    for _ in 0..4 {
        volume.write_blocks(0..10);
        fixture.back_up_volume(&mut volume).await;
    }
    fixture.repository.expire_backups(&SERIES, 2).await.unwrap();
    fixture.repository.collect_garbage(&SERIES).await.unwrap();
    assert_eq!((fixture.list_numbers().await, fixture.list_files("packs").len()), (vec![1, 4, 5], 3));
    assert!(fixture.read_backup(1, 0).await.unwrap() == snapshot.get_contents());
}
