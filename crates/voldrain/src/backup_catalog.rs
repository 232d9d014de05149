//! `get backups`, `delete backup` and the lookups of restores.
//!
//! A client whose configuration has the repository reads it itself, and needs no cluster. Any other asks the controller.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result, bail, ensure};
use futures::TryStreamExt;
use voldrain_api::{
    Backup, BackupPage, BackupQuery, Client, ClientConfig, DeleteBackupQuery, Deletion, ErrorKind,
    VolumeSource, VolumeSpec, check_backup_owner,
};
use voldrain_backup::{BackupError, Repository};
use voldrain_types::{BackupId, is_valid_owner};

use crate::context::Context;
use crate::output::{format_boolean, format_size, format_time, print_message};
use crate::tables::define_table;

const LOOKUP_CONCURRENCY: usize = 16;

enum Catalog {
    /// `actor` is the identity in the client's certificate, and empty without one.
    Direct {
        repository: Repository,
        actor: String,
    },
    Cluster(Client),
}

impl Catalog {
    async fn open(context: &Context, name: &str) -> Result<Self> {
        let config = ClientConfig::load(&context.get_config_path()?)?;
        let Some(table) = config.repositories.get(name) else {
            return Ok(Self::Cluster(context.create_client()?));
        };
        let actor = config.read_identity()?.unwrap_or_default();
        Ok(Self::Direct { repository: Repository::open(name, table).await?, actor })
    }

    async fn list_page(&self, query: BackupQuery) -> Result<BackupPage> {
        Ok(match self {
            Self::Direct { repository, actor } => {
                repository.answer_query(&query.build_repository_query(actor)?).await?.into()
            }
            Self::Cluster(client) => client.list_backup_page(&query).await?,
        })
    }
}

/// Refuses the roles that the controller would refuse.
fn check_role(actor: &str) -> Result<()> {
    ensure!(
        actor.is_empty() || is_valid_owner(actor),
        "{actor} may not export or delete backups: use a volumes or an admin certificate"
    );
    Ok(())
}

/// Opens the repository of `id` for reading its data, which no node does for a client.
pub async fn open_repository(context: &Context, id: &BackupId) -> Result<Repository> {
    let Catalog::Direct { repository, actor } = Catalog::open(context, &id.repository).await? else {
        bail!(
            "{} has no table [repositories.{}]; add it, or export a volume that `create volume --from-backup` has restored",
            context.get_config_path()?.display(),
            id.repository
        );
    };
    check_role(&actor)?;
    check_backup_owner(&actor, id)?;
    Ok(repository)
}

/// Gives each new volume that restores a backup its size and logical block size.
pub async fn complete_restores(context: &Context, client: &Client, specs: &mut [VolumeSpec]) -> Result<()> {
    let (mut restores, mut catalogs) = (Vec::new(), BTreeMap::new());
    for spec in specs {
        let Some(VolumeSource::Backup(text)) = &spec.source else { continue };
        let id: BackupId =
            text.parse().map_err(anyhow::Error::msg).with_context(|| format!("volume {}", spec.name))?;
        if !catalogs.contains_key(&id.repository) {
            catalogs.insert(id.repository.clone(), Catalog::open(context, &id.repository).await?);
        }
        restores.push(Ok((spec, id)));
    }
    let complete_spec = async |(spec, id): (&mut VolumeSpec, BackupId)| {
        match client.get_volume(&spec.name).await {
            Err(error) if error.get_kind() == Some(ErrorKind::NotFound) => {}
            result => return Ok(result.map(drop)?),
        }
        let query = BackupQuery { id: Some(id.to_string()), ..Default::default() };
        let backup = catalogs[&id.repository].list_page(query).await?.items.pop();
        let backup = backup.ok_or_else(|| BackupError::UnknownBackup(id.to_string()))?;
        let (name, block_size) = (&spec.name, backup.logical_block_size);
        if spec.size.0 == 0 {
            spec.size.0 = backup.size_bytes;
        } else if spec.size.0 < backup.size_bytes {
            let [size, needed] = [spec.size.0, backup.size_bytes].map(format_size);
            bail!("volume {name}: its size of {size} is below the {needed} of backup {id}");
        }
        if *spec.logical_block_size.get_or_insert(block_size) != block_size {
            bail!("volume {name}: logical_block_size must be {block_size}, like that of backup {id}");
        }
        Ok(())
    };
    futures::stream::iter(restores).try_for_each_concurrent(LOOKUP_CONCURRENCY, complete_spec).await
}

define_table!(Backup, |backup| {
    "ID" => backup.id,
    "VOLUME" => backup.volume,
    "CREATED" => format_time(backup.created_at_ms),
    "SIZE" => format_size(backup.size_bytes),
    "UPLOADED" => format_size(backup.uploaded_bytes),
    "STORED" => format_size(backup.stored_bytes),
    "SCHEDULED" => format_boolean(backup.scheduled),
});

/// Prints the intact backups even if it fails because of damaged ones.
pub async fn list_backups(context: &Context, repository: &str, volume: Option<&str>) -> Result<()> {
    let catalog = Catalog::open(context, repository).await?;
    let mut query = BackupQuery {
        repository: Some(repository.into()),
        volume: volume.map(Into::into),
        ..Default::default()
    };
    let (mut backups, mut damage_messages) = (Vec::new(), Vec::new());
    loop {
        let page = catalog.list_page(query.clone()).await?;
        backups.extend(page.items);
        damage_messages.extend(page.damaged);
        query.after = page.next;
        if query.after.is_none() {
            break;
        }
    }
    backups.sort_by_key(|backup| backup.created_at_ms);
    context.output.print_rows(&backups)?;
    damage_messages.iter().for_each(print_message);
    match damage_messages.len() {
        0 => Ok(()),
        count => bail!("the listing lacks {count} damaged backups; `voldrain delete backup` removes them"),
    }
}

pub async fn delete_backup(context: &Context, id: &BackupId) -> Result<Deletion> {
    let query = DeleteBackupQuery { id: id.to_string() };
    match Catalog::open(context, &id.repository).await? {
        Catalog::Direct { repository, actor } => {
            check_role(&actor)?;
            let answer = repository.answer_query(&query.build_repository_query(&actor)?).await?;
            Ok(Deletion { existed: answer.existed, ..Deletion::default() })
        }
        Catalog::Cluster(client) => Ok(client.delete_backup(&query).await?),
    }
}
