use voldrain_disk_io::{ALIGNMENT, BufferPool, is_aligned};

#[test]
fn buffers_of_every_size_are_aligned_and_reused() {
    let pool = BufferPool::new(usize::MAX / 2);
    for page_count in 1..=1024 {
        let mut buffer = pool.allocate(page_count * ALIGNMENT - 1);
        assert!(is_aligned(&buffer));
        assert_eq!(buffer.len(), page_count * ALIGNMENT);
        *buffer.last_mut().unwrap() = 1;
        let address = buffer.as_ptr();
        drop(buffer.freeze().slice(1..));
        assert_eq!(pool.allocate(page_count * ALIGNMENT).as_ptr(), address);
    }
}

#[test]
fn a_pool_keeps_at_most_its_limit() {
    let pool = BufferPool::new(3 * ALIGNMENT);
    drop((0..10).map(|_| pool.allocate(ALIGNMENT)).collect::<Vec<_>>());
    assert_eq!(pool.get_free_bytes(), 3 * ALIGNMENT);
}

#[test]
fn padding_does_not_expose_the_previous_contents() {
    let pool = BufferPool::new(ALIGNMENT);
    drop(pool.copy_from(&[7; ALIGNMENT]));
    assert_eq!(pool.align(vec![1; 10].into())[10..], [0; ALIGNMENT - 10]);
}
