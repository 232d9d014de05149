//! The lagging set of each volume: its required members that may lack an acknowledged write (I11).
//!
//! The set exists only in the leader's memory, apart from a copy in the record for the next target and the next leader.
//! Until the target has reported, a deposed leader may have demoted any member that the record can spare.

use std::time::Duration;

use smallvec::SmallVec;
use voldrain_types::quorum::{Quorum, has_spare_member};
use voldrain_types::{Epoch, LagReport, NodeId, Timestamp, VolumeId, VolumeRecord};

use super::{ClusterState, Volume};
use crate::Safeguard;

/// Some volume of a node lags most of the time, so what only predicts the future ignores a shorter demotion.
const MIN_LASTING_LAG: Duration = Duration::from_secs(1);

/// What the target has reported to this leader, and what the leader has granted since.
#[derive(Clone, Debug)]
pub(crate) struct ReportedLag {
    nodes: SmallVec<[NodeId; 1]>,
    /// Since when `nodes` has been the same.
    pub since: Timestamp,
    /// Those of the latest report.
    epoch: Epoch,
    counter: u64,
    /// The set was empty before a grant, and no pass over the volume has seen that grant.
    pub has_unseen_grant: bool,
}

impl Volume {
    pub fn get_quorum(&self) -> Quorum<'_> {
        let record = self.get_record();
        let may_have_grant = self.stored.is_demotion_requested() && has_spare_member(record);
        let lagging_nodes = match &self.observed.lag {
            Some(lag) => Some(&lag.nodes[..]),
            None => (!may_have_grant).then_some(&record.lagging_nodes[..]),
        };
        Quorum { record, lagging_nodes }
    }

    /// Like `get_quorum`, with only the members that are known to have lagged for `MIN_LASTING_LAG`.
    pub fn get_lasting_quorum(&self, now: Timestamp) -> Quorum<'_> {
        let lag = self.observed.lag.as_ref().filter(|lag| now >= lag.since + MIN_LASTING_LAG);
        Quorum { record: self.get_record(), lagging_nodes: Some(lag.map_or(&[], |lag| &lag.nodes)) }
    }

    pub fn list_lagging_nodes(&self) -> Vec<NodeId> {
        self.get_quorum().iter_lagging_members().map(|member| member.node).collect()
    }

    /// Copies the set into `record`, which is about to replace the current one, if that ends the grants of its epoch
    /// or membership version. Its target may still use an earlier grant.
    pub(super) fn carry_lagging_nodes(&mut self, record: &mut VolumeRecord) {
        let before = self.get_record();
        // A record that is adopted from a lost history has its own set.
        if record.revision != before.revision {
            return self.observed.lag = None;
        }
        let ends_grants =
            record.min_copies > before.min_copies || before.allows_demotion && !record.allows_demotion;
        if ends_grants && before.allows_demotion {
            record.membership_version = record.membership_version.max(before.membership_version.next());
        }
        if (record.epoch, record.membership_version) != (before.epoch, before.membership_version) {
            let mut nodes = self.list_lagging_nodes();
            nodes.retain(|node| is_required(record, *node));
            record.lagging_nodes = nodes;
        }
        if let Some(lag) = &mut self.observed.lag {
            lag.nodes.retain(|node| is_required(record, *node));
        }
    }
}

fn is_required(record: &VolumeRecord, node: NodeId) -> bool {
    record.find_member(node).is_some_and(|member| member.role.is_required())
}

impl ClusterState {
    /// Replaces the volume's set with that of `report`. Returns false if that is not the newest of the current target.
    pub fn record_lag_report(&mut self, node: NodeId, report: &LagReport) -> bool {
        let (now, run, is_unconfirmed) =
            (self.now, self.nodes[&node].record.run, self.is_unconfirmed(report.volume));
        let Some(volume) = self.volumes.0.get_mut(&report.volume).filter(|_| !is_unconfirmed) else {
            return false;
        };
        let (record, previous) = (volume.get_record(), volume.observed.lag.as_ref());
        if (report.epoch, node, run) != (record.epoch, record.target_node, record.target_run)
            || previous.is_some_and(|lag| lag.epoch == report.epoch && lag.counter >= report.counter)
                && self.config.has_safeguard(Safeguard::ReportCounter)
        {
            return false;
        }
        let nodes = SmallVec::from_iter(
            report.lagging_nodes.iter().copied().filter(|node| is_required(record, *node)),
        );
        let unchanged = previous.filter(|lag| lag.nodes == nodes);
        let (has_changed, since) = (unchanged.is_none(), unchanged.map_or(now, |lag| lag.since));
        // Most demotions end before anything depends on them. Between passes, only moves and lasting lags do.
        let had_unseen_grant =
            previous.is_some_and(|lag| lag.has_unseen_grant && now < lag.since + MIN_LASTING_LAG);
        let is_reverted = had_unseen_grant && nodes.is_empty() && volume.get_move().is_none();
        let has_unseen_grant = had_unseen_grant && !has_changed;
        volume.observed.lag = Some(ReportedLag {
            nodes,
            since,
            epoch: report.epoch,
            counter: report.counter,
            has_unseen_grant,
        });
        if has_changed && !is_reverted {
            self.work.mark_dirty(report.volume);
        }
        true
    }

    /// Adds `node` to the set of a volume whose report was just recorded. Nothing has to be decided for that.
    pub fn record_grant(&mut self, id: VolumeId, node: NodeId) {
        let (now, has_single_grant) = (self.now, self.config.has_safeguard(Safeguard::SingleGrant));
        let lag = self.observe_volume(id).lag.as_mut().expect("a report precedes each grant");
        if !lag.nodes.contains(&node) {
            lag.has_unseen_grant = lag.nodes.is_empty();
            lag.nodes.push(node);
            lag.since = now;
        }
        assert!(
            lag.nodes.len() == 1 || !has_single_grant,
            "I11: volume {id} has the lagging members {:?} after a grant",
            lag.nodes
        );
    }

    /// Discards the reported sets of the targets that `is_outdated`, because this leader's memory may be old.
    pub fn forget_lag_reports(&mut self, is_outdated: impl Fn(NodeId) -> bool) {
        for volume in
            self.volumes.0.values_mut().filter(|volume| is_outdated(volume.get_record().target_node))
        {
            volume.observed.lag = None;
        }
    }
}
