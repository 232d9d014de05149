//! What a node's release can do. A controller asks for a `Feature`, and never compares versions.

/// Each has the feature level that introduced it. A release has all features up to its level.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// Its target chooses a log by the record's lagging set, and acknowledges without a demoted member.
    Demotion,
    /// Its replicas keep the block versions of snapshots.
    Snapshots,
    /// An admin has restricted what an identity may do, which an older controller would forget.
    AccessControl,
    /// It saves the tags of its peers and returns those of its hosts.
    RecordTags,
}

/// The level of this release.
pub const FEATURE_LEVEL: u32 = 3;

/// The level of release 0.4.0, the oldest whose nodes a controller admits. Stored records may have a lower one.
pub const MIN_FEATURE_LEVEL: u32 = 2;

impl Feature {
    pub const fn get_level(self) -> u32 {
        match self {
            Self::AccessControl | Self::Demotion | Self::RecordTags | Self::Snapshots => 3,
        }
    }
}
