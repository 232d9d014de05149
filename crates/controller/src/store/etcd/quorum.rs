//! Finds out whether etcd can lose a member.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;

use super::member::Member;
use super::messages::*;
use super::{EtcdBackend, is_denial};
use crate::store::backend::Quorum;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

impl EtcdBackend {
    /// A voter that is not among the endpoints cannot be asked, and counts as answering.
    pub(super) async fn probe_members(&self) -> Quorum {
        let probes = self.members.iter().map(|member| timeout(PROBE_TIMEOUT, self.count_voters(member)));
        let voter_counts = Vec::from_iter(join_all(probes).await.into_iter().flatten().flatten());
        let Some(&voter_count) = voter_counts.iter().max() else { return Quorum::AtRisk };
        let answer_count =
            voter_count.min(voter_counts.len() + voter_count.saturating_sub(self.members.len()));
        if voter_count == 1 {
            Quorum::SingleMember
        } else if answer_count > voter_count / 2 + 1 {
            Quorum::Sufficient
        } else {
            Quorum::AtRisk
        }
    }

    /// Returns the number of voting members, if `member` is a working one. A learner refuses a linearizable read, which
    /// unlike a status never needs the root role.
    async fn count_voters(&self, member: &Member) -> Option<usize> {
        let request = RangeRequest { key: self.key_prefix.clone(), ..RangeRequest::default() };
        let _: RangeResponse = member.call_method(&self.config, RANGE_METHOD, request).await.ok()?;
        // Each failed call costs a new connection and a new authentication, so a denial is remembered.
        if !self.is_member_list_denied.load(Ordering::Relaxed) {
            match member.call_method(&self.config, MEMBER_LIST_METHOD, ()).await {
                Ok(MemberListResponse { members }) => {
                    return Some(members.iter().filter(|member| !member.is_learner).count());
                }
                Err(status) if is_denial(&status) => {
                    self.is_member_list_denied.store(true, Ordering::Relaxed)
                }
                Err(_) => return None,
            }
        }
        Some(self.members.len())
    }
}
