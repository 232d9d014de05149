//! What an operator can do for a volume that waits for a replica. Every remedy that loses nothing comes
//! before the one that may.

use voldrain_types::{Member, MemberHealth, Role, TargetPhase};

use crate::Reconciler;
use crate::volume::Volume;

impl Reconciler {
    /// Returns the role to list. A volume that waits cannot drop a required member, whatever became of its data.
    pub(super) fn get_listed_role(&self, volume: &Volume, member: &Member) -> Role {
        if !member.role.is_required() || volume.health != voldrain_api::VolumeHealth::Unavailable {
            member.role
        } else if self.is_disk_lost(member.node)
            || volume.is_damaged(member)
            || self.has_other_disk(member.node)
        {
            Role::Stale
        } else if volume.is_incomplete(member) {
            Role::Syncing
        } else {
            member.role
        }
    }

    /// Whether the node has returned with an empty or different disk, which is kept out.
    fn has_other_disk(&self, node: voldrain_types::NodeId) -> bool {
        !self.nodes[&node].is_reachable() && !self.list_refused_disks(node).is_empty()
    }

    /// Whether the volume's target, or the next one, cannot read from `member`.
    pub(super) fn is_absent(&self, volume: &Volume, member: &Member) -> bool {
        // A target that has ended leaves a report that no longer describes its members.
        let is_report_current = self.is_target_running(volume)
            && volume.get_epoch_status().is_some_and(|status| status.phase != TargetPhase::Stopped);
        !self.nodes[&member.node].is_reachable()
            || volume.has_storage_failed(member)
            || (is_report_current && matches!(volume.get_member_health(member), MemberHealth::Failed(_)))
    }

    /// Returns the remedies for a volume that has no log, or whose target has no source for its blocks.
    pub(super) fn describe_remedies(&self, volume: &Volume) -> String {
        let lossless = self.list_lossless_remedies(volume).join(", or ");
        let last_resort = self.describe_last_resort(volume);
        match lossless.is_empty() {
            true => last_resort,
            false => format!("to resume without loss, {lossless}; otherwise {last_resort}"),
        }
    }

    pub(super) fn list_lossless_remedies(&self, volume: &Volume) -> Vec<String> {
        let record = volume.get_record();
        // A damaged replica that is offline still has the log that the volume must compare.
        let is_lost = |member: &Member| {
            self.is_disk_lost(member.node)
                || (volume.is_damaged(member) && self.nodes[&member.node].is_reachable())
        };
        let can_return = |member: &&Member| self.is_absent(volume, member) && !is_lost(member);
        let is_intact = |member: &&Member| !self.is_absent(volume, member) && !volume.is_incomplete(member);
        let describe_return = |members: Vec<&Member>| {
            let (failed, away): (Vec<&Member>, Vec<&Member>) = members.into_iter().partition(|member| {
                self.nodes[&member.node].is_reachable() && volume.has_storage_failed(member)
            });
            let steps = [("start", away), ("repair the storage of and restart", failed)].into_iter();
            let steps = steps.filter(|(_, members)| !members.is_empty()).map(|(verb, members)| {
                format!("{verb} {}", self.join_node_names(members.iter().map(|member| member.node)))
            });
            Vec::from_iter(steps).join(" and ")
        };
        let is_compared = |member: &&Member| member.role.is_required() || record.is_compared(member);
        let (required, others): (Vec<&Member>, Vec<&Member>) =
            record.members.iter().filter(can_return).partition(is_compared);
        let mut remedies = Vec::new();
        match record.requires_full_comparison {
            true => remedies.extend((!required.is_empty()).then(|| describe_return(required.clone()))),
            false => remedies.extend(required.iter().map(|member| describe_return(vec![member]))),
        }

        // With every other required member intact, the absent one may be the one faulty disk.
        let intact: Vec<&Member> = record.iter_required_members().filter(is_intact).collect();
        let is_trusted =
            |member: &&Member| volume.find_replica_status(member).is_some_and(|status| status.is_trusted());
        let declaration = match required[..] {
            [member]
                if !self.nodes[&member.node].is_reachable()
                    && !intact.is_empty()
                    && intact.len() + 1 == record.iter_required_members().count()
                    && !intact.iter().any(is_trusted) =>
            {
                let node = self.get_node_name(member.node);
                Some(format!("if the disk of {node} is lost, run `voldrain replace node {node}`"))
            }
            _ => None,
        };
        // A delta has every recent write, and the stale members have those before its start.
        let needs_older_writes = !intact.iter().any(|member| member.is_full())
            && (volume.is_restoring() || intact.iter().any(|member| member.role == Role::Delta));
        let restore = (needs_older_writes && !others.is_empty()).then(|| {
            let suffix = if others.len() > 1 { " (one may be enough)" } else { "" };
            format!(
                "{}{suffix} to restore the volume from its stale replicas and deltas",
                describe_return(others)
            )
        });
        remedies.extend(match (declaration, restore) {
            (Some(declaration), Some(restore)) => Some(format!("{declaration} and {restore}")),
            (declaration, restore) => declaration.or(restore),
        });
        remedies
    }

    pub(crate) fn describe_last_resort(&self, volume: &Volume) -> String {
        let record = volume.get_record();
        let is_candidate = |member: &&Member| {
            member.is_full() && self.nodes[&member.node].is_reachable() && !volume.has_storage_failed(member)
        };
        let get_rank = |member: &&Member| (volume.is_incomplete(member), member.role != Role::InSync);
        let source = record.members.iter().filter(is_candidate).min_by_key(get_rank);
        let has_full_replica =
            record.members.iter().any(|member| member.is_full() && !volume.is_damaged(member));
        if !has_full_replica {
            return "put the replica's file back and restart its node, or delete the volume".to_owned();
        }
        format!(
            "run `voldrain recover volume {} --from-node {} --accept-data-loss`, which loses the writes that no \
             reachable replica holds",
            record.name,
            source.map_or("NODE", |member| self.get_node_name(member.node))
        )
    }
}
