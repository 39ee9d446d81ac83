//! The quick set of seeds. `examples/simulate.rs` runs larger sets.

use ceview_rollout::Gate;
use ceview_sim::simulation::{
    Coverage, run_seed, run_seed_beside_stage, run_seed_with_access, run_seed_with_parts,
    run_seed_with_sites, run_seed_with_stages,
};

const THREAD_COUNT: u64 = 8;
const SEED_COUNT: u64 = 400;
const PART_SEED_COUNT: u64 = 80;
const ACCESS_SEED_COUNT: u64 = 40;
const SITE_SEED_COUNT: u64 = 40;

fn check_seed(seed: u64) -> Coverage {
    run_seed(seed, false).unwrap_or_else(|error| panic!("seed={seed}: {error:#}"))
}

#[test]
fn quick_seeds_keep_the_promises() {
    let coverage: Coverage = std::thread::scope(|scope| {
        let run_thread = |first| {
            (first..SEED_COUNT).step_by(THREAD_COUNT as usize).map(check_seed).sum::<Coverage>()
        };
        let threads =
            Vec::from_iter((0..THREAD_COUNT).map(|first| scope.spawn(move || run_thread(first))));
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    let counts = [
        coverage.rule_change_count,
        coverage.renumber_count,
        coverage.rotation_count,
        coverage.revocation_count,
        coverage.abort_count,
        coverage.advance_count,
        coverage.revert_count,
        coverage.cut_off_count,
        coverage.resync_count,
        coverage.restore_count,
        coverage.duplicate_count,
        coverage.hostile_path_count,
    ];
    assert!(counts.iter().all(|&count| count >= 20), "{coverage:?}");
}

#[test]
fn a_seed_reproduces_its_run() {
    (0..10).for_each(|seed| assert_eq!(check_seed(seed), check_seed(seed)));
}

#[test]
fn quick_seeds_notice_a_removed_gate() {
    for gate in [Gate::RemovedFlows, Gate::AddressWavesAcked, Gate::PeersConfirmed] {
        Gate::set_removed(Some(gate));
        assert!((0..SEED_COUNT).any(|seed| run_seed(seed, false).is_err()), "gate={gate:?}");
    }
}

#[test]
fn seeds_with_parts_keep_the_promises() {
    let check_seed = |seed| {
        run_seed_with_parts(seed, false).unwrap_or_else(|error| panic!("seed={seed}: {error:#}"))
    };
    let coverage: Coverage = (0..PART_SEED_COUNT).map(check_seed).sum();
    assert!(coverage.rule_change_count >= 2 * PART_SEED_COUNT, "{coverage:?}");
}

#[test]
fn seeds_with_access_grants_keep_the_promises_and_need_the_countdown() {
    let check_seed = |seed| {
        run_seed_with_access(seed, false).unwrap_or_else(|error| panic!("seed={seed}: {error:#}"))
    };
    let coverage: Coverage = (0..ACCESS_SEED_COUNT).map(check_seed).sum();
    assert!(coverage.access_change_count >= 4 * ACCESS_SEED_COUNT, "{coverage:?}");
    Gate::set_removed(Some(Gate::AccessCountdown));
    assert!((0..ACCESS_SEED_COUNT).any(|seed| run_seed_with_access(seed, false).is_err()));
}

#[test]
fn seeds_with_sites_keep_the_promises() {
    let check_seed = |seed| {
        run_seed_with_sites(seed, false).unwrap_or_else(|error| panic!("seed={seed}: {error:#}"))
    };
    let coverage: Coverage = (0..SITE_SEED_COUNT).map(check_seed).sum();
    assert!(coverage.rule_change_count >= 2 * SITE_SEED_COUNT, "{coverage:?}");
    Gate::set_removed(Some(Gate::SiteMoves));
    assert!((0..SEED_COUNT).any(|seed| run_seed_with_sites(seed, false).is_err()));
}

#[test]
fn seeds_with_stages_keep_the_promises_and_notice_a_removed_gate() {
    let check_seed = |seed| {
        run_seed_with_stages(seed, false).unwrap_or_else(|error| panic!("seed={seed}: {error:#}"))
    };
    let coverage: Coverage = (0..PART_SEED_COUNT).map(check_seed).sum();
    let counts = [coverage.advance_count, coverage.revert_count, coverage.abort_count];
    assert!(counts.iter().all(|&count| count >= 20), "{coverage:?}");
    Gate::set_removed(Some(Gate::StagedRules));
    assert!((0..PART_SEED_COUNT).any(|seed| run_seed_with_stages(seed, false).is_err()));
}

#[test]
fn seeds_beside_a_stage_keep_the_promises_and_notice_a_removal_that_only_its_source_has_acknowledged()
 {
    for seed in 0..ACCESS_SEED_COUNT {
        run_seed_beside_stage(seed, false).unwrap_or_else(|error| panic!("seed={seed}: {error:#}"));
    }
    Gate::set_removed(Some(Gate::StagedSource));
    let error = (0..ACCESS_SEED_COUNT).find_map(|seed| run_seed_beside_stage(seed, false).err());
    assert!(format!("{error:?}").contains("a stage keeps"), "{error:?}");
}

/// A known issue: see `journal/bugs/probe-after-an-outage.md`. A change of the schedules needs other seeds.
#[test]
#[should_panic(expected = "n1 has no fault, but is Some(CutOff(")]
fn a_node_that_reboots_in_an_outage_of_the_controllers_returns_in_time() {
    check_seed(91_012_494);
    check_seed(91_053_060);
}

/// A known issue: see `journal/bugs/stage-waits-for-an-unnamed-instance.md`.
#[test]
#[should_panic(expected = "hold: Some(ReopenedFlows")]
fn a_queued_stage_names_the_replaced_instance_that_holds_it() {
    run_seed_with_stages(92_001_426, false).unwrap_or_else(|error| panic!("{error:#}"));
}
