//! Connect and authentication. A connection changes no association until it has authenticated.

use ring::hmac;
use voldrain_types::{HostId, MAX_TRANSFER_BYTES, Timestamp};

use super::association::{Association, Subsystem};
use super::connection::Phase;
use super::controller_ids::{get_controller_id, get_port_id, is_controller_of_port};
use super::initiators::HeldConnect;
use super::{ConnectionKey, HOLD_TIMEOUT, MAX_DISCOVERY_ASSOCIATION_COUNT, NvmeServer};
use crate::auth::{self, AuthenticationError};
use crate::codec::{
    CONNECT_AUTHENTICATION_REQUIRED, Command, ConnectData, DISCOVERY_NQN, Operation, QueueKind, Status,
};

/// Discovery needs no authentication, so its associations are limited.
const MAX_DISCOVERY_ASSOCIATIONS_PER_HOST: usize = 16;

/// The target's side of one DH-HMAC-CHAP transaction, with the message that the host receives next.
pub(super) enum Authentication {
    Idle,
    Challenged(Vec<u8>),
    Succeeded(Vec<u8>),
    Failed { transaction_id: u16, error: AuthenticationError },
}

impl NvmeServer {
    pub(super) fn handle_connect(
        &mut self,
        now: Timestamp,
        key: ConnectionKey,
        command: &Command,
        data: &[u8],
    ) -> Result<(), Status> {
        let Some(Operation::Connect { queue_id, queue_size, disable_flow_control, keep_alive_timeout_ms }) =
            command.parse(QueueKind::Admin)
        else {
            return Err(Status::INVALID_OPCODE);
        };
        let request = ConnectData::decode(data).map_err(|_| Status::INVALID_DATA_LENGTH)?;
        let is_discovery = request.subsystem_nqn == DISCOVERY_NQN;
        if !(2..=self.buffers.get_queue_size()).contains(&queue_size) || (is_discovery && queue_id != 0) {
            return Err(Status::CONNECT_INVALID_PARAMETERS);
        }
        if !self.has_snapshot {
            return Err(Status::CONNECT_CONTROLLER_BUSY);
        }
        // The connection's first Connect selected the shard. It may have named another host, or one that was unknown.
        let owned_host = self.host_ids.get(&request.host_nqn).copied().filter(|id| self.owns_host(*id));
        let host = owned_host.and_then(|id| self.hosts.get(&id)).filter(|_| !is_discovery);
        let controller_id = match host.and_then(|host| self.connections.get(&host.association?)) {
            Some(admin_queue) if queue_id != 0 => admin_queue.controller_id,
            _ => get_controller_id(get_port_id(self.node), host.map_or(0, |host| host.rejection_count)),
        };
        let Some(connection) = self.connections.get_mut(&key) else { return Ok(()) };
        connection.controller_id = controller_id;
        connection.host_identifier = request.host_id;
        connection.was_admitted = request.was_admitted == 1;
        connection.queue_id = queue_id;
        connection.queue_size = queue_size;
        connection.is_flow_control_disabled = disable_flow_control;
        connection.keep_alive_timeout_ms = keep_alive_timeout_ms;
        if is_discovery {
            self.create_discovery_association(now, key, request.host_nqn)?;
            self.complete_command(key, command.id, controller_id.into());
            return Ok(());
        }

        let host = owned_host
            .and_then(|id| self.hosts.get_mut(&id))
            .filter(|host| host.is_assigned && host.entry.subsystem_nqn == request.subsystem_nqn)
            .ok_or(Status::CONNECT_INVALID_HOST)?;
        let has_secret = host.entry.secret.is_some();
        if !has_secret && !connection.options.allows_unauthenticated_host {
            tracing::warn!(
                host_nqn = request.host_nqn,
                "refused a host without a secret on an untrusted network"
            );
            return Err(Status::CONNECT_INVALID_HOST);
        }
        let association = match queue_id {
            0 => None,
            // It may be delayed, and belong to an older association.
            _ if request.controller_id != controller_id
                && is_controller_of_port(request.controller_id, get_port_id(self.node)) =>
            {
                return Err(Status::CONNECT_CONTROLLER_BUSY);
            }
            _ if request.controller_id != controller_id => return Err(Status::CONNECT_INVALID_PARAMETERS),
            _ => Some(host.association.ok_or(Status::CONNECT_CONTROLLER_BUSY)?),
        };
        if association.is_some() && host.abandoned_write_count > 0 {
            connection.phase = Phase::Waiting;
            host.waiting_connects.retain(|(waiting_key, ..)| self.connections.contains_key(waiting_key));
            host.waiting_connects.push((key, *command, data.to_vec()));
            return Ok(());
        }
        connection.host = Some(host.entry.id);
        if has_secret {
            connection.phase = Phase::Authenticating { association };
            self.complete_command(
                key,
                command.id,
                u64::from(controller_id) | CONNECT_AUTHENTICATION_REQUIRED,
            );
        } else if association.is_none() {
            self.request_association(now, key, command, None)?;
        } else {
            self.bind_queue(now, key, association)?;
            self.complete_command(key, command.id, controller_id.into());
        }
        Ok(())
    }

