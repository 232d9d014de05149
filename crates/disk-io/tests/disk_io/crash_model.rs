//! The crash model produces every outcome that the crate's contract allows, and no other.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use smallvec::smallvec;
use voldrain_disk_io::*;

use crate::{PAGE_BYTES, create_page, push_operation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum PageState {
    Old,
    Torn,
    New,
}
use PageState::*;

fn create_durable_file(disk: &MemoryDisk) -> FileHandle {
    disk.open_root().replace_file("file", &[1; 2 * ALIGNMENT]).unwrap();
    disk.open_root().open_file("file", OpenMode::Existing).unwrap()
}

/// Returns the states in which a power loss after `change` can leave the two pages of a file.
fn collect_outcomes(change: impl Fn(&MemoryDisk, &FileHandle, u64)) -> BTreeSet<[PageState; 2]> {
    let run_seed = |seed| {
        let disk = MemoryDisk::new(seed);
        change(&disk, &create_durable_file(&disk), seed);
        disk.lose_power();
        let data = disk.open_root().read_file("file").unwrap();
        [0, 1].map(|index| {
            match data[index * ALIGNMENT..][..ALIGNMENT].iter().filter(|byte| **byte == 1).count() {
                ALIGNMENT => Old,
                0 => New,
                _ => Torn,
            }
        })
    };
    (0..500).map(run_seed).collect()
}

fn write_page(file: &FileHandle, index: u64) {
    file.write_at(&[create_page(2)], index * PAGE_BYTES).unwrap();
}

#[test]
fn unflushed_writes_are_dropped_torn_and_reordered() {
    assert_eq!(collect_outcomes(|_, file, _| (0..2).for_each(|index| write_page(file, index))).len(), 9);
}

#[test]
fn a_durable_write_covers_only_its_own_range() {
    let outcomes = collect_outcomes(|_, file, _| {
        file.write_at(&[create_page(2), create_page(1)], 0).unwrap();
        file.write_durably_at(&[create_page(2)], PAGE_BYTES).unwrap();
    });
    assert_eq!(outcomes, [[Old, New], [Torn, New], [New, New]].into());
}

#[test]
fn a_flush_covers_only_the_writes_before_its_submission() {
    let outcomes = collect_outcomes(|disk, file, seed| {
        let mut queue = MemoryQueue::new(disk, seed);
        write_page(file, 0);
        push_operation(&mut queue, 0, Operation::Flush { file: file.clone() });
        write_page(file, 1);
        queue.wait_for_completion().unwrap().result.unwrap();
    });
    assert_eq!(outcomes, [[New, Old], [New, Torn], [New, New]].into());
}

#[test]
fn a_durable_write_in_flight_can_tear() {
    let outcomes = collect_outcomes(|disk, file, seed| {
        let mut queue = MemoryQueue::new(disk, seed);
        let operation =
            Operation::WriteDurably { file: file.clone(), offset: 0, data: smallvec![create_page(2)] };
        push_operation(&mut queue, 0, operation);
        assert!(queue.run_step());
    });
    assert_eq!(outcomes, [[Old, Old], [Torn, Old], [New, Old]].into());
}

#[test]
fn an_omitted_flush_has_no_effect() {
    let outcomes = collect_outcomes(|disk, file, _| {
        disk.set_fault_rule(|access| (access.kind == AccessKind::Flush).then_some(Fault::OmitFlush));
        write_page(file, 0);
        file.flush().unwrap();
    });
    assert_eq!(outcomes, [[Old, Old], [Torn, Old], [New, Old]].into());
}

#[test]
fn a_second_flush_does_not_repair_a_failed_one() {
    let outcomes = collect_outcomes(|disk, file, _| {
        write_page(file, 0);
        disk.set_next_flush_failing(true);
        file.flush().unwrap_err();
        file.flush().unwrap();
        assert_eq!(file.read_bytes(0, ALIGNMENT).unwrap(), create_page(2));
    });
    assert_eq!(outcomes, [[Old, Old], [Torn, Old], [New, Old]].into());
}

#[test]
fn an_unflushed_hole_may_be_partial() {
    let outcomes = collect_outcomes(|_, file, _| file.punch_hole(0..2 * PAGE_BYTES).unwrap());
    assert_eq!(outcomes, [[Old, Old], [Old, New], [New, Old], [New, New]].into());
}

#[test]
fn a_directory_change_is_durable_only_after_a_sync_of_its_directory() {
    let run_seed = |seed| {
        let disk = MemoryDisk::new(seed);
        let directories = ["first", "second"].map(|name| disk.open_root().open_subdirectory(name).unwrap());
        let files =
            directories.each_ref().map(|directory| directory.open_file("file", OpenMode::CreateIfMissing));
        directories[0].sync().unwrap();
        disk.lose_power();
        assert_eq!(files[0].as_ref().unwrap().flush().unwrap_err().kind(), ErrorKind::StaleNetworkFileHandle);
        ["first", "second"]
            .map(|name| disk.open_root().open_subdirectory(name).unwrap().list_files().unwrap().len())
    };
    assert_eq!((0..50).map(run_seed).collect::<BTreeSet<_>>(), [[1, 0], [1, 1]].into());
}

#[test]
fn requests_complete_in_any_order_and_not_while_the_disk_hangs() {
    let run_seed = |seed| {
        let disk = MemoryDisk::new(seed);
        let (file, mut queue) = (create_durable_file(&disk), MemoryQueue::new(&disk, seed));
        (0..3).for_each(|tag| push_operation(&mut queue, tag, Operation::Flush { file: file.clone() }));
        disk.set_hung(true);
        assert!(queue.wait_for_completion().is_none());
        disk.set_hung(false);
        std::iter::from_fn(|| queue.wait_for_completion())
            .map(|completion| completion.tag)
            .collect::<Vec<_>>()
    };
    assert_eq!((0..1000).map(run_seed).collect::<BTreeSet<_>>().len(), 6);
}

#[test]
fn a_full_disk_takes_overwrites_and_frees_a_removed_file_when_it_is_closed() {
    let disk = MemoryDisk::new(1);
    let (directory, file) = (disk.open_root(), create_durable_file(&disk));
    disk.set_capacity(Some(3 * PAGE_BYTES));
    file.allocate(0..3 * PAGE_BYTES).unwrap();
    write_page(&file, 2);
    assert_eq!(file.write_at(&[create_page(2)], 3 * PAGE_BYTES).unwrap_err().kind(), ErrorKind::StorageFull);
    directory.remove_file("file").unwrap();
    assert_eq!(directory.get_space().unwrap().available_bytes, 0);
    drop(file);
    assert_eq!(directory.get_space().unwrap().available_bytes, 3 * PAGE_BYTES);
}
