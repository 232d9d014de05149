//! The fixture's stores, and the comparison with them.

use std::io::Read;
use std::sync::LazyLock;

use bytes::Bytes;
use serde::Deserialize;
use voldrain_disk_io::{Buffer, Directory, DirectoryHandle, MemoryDisk, MemoryQueue, OpenMode};
use voldrain_engine::migration::{Migration, MigrationError, check_free_space};
use voldrain_engine::{Disk, Store, StoreConfig, StoreError};
use voldrain_storage::{
    ALL_BLOCKS, Extent, ExtentContent, ReplicaState, ReplicaStore, ScanMode, StoreEvent, Urgency,
};
use voldrain_types::{BLOCK_SIZE, ReplicaId, SequenceNumber};

#[derive(Deserialize)]
pub struct Fixture {
    files: Vec<SparseFile>,
    pub replicas: Vec<ExpectedReplica>,
}

#[derive(Deserialize)]
struct SparseFile {
    name: String,
    length: u64,
    pages: Vec<(u64, Bytes)>,
}

#[derive(Deserialize)]
pub struct ExpectedReplica {
    id: ReplicaId,
    pub state: ReplicaState,
    /// A scan of all blocks. `None` if the replica failed because of its file.
    pub extents: Option<Vec<Extent>>,
}

pub fn load_fixtures() -> &'static [Fixture] {
    static FIXTURES: LazyLock<Vec<Fixture>> = LazyLock::new(|| {
        let compressed = std::env::var_os("VOLDRAIN_MIGRATION_FIXTURE").map_or_else(
            || include_bytes!("stores-0.1.0.postcard.gz").to_vec(),
            |path| std::fs::read(path).unwrap(),
        );
        let mut encoded = Vec::new();
        flate2::read::GzDecoder::new(&compressed[..]).read_to_end(&mut encoded).unwrap();
        postcard::from_bytes(&encoded).unwrap()
    });
    &FIXTURES
}

/// Returns the store with the most data in replica files.
pub fn find_largest_fixture() -> &'static Fixture {
    let count_pages = |fixture: &&Fixture| -> usize {
        fixture
            .files
            .iter()
            .filter(|file| file.name.starts_with("replica-"))
            .map(|file| file.pages.len())
            .sum()
    };
    load_fixtures().iter().max_by_key(count_pages).unwrap()
}

fn create_config() -> StoreConfig {
    StoreConfig::new_small()
}

pub fn open_store(directory: DirectoryHandle) -> Result<Store, StoreError> {
    Store::open(directory, Disk::new_unpaced(), create_config())
}

pub fn run_migration(disk: &MemoryDisk, seed: u64) -> Result<(), MigrationError> {
    let Some(migration) = Migration::plan(disk.open_root(), &create_config())? else { return Ok(()) };
    check_free_space([&migration])?;
    migration.run(&mut MemoryQueue::new(disk, seed), &mut MemoryQueue::new(disk, seed))
}

fn scan_all_blocks(store: &mut Store, replica: ReplicaId, mode: ScanMode) -> Result<Vec<Extent>, String> {
    let (mut extents, mut block) = (Vec::new(), 0);
    while block < ALL_BLOCKS.end {
        store.start_scan(0, replica, block..ALL_BLOCKS.end, mode, 1 << 20, Urgency::Normal);
        store.run_requests();
        let result = std::iter::from_fn(|| store.poll_event()).find_map(|event| match event {
            StoreEvent::ScanFinished { result, .. } => Some(result),
            _ => None,
        });
        let result = result.ok_or(format!("replica {replica} has failed"))?;
        block = result.next_block;
        extents.extend(result.extents);
    }
    Ok(extents)
}

