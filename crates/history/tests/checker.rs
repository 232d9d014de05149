//! The checker reports each kind of violation, and agrees with an exhaustive search.

use rand::prelude::*;
use voldrain_history::Observation::{Write, Zeros};
use voldrain_history::WriteOutcome::*;
use voldrain_history::*;

const VOLUME: u64 = 9;

/// A history of block 0 of `VOLUME`.
#[derive(Default)]
struct History {
    checker: Checker,
    last_id: u64,
}

impl History {
    fn begin(&mut self, operation: Operation) -> u64 {
        self.last_id += 1;
        self.checker.begin_request(Request {
            volume: VOLUME,
            id: self.last_id,
            operation,
            first_block: 0,
            block_count: 1,
        });
        self.last_id
    }

    fn run_write(&mut self, operation: Operation, outcome: WriteOutcome) -> u64 {
        let id = self.begin(operation);
        self.checker.complete_write(VOLUME, id, outcome);
        id
    }

    fn write(&mut self, outcome: WriteOutcome) -> u64 {
        self.run_write(Operation::Write, outcome)
    }

    fn read(&mut self, observed: Observation) {
        let id = self.begin(Operation::Read);
        self.checker.complete_read(VOLUME, id, &[observed]);
    }

    fn get_violations(&self) -> Vec<ViolationKind> {
        self.checker.get_summary().violations.iter().map(|violation| violation.kind).collect()
    }
}

#[test]
fn zeros_after_an_acknowledged_write_are_a_lost_write() {
    let mut history = History::default();
    history.read(Zeros);
    history.write(Acknowledged);
    history.read(Zeros);
    assert_eq!(history.get_violations(), [ViolationKind::LostWrite]);
}

#[test]
fn an_older_write_in_the_read_back_is_a_lost_write() {
    let mut history = History::default();
    let older = history.write(Acknowledged);
    let newer = history.write(Acknowledged);
    let id = history.begin(Operation::ReadBack);
    history.checker.complete_read(VOLUME, id, &[Write(older)]);
    assert_eq!(history.get_violations(), [ViolationKind::LostWrite]);
    assert_eq!(history.checker.get_summary().violations[0].expected, [newer]);
}

#[test]
fn a_replaced_write_is_a_stale_read() {
    let mut history = History::default();
    let older = history.write(Acknowledged);
    history.write(Acknowledged);
    history.read(Write(older));
    assert_eq!(history.get_violations(), [ViolationKind::StaleRead]);
}

#[test]
fn a_write_that_has_not_begun_is_a_future_read() {
    let mut history = History::default();
    history.read(Write(2));
    history.write(Acknowledged);
    assert_eq!(history.get_violations(), [ViolationKind::FutureRead]);
}

#[test]
fn the_old_value_after_the_new_one_is_a_read_regression() {
    let mut history = History::default();
    let older = history.write(Acknowledged);
    let newer = history.begin(Operation::Write);
    history.read(Write(older));
    history.read(Write(newer));
    history.read(Write(older));
    assert_eq!(history.get_violations(), [ViolationKind::ReadRegression]);
}

#[test]
fn a_visible_rejected_write_is_a_ghost_write() {
    let mut history = History::default();
    let rejected = history.write(Rejected);
    history.read(Write(rejected));
    assert_eq!(history.get_violations(), [ViolationKind::GhostWrite]);
}

#[test]
fn a_failed_write_that_lands_after_its_retry_is_a_ghost_write() {
    let mut history = History::default();
    let failed = history.write(Failed);
    history.write(Acknowledged);
    history.read(Write(failed));
    assert_eq!(history.get_violations(), [ViolationKind::GhostWrite]);
}

#[test]
fn an_unanswered_write_may_land_at_any_time_and_then_replaces_older_ones() {
    let mut history = History::default();
    let unanswered = history.write(Unanswered);
    let acknowledged = history.write(Acknowledged);
    history.read(Write(unanswered));
    assert_eq!(history.get_violations(), []);
    history.read(Write(acknowledged));
    assert_eq!(history.get_violations(), [ViolationKind::ReadRegression]);
}

#[test]
fn a_retried_write_may_land_again_but_only_until_its_acknowledgement() {
    let mut history = History::default();
    let retried = history.begin(Operation::Write);
    history.read(Write(retried));
    history.write(Acknowledged);
    history.checker.complete_write(VOLUME, retried, Acknowledged);
    history.read(Write(retried));
    assert_eq!(history.get_violations(), []);
    history.write(Acknowledged);
    history.read(Write(retried));
    assert_eq!(history.get_violations(), [ViolationKind::StaleRead]);
}

#[test]
fn zeroing_replaces_earlier_writes() {
    let mut history = History::default();
    let written = history.write(Acknowledged);
    history.run_write(Operation::Zero, Acknowledged);
    history.read(Zeros);
    assert_eq!(history.get_violations(), []);
    history.read(Write(written));
    assert_eq!(history.get_violations(), [ViolationKind::StaleRead]);
}

