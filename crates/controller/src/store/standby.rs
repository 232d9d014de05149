//! A controller that is not the leader: it mirrors the records and watches the leader's heartbeat.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use super::backend::{Backend, Condition, Heartbeat, Records, StoreError, Write};
use super::backlog::Backlog;
use super::checksum::{ChecksummedStore, DigestTracker, strip_checksum};
use super::layout::*;
use super::leadership::Leadership;
use super::migration::{is_migration_pending, migrate_store};
use super::snapshot::{apply_writes, read_records};

const LOG_ENTRIES_PER_READ: u64 = 32;
/// Each slow poll restarts the leader timeout. After this many without a change, at least three timeouts have passed.
const MAX_SLOW_POLL_COUNT: u32 = 6;

pub enum Election {
    Won(Arc<Leadership>, Records),
    /// Another controller leads, or its heartbeat has not expired yet.
    Following {
        leader_name: String,
    },
}

/// The election keys at one instant.
#[derive(Clone, PartialEq)]
struct Observation {
    format: Option<Bytes>,
    leader: Option<Bytes>,
    heartbeat: Heartbeat,
    checkpoint: Option<Bytes>,
    head: Head,
}

pub struct Standby {
    store: ChecksummedStore,
    name: String,
    leader_timeout: Duration,
    /// The terms of this process's attempts to lead that the store may still name.
    own_terms: Vec<u64>,
    is_first_observation: bool,
    has_seen_live_leader: bool,
    /// Takes over from a live leader, once.
    pub should_depose_leader: bool,
    /// Passes before each attempt to take over, so that any other standby is first.
    pub takeover_delay: Duration,
    /// The latest observation, and since when all observations have succeeded and equalled it.
    unchanged_since: Option<(Observation, Instant)>,
    /// The latest observation that differed from the one before it, and its time. Failed polls keep it.
    last_change: Option<(Observation, Instant)>,
    /// The polls since the latest change or failure that took half of the leader timeout.
    slow_poll_count: u32,
    mirror: Option<(Head, Records)>,
}

impl Standby {
    /// How often to call [`Self::poll_election`] in each leader timeout.
    pub const POLLS_PER_TIMEOUT: u32 = 10;

    pub fn new(backend: Arc<dyn Backend>, name: String, leader_timeout: Duration) -> Self {
        Self {
            store: ChecksummedStore { backend },
            name,
            leader_timeout,
            own_terms: Vec::new(),
            is_first_observation: true,
            has_seen_live_leader: false,
            should_depose_leader: false,
            takeover_delay: Duration::ZERO,
            unchanged_since: None,
            last_change: None,
            slow_poll_count: 0,
            mirror: None,
        }
    }

    /// Brings the mirror up to date, and takes over if the leader is gone. Call it periodically.
    pub async fn poll_election(&mut self) -> Result<Election, StoreError> {
        // While the store is unavailable the leader cannot renew either, so that time does not count.
        let previous = self.unchanged_since.take();
        let start_time = Instant::now();
        let observation = self.read_election_keys().await?;
        self.has_seen_live_leader |= previous.as_ref().is_some_and(|(previous, _)| *previous != observation);
        if self.last_change.as_ref().is_none_or(|(last, _)| *last != observation) {
            self.last_change = Some((observation.clone(), start_time));
        }
        let previous_time = previous.filter(|(previous, _)| *previous == observation).map(|(_, time)| time);
        let is_slow = start_time.elapsed() >= self.leader_timeout / 2;
        self.slow_poll_count = previous_time.map_or(0, |_| self.slow_poll_count + u32::from(is_slow));
        let unchanged_since = previous_time.filter(|_| !is_slow).unwrap_or_else(Instant::now);
        let leader = observation.leader.as_deref().and_then(decode_term_value);
        let is_leader_gone = leader.is_none_or(|(term, name)| {
            !self.store.backend.is_shared()
                || self.own_terms.contains(&term)
                // The leader was this controller's previous process.
                || (self.is_first_observation && name == self.name)
        });
        let is_leader_silent = start_time.saturating_duration_since(unchanged_since) >= self.leader_timeout
            || self.slow_poll_count >= MAX_SLOW_POLL_COUNT;
        let leader_name = leader.map_or("", |(_, name)| name).to_owned();
        self.update_mirror(observation.head).await?;
        let takeover = if is_leader_gone || is_leader_silent || self.should_depose_leader {
            // The takeover is conditional on `observation`, so it fails if another has happened meanwhile.
            if !self.takeover_delay.is_zero() {
                tokio::time::sleep(self.takeover_delay).await;
            }
            self.take_over(&observation).await
        } else {
            Ok(None)
        };
        if let Ok(Some((leadership, records))) = takeover {
            self.is_first_observation = false;
            let is_leader_live = std::mem::take(&mut self.should_depose_leader);
            if !is_leader_gone {
                self.wait_for_previous_lease(&observation, &leadership, is_leader_live).await?;
            }
            return Ok(Election::Won(Arc::new(leadership), records));
        }
        // A full store keeps failing the takeover, so that this controller never passes for a standby.
        if let Ok(_) | Err(StoreError::Full) = takeover {
            self.unchanged_since = Some((observation, unchanged_since));
        }
        takeover?;
        self.is_first_observation = false;
        Ok(Election::Following { leader_name })
    }

