//! Every backend, and the crash model, gives the same results.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::mpsc;

use rustix::event::epoll;
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use smallvec::smallvec;
use voldrain_disk_io::*;

use crate::{PAGE_BYTES, create_page, push_operation, run_operation};

fn create_disk_directory() -> tempfile::TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

fn read_pages(queue: &mut dyn IoQueue, file: &FileHandle, first_page: u64, page_count: usize) -> Vec<u8> {
    let buffer = Buffer::copy_from(&vec![0xff; page_count * ALIGNMENT]);
    let operation = Operation::Read { file: file.clone(), offset: first_page * PAGE_BYTES, buffer };
    let data = run_operation(queue, operation).unwrap().into_data();
    assert!(data.chunks(ALIGNMENT).all(|page| page.iter().all(|byte| *byte == page[0])));
    data.chunks(ALIGNMENT).map(|page| page[0]).collect()
}

fn check_operations(directory: DirectoryHandle, queue: &mut dyn IoQueue) {
    let open =
        |name: &str, mode| Operation::Open { directory: directory.clone(), name: name.to_owned(), mode };
    let error = run_operation(queue, open("first", OpenMode::Existing)).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::NotFound);
    assert!(error.to_string().contains("first"), "{error}");
    let file = run_operation(queue, open("first", OpenMode::CreateIfMissing)).unwrap().into_file();

    let operations = [
        Operation::Allocate { file: file.clone(), range: 0..5 * PAGE_BYTES },
        Operation::Write { file: file.clone(), offset: 0, data: (1..4).map(create_page).collect() },
        Operation::WriteDurably {
            file: file.clone(),
            offset: 4 * PAGE_BYTES,
            data: smallvec![create_page(5)],
        },
        Operation::PunchHole { file: file.clone(), range: PAGE_BYTES..2 * PAGE_BYTES },
        Operation::Flush { file: file.clone() },
    ];
    operations.into_iter().for_each(|operation| drop(run_operation(queue, operation).unwrap()));
    assert_eq!(read_pages(queue, &file, 0, 7), [1, 0, 3, 0, 5, 0, 0]);
    assert_eq!(file.get_allocated_bytes().unwrap(), 4 * PAGE_BYTES);
    run_operation(queue, Operation::SetLength { file: file.clone(), length: 100 }).unwrap();
    assert_eq!(directory.read_file("first").unwrap(), [1; 100][..]);

    // More requests than a ring or a thread pool holds, and more parts than one system call takes.
    let values: Vec<u8> = (0..1500).map(|index| (index % 251) as u8).collect();
    for (index, value) in (0..).zip(&values) {
        let data = smallvec![create_page(*value)];
        push_operation(
            queue,
            index,
            Operation::Write { file: file.clone(), offset: index * PAGE_BYTES, data },
        );
    }
    let completions = std::iter::from_fn(|| queue.wait_for_completion());
    let mut tags: Vec<u64> =
        completions.map(|completion| completion.result.map(|_| completion.tag).unwrap()).collect();
    tags.sort();
    assert_eq!(tags, (0..1500).collect::<Vec<_>>());
    let data = values.iter().copied().map(create_page).collect();
    run_operation(queue, Operation::WriteDurably { file: file.clone(), offset: 1500 * PAGE_BYTES, data })
        .unwrap();
    assert_eq!(read_pages(queue, &file, 0, 3000), values.repeat(2));

    directory.replace_file("second", b"replaced").unwrap();
    directory.replace_file("third", b"removed").unwrap();
    let operations = [
        Operation::Close { file },
        Operation::Rename { directory: directory.clone(), from: "first".into(), to: "second".into() },
        Operation::Remove { directory: directory.clone(), name: "third".into() },
        Operation::SyncDirectory { directory: directory.clone() },
    ];
    operations.into_iter().for_each(|operation| drop(run_operation(queue, operation).unwrap()));
    directory.open_subdirectory("nested").unwrap().replace_file("fourth", b"nested").unwrap();
    assert_eq!(directory.list_files().unwrap(), ["second"]);
    assert_eq!(directory.read_file("second").unwrap().len(), 3000 * ALIGNMENT);
    assert_eq!(queue.get_in_flight_count(), 0);

    let lock = directory.lock().unwrap();
    assert_eq!(directory.lock().unwrap_err().kind(), ErrorKind::WouldBlock);
    drop(lock);
    directory.lock().unwrap();
}

#[test]
fn the_crash_model_runs_every_operation() {
    let disk = MemoryDisk::new(1);
    check_operations(disk.open_root(), &mut MemoryQueue::new(&disk, 1));
}

#[test]
fn each_backend_runs_every_operation() {
    let variants = [
        (Backend::Auto, DurableWriteMethod::Dsync, true),
        (Backend::Auto, DurableWriteMethod::LinkedFlush, true),
        (Backend::Auto, DurableWriteMethod::Dsync, false),
        (Backend::Threads, DurableWriteMethod::Dsync, true),
    ];
    for (backend, method, is_direct) in variants {
        let path = create_disk_directory();
        let directory = RealDirectory::open_with(&path, is_direct).unwrap();
        check_operations(directory.clone(), &mut DiskQueue::new_with(&directory, backend, method).unwrap());
    }
}

