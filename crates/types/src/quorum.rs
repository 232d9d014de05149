//! Which members suffice to complete a request, to choose a log, and to do without another member.
//!
//! The target and the controller both ask these functions. A *lagging* member is a required one that may lack an
//! acknowledged write, and at most one of them does. The other required members are *in sync*.

use crate::{Member, NodeId, VolumeRecord};

const MIN_COPIES_WITH_DEMOTION: usize = 2;

/// Whether `record` takes writes and requires more members than those need. Otherwise no leader demotes one.
pub fn has_spare_member(record: &VolumeRecord) -> bool {
    record.is_initialized()
        && record.iter_required_members().count()
            > usize::from(record.min_copies).max(MIN_COPIES_WITH_DEMOTION)
}

/// Why some members cannot hold a volume's writes by themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    NoFullReplica,
    TooFewCopies { remaining_count: usize },
}

/// What a member has told a new target about its log.
#[derive(Clone, Copy, Debug)]
pub struct LogAnswer {
    pub member: Member,
    /// The replica has been made identical to a chosen log since its process started (I9).
    pub is_trusted: bool,
    pub has_gaps: bool,
    pub is_empty: bool,
}

impl LogAnswer {
    pub fn is_usable(&self) -> bool {
        !self.has_gaps && !self.is_empty
    }
}

/// Returns how far all of the members with `positions` have come, or `None` if one has no position or there is none.
/// It gives both the last entry that is durable on them (I3) and the last barrier that they have confirmed (I5).
pub fn find_common_position<T: Ord>(positions: impl Iterator<Item = Option<T>>) -> Option<T> {
    positions.min().flatten()
}

/// The rules for `record` while the members on `lagging_nodes` lag.
#[derive(Clone, Copy)]
pub struct Quorum<'a> {
    pub record: &'a VolumeRecord,
    /// `None` if any required member may lag.
    pub lagging_nodes: Option<&'a [NodeId]>,
}

impl Quorum<'_> {
    pub fn is_in_sync(&self, member: &Member) -> bool {
        member.role.is_required() && self.lagging_nodes.is_some_and(|nodes| !nodes.contains(&member.node))
    }

    pub fn iter_lagging_members(&self) -> impl Iterator<Item = &Member> + Clone {
        self.record.iter_required_members().filter(|member| !self.is_in_sync(member))
    }

    /// Whether writes may be acknowledged without the member on `node`, by the others that `is_available`. That keeps
    /// two copies even if `min_copies` is 1, so that demotion never makes one faulty disk lose a write.
    pub fn can_demote(&self, node: NodeId, is_available: impl Fn(&Member) -> bool + Copy) -> bool {
        let record = self.record;
        let others = record.members.iter().filter(|member| member.node != node && is_available(member));
        record.allows_demotion
            && has_spare_member(record)
            && !record.requires_full_comparison()
            && record.find_member(node).is_some_and(|member| member.role.is_required())
            && self.iter_lagging_members().all(|member| member.node == node)
            && others.clone().filter(|member| member.role.is_required()).count() >= MIN_COPIES_WITH_DEMOTION
            && self.find_shortfall(others).is_none()
    }

    /// Returns why the in-sync members among `remaining` are too few to acknowledge writes (I3), and so to let another
    /// member be dropped or demoted.
    pub fn find_shortfall<'m>(
        &self,
        remaining: impl Iterator<Item = &'m Member> + Clone,
    ) -> Option<Shortfall> {
        let mut in_sync = remaining.filter(|member| self.is_in_sync(member));
        let remaining_count = in_sync.clone().count();
        if !in_sync.any(Member::is_full) {
            return Some(Shortfall::NoFullReplica);
        }
        (remaining_count < usize::from(self.record.min_copies))
            .then_some(Shortfall::TooFewCopies { remaining_count })
    }

    /// Whether one of `members` has logged every acknowledged write, unless its disk is faulty: an in-sync one, or one
    /// of any two required ones.
    pub fn includes_every_write<'m>(&self, members: impl Iterator<Item = &'m Member>) -> bool {
        let mut required = members.filter(|member| member.role.is_required());
        required.next().is_some_and(|first| self.is_in_sync(first) || required.next().is_some())
    }

    /// Whether the most advanced log of `trusted_members` may be chosen before any other member has answered.
    pub fn can_choose_early<'m>(&self, trusted_members: impl Iterator<Item = &'m Member>) -> bool {
        !self.record.requires_full_comparison() && self.includes_every_write(trusted_members)
    }

    /// Whether a member's log may be chosen, once it has answered.
    pub fn is_candidate(&self, member: &Member) -> bool {
        member.role.is_required() || self.record.is_compared(member)
    }

    /// Whether the most advanced of `answers` has every acknowledged write (I7, I9). `have_all_answered` says that each
    /// candidate without an answer has lost its disk.
    pub fn can_choose_log(&self, answers: &[LogAnswer], have_all_answered: bool) -> bool {
        let record = self.record;
        let usable = answers.iter().filter(|answer| answer.is_usable());
        let mut trusted_members =
            usable.clone().filter(|answer| answer.is_trusted).map(|answer| &answer.member);
        if !have_all_answered {
            return self.can_choose_early(trusted_members);
        }
        // Only a single-replica volume trusts a restarted replica alone, if it has reached `min_position`.
        let is_comparable = record.members.iter().filter(|member| self.is_candidate(member)).count() >= 2
            || record.replica_count == 1;
        // The record of a full comparison may be outdated, and require a member that was dropped before some write. So
        // many required members may be incomplete that only they had that write.
        let incomplete = answers.iter().filter(|answer| answer.member.role.is_required() && answer.has_gaps);
        let may_lack_every_copy =
            record.requires_full_comparison() && incomplete.count() >= usize::from(record.min_copies);
        !record.is_initialized()
            || (is_comparable || trusted_members.next().is_some())
                && self.includes_every_write(usable.map(|answer| &answer.member))
                && !may_lack_every_copy
    }
}
