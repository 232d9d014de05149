//! The store on a real directory, through each backend.

use voldrain_disk_io::{Backend, DiskQueue, RealDirectory};
use voldrain_engine::{Disk, Store, StoreConfig};
use voldrain_storage::*;
use voldrain_types::VolumeId;

use crate::support::*;

#[test]
fn writes_survive_reopening_with_and_without_a_clean_stop() {
    for (backend, is_clean_stop) in [(Backend::Auto, false), (Backend::Threads, true)] {
        let root = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let directory = RealDirectory::open(root.path()).unwrap();
        let mut queue = DiskQueue::new(&directory, backend).unwrap();
        let mut store =
            Store::open_or_create(directory.clone(), Disk::new_unpaced(), StoreConfig::new_small()).unwrap();
        store.create_replica(REPLICA, VolumeId(1));
        let list_writes = || (1..=200).map(|pattern| (pattern * 1000, 1 + pattern % 5, pattern));
        let indexes = list_writes().map(|(block, block_count, pattern)| {
            commit_operation(&mut store, REPLICA, build_write(block, block_count, pattern))
        });
        let last_index = indexes.max().unwrap();
        if is_clean_stop {
            store.begin_shutdown();
        }
        store.run_until_idle(&mut queue);
        assert!(is_durable(&take_events(&mut store), REPLICA, last_index));
        assert!(store.get_statistics().checkpoint_count > 1);
        drop(store);
        let mut store = Store::open(directory, Disk::new_unpaced(), StoreConfig::new_small()).unwrap();
        for (block, block_count, pattern) in list_writes() {
            assert_eq!(
                read_blocks(&mut store, REPLICA, block..block + block_count),
                Ok(build_data(pattern, block_count))
            );
        }
    }
}