#[test]
fn transfers_on_tmpfs_run_inline() {
    let path = tempfile::tempdir_in("/dev/shm").unwrap();
    let directory = RealDirectory::open(&path).unwrap();
    let mut queue = DiskQueue::new(&directory, Backend::Auto).unwrap();
    assert_eq!(queue.get_backend_name(), "inline");
    check_operations(directory, &mut queue);
}

#[test]
fn threads_take_over_when_seccomp_denies_any_io_uring_call() {
    for call in [libc::SYS_io_uring_setup, libc::SYS_io_uring_register, libc::SYS_io_uring_enter] {
        // The filter applies to one thread and to those that it starts.
        let thread = std::thread::spawn(move || {
            let (rules, denial) =
                (BTreeMap::from([(call, Vec::new())]), SeccompAction::Errno(libc::EPERM as u32));
            let architecture = std::env::consts::ARCH.try_into().unwrap();
            let filter = SeccompFilter::new(rules, SeccompAction::Allow, denial, architecture).unwrap();
            seccompiler::apply_filter(&BpfProgram::try_from(filter).unwrap()).unwrap();

            let path = create_disk_directory();
            let directory = RealDirectory::open(&path).unwrap();
            let error = DiskQueue::new(&directory, Backend::IoUring).err().unwrap();
            assert!(error.to_string().starts_with("cannot use io_uring"), "{error}");
            let mut queue = DiskQueue::new(&directory, Backend::Auto).unwrap();
            assert!(directory.is_tmpfs() || queue.get_ring_error().is_some());
            check_operations(directory, &mut queue);
        });
        thread.join().unwrap();
    }
}

#[test]
fn an_edge_triggered_event_loop_is_woken_for_every_completion() {
    let mut submitter = LocalSubmitter::default();
    for (backend, is_local) in [(Backend::Auto, false), (Backend::Auto, true), (Backend::Threads, false)] {
        let path = create_disk_directory();
        let directory = RealDirectory::open(&path).unwrap();
        let file = directory.open_file("file", OpenMode::CreateIfMissing).unwrap();
        let mut queue = DiskQueue::new(&directory, backend).unwrap();
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
        for descriptor in queue.get_wake_descriptors() {
            let flags = epoll::EventFlags::IN | epoll::EventFlags::ET;
            epoll::add(&poller, descriptor, epoll::EventData::new_u64(0), flags).unwrap();
        }
        for round in 0..100 {
            let (offset, data) = (round * PAGE_BYTES, smallvec![create_page(1)]);
            push_operation(&mut queue, 0, Operation::Write { file: file.clone(), offset, data });
            // The read is short, so the ring passes it to a thread.
            let buffer = Buffer::new_zeroed(ALIGNMENT);
            push_operation(&mut queue, 1, Operation::Read { file: file.clone(), offset: 1 << 30, buffer });
            if is_local {
                queue.submit_with(&mut submitter);
                submitter.submit_batches();
            } else {
                queue.submit();
            }
            while queue.get_in_flight_count() > 0 {
                if !queue.has_ready_completion() {
                    let mut events = [std::mem::MaybeUninit::uninit(); 2];
                    let timeout = rustix::time::Timespec { tv_sec: 60, tv_nsec: 0 };
                    let wait =
                        || epoll::wait(&poller, &mut events, Some(&timeout)).map(|(ready, _)| ready.len());
                    assert!(rustix::io::retry_on_intr(wait).unwrap() > 0, "{backend:?} sent no wake-up");
                }
                while let Some(completion) = queue.poll_completion() {
                    completion.result.unwrap();
                }
            }
        }
        let expected = IoCounts {
            read_count: 100,
            read_bytes: 100 * PAGE_BYTES,
            write_count: 100,
            written_bytes: 100 * PAGE_BYTES,
            flush_count: 0,
        };
        assert_eq!(queue.get_counts(), expected);
    }
}

#[test]
fn a_failed_durable_write_names_its_file() {
    for method in [DurableWriteMethod::Dsync, DurableWriteMethod::LinkedFlush] {
        let path = create_disk_directory();
        let directory = RealDirectory::open(&path).unwrap();
        let file = directory.open_file("container", OpenMode::CreateIfMissing).unwrap();
        let mut queue = DiskQueue::new_with(&directory, Backend::Auto, method).unwrap();
        // No file system has such an offset.
        let operation = Operation::WriteDurably { file, offset: 1 << 63, data: smallvec![create_page(1)] };
        let message = run_operation(&mut queue, operation).unwrap_err().to_string();
        assert!(message.starts_with("cannot write") && message.contains("container"), "{message}");
    }
}

#[test]
fn the_lock_waits_for_the_files_of_its_previous_holder() {
    let path = create_disk_directory();
    let directory = RealDirectory::open(&path).unwrap();
    let lock = directory.lock().unwrap();
    let file = directory.open_file("file", OpenMode::CreateIfMissing).unwrap();
    drop(lock);
    let (sender, receiver) = mpsc::channel();
    let successor = std::thread::spawn(move || {
        sender.send(()).unwrap();
        let _lock = directory.lock().unwrap();
        directory.read_file("file").unwrap()
    });
    receiver.recv().unwrap();
    (1..=50).for_each(|value| file.write_durably_at(&[create_page(value)], 0).unwrap());
    drop(file);
    assert_eq!(successor.join().unwrap(), create_page(50));
}
