//! Alternative write paths and sizes, selected by `VOLDRAIN_X_*` variables for measurements only.
//! Variants 1 to 3 overwrite blocks before their entries commit, and do not recover from a crash.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::AsRawFd;
use std::sync::LazyLock;

use crate::file_system::get_aligned_slice;

/// Large host writes go to their blocks, and then the log gets their checksums.
pub const BYPASS_IN_PLACE: u64 = 1;
/// The same, but the old blocks are freed and new ones allocated, as copy-on-write must.
pub const BYPASS_REALLOCATING: u64 = 2;
/// The log gets checksums, and then every host write goes to its blocks and is synced.
pub const INTENT_LOG: u64 = 3;
/// Block data is flushed and read with `O_DIRECT`.
pub const DIRECT_FILES: u64 = 4;

pub static VARIANT: LazyLock<u64> = LazyLock::new(|| get_setting("VARIANT", 0));

pub fn get_setting(name: &str, default: u64) -> u64 {
    std::env::var(format!("VOLDRAIN_X_{name}")).ok().and_then(|value| value.parse().ok()).unwrap_or(default)
}

/// Whether a host write of `length` bytes stays out of the log.
pub fn is_written_in_place(length: usize) -> bool {
    match *VARIANT {
        BYPASS_IN_PLACE | BYPASS_REALLOCATING => length >= 512 << 10,
        INTENT_LOG => true,
        _ => false,
    }
}

const QUEUE_DEPTH: usize = 32;

thread_local! {
    static AIO_CONTEXT: u64 = {
        let mut context = 0u64;
        // SAFETY: `context` outlives the call.
        assert_eq!(unsafe { libc::syscall(libc::SYS_io_setup, QUEUE_DEPTH, &mut context) }, 0);
        context
    };
}

/// Writes to a direct descriptor, up to `QUEUE_DEPTH` requests or 256 KiB at a time.
pub fn write_concurrently(file: &std::fs::File, mut writes: &[(u64, bytes::Bytes)]) -> io::Result<()> {
    let (context, mut storage) = (AIO_CONTEXT.with(|context| *context), Vec::new());
    while !writes.is_empty() {
        let (mut count, mut length) = (0, 0);
        while count < writes.len().min(QUEUE_DEPTH) && length < 256 << 10 {
            length += writes[count].1.len();
            count += 1;
        }
        let mut buffer = get_aligned_slice(&mut storage, length);
        let mut requests = Vec::new();
        for (offset, data) in writes.split_off(..count).unwrap_or_default() {
            let part = buffer.split_off_mut(..data.len()).expect("length covers the writes");
            part.copy_from_slice(data);
            // `struct iocb` on a little-endian machine, with `IOCB_CMD_PWRITE`.
            let (length, command) = (data.len() as u64, 1 | (file.as_raw_fd() as u64) << 32);
            requests.push([length, 0, command, part.as_ptr() as u64, length, *offset, 0, 0]);
        }
        let pointers: Vec<_> = requests.iter().map(|request| request.as_ptr()).collect();
        let mut events = vec![[0u64; 4]; count];
        // SAFETY: the buffers outlive the requests, or the process aborts.
        unsafe {
            assert_eq!(libc::syscall(libc::SYS_io_submit, context, count, pointers.as_ptr()), count as i64);
            let result =
                libc::syscall(libc::SYS_io_getevents, context, count, count, events.as_mut_ptr(), 0usize);
            assert_eq!(result, count as i64);
        }
        if events.iter().any(|event| event[0] != event[2]) {
            return Err(io::Error::other("a direct write failed"));
        }
    }
    Ok(())
}

pub static QUEUED_FRAMES: LazyLock<u64> = LazyLock::new(|| get_setting("QUEUE", 1));
pub static MIN_STEPS: LazyLock<u64> = LazyLock::new(|| get_setting("STEPS", 1));
