//! Finds a node's files and damages one, without knowing their names or formats.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::prelude::*;
use rustix::fs::{CWD, RenameFlags, renameat_with};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    FlipBit,
    Truncate,
    Delete,
    Swap,
    RollBack,
}

impl Damage {
    pub const ALL: [Self; 5] = [Self::FlipBit, Self::Truncate, Self::Delete, Self::Swap, Self::RollBack];
}

/// Returns the regular files below `directory`, sorted.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        match entry.file_type().unwrap() {
            file_type if file_type.is_dir() => files.extend(list_files(&entry.path())),
            file_type if file_type.is_file() => files.push(entry.path()),
            _ => {}
        }
    }
    files.sort();
    files
}

pub fn copy_files(source: &Path, destination: &Path) {
    for path in list_files(source) {
        let copy_path = destination.join(path.strip_prefix(source).unwrap());
        fs::create_dir_all(copy_path.parent().unwrap()).unwrap();
        fs::copy(path, copy_path).unwrap();
    }
}

/// Returns the file name without its digits, which the files of one kind share.
pub fn get_kind(path: &Path) -> String {
    path.file_name().unwrap().to_string_lossy().replace(|character: char| character.is_ascii_digit(), "")
}

/// Chooses a kind first, so that a kind with one small file is not lost among many of another kind.
fn choose_file(files: &[PathBuf], random: &mut StdRng) -> PathBuf {
    const MAX_KIND_WEIGHT: usize = 4;
    let mut kinds: Vec<String> = files.iter().map(|path| get_kind(path)).collect();
    kinds.sort();
    let groups = Vec::from_iter(kinds.chunk_by(String::eq));
    let group = groups.choose_weighted(random, |group| group.len().min(MAX_KIND_WEIGHT));
    let kind = &group.expect("a file can take the damage")[0];
    files.iter().filter(|path| get_kind(path) == *kind).choose(random).unwrap().clone()
}

/// Prefers headers and used bytes to the zeros that make up most of a log or a sparse file.
fn choose_offset(contents: &[u8], random: &mut StdRng) -> usize {
    let used_offsets = (0..contents.len()).filter(|offset| contents[*offset] != 0);
    let offset = match random.random_range(0..5) {
        0 => Some(random.random_range(0..contents.len().min(64))),
        1 => used_offsets.take(1024).choose(random),
        2 => None,
        _ => used_offsets.choose(random),
    };
    offset.unwrap_or_else(|| random.random_range(0..contents.len()))
}

/// One damage to one file, or to two for `Damage::Swap`.
pub struct Plan {
    pub damage: Damage,
    pub paths: Vec<PathBuf>,
    offset: usize,
    bit: u8,
    old_path: PathBuf,
}

impl Plan {
    /// `old_directory` is an earlier copy of `directory`.
    pub fn choose(damage: Damage, directory: &Path, old_directory: &Path, random: &mut StdRng) -> Self {
        let get_old_path = |path: &Path| old_directory.join(path.strip_prefix(directory).unwrap());
        let mut files = list_files(directory);
        files.retain(|path| match damage {
            Damage::FlipBit | Damage::Truncate => fs::metadata(path).unwrap().len() > 0,
            Damage::Delete | Damage::Swap => true,
            Damage::RollBack => fs::read(get_old_path(path)).is_ok_and(|old| old != fs::read(path).unwrap()),
        });
        let path = choose_file(&files, random);
        let mut plan =
            Self { damage, paths: vec![path.clone()], offset: 0, bit: 0, old_path: get_old_path(&path) };
        match damage {
            Damage::FlipBit | Damage::Truncate => {
                plan.offset = choose_offset(&fs::read(&path).unwrap(), random);
                plan.bit = random.random_range(0..8);
            }
            Damage::Swap => {
                files.retain(|other| *other != path);
                let sibling = files.iter().filter(|other| get_kind(other) == get_kind(&path)).choose(random);
                let sibling = sibling.filter(|_| random.random_bool(0.7)).cloned();
                plan.paths.push(sibling.unwrap_or_else(|| choose_file(&files, random)));
            }
            Damage::Delete | Damage::RollBack => {}
        }
        plan
    }

    pub fn apply(&self) {
        let (path, offset) = (&self.paths[0], self.offset as u64);
        let file = File::options().read(true).write(true).open(path).unwrap();
        match self.damage {
            Damage::FlipBit => {
                let mut byte = [0];
                file.read_exact_at(&mut byte, offset).unwrap();
                file.write_all_at(&[byte[0] ^ (1 << self.bit)], offset).unwrap();
            }
            Damage::Truncate => file.set_len(offset).unwrap(),
            Damage::Delete => fs::remove_file(path).unwrap(),
            Damage::Swap => renameat_with(CWD, path, CWD, &self.paths[1], RenameFlags::EXCHANGE).unwrap(),
            Damage::RollBack => fs::rename(&self.old_path, path).unwrap(),
        }
    }
}

impl std::fmt::Display for Plan {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:?} of {:?} at byte {}", self.damage, self.paths, self.offset)
    }
}
