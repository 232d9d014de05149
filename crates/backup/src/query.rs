//! Answers a `RepositoryQuery`, on a node or in a client.

use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use voldrain_types::{BackupEntry, BackupId, BackupSeries, RepositoryAnswer, RepositoryQuery};

use crate::catalog::MAX_CONCURRENT_READS;
use crate::error::{BackupError, Result};
use crate::{Backup, Listing, Repository};

/// A page ends with the series that reaches either limit.
const PAGE_BACKUP_COUNT: usize = 5000;
const PAGE_DURATION: Duration = Duration::from_secs(5);

impl From<Backup> for BackupEntry {
    fn from(Backup { id, description, changed_bytes, uploaded_bytes, stored_bytes }: Backup) -> Self {
        Self {
            id: id.to_string(),
            volume_name: description.volume_name,
            created_at_ms: description.created_at_ms,
            size_bytes: description.size_bytes,
            logical_block_size: description.logical_block_size,
            is_scheduled: description.request_uuid.is_none(),
            changed_bytes,
            uploaded_bytes,
            stored_bytes,
        }
    }
}

fn parse_text<T: std::str::FromStr<Err = String>>(text: &str) -> Result<T> {
    text.parse().map_err(BackupError::InvalidQuery)
}

/// Returns the name of the repository that can answer `query`.
pub fn get_repository_name(query: &RepositoryQuery) -> Result<String> {
    match query {
        RepositoryQuery::List { repository, .. } => Ok(repository.clone()),
        RepositoryQuery::Find { id } | RepositoryQuery::Delete { id } => {
            Ok(parse_text::<BackupId>(id)?.repository)
        }
    }
}

impl Repository {
    pub async fn answer_query(&self, query: &RepositoryQuery) -> Result<RepositoryAnswer> {
        match query {
            RepositoryQuery::List { owner, volume_name, after, .. } => {
                let after = after.as_deref().map(parse_text).transpose()?;
                self.list_page(owner.as_deref(), volume_name.as_deref(), after).await
            }
            RepositoryQuery::Find { id } => {
                let BackupId { series, number, .. } = parse_text(id)?;
                let backup = self.find_backup(&series, number).await?;
                Ok(RepositoryAnswer { backups: Vec::from_iter(backup.map(Into::into)), ..Default::default() })
            }
            RepositoryQuery::Delete { id } => {
                let BackupId { series, number, .. } = parse_text(id)?;
                let existed = self.delete_backup(&series, number).await?;
                let result = self.collect_garbage(&series).await;
                result.map_err(|cause| BackupError::SpaceNotFreed {
                    id: id.clone(),
                    cause: cause.to_string(),
                })?;
                Ok(RepositoryAnswer { existed, ..Default::default() })
            }
        }
    }

    /// Returns nothing if the newest intact backup of `series` has another name than `volume_name`.
    async fn list_named_backups(&self, series: &BackupSeries, volume_name: Option<&str>) -> Result<Listing> {
        if let Some(name) = volume_name
            && let Some(newest) = self.find_newest_backup(series, |_| true).await?
            && newest.description.volume_name != name
        {
            return Ok(Listing::default());
        }
        self.list_backups(series).await
    }

    /// With `owner`, it reads nothing outside that owner's prefix.
    async fn list_page(
        &self,
        owner: Option<&str>,
        volume_name: Option<&str>,
        after: Option<BackupSeries>,
    ) -> Result<RepositoryAnswer> {
        let mut owners = match owner {
            Some(owner) => vec![Some(owner.to_owned())],
            None => self.list_owners().await?,
        };
        owners.retain(|owner| after.as_ref().is_none_or(|after| *owner >= after.owner));
        let (mut page, started_at) = (RepositoryAnswer::default(), Instant::now());
        for owner in owners {
            let mut remaining = self.list_series(owner.as_deref()).await?;
            remaining.retain(|series| Some(series) > after.as_ref());
            let list_series = |series| async move {
                Ok::<_, BackupError>((self.list_named_backups(&series, volume_name).await?, series))
            };
            let mut listings =
                futures::stream::iter(remaining).map(list_series).buffered(MAX_CONCURRENT_READS);
            while let Some((listing, series)) = listings.try_next().await? {
                page.backups.extend(listing.backups.into_iter().map(BackupEntry::from));
                page.damage_messages.extend(
                    listing.damaged_backups.iter().map(|(id, error)| format!("backup {id}: {error}")),
                );
                if page.backups.len() + page.damage_messages.len() >= PAGE_BACKUP_COUNT
                    || started_at.elapsed() >= PAGE_DURATION
                {
                    return Ok(RepositoryAnswer { next: Some(series.to_string()), ..page });
                }
            }
        }
        Ok(page)
    }
}
