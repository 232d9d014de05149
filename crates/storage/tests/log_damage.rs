//! Replays random logs with holes, and compares the result with the complete log.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use voldrain_storage::{Entry, LogDamage, Operation, Record, ReplicaState};
use voldrain_types::{Epoch, Position, ReplicaId, SequenceNumber};

const REPLICA: ReplicaId = ReplicaId(1);

/// Returns the records of a replica whose targets append, commit, and truncate its tail as they start epochs.
fn generate_log(rng: &mut StdRng) -> Vec<Record> {
    let (mut state, mut records, mut epoch) = (ReplicaState::default(), Vec::new(), Epoch(0));
    while records.len() < 24 {
        let (committed, mut last) = (state.committed.sequence.0, state.get_last_position().sequence.0);
        let first_index = records.len();
        let is_epoch_start = epoch.0 == 0 || rng.random_bool(0.12);
        if is_epoch_start {
            (epoch, last) = (Epoch(epoch.0 + 1), rng.random_range(committed..=last));
            records.push(Record::Truncate(SequenceNumber(last)));
        }
        let committed =
            SequenceNumber(if rng.random_bool(0.2) { rng.random_range(committed..=last) } else { committed });
        let operation = if is_epoch_start {
            Operation::StartEpoch
        } else {
            Operation::Zero { first_block: last, block_count: 1 }
        };
        let entry = Entry { position: Position { epoch, sequence: SequenceNumber(last + 1) }, operation };
        let is_append = is_epoch_start || rng.random_bool(0.9);
        records.push(if is_append { Record::Append { entry, committed } } else { Record::Commit(committed) });
        records[first_index..].iter().for_each(|record| state.apply(record, drop));
    }
    records
}

/// Returns the final state and the committed entries.
fn replay_log(records: &[Record], lost_indexes: &BTreeSet<usize>) -> (ReplicaState, Vec<Entry>) {
    let (mut state, mut damage, mut committed) = (ReplicaState::default(), LogDamage::default(), Vec::new());
    for index in 0..=records.len() {
        let translated = match records.get(index) {
            Some(_) if lost_indexes.contains(&index) => {
                damage.add_hole("a frame is lost".into(), [(REPLICA, &mut state)].into_iter());
                continue;
            }
            Some(record) => damage.translate_record(REPLICA, &state, record.clone()),
            None => damage.finish_replica(REPLICA, &state),
        };
        translated.iter().for_each(|record| state.apply(record, |entry| committed.push(entry)));
    }
    (state, committed)
}

#[test]
fn replay_commits_only_what_was_committed_and_keeps_the_intact_writes_of_the_last_epoch() {
    for seed in 0..50_000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let records = generate_log(&mut rng);
        let hole_count = rng.random_range(1..=4);
        let lost_indexes = BTreeSet::from_iter((0..hole_count).map(|_| rng.random_range(0..records.len())));
        let (expected, expected_committed) = replay_log(&records, &BTreeSet::new());
        let (state, committed) = replay_log(&records, &lost_indexes);
        let context = format!("seed {seed}, lost {lost_indexes:?}");

        assert!(committed.iter().all(|entry| expected_committed.contains(entry)), "{context}");
        let history = Vec::from_iter(expected_committed.iter().chain(&expected.tail));
        let is_committed = |position: Position| {
            position.sequence.0 == 0 || expected_committed.iter().any(|entry| entry.position == position)
        };
        assert!(is_committed(state.committed), "{context}");
        for missing in expected_committed.iter().filter(|entry| !committed.contains(entry)) {
            let sequence = missing.position.sequence;
            let is_in_gap =
                sequence <= state.gap_end.sequence && state.gaps.iter().any(|gap| gap.after < sequence);
            assert!(sequence > state.committed.sequence || is_in_gap, "{context}: no gap covers {sequence}");
        }
        // Any position of the true history may later be reported as committed.
        for proven in history.iter().filter_map(|entry| state.find_proven_sequence(entry.position)) {
            let mut proven_entries = state.tail.iter().filter(|entry| entry.position.sequence <= proven);
            assert!(proven_entries.all(|entry| history.contains(&entry)), "{context}: {proven} is proven");
        }
        for (index, record) in records.iter().enumerate().filter(|(index, _)| !lost_indexes.contains(index)) {
            if let Record::Append { entry, .. } = record
                && entry.position.epoch == expected.get_last_position().epoch
                && entry.operation != Operation::StartEpoch
            {
                assert!(
                    committed.contains(entry) || state.tail.contains(entry),
                    "{context}: record {index} is lost"
                );
            }
        }
    }
}
