//! One term of a leader: its transactions and its heartbeat.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::backend::{Backend, Condition, MAX_OPERATION_COUNT, Records, StoreError, Write};
use super::backlog::Backlog;
use super::checksum::{ChecksummedStore, DigestTracker};
use super::layout::*;
use super::snapshot::read_records;

/// Flushes start this long after the last commit, so that they delay no commit of the same burst.
const FLUSH_DELAY: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const HEARTBEATS_PER_TIMEOUT: u32 = 5;
/// A leader that cannot renew for this many timeouts releases its nodes, so that they find its successor.
const TIMEOUTS_BEFORE_STEPPING_DOWN: u32 = 3;

/// The store as this leader last wrote it.
struct LogState {
    head: Head,
    checkpoint: Bytes,
    flush_count: u64,
    backlog: Backlog,
    digests: DigestTracker,
    commit_time: Instant,
}

impl LogState {
    fn build_conditions(&self) -> Vec<Condition> {
        [(HEAD_KEY, self.head.encode()), (CHECKPOINT_KEY, Some(self.checkpoint.clone()))]
            .map(|(key, value)| Condition { key: key.to_owned(), value })
            .into()
    }
}

pub struct Leadership {
    store: ChecksummedStore,
    term: u64,
    leader_value: Bytes,
    leader_timeout: Duration,
    /// Locked for the duration of a commit or a flush, which serializes them.
    log: Mutex<LogState>,
    has_committed: Notify,
    erasure_requested: Notify,
    /// The last transaction that is known to be committed.
    committed_sequence: AtomicU64,
    /// The number of the next heartbeat.
    heartbeat_number: AtomicU64,
    /// When the latest write that proved the leadership was sent.
    renewal_time: watch::Sender<Instant>,
}

impl Leadership {
    pub(super) fn new(
        store: ChecksummedStore,
        term: u64,
        leader_value: Bytes,
        (head, digests): (Head, DigestTracker),
        backlog: Backlog,
        renewal_time: Instant,
        leader_timeout: Duration,
    ) -> Self {
        let checkpoint = encode_checkpoint(term, head.sequence - backlog.count_entries(), 0);
        let log = Mutex::new(LogState {
            head,
            checkpoint,
            flush_count: 0,
            backlog,
            digests,
            commit_time: renewal_time,
        });
        let renewal_time = watch::Sender::new(renewal_time);
        let committed_sequence = AtomicU64::new(head.sequence);
        Self {
            store,
            term,
            leader_value,
            leader_timeout,
            log,
            has_committed: Notify::new(),
            erasure_requested: Notify::new(),
            committed_sequence,
            heartbeat_number: AtomicU64::new(0),
            renewal_time,
        }
    }

    /// Whether no standby can have taken over yet. Guards reads only: commits trust no clock.
    pub fn is_lease_valid(&self) -> bool {
        !self.store.backend.is_shared() || self.renewal_time.borrow().elapsed() < self.leader_timeout
    }

    pub fn get_backend(&self) -> Arc<dyn Backend> {
        self.store.backend.clone()
    }

    /// Reads the committed records from the database.
    pub async fn read_records(&self) -> Result<Records, StoreError> {
        Ok(read_records(&self.store).await?.1)
    }

    /// Commits `writes`, which name distinct records, atomically and exactly once. Retries while the
    /// store is unavailable, so the caller bounds it with [`Self::renew_until_lost`].
    pub async fn commit_writes(&self, writes: Vec<Write>) -> Result<(), StoreError> {
        let mut log = self.log.lock().await;
        while log.backlog.count_entries() == LOG_LENGTH {
            self.flush_backlog(&mut log).await?;
        }
        log.digests.apply_writes(&writes);
        let head =
            Head { term: self.term, sequence: log.head.sequence + 1, digest: log.digests.get_digest() };
        let entry = LogEntry { previous: log.head, head, writes };
        let write = Write { key: get_log_key(head.sequence), value: Some(entry.encode()) };
        // After a commit that fails or is cancelled, `digests` describes this head. Every later transaction
        // then fails on it, unless the commit was applied.
        let conditions = log.build_conditions();
        log.head = head;
        log.backlog.push_entry(entry);
        self.advance_key(HEAD_KEY, head.encode(), conditions, vec![write]).await?;
        log.commit_time = Instant::now();
        self.committed_sequence.store(head.sequence, Ordering::Relaxed);
        self.has_committed.notify_one();
        Ok(())
    }

    /// Copies the log to the records' keys until the leadership is lost, and returns the cause. Without
    /// it, commits do that work once the log is full.
    pub async fn flush_until_lost(&self) -> StoreError {
        let erase_once = async {
            self.erasure_requested.notified().await;
            match self.erase_replaced_values().await {
                Ok(()) => std::future::pending().await,
                Err(error) => error,
            }
        };
        tokio::select! {
            error = self.flush_periodically() => error,
            error = erase_once => error,
        }
    }

    /// Reports that no committed record has a secret in clear text. If the store was migrated, the values
    /// that had one are then erased.
    pub fn request_erasure(&self) {
        self.erasure_requested.notify_one();
    }

