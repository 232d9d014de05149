//! The etcd backend.
//!
//! A call goes to the member that answered last. If that one fails or is slow, the call also goes to
//! the next, and the first answer counts. A frozen member therefore costs `HEDGE_DELAY` once, and a
//! store that is merely slow is never cut short. Attempts continue until the call's timeout, because
//! etcd drops a proposal silently when its own leader has failed.

mod heartbeat;
mod member;
mod messages;
mod quorum;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use prost::Message;
use tokio::time::{Instant, MissedTickBehavior, timeout};
use tonic::{Code, Status};

use self::member::Member;
use self::messages::*;
use super::backend::{
    Backend, Compaction, Condition, Heartbeat, LogPosition, Quorum, StoreError, Usage, Write,
};

const HEDGE_DELAY: Duration = Duration::from_millis(400);
/// A page of a scan takes long even on a healthy member.
const SCAN_HEDGE_DELAY: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// etcd 3.4 walks the index of the whole remaining range for every page, so pages are large.
const SCAN_PAGE_SIZE: i64 = 50_000;
/// etcd's default for `--quota-backend-bytes`.
const DEFAULT_QUOTA_BYTES: u64 = 2 << 30;
/// No controller ever sets this key.
const ABSENT_KEY: &str = "absent";

#[derive(Clone, Debug, Default)]
pub struct EtcdConfig {
    pub endpoints: Vec<String>,
    /// The directory that holds the cluster's keys, such as `/voldrain`.
    pub prefix: String,
    pub ca_file: Option<PathBuf>,
    /// The certificate file and the key file.
    pub client_certificate: Option<(PathBuf, PathBuf)>,
    /// The user name and the password file.
    pub user: Option<(String, PathBuf)>,
    /// The quota of members that do not report theirs.
    pub quota_bytes: Option<NonZeroU64>,
}

pub struct EtcdBackend {
    config: EtcdConfig,
    /// Ends with a slash.
    key_prefix: String,
    members: Vec<Member>,
    preferred_index: AtomicUsize,
    latest_revision: AtomicI64,
    next_compaction_revision: AtomicI64,
    is_member_list_denied: AtomicBool,
}

impl EtcdBackend {
    async fn read_member_statuses(&self) -> Vec<Result<StatusResponse, Status>> {
        futures::future::join_all(
            self.members.iter().map(|member| self.call_member(member, STATUS_METHOD, ())),
        )
        .await
    }

    /// Checks the configuration without connecting.
    pub fn new(config: EtcdConfig) -> Result<Self, StoreError> {
        if config.endpoints.is_empty() {
            return Err(StoreError::Fatal("the etcd store needs etcd_endpoints".to_owned()));
        }
        let members = config.endpoints.iter().map(|url| Member::new(url, &config));
        Ok(Self {
            members: members.collect::<Result<_, _>>().map_err(StoreError::Fatal)?,
            key_prefix: format!("{}/", config.prefix.trim_end_matches('/')),
            config,
            preferred_index: AtomicUsize::default(),
            latest_revision: AtomicI64::default(),
            next_compaction_revision: AtomicI64::default(),
            is_member_list_denied: AtomicBool::default(),
        })
    }

    fn add_prefix(&self, key: &str) -> String {
        [&self.key_prefix, key].concat()
    }

    async fn call_method<Q, R>(
        &self,
        method: &'static str,
        request: Q,
        hedge_delay: Duration,
    ) -> Result<R, StoreError>
    where
        Q: Message + Clone + 'static,
        R: Message + Default + 'static,
    {
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let member_count = self.members.len();
        let mut attempts = (first_index..).map(|position| {
            let (index, request) = (position % member_count, request.clone());
            async move { (index, self.members[index].call_method(&self.config, method, request).await) }
        });
        let mut errors = vec!["no answer".to_owned(); member_count];
        let run_attempts = async {
            let mut running = FuturesUnordered::from_iter(attempts.next());
            let mut hedge_timer = tokio::time::interval_at(Instant::now() + hedge_delay, hedge_delay);
            hedge_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
            let mut failure_count = 0;
            loop {
                tokio::select! {
                    biased;
                    outcome = running.next() => match outcome? {
                        (index, Ok(response)) => return Some((index, Ok(response))),
                        (index, Err(status)) if status.message() == NO_SPACE_ERROR => {
                            return Some((index, Err(StoreError::Full)));
                        }
                        (index, Err(status)) => {
                            errors[index] = describe_status(&status);
                            failure_count += 1;
                        }
                    },
                    _ = hedge_timer.tick() => failure_count = 0,
                }
                // Once every member has failed, the next attempt waits for the timer.
                if failure_count < member_count {
                    running.extend(attempts.next());
                }
            }
        };
        if let Ok(Some((index, result))) = timeout(CALL_TIMEOUT, run_attempts).await {
            self.preferred_index.store(index, Ordering::Relaxed);
            return result;
        }
        let descriptions: Vec<_> = self
            .members
            .iter()
            .zip(errors)
            .map(|(member, error)| format!("{}: {error}", member.url))
            .collect();
        Err(StoreError::Unavailable(descriptions.join("; ")))
    }

