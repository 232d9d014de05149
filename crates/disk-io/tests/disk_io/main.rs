mod backends;
mod buffers;
mod crash_model;
mod loop_devices;

use bytes::Bytes;
use voldrain_disk_io::{ALIGNMENT, Buffer, IoQueue, Operation, Output, Priority, Request};

const PAGE_BYTES: u64 = ALIGNMENT as u64;

fn create_page(value: u8) -> Bytes {
    Buffer::copy_from(&[value; ALIGNMENT]).freeze()
}

fn push_operation(queue: &mut dyn IoQueue, tag: u64, operation: Operation) {
    queue.push(Request { tag, priority: Priority::Foreground, operation });
}

fn run_operation(queue: &mut dyn IoQueue, operation: Operation) -> std::io::Result<Output> {
    push_operation(queue, 0, operation);
    queue.wait_for_completion().expect("a request is in flight").result
}
