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

impl TransferKind {
    /// Returns the NQN of the temporary host. It is the same for every attempt, so a new one finds an interrupted one.
    pub fn get_host_nqn(self, volume: &Volume) -> String {
        format!("nqn.2026-01.org.voldrain:{self}:{}", volume.uuid)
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
