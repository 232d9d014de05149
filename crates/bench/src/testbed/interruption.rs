//! Ends a run at SIGINT, SIGTERM or SIGHUP.

use std::cell::Cell;

use anyhow::{Result, anyhow};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

pub const INTERRUPTION_MESSAGE: &str = "interrupted by a signal";

#[derive(Default)]
pub struct Interruption {
    is_next_signal_deferred: Cell<bool>,
    deferred_signal: CancellationToken,
}

impl Interruption {
    /// Lets the next signal complete `wait_for_signal` instead of ending the run, so that the run can report.
    pub fn defer_next_signal(&self) {
        self.is_next_signal_deferred.set(true);
    }

    pub async fn wait_for_signal(&self) {
        self.deferred_signal.cancelled().await;
    }

    pub fn has_signal(&self) -> bool {
        self.deferred_signal.is_cancelled()
    }

    /// Runs `future` until it ends or the process receives a signal that is not deferred.
    pub(super) async fn run_until_signal<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let [mut interrupt, mut terminate, mut hangup] = [
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
            signal(SignalKind::hangup())?,
        ];
        let handle_signals = async {
            loop {
                tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {}, _ = hangup.recv() => {} }
                if !self.is_next_signal_deferred.take() {
                    return Err(anyhow!(INTERRUPTION_MESSAGE));
                }
                self.deferred_signal.cancel();
            }
        };
        tokio::select! { result = future => result, result = handle_signals => result }
    }
}
