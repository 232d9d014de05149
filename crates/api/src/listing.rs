//! Paging and filters. Listings are ordered by name, and events by sequence.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{NodeState, VolumeHealth};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The `after` parameter of the next page. `null` on the last page.
    pub next: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VolumeQuery {
    /// A substring of the name, in upper or lower case.
    pub search: Option<String>,
    /// Has a replica on this node.
    pub node: Option<String>,
    pub target_node: Option<String>,
    /// Is attached to this host NQN.
    pub host: Option<String>,
    pub health: Option<VolumeHealth>,
    /// Belongs to this identity.
    pub owner: Option<String>,
    /// Starts after this name.
    pub after: Option<String>,
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct NodeQuery {
    pub state: Option<NodeState>,
    pub online: Option<bool>,
    pub failure_domain: Option<String>,
    /// Has this cordon or drain label.
    pub label: Option<String>,
    /// Starts after this name.
    pub after: Option<String>,
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HostQuery {
    /// Only the host with this NQN.
    pub host: Option<String>,
    /// Starts after this NQN.
    pub after: Option<String>,
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    pub node: Option<String>,
    pub volume: Option<String>,
    pub kind: Option<String>,
    /// Only events at or after this Unix time.
    pub since_ms: Option<u64>,
    /// Only events at or before this Unix time.
    pub until_ms: Option<u64>,
    /// Only the events that name a volume, or only those that do not.
    pub has_volume: Option<bool>,
    /// Starts after this sequence number.
    pub after: Option<u64>,
    /// Only this many of the newest matching events, in one page.
    pub last: Option<usize>,
    pub limit: Option<usize>,
}

impl EventQuery {
    /// Applies the filters and `after`.
    pub fn matches(&self, event: &crate::Event) -> bool {
        self.after.is_none_or(|sequence| event.sequence > sequence)
            && (self.node.is_none() || self.node == event.node)
            && (self.volume.is_none() || self.volume == event.volume)
            && self.kind.as_ref().is_none_or(|kind| *kind == event.kind)
            && self.since_ms.is_none_or(|time_ms| event.time_ms >= time_ms)
            && self.until_ms.is_none_or(|time_ms| event.time_ms <= time_ms)
            && self.has_volume.is_none_or(|has_volume| has_volume == event.volume.is_some())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WatchQuery {
    /// Replays the events after this sequence number. Default: only new events.
    pub after: Option<u64>,
}

/// Whether `name` matches a `search` parameter. Names are ASCII, and case is ignored.
pub fn contains_search_text(name: &str, text: &str) -> bool {
    text.is_empty()
        || name.as_bytes().windows(text.len()).any(|part| part.eq_ignore_ascii_case(text.as_bytes()))
}
