//! The temporary attachment through which an import or export reaches a volume.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{HostSecret, Volume};

define_string_enum! {
    TransferKind {
        Import = "import",
        Export = "export",
    }
}

const HOST_NQN_PREFIX: &str = "nqn.2026-01.org.voldrain:";

impl TransferKind {
    /// Returns the NQN of the temporary host. It is the same for every attempt, so a new one finds an interrupted one.
    pub fn get_host_nqn(self, volume: &Volume) -> String {
        format!("{HOST_NQN_PREFIX}{self}:{}", volume.uuid)
    }

    /// Returns `None` unless `host_nqn` is that of a temporary host.
    pub fn from_host_nqn(host_nqn: &str) -> Option<Self> {
        host_nqn.strip_prefix(HOST_NQN_PREFIX)?.split_once(':')?.0.parse().ok()
    }
}

/// `POST /v1/volumes/{name}/start-transfer`: attach a temporary host that authenticates with `secret`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StartTransferRequest {
    pub kind: TransferKind,
    #[schema(value_type = String)]
    pub secret: HostSecret,
}

/// `POST /v1/volumes/{name}/end-transfer`: detach and delete the temporary host.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EndTransferRequest {
    pub kind: TransferKind,
}

/// `POST /v1/volumes/{name}/allocation`. It is a `conflict` while the target moves or its replica is incomplete.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AllocationRequest {
    /// In bytes, and a multiple of 4,096.
    #[serde(default)]
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ByteRange {
    pub start: u64,
    pub end: u64,
}

/// From the requested offset up to `next_offset`, the volume is zeros outside `ranges`, unless a host writes meanwhile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Allocation {
    /// Ascending. They may have zeros too.
    pub ranges: Vec<ByteRange>,
    pub next_offset: u64,
}