    /// Repeats the Connects that waited for the host's abandoned writes.
    pub(super) fn resume_connects(&mut self, now: Timestamp, host: HostId) {
        let Some(host) = self.hosts.get_mut(&host) else { return };
        for (key, command, data) in std::mem::take(&mut host.waiting_connects) {
            if let Some(connection) =
                self.connections.get_mut(&key).filter(|open| open.phase == Phase::Waiting)
            {
                connection.phase = Phase::Unconnected;
                if let Err(status) = self.handle_connect(now, key, &command, &data) {
                    self.fail_command(key, command.id, status);
                }
            }
        }
    }

    fn create_discovery_association(
        &mut self,
        now: Timestamp,
        key: ConnectionKey,
        host_nqn: String,
    ) -> Result<(), Status> {
        if self.discovery_association_count >= MAX_DISCOVERY_ASSOCIATION_COUNT
            && !self.host_ids.contains_key(&host_nqn)
        {
            return Err(Status::CONNECT_CONTROLLER_BUSY);
        }
        let keys = self.discovery_associations.entry(host_nqn.clone()).or_default();
        keys.push(key);
        self.discovery_association_count += 1;
        if keys.len() > MAX_DISCOVERY_ASSOCIATIONS_PER_HOST {
            let oldest_key = keys[0];
            self.end_association(now, oldest_key);
        }
        self.create_association(key, Subsystem::Discovery { host_nqn });
        Ok(())
    }

    fn create_association(&mut self, key: ConnectionKey, subsystem: Subsystem) {
        let Some(connection) = self.connections.get_mut(&key) else { return };
        connection.phase = Phase::Admin;
        connection.phase_deadline = None;
        // The host sends no write before it has received the answer that follows, which therefore
        // begins a round trip.
        self.associations.insert(key, Association::new(subsystem, self.change_count));
    }

    /// Makes an authenticated connection an I/O queue of `association`, or else a new admin queue.
    fn bind_queue(
        &mut self,
        now: Timestamp,
        key: ConnectionKey,
        association: Option<ConnectionKey>,
    ) -> Result<(), Status> {
        let connection = self.connections.get_mut(&key).ok_or(Status::INTERNAL_ERROR)?;
        let host =
            connection.host.and_then(|id| self.hosts.get_mut(&id)).ok_or(Status::CONNECT_INVALID_HOST)?;
        // The secret may have been revoked since this queue proved it.
        if !host.admits_queue(connection) {
            return Err(Status::CONNECT_INVALID_HOST);
        }
        if !host.entry.admission.admits(&connection.get_initiator()) {
            return Err(Status::CONNECT_CONTROLLER_BUSY);
        }
        let host_id = host.entry.id;
        if let Some(association_key) = association {
            let association =
                self.associations.get_mut(&association_key).ok_or(Status::CONNECT_CONTROLLER_BUSY)?;
            association.add_io_queue(connection.queue_id, key)?;
            connection.phase = Phase::Io { association: association_key };
            connection.phase_deadline = None;
            connection.decoder.set_max_data_bytes(MAX_TRANSFER_BYTES);
            self.report_host_connection(host_id);
        } else {
            (host.initiators.associated_at, host.initiators.expects_reconnect) = (now, true);
            let older_association = host.association.replace(key);
            self.create_association(key, Subsystem::Host(host_id));
            if let Some(older_key) = older_association {
                self.end_association(now, older_key);
            }
        }
        Ok(())
    }

    pub(super) fn refuse_connection(&mut self, key: ConnectionKey, status: Status) {
        if let Some(connection) = self.connections.get_mut(&key).filter(|open| open.phase_deadline.is_some())
        {
            connection.phase = Phase::Refused(status);
        }
    }

