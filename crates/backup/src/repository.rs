//! Reads and writes the objects of one repository.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use voldrain_types::{BackupId, BackupSeries, OWNER_ROLES, RepositoryConfig, is_valid_owner};

use crate::connection::{Connection, describe_error, open_connection};
use crate::envelope::{EnvelopeError, ObjectWriter, decode_object};
use crate::error::{BackupError, Result};
use crate::manifest::{
    Manifest, get_manifest_name, get_owner_prefix, get_series_prefix, parse_object_number,
};

/// An empty object, whose envelope shows the repository's format version and key.
const MARKER_NAME: &str = "voldrain-repository";
/// Holds 10 million packs, which are 150 TiB of data.
const MAX_MANIFEST_BYTES: usize = 256 << 20;
/// What zstd and the envelope may add, besides 1%.
const MAX_ENVELOPE_BYTES: usize = 1024;
const MAX_MESSAGE_LENGTH: usize = 600;

#[derive(Clone)]
pub struct Repository {
    name: Arc<str>,
    connection: Arc<Connection>,
    /// Whether the marker existed when it was opened.
    had_marker: bool,
}

impl Repository {
    /// Reads the files that `config` names, and checks that the repository answers and has that key.
    pub async fn open(name: &str, config: &RepositoryConfig) -> Result<Self> {
        let reject_config = |message| BackupError::Config { repository: name.to_owned(), message };
        let config = config.clone();
        let result = tokio::task::spawn_blocking(move || open_connection(&config)).await;
        let connection = result.unwrap_or_else(|error| Err(error.to_string())).map_err(reject_config)?;
        let repository = Self { name: name.into(), connection: Arc::new(connection), had_marker: false };
        Ok(Self { had_marker: repository.check_marker().await?, ..repository })
    }

    pub(crate) fn get_backup_id(&self, series: &BackupSeries, number: u64) -> BackupId {
        BackupId { repository: self.name.to_string(), series: series.clone(), number }
    }

    /// Returns whether the marker exists.
    async fn check_marker(&self) -> Result<bool> {
        let object = match self.get_object(MARKER_NAME, 0).await {
            Err(BackupError::MissingObject { .. }) => return Ok(false),
            result => result?,
        };
        match decode_object(self.connection.key.as_ref(), MARKER_NAME, object, 0) {
            Ok(_) => Ok(true),
            Err(EnvelopeError::Damaged(cause)) => Err(self.reject_object(MARKER_NAME, cause)),
            Err(error) => {
                Err(BackupError::Config { repository: self.name.to_string(), message: error.to_string() })
            }
        }
    }

    /// A write to a directory creates its parents, so one that has lost its mount may have objects and no marker.
    pub(crate) async fn require_marker(&self) -> Result<()> {
        if self.check_marker().await? {
            return Ok(());
        }
        let message = format!(
            "its object {MARKER_NAME} is gone; mount its share again, and delete what backups have written below the mount \
             point meanwhile"
        );
        Err(BackupError::Access { repository: self.name.to_string(), message })
    }

    /// Binds an unused repository to its key, so that a node with another key writes nothing.
    pub(crate) async fn create_marker(&self) -> Result<()> {
        let is_data_prefix =
            |name: &String| OWNER_ROLES.contains(&name.as_str()) || name == get_owner_prefix(None);
        if self.had_marker || self.list_directories("").await?.iter().any(is_data_prefix) {
            return self.require_marker().await;
        }
        match self.put_object(MARKER_NAME, self.create_writer(0), PutMode::Create).await {
            Err(BackupError::Superseded) => self.check_marker().await.map(drop),
            result => result.map(drop),
        }
    }

    fn convert_error(&self, error: object_store::Error) -> BackupError {
        let redact_secret = |message: String, secret: &String| message.replace(secret, "<redacted>");
        let message = self.connection.secrets.iter().fold(describe_error(&error), redact_secret);
        let message = message.chars().filter(|character| !character.is_control()).take(MAX_MESSAGE_LENGTH);
        let repository = self.name.to_string();
        match error {
            object_store::Error::PermissionDenied { .. } | object_store::Error::Unauthenticated { .. } => {
                let message = format!("the server refuses the credentials: {}", String::from_iter(message));
                BackupError::Config { repository, message }
            }
            _ => BackupError::Access { repository, message: message.collect() },
        }
    }

    pub(crate) fn reject_object(&self, name: &str, cause: impl ToString) -> BackupError {
        let (repository, object) = (self.name.to_string(), name.to_owned());
        BackupError::DamagedObject { repository, object, cause: cause.to_string() }
    }

    async fn get_object(&self, name: &str, max_bytes: usize) -> Result<Vec<u8>> {
        let reply = self.connection.store.get(&Path::from(name)).await.map_err(|error| match error {
            object_store::Error::NotFound { .. } => {
                BackupError::MissingObject { repository: self.name.to_string(), object: name.to_owned() }
            }
            error => self.convert_error(error),
        })?;
        if reply.meta.size > (max_bytes + max_bytes / 100 + MAX_ENVELOPE_BYTES) as u64 {
            return Err(
                self.reject_object(name, format!("it has {} bytes, which is too many", reply.meta.size))
            );
        }
        reply.bytes().await.map(Vec::from).map_err(|error| self.convert_error(error))
    }

