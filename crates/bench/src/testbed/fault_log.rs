//! The failures that the cluster believes it had, from its event log.

use std::collections::HashMap;

use anyhow::Result;
use voldrain_api::{Client, Event, EventQuery};

const OFFLINE_KIND: &str = "node-offline";
const FAULT_KINDS: [&str; 5] = ["failover", "restore", "replica-dropped", "node-impaired", OFFLINE_KIND];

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
        let mut stop_counts = HashMap::<&str, usize>::new();
        stopped_nodes.iter().for_each(|node| *stop_counts.entry(node).or_default() += 1);
        let mut is_planned = |event: &Event| {
            let count = event.node.as_deref().and_then(|node| stop_counts.get_mut(node));
            count.filter(|count| event.kind == OFFLINE_KIND && **count > 0).map(|count| *count -= 1).is_some()
        };
        let events: Vec<_> = self.events.iter().filter(|event| !is_planned(event)).collect();
        let first = events.iter().min_by_key(|event| event.sequence)?;
        let counts = FAULT_KINDS.iter().filter_map(|kind| {
            let count = events.iter().filter(|event| event.kind == *kind).count();
            (count > 0).then(|| format!("{count} {kind}"))
        });
        let subjects: Vec<_> = first.volume.iter().chain(&first.node).map(String::as_str).collect();
        Some(format!(
            "no fault was injected {period}, but the cluster logged {} events. The first is {} of {}: {}",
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
    fn only_one_offline_event_for_each_stop_is_planned() {
        let stopped_nodes = ["a".to_owned()];
        let describe = |events| build_log(events).describe_false_failures("in the run", &stopped_nodes);
        assert_eq!(describe(&[(OFFLINE_KIND, "a")]), None);
        assert!(describe(&[(OFFLINE_KIND, "a"), (OFFLINE_KIND, "a")]).unwrap().contains("1 node-offline"));
        assert!(describe(&[(OFFLINE_KIND, "b")]).is_some());
        assert!(describe(&[("replica-dropped", "a")]).unwrap().contains("1 replica-dropped"));
    }
}
