//! Damaged files never yield wrong data, and cost as little as possible.

use voldrain_storage::*;

use crate::support::*;

#[test]
fn tail_whose_data_is_lost_is_cut_and_marked() {
    for block_count in [1, 8] {
        let (disk, mut store) = create_store(1);
        append_operation(&mut store, REPLICA, build_write(0, block_count, 8));
        stop_store(store);
        for name in disk.open_root().list_files().unwrap().iter().filter(|name| name.starts_with("container"))
        {
            disk.open_root().remove_file(name).unwrap();
        }
        let store = open_store(&disk);
        let state = store.get_state(REPLICA).unwrap();
        assert!(store.is_damaged(REPLICA) && state.has_lost_records && state.tail.is_empty());
    }
}