    /// Returns the checked and decompressed contents, which may have at most `max_bytes`.
    pub(crate) async fn read_object(&self, name: &str, max_bytes: usize) -> Result<Bytes> {
        let object = self.get_object(name, max_bytes).await?;
        decode_object(self.connection.key.as_ref(), name, object, max_bytes)
            .map_err(|error| self.reject_object(name, error))
    }

    pub(crate) fn create_writer(&self, capacity_bytes: usize) -> ObjectWriter {
        ObjectWriter::new(self.connection.key.as_ref(), capacity_bytes)
    }

    /// Returns the size of the object.
    pub(crate) async fn put_object(&self, name: &str, writer: ObjectWriter, mode: PutMode) -> Result<u64> {
        let object = writer.finish_object(name);
        let size_bytes = object.len() as u64;
        match self.connection.store.put_opts(&Path::from(name), object.into(), mode.into()).await {
            Ok(_) => Ok(size_bytes),
            Err(object_store::Error::AlreadyExists { .. }) => Err(BackupError::Superseded),
            Err(error) => Err(self.convert_error(error)),
        }
    }

    pub(crate) async fn delete_objects(&self, names: Vec<String>) -> Result<()> {
        let paths = futures::stream::iter(names).map(|name| Ok(Path::from(name)));
        let mut results = self.connection.store.delete_stream(paths.boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(self.convert_error(error)),
            }
        }
        Ok(())
    }

    /// Returns the name and the size of each object in `directory` of the series.
    async fn list_objects(&self, series: &BackupSeries, directory: &str) -> Result<BTreeMap<String, u64>> {
        let prefix = Path::from(format!("{}/{directory}", get_series_prefix(series)));
        let objects = self.connection.store.list(Some(&prefix));
        let entries = objects.map_ok(|object| (object.location.to_string(), object.size));
        entries.try_collect().await.map_err(|error| self.convert_error(error))
    }

    pub(crate) async fn list_packs(&self, series: &BackupSeries) -> Result<BTreeMap<String, u64>> {
        self.list_objects(series, "packs").await
    }

    /// The numbers ascend.
    pub(crate) async fn list_manifests(&self, series: &BackupSeries) -> Result<Vec<u64>> {
        let objects = self.list_objects(series, "manifests").await?;
        let mut numbers = Vec::from_iter(objects.keys().filter_map(|name| parse_object_number(name)));
        numbers.sort_unstable();
        Ok(numbers)
    }

    async fn list_directories(&self, prefix: &str) -> Result<Vec<String>> {
        let listing = self.connection.store.list_with_delimiter(Some(&Path::from(prefix))).await;
        let prefixes = listing.map_err(|error| self.convert_error(error))?.common_prefixes;
        Ok(prefixes.iter().filter_map(|prefix| prefix.filename().map(str::to_owned)).collect())
    }

    /// Returns the owners that have objects, in ascending order, after `None`.
    pub(crate) async fn list_owners(&self) -> Result<Vec<Option<String>>> {
        let mut owners = vec![None];
        for role in OWNER_ROLES {
            let identities =
                self.list_directories(role).await?.into_iter().map(|name| format!("{role}/{name}"));
            owners.extend(identities.filter(|identity| is_valid_owner(identity)).map(Some));
        }
        owners.sort();
        Ok(owners)
    }

    /// The result ascends.
    pub(crate) async fn list_series(&self, owner: Option<&str>) -> Result<Vec<BackupSeries>> {
        let names = self.list_directories(get_owner_prefix(owner)).await?;
        let build_series = |volume_uuid| BackupSeries { owner: owner.map(str::to_owned), volume_uuid };
        let mut series = Vec::from_iter(names.iter().filter_map(|name| name.parse().ok()).map(build_series));
        series.sort();
        Ok(series)
    }

    /// Returns `None` if it does not exist.
    pub(crate) async fn read_manifest(&self, series: &BackupSeries, number: u64) -> Result<Option<Manifest>> {
        let name = get_manifest_name(series, number);
        match self.read_object(&name, MAX_MANIFEST_BYTES).await {
            Err(BackupError::MissingObject { .. }) => Ok(None),
            result => Manifest::decode(&result?).map(Some).map_err(|error| self.reject_object(&name, error)),
        }
    }

    /// Fails with `Superseded` unless `number` follows the volume's newest manifest.
    pub(crate) async fn append_manifest(
        &self,
        series: &BackupSeries,
        number: u64,
        manifest: &Manifest,
    ) -> Result<()> {
        // A deletion frees a number that is not the newest, so the conditional write alone would admit a late writer.
        if self.list_manifests(series).await?.last().is_some_and(|&newest| newest >= number) {
            return Err(BackupError::Superseded);
        }
        let (name, mut writer) = (get_manifest_name(series, number), self.create_writer(0));
        writer.append_bytes(&manifest.encode());
        self.put_object(&name, writer, PutMode::Create).await.map(drop)
    }
}