/// Splits data into blocks and merges the other extents, so that equal contents compare as equal.
fn normalize_extents(extents: &[Extent]) -> Vec<Extent> {
    let mut normalized: Vec<Extent> = Vec::new();
    for extent in extents {
        match (&extent.content, normalized.last_mut()) {
            (ExtentContent::Data(data), _) => {
                normalized.extend(extent.blocks.clone().zip(data.chunks(BLOCK_SIZE)).map(
                    |(block, slice)| Extent {
                        blocks: block..block + 1,
                        stamp: extent.stamp,
                        content: ExtentContent::Data(data.slice_ref(slice)),
                    },
                ));
            }
            (content, Some(last))
                if (last.blocks.end, last.stamp, &last.content)
                    == (extent.blocks.start, extent.stamp, content) =>
            {
                last.blocks.end = extent.blocks.end;
            }
            _ => normalized.push(extent.clone()),
        }
    }
    normalized
}

fn describe_extent(extent: &Extent) -> String {
    let content = match &extent.content {
        ExtentContent::Data(data) => format!("{:?}", &data[..2]),
        content => format!("{content:?}"),
    };
    format!("{:?} with stamp {} and {content}", extent.blocks, extent.stamp)
}

impl ExpectedReplica {
    fn compare_replica(&self, store: &mut Store) -> Result<(), String> {
        let (id, state) = (self.id, store.get_state(self.id).expect("the replica is listed").clone());
        // The store does not load the data of a damaged replica's tail.
        let describe_positions = |state: &ReplicaState| {
            format!("{:?}", (state.fenced_epoch, state.committed, state.get_last_position(), &state.gaps))
        };
        let (actual, expected) = (describe_positions(&state), describe_positions(&self.state));
        if actual != expected || store.is_damaged(id) != self.extents.is_none() {
            return Err(format!(
                "replica {id} has {actual}, expected {expected}; is_damaged is {}",
                store.is_damaged(id)
            ));
        }
        let Some(expected_extents) = &self.extents else { return Ok(()) };
        // Release 0.1.0 kept no lineage, and the replay of its log adds one.
        if (ReplicaState { lineage: Default::default(), ..state.clone() }) != self.state {
            return Err(format!("the state of replica {id} differs"));
        }
        let extents = normalize_extents(&scan_all_blocks(store, id, ScanMode::Contents)?);
        let expected_extents = normalize_extents(expected_extents);
        if let Some((actual, expected)) =
            extents.iter().zip(&expected_extents).find(|(actual, expected)| actual != expected)
        {
            return Err(format!(
                "replica {id} has {}, expected {}",
                describe_extent(actual),
                describe_extent(expected)
            ));
        }
        // A block whose stamp is lost may hold the latest write, so no resync may skip it.
        let after = SequenceNumber(state.committed.sequence.0.saturating_sub(1));
        let mode = ScanMode::Changes { after, through: state.committed.sequence };
        let changes = normalize_extents(&scan_all_blocks(store, id, mode)?);
        let is_unreadable =
            |extent: &&Extent| extent.content == ExtentContent::Corrupt && extent.stamp.0 == 0;
        match extents.iter().filter(is_unreadable).find(|extent| !changes.contains(extent)) {
            Some(extent) => Err(format!("a resync from replica {id} skips {}", describe_extent(extent))),
            None => Ok(()),
        }
    }
}

impl Fixture {
    pub fn write_files(&self, directory: &dyn Directory) {
        for SparseFile { name, length, pages } in &self.files {
            let file = directory.open_file(name, OpenMode::CreateIfMissing).unwrap();
            pages.iter().for_each(|(offset, page)| {
                file.write_at(&[Buffer::copy_from(page).freeze()], *offset).unwrap()
            });
            file.set_length(*length).unwrap();
            file.flush().unwrap();
        }
        directory.sync().unwrap();
    }

    pub fn create_disk(&self, seed: u64) -> MemoryDisk {
        let disk = MemoryDisk::new(seed);
        self.write_files(&*disk.open_root());
        disk
    }

    /// Returns the first difference between the converted store and this one.
    pub fn compare_store(&self, directory: DirectoryHandle) -> Result<(), String> {
        let mut store = open_store(directory).map_err(|error| error.to_string())?;
        if !store.list_replicas().into_iter().eq(self.replicas.iter().map(|replica| replica.id)) {
            return Err(format!("the store has the replicas {:?}", store.list_replicas()));
        }
        self.replicas.iter().try_for_each(|replica| replica.compare_replica(&mut store))
    }
}
