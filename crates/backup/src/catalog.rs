//! Lists and deletes backups. Any number of processes may do so beside a running backup, without a lock.
//!
//! The manifests of a series form a log. Each is created by a conditional write, and names only packs of its own number and
//! packs that its predecessor names. The newest is never deleted: the deletion of its backup first appends a manifest
//! without one. So a pack is garbage for ever if its number is at most that of some manifest, and neither that manifest
//! nor an older one names it.

use std::collections::BTreeSet;

use futures::StreamExt;
use voldrain_types::{BLOCK_SIZE, BackupId, BackupSeries};

use crate::Repository;
use crate::error::{BackupError, Result};
use crate::manifest::{BackupDescription, Manifest, get_manifest_name, get_pack_name, parse_object_number};

pub(crate) const MAX_CONCURRENT_READS: usize = 8;
const MAX_DELETION_ATTEMPTS: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Backup {
    pub id: BackupId,
    pub description: BackupDescription,
    /// The size of the packs that this backup has added.
    pub uploaded_bytes: u64,
    /// The data of those packs before compression.
    pub changed_bytes: u64,
    /// The size of all packs that a restore reads.
    pub stored_bytes: u64,
}

impl Backup {
    pub(crate) fn from_manifest(id: BackupId, manifest: &Manifest) -> Option<Self> {
        let own_packs =
            manifest.layers.iter().filter(|layer| layer.number == id.number).flat_map(|layer| &layer.packs);
        Some(Self {
            description: manifest.description.clone()?,
            uploaded_bytes: own_packs.clone().map(|pack| pack.stored_bytes).sum(),
            changed_bytes: own_packs.map(|pack| pack.data_block_count * BLOCK_SIZE as u64).sum(),
            stored_bytes: manifest.iter_packs().map(|(_, pack)| pack.stored_bytes).sum(),
            id,
        })
    }
}

#[derive(Debug, Default)]
pub struct Listing {
    /// Oldest first.
    pub backups: Vec<Backup>,
    /// The backups whose manifests are damaged.
    pub damaged_backups: Vec<(BackupId, BackupError)>,
}

impl Repository {
    /// Returns `None` if it does not exist.
    pub async fn find_backup(&self, series: &BackupSeries, number: u64) -> Result<Option<Backup>> {
        let manifest = self.read_manifest(series, number).await?;
        Ok(manifest.and_then(|manifest| Backup::from_manifest(self.get_backup_id(series, number), &manifest)))
    }

    /// Returns the intact backup with the highest number for which `predicate` holds.
    pub async fn find_newest_backup(
        &self,
        series: &BackupSeries,
        predicate: impl Fn(&BackupDescription) -> bool,
    ) -> Result<Option<Backup>> {
        for number in self.list_manifests(series).await?.into_iter().rev() {
            match self.find_backup(series, number).await {
                Ok(Some(backup)) if predicate(&backup.description) => return Ok(Some(backup)),
                Ok(_) | Err(BackupError::DamagedObject { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    pub async fn list_backups(&self, series: &BackupSeries) -> Result<Listing> {
        let numbers = futures::stream::iter(self.list_manifests(series).await?);
        let find_backup = |number| async move { (number, self.find_backup(series, number).await) };
        let (mut results, mut listing) =
            (numbers.map(find_backup).buffered(MAX_CONCURRENT_READS), Listing::default());
        while let Some((number, result)) = results.next().await {
            match result {
                Err(error @ BackupError::DamagedObject { .. }) => {
                    listing.damaged_backups.push((self.get_backup_id(series, number), error))
                }
                result => listing.backups.extend(result?),
            }
        }
        Ok(listing)
    }

    /// Deletes a backup, also a damaged one, and returns whether it existed. `collect_garbage` frees its space.
    pub async fn delete_backup(&self, series: &BackupSeries, number: u64) -> Result<bool> {
        match self.find_backup(series, number).await {
            Ok(None) => return Ok(false),
            Ok(Some(_)) | Err(BackupError::DamagedObject { .. }) => {}
            Err(error) => return Err(error),
        }
        let mut last_error = BackupError::Superseded;
        for _ in 0..MAX_DELETION_ATTEMPTS {
            if self.list_manifests(series).await?.last().is_some_and(|&newest| newest > number) {
                self.delete_objects(vec![get_manifest_name(series, number)]).await?;
                return Ok(true);
            }
            match self.append_manifest(series, number + 1, &Manifest::default()).await {
                Ok(()) => {}
                // The listing shows whether a write without a reply has taken effect.
                Err(error) if error.is_transient() => last_error = error,
                Err(error) => return Err(error),
            }
        }
        Err(last_error)
    }

    /// Deletes all scheduled backups but the newest `retained_count`, which is at least 1.
    pub async fn expire_backups(&self, series: &BackupSeries, retained_count: usize) -> Result<()> {
        let backups = self.list_backups(series).await?.backups;
        let scheduled = backups.iter().rev().filter(|backup| backup.description.request_uuid.is_none());
        let expired = scheduled.skip(retained_count.max(1));
        self.delete_objects(expired.map(|backup| get_manifest_name(series, backup.id.number)).collect()).await
    }

    /// Deletes the packs that no backup needs. A damaged manifest prevents that, since its packs are unknown.
    pub async fn collect_garbage(&self, series: &BackupSeries) -> Result<()> {
        let (mut needed_packs, mut markers, mut newest_number) = (BTreeSet::new(), Vec::new(), 0);
        for number in self.list_manifests(series).await? {
            let Some(manifest) = self.read_manifest(series, number).await? else { continue };
            needed_packs
                .extend(manifest.iter_packs().map(|(layer, pack)| get_pack_name(series, layer, pack)));
            markers.extend(manifest.description.is_none().then_some(number));
            newest_number = number;
        }
        let packs = self.list_packs(series).await?.into_keys().filter(|name| {
            parse_object_number(name).is_some_and(|number| number <= newest_number)
                && !needed_packs.contains(name)
        });
        let markers = markers.into_iter().filter(|&number| number < newest_number);
        self.delete_objects(packs.chain(markers.map(|number| get_manifest_name(series, number))).collect())
            .await
    }
}
