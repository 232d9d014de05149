//! Measures a shard's work, and publishes the results to the control thread and the metrics.

use voldrain_nvme::server as nvme;
use voldrain_replication::{FinishedRequest, Output};
use voldrain_types::health::LinkSample;
use voldrain_types::{HostError, HostResponse, PathState, WaitCause, WaitSource};

use super::ShardEvent;
use super::activity_meter::SampledTarget;
use super::event_loop::Shard;

impl Shard {
    pub fn measure_replicator_output(&mut self, output: &mut Output) {
        match *output {
            Output::PathState { volume, state: PathState::Optimized { .. } } => {
                self.activity_meter.handle_target_start(self.now, volume)
            }
            Output::HealthSample(ref mut sample) => {
                let cpu_time = std::mem::take(&mut self.unsampled_cpu_time);
                sample.cpu_time_us = cpu_time.as_micros() as u64;
                sample.add_links(self.connections.take_segment_samples().map(|(peer, segments)| {
                    let (segment_count, lost_segment_count) = (segments.sent_count, segments.lost_count);
                    LinkSample { peer, segment_count, lost_segment_count, ..LinkSample::default() }
                }));
            }
            Output::SwitchoverFinished { volume, hold_time } => {
                self.shards.get_metrics().switchover_hold_seconds.observe(hold_time.as_secs_f64());
                tracing::debug!(%volume, hold_microseconds = hold_time.as_micros(), "switchover finished");
            }
            Output::Paused { node, duration } => {
                self.activity_meter.start_sampling(self.now);
                self.wait_recorder.record_pause(duration, WaitSource { cause: WaitCause::Process, node });
            }
            _ => {}
        }
    }

    pub fn measure_nvme_output(&mut self, output: &nvme::Output) {
        match *output {
            nvme::Output::LongWait { volume, ref volume_name, duration, is_read, source } => {
                self.activity_meter.start_sampling(self.now);
                self.wait_recorder.record_request((volume, volume_name), duration, is_read, source);
            }
            // A shard that only forwards requests must notice its pauses too.
            nvme::Output::Request(_) => self.activity_meter.start_sampling(self.now),
            nvme::Output::HostConnection { is_connected: true, .. } => {
                self.shards.get_metrics().accepted_associations.inc();
            }
            _ => {}
        }
    }

    pub fn measure_response(&mut self, request: &FinishedRequest, response: &HostResponse) {
        if let Some(wait) = self.core.replicator.explain_wait(self.now, request) {
            let volume = (request.volume, wait.volume_name);
            self.activity_meter.start_sampling(self.now);
            self.wait_recorder.record_request(volume, wait.duration, request.is_read, wait.source);
        }
        let received_at = self.shards.get_socket_waits().find_arrival_time(request.received_at);
        let request = &FinishedRequest { received_at, ..*request };
        match response.result {
            Ok(_) => self.activity_meter.record_completion(self.now, request),
            Err(_) => self.activity_meter.record_wait(self.now, request),
        }
        match response.result {
            Ok(_) => {}
            Err(HostError::Inaccessible) => _ = self.shards.get_metrics().host_retries.inc(),
            Err(HostError::Busy) => _ = self.shards.get_metrics().host_timeouts.inc(),
            Err(_) => _ = self.shards.get_metrics().host_errors.inc(),
        }
    }

    fn publish_activity(&mut self) {
        let meter = &mut self.activity_meter;
        self.core.iter_pending_requests().for_each(|request| meter.record_wait(self.now, request));
        let targets = self.core.replicator.take_member_latencies().map(|(record, members)| SampledTarget {
            volume: record.id,
            name: &record.name,
            limits: record.rate_limits,
            members,
        });
        let activities = meter.finish_sample(self.now, targets);
        let metrics = self.shards.get_metrics();
        metrics.host_read_latency_seconds.add_batch(std::mem::take(&mut meter.read_buckets));
        metrics.host_write_latency_seconds.add_batch(std::mem::take(&mut meter.write_buckets));
        let rates: Vec<_> =
            activities.iter().map(|(volume, activity)| (*volume, activity.get_iops())).collect();
        let report = self.core.reporter.get_pending();
        report.long_waits = self.wait_recorder.take_waits();
        report.volume_used_bytes = self.core.replicator.list_used_bytes();
        report.volume_loads = self.load_meter.update_rates(&rates);
        let activities = activities.into_iter().map(|(_, activity)| activity);
        report.activity = Some(activities.filter(|activity| !activity.is_idle()).collect());
    }

    /// Publishes what only an iteration that runs the replicator and the stores can change.
    pub fn publish_replicator_changes(&mut self) {
        let metrics = self.shards.get_metrics();
        self.counters.publish_replicator_statistics(metrics, self.core.replicator.get_statistics());
        self.publish_disks();
    }

    /// Passes this iteration's other changes to the control thread and to the metrics.
    pub fn publish_changes(&mut self) {
        self.wait_recorder.check_for_pause(self.now, self.activity_meter.get_next_deadline().is_some());
        let is_sample_due =
            self.activity_meter.get_next_deadline().is_some_and(|deadline| deadline <= self.now);
        if is_sample_due {
            self.publish_activity();
        }
        let metrics = self.shards.get_metrics();
        self.counters.publish_connection_count(metrics, self.connections.get_count());
        // The activity meter's timer publishes the last requests before the shard goes idle.
        if is_sample_due || self.counters.are_requests_due(self.now) {
            let buffered_bytes = self.core.nvme.as_ref().map_or(0, nvme::NvmeServer::get_buffered_bytes);
            self.counters.publish_requests(metrics, self.now, buffered_bytes);
        }
        if let Some(report) = self.core.reporter.take_report() {
            self.send_event(ShardEvent::Report(Box::new(report)));
        }
    }
}
