//! The leader's heartbeat, which adds nothing to etcd's history.
//!
//! etcd keeps every version of a key until a compaction, which needs its root role. A lease is committed
//! through Raft as a key is, but has no history. So each heartbeat grants one of the term's two leases and
//! revokes the other, with its number in the lease's duration. No key is attached to them and their expiry
//! decides nothing: it only removes the leases of past terms.

use super::messages::*;
use super::{EtcdBackend, HEDGE_DELAY};
use crate::store::backend::{Heartbeat, StoreError};

/// Above the longest interval between heartbeats.
const MIN_LEASE_SECONDS: u64 = 600;
/// The heartbeat's number is visible modulo this.
const NUMBER_MODULUS: u64 = 1024;

/// etcd needs a positive identifier.
fn get_lease_id(term: u64, number: u64) -> i64 {
    (1 << 62 | term >> 3 << 1 | (number % 2)) as i64
}

impl EtcdBackend {
    pub(super) async fn rotate_leases(&self, term: u64, number: u64) -> Result<(), StoreError> {
        let duration_seconds = (MIN_LEASE_SECONDS + number % NUMBER_MODULUS) as i64;
        let grant = LeaseGrantRequest { duration_seconds, id: get_lease_id(term, number) };
        let revocation = LeaseRequest { id: get_lease_id(term, number + 1) };
        tokio::try_join!(
            self.call_method::<_, ()>(LEASE_GRANT_METHOD, grant, HEDGE_DELAY),
            self.call_method::<_, ()>(LEASE_REVOKE_METHOD, revocation, HEDGE_DELAY),
        )
        .map(drop)
    }

    pub(super) async fn read_leases(&self, term: u64) -> Result<Heartbeat, StoreError> {
        let read_duration = async |number| {
            let request = LeaseRequest { id: get_lease_id(term, number) };
            let response: LeaseResponse = self.call_method(LEASE_READ_METHOD, request, HEDGE_DELAY).await?;
            Ok(response.granted_seconds)
        };
        let (even, odd) = tokio::try_join!(read_duration(0), read_duration(1))?;
        Ok(Heartbeat([even, odd]))
    }
}