    /// Makes one attempt on one member.
    async fn call_member<Q, R>(&self, member: &Member, method: &'static str, request: Q) -> Result<R, Status>
    where
        Q: Message + 'static,
        R: Message + Default + 'static,
    {
        let result = timeout(CALL_TIMEOUT, member.call_method(&self.config, method, request)).await;
        result.unwrap_or_else(|_| Err(Status::deadline_exceeded("no answer")))
    }

    async fn run_transaction(
        &self,
        compares: Vec<Compare>,
        operations: impl Iterator<Item = Operation>,
    ) -> Result<TransactionResponse, StoreError> {
        let operations =
            operations.map(|operation| OperationRequest { operation: Some(operation) }).collect();
        let response: TransactionResponse = self
            .call_method(TRANSACTION_METHOD, TransactionRequest { compares, operations }, HEDGE_DELAY)
            .await?;
        if let Some(header) = &response.header {
            self.latest_revision.store(header.revision, Ordering::Relaxed);
        }
        Ok(response)
    }

    /// Returns the values of `keys`, from a transaction that ends with `write`.
    async fn read_in_transaction(
        &self,
        keys: &[String],
        write: Option<Operation>,
    ) -> Result<Vec<Option<Bytes>>, StoreError> {
        let reads = keys.iter().map(|key| {
            Operation::Range(RangeRequest { key: self.add_prefix(key), ..RangeRequest::default() })
        });
        let response = self.run_transaction(Vec::new(), reads.chain(write)).await?;
        let responses = response.responses.into_iter().take(keys.len());
        Ok(responses.map(|response| Some(response.range?.entries.pop()?.value)).collect())
    }
}

#[async_trait]
impl Backend for EtcdBackend {
    fn is_shared(&self) -> bool {
        true
    }

    async fn read_keys(&self, keys: &[String]) -> Result<Vec<Option<Bytes>>, StoreError> {
        self.read_in_transaction(keys, None).await
    }

    /// etcd commits a transaction through Raft if it has a write. Deleting an absent key adds no revision, and is
    /// allowed at the quota.
    async fn read_keys_through_log(&self, keys: &[String]) -> Result<Vec<Option<Bytes>>, StoreError> {
        let deletion = Operation::Delete(DeleteRequest { key: self.add_prefix(ABSENT_KEY) });
        self.read_in_transaction(keys, Some(deletion)).await
    }

    async fn scan_keys(&self) -> Result<Vec<(String, Bytes)>, StoreError> {
        let mut request = RangeRequest {
            key: self.key_prefix.clone(),
            // '0' is the successor of '/'.
            range_end: format!("{}0", self.key_prefix.trim_end_matches('/')),
            limit: SCAN_PAGE_SIZE,
            revision: 0,
        };
        let mut entries = Vec::new();
        loop {
            let page: RangeResponse =
                self.call_method(RANGE_METHOD, request.clone(), SCAN_HEDGE_DELAY).await?;
            if request.revision == 0 {
                request.revision = page.header.map_or(0, |header| header.revision);
            }
            if let Some(last) = page.entries.last() {
                request.key = format!("{}\0", last.key);
            }
            let prefix_length = self.key_prefix.len();
            entries.extend(
                page.entries.into_iter().map(|mut entry| (entry.key.split_off(prefix_length), entry.value)),
            );
            if !page.has_more {
                return Ok(entries);
            }
        }
    }