#[test]
fn every_flipped_byte_is_a_corrupt_block() {
    for block_size in [512, 4096] {
        let mut data = vec![0; block_size];
        assert_eq!(observe_blocks(&data, block_size, VOLUME, 0)[..], [Zeros]);
        fill_blocks(&mut data, block_size, VOLUME, 0, 1);
        assert_eq!(observe_blocks(&data, block_size, VOLUME, 0)[..], [Write(1)]);
        for index in 0..block_size {
            data[index] ^= 1;
            let mut history = History::default();
            history.write(Acknowledged);
            history.read(observe_blocks(&data, block_size, VOLUME, 0)[0]);
            assert_eq!(history.get_violations(), [ViolationKind::CorruptBlock], "byte {index}");
            data[index] ^= 1;
        }
    }
}

#[test]
fn a_block_of_another_volume_or_index_is_misplaced() {
    for (volume, block) in [(VOLUME + 1, 0), (VOLUME, 1)] {
        let mut data = vec![0; 4096];
        let mut history = History::default();
        fill_blocks(&mut data, 4096, volume, block, history.write(Acknowledged));
        history.read(observe_blocks(&data, 4096, VOLUME, 0)[0]);
        assert_eq!(history.get_violations(), [ViolationKind::MisplacedBlock]);
    }
}

#[test]
fn a_completion_without_a_request_is_a_malformed_history() {
    let mut history = History::default();
    history.checker.complete_write(VOLUME, 1, Acknowledged);
    assert_eq!(history.get_violations(), [ViolationKind::MalformedHistory]);
}

#[derive(Clone, Copy, Debug)]
struct Interval {
    is_write: bool,
    /// An unanswered write, which need not take effect.
    is_optional: bool,
    value: u64,
    start: usize,
    end: usize,
}

/// Searches for an order of `remaining` that begins after the tick `time`. Any write in `all` may also
/// execute just before a read, within its own interval.
fn is_linearizable(all: &[Interval], remaining: &[Interval], current_value: u64, time: usize) -> bool {
    let Some(deadline) = remaining.iter().map(|interval| interval.end).min() else { return true };
    (0..remaining.len()).any(|index| {
        let mut others = remaining.to_vec();
        let first = others.remove(index);
        let continues_at =
            |start: usize| start < deadline && is_linearizable(all, &others, first.value, time.max(start));
        if first.is_write || first.value == current_value {
            return continues_at(first.start);
        }
        let mut writes = all.iter().filter(|write| write.is_write && write.value == first.value);
        writes.any(|write| write.end > time && continues_at(first.start.max(write.start)))
    })
}

/// Returns whether a random history is linearizable, and whether the checker accepted it.
fn check_random_history(seed: u64, has_zeroing: bool) -> (bool, bool) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut history = History::default();
    let (mut intervals, mut pending_ids, mut values) = (Vec::<Interval>::new(), Vec::new(), vec![0]);
    for tick in 0.. {
        if intervals.len() < 9 && (pending_ids.is_empty() || random.random_bool(0.5)) {
            let is_write = random.random_bool(0.55);
            let is_zeroing = is_write && has_zeroing && random.random_bool(0.3);
            let operation = match (is_write, is_zeroing) {
                (false, _) => Operation::Read,
                (true, false) => Operation::Write,
                (true, true) => Operation::Zero,
            };
            let id = history.begin(operation);
            let value = if is_zeroing { 0 } else { id };
            values.extend(is_write.then_some(value));
            intervals.push(Interval { is_write, is_optional: false, value, start: tick, end: usize::MAX });
            pending_ids.push(id);
        } else if pending_ids.is_empty() {
            break;
        } else {
            let id = pending_ids.swap_remove(random.random_range(0..pending_ids.len()));
            let interval = &mut intervals[id as usize - 1];
            interval.is_optional = interval.is_write && random.random_bool(0.15);
            if interval.is_optional {
                history.checker.complete_write(VOLUME, id, Unanswered);
                continue;
            }
            interval.end = tick;
            if interval.is_write {
                history.checker.complete_write(VOLUME, id, Acknowledged);
            } else {
                interval.value = *values[values.len().saturating_sub(3)..].choose(&mut random).unwrap();
                let observed = if interval.value == 0 { Zeros } else { Write(interval.value) };
                history.checker.complete_read(VOLUME, id, &[observed]);
            }
        }
    }
    let completed: Vec<Interval> =
        intervals.iter().filter(|interval| !interval.is_optional).copied().collect();
    (is_linearizable(&intervals, &completed, 0, 0), history.get_violations().is_empty())
}

#[test]
fn the_checker_agrees_with_an_exhaustive_search() {
    let mut accepted_count = 0;
    for seed in 0..50_000 {
        let (is_linearizable, is_accepted) = check_random_history(seed, false);
        assert_eq!(is_accepted, is_linearizable, "seed {seed}");
        accepted_count += u32::from(is_accepted);
    }
    assert!(
        (5_000..45_000).contains(&accepted_count),
        "accepted_count {accepted_count} covers one verdict only"
    );
}

#[test]
fn zeroing_causes_no_false_violation() {
    for seed in 0..50_000 {
        let (is_linearizable, is_accepted) = check_random_history(seed, true);
        assert!(is_accepted || !is_linearizable, "seed {seed}");
    }
}

#[test]
fn blocks_without_requests_in_flight_keep_no_versions() {
    let mut history = History::default();
    for _ in 0..1000 {
        let id = history.write(Acknowledged);
        history.read(Write(id));
    }
    assert_eq!(history.checker.get_unsettled_block_count(), 0);
}
