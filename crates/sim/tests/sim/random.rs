use rayon::prelude::*;
use voldrain_sim::{
    Coverage, Failure, Settings, run_disk_loss, run_patch_cycle, run_random_faults, run_recovery_commands,
};

pub fn run_seeds(seed_count: u64, run: impl Fn(Settings) -> Result<Coverage, Failure> + Sync) -> Coverage {
    let results: Vec<_> =
        (0..seed_count).into_par_iter().map(|seed| run(Settings::from_seed(seed))).collect();
    let mut coverage = Coverage::default();
    for result in results {
        coverage += result.unwrap_or_else(|failure| panic!("{failure}"));
    }
    coverage
}

#[test]
fn every_promise_holds_under_random_faults_and_volumes_heal() {
    let coverage = run_seeds(300, run_random_faults);
    let counts = [
        coverage.switchover_count,
        coverage.failover_count,
        coverage.delta_count,
        coverage.restore_count,
        coverage.repaired_block_count,
        coverage.store_rollback_count,
        coverage.unassigned_replica_count,
        coverage.created_volume_count,
        coverage.deleted_volume_count,
        coverage.forced_detach_count,
        coverage.displaced_write_count,
        coverage.converted_delta_count,
        coverage.damaged_file_count,
        coverage.salvage_count,
    ];
    assert!(counts.iter().all(|count| *count >= 10), "{coverage:?}");
}

#[test]
fn every_promise_holds_while_the_store_is_rebuilt_beside_random_nodes() {
    let run = |settings| voldrain_sim::run_store_rollbacks(Settings { rebuilds_store: true, ..settings });
    assert!(run_seeds(100, run).store_rollback_count >= 200);
}

#[test]
fn every_promise_holds_across_cold_starts_and_recognized_disk_images() {
    assert!(run_seeds(40, voldrain_sim::run_cold_starts).store_rollback_count >= 20);
}

#[test]
fn every_volume_heals_without_loss_after_any_one_disk_is_lost() {
    let coverage = run_seeds(200, run_disk_loss);
    assert!(coverage.awaited_declaration_count >= 10 && coverage.restore_count >= 10, "{coverage:?}");
    assert_eq!(coverage.salvage_count, 0);
}

#[test]
fn replicas_stay_identical_and_guards_lose_nothing_under_random_recovery_commands() {
    let coverage = run_seeds(300, run_recovery_commands);
    assert!(coverage.salvage_count >= 20 && coverage.compared_replica_count >= 10_000, "{coverage:?}");
}

#[test]
fn replicas_stay_identical_under_random_recovery_commands_after_a_fork() {
    let coverage = run_seeds(40, voldrain_sim::run_recovery_commands_after_fork);
    assert!(coverage.diverged_replica_count >= 5, "{coverage:?}");
}

#[test]
fn patch_cycles_need_no_failover_and_fail_no_request() {
    let coverage = run_seeds(100, run_patch_cycle);
    assert!(coverage.switchover_count > 100 && coverage.delta_count > 100, "{coverage:?}");
    assert_eq!(coverage.failover_count, 0);
}

#[test]
fn a_seed_replays_exactly() {
    let run = || run_random_faults(Settings::from_seed(7)).unwrap();
    assert_eq!(run(), run());
}

#[test]
fn every_promise_holds_while_replicas_move_amid_faults_and_drains() {
    let run = |seed| {
        voldrain_sim::run_replica_moves(Settings::from_seed(seed))
            .unwrap_or_else(|failure| panic!("{failure}"))
            .1
    };
    let moved_count: usize = (0..100).into_par_iter().map(run).sum();
    assert!(moved_count >= 100, "only {moved_count} replicas moved");
}

#[test]
fn every_promise_holds_on_nodes_with_several_shards_and_disks() {
    let coverage = run_seeds(100, voldrain_sim::run_several_disks);
    let counts = [coverage.disk_fault_count, coverage.replaced_disk_count, coverage.store_rollback_count];
    assert!(counts.iter().all(|count| *count >= 10), "{coverage:?}");
}

#[test]
fn faults_during_a_catch_up_give_a_wrong_block_only_without_a_safeguard() {
    use voldrain_replication::Safeguard::{LostStampCoverage, SourcePositions};

    run_seeds(100, voldrain_sim::run_catch_up_faults);
    for (safeguard, parity) in [(LostStampCoverage, 0), (SourcePositions, 1)] {
        let is_exposed = (0..500).into_par_iter().any(|index| {
            let settings =
                Settings { removed_safeguard: Some(safeguard), ..Settings::from_seed(2 * index + parity) };
            voldrain_sim::run_catch_up_faults(settings).is_err_and(|failure| failure.is_safety_violation)
        });
        assert!(is_exposed, "no seed fails without {safeguard:?}");
    }
}
