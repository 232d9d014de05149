//! Read leases, the optional alternative to a barrier for every read (I5). They trust clock rates.
//!
//! A barrier reply grants a lease to all sessions on its connection, counted from when the barrier was
//! sent. A read that arrives while every awaited member's lease runs needs no barrier. In return a
//! replica answers a newer epoch only when the leases of older ones have ended or been released, so
//! that no newer write is acknowledged before such a read has arrived.

use std::time::Duration;

use voldrain_types::{Epoch, Timestamp};

use crate::message::SessionId;

/// How long a target relies on a lease. It is part of the protocol.
pub(crate) const LEASE_DURATION: Duration = Duration::from_millis(200);
/// How long a replica honours a lease. Its clock may run 25% faster than the target's.
pub(crate) const HONOURED_DURATION: Duration = Duration::from_millis(250);

/// The leases of one replica's sessions that ended without a release.
#[derive(Default)]
pub(crate) struct OutstandingLeases(Vec<(Epoch, SessionId, Timestamp)>);

impl OutstandingLeases {
    pub fn insert(&mut self, now: Timestamp, epoch: Epoch, session: SessionId, end: Timestamp) {
        self.0.push((epoch, session, end));
        self.0.retain(|(.., end)| *end > now);
    }

    pub fn release(&mut self, epoch: Epoch, session: SessionId) {
        self.0.retain(|lease| (lease.0, lease.1) != (epoch, session));
    }

    /// Whether a target older than `epoch` may still rely on a lease.
    pub fn is_blocking(&self, now: Timestamp, epoch: Epoch) -> bool {
        self.0.iter().any(|(lease_epoch, _, end)| *lease_epoch < epoch && *end > now)
    }
}
