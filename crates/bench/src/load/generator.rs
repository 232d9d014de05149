//! Issues, times and checks the requests of one worker.
//!
//! One timer serves all volumes. It is a timerfd, because tokio's timers round up to a millisecond,
//! which would be added to every open-loop latency.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_distr::Exp1;
use roaring::RoaringBitmap;
use rustix::time::{self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::unix::AsyncFd;
use voldrain_client::{Error, Volume};
use voldrain_history::{
    Checker, Event, HistoryWriter, Operation, Request, WriteOutcome, fill_blocks, observe_blocks,
};
use voldrain_types::BLOCK_SIZE;

use super::meter::{OUTAGE_PAUSE, PauseMeter, SlowRequest, VolumePhaseResult, convert_to_microseconds};
use super::moderation::set_thread_rate;
use super::protocol::{MAX_KEPT_ERRORS, PROBE_INTERVAL, VolumePlan, WorkerResult};
use super::workload::Access;
use super::{Pacing, PhasePlan, PhaseResult, Progress, VolumePhasePlan, WorkingSet};
use crate::machine_usage::MachineCounters;
use crate::monitor::get_unix_time;

/// Bounds the interval of a workload whose rate is nearly zero.
const MAX_ARRIVAL_INTERVAL_S: f64 = 1e6;

/// A volume's application, or its probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum SourceKind {
    Application,
    Probe,
}

#[derive(Debug, Default)]
struct Source {
    /// When the next open-loop request is due. Entries of `schedule` with another time are obsolete.
    next_due: Option<Instant>,
    in_flight_count: u32,
    issued_count: u64,
    /// When a request last completed while the source was at its limit of requests in flight.
    unblocked_at: Option<Instant>,
}

/// When a request was due, when its source had room for it, and when it was sent.
#[derive(Clone, Copy)]
struct RequestTimes {
    due: Instant,
    admitted: Instant,
    sent: Instant,
}

struct VolumeState {
    plan: VolumePlan,
    /// A clone of a `Volume` would update four atomic counters for each request.
    handle: Rc<Volume>,
    working_set: WorkingSet,
    phase_plan: VolumePhasePlan,
    cursor: u64,
    sources: [Source; 2],
    /// Indexed by whether the request is a read.
    pause_meters: [PauseMeter; 2],
    written_blocks: RoaringBitmap,
    distinct_blocks: RoaringBitmap,
}

struct PhaseStart {
    time: Instant,
    unix_time: Duration,
    records_due_requests: bool,
}

struct State {
    volumes: Vec<VolumeState>,
    schedule: BinaryHeap<Reverse<(Instant, usize, SourceKind)>>,
    /// When the timer expires, if it is armed.
    timer_deadline: Option<Instant>,
    random: SmallRng,
    checker: Checker,
    history: Option<HistoryWriter<File>>,
    history_error: Option<io::Error>,
    last_request_id: u64,
    in_flight_count: u64,
    dropped_count: u64,
    max_backlog: Option<Duration>,
    /// Since the last `get_progress`.
    longest_pause: Duration,
    phase_starts: Vec<PhaseStart>,
    phase_start_cpu_time: Duration,
    phase_start_counters: MachineCounters,
    records_seconds: bool,
    result: WorkerResult,
}

pub struct Generator {
    state: RefCell<State>,
    timer: AsyncFd<OwnedFd>,
    /// Of the latest `access_blocks`.
    pub(super) remaining_block_count: Cell<u64>,
}

