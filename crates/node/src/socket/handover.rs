//! Output that another thread writes to the socket. Copying into a socket is up to a third of a busy shard's time.

use std::io;
use std::sync::Arc;

use bytes::Buf;
use mio::net::TcpStream;
use parking_lot::Mutex;

use super::{MAX_SLICES_PER_WRITE, OutputQueue, send_slices};

struct State {
    /// `None` once the output has been sent as far as possible, or reclaimed.
    stream: Option<Arc<TcpStream>>,
    output: OutputQueue,
    result: io::Result<()>,
}

/// Shared by the socket and the sending thread. The socket writes nothing else until it has called `reclaim_output`.
#[derive(Clone)]
pub(crate) struct Handover(Arc<Mutex<State>>);

impl Handover {
    pub(super) fn new(stream: Arc<TcpStream>, output: OutputQueue) -> Self {
        Self(Arc::new(Mutex::new(State { stream: Some(stream), output, result: Ok(()) })))
    }

    /// Writes until the output is sent or the socket is full. It does nothing if the output has been reclaimed.
    pub fn send_output(&self) {
        let state = &mut *self.0.lock();
        let Some(stream) = state.stream.take() else { return };
        while state.output.has_remaining() && state.result.is_ok() {
            let mut slices = [io::IoSlice::new(&[]); MAX_SLICES_PER_WRITE];
            let slice_count = state.output.chunks_vectored(&mut slices);
            let result = send_slices(&*stream, &slices[..slice_count]);
            state.result = result.map(|byte_count| state.output.advance(byte_count));
        }
    }

    pub(super) fn is_finished(&self) -> bool {
        self.0.try_lock().is_some_and(|state| state.stream.is_none())
    }

    /// Returns the unsent output, and the result of the last write. It waits only for a `send_output` that has begun.
    pub(super) fn reclaim_output(self) -> (OutputQueue, io::Result<()>) {
        let state = &mut *self.0.lock();
        state.stream = None;
        (std::mem::take(&mut state.output), std::mem::replace(&mut state.result, Ok(())))
    }
}