    async fn erase_replaced_values(&self) -> Result<(), StoreError> {
        let marker = loop {
            match self.store.read_keys(&[UNERASED_KEY.to_owned()]).await {
                Err(StoreError::Unavailable(_)) => sleep(RETRY_INTERVAL).await,
                result => break result?,
            }
        };
        if marker == [None] {
            return Ok(());
        }
        let mut log = self.log.lock().await;
        let build_delete = |key| Write { key, value: None };
        while log.backlog.count_entries() > 0 {
            self.flush_backlog(&mut log).await?;
        }
        let deletes: Vec<_> = (0..LOG_LENGTH).map(get_log_key).map(build_delete).collect();
        for writes in deletes.chunks(MAX_OPERATION_COUNT - 1) {
            self.write_checkpoint(&mut log, writes.to_vec()).await?;
        }
        self.store.backend.erase_free_space().await?;
        self.write_checkpoint(&mut log, vec![build_delete(UNERASED_KEY.to_owned())]).await?;
        tracing::info!("the migrated store holds no secret in clear text");
        Ok(())
    }

    async fn flush_periodically(&self) -> StoreError {
        loop {
            let mut log = self.log.lock().await;
            let (entry_count, due_time) = (log.backlog.count_entries(), log.commit_time + FLUSH_DELAY);
            if entry_count > LOG_LENGTH / 2 || (entry_count > 0 && Instant::now() >= due_time) {
                if let Err(error) = self.flush_backlog(&mut log).await {
                    return error;
                }
                continue;
            }
            drop(log);
            tokio::select! {
                () = self.has_committed.notified() => {}
                () = sleep_until(due_time), if entry_count > 0 => {}
            }
        }
    }

    /// Writes the oldest records of the backlog, in one transaction.
    async fn flush_backlog(&self, log: &mut LogState) -> Result<(), StoreError> {
        let writes = log.backlog.take_flush();
        self.write_checkpoint(log, writes).await
    }

    async fn write_checkpoint(&self, log: &mut LogState, writes: Vec<Write>) -> Result<(), StoreError> {
        log.flush_count += 1;
        let sequence = log.head.sequence - log.backlog.count_entries();
        let checkpoint = encode_checkpoint(self.term, sequence, log.flush_count);
        // A flush that fails or is cancelled has lost its writes. Every later transaction then fails
        // on this value, unless the flush was applied.
        let conditions = log.build_conditions();
        log.checkpoint = checkpoint.clone();
        self.advance_key(CHECKPOINT_KEY, Some(checkpoint), conditions, writes).await
    }

    /// Renews the leadership until it is lost, and returns the cause.
    pub async fn renew_until_lost(&self) -> StoreError {
        if !self.store.backend.is_shared() {
            return std::future::pending().await;
        }
        let step_down_timeout = self.leader_timeout * TIMEOUTS_BEFORE_STEPPING_DOWN;
        loop {
            let renewal_time = *self.renewal_time.borrow();
            sleep_until(renewal_time + self.leader_timeout / HEARTBEATS_PER_TIMEOUT).await;
            match timeout_at(Instant::now() + step_down_timeout, self.renew_once()).await {
                Ok(Ok(())) => {}
                Ok(Err(error)) => return error,
                Err(_) => return StoreError::Unavailable(format!("no renewal for {step_down_timeout:?}")),
            }
        }
    }

    /// Writes a heartbeat, and then confirms that no standby had taken over before it.
    async fn renew_once(&self) -> Result<(), StoreError> {
        let number = self.heartbeat_number.fetch_add(1, Ordering::Relaxed);
        let committed_sequence = self.committed_sequence.load(Ordering::Relaxed);
        self.retry_while_unavailable("heartbeat", || async {
            self.store.backend.write_heartbeat(self.term, number).await?;
            let values = self.store.read_keys_through_log(&[LEADER_KEY, HEAD_KEY].map(str::to_owned)).await?;
            let [leader, head] = &values[..] else { return Ok(false) };
            // A head that is behind shows a restored store.
            Ok(leader.as_ref() == Some(&self.leader_value)
                && Head::decode(head.as_deref())?.sequence >= committed_sequence)
        })
        .await
    }

    /// Lets a standby take over at once. The caller must have stopped answering requests.
    pub async fn release_leader_key(&self) -> Result<(), StoreError> {
        let write = Write { key: LEADER_KEY.to_owned(), value: None };
        self.store.apply_transaction(&[self.build_leader_condition()], &[write]).await.map(drop)
    }

    fn build_leader_condition(&self) -> Condition {
        Condition { key: LEADER_KEY.to_owned(), value: Some(self.leader_value.clone()) }
    }

    /// Sets `key` to `next` together with `writes`, as the leader. `conditions` include the previous
    /// value of `key`. `next` is unique to this call, so its presence shows that a submission with an
    /// unknown outcome was applied.
    async fn advance_key(
        &self,
        key: &str,
        next: Option<Bytes>,
        mut conditions: Vec<Condition>,
        mut writes: Vec<Write>,
    ) -> Result<(), StoreError> {
        conditions.push(self.build_leader_condition());
        writes.push(Write { key: key.to_owned(), value: next.clone() });
        self.retry_while_unavailable(key, || async {
            let expected = [Some(self.leader_value.clone()), next.clone()];
            Ok(self.store.apply_transaction(&conditions, &writes).await?
                || self.store.read_keys_through_log(&[LEADER_KEY.to_owned(), key.to_owned()]).await?
                    == expected)
        })
        .await
    }

    /// Repeats `attempt` until it has an outcome: true if it proves the leadership, and false if that is lost.
    async fn retry_while_unavailable<Attempt: Future<Output = Result<bool, StoreError>>>(
        &self,
        key: &str,
        attempt: impl Fn() -> Attempt,
    ) -> Result<(), StoreError> {
        let start_time = Instant::now();
        let mut has_warned = false;
        loop {
            match attempt().await {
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
