//! The memory and the threads that the machine and the process's cgroups allow, and the defaults that fit in them.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use procfs::process::Process;

/// The buffers, the block cache, the logs and the map caches each get this fraction of the memory by default.
/// The remaining half is for sockets, replicas' state and the allocator.
const MEMORY_SHARE_DIVISOR: u64 = 8;
const MIN_SHARD_MEMORY_BYTES: u64 = 512 << 20;
/// The control thread, the reloader of the credentials, and those for blocking calls.
const CONTROL_THREAD_COUNT: u64 = 5;
/// A store has two pools of disk I/O threads, and the workers of its io_uring.
const POOLS_PER_STORE: u64 = 3;
/// The thread that submits to its io_uring.
const FIXED_THREADS_PER_STORE: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ResourceLimits {
    pub memory_bytes: u64,
    /// The least `pids.max`, or `u64::MAX`.
    pub thread_count: u64,
}

/// Returns the directory of this process's cgroup for `controller`, and the mount point of its hierarchy.
fn find_cgroup(controller: &str) -> Option<(PathBuf, PathBuf)> {
    let process = Process::myself().ok()?;
    let cgroups = process.cgroups().ok()?.0;
    let version_1 = cgroups.iter().find(|cgroup| cgroup.controllers.iter().any(|name| name == controller));
    let cgroup = version_1.or(cgroups.iter().find(|cgroup| cgroup.hierarchy == 0))?;
    process.mountinfo().ok()?.into_iter().find_map(|mount| {
        let is_match = match version_1 {
            Some(_) => mount.fs_type == "cgroup" && mount.super_options.contains_key(controller),
            None => mount.fs_type == "cgroup2",
        };
        let path = Path::new(&cgroup.pathname).strip_prefix(&mount.root).ok().filter(|_| is_match)?;
        Some((mount.mount_point.join(path), mount.mount_point))
    })
}

/// Returns the least number in the files `names` of `directory` and of its ancestors up to `mount_point`.
fn read_limit(directory: &Path, mount_point: &Path, names: &[&str]) -> Option<u64> {
    let directories = directory.ancestors().take_while(|path| path.starts_with(mount_point));
    let paths = directories.flat_map(|directory| names.iter().map(|name| directory.join(name)));
    paths.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok()).min()
}

impl ResourceLimits {
    /// Returns the limits as they were at the first call.
    pub fn get_current() -> Self {
        static LIMITS: LazyLock<ResourceLimits> = LazyLock::new(|| {
            let read_cgroup = |controller, names| {
                let cgroup = find_cgroup(controller);
                cgroup.and_then(|(directory, root)| read_limit(&directory, &root, names)).unwrap_or(u64::MAX)
            };
            let machine = rustix::system::sysinfo();
            let machine_bytes = machine.totalram as u64 * u64::from(machine.mem_unit);
            let cgroup_bytes = read_cgroup("memory", &["memory.max", "memory.high", "memory.limit_in_bytes"]);
            ResourceLimits {
                memory_bytes: machine_bytes.min(cgroup_bytes),
                thread_count: read_cgroup("pids", &["pids.max"]),
            }
        });
        *LIMITS
    }

    /// Returns the default size of one of `count` parts of a share of the memory, between the two bounds.
    pub fn get_memory_share(&self, count: usize, min_bytes: u64, max_bytes: u64) -> u64 {
        let share_bytes = self.memory_bytes / MEMORY_SHARE_DIVISOR / count.max(1) as u64;
        (share_bytes >> 20 << 20).clamp(min_bytes, max_bytes)
    }

    /// Returns how many shards fit, which is at least 1.
    pub fn get_max_shard_count(&self) -> usize {
        let by_threads = self.thread_count.saturating_sub(CONTROL_THREAD_COUNT)
            / (1 + FIXED_THREADS_PER_STORE + 2 * POOLS_PER_STORE);
        by_threads.min(self.memory_bytes / MIN_SHARD_MEMORY_BYTES).max(1) as usize
    }

    /// Returns how many threads each pool of `shard_count` shards on `disk_count` disks may have, or fails if that is none.
    pub fn get_pool_size(&self, shard_count: u16, disk_count: usize) -> anyhow::Result<usize> {
        let (limit, shard_count) = (self.thread_count, u64::from(shard_count));
        let store_count = shard_count * disk_count as u64;
        let pool_count = store_count * POOLS_PER_STORE;
        let min_count =
            CONTROL_THREAD_COUNT + shard_count + store_count * FIXED_THREADS_PER_STORE + pool_count;
        anyhow::ensure!(
            limit >= min_count,
            "the cgroup's pids.max is {limit}, and {shard_count} shards need {min_count} threads: raise it"
        );
        Ok((1 + (limit - min_count) / pool_count) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn least_limit_of_the_cgroup_and_its_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        let (mount_point, directory) = (root.path().join("mount"), root.path().join("mount/pod/container"));
        std::fs::create_dir_all(&directory).unwrap();
        assert_eq!(read_limit(&directory, &mount_point, &["memory.max"]), None);
        for (path, text) in
            [("", "1"), ("mount", "900\n"), ("mount/pod", "512\n"), ("mount/pod/container", "max\n")]
        {
            std::fs::write(root.path().join(path).join("memory.max"), text).unwrap();
        }
        assert_eq!(read_limit(&directory, &mount_point, &["memory.high", "memory.max"]), Some(512));
    }

    #[test]
    fn defaults_shrink_only_under_a_limit() {
        let small = ResourceLimits { memory_bytes: 512 * MIB, thread_count: 16 };
        assert_eq!((small.get_max_shard_count(), small.get_memory_share(1, MIB, 1024 * MIB)), (1, 64 * MIB));
        assert_eq!(small.get_pool_size(1, 1).unwrap(), 3);
        assert!(small.get_pool_size(4, 1).unwrap_err().to_string().contains("4 shards need 25 threads"));
        let large = ResourceLimits { memory_bytes: 64 << 30, thread_count: u64::MAX };
        assert!(large.get_max_shard_count() >= 8 && large.get_pool_size(64, 1).unwrap() >= 64);
        assert_eq!(large.get_memory_share(8, MIB, 640 * MIB), 640 * MIB);
    }
}
