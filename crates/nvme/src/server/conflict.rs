//! Detects several initiators that use one host NQN.
//!
//! Each new association of such initiators ends a working one of the other, which then reconnects.
//! A single initiator does that only when the node has not seen its connections close, as after a
//! reboot or a partition, and not again and again. Neither the source address nor the Host Identifier
//! can decide: a cloned machine has the same identifier, and a rebooted one may have another address.

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use voldrain_types::Timestamp;

/// This many evictions in a row are a conflict.
const CONFLICT_EVICTION_COUNT: usize = 4;
/// A longer interval between two evictions ends a series. Linux reconnects after 10 s by default.
pub const MAX_EVICTION_INTERVAL: Duration = Duration::from_secs(30);

/// The latest series of associations that were ended by a newer one while they had I/O queues.
#[derive(Default)]
pub(super) struct Evictions {
    /// The time and the source address of the latest `CONFLICT_EVICTION_COUNT` evicted associations.
    series: VecDeque<(Timestamp, IpAddr)>,
}

impl Evictions {
    pub fn record_eviction(&mut self, now: Timestamp, evicted_address: IpAddr) {
        self.expire_series(now);
        if self.is_conflict() {
            self.series.pop_front();
        }
        self.series.push_back((now, evicted_address));
    }

    /// An association that ends in any other way shows an initiator that reconnects for reasons of its own.
    pub fn record_ordinary_end(&mut self) {
        if !self.is_conflict() {
            self.series.clear();
        }
    }

    pub fn expire_series(&mut self, now: Timestamp) {
        if self.series.back().is_some_and(|(time, _)| now > *time + MAX_EVICTION_INTERVAL) {
            self.series.clear();
        }
    }

    pub fn is_conflict(&self) -> bool {
        self.series.len() == CONFLICT_EVICTION_COUNT
    }

    pub fn list_conflicting_addresses(&self) -> Vec<String> {
        let addresses = self.series.iter().filter(|_| self.is_conflict()).map(|(_, address)| address);
        BTreeSet::from_iter(addresses).into_iter().map(IpAddr::to_string).collect()
    }
}