    /// A takeover cannot be conditional on the heartbeat. If the silent leader wrote one just before it, that
    /// leader answers reads for another timeout, during which this one must change nothing.
    async fn wait_for_previous_lease(
        &self,
        observation: &Observation,
        leadership: &Leadership,
        is_leader_live: bool,
    ) -> Result<(), StoreError> {
        let wait = async {
            if is_leader_live
                || self.read_heartbeat(observation.leader.as_deref()).await.ok()
                    != Some(observation.heartbeat)
            {
                tokio::time::sleep(self.leader_timeout).await;
            }
        };
        tokio::select! {
            () = wait => Ok(()),
            error = leadership.renew_until_lost() => Err(error),
        }
    }

    async fn read_heartbeat(&self, leader: Option<&[u8]>) -> Result<Heartbeat, StoreError> {
        match leader.and_then(decode_term_value) {
            Some((term, _)) => self.store.backend.read_heartbeat(term).await,
            None => Ok(Heartbeat::default()),
        }
    }

    /// Whether another controller has written to the store between two polls. A restored store still names the
    /// leader of its backup, which is silent.
    pub fn has_seen_live_leader(&self) -> bool {
        self.has_seen_live_leader
    }

    /// Returns when the previous leader was last seen to write, or else when this standby first saw its final state.
    pub fn get_last_change_time(&self) -> Option<Instant> {
        self.last_change.as_ref().map(|(_, time)| *time)
    }

    /// Returns the records as of the last poll.
    pub fn get_records(&self) -> Option<&Records> {
        self.mirror.as_ref().map(|(_, records)| records)
    }

    async fn read_election_keys(&self) -> Result<Observation, StoreError> {
        let backend = &*self.store.backend;
        let keys = [FORMAT_KEY, LEADER_KEY, CHECKPOINT_KEY, HEAD_KEY].map(str::to_owned);
        let mut values = backend.read_keys(&keys).await?;
        while is_migration_pending(values.first().and_then(Option::as_ref)) {
            migrate_store(backend, &self.name, self.leader_timeout).await?;
            values = backend.read_keys(&keys).await?;
        }
        let mut values = <[_; 4]>::try_from(values).map_err(|values| {
            StoreError::Unavailable(format!("read 4 keys and got {} values", values.len()))
        })?;
        check_format(values[0].as_ref(), values.iter().all(Option::is_none))?;
        for (key, value) in keys.iter().zip(&mut values) {
            *value = value.take().map(|value| strip_checksum(key, value)).transpose()?;
        }
        let [format, leader, checkpoint, head] = values;
        let heartbeat = self.read_heartbeat(leader.as_deref()).await?;
        Ok(Observation { format, leader, heartbeat, checkpoint, head: Head::decode(head.as_deref())? })
    }

