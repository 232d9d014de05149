//! The `disks` setting. Checking it touches no disk, because one may hang.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use voldrain_types::{MAX_ADDITIONAL_DISK_COUNT, MAX_DISK_PATH_BYTES, is_valid_disk_path};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct DiskPaths {
    /// Whether the data directory takes new replicas.
    pub has_data_directory: bool,
    pub additional: Vec<PathBuf>,
}

impl DiskPaths {
    pub fn new(setting: Option<Vec<PathBuf>>, data_directory: &Path) -> Result<Self> {
        let Some(paths) = setting else {
            return Ok(Self { has_data_directory: true, additional: Vec::new() });
        };
        ensure!(!paths.is_empty(), "disks is empty: list at least one directory, or omit the setting");
        ensure!(paths.iter().all(|path| !path.as_os_str().is_empty()), "disks has an empty path");
        let normalize_path = |path: &Path| Ok(PathBuf::from_iter(std::path::absolute(path)?.components()));
        let data_directory = normalize_path(data_directory)?;
        let mut additional = paths.iter().map(|path| normalize_path(path)).collect::<Result<Vec<_>>>()?;
        let has_data_directory = additional.contains(&data_directory);
        additional.retain(|path| *path != data_directory);
        let count = additional.len();
        ensure!(
            count <= MAX_ADDITIONAL_DISK_COUNT,
            "disks has {count} paths, above the limit of {MAX_ADDITIONAL_DISK_COUNT}"
        );
        for (index, path) in additional.iter().enumerate() {
            ensure!(
                path.to_str().is_some_and(is_valid_disk_path),
                "disks has the path {path:?}, expected at most {MAX_DISK_PATH_BYTES} bytes of UTF-8 without quotes, \
                 backslashes and control characters"
            );
            for other in additional[..index].iter().chain([&data_directory]) {
                ensure!(
                    !path.starts_with(other) && !other.starts_with(path),
                    "disks has the path {path:?}, which overlaps {other:?}"
                );
            }
        }
        Ok(Self { has_data_directory, additional })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_paths(paths: &[&str]) -> Result<DiskPaths, String> {
        let paths = paths.iter().map(PathBuf::from).collect();
        DiskPaths::new(Some(paths), Path::new("/data")).map_err(|error| error.to_string())
    }

    #[test]
    fn data_directory_takes_replicas_only_if_it_is_listed() {
        let additional = vec![PathBuf::from("/a")];
        assert_eq!(
            parse_paths(&["/a/"]),
            Ok(DiskPaths { has_data_directory: false, additional: additional.clone() })
        );
        assert_eq!(parse_paths(&["/data/", "/a"]), Ok(DiskPaths { has_data_directory: true, additional }));
    }

    #[test]
    fn invalid_list_is_refused_with_its_cause() {
        let cases: [(&[&str], &str); 6] = [
            (&[], "is empty"),
            (&[""], "empty path"),
            (&["/a", "/a/."], "overlaps"),
            (&["/a/b", "/a"], "overlaps"),
            (&["/data/a"], "overlaps"),
            (&["/a\nb"], "control characters"),
        ];
        for (paths, expected) in cases {
            assert!(parse_paths(paths).unwrap_err().contains(expected), "{paths:?}");
        }
    }
}
