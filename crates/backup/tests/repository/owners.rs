//! Each owner's backups are under a prefix of its own.

use uuid::Uuid;
use voldrain_backup::BackupError;
use voldrain_types::{BackupSeries, RepositoryAnswer, RepositoryQuery};

use crate::fixture::*;

pub async fn list_page(
    fixture: &Fixture,
    owner: Option<&str>,
    volume_name: Option<&str>,
    after: Option<&str>,
) -> RepositoryAnswer {
    let [owner, volume_name, after] = [owner, volume_name, after].map(|text| text.map(str::to_owned));
    let query = RepositoryQuery::List { repository: "r".into(), owner, volume_name, after };
    fixture.repository.answer_query(&query).await.unwrap()
}

#[tokio::test]
async fn listing_is_confined_to_an_owner_and_continues_after_any_series() {
    let (fixture, snapshot) = (Fixture::create(false).await, Volume::default().take_snapshot());
    let mut all_series = Vec::new();
    for owner in [None, Some("admin/a"), Some("volumes/a"), Some("volumes/a.b"), Some("volumes/ab")] {
        for volume_uuid in [1, 2].map(Uuid::from_u128) {
            let series = BackupSeries { owner: owner.map(str::to_owned), volume_uuid };
            let description = snapshot.build_description();
            fixture.repository.upload_backup(&series, description, true, snapshot.clone()).await.unwrap();
            all_series.push(series.to_string());
        }
    }
    let ids = Vec::from_iter(all_series.iter().map(|series| format!("r:{series}/1")));
    let list_ids = async |owner, after| {
        Vec::from_iter(
            list_page(&fixture, owner, None, after).await.backups.into_iter().map(|backup| backup.id),
        )
    };
    assert_eq!(list_ids(None, None).await, ids);
    assert_eq!(list_ids(Some("volumes/a"), None).await, ids[4..6]);
    for (index, after) in all_series.iter().enumerate() {
        assert_eq!(list_ids(None, Some(after)).await, ids[index + 1..]);
        assert_eq!(list_ids(Some("volumes/a"), Some(after)).await, ids[(index + 1).clamp(4, 6)..6]);
    }
}

#[tokio::test]
async fn backup_that_is_moved_to_another_owner_is_foreign() {
    let fixture = Fixture::create(true).await;
    fixture.back_up_volume(&mut Volume::default()).await;
    let [source, destination] =
        ["volumes/billing", "volumes/other"].map(|path| fixture.directory.path().join(path));
    std::fs::rename(source, destination).unwrap();
    let series = BackupSeries { owner: Some("volumes/other".into()), ..SERIES.clone() };
    assert!(matches!(
        fixture.repository.find_backup(&series, 1).await,
        Err(BackupError::DamagedObject { .. })
    ));
}
