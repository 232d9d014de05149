//! One association: an admin queue and, unless it is for discovery, one I/O queue.
//!
//! The queues live and end together. Any [`Failure`] makes the machine close both.

use std::sync::Arc;

use bytes::Bytes;
use voldrain_nvme::auth::AuthenticationError;
use voldrain_nvme::codec::{self, BlockRange, Status};
use voldrain_types::Timestamp;

use super::admin::Purpose;
use super::congestion::RoundTrips;
use super::discovery::DiscoveredPort;
use super::namespaces::Namespaces;
use super::node_clock::NodeClock;
use super::queue::{Payload, Queue, QueueOutput, Response};
use super::setup::SetupStep;
use super::silence::SilenceThreshold;
use super::{ConnectionId, Event, Operation, Shared};
use crate::{Endpoint, Error, PathAccess, VolumeInfo};

/// Why an association ends.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error("{0}")]
    Broken(String),
    #[error("{0}")]
    Unresponsive(&'static str),
}

/// What an association tells the machine.
pub(super) enum Notice {
    Completed {
        request_index: usize,
        result: Result<Bytes, Error>,
    },
    /// The target will not execute the command. It may be sent on any usable path.
    PathError {
        request_index: usize,
    },
    PathChanged {
        info: VolumeInfo,
        access: PathAccess,
    },
    PathRemoved {
        nsid: u32,
    },
    /// All paths of a new I/O association have been reported.
    Ready,
    DiscoveryLog(Vec<DiscoveredPort>),
}

/// What the target's controller offers.
#[derive(Default)]
pub(super) struct NvmeController {
    pub id: u16,
    pub is_voldrain: bool,
    pub io_queue_depth: u16,
    pub max_transfer_bytes: u32,
    pub max_capsule_data_bytes: usize,
    pub supported_notices: u32,
    /// `None` without ANA.
    pub max_ana_log_bytes: Option<usize>,
    pub has_write_cache: bool,
}

pub(super) struct Association {
    pub(super) endpoint: Endpoint,
    /// `None` for a discovery controller.
    pub(super) subsystem_nqn: Option<Arc<str>>,
    pub(super) admin_queue: Queue,
    pub(super) io_queue: Option<Queue>,
    pub(super) controller: NvmeController,
    pub(super) namespaces: Namespaces,
    pub(super) is_ready: bool,
    /// `None` until the controller is enabled.
    pub(super) next_keep_alive_at: Option<Timestamp>,
    pub(super) last_keep_alive_at: Timestamp,
    pub(super) silence_threshold: SilenceThreshold,
    pub(super) round_trips: RoundTrips,
    /// `None` for a target that does not report its clock.
    node_clock: Option<NodeClock>,
    pub(super) discovery_log_bytes: usize,
    /// A discovery notice arrived while the log was being read.
    pub(super) is_discovery_log_stale: bool,
}

impl Association {
    pub fn new(
        shared: &mut Shared,
        association_serial: u64,
        peer_index: u32,
        endpoint: Endpoint,
        subsystem_nqn: Option<Arc<str>>,
    ) -> Self {
        let connection = ConnectionId { association_serial, peer_index, is_io_queue: false };
        Self {
            admin_queue: Queue::connect(shared, connection, endpoint.clone()),
            endpoint,
            subsystem_nqn,
            io_queue: None,
            controller: NvmeController::default(),
            namespaces: Namespaces::default(),
            is_ready: false,
            next_keep_alive_at: None,
            last_keep_alive_at: Timestamp::ZERO,
            silence_threshold: SilenceThreshold::default(),
            round_trips: RoundTrips::default(),
            node_clock: None,
            discovery_log_bytes: 0,
            is_discovery_log_stale: false,
        }
    }

