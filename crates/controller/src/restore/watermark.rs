//! The file `store-watermark`: the newest revision of the store that this controller has seen.
//!
//! It lies outside the database, so a database that is put back is behind it. It also holds the inode and the
//! change time of another file, its *seal*. No tool can set a change time, so a copy is recognized too, without
//! reading a clock. Two seals alternate as the watermark advances, so that an old watermark matches neither if only the
//! files that differ are restored. A seal changes only once no crash can bring back a watermark that names it.

use std::fs::{self, DirBuilder, File, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use uuid::Uuid;
use voldrain_types::StoreRevision;

const FILE_NAME: &str = "store-watermark";
const SEAL_NAMES: [&str; 2] = ["store-seal-0", "store-seal-1"];
/// Release 0.2.0 recorded the watermark's own inode, and the Unix time in milliseconds at most this long before its write.
const VERSION_2_WRITE_TOLERANCE_MS: u64 = 100;
/// A time in milliseconds is below this, and one in nanoseconds above.
const VERSION_2_TIME_LIMIT: u64 = 1 << 44;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watermark {
    pub cluster: Uuid,
    pub revision: StoreRevision,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SavedWatermark {
    /// Also if it is unreadable or corrupt.
    Missing,
    Original(Watermark),
    /// The watermark's seal is missing, or another program has written the seal or changed its owner or mode.
    Copied(Watermark),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Seal {
    inode: u64,
    change_time_ns: u64,
}

impl From<Metadata> for Seal {
    fn from(metadata: Metadata) -> Self {
        let change_time_ns = metadata.ctime().max(0) as u64 * 1_000_000_000 + metadata.ctime_nsec() as u64;
        Self { inode: metadata.ino(), change_time_ns }
    }
}

impl Seal {
    /// Returns the index in `SEAL_NAMES` of its file.
    fn find_file(self, directory: &Path) -> Option<usize> {
        SEAL_NAMES
            .iter()
            .position(|name| fs::metadata(directory.join(name)).is_ok_and(|file| self == file.into()))
    }

    fn is_version_2_original(self, directory: &Path) -> bool {
        let time_ms = self.change_time_ns;
        time_ms < VERSION_2_TIME_LIMIT
            && fs::metadata(directory.join(FILE_NAME)).map(Self::from).is_ok_and(|file| {
                file.inode == self.inode
                    && file.change_time_ns / 1_000_000 <= time_ms + VERSION_2_WRITE_TOLERANCE_MS
            })
    }
}

fn read_line(directory: &Path) -> Option<(Watermark, Seal)> {
    decode_line(&fs::read_to_string(directory.join(FILE_NAME)).ok()?)
}

impl SavedWatermark {
    pub fn load(directory: &Path) -> Self {
        match read_line(directory) {
            Some((watermark, seal))
                if seal.find_file(directory).is_some() || seal.is_version_2_original(directory) =>
            {
                Self::Original(watermark)
            }
            Some((watermark, _)) => Self::Copied(watermark),
            None => Self::Missing,
        }
    }

    pub fn get_watermark(self) -> Option<Watermark> {
        match self {
            Self::Missing => None,
            Self::Original(watermark) | Self::Copied(watermark) => Some(watermark),
        }
    }
}

pub struct WatermarkFile {
    directory: PathBuf,
    file: File,
    seal_files: [File; 2],
    /// What the file holds, once it has a seal.
    contents: Mutex<Option<(Watermark, Seal)>>,
}

impl WatermarkFile {
    /// Leaves an existing file unchanged.
    pub fn open(directory: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let open_file =
            |name| File::options().write(true).create(true).truncate(false).open(directory.join(name));
        let (file, seal_files) =
            (open_file(FILE_NAME)?, [open_file(SEAL_NAMES[0])?, open_file(SEAL_NAMES[1])?]);
        File::open(directory)?.sync_all()?;
        let contents = read_line(directory).filter(|(_, seal)| seal.find_file(directory).is_some());
        Ok(Self { directory: directory.to_owned(), file, seal_files, contents: Mutex::new(contents) })
    }

    /// Waits for the disk only if the file has no seal yet.
    pub fn write(&self, watermark: Watermark) -> io::Result<()> {
        let mut contents = self.contents.lock().expect("no holder of the lock panics");
        let seal = contents.map_or_else(|| self.create_seal(0), |(_, seal)| Ok(seal))?;
        self.write_line(*contents.insert((watermark, seal)))
    }

    /// Makes the file durable, with a new seal.
    pub fn sync(&self) -> io::Result<()> {
        let lock_contents = || self.contents.lock().expect("no holder of the lock panics");
        let Some((_, old_seal)) = *lock_contents() else { return Ok(()) };
        let old_index = old_seal.find_file(&self.directory).unwrap_or(0);
        let new_seal = self.create_seal(1 - old_index)?;
        if let Some(contents) = lock_contents().as_mut() {
            contents.1 = new_seal;
            self.write_line(*contents)?;
        }
        self.file.sync_data()?;
        self.touch_seal(old_index)
    }

    /// Overwrites part of one sector, which is atomic.
    fn write_line(&self, (watermark, seal): (Watermark, Seal)) -> io::Result<()> {
        let line = encode_line(watermark, seal);
        self.file.write_all_at(line.as_bytes(), 0)?;
        if self.file.metadata()?.len() > line.len() as u64 {
            self.file.set_len(line.len() as u64)?;
        }
        Ok(())
    }

    fn touch_seal(&self, index: usize) -> io::Result<()> {
        self.seal_files[index].write_all_at(b"\n", 0)
    }

    fn create_seal(&self, index: usize) -> io::Result<Seal> {
        self.touch_seal(index)?;
        self.seal_files[index].sync_all()?;
        Ok(self.seal_files[index].metadata()?.into())
    }
}

fn encode_line(watermark: Watermark, Seal { inode, change_time_ns }: Seal) -> String {
    let text = format!("{} {:020} {inode:020} {change_time_ns:020}", watermark.cluster, watermark.revision.0);
    format!("{text} {:08x}\n", crc_fast::crc32_iscsi(text.as_bytes()))
}

fn decode_line(line: &str) -> Option<(Watermark, Seal)> {
    let mut fields = line.split(' ');
    let cluster = fields.next()?.parse().ok()?;
    let mut parse_number = || fields.next()?.parse::<u64>().ok();
    let watermark = Watermark { cluster, revision: StoreRevision(parse_number()?) };
    let seal = Seal { inode: parse_number()?, change_time_ns: parse_number()? };
    (encode_line(watermark, seal) == line).then_some((watermark, seal))
}

#[cfg(test)]
mod tests {
    use super::*;

    const WATERMARK: Watermark = Watermark { cluster: Uuid::max(), revision: StoreRevision(7) };

    fn create_watermark() -> (tempfile::TempDir, PathBuf) {
        let root = tempfile::tempdir().unwrap();
        WatermarkFile::open(root.path()).unwrap().write(WATERMARK).unwrap();
        assert_eq!(SavedWatermark::load(root.path()), SavedWatermark::Original(WATERMARK));
        let path = root.path().join(FILE_NAME);
        (root, path)
    }

    /// Lets the file system's coarse clock advance.
    fn wait_for_new_change_time() {
        std::thread::sleep(std::time::Duration::from_millis(2 * VERSION_2_WRITE_TOLERANCE_MS));
    }

    #[test]
    fn copy_is_recognized_in_another_directory_and_in_place() {
        let ((root, path), (other_root, other_path)) = (create_watermark(), create_watermark());
        fs::copy(&path, &other_path).unwrap();
        assert_eq!(SavedWatermark::load(other_root.path()), SavedWatermark::Copied(WATERMARK));
        wait_for_new_change_time();
        for name in [FILE_NAME, SEAL_NAMES[0]] {
            fs::copy(other_root.path().join(name), root.path().join(name)).unwrap();
        }
        assert_eq!(SavedWatermark::load(root.path()), SavedWatermark::Copied(WATERMARK));
    }

    #[test]
    fn restore_of_only_the_files_that_differ_is_recognized() {
        for sync_count in 1..4 {
            let (root, path) = create_watermark();
            let (backup, file) = (fs::read(&path).unwrap(), WatermarkFile::open(root.path()).unwrap());
            wait_for_new_change_time();
            (0..sync_count).for_each(|_| file.sync().unwrap());
            assert_eq!(SavedWatermark::load(root.path()), SavedWatermark::Original(WATERMARK));
            fs::write(&path, backup).unwrap();
            _ = File::create_new(root.path().join(SEAL_NAMES[0]));
            assert_eq!(SavedWatermark::load(root.path()), SavedWatermark::Copied(WATERMARK));
        }
    }

    #[test]
    fn power_loss_that_keeps_the_change_time_of_a_write_and_loses_its_data_is_no_copy() {
        let (root, path) = create_watermark();
        let (durable, file) = (fs::read(&path).unwrap(), WatermarkFile::open(root.path()).unwrap());
        wait_for_new_change_time();
        file.write(Watermark { revision: StoreRevision(8), ..WATERMARK }).unwrap();
        fs::write(&path, durable).unwrap();
        assert_eq!(SavedWatermark::load(root.path()), SavedWatermark::Original(WATERMARK));
    }

    #[test]
    fn file_of_release_0_2_0_is_a_copy_only_if_it_changed_after_the_time_that_it_records() {
        let (root, path) = create_watermark();
        let Seal { inode, change_time_ns } = fs::metadata(&path).unwrap().into();
        let now_ms = change_time_ns / 1_000_000;
        for (time, expected) in [
            (now_ms + 3_600_000, SavedWatermark::Original(WATERMARK)),
            (now_ms - 1000, SavedWatermark::Copied(WATERMARK)),
            (change_time_ns, SavedWatermark::Copied(WATERMARK)),
        ] {
            fs::write(&path, encode_line(WATERMARK, Seal { inode, change_time_ns: time })).unwrap();
            assert_eq!(SavedWatermark::load(root.path()), expected);
        }
    }

    #[test]
    fn file_with_any_flipped_bit_counts_as_missing() {
        let (root, path) = create_watermark();
        let intact = fs::read(&path).unwrap();
        for bit in 0..intact.len() * 8 {
            let mut bytes = intact.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, bytes).unwrap();
            assert_eq!(SavedWatermark::load(root.path()), SavedWatermark::Missing, "bit {bit}");
        }
    }

    #[test]
    fn fuzzed_line_is_unchanged_or_rejected() {
        let seal = Seal { inode: 1, change_time_ns: 0 };
        let line = encode_line(WATERMARK, seal);
        voldrain_fuzz::fuzz_parser(10_000, vec![line.into()], voldrain_fuzz::mutate_text, |input| {
            assert_eq!(decode_line(str::from_utf8(input).ok()?)?, (WATERMARK, seal));
            Some(input.to_vec())
        });
    }
}
