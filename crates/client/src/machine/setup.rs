//! The setup of an association: Connect and authentication on each queue, and controller enable.

use bytes::Bytes;
use voldrain_nvme::auth::{AuthenticationError, MAX_MESSAGE_BYTES, Transaction};
use voldrain_nvme::codec::{
    ANY_CONTROLLER_ID, CONNECT_AUTHENTICATION_REQUIRED, ConnectData, DISCOVERY_NQN, IdentifyController,
    MULTIPATH_ANA, Notice, Operation, feature, identify_kind, property,
};

use super::admin::Purpose;
use super::association::{Association, Failure};
use super::queue::{MAX_RECEIVE_BYTES, Payload, Queue};
use super::transmit::MAX_DATA_PDU_BYTES;
use super::{ConnectionId, Shared};

const ADMIN_QUEUE_SIZE: u32 = 32;
/// The Keep Alive intervals of silence after which a target may end the association.
const KEEP_ALIVE_INTERVAL_COUNT: u32 = 3;
/// Reads of CSTS before the attempt fails. Fabrics controllers are normally ready at the first.
const MAX_STATUS_READ_COUNT: u8 = 50;
/// Each queue runs one transaction, so the identifier need not vary.
const TRANSACTION_ID: u16 = 1;

/// The commands of the setup, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SetupStep {
    Connect,
    AuthenticationNegotiate,
    AuthenticationChallenge,
    AuthenticationReply,
    AuthenticationOutcome,
    GetCapabilities,
    EnableController,
    GetStatus { read_count: u8 },
    IdentifyController,
    SetQueueCount,
    EnableNotices,
}

impl From<AuthenticationError> for Failure {
    fn from(error: AuthenticationError) -> Self {
        Self::Broken(format!("authentication failed: {error}"))
    }
}

impl Association {
    fn get_subsystem_nqn(&self) -> &str {
        self.subsystem_nqn.as_deref().unwrap_or(DISCOVERY_NQN)
    }

    fn get_queue(&mut self, is_io_queue: bool) -> &mut Queue {
        self.find_queue(is_io_queue).expect("the queue has just received a PDU")
    }

    fn create_transaction<'a>(&'a self, shared: &'a Shared) -> Result<Transaction<'a>, Failure> {
        let secret = shared.settings.secret.as_ref().ok_or_else(|| {
            Failure::Broken("the target requires DH-HMAC-CHAP, but no secret is configured".into())
        })?;
        let host_nqn = &shared.settings.config.host_nqn;
        Ok(Transaction { id: TRANSACTION_ID, secret, host_nqn, subsystem_nqn: self.get_subsystem_nqn() })
    }

    pub(super) fn send_connect(&mut self, shared: &mut Shared, is_io_queue: bool) {
        let keep_alive_timeout = shared.settings.config.keep_alive_interval * KEEP_ALIVE_INTERVAL_COUNT;
        let operation = Operation::Connect {
            queue_id: is_io_queue.into(),
            queue_size: if is_io_queue {
                u32::from(self.controller.io_queue_depth) + 1
            } else {
                ADMIN_QUEUE_SIZE
            },
            disable_flow_control: true,
            keep_alive_timeout_ms: if is_io_queue { 0 } else { keep_alive_timeout.as_millis() as u32 },
        };
        let data = ConnectData {
            host_id: shared.settings.host_id,
            controller_id: if is_io_queue { self.controller.id } else { ANY_CONTROLLER_ID },
            subsystem_nqn: self.get_subsystem_nqn().into(),
            host_nqn: shared.settings.config.host_nqn.clone(),
            was_admitted: (self.subsystem_nqn.is_some() && self.subsystem_nqn == shared.admitting_subsystem)
                .into(),
        };
        let payload = Payload::Send(Bytes::copy_from_slice(&data.encode()));
        self.get_queue(is_io_queue).send_command(
            shared,
            Purpose::Setup(SetupStep::Connect),
            operation,
            payload,
        );
    }

    fn send_authentication(
        &mut self,
        shared: &mut Shared,
        is_io_queue: bool,
        step: SetupStep,
        message: Vec<u8>,
    ) {
        let operation = Operation::AuthenticationSend { length: message.len() as u32 };
        self.get_queue(is_io_queue).send_command(
            shared,
            Purpose::Setup(step),
            operation,
            Payload::Send(message.into()),
        );
    }

    fn receive_authentication(&mut self, shared: &mut Shared, is_io_queue: bool, step: SetupStep) {
        let operation = Operation::AuthenticationReceive { length: MAX_MESSAGE_BYTES };
        let payload = Payload::Receive(MAX_MESSAGE_BYTES as usize);
        self.get_queue(is_io_queue).send_command(shared, Purpose::Setup(step), operation, payload);
    }

    fn send_step(&mut self, shared: &mut Shared, step: SetupStep, operation: Operation) {
        self.send_admin(shared, Purpose::Setup(step), operation);
    }

