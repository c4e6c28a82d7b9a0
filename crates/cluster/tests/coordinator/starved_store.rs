//! A store that leaves each worker's requests unanswered for long stretches, during a recovery that cannot end.

use epochwright_cluster::{Activity, Wait};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::rig::Node::{Store, Worker};
use crate::rig::Rig;

const WORKERS: usize = 24;

/// Runs for two minutes, in which the store serves and fails each worker for stretches of these mean lengths, in seconds.
/// It stops serving each worker in `lost` at the given second.
fn starve(serves: u64, fails: u64, lost: &[(usize, usize)]) -> Rig {
    let mut rig = Rig::running(WORKERS);
    let mut is_served = [true; WORKERS];
    for second in 0..120 {
        for (index, is_served) in is_served.iter_mut().enumerate() {
            let lot = xxh3_64_with_seed(&(second * WORKERS + index).to_le_bytes(), 1);
            *is_served ^= lot.is_multiple_of(if *is_served { serves } else { fails });
            *is_served &= !lost.iter().any(|&(worker, from)| worker == index && second >= from);
            let worker = &mut rig.workers[index];
            (worker.stuck, worker.wait) = (Some(Activity::Loading), Wait::Store);
            worker.fails_large_tests = !*is_served;
            if *is_served {
                rig.advance_recovery(index);
            }
        }
        rig.cuts =
            (0..WORKERS).filter(|it| !is_served[*it]).map(|it| [Store, Worker(it)]).collect();
        rig.run(1000);
    }
    rig
}

#[test]
fn a_store_that_fails_each_worker_for_seconds_costs_at_most_one_eviction() {
    for (serves, fails) in [(3, 3), (10, 10), (30, 5)] {
        let rig = starve(serves, fails, &[]);
        let (view, members) = (rig.view().number, rig.members().len());
        assert!(view <= 2 && members >= 20, "view {view} has {members} members");
    }
}

#[test]
fn a_worker_that_has_lost_such_a_store_for_good_still_goes() {
    let rig = starve(3, 3, &[(0, 0)]);
    assert_eq!(rig.members(), Vec::from_iter(1..WORKERS));
    assert!(rig.evidence[0].ends_with("for 24.0s"), "{:?}", rig.evidence);
}

/// A known issue: see `journal/bugs/H98.md`.
#[test]
#[should_panic(expected = "it stays")]
fn a_second_worker_that_loses_such_a_store_goes_within_30_seconds() {
    assert!(!starve(3, 3, &[(0, 0), (1, 90)]).members().contains(&1), "it stays");
}
