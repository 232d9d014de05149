//! Who owns a volume, and how much an owner may have.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, ErrorKind, Size};

/// Begins each identity that may change only what it owns.
pub const SCOPED_IDENTITY_PREFIX: &str = "volumes/";

/// Refuses the identity `actor` if it is scoped and `subject`, such as `volume db`, has another `owner`. Only what a
/// release before 0.5.0 has created has none.
pub fn check_owner(actor: &str, owner: Option<&str>, subject: &str) -> Result<(), ApiError> {
    match owner {
        Some(owner) if owner != actor && actor.starts_with(SCOPED_IDENTITY_PREFIX) => Err(ApiError::new(
            ErrorKind::PermissionDenied,
            format!(
                "{actor} may not use {subject}, which belongs to {owner}; an admin changes a volume's owner with \
                 `voldrain set owner`"
            ),
        )),
        _ => Ok(()),
    }
}

/// `PUT /v1/quota`, which replaces the owner's quota. An omitted limit is removed. Answered with the `Quota`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuotaRequest {
    /// An identity, such as `volumes/billing`.
    pub owner: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_volumes: Option<u64>,
    /// The most that the sizes and the snapshot spaces of its volumes may add up to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_size: Option<Size>,
}

/// What an owner has, and may have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Quota {
    /// `null` for the volumes that have none.
    pub owner: Option<String>,
    pub volume_count: u64,
    pub max_volumes: Option<u64>,
    /// The sum of its volumes' sizes, with pending growth.
    pub size_bytes: u64,
    /// The snapshot space of its volumes that have a snapshot or a schedule of snapshots.
    #[serde(default)]
    pub snapshot_bytes: u64,
    /// Limits the sum of `size_bytes` and `snapshot_bytes`.
    pub max_size_bytes: Option<u64>,
}
