//! An association: its queues, its notices, its round trips and its end.

use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::{HostId, Timestamp};

use super::inventory::Host;
use super::scans::Scans;
use super::{ChangeCount, ConnectionKey, MAX_IO_QUEUE_COUNT, MAX_NSID, NvmeServer, Output};
use crate::codec::{AnaEntry, AnaState, Notice, Status, property};

/// Linux closes its I/O queues first and then shuts the controller down through the admin queue.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// Added to the host's keep-alive timeout.
pub(super) const KEEP_ALIVE_GRANULARITY: Duration = Duration::from_secs(1);
/// Applies to a discovery association without a keep-alive timeout.
const DISCOVERY_IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// NANAGRPID. On every notice Linux walks the controller's namespaces once for each group.
pub(super) const MAX_GROUP_COUNT: usize = 1024;

pub(super) enum Subsystem {
    Discovery { host_nqn: String },
    Host(HostId),
}

/// How far the host has taken an association. One that ends as `Identified` counts as rejected for its controller ID.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Setup {
    Connected,
    Identified,
    /// The host has asked for I/O queues.
    Accepted,
}

pub(super) struct Association {
    pub subsystem: Subsystem,
    pub setup: Setup,
    /// The CC property.
    pub configuration: u64,
    pub io_queues: Vec<(u16, ConnectionKey)>,
    /// Set when I/O has stopped for good and only the admin queue remains.
    pub shutdown_deadline: Option<Timestamp>,
    /// When the host first identified each namespace.
    pub identified_namespaces: FxHashMap<u32, ChangeCount>,
    pub scans: Scans,
    /// Stops growing when it has more entries than the log page.
    pub changed_namespaces: Vec<u32>,
    pub ana_log_read_at: ChangeCount,

    pub event_request_id: Option<u16>,
    /// Bit sets of `Notice::get_mask`.
    pub enabled_notices: u32,
    pub pending_notices: u32,
    /// Sent, and the host has not read the log page since.
    pub masked_notices: u32,

    /// The start of the newest completed round trip.
    pub confirmed_at: ChangeCount,
    /// The newest transition to optimized among the host's volumes.
    pub required_confirmation: ChangeCount,
    /// When the notice was sent that the next Asynchronous Event Request answers.
    pub notice_sent_at: ChangeCount,

    /// Commands that wait for a path state or a round trip.
    pub held_commands: Vec<usize>,
}

impl Association {
    pub fn new(subsystem: Subsystem, created_at: ChangeCount) -> Self {
        Self {
            subsystem,
            setup: Setup::Connected,
            configuration: 0,
            io_queues: Vec::new(),
            shutdown_deadline: None,
            identified_namespaces: FxHashMap::default(),
            scans: Scans::default(),
            changed_namespaces: Vec::new(),
            ana_log_read_at: ChangeCount::default(),
            event_request_id: None,
            enabled_notices: 0,
            pending_notices: 0,
            masked_notices: 0,
            confirmed_at: created_at,
            required_confirmation: created_at,
            notice_sent_at: created_at,
            held_commands: Vec::new(),
        }
    }

    pub fn get_host(&self) -> Option<HostId> {
        match self.subsystem {
            Subsystem::Discovery { .. } => None,
            Subsystem::Host(host) => Some(host),
        }
    }

    pub fn is_enabled(&self) -> bool {
        self.configuration & property::CONFIGURATION_ENABLE != 0
    }

    pub fn add_io_queue(&mut self, queue_id: u16, key: ConnectionKey) -> Result<(), Status> {
        if queue_id > MAX_IO_QUEUE_COUNT {
            return Err(Status::CONNECT_INVALID_PARAMETERS);
        }
        // A delayed Connect of an older association causes each of these, so a retry can succeed.
        if !self.is_enabled()
            || self.shutdown_deadline.is_some()
            || self.io_queues.iter().any(|(id, _)| *id == queue_id)
        {
            return Err(Status::CONNECT_CONTROLLER_BUSY);
        }
        self.io_queues.push((queue_id, key));
        self.setup = Setup::Accepted;
        Ok(())
    }

    fn select_notice(&self) -> Option<Notice> {
        let mut sendable_notices = self.pending_notices & !self.masked_notices;
        // Writes wait for this round trip, so it does not wait for the host to read the log.
        if self.confirmed_at < self.required_confirmation {
            sendable_notices |= Notice::AnaChanged.get_mask();
        }
        Notice::ALL
            .into_iter()
            .find(|notice| sendable_notices & self.enabled_notices & notice.get_mask() != 0)
    }
}

impl Host {
    pub(super) fn has_shared_groups(&self) -> bool {
        self.namespaces.len() > MAX_GROUP_COUNT
    }

    /// A namespace is in a group of its own, or in that of its state if groups are shared.
    pub(super) fn build_ana_entry(&self, nsid: u32, state: AnaState) -> AnaEntry {
        let group_id = if self.has_shared_groups() { MAX_NSID - state as u32 } else { nsid };
        AnaEntry { nsid, group_id, state }
    }
}

impl NvmeServer {
    pub(super) fn raise_notice(&mut self, key: ConnectionKey, notice: Notice) {
        if let Some(association) = self.associations.get_mut(&key) {
            association.pending_notices |= notice.get_mask();
            self.notified_associations.push(key);
        }
    }

    pub(super) fn send_notice(&mut self, key: ConnectionKey) {
        if let Some(association) = self.associations.get_mut(&key)
            && let Some(notice) = association.select_notice()
            && let Some(command_id) = association.event_request_id.take()
        {
            association.pending_notices &= !notice.get_mask();
            association.masked_notices |= notice.get_mask();
            association.notice_sent_at = self.change_count;
            self.complete_command(key, command_id, notice.to_result());
        }
    }

