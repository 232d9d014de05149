//! Bounds the memory of replies to peers that are no host's association, which anyone who reaches the port can be.

use std::collections::BTreeMap;

use bytes::Buf;
use voldrain_types::Timestamp;

use super::connection::Phase;
use super::{ConnectionKey, NvmeServer};
use crate::codec::TransmitQueue;

/// The most that the unsent replies of all such connections of one `NvmeServer` take together.
pub const MAX_UNAUTHENTICATED_REPLY_BYTES: usize = 8 << 20;
/// A recount closes connections until this much is left, so that it runs at most once for each 2 MiB of replies.
const RETAINED_REPLY_BYTES: usize = 6 << 20;

#[derive(Default)]
pub(super) struct UnauthenticatedReplies {
    /// What each connection has queued since its transmit queue was last found empty. The queue may keep all of it allocated.
    queued_bytes: BTreeMap<ConnectionKey, usize>,
    total_bytes: usize,
}

impl NvmeServer {
    /// Counts what the transmit queue of `key` has beyond `previous_bytes`, and enforces the limit.
    pub(super) fn limit_unauthenticated_replies(
        &mut self,
        now: Timestamp,
        key: ConnectionKey,
        previous_bytes: usize,
    ) {
        let Some(connection) = self.connections.get(&key).filter(|_| !self.is_host_queue(key)) else {
            return;
        };
        let added_bytes = connection.transmit_queue.remaining().saturating_sub(previous_bytes);
        let replies = &mut self.unauthenticated_replies;
        *replies.queued_bytes.entry(key).or_default() += added_bytes;
        replies.total_bytes += added_bytes;
        if replies.total_bytes > MAX_UNAUTHENTICATED_REPLY_BYTES {
            self.release_unauthenticated_replies(now);
        }
    }

    /// Frees the buffers of the connection's transmit queue and stops counting them, if it is empty.
    pub(super) fn release_sent_replies(&mut self, key: ConnectionKey) {
        if self.unauthenticated_replies.queued_bytes.contains_key(&key)
            && self.get_transmit_queue(key).is_none_or(TransmitQueue::release_buffers)
        {
            self.forget_unauthenticated_replies(key);
        }
    }

    pub(super) fn forget_unauthenticated_replies(&mut self, key: ConnectionKey) {
        let replies = &mut self.unauthenticated_replies;
        replies.total_bytes -= replies.queued_bytes.remove(&key).unwrap_or(0);
    }

    fn is_host_queue(&self, key: ConnectionKey) -> bool {
        self.connections.get(&key).is_some_and(|connection| {
            connection.host.is_some() && matches!(connection.phase, Phase::Admin | Phase::Io { .. })
        })
    }

    /// Frees the buffers of empty queues, and then closes the connections that have queued the most.
    fn release_unauthenticated_replies(&mut self, now: Timestamp) {
        for key in Vec::from_iter(self.unauthenticated_replies.queued_bytes.keys().copied()) {
            match self.is_host_queue(key) {
                true => self.forget_unauthenticated_replies(key),
                false => self.release_sent_replies(key),
            }
        }
        let mut unread_queues = Vec::from_iter(
            self.unauthenticated_replies.queued_bytes.iter().map(|(key, bytes)| (*bytes, *key)),
        );
        unread_queues.sort_unstable();
        while self.unauthenticated_replies.total_bytes > RETAINED_REPLY_BYTES
            && let Some((queued_bytes, key)) = unread_queues.pop()
        {
            tracing::warn!(
                connection = key.0,
                queued_bytes,
                "closing an unauthenticated NVMe connection that leaves its replies unread"
            );
            self.forget_unauthenticated_replies(key);
            if let Some(queue) = self.get_transmit_queue(key) {
                *queue = TransmitQueue::default();
            }
            self.abort_connection(now, key);
        }
    }
}
