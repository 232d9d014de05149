//! Where each acknowledged write exists. `state/copies.rs` decides which members count.
//!
//! A member holds the writes that were acknowledged while it was required, and a full one all earlier writes too.

use voldrain_types::{Member, MembershipVersion};

use crate::StoredVolume;

/// Returns the smallest number of copies that any acknowledged write has on the members that `is_kept`.
pub fn count_write_copies(stored: &StoredVolume, is_kept: impl Fn(&Member) -> bool) -> usize {
    let find_version = |versions: &[(_, MembershipVersion)], member: &Member| {
        versions.iter().find(|(replica, _)| *replica == member.replica).map(|(_, version)| version.0)
    };
    // A member without a recorded version counts as holding nothing.
    let find_covered_versions = |member: &Member| {
        let start = if member.is_full() { 0 } else { find_version(&stored.required_since, member)? };
        let end =
            if member.role.is_required() { u64::MAX } else { find_version(&stored.required_until, member)? };
        Some(start..end)
    };
    let kept_members = stored.record.members.iter().filter(|member| is_kept(member));
    let ranges = Vec::from_iter(kept_members.filter_map(find_covered_versions));
    // The count falls only where a range ends.
    let versions = ranges.iter().map(|range| range.end).filter(|end| *end != u64::MAX).chain([0]);
    let counts = versions.map(|version| ranges.iter().filter(|range| range.contains(&version)).count());
    counts.min().unwrap_or_default()
}
