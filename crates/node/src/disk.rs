//! Opens the stores of one disk, which share its scheduler, its space and its cache budget.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use voldrain_disk_io::{Backend, DiskQueue, RealDirectory};
use voldrain_engine::migration::{Migration, check_free_space};
use voldrain_engine::{Disk, Store, StoreConfig};
use voldrain_types::control::DiskHealth;

use crate::control::service_manager::extend_start_during;
use crate::resource_limits::ResourceLimits;

pub(crate) const MIN_LOG_SIZE: ByteSize = ByteSize::mib(32);

#[derive(Clone, Debug)]
pub(crate) struct DiskConfig {
    /// For each store. `None` follows the memory limit.
    pub max_log_bytes: Option<u64>,
    /// For all stores of the disk together.
    pub cache_bytes: u64,
    /// The node's disks, whose stores share its memory.
    pub disk_count: usize,
    pub backend: Backend,
    pub is_direct: bool,
}

/// What the shards and the control thread share of one disk.
pub(crate) struct SharedDisk {
    pub path: PathBuf,
    pub scheduler: Arc<Disk>,
    pub failed_store_count: AtomicU32,
    pub hung_store_count: AtomicU32,
}

impl SharedDisk {
    pub fn new(path: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            path,
            scheduler: Disk::new(),
            failed_store_count: 0.into(),
            hung_store_count: 0.into(),
        })
    }

    pub fn get_health(&self) -> DiskHealth {
        let [has_failed_store, has_hung_store] =
            [&self.failed_store_count, &self.hung_store_count].map(|count| count.load(Ordering::Relaxed) > 0);
        DiskHealth::new(has_failed_store, has_hung_store)
    }
}

/// A store, and the queue that runs its requests.
pub(crate) struct OpenStore {
    pub store: Store,
    pub queue: DiskQueue,
    pub disk: Arc<SharedDisk>,
    pub config: DiskConfig,
}

impl DiskConfig {
    /// Divides the node's memory among at least `disk_count` disks.
    pub fn divide_among(&self, disk_count: usize) -> Self {
        let disk_count = disk_count.max(self.disk_count);
        let cache_bytes = self.cache_bytes / disk_count as u64 * self.disk_count as u64;
        Self { cache_bytes, disk_count, ..self.clone() }
    }

    pub fn build_store_config(&self, store_count: usize) -> StoreConfig {
        let (limits, defaults) = (ResourceLimits::get_current(), StoreConfig::default());
        let default_log_bytes = limits.get_memory_share(
            store_count * self.disk_count,
            MIN_LOG_SIZE.as_u64(),
            defaults.max_log_bytes,
        );
        StoreConfig {
            max_log_bytes: self.max_log_bytes.unwrap_or(default_log_bytes),
            map_cache_bytes: limits.get_memory_share(
                store_count * self.disk_count,
                1 << 20,
                defaults.map_cache_bytes,
            ),
            cache_bytes: self.cache_bytes / store_count.max(1) as u64,
            ..defaults
        }
    }

    fn open_directories(&self, paths: &[PathBuf]) -> std::io::Result<Vec<(Arc<RealDirectory>, ())>> {
        paths.iter().map(|path| Ok((RealDirectory::open_with(path, self.is_direct)?, ()))).collect()
    }
}

/// Opens or creates a store in each of `paths`, which lie on `disk`.
pub(crate) fn open_stores(
    disk: &Arc<SharedDisk>,
    paths: &[PathBuf],
    config: &DiskConfig,
) -> Result<Vec<OpenStore>> {
    let store_config = config.build_store_config(paths.len());
    let stores = map_in_parallel(config.open_directories(paths)?, "open", |directory, ()| {
        let queue = DiskQueue::new(directory, config.backend)?;
        let store = Store::open_or_create(directory.clone(), disk.scheduler.clone(), store_config.clone())?;
        for damage in store.list_damage() {
            tracing::warn!(path = %directory.get_path().display(), damage, "the store is damaged");
        }
        Ok(OpenStore { store, queue, disk: disk.clone(), config: config.clone() })
    })?;
    if let Some(OpenStore { queue, .. }) = stores.first() {
        match queue.get_ring_error() {
            Some(error) => tracing::warn!(%error, "io_uring is not available, so threads run the disk I/O"),
            None => tracing::info!(io_backend = queue.get_backend_name(), "opened the stores"),
        }
    }
    Ok(stores)
}

/// The stores of one disk that release 0.1.0 wrote.
pub(crate) struct Migrations(Vec<(Arc<RealDirectory>, Migration)>);

impl Migrations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Changes nothing, and fails if the file system of `paths` lacks `fallocate` or the space to convert them.
pub(crate) fn plan_migrations(paths: &[PathBuf], config: &DiskConfig) -> Result<Migrations> {
    let store_config = config.build_store_config(paths.len());
    let plans = map_in_parallel(config.open_directories(paths)?, "open", |directory, ()| {
        let migration = Migration::plan(directory.clone(), &store_config)?;
        migration.iter().try_for_each(Migration::probe_allocation)?;
        Ok(migration.map(|migration| (directory.clone(), migration)))
    })?;
    let plans: Vec<_> = plans.into_iter().flatten().collect();
    if let Some(path) = paths.first().and_then(|path| path.parent()) {
        check_free_space(plans.iter().map(|(_, migration)| migration))
            .with_context(|| format!("cannot convert {}", path.display()))?;
    }
    Ok(Migrations(plans))
}

pub(crate) fn run_migrations(migrations: Migrations, config: &DiskConfig) -> Result<()> {
    if migrations.is_empty() {
        return Ok(());
    }
    let run_migration = |directory: &Arc<RealDirectory>, migration: Migration| {
        let _span = tracing::info_span!("migration", path = %directory.get_path().display()).entered();
        let create_queue = || DiskQueue::new(directory, config.backend);
        Ok(migration.run(&mut create_queue()?, &mut create_queue()?)?)
    };
    extend_start_during("Converting the replicas of release 0.1.0", || {
        map_in_parallel(migrations.0, "convert", run_migration).map(drop)
    })
}

/// Calls `function` on a thread for each directory and its input. An error names `verb` and the directory.
fn map_in_parallel<Input: Send, Output: Send>(
    inputs: Vec<(Arc<RealDirectory>, Input)>,
    verb: &str,
    function: impl Fn(&Arc<RealDirectory>, Input) -> Result<Output> + Sync,
) -> Result<Vec<Output>> {
    let call_function = &|directory: &Arc<RealDirectory>, input| {
        function(directory, input)
            .with_context(|| format!("cannot {verb} {}", directory.get_path().display()))
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = inputs
            .into_iter()
            .map(|(directory, input)| {
                std::thread::Builder::new().spawn_scoped(scope, move || call_function(&directory, input))
            })
            .collect::<Result<_, _>>()
            .with_context(|| format!("cannot start a thread to {verb} a store"))?;
        threads
            .into_iter()
            .map(|thread| {
                thread.join().ok().with_context(|| format!("the thread to {verb} a store panicked"))?
            })
            .collect()
    })
}
