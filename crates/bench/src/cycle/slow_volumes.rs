//! Names the volumes with the slowest requests, and what each request waited for.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use voldrain_api::{Client, Event, LongWait, LongWaitQuery};

use super::layout::Group;
use super::phase::{Phase, PhaseData};
use super::report::Measurement;
use crate::load::SlowRequest;
use crate::monitor::get_unix_time;
use crate::testbed::log_progress;

const SLOW_VOLUME_COUNT: usize = 20;
/// Nodes record no shorter wait.
const MIN_WAIT_MS: f64 = 100.0;
/// A wait reaches the leader within this time after its end.
const WAIT_REPORT_DELAY: Duration = Duration::from_millis(2500);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "cause", rename_all = "kebab-case")]
pub enum Cause {
    /// Most of the time passed before the generator ran.
    GeneratorLate,
    /// Most of the time passed behind the volume's own earlier requests.
    VolumeBacklog,
    /// Most of the time passed in the cluster, which logged a failure of the volume in that phase.
    Failure { kind: String, node: Option<String> },
    /// Most of the time passed in the cluster or the network, and no failure was logged.
    Service,
}

impl Cause {
    fn classify(request: SlowRequest, failure: Option<&Event>) -> Self {
        let SlowRequest { scheduling_us, queued_us, service_us } = request;
        match failure {
            _ if scheduling_us > queued_us.max(service_us) => Self::GeneratorLate,
            // A stall also builds a backlog.
            Some(event) => Self::Failure { kind: event.kind.clone(), node: event.node.clone() },
            None if queued_us > service_us => Self::VolumeBacklog,
            None => Self::Service,
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct SlowVolume {
    pub volume: String,
    pub latency_ms: f64,
    pub wave: usize,
    pub phase: &'static str,
    pub group: Group,
    /// Before the wave.
    pub target_node: String,
    pub request: SlowRequest,
    #[serde(flatten)]
    pub cause: Cause,
    /// The longest wait that the volume's targets recorded in that phase.
    pub wait: Option<LongWait>,
    #[serde(skip)]
    unix_period: Range<Duration>,
    #[serde(skip)]
    pub end_unix_time: Duration,
}

impl std::fmt::Display for SlowVolume {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { volume, latency_ms, wave, phase, target_node, .. } = self;
        let group = self.group.get_name();
        write!(
            formatter,
            "{volume} ({group}, target {target_node}): {latency_ms:.1} ms in {phase} of wave {wave}, "
        )?;
        match &self.cause {
            Cause::GeneratorLate => write!(formatter, "because the load generator ran late"),
            Cause::VolumeBacklog => {
                write!(formatter, "behind its own requests, which arrive faster than they complete")
            }
            Cause::Failure { kind, node } => {
                write!(formatter, "with a {kind} event of {}", node.as_deref().unwrap_or("its node"))
            }
            Cause::Service => write!(formatter, "in the cluster or the network, with no failure logged"),
        }?;
        let Some(LongWait { duration_us, message, .. }) = &self.wait else { return Ok(()) };
        write!(formatter, "; its target waited {} ms for {message}", duration_us / 1000)
    }
}

pub fn list_slowest_volumes(phases: &[PhaseData], fault_events: &[Event]) -> Vec<SlowVolume> {
    let mut requests = Vec::new();
    for (phase, result) in phases {
        requests.extend(
            result.volumes.iter().enumerate().map(|(index, volume)| {
                (volume.slowest_request, index, *phase, volume.slowest_request_end_ms)
            }),
        );
        requests.sort_unstable_by_key(|(request, ..)| Reverse(request.get_latency_us()));
        let mut seen_indexes = HashSet::new();
        requests.retain(|(request, index, ..)| request.get_latency_us() > 0 && seen_indexes.insert(*index));
        requests.truncate(SLOW_VOLUME_COUNT);
    }
    let describe_request = |(request, index, phase, end_ms): (SlowRequest, usize, &Phase, u32)| {
        let volume = &phase.impact.volumes[index];
        // The request completed in the phase, and may have begun before it.
        let latency = Duration::from_micros(request.get_latency_us().into());
        let period = phase.start_unix_time - latency..phase.start_unix_time + phase.duration;
        let failure = fault_events.iter().find(|event| {
            let is_related = match &event.volume {
                Some(name) => *name == volume.name,
                None => {
                    !phase.impact.absent_nodes.iter().any(|node| Some(node) == event.node.as_ref())
                        && volume.replicas.iter().any(|replica| Some(&replica.node) == event.node.as_ref())
                }
            };
            is_related && period.contains(&Duration::from_millis(event.time_ms))
        });
        SlowVolume {
            volume: volume.name.clone(),
            latency_ms: latency.as_secs_f64() * 1000.0,
            wave: phase.wave_index + 1,
            phase: phase.name.unwrap_or_default(),
            group: phase.impact.groups[index],
            target_node: volume.target_node.clone(),
            request,
            cause: Cause::classify(request, failure),
            wait: None,
            unix_period: period,
            end_unix_time: phase.start_unix_time + Duration::from_millis(end_ms.into()),
        }
    };
    requests.into_iter().map(describe_request).collect()
}

/// Asks the cluster what each slow volume and each long pause of `measurement` waited for.
pub async fn add_waits(client: &Client, measurement: &mut Measurement) {
    let requests = (measurement.slowest_volumes.iter_mut().filter(|volume| volume.latency_ms >= MIN_WAIT_MS))
        .map(|volume| (&volume.volume, &volume.unix_period, &mut volume.wait));
    let pauses = measurement.longest_pauses.iter_mut().chain(&mut measurement.longest_product_pause);
    let pauses = pauses
        .filter(|pause| pause.pause_ms >= MIN_WAIT_MS)
        .map(|pause| (&pause.volume, &pause.unix_period, &mut pause.wait));
    for (volume, unix_period, wait) in requests.chain(pauses) {
        tokio::time::sleep((unix_period.end + WAIT_REPORT_DELAY).saturating_sub(get_unix_time())).await;
        let query = LongWaitQuery {
            volume: Some(volume.clone()),
            since_ms: Some(unix_period.start.as_millis() as u64),
            until_ms: Some(unix_period.end.as_millis() as u64),
            limit: Some(1),
            ..LongWaitQuery::default()
        };
        match client.list_long_waits(&query).await {
            Ok(mut waits) => *wait = waits.pop(),
            Err(error) => return log_progress(format_args!("cannot list the long waits: {error}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cause_is_the_longest_part_of_the_request() {
        let classify = |scheduling_us, queued_us, service_us| {
            Cause::classify(SlowRequest { scheduling_us, queued_us, service_us }, None)
        };
        assert_eq!(classify(900, 0, 100), Cause::GeneratorLate);
        assert_eq!(classify(10, 900, 100), Cause::VolumeBacklog);
        assert_eq!(classify(10, 0, 100), Cause::Service);
    }
}
