//! Replicator settings.

use std::sync::Arc;
use std::time::Duration;

use voldrain_types::RunId;

use crate::NodeEgress;

/// A safety mechanism that the simulator can remove, to show that its checks notice. Only a build with
/// `--cfg removable_safeguards` has the switch, and in any other the branches without one are dead code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// I1: only the run that an epoch was issued to serves it.
    EpochPerRun,
    /// I2: replicas refuse older epochs.
    Fencing,
    /// I3: an acknowledgement waits for every required member.
    WaitForAllMembers,
    /// I4: the target waits for a member before it reports the member ready.
    ProvisionalMembership,
    /// I5: reads wait for a barrier.
    ReadConfirmation,
    /// I5: a barrier covers only sessions that have not been revoked.
    SessionRevocation,

    /// I6: reads see only committed entries.
    CommittedReads,
    /// I7: members discard entries that the chosen log lacks.
    TailTruncation,
    /// I8: a new target's first writes wait for a round trip with their host, in the NVMe target.
    WriteRoundTrip,
    /// I9: a starting replica is fenced at the store's epoch. Its removal includes the refusal of an epoch before the record's.
    StartupFence,
    /// I9: a restarted replica is not trusted alone.
    Verification,
    /// A copy comes only from a member that covers the requested sequence numbers.
    SourceCoverage,
    /// A returning member copies everything after its own committed position.
    CatchUp,
    /// A member whose committed entries are not in the chosen log never catches up.
    Lineage,
    /// A member whose log continues beyond the chosen one is no source. Its removal includes `SourcePositions`.
    SourceLineage,
    /// A replica is diverged if its log continues without an entry that one of its sources had committed.
    SourcePositions,
    /// A copy replaces a block whose stamp is lost only if its source covers that stamp.
    LostStampCoverage,
    /// A target whose replica has gaps fetches the blocks of a read first.
    FetchBeforeRead,
    /// I3: a member is demoted only once the leader has answered the request.
    DemotionReply,
    /// I3: a member is demoted only if that answer is a grant.
    DemotionGrant,
    /// I11: only the answer to the latest report counts.
    LatestGrant,
    /// I11: a member leaves the lagging set only with every acknowledged entry and the epoch's first.
    InSyncReadmission,
    /// I11: a new target starts with the record's lagging set.
    InheritedLag,
    /// I11: the report that omits a member ends its grant.
    ReportEndsGrant,
    /// I11: a new leader calls no member in sync that a deposed one may have demoted. The simulator removes it.
    UnknownLagAfterElection,
    /// I11: a new leader starts with the set of a record that allows no grant. The simulator removes it.
    RecordedLag,
    /// I9: a lagging member's log is not chosen alone.
    LaggingLogChoice,
    /// I9: an empty or restarted member is not one of the two whose answers suffice beside a lagging one.
    TrustedAnswers,
    /// I4: a member is ready for its promotion only with every acknowledged entry.
    InSyncPromotion,
    /// I9: when all members have answered, the logs that are not empty include an in-sync one or two required ones.
    NonEmptyAnswers,
    /// I9: a log is chosen only beside a complete member that has all the entries which the others have committed.
    CompleteCandidate,
    /// I9: the replicas of an old disk that `replace node` accepts are incomplete. The reconciler has it.
    OutdatedSuccessor,
    /// I9: a member is trusted only with every acknowledged entry.
    InSyncTrust,
    /// I11: an inherited lagging member is readmitted only with the first entry of the epoch.
    FirstEntryReadmission,
    /// I11: no member is demoted while another lags. The reconciler has the other half.
    SingleGrant,
    /// I5: the target's own session confirms each read, because a newer epoch that fences it stops the target.
    LocalConfirmation,
    /// I11: a node that follows a new leader closes its stream to the former one. The simulator removes it.
    SingleLeaderStream,
    /// I11: the leader ignores a report with an older counter. The reconciler has it, and the next two.
    ReportCounter,
    /// I3: a lagging member does not count among those that remain after a drop.
    InSyncDrop,
    /// `ok-to-stop` counts one copy fewer before a disk is erased, because its leader may be deposed.
    UncertainCopy,
    /// I6: reads see the entries that are acknowledged and not committed.
    ReadOverlay,
    /// A skip replaces the replica's snapshots with those at its position.
    SkippedSnapshots,
    /// A copy installs the versions that snapshots retain.
    OlderVersions,
    /// A copy marks the blocks of which its source may lack an older version.
    LostVersions,
    /// Such a mark covers only the stamps that the copy had to bring.
    LostStamps,
    /// The repair of a snapshot also asks the deltas.
    DeltaVersions,
    /// No delta is removed while a replica repairs its snapshots. The reconciler has it.
    DeltaForRepair,
    /// A repair that is ahead of the log marks the blocks whose versions a snapshot in between may need.
    RepairAheadOfSnapshot,
    /// A replica releases the snapshots that the source of a copy has released.
    ReleasePropagation,
    /// A salvage keeps only the snapshots that its members cover.
    SnapshotCoverage,
    /// A snapshot is read only from a replica that has all its versions.
    SnapshotSource,
    /// A target does not repeat a fill that its log shows as finished.
    FinishedFill,
    /// A fill logs its progress only behind the writes of all earlier blocks.
    FillOrder,
}

