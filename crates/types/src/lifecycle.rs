//! How far a volume's target may trust the logs and roles of its members.

use voldrain_schema::Flatten;

use crate::{Member, ReplicaId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lifecycle {
    /// Until all required members have logged a first entry. The volume takes no host I/O, and its in-sync
    /// replicas are trusted as they are, empty ones included.
    Creating,
    Active,
    /// After a store rollback, when the roles cannot be trusted: the target hears from every member, whatever
    /// its role, before it chooses a log.
    Comparing {
        /// False if the rollback interrupted [`Lifecycle::Creating`].
        is_initialized: bool,
        /// The members that are known to hold no newer write.
        uncompared_replicas: Vec<ReplicaId>,
    },
    /// A comparison after an operator has given up the unreachable members. The target merges the blocks of
    /// all that remain, and continues although writes may be missing.
    Salvaging {
        uncompared_replicas: Vec<ReplicaId>,
        /// The former members on offline nodes. The target fences those that it reaches.
        abandoned_members: Vec<Member>,
        /// Unused. No salvage starts while the previous target may serve.
        has_unfenced_target: bool,
        /// The operator lets the salvage merge the members that may belong to an abandoned history.
        accepts_unproven_replicas: bool,
    },
}

impl Lifecycle {
    pub fn is_initialized(&self) -> bool {
        !matches!(self, Self::Creating | Self::Comparing { is_initialized: false, .. })
    }

    pub fn is_salvaging(&self) -> bool {
        matches!(self, Self::Salvaging { .. })
    }

    /// Returns `None` unless the volume requires a full comparison.
    pub fn get_uncompared_replicas(&self) -> Option<&[ReplicaId]> {
        match self {
            Self::Creating | Self::Active => None,
            Self::Comparing { uncompared_replicas, .. } | Self::Salvaging { uncompared_replicas, .. } => {
                Some(uncompared_replicas)
            }
        }
    }

    pub fn get_abandoned_members(&self) -> &[Member] {
        match self {
            Self::Salvaging { abandoned_members, .. } => abandoned_members,
            Self::Creating | Self::Active | Self::Comparing { .. } => &[],
        }
    }

    fn has_unfenced_target(&self) -> bool {
        matches!(self, Self::Salvaging { has_unfenced_target: true, .. })
    }

    pub fn accepts_unproven_replicas(&self) -> bool {
        matches!(self, Self::Salvaging { accepts_unproven_replicas: true, .. })
    }

    pub fn accept_unproven_replicas(&mut self) {
        if let Self::Salvaging { accepts_unproven_replicas, .. } = self {
            *accepts_unproven_replicas = true;
        }
    }

    pub fn initialize(&mut self) {
        match self {
            Self::Creating => *self = Self::Active,
            Self::Comparing { is_initialized, .. } => *is_initialized = true,
            Self::Active | Self::Salvaging { .. } => {}
        }
    }

    /// A salvage stays one.
    pub fn start_comparison(&mut self, uncompared_replicas: Vec<ReplicaId>) {
        match self {
            Self::Salvaging { uncompared_replicas: replicas, .. } => *replicas = uncompared_replicas,
            _ => *self = Self::Comparing { is_initialized: self.is_initialized(), uncompared_replicas },
        }
    }

    /// A volume that is not initialized has acknowledged no write, so it starts again.
    pub fn start_salvage(&mut self, offline_members: &[Member]) {
        let abandoned_members = [self.get_abandoned_members(), offline_members].concat();
        let salvaging = Self::Salvaging {
            uncompared_replicas: Vec::new(),
            abandoned_members,
            has_unfenced_target: false,
            accepts_unproven_replicas: false,
        };
        *self = if self.is_initialized() { salvaging } else { Self::Creating };
    }

    pub fn end_comparison(&mut self) {
        *self = if self.is_initialized() { Self::Active } else { Self::Creating };
    }
}

/// The released formats have the fields `is_initialized`, `requires_full_comparison`, `is_salvaging`,
/// `uncompared_replicas`, `abandoned_members`, `has_unfenced_target` and `accepts_unproven_replicas`.
impl Flatten for Lifecycle {
    type Parts = (bool, bool, bool, Vec<ReplicaId>, Vec<Member>, bool, bool);

    fn split_into_parts(&self) -> Self::Parts {
        let uncompared = self.get_uncompared_replicas();
        (
            self.is_initialized(),
            uncompared.is_some(),
            self.is_salvaging(),
            uncompared.unwrap_or_default().to_vec(),
            self.get_abandoned_members().to_vec(),
            self.has_unfenced_target(),
            self.accepts_unproven_replicas(),
        )
    }

    fn join_parts(
        (
            is_initialized,
            is_comparing,
            is_salvaging,
            uncompared_replicas,
            abandoned_members,
            has_unfenced_target,
            accepts_unproven_replicas,
        ): Self::Parts,
    ) -> Self {
        match (is_initialized, is_comparing, is_salvaging) {
            (_, _, true) => Self::Salvaging {
                uncompared_replicas,
                abandoned_members,
                has_unfenced_target,
                accepts_unproven_replicas,
            },
            (_, true, false) => Self::Comparing { is_initialized, uncompared_replicas },
            (true, false, false) => Self::Active,
            (false, false, false) => Self::Creating,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_state_keeps_its_released_fields() {
        let replicas = || vec![ReplicaId(7)];
        let compare =
            |is_initialized| Lifecycle::Comparing { is_initialized, uncompared_replicas: replicas() };
        for (state, parts) in [
            (Lifecycle::Creating, (false, false, false, Vec::new())),
            (Lifecycle::Active, (true, false, false, Vec::new())),
            (compare(false), (false, true, false, replicas())),
            (compare(true), (true, true, false, replicas())),
            (
                Lifecycle::Salvaging {
                    uncompared_replicas: replicas(),
                    abandoned_members: Vec::new(),
                    has_unfenced_target: false,
                    accepts_unproven_replicas: false,
                },
                (true, true, true, replicas()),
            ),
        ] {
            let parts = (parts.0, parts.1, parts.2, parts.3, Vec::new(), false, false);
            assert_eq!(state.split_into_parts(), parts);
            assert_eq!(Lifecycle::join_parts(parts), state);
        }
    }
}
