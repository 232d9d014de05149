//! The failures that the cluster believes it had, from its event log.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use voldrain_api::{Client, Event, EventQuery};

const OFFLINE_KIND: &str = "node-offline";
/// Release 0.2.0 logs `node-impaired`, and later ones `node-degraded`.
const VERDICT_KINDS: [&str; 3] = [OFFLINE_KIND, "node-degraded", "node-impaired"];
const FAULT_KINDS: [&str; 8] = [
    "failover",
    "restore",
    "replica-dropped",
    "silent-path",
    "link-degraded",
    VERDICT_KINDS[0],
    VERDICT_KINDS[1],
    VERDICT_KINDS[2],
];

/// A fault of some machines.
pub struct Injection<'a> {
    pub victims: &'a [String],
    /// The nodes that are away, if a victim is a controller or an etcd member. A new leader logs them again.
    pub relogged_nodes: &'a [String],
    /// From its start until the cluster is healthy again.
    pub unix_period: Range<Duration>,
}

impl Injection<'_> {
    /// The injected fault explains a verdict on one of its victims, and any change to a volume.
    fn explains(&self, event: &Event) -> bool {
        let is_related = match VERDICT_KINDS.contains(&event.kind.as_str()) {
            true => event.node.as_ref().is_some_and(|node| {
                self.victims.contains(node)
                    || (event.kind == OFFLINE_KIND && self.relogged_nodes.contains(node))
            }),
            false => !self.victims.is_empty(),
        };
        is_related && self.unix_period.contains(&Duration::from_millis(event.time_ms))
    }
}

pub struct FaultLog {
    /// For each of `FAULT_KINDS`, the last sequence number that was read.
    cursors: [u64; FAULT_KINDS.len()],
    events: Vec<Event>,
}

impl FaultLog {
    /// Ignores the events until now.
    pub async fn start(client: &Client) -> Result<Self> {
        let newest = client.list_events(&EventQuery { last: Some(1), ..EventQuery::default() }).await?;
        Ok(Self { cursors: [newest.last().map_or(0, |event| event.sequence); _], events: Vec::new() })
    }

    /// The cluster's log is bounded, so a long run must call this now and then.
    pub async fn read_new_events(&mut self, client: &Client) -> Result<()> {
        for (kind, cursor) in FAULT_KINDS.into_iter().zip(&mut self.cursors) {
            let query =
                EventQuery { kind: Some(kind.to_owned()), after: Some(*cursor), ..EventQuery::default() };
            let events = client.list_events(&query).await?;
            *cursor = events.last().map_or(*cursor, |event| event.sequence);
            self.events.extend(events);
        }
        Ok(())
    }

    pub fn get_events(&self) -> &[Event] {
        &self.events
    }

    /// Describes the failures of a `period` in which no fault was injected, if there were any. A node
    /// may go offline once for each time that it is in `stopped_nodes`.
    pub fn describe_false_failures(&self, period: &str, stopped_nodes: &[String]) -> Option<String> {
        self.describe_unexplained_events(period, stopped_nodes, &[])
    }

    /// Like `describe_false_failures`, in a `period` with `injections`.
    pub fn describe_unexplained_events(
        &self,
        period: &str,
        stopped_nodes: &[String],
        injections: &[Injection],
    ) -> Option<String> {
        let mut stop_counts = HashMap::<&str, usize>::new();
        stopped_nodes.iter().for_each(|node| *stop_counts.entry(node).or_default() += 1);
        let mut is_planned = |event: &Event| {
            let count = event.node.as_deref().and_then(|node| stop_counts.get_mut(node));
            count.filter(|count| event.kind == OFFLINE_KIND && **count > 0).map(|count| *count -= 1).is_some()
        };
        let events: Vec<_> = (self.events.iter())
            .filter(|event| {
                !is_planned(event) && !injections.iter().any(|injection| injection.explains(event))
            })
            .collect();
        let first = events.iter().min_by_key(|event| event.sequence)?;
        let counts = FAULT_KINDS.iter().filter_map(|kind| {
            let count = events.iter().filter(|event| event.kind == *kind).count();
            (count > 0).then(|| format!("{count} {kind}"))
        });
        let subjects: Vec<_> = first.volume.iter().chain(&first.node).map(String::as_str).collect();
        Some(format!(
            "{} {period}, but the cluster logged {} events. The first is {} of {}: {}",
            if injections.is_empty() { "no fault was injected" } else { "no other fault was injected" },
            counts.collect::<Vec<_>>().join(", "),
            first.kind,
            subjects.join(" on "),
            first.message
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_log(events: &[(&str, &str)]) -> FaultLog {
        let build_event = |&(kind, node): &(&str, &str)| Event {
            kind: kind.to_owned(),
            node: Some(node.to_owned()),
            ..Event::default()
        };
        FaultLog { cursors: Default::default(), events: events.iter().map(build_event).collect() }
    }

    #[test]
    fn a_fault_explains_only_verdicts_on_its_victims_in_its_period() {
        let describe = |victims: &[String], start_s, event| {
            let injection = Injection {
                victims,
                relogged_nodes: &[],
                unix_period: Duration::from_secs(start_s)..Duration::MAX,
            };
            build_log(&[event]).describe_unexplained_events("in the run", &[], &[injection])
        };
        let victims = ["a".to_owned()];
        assert_eq!(describe(&victims, 0, ("node-degraded", "a")), None);
        assert_eq!(describe(&victims, 0, ("failover", "b")), None);
        assert!(describe(&victims, 0, ("node-degraded", "b")).unwrap().contains("1 node-degraded"));
        assert!(describe(&victims, 1, ("node-degraded", "a")).is_some());
        assert!(describe(&[], 0, ("failover", "b")).is_some());
    }

    #[test]
    fn only_one_offline_event_for_each_stop_is_planned() {
        let stopped_nodes = ["a".to_owned()];
        let describe = |events| build_log(events).describe_false_failures("in the run", &stopped_nodes);
        assert_eq!(describe(&[(OFFLINE_KIND, "a")]), None);
        assert!(describe(&[(OFFLINE_KIND, "a"), (OFFLINE_KIND, "a")]).unwrap().contains("1 node-offline"));
        assert!(describe(&[(OFFLINE_KIND, "b")]).is_some());
        assert!(describe(&[("replica-dropped", "a")]).unwrap().contains("1 replica-dropped"));
    }
}
