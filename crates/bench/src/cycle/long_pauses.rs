//! Lists the longest pauses, and decides for each whether the product or a machine caused it.
//!
//! A machine caused a pause if a probe outside voldrain stalled for at least half of it, on the machine of the volume's
//! host or of one of its replicas.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use voldrain_api::LongWait;

use super::layout::Group;
use super::phase::{AWAY_PHASE, Phase, PhaseData};
use crate::monitor::{MachineRecord, StallKind, compute_overlap};
use crate::testbed::FleetRecord;

const LISTED_PAUSE_COUNT: usize = 20;
/// The search for the longest pause that no machine caused ends after this many.
const SEARCHED_PAUSE_COUNT: usize = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Culprit {
    Product,
    Machine,
    /// No probe stalled, but one of the volume's machines had none.
    Unknown,
}

/// The longest part of a machine's stall that lies inside a pause.
#[derive(Clone, Debug, Serialize)]
pub struct MachineStall {
    pub machine: String,
    /// `None` for the machine of the volume's host.
    pub node: Option<String>,
    pub kind: StallKind,
    pub duration_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct LongPause {
    pub pause_ms: f64,
    pub volume: String,
    pub wave: usize,
    pub phase: &'static str,
    pub group: Group,
    pub absent_replica_count: usize,
    /// Before the wave.
    pub target_node: String,
    pub replica_nodes: Vec<String>,
    pub culprit: Culprit,
    /// Of the host and of each replica that had one, the longest first.
    pub stalls: Vec<MachineStall>,
    /// The longest wait that the volume's targets recorded in the pause.
    pub wait: Option<LongWait>,
    #[serde(skip)]
    pub unix_period: Range<Duration>,
}

impl std::fmt::Display for LongPause {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { pause_ms, volume, wave, phase, .. } = self;
        let culprit = match self.culprit {
            Culprit::Product => "the product",
            Culprit::Machine => "a machine",
            Culprit::Unknown => "the product or a machine without a probe",
        };
        let group = self.group.get_name();
        write!(
            formatter,
            "{pause_ms:.0} ms of {volume} ({group}) in {phase} of wave {wave}, caused by {culprit}: "
        )?;
        match self.stalls.first() {
            None => write!(formatter, "no probe stalled")?,
            Some(MachineStall { machine, node, kind, duration_ms }) => {
                let target_node = self.wait.as_ref().map_or(&self.target_node, |wait| &wait.target_node);
                let role = node
                    .as_ref()
                    .map_or("its host", |node| if node == target_node { "its target" } else { "a replica" });
                let kind = kind.get_name();
                write!(
                    formatter,
                    "the longest stall was {duration_ms:.0} ms, of the {kind} of {machine} ({role})"
                )?;
            }
        }
        let Some(LongWait { duration_us, message, .. }) = &self.wait else { return Ok(()) };
        write!(formatter, "; its target waited {} ms for {message}", duration_us / 1000)
    }
}

/// What decides the culprit of a pause.
pub struct Evidence<'a> {
    pub fleet: &'a FleetRecord,
    /// Returns the machine of the host of the volume with an index.
    pub find_host_machine: &'a dyn Fn(usize) -> Option<String>,
}

/// `machines` has the node, or `None` for the host, with the name and record of its machine if that has a probe.
fn find_culprit<'a>(
    unix_period: &Range<Duration>,
    machines: impl Iterator<Item = (Option<&'a String>, Option<(&'a str, &'a MachineRecord)>)>,
) -> (Culprit, Vec<MachineStall>) {
    let (mut culprit, mut stalls) = (Culprit::Product, Vec::new());
    for (node, machine) in machines {
        let Some((name, record)) = machine else {
            culprit = Culprit::Unknown;
            continue;
        };
        stalls.extend(record.find_longest_stall(unix_period).map(|(kind, duration)| MachineStall {
            machine: name.to_owned(),
            node: node.cloned(),
            kind,
            duration_ms: duration.as_secs_f64() * 1000.0,
        }));
    }
    stalls.sort_by(|a, b| b.duration_ms.total_cmp(&a.duration_ms));
    let pause_ms = (unix_period.end - unix_period.start).as_secs_f64() * 1000.0;
    let is_explained = stalls.first().is_some_and(|stall| stall.duration_ms * 2.0 >= pause_ms);
    (if is_explained { Culprit::Machine } else { culprit }, stalls)
}

