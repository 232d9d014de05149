//! The file `store-watermark`: the newest revision of the store that this controller has seen.
//!
//! It lies outside the database, so a database that is put back is behind it. It also holds its own inode
//! and the time of its last write. No tool can set a file's change time, so a copy of it is recognized too.

use std::fs::{self, DirBuilder, File, Metadata};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use uuid::Uuid;
use voldrain_types::StoreRevision;

const FILE_NAME: &str = "store-watermark";
/// How long after reading the clock a write may change the file.
const WRITE_TOLERANCE: Duration = Duration::from_millis(100);
const MAX_WRITE_ATTEMPTS: usize = 3;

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
    /// Another program has written the file, or changed its owner or mode.
    Copied(Watermark),
}

impl SavedWatermark {
    pub fn load(directory: &Path) -> Self {
        let read_file = || -> io::Result<_> {
            let (mut file, mut text) = (File::open(directory.join(FILE_NAME))?, String::new());
            file.read_to_string(&mut text)?;
            Ok((text, file.metadata()?))
        };
        let Ok((text, metadata)) = read_file() else { return Self::Missing };
        match decode_line(&text) {
            Some((watermark, inode, time))
                if inode == metadata.ino() && !is_changed_after(&metadata, time) =>
            {
                Self::Original(watermark)
            }
            Some((watermark, ..)) => Self::Copied(watermark),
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
    path: PathBuf,
    file: File,
}

impl WatermarkFile {
    /// Leaves an existing file unchanged.
    pub fn open(directory: &Path) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let path = directory.join(FILE_NAME);
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        File::open(directory)?.sync_all()?;
        Ok(Self { path, file })
    }

    /// Overwrites part of one sector, which is atomic.
    pub fn write(&self, watermark: Watermark) -> io::Result<()> {
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let (metadata, time) =
                (self.file.metadata()?, SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
            let line = encode_line(watermark, metadata.ino(), time);
            self.file.write_all_at(line.as_bytes(), 0)?;
            if metadata.len() > line.len() as u64 {
                self.file.set_len(line.len() as u64)?;
            }
            if !is_changed_after(&fs::metadata(&self.path)?, time) {
                break;
            }
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

fn is_changed_after(metadata: &Metadata, unix_time: Duration) -> bool {
    Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32) > unix_time + WRITE_TOLERANCE
}

fn encode_line(watermark: Watermark, inode: u64, unix_time: Duration) -> String {
    let text = format!(
        "{} {:020} {inode:020} {:020}",
        watermark.cluster,
        watermark.revision.0,
        unix_time.as_millis()
    );
    format!("{text} {:08x}\n", crc_fast::crc32_iscsi(text.as_bytes()))
}

fn decode_line(line: &str) -> Option<(Watermark, u64, Duration)> {
    let mut fields = line.split(' ');
    let cluster = fields.next()?.parse().ok()?;
    let mut parse_number = || fields.next()?.parse::<u64>().ok();
    let watermark = Watermark { cluster, revision: StoreRevision(parse_number()?) };
    let (inode, time) = (parse_number()?, Duration::from_millis(parse_number()?));
    (encode_line(watermark, inode, time) == line).then_some((watermark, inode, time))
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

    #[test]
    fn copy_is_recognized_as_a_new_file_and_in_place() {
        let ((root, path), (other_root, other_path)) = (create_watermark(), create_watermark());
        fs::copy(&path, &other_path).unwrap();
        assert_eq!(SavedWatermark::load(other_root.path()), SavedWatermark::Copied(WATERMARK));
        let (bytes, modified_time) =
            (fs::read(&path).unwrap(), fs::metadata(&path).unwrap().modified().unwrap());
        std::thread::sleep(WRITE_TOLERANCE * 2);
        fs::write(&path, bytes).unwrap();
        File::open(&path).unwrap().set_modified(modified_time).unwrap();
        assert_eq!(SavedWatermark::load(root.path()), SavedWatermark::Copied(WATERMARK));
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
        let line = encode_line(WATERMARK, 1, Duration::ZERO);
        voldrain_fuzz::fuzz_parser(10_000, vec![line.into()], voldrain_fuzz::mutate_text, |input| {
            assert_eq!(decode_line(str::from_utf8(input).ok()?)?, (WATERMARK, 1, Duration::ZERO));
            Some(input.to_vec())
        });
    }
}
