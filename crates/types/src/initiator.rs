//! The identity of the machine or program behind a host NQN. See journal/one-writer.md.

use uuid::Uuid;

/// Begins a Host Identifier that was generated for one boot or one process, and that no clone has.
const INSTANCE_ID_PREFIX: [u8; 6] = *b"voldrn";
pub const MAX_INITIATOR_ADDRESS_COUNT: usize = 16;

/// Returns a Host Identifier that identifies its initiator whatever addresses it connects from.
pub fn create_instance_id(mut random_bytes: [u8; 16]) -> Uuid {
    random_bytes[..INSTANCE_ID_PREFIX.len()].copy_from_slice(&INSTANCE_ID_PREFIX);
    uuid::Builder::from_custom_bytes(random_bytes).into_uuid()
}

/// Returns an instance identifier for a program whose Connects say whether it was admitted before.
pub fn create_process_id(random_bytes: [u8; 16]) -> Uuid {
    uuid::Builder::from_random_bytes(create_instance_id(random_bytes).into_bytes()).into_uuid()
}

/// Whether `create_process_id` has made the instance identifier `id`.
pub fn is_process_id(id: &Uuid) -> bool {
    id.get_version() == Some(uuid::Version::Random)
}

/// One machine or program that connects with a host's NQN.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Initiator {
    /// The Host Identifier of its Connect commands.
    pub id: Uuid,
    /// The initiator's source addresses.
    pub addresses: Vec<String>,
}

impl Initiator {
    pub fn has_instance_id(&self) -> bool {
        self.id.as_bytes().starts_with(&INSTANCE_ID_PREFIX)
    }

    /// An identifier from a file is copied with the machine's image, so it counts only with an address.
    pub fn is_same_machine(&self, other: &Self) -> bool {
        self.id == other.id
            && (self.has_instance_id()
                || other.addresses.iter().any(|address| self.addresses.contains(address)))
    }
}

impl std::fmt::Display for Initiator {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} (host ID {})", self.addresses.join(", "), self.id)
    }
}

/// Which initiator may have associations with a host's NQN.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum HostAdmission {
    /// What a controller of release 0.2.0 implies.
    #[default]
    Any,
    /// No initiator has connected yet, or the incumbent is being fenced.
    Nobody,
    Only(Initiator),
}

impl HostAdmission {
    pub fn admits(&self, initiator: &Initiator) -> bool {
        match self {
            Self::Any => true,
            Self::Nobody => false,
            Self::Only(incumbent) => incumbent.is_same_machine(initiator),
        }
    }
}

/// A node's path for an initiator that several machines match.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContestedPath {
    /// The association began so long before the conflict that a clone would have been noticed.
    Established,
    /// The association may be any machine's.
    New,
    /// The association was ended, and some machine may still try to connect.
    Evicted,
    /// No machine tries to connect after the eviction.
    Abandoned,
}

/// A node's answer to `HostEntry::probe_number`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HostProbeResult {
    pub number: u64,
    /// The admitted initiator has answered on this node since the probe began.
    pub is_answered: bool,
}