    /// Makes a held admin queue the host's association.
    pub(super) fn finish_connect(&mut self, now: Timestamp, held: &HeldConnect) -> Result<(), Status> {
        self.bind_queue(now, held.key, None)?;
        match &held.authentication_outcome {
            Some(message) => self.complete_with_page(held.key, &held.command, message.clone(), 0)?,
            None => self.complete_command(
                held.key,
                held.command.id,
                self.connections[&held.key].controller_id.into(),
            ),
        }
        Ok(())
    }

    /// Also serves a host that authenticates again on a working queue, after a change of its secret.
    pub(super) fn handle_authentication_send(
        &mut self,
        key: ConnectionKey,
        command: &Command,
        message: &[u8],
    ) -> Result<(), Status> {
        let connection = self.connections.get_mut(&key).ok_or(Status::INTERNAL_ERROR)?;
        let host =
            connection.host.and_then(|id| self.hosts.get(&id)).ok_or(Status::COMMAND_SEQUENCE_ERROR)?;
        let id = auth::get_transaction_id(message);
        let result = match &connection.authentication {
            Authentication::Idle if host.secrets.is_empty() => Err(AuthenticationError::Failed),
            Authentication::Idle => {
                self.challenge_count += 1;
                let nonce = hmac::sign(&self.challenge_key, &self.challenge_count.to_le_bytes());
                let nonce = nonce.as_ref().try_into().expect("HMAC-SHA-512 yields 64 bytes");
                auth::create_challenge(message, nonce, (self.challenge_count as u32).max(1))
                    .map(Authentication::Challenged)
            }
            Authentication::Challenged(challenge) => {
                let result = host.verify_reply(id, challenge, message);
                let is_working = connection.phase_deadline.is_none();
                connection.refused_reply = (is_working && matches!(result, Err(AuthenticationError::Failed)))
                    .then(|| Box::new((challenge.clone(), message.to_vec())));
                result.map(|(secret, outcome)| {
                    connection.proven_secret = Some(secret.get_fingerprint());
                    Authentication::Succeeded(outcome)
                })
            }
            _ => Err(AuthenticationError::IncorrectMessage),
        };
        connection.authentication = result.unwrap_or_else(|error| {
            tracing::warn!(host_nqn = host.entry.host_nqn, %error, "host authentication failed");
            Authentication::Failed { transaction_id: id, error }
        });
        self.complete_command(key, command.id, 0);
        Ok(())
    }

    pub(super) fn handle_authentication_receive(
        &mut self,
        now: Timestamp,
        key: ConnectionKey,
        command: &Command,
    ) -> Result<(), Status> {
        let connection = self.connections.get_mut(&key).ok_or(Status::INTERNAL_ERROR)?;
        let message = match &connection.authentication {
            Authentication::Idle => return Err(Status::COMMAND_SEQUENCE_ERROR),
            Authentication::Challenged(message) => message.clone(),
            Authentication::Succeeded(message) => {
                let message = message.clone();
                connection.authentication = Authentication::Idle;
                let host = connection.host.ok_or(Status::INTERNAL_ERROR)?;
                match connection.phase {
                    Phase::Authenticating { association: None } => {
                        let result = self.request_association(now, key, command, Some(message));
                        return result.inspect_err(|status| self.refuse_connection(key, *status));
                    }
                    Phase::Authenticating { association } => self
                        .bind_queue(now, key, association)
                        .inspect_err(|status| self.refuse_connection(key, *status))?,
                    _ => {}
                }
                self.report_host_status(host);
                message
            }
            &Authentication::Failed { transaction_id, error } => {
                match &mut connection.phase_deadline {
                    // The state stays `Failed`. The delay lets the host read the reason.
                    Some(deadline) => {
                        *deadline = (now + HOLD_TIMEOUT).min(*deadline);
                        // Linux deletes a reconnecting controller, and with the last one its devices, when
                        // it receives a failure message. After this status it reconnects until it has
                        // been given the right secret.
                        if error == AuthenticationError::Failed {
                            return Err(Status::CONNECT_INVALID_HOST);
                        }
                    }
                    // A working queue need not authenticate again, so closing it would protect nothing.
                    None => connection.authentication = Authentication::Idle,
                }
                auth::encode_failure(transaction_id, error)
            }
        };
        self.complete_with_page(key, command, message, 0)
    }
}