    async fn apply_transaction(
        &self,
        conditions: &[Condition],
        writes: &[Write],
    ) -> Result<bool, StoreError> {
        let compares = conditions.iter().map(|condition| {
            let key = self.add_prefix(&condition.key);
            match &condition.value {
                Some(value) => {
                    Compare { target: COMPARE_TARGET_VALUE, key, version: None, value: Some(value.clone()) }
                }
                None => Compare { target: COMPARE_TARGET_VERSION, key, version: Some(0), value: None },
            }
        });
        let operations = writes.iter().map(|write| {
            let key = self.add_prefix(&write.key);
            match &write.value {
                Some(value) => Operation::Put(PutRequest { key, value: value.clone() }),
                None => Operation::Delete(DeleteRequest { key }),
            }
        });
        Ok(self.run_transaction(compares.collect(), operations).await?.succeeded)
    }

    async fn read_log_position(&self) -> Result<LogPosition, StoreError> {
        // A status is not linearizable. Reads on the same member before and after it bound its revision.
        let member = &self.members[self.preferred_index.load(Ordering::Relaxed)];
        let read_revision = async || {
            let request = RangeRequest { key: self.key_prefix.clone(), ..RangeRequest::default() };
            let response: RangeResponse = member.call_method(&self.config, RANGE_METHOD, request).await?;
            Ok::<_, Status>(response.header.map_or(0, |header| header.revision as u64))
        };
        let read_position = async {
            let earlier_revision = read_revision().await?;
            match member.call_method(&self.config, STATUS_METHOD, ()).await {
                Ok(StatusResponse { raft_index: index, .. }) => {
                    Ok(LogPosition::Raft { index, earlier_revision, later_revision: read_revision().await? })
                }
                Err(status) if is_denial(&status) => Ok(LogPosition::Forbidden),
                Err(status) => Err(status),
            }
        };
        match timeout(SCAN_HEDGE_DELAY, read_position).await {
            Ok(result) => result.map_err(|status| StoreError::Unavailable(describe_status(&status))),
            Err(_) => Err(StoreError::Unavailable(format!("{}: no answer", member.url))),
        }
    }

    async fn write_heartbeat(&self, term: u64, number: u64) -> Result<(), StoreError> {
        self.rotate_leases(term, number).await
    }

    async fn read_heartbeat(&self, term: u64) -> Result<Heartbeat, StoreError> {
        self.read_leases(term).await
    }

    /// Returns the member that is nearest to its quota, because one full member stops all writes.
    async fn measure_usage(&self) -> Result<Option<Usage>, StoreError> {
        let results = self.read_member_statuses().await;
        if let Some(Err(status)) = results.first().filter(|_| results.iter().all(Result::is_err)) {
            return Err(StoreError::Unavailable(describe_status(status)));
        }
        let usages = results.into_iter().flatten().filter_map(|status| {
            let quota_bytes = match u64::try_from(status.quota_bytes).ok()? {
                0 => self.config.quota_bytes.map_or(DEFAULT_QUOTA_BYTES, NonZeroU64::get),
                quota_bytes => quota_bytes,
            };
            Some(Usage { size_bytes: status.size_bytes.try_into().ok()?, quota_bytes })
        });
        Ok(usages.min_by_key(|usage| usage.quota_bytes.saturating_sub(usage.size_bytes)))
    }

    async fn probe_quorum(&self) -> Quorum {
        self.probe_members().await
    }

    async fn compact_history(&self) -> Result<Compaction, StoreError> {
        let latest_revision = self.latest_revision.load(Ordering::Relaxed);
        let revision = self.next_compaction_revision.swap(latest_revision, Ordering::Relaxed);
        if revision == 0 {
            return Ok(Compaction::Finished);
        }
        let member = &self.members[self.preferred_index.load(Ordering::Relaxed)];
        match self.call_member(member, COMPACT_METHOD, CompactionRequest { revision }).await {
            Ok(()) => Ok(Compaction::Finished),
            // Another client has already compacted further.
            Err(status) if status.code() == Code::OutOfRange => Ok(Compaction::Finished),
            Err(status) if status.code() == Code::PermissionDenied => Ok(Compaction::Denied),
            Err(status) => {
                Err(StoreError::Unavailable(format!("{}: {}", member.url, describe_status(&status))))
            }
        }
    }
}

/// Not all releases set the status code.
fn is_denial(status: &Status) -> bool {
    status.code() == Code::PermissionDenied || status.message().contains("permission denied")
}

fn describe_status(status: &Status) -> String {
    let root_cause = std::iter::successors(std::error::Error::source(status), |error| error.source()).last();
    root_cause.map_or_else(|| status.message().to_owned(), ToString::to_string)
}
