//! The encoding of the control stream, one file for each subject. See [`voldrain_schema`] for the syntax.

mod activity;
mod credentials;
mod demotion;
mod disk;
mod host;
mod inventory;
mod node;
mod peer;
mod protection;
mod snapshot;
mod status;
mod update;
mod volume;

use voldrain_schema::{DecodeError, Schema, StreamMessage, define_schema};

use self::credentials::CredentialStatus;
use self::demotion::{DemotionVerdict, LagReport};
use self::disk::{DiskClaim, FoundDisk};
use self::node::{Hello, NodeStatistics};
use self::protection::{ProtectionStatus, RepositoryAnswer, RepositoryQuery};
use self::snapshot::{SnapshotChange, SnapshotOutcome};
use self::status::{Allocation, Report, VerifyResult};
use self::update::Update;
use crate::control;

/// The schemas that the controller's store records embed. A change to one of them, or to a schema that it names,
/// changes both the control stream and the store.
pub mod stored_schemas {
    pub use super::Revocations;
    pub use super::disk::{NodeDisks, StorePosition};
    pub use super::peer::Endpoint;
    pub use super::volume::VolumeRecord;
}

define_schema! {
    oneof NodeMessage for control::NodeMessage {
        1 => Hello(Hello),
        2 => Heartbeat(NodeStatistics),
        3 => Report(Report),
        4 => ShutdownRequested,
        5 => VerifyFinished {
            1 => request_id: u64,
            2 => result: VerifyResult,
        },
        10 => Credentials(CredentialStatus),
        6 => GenerationAdvanced { 1 => disks: Vec<DiskClaim>, },
        60 => DisksFound { 1 => disks: Vec<FoundDisk>, },
        200 => LagReports { 1 => reports: Vec<LagReport>, },
        301 => AllocationListed {
            1 => request_id: u64,
            2 => allocation: Option<Allocation>,
        },
        321 => RepositoryAnswered {
            1 => request_id: u64,
            2 => answer: RepositoryAnswer,
        },
        300 => ProtectionStatuses { 1 => statuses: Vec<ProtectionStatus>, },
        220 => SnapshotsChanged {
            1 => request_id: u64,
            2 => outcome: SnapshotOutcome,
        },
    }

    message Revocations for control::Revocations {
        1 => revision: u64,
        2 => subjects: Vec<String>,
    }

    oneof ControllerMessage for control::ControllerMessage {
        1 => Snapshot {
            1 => cluster: Bytes,
            2 => node: u32,
            3 => update: Update,
        },
        2 => Update(Update),
        3 => Refused {
            1 => reason: String,
        },
        4 => Heartbeat {
            1 => revision: u64,
            70 => lease_start: Option<u64>,
        },
        5 => ShutdownPermitted,
        6 => Verify {
            1 => request_id: u64,
            2 => volume: u64,
            3 => is_deferrable: bool,
        },
        320 => Revocations(Revocations),
        7 => AdvanceGeneration,
        8 => DiskSuperseded,
        9 => SetDataAside,
        70 => EndUnassignedAssociation { 1 => host: u32, },
        200 => DemotionVerdicts { 1 => verdicts: Vec<DemotionVerdict>, },
        321 => QueryRepository {
            1 => request_id: u64,
            2 => query: RepositoryQuery,
        },
        300 => ListAllocation {
            1 => request_id: u64,
            2 => volume: u64,
            3 => epoch: u64,
            4 => first_block: u64,
        },
        220 => ChangeSnapshots {
            1 => request_id: u64,
            2 => volume: u64,
            3 => change: SnapshotChange,
        },
    }
}

impl StreamMessage for control::NodeMessage {
    fn encode(&self) -> Vec<u8> {
        NodeMessage::encode_value(self)
    }

    fn decode(bytes: &[u8]) -> Result<Option<Self>, DecodeError> {
        NodeMessage::decode_known_value(bytes)
    }
}

impl StreamMessage for control::ControllerMessage {
    fn encode(&self) -> Vec<u8> {
        ControllerMessage::encode_value(self)
    }

    fn decode(bytes: &[u8]) -> Result<Option<Self>, DecodeError> {
        ControllerMessage::decode_known_value(bytes)
    }
}