fn describe_pause(
    phase: &Phase,
    index: usize,
    unix_period: Range<Duration>,
    evidence: &Evidence,
) -> LongPause {
    let (volume, fleet) = (&phase.impact.volumes[index], evidence.fleet);
    let replica_nodes = Vec::from_iter(volume.replicas.iter().map(|replica| replica.node.clone()));
    let host_machine = (evidence.find_host_machine)(index);
    let host = host_machine.as_deref().and_then(|name| Some((name, fleet.machines.get(name)?)));
    let is_present =
        |node: &&String| phase.name != Some(AWAY_PHASE) || !phase.impact.absent_nodes.contains(node);
    let replicas =
        replica_nodes.iter().filter(is_present).map(|node| (Some(node), fleet.find_node_machine(node)));
    let (culprit, stalls) = find_culprit(&unix_period, [(None, host)].into_iter().chain(replicas));
    LongPause {
        pause_ms: (unix_period.end - unix_period.start).as_micros() as f64 / 1000.0,
        volume: volume.name.clone(),
        wave: phase.wave_index + 1,
        phase: phase.name.unwrap_or_default(),
        group: phase.impact.groups[index],
        absent_replica_count: phase.impact.overlaps[index],
        target_node: volume.target_node.clone(),
        replica_nodes,
        culprit,
        stalls,
        wait: None,
        unix_period,
    }
}

fn get_unix_period(pause_us: u32, end_unix_us: u64) -> Range<Duration> {
    Duration::from_micros(end_unix_us - u64::from(pause_us))..Duration::from_micros(end_unix_us)
}

/// Returns the longest pauses, and the longest that no machine caused if the search finds one.
pub fn list_longest_pauses(phases: &[PhaseData], evidence: &Evidence) -> (Vec<LongPause>, Option<LongPause>) {
    let mut pauses = Vec::new();
    for (phase, result) in phases {
        let volumes = result.volumes.iter().enumerate().filter(|(_, volume)| volume.pause_us > 0);
        pauses.extend(
            volumes.map(|(index, volume)| (volume.pause_us, volume.pause_end_unix_us, index, *phase)),
        );
        // A pause counts in every phase that it overlaps, and is listed under the one with most of it.
        pauses.sort_by_key(|&(pause_us, end_us, _, phase)| {
            Reverse((pause_us, compute_overlap(&get_unix_period(pause_us, end_us), &phase.get_unix_period())))
        });
        let mut listed_pauses = HashSet::new();
        pauses.retain(|(_, end_us, index, _)| listed_pauses.insert((*end_us / 1000, *index)));
        pauses.truncate(SEARCHED_PAUSE_COUNT);
    }
    let mut pauses = pauses.into_iter().map(|(pause_us, end_us, index, phase)| {
        describe_pause(phase, index, get_unix_period(pause_us, end_us), evidence)
    });
    let longest = Vec::from_iter(pauses.by_ref().take(LISTED_PAUSE_COUNT));
    let unexplained = longest.iter().cloned().chain(pauses).find(|pause| pause.culprit != Culprit::Machine);
    (longest, unexplained)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitor::Stall;

    /// Judges a pause from 1 s to 2 s beside one stall of a replica's machine.
    fn judge_pause(stall_end_ms: u64, stall_ms: u64, has_host_probe: bool) -> Culprit {
        let [end_unix_time, duration] = [stall_end_ms, stall_ms].map(Duration::from_millis);
        let stalls = vec![Stall { kind: StallKind::Network, end_unix_time, duration }];
        let (stalled, quiet, node) =
            (MachineRecord { stalls, ..Default::default() }, Default::default(), String::new());
        let machines =
            [(None, has_host_probe.then_some(("a", &quiet))), (Some(&node), Some(("b", &stalled)))];
        find_culprit(&(Duration::from_secs(1)..Duration::from_secs(2)), machines.into_iter()).0
    }

    #[test]
    fn a_machine_is_the_culprit_only_if_it_stalled_for_half_of_the_pause() {
        assert_eq!(judge_pause(1900, 600, true), Culprit::Machine);
        assert_eq!(judge_pause(1900, 400, true), Culprit::Product);
        assert_eq!(judge_pause(1200, 900, true), Culprit::Product);
    }

    #[test]
    fn the_product_is_not_named_while_a_machine_has_no_probe() {
        assert_eq!(judge_pause(1900, 400, false), Culprit::Unknown);
        assert_eq!(judge_pause(1900, 600, false), Culprit::Machine);
    }
}