    /// Sends the command that follows the successful `step`.
    pub(super) fn continue_setup(
        &mut self,
        shared: &mut Shared,
        is_io_queue: bool,
        step: SetupStep,
        result: u64,
        data: &[u8],
    ) -> Result<(), Failure> {
        let read_status = Operation::GetProperty { offset: property::STATUS };
        match step {
            SetupStep::Connect => {
                if !is_io_queue {
                    self.controller.id = result as u16;
                }
                if result & CONNECT_AUTHENTICATION_REQUIRED == 0 {
                    self.finish_queue_setup(shared, is_io_queue);
                } else {
                    let message = self.create_transaction(shared)?.encode_negotiation();
                    self.send_authentication(
                        shared,
                        is_io_queue,
                        SetupStep::AuthenticationNegotiate,
                        message,
                    );
                }
            }
            SetupStep::AuthenticationNegotiate => {
                self.receive_authentication(shared, is_io_queue, SetupStep::AuthenticationChallenge);
            }
            SetupStep::AuthenticationChallenge => {
                let message = self.create_transaction(shared)?.answer_challenge(data)?;
                self.send_authentication(shared, is_io_queue, SetupStep::AuthenticationReply, message);
            }
            SetupStep::AuthenticationReply => {
                self.receive_authentication(shared, is_io_queue, SetupStep::AuthenticationOutcome);
            }
            SetupStep::AuthenticationOutcome => {
                self.create_transaction(shared)?.check_outcome(data)?;
                self.finish_queue_setup(shared, is_io_queue);
            }
            SetupStep::GetCapabilities => {
                // MQES is the queue size minus 1, which is also the number of usable entries.
                self.controller.io_queue_depth = shared.settings.config.queue_depth.min(result as u16).max(1);
                let value = property::CONFIGURATION_ENABLE | property::CONFIGURATION_ENTRY_SIZES;
                let operation = Operation::SetProperty { offset: property::CONFIGURATION, value };
                self.send_step(shared, SetupStep::EnableController, operation);
            }
            SetupStep::EnableController => {
                self.send_step(shared, SetupStep::GetStatus { read_count: 1 }, read_status)
            }
            SetupStep::GetStatus { .. } if result & property::STATUS_READY != 0 => {
                self.schedule_keep_alive(shared);
                let operation = Operation::Identify { kind: identify_kind::CONTROLLER, nsid: 0 };
                self.send_step(shared, SetupStep::IdentifyController, operation);
            }
            SetupStep::GetStatus { read_count: MAX_STATUS_READ_COUNT.. } => {
                return Err(Failure::Broken("the NVMe controller did not become ready".into()));
            }
            SetupStep::GetStatus { read_count } => {
                self.send_step(shared, SetupStep::GetStatus { read_count: read_count + 1 }, read_status);
            }
            SetupStep::IdentifyController => {
                self.record_capabilities(&IdentifyController::decode(data)?);
                if self.subsystem_nqn.is_some() {
                    let operation = Operation::SetFeature { feature: feature::QUEUE_COUNT, value: 0 };
                    self.send_step(shared, SetupStep::SetQueueCount, operation);
                } else {
                    self.enable_notices(shared, Notice::DiscoveryChanged.get_mask());
                }
            }
            SetupStep::SetQueueCount => {
                let connection = ConnectionId { is_io_queue: true, ..self.admin_queue.connection };
                self.io_queue = Some(Queue::connect(shared, connection, self.endpoint.clone()));
            }
            SetupStep::EnableNotices => {
                self.request_event(shared);
                if self.subsystem_nqn.is_some() {
                    // The answer has the node's clock, and precedes that of the scan and so every write.
                    if self.controller.is_voldrain {
                        self.send_keep_alive(shared);
                    }
                    self.request_scan(shared);
                } else {
                    self.read_discovery_log(shared);
                }
            }
        }
        Ok(())
    }

    fn finish_queue_setup(&mut self, shared: &mut Shared, is_io_queue: bool) {
        self.get_queue(is_io_queue).setup_deadline = None;
        if is_io_queue && let Some(queue) = &mut self.io_queue {
            shared.admitting_subsystem = self.subsystem_nqn.clone();
            queue.max_capsule_data_bytes = self.controller.max_capsule_data_bytes;
            queue.should_force_unit_access = self.controller.has_write_cache;
            self.enable_notices(shared, Notice::AnaChanged.get_mask() | Notice::NamespacesChanged.get_mask());
        } else {
            let operation = Operation::GetProperty { offset: property::CAPABILITIES };
            self.send_step(shared, SetupStep::GetCapabilities, operation);
        }
    }

    fn enable_notices(&mut self, shared: &mut Shared, mask: u32) {
        let value = mask & self.controller.supported_notices;
        let operation = Operation::SetFeature { feature: feature::EVENT_CONFIGURATION, value };
        self.send_step(shared, SetupStep::EnableNotices, operation);
    }

    fn record_capabilities(&mut self, identity: &IdentifyController) {
        let controller = &mut self.controller;
        let max_transfer_bytes =
            identity.get_max_transfer_bytes().unwrap_or(u64::MAX).min(MAX_RECEIVE_BYTES as u64);
        controller.max_transfer_bytes = max_transfer_bytes as u32;
        controller.max_capsule_data_bytes = identity.get_capsule_data_bytes().min(MAX_DATA_PDU_BYTES);
        controller.is_voldrain = identity.model_number.starts_with("voldrain");
        controller.supported_notices = identity.supported_notices;
        controller.has_write_cache = identity.volatile_write_cache & 1 != 0;
        controller.max_ana_log_bytes = (identity.multipath_capabilities & MULTIPATH_ANA != 0)
            .then(|| identity.get_ana_log_bytes().min(max_transfer_bytes) as usize);
        if identity.max_command_count > 0 {
            controller.io_queue_depth = controller.io_queue_depth.min(identity.max_command_count);
        }
    }
}