#[derive(Clone, Debug)]
pub struct ReplicationConfig {
    pub run: RunId,
    pub shard_index: u16,
    pub shard_count: u16,
    /// The same instance for all shards of a node.
    pub node_egress: Arc<NodeEgress>,
    /// A member that has a request and shows no progress for this long is reported failed. Long round trips extend
    /// it, and `link_timeout` and `hold_limit` too.
    pub member_timeout: Duration,
    /// A link that has an unanswered barrier and delivers no reply for this long is reconnected.
    pub link_timeout: Duration,
    /// How long a new target waits for the old one to finish its writes. The cost of expiry is that
    /// hosts retry those writes.
    pub handoff_timeout: Duration,
    /// How long a volume may make no progress with its host requests before the path is reported inaccessible.
    pub hold_limit: Duration,
    /// The age at which a host request that waits for its turn is returned to its host. One that has started gets
    /// up to 5 s more. Linux resets a controller after 30 s.
    pub request_timeout: Duration,
    /// The age at which a host request no longer waits for its volume's rate limits. The time until
    /// `request_timeout` is for the backlog that is then released.
    pub max_rate_limit_delay: Duration,
    /// How long the commit position waits for a write to carry it to the members.
    pub commit_delay: Duration,
    /// How often a fill logs its progress. The next target repeats what follows.
    pub fill_progress_interval: Duration,
    /// How much later than all others a member must be for its demotion, and how long a read waits for the local disk
    /// alone. Twice the shard's median write latency applies if that is more.
    pub demotion_delay: Duration,
    /// A write latency above this, and ten times that of another member, is slow.
    pub slow_latency: Duration,
    /// How long a member that has caught up and is slower than the others stays syncing. That is the time which the
    /// controller needs for a verdict on its node: 3 s after the last copy, and 2.4 s of evidence.
    pub verdict_timeout: Duration,
    /// A disk that reads and writes this much is busy, so its members are not slow whatever their latency.
    pub busy_bytes_per_second: u64,
    /// A disk that has not finished a request after this long hangs.
    pub hung_disk_timeout: Duration,
    /// The limits of a volume's uncommitted entries.
    pub window_entry_count: usize,
    pub window_bytes: usize,
    /// The smallest flow control window of a link or disk. A write may be split in parts of half of it, so
    /// it is a multiple of two blocks.
    pub min_window_bytes: usize,
    /// The memory for entries in flight: half for those from other shards, and half for those to members that
    /// no target waits for. The NVMe server holds the memory of all others.
    pub buffer_bytes: usize,
    /// The block data in one copy, when the shard has no other traffic. Otherwise a quarter of it.
    pub copy_bytes: usize,
    /// The copies that are being written. At most twice their bytes are requested ahead.
    pub copy_count: usize,
    /// Limits the copies to new replicas of volumes that have all their replicas in sync. Background moves then run at
    /// this rate instead of being deferrable. Off by default, because a high rate delays hosts, and a low one delays
    /// evacuations. Set it to fill a node by a given time (journal/replica-moves.md).
    pub move_bytes_per_second: Option<std::num::NonZeroU64>,
    /// With any value the replicator loses data or returns stale reads.
    #[cfg(removable_safeguards)]
    pub removed_safeguard: Option<Safeguard>,
}

impl ReplicationConfig {
    pub fn new(run: RunId, shard_index: u16, shard_count: u16) -> Self {
        Self {
            run,
            shard_index,
            shard_count,
            node_egress: NodeEgress::new(shard_count),
            member_timeout: Duration::from_secs(1),
            link_timeout: Duration::from_secs(3),
            handoff_timeout: Duration::from_millis(100),
            hold_limit: Duration::from_secs(2),
            request_timeout: Duration::from_millis(9500),
            max_rate_limit_delay: Duration::from_secs(5),
            commit_delay: Duration::from_secs(1),
            fill_progress_interval: Duration::from_secs(1),
            demotion_delay: Duration::from_millis(5),
            slow_latency: Duration::from_millis(50),
            verdict_timeout: Duration::from_secs(6),
            busy_bytes_per_second: 48 << 20,
            hung_disk_timeout: Duration::from_secs(5),
            window_entry_count: 512,
            window_bytes: 8 << 20,
            min_window_bytes: 256 << 10,
            buffer_bytes: 256 << 20,
            copy_bytes: 1 << 20,
            copy_count: 8,
            move_bytes_per_second: None,
            #[cfg(removable_safeguards)]
            removed_safeguard: None,
        }
    }

    #[cfg(not(removable_safeguards))]
    #[inline(always)]
    pub(crate) const fn has_safeguard(&self, _: Safeguard) -> bool {
        true
    }

    #[cfg(removable_safeguards)]
    pub(crate) fn has_safeguard(&self, safeguard: Safeguard) -> bool {
        self.removed_safeguard != Some(safeguard)
    }
}