    /// Succeeds only if the store is still as observed and the mirror is exactly current.
    async fn take_over(
        &mut self,
        observation: &Observation,
    ) -> Result<Option<(Leadership, Records)>, StoreError> {
        let head = observation.head;
        let Some((_, records)) = self.mirror.as_ref().filter(|(mirror_head, _)| *mirror_head == head) else {
            return Ok(None);
        };
        let digests = DigestTracker::from_records(records);
        head.digest.check(digests.get_digest())?;
        let sequences = list_unflushed_sequences(observation.checkpoint.as_deref(), head)?;
        let Some(entries) = self.read_log(sequences).await? else { return Ok(None) };
        let mut backlog = Backlog::default();
        entries.into_iter().for_each(|entry| backlog.push_entry(entry));
        let term = rand::random();
        let current_term = observation.leader.as_deref().and_then(decode_term_value).map(|(term, _)| term);
        self.own_terms.retain(|term| Some(*term) == current_term);
        self.own_terms.push(term);
        let leader_value = encode_term_value(term, &self.name);
        let conditions = [
            (FORMAT_KEY, observation.format.clone()),
            (LEADER_KEY, observation.leader.clone()),
            (CHECKPOINT_KEY, observation.checkpoint.clone()),
            (HEAD_KEY, head.encode()),
        ]
        .map(|(key, value)| Condition { key: key.to_owned(), value });
        let writes = [
            (FORMAT_KEY, Bytes::from_static(FORMAT_VERSION.as_bytes())),
            (LEADER_KEY, leader_value.clone()),
            (CHECKPOINT_KEY, encode_checkpoint(term, head.sequence - backlog.count_entries(), 0)),
        ]
        .map(|(key, value)| Write { key: key.to_owned(), value: Some(value) });
        let start_time = Instant::now();
        if !self.store.apply_transaction(&conditions, &writes).await?
            && self.read_election_keys().await?.leader.as_ref() != Some(&leader_value)
        {
            return Ok(None);
        }
        let leadership = Leadership::new(
            self.store.clone(),
            term,
            leader_value,
            (head, digests),
            backlog,
            start_time,
            self.leader_timeout,
        );
        Ok(self.mirror.take().map(|(_, records)| (leadership, records)))
    }

    async fn update_mirror(&mut self, store_head: Head) -> Result<(), StoreError> {
        if self.replay_log(store_head).await? {
            return Ok(());
        }
        self.mirror = None;
        self.mirror = Some(read_records(&self.store).await?);
        Ok(())
    }

    /// Returns false if the log does not lead from the mirror to `store_head`.
    async fn replay_log(&mut self, store_head: Head) -> Result<bool, StoreError> {
        let Some((mirror_head, _)) = self.mirror else { return Ok(false) };
        let entries = self.read_log(mirror_head.sequence + 1..=store_head.sequence).await?;
        let (Some(entries), Some((head, records))) = (entries, &mut self.mirror) else { return Ok(false) };
        for entry in entries {
            if entry.previous != *head {
                return Ok(false);
            }
            apply_writes(records, entry.writes);
            *head = entry.head;
        }
        Ok(*head == store_head)
    }

    /// Returns `None` if the log no longer holds all of `sequences`.
    async fn read_log(&self, sequences: RangeInclusive<u64>) -> Result<Option<Vec<LogEntry>>, StoreError> {
        let mut entries = Vec::new();
        for first in sequences.clone().step_by(LOG_ENTRIES_PER_READ as usize) {
            let chunk = first..=(first + LOG_ENTRIES_PER_READ - 1).min(*sequences.end());
            let keys: Vec<_> = chunk.clone().map(get_log_key).collect();
            for (sequence, value) in chunk.zip(self.store.read_keys(&keys).await?) {
                let Some(entry) = LogEntry::decode(value.as_deref(), sequence) else { return Ok(None) };
                entries.push(entry);
            }
        }
        Ok(Some(entries))
    }
}
