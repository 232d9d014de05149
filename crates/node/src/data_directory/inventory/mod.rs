//! The files `inventory.0` and `inventory.1`: two copies of a log of the node's `Inventory`.
//!
//! A log is a complete inventory and then frames with the entries that changed. Each frame starts a block,
//! so a torn append damages no earlier one. A full log, or a deletion, restarts the log with a complete
//! inventory, one file at a time. A save returns once both files have it, so damage to one loses nothing.
//! The files are filled with zeros in advance: a save then needs neither free space nor a file system
//! journal commit.

mod version_1;
mod writer;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use voldrain_types::DiskId;
use voldrain_types::control::Inventory;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

pub(crate) use self::writer::InventoryWriter;
use super::read_optional_file;

const FILE_NAMES: [&str; 2] = ["inventory.0", "inventory.1"];
const BLOCK_BYTES: usize = 4096;
const MIN_FILE_BYTES: usize = 256 << 10;
/// The size of a file, as a multiple of the complete inventory at its start.
const FILE_SIZE_FACTOR: usize = 4;

/// Precedes `payload_bytes` of an encoded `Inventory`.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct FrameHeader {
    /// The CRC-32C of the disk's identifier, the rest of this header and the payload.
    checksum: U32,
    payload_bytes: U32,
    /// Chosen at random for each restart of the log, which leaves the frames of the previous one behind.
    log_id: U64,
    /// Counts the saves of the node, on any disk. It orders two copies with the same revision.
    save_count: U64,
}

/// What both files hold after a successful save.
#[derive(Debug)]
struct Log {
    id: u64,
    inventory: Inventory,
    end_offset: usize,
    file_bytes: usize,
}

#[derive(Debug)]
pub(crate) struct SavedInventory {
    pub inventory: Inventory,
    pub save_count: u64,
}

impl SavedInventory {
    pub fn choose_newer(self, other: Self) -> Self {
        std::cmp::max_by_key(other, self, |saved| (saved.inventory.revision, saved.save_count))
    }
}

/// Reads the inventory in `directory`. `owner` is the node's data directory.
pub(crate) fn open_inventory(directory: &Path, owner: DiskId) -> Result<(InventoryWriter, SavedInventory)> {
    let mut files = InventoryFiles::new(directory, owner);
    let saved = SavedInventory { inventory: files.load()?, save_count: files.save_count };
    Ok((InventoryWriter::new(files), saved))
}

#[derive(Debug)]
struct InventoryFiles {
    directory: PathBuf,
    /// Part of each checksum, so that another node's file is ignored.
    owner: DiskId,
    /// The file that is safer to overwrite comes first.
    names: [&'static str; 2],
    save_count: u64,
    /// `None` until the first save of this run, and after a failed one.
    log: Option<(Log, [File; 2])>,
}

impl InventoryFiles {
    pub fn new(directory: &Path, owner: DiskId) -> Self {
        Self { directory: directory.to_owned(), owner, names: FILE_NAMES, save_count: 0, log: None }
    }

    /// Returns the newest intact inventory, or an empty one, which confirms no volume's record. Call it
    /// before the first save. Fails if no copy is intact and one is unreadable, because that one may be intact.
    pub fn load(&mut self) -> Result<Inventory> {
        let mut read_error = None;
        let mut copies = FILE_NAMES.map(|name| {
            let copy = read_copy(&self.directory.join(name), self.owner);
            (name, copy.map_err(|error| read_error = Some(error)).unwrap_or_default())
        });
        copies.sort_by_key(|(_, copy)| copy.as_ref().map(|(inventory, count)| (inventory.revision, *count)));
        let [(older_name, _), (newer_name, newest)] = copies;
        self.names = [older_name, newer_name];
        if let Some(error) = read_error {
            ensure!(
                newest.is_some(),
                "{error:#}; repair the disk, or remove that file to give up its records"
            );
            tracing::warn!(error = format!("{error:#}"), "ignoring a copy of the inventory");
        }
        let Some((inventory, save_count)) = newest else { return version_1::load_inventory(&self.directory) };
        self.save_count = save_count;
        Ok(inventory)
    }

    pub fn save(&mut self, inventory: &Inventory, save_count: u64) -> Result<()> {
        self.save_count = save_count;
        let may_be_new = self.log.take().is_none();
        let result = self.restart_log(inventory).and_then(|()| {
            if may_be_new {
                File::open(&self.directory)?.sync_all()?;
                version_1::remove_files(&self.directory)?;
            }
            Ok(())
        });
        result.with_context(|| self.describe_failure())
    }

    /// Adds `changes` to the inventory. Fails unless the files have the save before `save_count`.
    pub fn save_changes(&mut self, changes: &Inventory, save_count: u64) -> Result<()> {
        let log = self.log.take_if(|_| self.save_count + 1 == save_count);
        let (log, files) =
            log.with_context(|| format!("{} lacks an earlier save", self.directory.display()))?;
        self.save_count = save_count;
        self.append_changes(log, files, changes).with_context(|| self.describe_failure())
    }

