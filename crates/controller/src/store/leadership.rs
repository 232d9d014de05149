//! One tenure of a leader: its transactions and its heartbeat.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::backend::{Backend, Condition, MAX_OPERATION_COUNT, StoreError, Write};
use super::layout::*;

/// A transaction also writes the head and a log entry.
pub const MAX_WRITE_COUNT: usize = MAX_OPERATION_COUNT - 2;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const HEARTBEATS_PER_TIMEOUT: u32 = 5;
/// A leader that cannot renew for this many timeouts releases its nodes, so that they find its successor.
const TIMEOUTS_BEFORE_STEPPING_DOWN: u32 = 3;

pub struct Leadership {
    backend: Arc<dyn Backend>,
    term: u64,
    leader_value: Bytes,
    leader_timeout: Duration,
    /// Locked for the duration of a commit, which serializes commits.
    head: Mutex<Head>,
    /// When the latest write that proved the leadership was sent.
    renewal_time: watch::Sender<Instant>,
}

impl Leadership {
    pub(super) fn new(
        backend: Arc<dyn Backend>,
        term: u64,
        leader_value: Bytes,
        head: Head,
        renewal_time: Instant,
        leader_timeout: Duration,
    ) -> Self {
        let renewal_time = watch::Sender::new(renewal_time);
        Self { backend, term, leader_value, leader_timeout, head: Mutex::new(head), renewal_time }
    }

    /// Whether no standby can have taken over yet. Guards reads only: commits trust no clock.
    pub fn is_lease_valid(&self) -> bool {
        !self.backend.is_shared() || self.renewal_time.borrow().elapsed() < self.leader_timeout
    }

    /// Commits `writes` to the records, atomically and exactly once. Retries while the store is
    /// unavailable, so the caller bounds it with [`Self::renew_until_lost`].
    pub async fn commit_writes(&self, writes: Vec<Write>) -> Result<(), StoreError> {
        if writes.len() > MAX_WRITE_COUNT {
            let message =
                format!("a transaction has {} writes, the limit is {MAX_WRITE_COUNT}", writes.len());
            return Err(StoreError::Fatal(message));
        }
        let mut current_head = self.head.lock().await;
        let head = Head { term: self.term, sequence: current_head.sequence + 1 };
        let mut backend_writes: Vec<_> = writes
            .iter()
            .map(|write| Write { key: [RECORD_PREFIX, &write.key].concat(), value: write.value.clone() })
            .collect();
        if self.backend.is_shared() {
            let entry = postcard::to_stdvec(&LogEntry { previous: *current_head, head, writes })
                .map_err(|error| StoreError::Fatal(format!("cannot encode a log entry: {error}")))?;
            backend_writes.push(Write { key: get_log_key(head.sequence), value: Some(entry.into()) });
        }
        self.advance_key(HEAD_KEY, current_head.encode(), head.encode(), backend_writes).await?;
        *current_head = head;
        Ok(())
    }

    /// Renews the leadership until it is lost, and returns the cause.
    pub async fn renew_until_lost(&self) -> StoreError {
        if !self.backend.is_shared() {
            return std::future::pending().await;
        }
        let step_down_timeout = self.leader_timeout * TIMEOUTS_BEFORE_STEPPING_DOWN;
        let mut counter = 0u64;
        loop {
            let renewal_time = *self.renewal_time.borrow();
            sleep_until(renewal_time + self.leader_timeout / HEARTBEATS_PER_TIMEOUT).await;
            let [previous, next] =
                [counter, counter + 1].map(|value| Some(encode_term_value(self.term, value)));
            let renewal = self.advance_key(HEARTBEAT_KEY, previous, next, Vec::new());
            match timeout_at(Instant::now() + step_down_timeout, renewal).await {
                Ok(Ok(())) => counter += 1,
                Ok(Err(error)) => return error,
                Err(_) => return StoreError::Unavailable(format!("no renewal for {step_down_timeout:?}")),
            }
        }
    }

    /// Lets a standby take over at once. The caller must have stopped answering requests.
    pub async fn release_leader_key(&self) -> Result<(), StoreError> {
        let write = Write { key: LEADER_KEY.to_owned(), value: None };
        self.backend.apply_transaction(&[self.build_leader_condition()], &[write]).await.map(drop)
    }

    fn build_leader_condition(&self) -> Condition {
        Condition { key: LEADER_KEY.to_owned(), value: Some(self.leader_value.clone()) }
    }

    /// Changes `key` from `previous` to `next` together with `writes`, as the leader. `next` is unique
    /// to this call, so its presence shows that a submission with an unknown outcome was applied.
    async fn advance_key(
        &self,
        key: &str,
        previous: Option<Bytes>,
        next: Option<Bytes>,
        mut writes: Vec<Write>,
    ) -> Result<(), StoreError> {
        let conditions = [self.build_leader_condition(), Condition { key: key.to_owned(), value: previous }];
        writes.push(Write { key: key.to_owned(), value: next.clone() });
        let start_time = Instant::now();
        let mut has_warned = false;
        loop {
            let is_applied = async {
                let expected = [Some(self.leader_value.clone()), next.clone()];
                Ok(self.backend.apply_transaction(&conditions, &writes).await?
                    || self.backend.read_keys(&[LEADER_KEY.to_owned(), key.to_owned()]).await? == expected)
            };
            match is_applied.await {
                Ok(true) => break,
                Ok(false) => return Err(StoreError::Deposed),
                Err(StoreError::Unavailable(error)) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(key, %error, "retrying a store transaction");
                    }
                    sleep(RETRY_INTERVAL).await;
                }
                Err(error) => return Err(error),
            }
        }
        self.renewal_time.send_modify(|time| *time = start_time.max(*time));
        Ok(())
    }
}