    pub fn get_serial(&self) -> u64 {
        self.admin_queue.connection.association_serial
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub fn get_io_queue_depth(&self) -> usize {
        self.controller.io_queue_depth.into()
    }

    pub fn get_io_command_count(&self) -> usize {
        self.io_queue.as_ref().map_or(0, Queue::get_command_count)
    }

    pub fn find_queue(&mut self, is_io_queue: bool) -> Option<&mut Queue> {
        if is_io_queue { self.io_queue.as_mut() } else { Some(&mut self.admin_queue) }
    }

    fn iter_queues(&self) -> impl Iterator<Item = &Queue> {
        self.io_queue.iter().chain([&self.admin_queue])
    }

    pub fn close(&self, shared: &mut Shared) {
        shared.events.extend(self.iter_queues().map(|queue| Event::Close { connection: queue.connection }));
    }

    pub fn handle_connected(&mut self, shared: &mut Shared, is_io_queue: bool) {
        if let Some(queue) = self.find_queue(is_io_queue) {
            queue.send_initialization(shared);
        }
    }

    pub fn handle_data(
        &mut self,
        shared: &mut Shared,
        is_io_queue: bool,
        mut data: &[u8],
    ) -> Result<(), Failure> {
        while let Some(queue) = self.find_queue(is_io_queue)
            && let Some(output) = queue.poll_output(shared, &mut data)?
        {
            match output {
                QueueOutput::Initialized => self.send_connect(shared, is_io_queue),
                QueueOutput::Response(response) => self.handle_response(shared, is_io_queue, response)?,
            }
        }
        Ok(())
    }

    fn handle_response(
        &mut self,
        shared: &mut Shared,
        is_io_queue: bool,
        response: Response,
    ) -> Result<(), Failure> {
        let Response { purpose, status, result, data } = response;
        if self.controller.is_voldrain && matches!(purpose, Purpose::KeepAlive | Purpose::Io { .. }) {
            self.node_clock = NodeClock::decode(shared.now, result).or(self.node_clock);
        }
        match purpose {
            Purpose::Io { request_index, nsid } if status.is_path_error() && !status.has_do_not_retry() => {
                // A node that is overloaded returns a command with this status, and its path stays usable.
                if status.get_code() != Status::INTERNAL_PATH_ERROR {
                    self.disable_path(shared, nsid);
                }
                shared.notices.push_back(Notice::PathError { request_index });
                Ok(())
            }
            // The range is within the size that another path has reported, so this node has yet to apply a growth.
            Purpose::Io { request_index, nsid } if status.get_code() == Status::LBA_OUT_OF_RANGE => {
                self.disable_path(shared, nsid);
                shared.notices.push_back(Notice::PathError { request_index });
                Ok(())
            }
            Purpose::Io { request_index, .. } => {
                let result =
                    if status.is_success() { Ok(data) } else { Err(Error::Status(status.get_code().0)) };
                shared.notices.push_back(Notice::Completed { request_index, result });
                Ok(())
            }
            Purpose::Scan(step) => self.continue_scan(shared, step, status, &data),
            Purpose::Setup(SetupStep::AuthenticationOutcome) if status == Status::CONNECT_INVALID_HOST => {
                Err(AuthenticationError::Failed.into())
            }
            // Nodes of release 0.2.0 refuse it.
            Purpose::SilentPathReport => Ok(()),
            _ if !status.is_success() => Err(Failure::Broken(format!("{purpose} failed: {status}"))),
            Purpose::Setup(step) => self.continue_setup(shared, is_io_queue, step, result, &data),
            Purpose::EventRequest => {
                self.handle_event(shared, result);
                Ok(())
            }
            Purpose::AnaLog { serial } => self.apply_ana_log(shared, serial, &data),
            Purpose::DiscoveryLog => self.apply_discovery_log(shared, &data),
            Purpose::KeepAlive => {
                let round_trip = shared.now - self.last_keep_alive_at;
                self.silence_threshold.record_round_trip(shared.now, round_trip);
                self.round_trips.record_round_trip(shared.now, round_trip);
                Ok(())
            }
        }
    }

    pub fn send_io(
        &mut self,
        shared: &mut Shared,
        request_index: usize,
        volume: &VolumeInfo,
        operation: &Operation,
        deadline: Timestamp,
    ) {
        let nsid = volume.nsid;
        let block_shift = volume.block_size.trailing_zeros();
        let start_block = operation.get_offset_bytes() >> block_shift;
        let block_count = (operation.get_length_bytes() >> block_shift) as u32;
        let (command, payload) = match operation {
            Operation::Read { length_bytes, .. } => (
                codec::Operation::Read { nsid, start_block, block_count },
                Payload::Receive(*length_bytes as usize),
            ),
            Operation::Write { data, .. } => {
                (codec::Operation::Write { nsid, start_block, block_count }, Payload::Send(data.clone()))
            }
            Operation::WriteZeroes { .. } => {
                (codec::Operation::WriteZeroes { nsid, start_block, block_count }, Payload::None)
            }
            Operation::Deallocate { .. } => (
                codec::Operation::DatasetManagement { nsid, range_count: 1, deallocate: true },
                Payload::Send(Bytes::copy_from_slice(&BlockRange { block_count, start_block }.encode())),
            ),
        };
        let queue = self.io_queue.as_mut().expect("paths are reported only after the I/O queue is connected");
        let deadline_ns = self.node_clock.map_or(0, |clock| clock.encode_deadline(deadline));
        queue.send_command_with_deadline(
            shared,
            Purpose::Io { request_index, nsid },
            command,
            payload,
            deadline_ns,
        );
    }

    /// Returns when the oldest unanswered admin command was sent. Event requests do not count.
    pub fn get_oldest_admin_time(&self) -> Option<Timestamp> {
        (self.admin_queue.iter_commands())
            .filter_map(|(purpose, sent_at)| (purpose != Purpose::EventRequest).then_some(sent_at))
            .min()
    }

    fn get_failure_deadline(&self, shared: &Shared) -> Option<Timestamp> {
        let admin_deadline = self
            .get_oldest_admin_time()
            .map(|sent_at| sent_at + shared.congestion.extend_timeout(shared.settings.config.admin_timeout));
        self.iter_queues().filter_map(|queue| queue.setup_deadline).chain(admin_deadline).min()
    }

    pub fn get_deadline(&self, shared: &Shared) -> Timestamp {
        [self.get_failure_deadline(shared), self.next_keep_alive_at, self.namespaces.delayed_read_at]
            .into_iter()
            .flatten()
            .min()
            .expect("a setup step is in progress until Keep Alive is scheduled")
    }

    pub fn handle_timeout(&mut self, shared: &mut Shared) -> Result<(), Failure> {
        let is_due = |deadline: Option<Timestamp>| deadline.is_some_and(|deadline| deadline <= shared.now);
        if is_due(self.get_failure_deadline(shared)) {
            let reason =
                if self.is_ready { "no answer within admin_timeout" } else { "connection timed out" };
            return Err(Failure::Unresponsive(reason));
        }
        let is_read_due = is_due(self.namespaces.delayed_read_at);
        if is_due(self.next_keep_alive_at) {
            self.schedule_keep_alive(shared);
            self.send_keep_alive(shared);
        }
        if is_read_due {
            self.read_ana_log(shared);
        }
        Ok(())
    }
}