    fn describe_failure(&self) -> String {
        format!("cannot write {}", self.directory.join("inventory.*").display())
    }

    fn append_changes(&mut self, mut log: Log, files: [File; 2], changes: &Inventory) -> io::Result<()> {
        let frame = self.encode_frame(log.id, changes);
        log.inventory.merge_changes(changes.clone());
        if log.end_offset + frame.len() > log.file_bytes {
            return self.restart_log(&log.inventory);
        }
        files.iter().try_for_each(|file| file.write_all_at(&frame, log.end_offset as u64))?;
        files.iter().try_for_each(File::sync_data)?;
        log.end_offset += frame.len();
        self.log = Some((log, files));
        Ok(())
    }

    fn restart_log(&mut self, inventory: &Inventory) -> io::Result<()> {
        let id = rand::random();
        let frame = self.encode_frame(id, inventory);
        let (first, first_bytes) = self.overwrite_file(self.names[0], &frame)?;
        // If the second write fails, the retry must not start with the only intact copy.
        self.names.reverse();
        let (second, second_bytes) = self.overwrite_file(self.names[0], &frame)?;
        let file_bytes = first_bytes.min(second_bytes);
        let log = Log { id, inventory: inventory.clone(), end_offset: frame.len(), file_bytes };
        self.log = Some((log, [first, second]));
        Ok(())
    }

    /// Makes `frame` the durable start of the file. Returns the file and its size.
    fn overwrite_file(&self, name: &str, frame: &[u8]) -> io::Result<(File, usize)> {
        let file =
            File::options().write(true).create(true).truncate(false).open(self.directory.join(name))?;
        let previous_bytes = file.metadata()?.len() as usize;
        let expected_bytes = (frame.len() * FILE_SIZE_FACTOR).next_power_of_two().max(MIN_FILE_BYTES);
        if previous_bytes < expected_bytes {
            // On a full disk the frame may still fit, and its own write reports if it does not.
            _ = file.write_all_at(&vec![0; expected_bytes - previous_bytes], previous_bytes as u64);
        }
        file.write_all_at(frame, 0)?;
        file.sync_data()?;
        let file_bytes = file.metadata()?.len() as usize;
        Ok((file, file_bytes))
    }

