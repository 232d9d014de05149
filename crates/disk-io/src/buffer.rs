//! Aligned buffers for direct I/O, and a pool that saves allocating and zeroing them.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

/// The alignment of every buffer address, file offset and length of a read or write.
pub const ALIGNMENT: usize = 4096;

/// Whether `data` can be written directly.
pub fn is_aligned(data: &[u8]) -> bool {
    data.as_ptr().addr().is_multiple_of(ALIGNMENT) && data.len().is_multiple_of(ALIGNMENT)
}

#[derive(Clone, Copy)]
#[repr(C, align(4096))]
struct Page([u8; ALIGNMENT]);

fn allocate_pages(page_count: usize) -> Box<[Page]> {
    vec![Page([0; ALIGNMENT]); page_count].into_boxed_slice()
}

/// Bytes at an aligned address, whose length is a multiple of [`ALIGNMENT`].
pub struct Buffer {
    pages: Box<[Page]>,
    length: usize,
    pool: Weak<Mutex<FreeLists>>,
}

impl Buffer {
    /// Returns `length` zeros, rounded up to [`ALIGNMENT`], that belong to no pool.
    pub fn new_zeroed(length: usize) -> Self {
        let page_count = length.div_ceil(ALIGNMENT);
        Self { pages: allocate_pages(page_count), length: page_count * ALIGNMENT, pool: Weak::new() }
    }

    /// Returns a copy of `data`, padded with zeros, that belongs to no pool.
    pub fn copy_from(data: &[u8]) -> Self {
        let mut buffer = Self::new_zeroed(data.len());
        buffer[..data.len()].copy_from_slice(data);
        buffer
    }

    /// Shortens the buffer to `length`, rounded up to [`ALIGNMENT`].
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length.next_multiple_of(ALIGNMENT));
    }

    /// Shares the buffer without a copy. It returns to its pool when the last slice is dropped.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

#[allow(unsafe_code)]
impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: pages are initialized bytes without padding, and `length` is at most their size.
        unsafe { std::slice::from_raw_parts(self.pages.as_ptr().cast(), self.length) }
    }
}

#[allow(unsafe_code)]
impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and the borrow of `self` is exclusive.
        unsafe { std::slice::from_raw_parts_mut(self.pages.as_mut_ptr().cast(), self.length) }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl std::fmt::Debug for Buffer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "Buffer({} bytes)", self.length)
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let Some(pool) = self.pool.upgrade() else { return };
        let size_bytes = size_of_val(&*self.pages);
        let mut pool = pool.lock();
        // A checkpoint frees many large buffers, while it allocates and frees a single page for each leaf.
        let reserved_bytes = if self.pages.len() == 1 { 0 } else { pool.max_free_bytes / 8 };
        if pool.free_bytes + size_bytes + reserved_bytes <= pool.max_free_bytes {
            pool.free_bytes += size_bytes;
            let pages = std::mem::take(&mut self.pages);
            pool.by_size_class[get_size_class(pages.len()).0].push(pages);
        }
    }
}

/// Larger buffers, above 4 MiB, are not pooled.
const MAX_POOLED_PAGE_COUNT: usize = 1024;
const SIZE_CLASS_COUNT: usize = get_size_class(MAX_POOLED_PAGE_COUNT).0 + 1;

/// Returns the index and the page count of the smallest size class that holds `page_count` pages. There
/// are four classes for each power of two, so at most a fifth of a buffer is unused.
const fn get_size_class(page_count: usize) -> (usize, usize) {
    if page_count <= 8 {
        return (page_count, page_count);
    }
    let shift = (page_count - 1).ilog2() as usize - 2;
    let step_count = page_count.div_ceil(1 << shift);
    (4 * shift + step_count, step_count << shift)
}

struct FreeLists {
    by_size_class: [Vec<Box<[Page]>>; SIZE_CLASS_COUNT],
    free_bytes: usize,
    max_free_bytes: usize,
}

/// Keeps dropped buffers for reuse. A clone refers to the same pool.
#[derive(Clone)]
pub struct BufferPool(Arc<Mutex<FreeLists>>);

impl BufferPool {
    /// Returns an empty pool that keeps at most `max_free_bytes` of unused buffers.
    pub fn new(max_free_bytes: usize) -> Self {
        let by_size_class = std::array::from_fn(|_| Vec::new());
        Self(Arc::new(Mutex::new(FreeLists { by_size_class, free_bytes: 0, max_free_bytes })))
    }

    /// Returns a buffer of `length` bytes, rounded up to [`ALIGNMENT`]. It holds the data of its last
    /// use, which may be another volume's, so the caller must overwrite every byte that it passes on.
    pub fn allocate(&self, length: usize) -> Buffer {
        let page_count = length.div_ceil(ALIGNMENT);
        if !(1..=MAX_POOLED_PAGE_COUNT).contains(&page_count) {
            return Buffer::new_zeroed(length);
        }
        let (class_index, class_page_count) = get_size_class(page_count);
        let mut pool = self.0.lock();
        let pages = pool.by_size_class[class_index].pop();
        pool.free_bytes -= pages.as_deref().map_or(0, size_of_val);
        drop(pool);
        Buffer {
            pages: pages.unwrap_or_else(|| allocate_pages(class_page_count)),
            length: page_count * ALIGNMENT,
            pool: Arc::downgrade(&self.0),
        }
    }

    /// Returns a copy of `data`, padded with zeros.
    pub fn copy_from(&self, data: &[u8]) -> Buffer {
        let mut buffer = self.allocate(data.len());
        let (copy, padding) = buffer.split_at_mut(data.len());
        copy.copy_from_slice(data);
        padding.fill(0);
        buffer
    }

    /// Returns `data` itself if it is aligned, and otherwise a copy that is padded with zeros.
    pub fn align(&self, data: Bytes) -> Bytes {
        if is_aligned(&data) { data } else { self.copy_from(&data).freeze() }
    }

    /// Returns the size of the unused buffers.
    pub fn get_free_bytes(&self) -> usize {
        self.0.lock().free_bytes
    }
}

/// Checks the alignment also where the file system would not, so that tests on any backend find a
/// misaligned transfer.
pub(crate) fn assert_aligned<'a>(offset: u64, parts: impl IntoIterator<Item = &'a [u8]>) {
    assert!(offset.is_multiple_of(ALIGNMENT as u64), "offset {offset} is not a multiple of {ALIGNMENT}");
    for part in parts {
        assert!(
            part.is_empty() || is_aligned(part),
            "a buffer of {} bytes at {:p} is not aligned to {ALIGNMENT}",
            part.len(),
            part.as_ptr()
        );
    }
}
