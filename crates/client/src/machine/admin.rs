//! The admin queue of a connected association: notices, Keep Alive and the discovery log.

use std::time::Duration;

use voldrain_nvme::codec::{
    self, DiscoveryEntry, DiscoveryHeader, DiscoveryLog, MalformedData, Operation, SUBSYSTEM_NVM,
    TRANSPORT_TCP, log_id,
};

use super::Shared;
use super::association::{Association, Failure, Notice};
use super::discovery::DiscoveredPort;
use super::namespaces::ScanStep;
use super::queue::{MAX_RECEIVE_BYTES, Payload};
use super::setup::SetupStep;
use crate::Endpoint;

/// The entries requested beyond the known size of the discovery log, so that one read usually suffices.
const SPARE_DISCOVERY_ENTRY_COUNT: usize = 4;

/// Why a command was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Io { request_index: usize, nsid: u32 },
    Setup(SetupStep),
    Scan(ScanStep),
    EventRequest,
    KeepAlive,
    SilentPathReport,
    AnaLog { serial: u64 },
    DiscoveryLog,
}

impl std::fmt::Display for Purpose {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Setup(step) => write!(formatter, "{step:?}"),
            _ => write!(formatter, "{self:?}"),
        }
    }
}

impl From<MalformedData> for Failure {
    fn from(error: MalformedData) -> Self {
        Self::Broken(error.to_string())
    }
}

impl Association {
    pub(super) fn send_admin(&mut self, shared: &mut Shared, purpose: Purpose, operation: Operation) {
        let payload = match operation {
            Operation::Identify { .. } => Payload::Receive(codec::IDENTIFY_BYTES),
            Operation::GetLogPage { length, .. } => Payload::Receive(length as usize),
            _ => Payload::None,
        };
        self.admin_queue.send_command(shared, purpose, operation, payload);
    }

    pub(super) fn read_log(
        &mut self,
        shared: &mut Shared,
        purpose: Purpose,
        log_id: u8,
        length_bytes: usize,
    ) {
        let operation =
            Operation::GetLogPage { log_id, retain_event: false, offset: 0, length: length_bytes as u64 };
        self.send_admin(shared, purpose, operation);
    }

    fn has_admin_command(&self, expected: Purpose) -> bool {
        self.admin_queue.iter_commands().any(|(purpose, _)| purpose == expected)
    }

    pub(super) fn request_event(&mut self, shared: &mut Shared) {
        self.send_admin(shared, Purpose::EventRequest, Operation::AsynchronousEventRequest);
    }

    pub(super) fn handle_event(&mut self, shared: &mut Shared, result: u64) {
        // First, because a new target holds this host's writes until the request arrives.
        self.request_event(shared);
        match (codec::Notice::from_result(result), self.subsystem_nqn.is_some()) {
            (Some(codec::Notice::AnaChanged), true) => self.read_ana_log(shared),
            (Some(codec::Notice::NamespacesChanged), true) => self.request_scan(shared),
            (Some(codec::Notice::DiscoveryChanged), false) => self.read_discovery_log(shared),
            _ => {}
        }
    }

    /// All associations of a host share one tick, so an idle host wakes once an interval.
    pub(super) fn schedule_keep_alive(&mut self, shared: &Shared) {
        let interval = shared.settings.config.keep_alive_interval;
        let elapsed_ns = (shared.now + shared.keep_alive_phase).as_nanos() % interval.as_nanos();
        self.next_keep_alive_at = Some(shared.now + interval - Duration::from_nanos(elapsed_ns as u64));
    }

    pub(super) fn send_keep_alive(&mut self, shared: &mut Shared) {
        if !self.has_admin_command(Purpose::KeepAlive) {
            self.last_keep_alive_at = shared.now;
            self.round_trips.pending_since = Some(shared.now);
            self.send_admin(shared, Purpose::KeepAlive, Operation::KeepAlive);
        }
    }

    /// Whether the node is one of voldrain's, and owes no answer itself.
    pub fn can_take_report(&self) -> bool {
        self.controller.is_voldrain && self.get_oldest_admin_time().is_none()
    }

    /// Names the silent NVMe controller `controller_id`.
    pub fn report_silent_path(&mut self, shared: &mut Shared, controller_id: u16) {
        let operation =
            Operation::SetFeature { feature: codec::feature::SILENT_PATH, value: controller_id.into() };
        self.send_admin(shared, Purpose::SilentPathReport, operation);
    }

    /// Sends a Keep Alive ahead of the tick, at most once in `stall_timeout`.
    pub fn probe_liveness(&mut self, shared: &mut Shared) {
        if self.last_keep_alive_at + shared.settings.config.stall_timeout <= shared.now {
            self.send_keep_alive(shared);
        }
    }

    /// Reads the whole log with one command, so that it is of one generation.
    pub(super) fn read_discovery_log(&mut self, shared: &mut Shared) {
        self.is_discovery_log_stale = self.has_admin_command(Purpose::DiscoveryLog);
        if !self.is_discovery_log_stale {
            let length_bytes = self.discovery_log_bytes + SPARE_DISCOVERY_ENTRY_COUNT * DiscoveryEntry::SIZE;
            let length_bytes = length_bytes.min(self.controller.max_transfer_bytes as usize);
            self.read_log(shared, Purpose::DiscoveryLog, log_id::DISCOVERY, length_bytes);
        }
    }

    pub(super) fn apply_discovery_log(&mut self, shared: &mut Shared, data: &[u8]) -> Result<(), Failure> {
        let record_count = DiscoveryHeader::decode(data)?.record_count;
        let max_record_count =
            MAX_RECEIVE_BYTES.min(self.controller.max_transfer_bytes as usize) / DiscoveryEntry::SIZE - 1;
        if record_count > max_record_count as u64 {
            return Err(Failure::Broken(format!(
                "the discovery log has {record_count} entries, more than the limit of {max_record_count}"
            )));
        }
        self.discovery_log_bytes = DiscoveryHeader::SIZE + record_count as usize * DiscoveryEntry::SIZE;
        if self.is_discovery_log_stale || self.discovery_log_bytes > data.len() {
            self.read_discovery_log(shared);
        }
        if self.discovery_log_bytes <= data.len() {
            let ports = DiscoveryLog::decode(data)?.entries.into_iter().filter_map(parse_port).collect();
            self.is_ready = true;
            shared.notices.push_back(Notice::DiscoveryLog(ports));
        }
        Ok(())
    }
}

fn parse_port(entry: DiscoveryEntry) -> Option<DiscoveredPort> {
    if entry.transport_type != TRANSPORT_TCP || entry.subsystem_type != SUBSYSTEM_NVM {
        return None;
    }
    let endpoint = Endpoint { port: entry.service.parse().ok()?, address: entry.address };
    Some(DiscoveredPort { subsystem_nqn: entry.subsystem_nqn, endpoint, port_id: entry.port_id })
}
