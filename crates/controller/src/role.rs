//! What a controller currently is to its cluster.

use crate::leader::LeaderHandle;

#[derive(Clone)]
pub(crate) enum Role {
    Leader(LeaderHandle),
    Standby {
        leader_name: String,
        leader_url: Option<String>,
    },
    /// Starting, or cut off from the store.
    Unready {
        reason: String,
    },
}
