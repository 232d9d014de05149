//! The body of every response with a status of 400 or above.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

define_string_enum! {
    ErrorKind {
        InvalidArgument = "invalid-argument",
        LimitExceeded = "limit-exceeded",
        NotFound = "not-found",
        /// The request contradicts existing state, such as a volume of that name with another replica count.
        Conflict = "conflict",
        /// Too few eligible nodes, or too little capacity on them.
        InsufficientCapacity = "insufficient-capacity",
        /// Refused because it would put data or availability at risk.
        Unsafe = "unsafe",
        PermissionDenied = "permission-denied",
        /// This controller is a standby. Repeat the request on another endpoint.
        NotLeader = "not-leader",
        /// The store or a node cannot be reached, or a queue is full. The request may be repeated.
        Unavailable = "unavailable",
        /// The operation did not finish in time and may still take effect.
        Timeout = "timeout",
        Internal = "internal",
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub kind: ErrorKind,
    pub message: String,
}

impl ApiError {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into() }
    }
}
