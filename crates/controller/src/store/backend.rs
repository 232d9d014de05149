//! The interface that both databases implement.

use std::collections::BTreeMap;

use async_trait::async_trait;
use bytes::Bytes;

/// The records by key, as of one transaction.
pub type Records = BTreeMap<String, Bytes>;

/// The most keys in one read and the most writes in one transaction: etcd's default limit.
pub const MAX_OPERATION_COUNT: usize = 128;
/// A batch of writes ends with the one that exceeds this. etcd's default limit for a request is 1.5 MiB.
pub const MAX_TRANSACTION_BYTES: usize = 512 << 10;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// A write may or may not have been applied. The call may be repeated.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
    #[error("another controller has taken over, or the store was replaced")]
    Deposed,
    #[error("resigned, because {0}")]
    Resigned(&'static str),
    /// As with `Unavailable`, a write may have been applied.
    #[error(
        "etcd has reached its quota and accepts no write, so no controller can lead: as etcd's root user, compact \
         its history, run `etcdctl defrag` on each member, and then `etcdctl alarm disarm` (\"etcd is full\" in \
         docs/recovery.md)"
    )]
    Full,
    /// Repeating the call cannot help.
    #[error("{0}")]
    Fatal(String),
}

impl StoreError {
    pub fn new_damaged(cause: impl std::fmt::Display) -> Self {
        Self::Fatal(format!(
            "the control store is damaged: {cause}. This controller has changed nothing. Restore the store from a \
             backup, as \"Restore the control store\" in docs/recovery.md describes"
        ))
    }

    pub fn new_corrupt_key(key: &str) -> Self {
        Self::new_damaged(format_args!("the key {key:?} is corrupt or missing"))
    }
}

/// Holds if `key` has exactly this value, or is absent for `None`.
#[derive(Clone, Debug)]
pub struct Condition {
    pub key: String,
    pub value: Option<Bytes>,
}

/// Sets `key`, or deletes it for `None`. Values are never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    pub key: String,
    pub value: Option<Bytes>,
}

pub fn count_value_bytes(writes: &[Write]) -> usize {
    writes.iter().flat_map(|write| &write.value).map(Bytes::len).sum()
}

/// An opaque value that changes with each heartbeat of a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heartbeat(pub [i64; 2]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    pub size_bytes: u64,
    /// Above zero.
    pub quota_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compaction {
    Finished,
    /// The controller's user lacks the permission.
    Denied,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quorum {
    /// The database is embedded, or can lose any one member.
    Sufficient,
    SingleMember,
    /// The store has several voting members, and the loss of one that answers would end its quorum.
    AtRisk,
}

/// Where the database is in its own log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogPosition {
    /// The store is one local file.
    Local,
    /// etcd had committed the Raft entry `index` after `earlier_revision`, and before `later_revision` was read.
    Raft { index: u64, earlier_revision: u64, later_revision: u64 },
    /// etcd 3.6.0 to 3.6.11 tell only the root role.
    Forbidden,
}

/// A linearizable and durable key-value database.
#[async_trait]
pub trait Backend: Send + Sync {
    /// Whether other processes can use the database while this one has it open.
    fn is_shared(&self) -> bool;

    /// Reads the keys atomically.
    async fn read_keys(&self, keys: &[String]) -> Result<Vec<Option<Bytes>>, StoreError>;

    /// Like `read_keys`, but ordered among the writes by the database's consensus log. etcd before 3.4.42, 3.5.28 and
    /// 3.6.9 can answer `read_keys` with stale values after a process pause, so only this proves a leadership.
    async fn read_keys_through_log(&self, keys: &[String]) -> Result<Vec<Option<Bytes>>, StoreError> {
        self.read_keys(keys).await
    }

    /// Reads all keys from one snapshot, in order.
    async fn scan_keys(&self) -> Result<Vec<(String, Bytes)>, StoreError>;

    /// Applies all `writes`, which name distinct keys, if all `conditions` hold.
    ///
    /// The backend may submit the transaction more than once, so `writes` must falsify one of
    /// `conditions`, and `false` can mean that another submission was applied.
    async fn apply_transaction(&self, conditions: &[Condition], writes: &[Write])
    -> Result<bool, StoreError>;

    async fn read_log_position(&self) -> Result<LogPosition, StoreError> {
        Ok(LogPosition::Local)
    }

    /// Shows that the leader of `term` is alive, without using space. `number` increases by one with each
    /// heartbeat. Only a shared database needs it.
    async fn write_heartbeat(&self, _term: u64, _number: u64) -> Result<(), StoreError> {
        Ok(())
    }

    async fn read_heartbeat(&self, _term: u64) -> Result<Heartbeat, StoreError> {
        Ok(Heartbeat::default())
    }

    /// Overwrites what deleted and replaced values have left in the database's file, if this process owns it.
    async fn erase_free_space(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Returns `None` if the database has no quota.
    async fn measure_usage(&self) -> Result<Option<Usage>, StoreError> {
        Ok(None)
    }

    /// Asks each member of the database, and returns within a few seconds.
    async fn probe_quorum(&self) -> Quorum {
        Quorum::Sufficient
    }

    /// Discards the history from before the previous call, if the database keeps any.
    async fn compact_history(&self) -> Result<Compaction, StoreError> {
        Ok(Compaction::Finished)
    }
}
