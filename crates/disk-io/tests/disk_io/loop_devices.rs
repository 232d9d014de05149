//! What Linux does with a device that hangs or runs out of space. They need root and loop devices.

use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use smallvec::smallvec;
use voldrain_disk_io::*;

use crate::{PAGE_BYTES, create_page, push_operation, run_operation};

const MIB: u64 = 1 << 20;

/// A temporary directory, whose mounts `backing` and `disk` end with it.
struct Mounts(tempfile::TempDir);

impl Mounts {
    fn new(script: &str) -> Self {
        let mounts = Self(tempfile::tempdir().unwrap());
        mounts.run_script(&format!("mkdir backing disk; {script}"));
        mounts
    }

    fn create_command(&self, script: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-ec", script]).current_dir(&self.0);
        command
    }

    fn run_script(&self, script: &str) {
        let output = self.create_command(script).output().unwrap();
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    }

    fn get_disk_path(&self) -> impl AsRef<Path> {
        self.0.path().join("disk")
    }
}

impl Drop for Mounts {
    fn drop(&mut self) {
        _ = self.create_command("set +e; fsfreeze -u backing; umount -l disk; umount -l backing").output();
    }
}

#[test]
#[ignore = "needs root"]
fn privileged_submission_returns_while_the_queue_of_a_hung_device_is_full() {
    const REQUEST_COUNT: u64 = 1000;
    let mounts = Mounts::new(
        "truncate -s 128M image; mkfs.ext4 -q image; mount -o loop image backing
         truncate -s 64M backing/image; mkfs.ext4 -q -b 4096 backing/image; mount -o loop backing/image disk",
    );
    let directory = RealDirectory::open(mounts.get_disk_path()).unwrap();
    let file = directory.open_file("file", OpenMode::CreateIfMissing).unwrap();
    // Recent kernels do not wait for a read within one extent. The holes also keep requests from merging.
    (0..=REQUEST_COUNT).for_each(|index| file.write_at(&[create_page(1)], 2 * index * PAGE_BYTES).unwrap());
    // As for four shards. One ring alone may not exceed the requests that the device's scheduler holds.
    let mut queues = [(); 4].map(|()| DiskQueue::new(&directory, Backend::IoUring).unwrap());
    // The loop device hangs at its next write, and runs no read after it.
    mounts.run_script("sync -f disk; fsfreeze -f backing");
    let (sender, submissions) = mpsc::channel();
    let event_loop = std::thread::spawn(move || {
        push_operation(
            &mut queues[0],
            0,
            Operation::Write { file: file.clone(), offset: 0, data: smallvec![create_page(2)] },
        );
        for tag in 0..REQUEST_COUNT {
            let queue = &mut queues[tag as usize % 4];
            let (offset, buffer) = ((2 * tag + 1) * PAGE_BYTES, Buffer::new_zeroed(2 * ALIGNMENT));
            push_operation(queue, tag, Operation::Read { file: file.clone(), offset, buffer });
            queue.submit();
            while queue.poll_completion().is_some() {}
            std::thread::sleep(Duration::from_millis(1));
        }
        sender.send(queues.iter().map(DiskQueue::get_in_flight_count).sum::<usize>()).unwrap();
        let mut completions =
            queues.iter_mut().flat_map(|queue| std::iter::from_fn(|| queue.wait_for_completion()));
        completions.all(|completion| completion.result.is_ok())
    });
    let in_flight_count = submissions.recv_timeout(Duration::from_secs(60));
    mounts.run_script("fsfreeze -u backing");
    assert!(event_loop.join().unwrap());
    assert!(in_flight_count.expect("the submission blocked") > 512, "the device did not hang");
}

#[test]
#[ignore = "needs root"]
fn privileged_durable_write_leaves_a_writeback_error_to_the_next_flush() {
    for backend in [Backend::Auto, Backend::Threads] {
        let mounts = Mounts::new(
            "mount -t tmpfs -o size=32m backing backing; truncate -s 64M backing/image
             mkfs.ext4 -q -b 4096 -O ^has_journal backing/image; mount -o loop backing/image disk",
        );
        let directory = RealDirectory::open_with(mounts.get_disk_path(), false).unwrap();
        let file = directory.open_file("file", OpenMode::CreateIfMissing).unwrap();
        file.write_durably_at(&[create_page(1)], 0).unwrap();
        file.allocate(0..2 * MIB).unwrap();
        file.flush().unwrap();
        // The thin device has no space for this page when the kernel writes it back.
        mounts.run_script("sync -f disk; cat /dev/zero > backing/filler || true");
        file.write_at(&[create_page(2)], MIB).unwrap();
        mounts.run_script("! sync disk/file; rm backing/filler");

        let queue = &mut DiskQueue::new(&directory, backend).unwrap();
        let data = smallvec![create_page(3)];
        _ = run_operation(queue, Operation::WriteDurably { file: file.clone(), offset: 0, data });
        run_operation(queue, Operation::Flush { file }).expect_err("the flush hid the lost page");
    }
}