fn get_thread_cpu_time() -> Duration {
    time::clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl State {
    fn record_event(&mut self, event: Event) {
        self.checker.apply_event(&event);
        if let Some(history) = &mut self.history
            && let Err(error) = history.append_event(get_unix_time(), &event)
        {
            (self.history, self.history_error) = (None, Some(error));
        }
    }

    fn record_error(&mut self, index: usize, access: Access, error: &Error) {
        self.result.error_count += 1;
        if let Some(phase) = self.result.phases.last_mut() {
            phase.volumes[index].outage_end_unix_us = get_unix_time().as_micros() as u64;
        }
        if self.result.errors.len() < MAX_KEPT_ERRORS {
            let Access { operation, first_block, .. } = access;
            let name = &self.volumes[index].plan.name;
            self.result.errors.push(format!("volume {name}: {operation:?} at block {first_block}: {error}"));
        }
    }

    /// Returns the time from one request of a source to the next, or `None` unless it is open-loop.
    fn choose_interval(&mut self, index: usize, kind: SourceKind) -> Option<Duration> {
        let plan = self.volumes[index].phase_plan;
        match (kind, plan.workload.pacing) {
            (SourceKind::Probe, _) => plan.is_probed.then_some(PROBE_INTERVAL),
            (SourceKind::Application, Pacing::Open { iops }) => Some(Duration::from_secs_f64(
                (self.random.sample::<f64, _>(Exp1) / iops).min(MAX_ARRIVAL_INTERVAL_S),
            )),
            (SourceKind::Application, _) => None,
        }
    }

    fn set_next_due(&mut self, index: usize, kind: SourceKind, due: Option<Instant>) {
        self.volumes[index].sources[kind as usize].next_due = due;
        self.schedule.extend(due.map(|due| Reverse((due, index, kind))));
    }

    fn choose_access(&mut self, index: usize, kind: SourceKind) -> Access {
        let volume = &mut self.volumes[index];
        let source = &mut volume.sources[kind as usize];
        source.issued_count += 1;
        let block_count = volume.working_set.get_block_count();
        volume.working_set.map_access(match kind {
            SourceKind::Application => volume.phase_plan.workload.pattern.choose_access(
                block_count,
                &mut volume.cursor,
                &mut self.random,
            ),
            SourceKind::Probe => Access {
                operation: if source.issued_count.is_multiple_of(2) {
                    Operation::Read
                } else {
                    Operation::Write
                },
                first_block: volume.cursor % block_count,
                block_count: 1,
            },
        })
    }

    fn drop_request(&mut self, index: usize, kind: SourceKind, due: Instant) {
        let is_read = self.choose_access(index, kind).operation.is_read();
        self.volumes[index].pause_meters[usize::from(is_read)].drop_request(due);
        self.dropped_count += 1;
        if let Some(phase) = self.result.phases.last_mut() {
            phase.dropped_count += 1;
        }
    }

    fn iter_open_pauses(&self) -> impl Iterator<Item = (usize, Instant)> {
        self.volumes.iter().enumerate().flat_map(|(index, volume)| {
            volume.pause_meters.iter().filter_map(move |meter| Some((index, meter.get_open_pause_start()?)))
        })
    }

    fn record_pause(&mut self, index: usize, pause_start: Instant, now: Instant) {
        let pause = now - pause_start;
        self.longest_pause = self.longest_pause.max(pause);
        let pause_us = convert_to_microseconds(pause).max(1);
        for (phase, start) in self.result.phases.iter_mut().zip(&self.phase_starts).rev() {
            let result = &mut phase.volumes[index];
            let get_unix_time_us = || (start.unix_time + (now - start.time)).as_micros() as u64;
            if pause_us > result.pause_us {
                (result.pause_us, result.pause_end_unix_us) = (pause_us, get_unix_time_us());
            }
            if pause >= OUTAGE_PAUSE {
                result.outage_end_unix_us = get_unix_time_us();
            }
            if start.time <= pause_start {
                break;
            }
        }
    }

    fn record_completion(&mut self, index: usize, access: Access, times: RequestTimes, now: Instant) {
        let RequestTimes { due, admitted, sent } = times;
        let is_read = access.operation.is_read();
        let pause_start = self.volumes[index].pause_meters[usize::from(is_read)].complete_request(now);
        self.record_pause(index, pause_start, now);
        let latency_us = convert_to_microseconds(now - due);
        let group = usize::from(self.volumes[index].phase_plan.group);
        let mut phases = self.result.phases.iter_mut().zip(&self.phase_starts);
        if let Some((phase, start)) = phases.rfind(|(_, start)| start.time <= due)
            && start.records_due_requests
        {
            phase.due_latencies[group][usize::from(is_read)].record_many(latency_us.into(), 1);
        }
        let (Some(phase), Some(PhaseStart { time: start, .. })) =
            (self.result.phases.last_mut(), self.phase_starts.last())
        else {
            return;
        };
        let VolumePhaseResult { slowest_request, slowest_request_end_ms, .. } = &mut phase.volumes[index];
        if latency_us > slowest_request.get_latency_us() {
            let [queued_us, scheduling_us, service_us] =
                [admitted - due, sent - admitted, now - sent].map(convert_to_microseconds);
            *slowest_request = SlowRequest { scheduling_us, queued_us, service_us };
            *slowest_request_end_ms = (now - *start).as_millis() as u32;
        }
        let latencies = if is_read { &mut phase.read_latencies } else { &mut phase.write_latencies };
        latencies[group].record_many(latency_us.into(), 1);
        if self.records_seconds {
            phase.get_second_mut((now - *start).as_secs() as usize).record_many(latency_us.into(), 1);
        }
        phase.transferred_bytes += u64::from(access.block_count) * BLOCK_SIZE as u64;
        let bucket = phase.get_bucket_mut(now - *start);
        bucket.request_count += 1;
        bucket.latency_sum_us += u64::from(latency_us);
        bucket.max_latency_us = bucket.max_latency_us.max(latency_us);
    }

    fn record_scheduling_delay(&mut self, due: Instant, now: Instant) {
        let (Some(phase), Some(start)) = (self.result.phases.last_mut(), self.phase_starts.last()) else {
            return;
        };
        let delay_us = convert_to_microseconds(now - due);
        phase.scheduling_delays.record_many(delay_us.into(), 1);
        let bucket = phase.get_bucket_mut(now - start.time);
        bucket.max_scheduling_delay_us = bucket.max_scheduling_delay_us.max(delay_us);
    }
}

impl Generator {
    /// Must be called inside a `LocalRuntime`. Nothing is issued before the first phase.
    pub fn start(
        volumes: Vec<(VolumePlan, Volume)>,
        seed: u64,
        history_file: Option<File>,
    ) -> io::Result<Rc<Self>> {
        let mut random = SmallRng::seed_from_u64(seed);
        let create_state = |(plan, handle): (VolumePlan, Volume)| {
            let size_blocks = handle.get_info().size_bytes / BLOCK_SIZE as u64;
            VolumeState {
                plan,
                handle: Rc::new(handle),
                working_set: WorkingSet::new_contiguous(size_blocks),
                phase_plan: VolumePhasePlan::default(),
                cursor: random.random_range(0..size_blocks),
                sources: Default::default(),
                pause_meters: Default::default(),
                written_blocks: RoaringBitmap::new(),
                distinct_blocks: RoaringBitmap::new(),
            }
        };
        let state = State {
            volumes: volumes.into_iter().map(create_state).collect(),
            schedule: BinaryHeap::new(),
            timer_deadline: None,
            random,
            checker: Checker::default(),
            history: history_file.map(HistoryWriter::new).transpose()?,
            history_error: None,
            last_request_id: 0,
            in_flight_count: 0,
            dropped_count: 0,
            max_backlog: None,
            longest_pause: Duration::ZERO,
            phase_starts: Vec::new(),
            phase_start_cpu_time: Duration::ZERO,
            phase_start_counters: MachineCounters::default(),
            records_seconds: false,
            result: WorkerResult::default(),
        };
        let timer =
            time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        #[allow(deprecated, reason = "an OwnedFd stays open for as long as the AsyncFd owns it")]
        let timer = AsyncFd::new(timer)?;
        let generator =
            Rc::new(Self { state: RefCell::new(state), timer, remaining_block_count: Cell::new(0) });
        let dispatcher = generator.clone();
        tokio::task::spawn_local(async move {
            while let Ok(mut guard) = dispatcher.timer.readable().await {
                guard.clear_ready();
                dispatcher.dispatch_due_requests();
            }
        });
        Ok(generator)
    }

    pub fn get_progress(&self) -> Progress {
        let state = &mut *self.state.borrow_mut();
        let open_pause = state.iter_open_pauses().map(|(_, start)| start).min().map(|start| start.elapsed());
        let summary = state.checker.get_summary();
        Progress {
            succeeded_count: summary.read_count + summary.acknowledged_write_count,
            error_count: state.result.error_count,
            violation_count: summary.violation_count,
            dropped_count: state.dropped_count,
            in_flight_count: state.in_flight_count,
            remaining_block_count: self.remaining_block_count.get(),
            longest_pause: std::mem::take(&mut state.longest_pause).max(open_pause.unwrap_or_default()),
        }
    }

    pub fn get_volume_count(&self) -> usize {
        self.state.borrow().volumes.len()
    }

    pub fn set_working_sets(&self, sets: Vec<WorkingSet>) {
        for (volume, set) in self.state.borrow_mut().volumes.iter_mut().zip(sets) {
            volume.working_set = set;
            volume.cursor %= set.get_block_count();
        }
    }

    pub fn list_written_blocks(&self) -> Vec<RoaringBitmap> {
        self.state.borrow().volumes.iter().map(|volume| volume.written_blocks.clone()).collect()
    }

    pub fn is_idle(&self) -> bool {
        self.state.borrow().in_flight_count == 0
    }

    /// Ends the current phase and begins one that follows `plan`.
    pub fn begin_phase(self: &Rc<Self>, plan: PhasePlan) -> procfs::ProcResult<()> {
        let counters = MachineCounters::sample()?;
        let state = &mut *self.state.borrow_mut();
        let (now, cpu_time) = (Instant::now(), get_thread_cpu_time());
        if let Some(phase) = state.result.phases.last_mut() {
            phase.cpu_time = cpu_time - state.phase_start_cpu_time;
            phase.machine_counters = counters.clone().get_increase_since(&state.phase_start_counters);
            for (result, volume) in phase.volumes.iter_mut().zip(&state.volumes) {
                result.distinct_block_count = volume.distinct_blocks.len() as u32;
            }
        }
        let volumes = vec![VolumePhaseResult::default(); state.volumes.len()];
        state.result.phases.push(PhaseResult { volumes, ..PhaseResult::default() });
        let records_due_requests = plan.records_due_requests;
        state.phase_starts.push(PhaseStart { time: now, unix_time: get_unix_time(), records_due_requests });
        if !plan.volumes.is_empty() {
            state.max_backlog = plan.max_backlog;
            set_thread_rate(plan.volumes.iter().map(|volume| volume.workload.get_iops()).sum());
        }
        state.phase_start_cpu_time = cpu_time;
        state.phase_start_counters = counters;
        state.records_seconds = plan.records_seconds;
        if plan.resets_distinct_blocks {
            state.volumes.iter_mut().for_each(|volume| volume.distinct_blocks.clear());
        }
        for (index, plan) in plan.volumes.into_iter().enumerate() {
            let previous = std::mem::replace(&mut state.volumes[index].phase_plan, plan);
            let changes = [
                (SourceKind::Application, previous.workload != plan.workload),
                (SourceKind::Probe, previous.is_probed != plan.is_probed),
            ];
            for (kind, _) in changes.into_iter().filter(|(_, is_changed)| *is_changed) {
                for meter_index in 0..2 {
                    // The backlog ends with its workload, and so does a pause that only the backlog kept open.
                    if let Some(start) = state.volumes[index].pause_meters[meter_index].get_open_pause_start()
                    {
                        state.record_pause(index, start, now);
                    }
                    state.volumes[index].pause_meters[meter_index].clear_backlog();
                }
                // A random offset keeps the probes from firing together.
                let delay = state
                    .choose_interval(index, kind)
                    .map(|interval| interval.mul_f64(state.random.random()));
                state.set_next_due(index, kind, delay.map(|delay| now + delay));
            }
            self.fill_closed_loop(state, index, now);
        }
        self.arm_timer(state);
        Ok(())
    }

    /// Returns the results of all phases but the last, which is the one that stopped the load. A pause that has
    /// not ended counts until now.
    pub fn take_result(&self) -> io::Result<WorkerResult> {
        let state = &mut *self.state.borrow_mut();
        state.history_error.take().map_or(Ok(()), Err)?;
        state.history.take().map(HistoryWriter::finish).transpose()?;
        for (index, start) in Vec::from_iter(state.iter_open_pauses()) {
            state.record_pause(index, start, Instant::now());
        }
        state.result.phases.pop();
        Ok(WorkerResult {
            summary: state.checker.get_summary().clone(),
            unread_block_count: self.remaining_block_count.get(),
            ..std::mem::take(&mut state.result)
        })
    }

    fn arm_timer(&self, state: &mut State) {
        let Some(&Reverse((deadline, ..))) = state.schedule.peek() else { return };
        if state.timer_deadline.is_some_and(|armed_deadline| armed_deadline <= deadline) {
            return;
        }
        state.timer_deadline = Some(deadline);
        // A zero delay would disarm the timer.
        let delay = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = delay.try_into().expect("MAX_ARRIVAL_INTERVAL_S fits a timespec");
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        time::timerfd_settime(self.timer.get_ref(), TimerfdTimerFlags::empty(), &setting)
            .expect("the timer is valid");
    }

    fn dispatch_due_requests(self: &Rc<Self>) {
        let state = &mut *self.state.borrow_mut();
        let now = Instant::now();
        while let Some(&Reverse((due, index, kind))) = state.schedule.peek().filter(|entry| entry.0.0 <= now)
        {
            state.schedule.pop();
            if state.volumes[index].sources[kind as usize].next_due == Some(due)
                && self.issue_due_requests(state, index, kind, now)
            {
                state.record_scheduling_delay(due, now);
            }
        }
        state.timer_deadline = None;
        self.arm_timer(state);
    }

    /// Issues or drops a source's overdue requests, up to its limit, and returns whether there was one. A source
    /// that reaches the limit leaves the schedule, and its completions continue it.
    fn issue_due_requests(
        self: &Rc<Self>,
        state: &mut State,
        index: usize,
        kind: SourceKind,
        now: Instant,
    ) -> bool {
        let max_depth = state.volumes[index].phase_plan.workload.pattern.get_max_depth();
        let mut has_advanced = false;
        loop {
            let source = &state.volumes[index].sources[kind as usize];
            let Some(due) = source.next_due else { break };
            if due > now {
                if has_advanced {
                    state.set_next_due(index, kind, Some(due));
                }
                break;
            } else if source.in_flight_count >= max_depth {
                break;
            } else if state.max_backlog.is_some_and(|max_backlog| now - due > max_backlog) {
                state.drop_request(index, kind, due);
            } else {
                self.issue_request(state, index, kind, due);
            }
            let next_due = state.choose_interval(index, kind).map(|interval| due + interval);
            state.volumes[index].sources[kind as usize].next_due = next_due;
            has_advanced = true;
        }
        has_advanced
    }

    fn fill_closed_loop(self: &Rc<Self>, state: &mut State, index: usize, now: Instant) {
        let volume = &state.volumes[index];
        if let Pacing::Closed { depth } = volume.phase_plan.workload.pacing {
            for _ in volume.sources[SourceKind::Application as usize].in_flight_count..depth {
                self.issue_request(state, index, SourceKind::Application, now);
            }
        }
    }

    fn issue_request(self: &Rc<Self>, state: &mut State, index: usize, kind: SourceKind, due: Instant) {
        let access = state.choose_access(index, kind);
        let volume = &mut state.volumes[index];
        let source = &mut volume.sources[kind as usize];
        source.in_flight_count += 1;
        let admitted = source.unblocked_at.map_or(due, |time| time.max(due));
        volume.pause_meters[usize::from(access.operation.is_read())].begin_request(due);
        state.in_flight_count += 1;
        let generator = self.clone();
        tokio::task::spawn_local(async move {
            let times = RequestTimes { due, admitted, sent: Instant::now() };
            let is_successful = generator.execute_access(index, access).await;
            let now = Instant::now();
            generator.state.borrow_mut().record_completion(index, access, times, now);
            if !is_successful {
                // A closed loop must not spin on an immediate error.
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
            let state = &mut *generator.state.borrow_mut();
            state.in_flight_count -= 1;
            let volume = &mut state.volumes[index];
            let source = &mut volume.sources[kind as usize];
            if source.in_flight_count >= volume.phase_plan.workload.pattern.get_max_depth() {
                source.unblocked_at = Some(now);
            }
            source.in_flight_count -= 1;
            generator.fill_closed_loop(state, index, now);
            if generator.issue_due_requests(state, index, kind, now) {
                generator.arm_timer(state);
            }
        });
    }

    /// Sends one request, records it in the history, and returns whether it succeeded.
    pub async fn execute_access(&self, index: usize, access: Access) -> bool {
        let Access { operation, first_block, block_count } = access;
        let (handle, volume, id) = {
            let state = &mut *self.state.borrow_mut();
            state.last_request_id += 1;
            let volume = &mut state.volumes[index];
            if !operation.is_read() {
                // The largest volume has 2^31 blocks.
                let blocks = first_block as u32..first_block as u32 + block_count;
                volume.written_blocks.insert_range(blocks.clone());
                volume.distinct_blocks.insert_range(blocks);
            }
            let (handle, volume, id) = (volume.handle.clone(), volume.plan.key, state.last_request_id);
            state.record_event(Event::Begin(Request { volume, id, operation, first_block, block_count }));
            (handle, volume, id)
        };
        let (offset_bytes, length_bytes) =
            (first_block * BLOCK_SIZE as u64, block_count as usize * BLOCK_SIZE);
        let acknowledge = |()| Event::WriteCompleted { volume, id, outcome: WriteOutcome::Acknowledged };
        let result = match operation {
            Operation::Read | Operation::ReadBack => {
                handle.read(offset_bytes, length_bytes).await.map(|data| Event::ReadCompleted {
                    volume,
                    id,
                    observations: observe_blocks(&data, BLOCK_SIZE, volume, first_block),
                })
            }
            Operation::Write => {
                let mut data = vec![0; length_bytes];
                fill_blocks(&mut data, BLOCK_SIZE, volume, first_block, id);
                handle.write(offset_bytes, data.into()).await.map(acknowledge)
            }
            Operation::Zero => handle.deallocate(offset_bytes, length_bytes as u64).await.map(acknowledge),
        };
        let state = &mut *self.state.borrow_mut();
        let is_successful = result.is_ok();
        let event = result.unwrap_or_else(|error| {
            state.record_error(index, access, &error);
            let outcome = match error {
                Error::Misaligned { .. } | Error::OutOfRange { .. } | Error::Overloaded(_) => {
                    WriteOutcome::Rejected
                }
                Error::Timeout(_) | Error::Status(_) => WriteOutcome::Failed,
                _ => WriteOutcome::Unanswered,
            };
            if operation.is_read() {
                Event::ReadFailed { volume, id }
            } else {
                Event::WriteCompleted { volume, id, outcome }
            }
        });
        state.record_event(event);
        is_successful
    }
}