    fn encode_frame(&self, log_id: u64, inventory: &Inventory) -> Vec<u8> {
        let payload = inventory.encode();
        let header = FrameHeader {
            checksum: 0.into(),
            payload_bytes: u32::try_from(payload.len()).expect("an inventory is below 4 GiB").into(),
            log_id: log_id.into(),
            save_count: self.save_count.into(),
        };
        let mut frame = [header.as_bytes(), &payload].concat();
        let checksum = compute_checksum(self.owner, &frame);
        frame[..size_of::<U32>()].copy_from_slice(checksum.as_bytes());
        frame.resize(frame.len().next_multiple_of(BLOCK_BYTES), 0);
        frame
    }
}

fn compute_checksum(owner: DiskId, frame: &[u8]) -> U32 {
    crc_fast::crc32_iscsi(&[&owner.0.as_bytes()[..], &frame[size_of::<U32>()..]].concat()).into()
}

/// Returns the inventory and save count of the file's intact prefix.
fn read_copy(path: &Path, owner: DiskId) -> Result<Option<(Inventory, u64)>> {
    let bytes = read_optional_file(path)?;
    let copy = decode_log(&bytes, owner);
    if copy.is_none() && !bytes.is_empty() {
        tracing::warn!(path = %path.display(), "ignoring a copy of the inventory, which is corrupt");
    }
    Ok(copy)
}

fn decode_log(bytes: &[u8], owner: DiskId) -> Option<(Inventory, u64)> {
    let (first, mut inventory, mut offset) = decode_frame(bytes, owner)?;
    let mut save_count = first.save_count.get();
    while let Some((header, changes, frame_bytes)) = decode_frame(&bytes[offset.min(bytes.len())..], owner)
        && (header.log_id, header.save_count.get()) == (first.log_id, save_count + 1)
    {
        inventory.merge_changes(changes);
        (offset, save_count) = (offset + frame_bytes, save_count + 1);
    }
    Some((inventory, save_count))
}

/// Also returns the length of the frame with its padding.
fn decode_frame(bytes: &[u8], owner: DiskId) -> Option<(&FrameHeader, Inventory, usize)> {
    let (header, _) = FrameHeader::ref_from_prefix(bytes).ok()?;
    let frame = bytes.get(..size_of::<FrameHeader>() + header.payload_bytes.get() as usize)?;
    if compute_checksum(owner, frame) != header.checksum {
        return None;
    }
    let inventory = Inventory::decode(&frame[size_of::<FrameHeader>()..]).ok()?;
    Some((header, inventory, frame.len().next_multiple_of(BLOCK_BYTES)))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use uuid::Uuid;
    use voldrain_types::control::{Peer, SavedKey};
    use voldrain_types::{NodeId, StoreRevision};

    use super::*;

    /// Adds, changes or removes a random peer, and saves the result.
    fn save_random_change(files: &mut InventoryFiles, inventory: &mut Inventory, random: &mut SmallRng) {
        let id = NodeId(random.random_range(0..50));
        let mut changes = Inventory { revision: inventory.revision.next(), ..Inventory::default() };
        changes
            .peers
            .insert(id, Peer { id, name: "n".repeat(random.random_range(1..300)), ..Peer::default() });
        if random.random_bool(0.3) {
            changes.secret_revisions.insert(voldrain_types::HostId(id.0), changes.revision);
            changes.deleted_volumes.push((voldrain_types::VolumeId(id.0.into()), changes.revision));
            changes.records.insert(SavedKey { kind: 1, id: id.0.into() }, vec![random.random(); 9].into());
        }
        inventory.merge_changes(changes.clone());
        let has_removal = random.random_bool(0.02) && inventory.peers.pop_first().is_some();
        // Another disk may have taken some saves.
        let has_missed_save = inventory.revision.0.is_multiple_of(97);
        let save_count = files.save_count + 1 + u64::from(has_missed_save);
        if has_missed_save || files.log.is_none() {
            files.save_changes(&changes, save_count).unwrap_err();
        } else if !has_removal {
            return files.save_changes(&changes, save_count).unwrap();
        }
        files.save(inventory, save_count).unwrap();
    }

    fn open_files(directory: &Path) -> (InventoryFiles, Inventory) {
        let mut files = InventoryFiles::new(directory, DiskId(Uuid::nil()));
        let inventory = files.load().unwrap();
        (files, inventory)
    }

    fn load_inventory(directory: &Path) -> Inventory {
        open_files(directory).1
    }

    #[test]
    fn every_save_is_loaded_across_restarts_of_the_log_and_of_the_process() {
        let (root, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(1));
        for _ in 0..2 {
            let (mut files, mut inventory) = open_files(root.path());
            for _ in 0..150 {
                save_random_change(&mut files, &mut inventory, random);
                assert_eq!(load_inventory(root.path()), inventory);
            }
        }
        assert_eq!(load_inventory(root.path()).revision, StoreRevision(300));
        assert_eq!(fs::metadata(root.path().join(FILE_NAMES[0])).unwrap().len(), MIN_FILE_BYTES as u64);
    }

    #[test]
    fn damage_to_either_file_loses_no_save() {
        let [root, other_root] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let random = &mut SmallRng::seed_from_u64(2);
        let foreign_inventory = Inventory { revision: StoreRevision(u64::MAX), ..Inventory::default() };
        InventoryFiles::new(other_root.path(), DiskId(Uuid::max())).save(&foreign_inventory, 1).unwrap();
        let foreign_bytes = fs::read(other_root.path().join(FILE_NAMES[0])).unwrap();
        for round in 0..100 {
            let path = root.path().join(FILE_NAMES[random.random_range(0..2)]);
            let old_bytes = fs::read(&path).unwrap_or_default();
            let (mut files, mut inventory) = open_files(root.path());
            (0..3).for_each(|_| save_random_change(&mut files, &mut inventory, random));
            let mut bytes = fs::read(&path).unwrap();
            let offset = random.random_range(0..=bytes.iter().rposition(|byte| *byte != 0).unwrap());
            bytes[offset] ^= 1 << random.random_range(0..8);
            match round % 5 {
                0 => fs::write(&path, bytes),
                1 => fs::write(&path, &bytes[..offset]),
                2 => fs::write(&path, old_bytes),
                3 => fs::write(&path, &foreign_bytes),
                _ => fs::remove_file(&path),
            }
            .unwrap();
            assert_eq!(load_inventory(root.path()), inventory, "round {round}");
        }
    }

    #[test]
    fn inventory_is_empty_if_both_files_are_corrupt() {
        let root = tempfile::tempdir().unwrap();
        let (mut files, mut inventory) = open_files(root.path());
        save_random_change(&mut files, &mut inventory, &mut SmallRng::seed_from_u64(3));
        FILE_NAMES.iter().for_each(|name| fs::write(root.path().join(name), [0xff; 100]).unwrap());
        assert_eq!(load_inventory(root.path()), Inventory::default());
    }

    #[test]
    fn fuzzed_log_gives_one_of_its_saves_or_is_rejected() {
        let (root, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(3));
        let (mut files, mut inventory) = open_files(root.path());
        let saves = [(); 3].map(|()| {
            save_random_change(&mut files, &mut inventory, random);
            inventory.clone()
        });
        let sample = fs::read(root.path().join(FILE_NAMES[0])).unwrap()[..3 * BLOCK_BYTES].to_vec();
        voldrain_fuzz::fuzz_parser(5000, vec![sample], voldrain_fuzz::mutate_bytes, |input| {
            assert!(saves.contains(&decode_log(input, DiskId(Uuid::nil()))?.0));
            Some(input.to_vec())
        });
    }
}
