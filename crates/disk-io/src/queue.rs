//! The interface of the backends.

use crate::{Completion, Request};

/// Runs requests concurrently. It takes any number of them, so the caller bounds the queue depth.
pub trait IoQueue: Send {
    /// Adds a request, which starts at the next `submit` at the latest.
    fn push(&mut self, request: Request);

    /// Starts the pushed requests. Call it once for each batch, before the event loop sleeps.
    fn submit(&mut self);

    /// Returns a completion if one is ready.
    fn poll_completion(&mut self) -> Option<Completion>;

    /// Submits, and blocks until a completion is ready. Returns `None` if no request is in flight.
    fn wait_for_completion(&mut self) -> Option<Completion>;

    /// Returns the number of pushed requests whose completions have not been returned.
    fn get_in_flight_count(&self) -> usize;
}
