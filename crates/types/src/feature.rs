//! What a node's release can do. A controller asks for a `Feature`, and never compares versions.

/// Each has the feature level that introduced it. A release has all features up to its level.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// It admits one initiator for each host, and answers probes.
    HostProbes,
    /// It saves `Update::records`.
    SavedRecords,
    /// It keeps `Member::disk` and `NodeDisks::additional` in its inventory.
    AdditionalDisks,
    /// It sends `HostStatus::returning_candidates`.
    ReturningCandidates,
    /// It sends `NodeStatistics::connected_hosts`.
    StalledHostReports,
    /// It obeys `VolumeRecord::is_size_withheld`, and reports no size without a lease.
    WithheldSizes,
    /// It votes on the leases of its peers.
    LeaseVotes,
    /// It sends `was_stop_requested`.
    StopMarker,
    /// It obeys `Update::min_saved_revision`.
    SavedRevisions,
    /// It compares a replica whose history no position proves.
    HistoryComparison,
}

/// The level of this release. Release 0.3.0 has 1. Release 0.2.0 sends none, which is 0.
pub const FEATURE_LEVEL: u32 = 2;

impl Feature {
    pub const fn get_level(self) -> u32 {
        match self {
            Self::AdditionalDisks | Self::HostProbes | Self::SavedRecords => 1,
            Self::LeaseVotes
            | Self::HistoryComparison
            | Self::SavedRevisions
            | Self::ReturningCandidates
            | Self::StalledHostReports
            | Self::StopMarker
            | Self::WithheldSizes => 2,
        }
    }
}
