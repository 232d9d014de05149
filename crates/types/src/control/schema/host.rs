//! Hosts and their connections.

use bytes::Bytes;
use voldrain_schema::{DecodeError, Scalar, define_schema};

use crate::HostId;
use crate::control::{self, HostSecret, SecretKey};

define_schema! {
    message HostEntry for control::HostEntry {
        1 => id: u32,
        2 => host_nqn: String,
        3 => subsystem_nqn: String,
        4 => secret: Option<AcceptedSecrets>,
        5 => path_nodes: Vec<u32>,
        9 => secret_revision: u64,
        20 => admission: OrDefault<HostAdmission>,
        21 => probe_number: Option<u64>,
        22 => is_initiator_ambiguous: bool,
        23 => is_path_evicted: bool,
        130 => detached_nsids: Vec<u32>,
        260 => tag: Bytes,
    }

    oneof HostAdmission for crate::HostAdmission {
        1 => Any,
        2 => Nobody,
        3 => Only(Initiator),
    }

    message Initiator for crate::Initiator {
        1 => id: Bytes,
        2 => addresses: Vec<String>,
    }

    message HostConflict for control::HostConflict {
        1 => host: u32,
        3 => revision: u64,
    }

    message HostProbeResult for crate::HostProbeResult {
        1 => number: u64,
        2 => is_answered: bool,
    }

    message AcceptedSecrets for control::AcceptedSecrets {
        1 => current: String,
        2 => previous: Option<String>,
    }

    message HostStatus for crate::HostStatus {
        1 => host: u32,
        2 => used_secrets: Vec<u64>,
        130 => unidentified_volumes: Vec<u64>,
        3 => conflicting_addresses: Vec<String>,
        4 => candidates: Vec<Initiator>,
        5 => probe_result: Option<HostProbeResult>,
        6 => declared_initiator: Option<Initiator>,
        7 => silent_nodes: Vec<u32>,
        20 => contested_path: Option<ContestedPath>,
        70 => returning_candidates: Vec<Bytes>,
        71 => conflict_age: Option<u64>,
        72 => association_age: Option<u64>,
        73 => unassigned_association: Option<UnassignedAssociation>,
    }

    message UnassignedAssociation for crate::UnassignedAssociation {
        1 => is_authenticated: bool,
        2 => is_trusted: bool,
        3 => host_nqn: String,
    }

    oneof ContestedPath for crate::ContestedPath {
        1 => Established,
        2 => New,
        3 => Evicted,
        4 => Abandoned,
    }

    entry HostConnection for (HostId, bool) {
        1 => host: u32,
        2 => is_connected: bool,
    }
}

impl Scalar for HostSecret {
    type Wire = String;

    fn to_scalar(&self) -> String {
        self.0.clone()
    }

    fn from_scalar(wire: String) -> Result<Self, DecodeError> {
        Ok(Self(wire))
    }
}

impl Scalar for SecretKey {
    type Wire = Bytes;

    fn to_scalar(&self) -> Bytes {
        Bytes::copy_from_slice(&self.0)
    }

    fn from_scalar(wire: Bytes) -> Result<Self, DecodeError> {
        let build_error = |_| DecodeError::InvalidValue(format!("a key of {} bytes", wire.len()));
        wire[..].try_into().map(Self).map_err(build_error)
    }
}
