//! Asks the kernel's scheduler for a time slice.
//!
//! A thread with a shorter slice preempts others when it wakes, and gets no larger share of the CPU.

use std::io;
use std::time::Duration;

/// Applies to the calling thread and those that it starts, and keeps their policy and nice value.
/// Linux before 6.12 accepts the request and ignores it.
#[allow(unsafe_code)]
pub(super) fn set_time_slice(time_slice: Duration) -> io::Result<()> {
    let check_result = |result| if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
    // SAFETY: `sched_attr` consists of integers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size_bytes = size_of_val(&attributes);
    // SAFETY: the kernel writes at most `size_bytes` to `attributes`.
    check_result(unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_bytes, 0) })?;
    attributes.sched_runtime = time_slice.as_nanos() as u64;
    // SAFETY: the kernel reads `attributes.size` bytes, which it has set to at most `size_bytes`.
    check_result(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nice_value_is_kept() {
        let thread = std::thread::spawn(|| {
            let nice_value = rustix::process::nice(1).unwrap();
            set_time_slice(Duration::from_micros(100)).unwrap();
            assert_eq!(rustix::process::getpriority_process(None).unwrap(), nice_value);
        });
        thread.join().unwrap();
    }
}
