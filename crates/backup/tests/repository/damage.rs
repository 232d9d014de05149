use std::fs;
use std::sync::atomic::Ordering;
use std::time::Duration;

use voldrain_backup::{BackupError, Repository};
use voldrain_types::RepositoryConfig;

use crate::fixture::*;
use crate::owners::list_page;

#[tokio::test(flavor = "multi_thread")]
async fn changed_truncated_foreign_or_missing_object_is_named() {
    for is_encrypted in [false, true] {
        let (fixture, mut volume) = (Fixture::create(is_encrypted).await, Volume::default());
        volume.write_blocks(0..100);
        for _ in 0..3 {
            volume.write_blocks(5..6);
            fixture.back_up_volume(&mut volume).await;
        }
        for paths in ["packs", "manifests"].map(|kind| fixture.list_files(kind)) {
            let (path, intact) = (&paths[2], fs::read(&paths[2]).unwrap());
            let mut changed = intact.clone();
            changed[intact.len() / 2] ^= 1;
            let truncated = intact[..intact.len() - 1].to_vec();
            for contents in [changed, truncated, Vec::new(), b"<html>".to_vec(), fs::read(&paths[1]).unwrap()]
            {
                fs::write(path, contents).unwrap();
                let error = fixture.read_backup(3, 0).await.map(drop).unwrap_err();
                assert!(
                    matches!(&error, BackupError::DamagedObject { object, .. } if path.ends_with(object)),
                    "{error}"
                );
            }
            fs::write(path, intact).unwrap();
        }
        fs::remove_file(&fixture.list_files("packs")[2]).unwrap();
        assert!(matches!(fixture.read_backup(3, 0).await, Err(BackupError::MissingObject { .. })));
        // The next backup does not build on the missing pack.
        fixture.back_up_volume(&mut volume).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_manifest_is_listed_and_prevents_only_the_garbage_collection() {
    let (fixture, mut volume) = (Fixture::create(false).await, Volume::default());
    volume.write_blocks(0..10);
    fixture.back_up_volume(&mut volume).await;
    fs::write(&fixture.list_files("manifests")[0], "").unwrap();
    fixture.back_up_volume(&mut volume).await;
    let listing = list_page(&fixture, None, Some("db"), None).await;
    assert_eq!((listing.backups.len(), listing.damage_messages.len()), (1, 1));
    assert!(listing.damage_messages[0].starts_with(&format!("backup r:{}/1:", *SERIES)));
    assert!(list_page(&fixture, None, Some("other"), None).await.backups.is_empty());
    assert!(fixture.repository.collect_garbage(&SERIES).await.is_err());
    assert_eq!(fixture.repository.delete_backup(&SERIES, 1).await, Ok(true));
    fixture.repository.collect_garbage(&SERIES).await.unwrap();
    assert_eq!(fixture.list_files("packs").len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_key_or_absent_directory_is_refused_at_once() {
    let fixture = Fixture::create(true).await;
    fixture.back_up_volume(&mut Volume::default()).await;
    let get_error = async |config| Repository::open("r", &config).await.err().unwrap().to_string();
    let config = fixture.config.clone();
    assert!(
        get_error(RepositoryConfig { key_file: None, ..config.clone() })
            .await
            .contains("key_file is not set")
    );
    let url = format!("{}/absent", config.url);
    assert!(get_error(RepositoryConfig { url, ..config.clone() }).await.contains("does not exist"));
    for (key, expected) in [("cd".repeat(32), "another key"), ("cd".repeat(31), "64 hexadecimal digits")] {
        fs::write(config.key_file.as_ref().unwrap(), &key).unwrap();
        let message = get_error(config.clone()).await;
        assert!(message.contains(expected) && !message.contains(&key), "{message}");
    }
}

/// A rename stands for the loss of a mount.
#[tokio::test(flavor = "multi_thread")]
async fn directory_that_disappears_during_an_upload_gets_no_backup_until_it_is_back() {
    for returns_early in [false, true] {
        let (fixture, mut volume) = (Fixture::create(false).await, Volume::default());
        let (path, other) = (fixture.directory.path(), tempfile::tempdir().unwrap());
        volume.write_blocks(0..1);
        volume.write_blocks(SEGMENT_BLOCK_COUNT..SEGMENT_BLOCK_COUNT + 1);
        let snapshot = volume.take_snapshot();
        snapshot.read_permits.forget_permits(usize::MAX);
        let restore_directory = || {
            fs::rename(path, other.path().join("recreated")).unwrap();
            fs::rename(other.path().join("share"), path).unwrap();
        };
        let interfere = async {
            while snapshot.started_read_count.load(Ordering::Relaxed) == 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            fs::rename(path, other.path().join("share")).unwrap();
            snapshot.read_permits.add_permits(1);
            while fixture.list_files("packs").is_empty() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            returns_early.then(restore_directory);
            snapshot.read_permits.add_permits(100);
        };
        assert!(tokio::join!(fixture.upload_snapshot(&snapshot), interfere).0.unwrap_err().is_transient());
        if !returns_early {
            let repository = Repository::open("r", &fixture.config).await.unwrap();
            let result =
                repository.upload_backup(&SERIES, snapshot.build_description(), true, snapshot.clone()).await;
            assert!(result.unwrap_err().to_string().contains("mount its share again"));
            assert!(fixture.list_numbers().await.is_empty());
            restore_directory();
        }
        fixture.back_up_volume(&mut volume).await;
    }
}
