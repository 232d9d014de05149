//! Decides which guard pods a storage node needs, and when its drain labels may be removed.
//!
//! Invariant: a node has a guard that blocks `kubectl drain`, or it is retired under one of our labels and,
//! if it is marked for deletion, has nothing to lose.
//!
//! Each guard has a drain label of its own, which the first attempt to evict it adds. That makes the guard
//! *used*. A label is removed only after an unused guard is in place and the node is then seen uncordoned.
//! Any later drain meets that guard and adds its label, so no release can race with a new drain.
//! A guard of an earlier template is replaced in the same way.

use crate::operator::compute_short_hash;

pub const DRAIN_LABEL_PREFIX: &str = "kubectl-drain-";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GuardPhase {
    /// A disruption budget holds such a pod only through the chart's admission policy.
    Pending,
    Running,
    Exited,
}

/// A guard pod that is not being deleted.
#[derive(Clone, Debug)]
pub struct GuardState {
    pub id: String,
    pub phase: GuardPhase,
    pub has_budget: bool,
    pub template_hash: String,
}

#[derive(Clone, Debug, Default)]
pub struct NodeState {
    pub uid: String,
    pub is_cordoned: bool,
    /// Of the template from which a new guard is made.
    pub template_hash: String,
    pub guards: Vec<GuardState>,
    /// The guards whose labels the node has. Empty if voldrain does not answer.
    pub used_ids: Vec<String>,
    pub is_retired: bool,
    /// The node is marked for deletion, and has a replica or the control store. A retirement is not enough for that.
    pub is_deletion_unsafe: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    CreateGuard(String),
    CreateBudget(String),
    DeleteGuard(String),
    /// Confirms with the API server that the node is uncordoned, and then removes each guard and its label.
    Release(Vec<String>),
}

/// The same state gives the same identifier, so that a lagging cache creates no second guard.
fn derive_guard_id(node: &NodeState) -> String {
    let text = format!("{} {} {}", node.uid, node.template_hash, node.used_ids.join(" "));
    compute_short_hash(&text)
}

pub fn plan_actions(node: &NodeState) -> Vec<Action> {
    let is_used = |guard: &GuardState| node.used_ids.contains(&guard.id);
    let is_drained =
        node.is_cordoned && node.is_retired && !node.is_deletion_unsafe && !node.used_ids.is_empty();
    let (exited, guards): (Vec<_>, Vec<_>) =
        node.guards.iter().partition(|guard| guard.phase == GuardPhase::Exited);
    let mut actions: Vec<_> = exited.iter().map(|guard| Action::DeleteGuard(guard.id.clone())).collect();
    let unprotected = guards.iter().filter(|guard| !(guard.has_budget || is_drained && is_used(guard)));
    actions.extend(unprotected.map(|guard| Action::CreateBudget(guard.id.clone())));
    let is_current = |guard: &GuardState| guard.template_hash == node.template_hash;
    let unused_guard = guards.iter().find(|guard| !is_used(guard) && is_current(guard));
    let needs_guard =
        if node.is_cordoned { guards.is_empty() && !is_drained } else { unused_guard.is_none() };
    if needs_guard {
        actions.push(Action::CreateGuard(derive_guard_id(node)));
    }
    let is_guarded = unused_guard.is_some_and(|guard| guard.phase == GuardPhase::Running && guard.has_budget);
    let outdated = guards.iter().filter(|guard| !is_used(guard) && !is_current(guard));
    let released_ids = Vec::from_iter(node.used_ids.iter().chain(outdated.map(|guard| &guard.id)).cloned());
    if is_guarded && !node.is_cordoned && !released_ids.is_empty() {
        actions.push(Action::Release(released_ids));
    }
    actions
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_guard(id: &str, phase: GuardPhase, has_budget: bool) -> GuardState {
        GuardState { id: id.to_owned(), phase, has_budget, template_hash: String::new() }
    }

    fn build_drained_node() -> NodeState {
        NodeState {
            is_cordoned: true,
            used_ids: vec!["old".into()],
            is_retired: true,
            ..NodeState::default()
        }
    }

    #[test]
    fn a_drained_node_keeps_its_label_and_gets_no_guard() {
        assert_eq!(plan_actions(&build_drained_node()), []);
        let guards = vec![build_guard("old", GuardPhase::Running, false)];
        assert_eq!(plan_actions(&NodeState { guards, ..build_drained_node() }), []);
    }

    #[test]
    fn a_cordoned_node_is_guarded_unless_our_label_retires_it() {
        for node in [
            NodeState { is_retired: false, ..build_drained_node() },
            NodeState { used_ids: Vec::new(), ..build_drained_node() },
        ] {
            assert!(matches!(plan_actions(&node)[..], [Action::CreateGuard(_)]));
        }
    }

    #[test]
    fn a_drained_node_is_guarded_again_while_its_deletion_would_lose_something() {
        let mut node = NodeState { is_deletion_unsafe: true, ..build_drained_node() };
        assert!(matches!(plan_actions(&node)[..], [Action::CreateGuard(_)]));
        node.guards = vec![build_guard("old", GuardPhase::Running, false)];
        assert_eq!(plan_actions(&node), [Action::CreateBudget("old".into())]);
    }

    #[test]
    fn a_label_is_released_only_behind_a_new_running_guard_with_a_budget() {
        let mut node = NodeState { is_cordoned: false, ..build_drained_node() };
        node.guards = vec![build_guard("old", GuardPhase::Running, true)];
        let [Action::CreateGuard(id)] = &plan_actions(&node)[..] else { panic!("expected a new guard") };
        assert_ne!(id, "old");
        node.guards.push(build_guard(id, GuardPhase::Running, false));
        assert_eq!(plan_actions(&node), [Action::CreateBudget(id.clone())]);
        node.guards[1] = build_guard(id, GuardPhase::Pending, true);
        assert_eq!(plan_actions(&node), []);
        node.guards[1].phase = GuardPhase::Running;
        assert_eq!(plan_actions(&node), [Action::Release(vec!["old".into()])]);
        node.is_cordoned = true;
        assert_eq!(plan_actions(&node), []);
    }

    #[test]
    fn a_guard_of_an_earlier_template_stays_until_its_successor_runs() {
        let guards = vec![build_guard("old", GuardPhase::Running, true)];
        let mut node = NodeState { guards, template_hash: "new".into(), ..NodeState::default() };
        assert_eq!(plan_actions(&NodeState { is_cordoned: true, ..node.clone() }), []);
        let [Action::CreateGuard(id)] = &plan_actions(&node)[..] else { panic!("expected a new guard") };
        let successor = build_guard(id, GuardPhase::Pending, true);
        node.guards.push(GuardState { template_hash: "new".into(), ..successor });
        assert_eq!(plan_actions(&node), []);
        node.guards[1].phase = GuardPhase::Running;
        assert_eq!(plan_actions(&node), [Action::Release(vec!["old".into()])]);
    }

    #[test]
    fn a_guard_that_exited_is_replaced() {
        let node =
            NodeState { guards: vec![build_guard("old", GuardPhase::Exited, true)], ..NodeState::default() };
        assert!(matches!(plan_actions(&node)[..], [Action::DeleteGuard(_), Action::CreateGuard(_)]));
    }
}
