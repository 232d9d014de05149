//! Divides the memory for other shards' entries among the inbound links that need it.
//!
//! Every link may have `DEFAULT_GRANT_BYTES` in flight without asking. One that uses much of that becomes
//! *active*, and active links share the memory equally.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::Timestamp;

use crate::{ConnectionId, Output, Reply};

/// Part of the protocol: the grant of a link that has received no `Reply::Grant`.
pub(crate) const DEFAULT_GRANT_BYTES: usize = 512 << 10;
pub(super) const MIN_GRANT_BYTES: usize = 64 << 10;
/// A link is active if it delivers this much within one or two periods.
const ACTIVITY_BYTES: usize = DEFAULT_GRANT_BYTES / 2;
const PERIOD: Duration = Duration::from_secs(2);

#[derive(Default)]
struct InboundLink {
    /// The entries' bytes in the previous period and in this one.
    received_bytes: [usize; 2],
    /// `None` while it is not active.
    granted_bytes: Option<usize>,
}

impl InboundLink {
    fn is_active(&self) -> bool {
        self.received_bytes.iter().sum::<usize>() >= ACTIVITY_BYTES
    }
}

#[derive(Default)]
pub(crate) struct Grants {
    links: FxHashMap<ConnectionId, InboundLink>,
    period_end: Timestamp,
    has_new_active_link: bool,
}

impl Grants {
    pub fn record_entry(&mut self, connection: ConnectionId, cost_bytes: usize) {
        let link = self.links.entry(connection).or_default();
        link.received_bytes[1] += cost_bytes;
        self.has_new_active_link |= link.granted_bytes.is_none() && link.is_active();
    }

    pub fn remove_link(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
    }

    /// Sends the grants that have changed.
    pub fn send_changes(&mut self, now: Timestamp, budget_bytes: usize, outputs: &mut VecDeque<Output>) {
        if !std::mem::take(&mut self.has_new_active_link) && now < self.period_end {
            return;
        }
        if now >= self.period_end {
            self.period_end = now + PERIOD;
            self.links.values_mut().for_each(|link| link.received_bytes = [link.received_bytes[1], 0]);
        }
        let active_count = self.links.values().filter(|link| link.is_active()).count();
        // Rounding lets the count double between two changes of all grants.
        let share_bytes = (budget_bytes / active_count.next_power_of_two()).max(MIN_GRANT_BYTES);
        for (connection, link) in &mut self.links {
            let granted_bytes = link.is_active().then_some(share_bytes);
            if std::mem::replace(&mut link.granted_bytes, granted_bytes) != granted_bytes {
                let grant = Reply::Grant(granted_bytes.unwrap_or(DEFAULT_GRANT_BYTES) as u64);
                outputs.push_back(Output::SendReply(*connection, grant));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET_BYTES: usize = 32 << 20;

    fn take_grants(grants: &mut Grants, now: Timestamp) -> Vec<usize> {
        let mut outputs = VecDeque::new();
        grants.send_changes(now, BUDGET_BYTES, &mut outputs);
        let get_grant = |output| match output {
            Output::SendReply(_, Reply::Grant(byte_count)) => byte_count as usize,
            other => panic!("unexpected {other:?}"),
        };
        outputs.into_iter().map(get_grant).collect()
    }

    #[test]
    fn busy_links_share_the_budget_until_they_are_quiet() {
        let mut grants = Grants::default();
        grants.record_entry(ConnectionId(0), 1 << 20);
        grants.record_entry(ConnectionId(1000), 4096);
        assert_eq!(take_grants(&mut grants, Timestamp::ZERO), [BUDGET_BYTES]);
        (0..200).for_each(|index| grants.record_entry(ConnectionId(index), 1 << 20));
        assert_eq!(take_grants(&mut grants, PERIOD / 2), [BUDGET_BYTES / 256; 200]);
        assert_eq!(take_grants(&mut grants, PERIOD), []);
        assert_eq!(take_grants(&mut grants, PERIOD * 2), [DEFAULT_GRANT_BYTES; 200]);
    }
}