    /// A host may have one request outstanding, so a new one proves that it received the last notice.
    pub(super) fn handle_event_request(
        &mut self,
        now: Timestamp,
        key: ConnectionKey,
        id: u16,
    ) -> Result<(), Status> {
        let association = self.associations.get_mut(&key).ok_or(Status::INTERNAL_ERROR)?;
        if association.event_request_id.is_some() {
            return Err(Status::EVENT_REQUEST_LIMIT_EXCEEDED);
        }
        association.event_request_id = Some(id);
        let (started_at, host) = (association.notice_sent_at, association.get_host());
        self.notified_associations.push(key);
        self.complete_round_trip(now, key, started_at);
        self.advance_contested_host(now, host);
        Ok(())
    }

    pub(super) fn complete_round_trip(
        &mut self,
        now: Timestamp,
        key: ConnectionKey,
        started_at: ChangeCount,
    ) {
        if let Some(association) = self.associations.get_mut(&key)
            && started_at > association.confirmed_at
        {
            association.confirmed_at = started_at;
            self.readmit_held_commands(now, key);
        }
    }

    /// Closes the I/O queues for good and discards every command that has not been submitted.
    pub(super) fn stop_io(&mut self, now: Timestamp, key: ConnectionKey) {
        let Some(association) = self.associations.get_mut(&key) else { return };
        association.shutdown_deadline.get_or_insert(now + SHUTDOWN_TIMEOUT);
        association.held_commands.clear();
        let Some(host) = association.get_host() else { return };
        // An evicted association has been replaced by now.
        if let Some(host) = self.hosts.get_mut(&host).filter(|host| host.association == Some(key))
            && (!association.io_queues.is_empty() || host.initiators.disconnected_at.is_none())
        {
            host.initiators.disconnected_at = Some(now);
        }
        for (_, queue_key) in std::mem::take(&mut association.io_queues) {
            self.close_connection(now, queue_key);
        }
        self.abandon_commands(key);
        self.report_host_connection(host);
    }

    pub(super) fn end_association(&mut self, now: Timestamp, key: ConnectionKey) {
        self.stop_io(now, key);
        self.close_connection(now, key);
        let Some(Association { subsystem, setup, .. }) = self.associations.remove(&key) else { return };
        match subsystem {
            Subsystem::Discovery { host_nqn } => {
                self.discovery_association_count -= 1;
                if let Some(keys) = self.discovery_associations.get_mut(&host_nqn) {
                    keys.retain(|other_key| *other_key != key);
                    if keys.is_empty() {
                        self.discovery_associations.remove(&host_nqn);
                    }
                }
            }
            Subsystem::Host(host_id) => {
                if let Some(host) = self.hosts.get_mut(&host_id) {
                    host.rejection_count =
                        host.rejection_count.wrapping_add((setup == Setup::Identified).into());
                    host.association.take_if(|current_key| *current_key == key);
                    host.initiators.declared_initiator = None;
                }
                self.report_host_status(host_id);
                self.remove_host_if_unused(host_id);
            }
        }
    }

    /// Emits `HostConnection` if the host's state differs from the last one emitted.
    pub(super) fn report_host_connection(&mut self, host_id: HostId) {
        let Some(host) = self.hosts.get_mut(&host_id) else { return };
        let association = host.association.and_then(|key| self.associations.get(&key));
        let is_connected =
            host.is_assigned && association.is_some_and(|current| !current.io_queues.is_empty());
        if std::mem::replace(&mut host.is_connected, is_connected) != is_connected {
            self.outputs.push_back(Output::HostConnection { host: host_id, is_connected });
            self.report_host_status(host_id);
            self.report_prepared_volumes();
        }
    }

    pub(super) fn expire_associations(&mut self, now: Timestamp) {
        let mut expired_keys = Vec::new();
        let mut holding_keys = Vec::new();
        let mut scanning_keys = Vec::new();
        for (key, association) in &self.associations {
            scanning_keys.extend(association.scans.has_pending_work().then_some(*key));
            if association.shutdown_deadline.is_some_and(|deadline| now >= deadline) {
                expired_keys.push(*key);
            } else if self.is_keep_alive_expired(now, *key, association) {
                tracing::info!(host = ?association.get_host(), "the keep-alive timer of an association expired");
                expired_keys.push(*key);
            } else if !association.held_commands.is_empty() {
                holding_keys.push(*key);
            }
        }
        for key in expired_keys {
            self.end_association(now, key);
        }
        for key in holding_keys {
            self.expire_held_commands(now, key);
        }
        for key in scanning_keys {
            self.advance_scans(now, key);
        }
    }

    fn is_keep_alive_expired(&self, now: Timestamp, key: ConnectionKey, association: &Association) -> bool {
        let Some(admin_queue) = self.connections.get(&key) else { return true };
        let timeout = match (admin_queue.keep_alive_timeout_ms, association.get_host()) {
            (0, Some(_)) => return false,
            (0, None) => DISCOVERY_IDLE_TIMEOUT,
            (timeout_ms, _) => Duration::from_millis(timeout_ms.into()) + KEEP_ALIVE_GRANULARITY,
        };
        let io_queues =
            association.io_queues.iter().filter_map(|(_, queue_key)| self.connections.get(queue_key));
        io_queues.chain([admin_queue]).all(|queue| now >= queue.last_received_time + timeout)
    }
}
