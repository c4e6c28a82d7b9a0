//! A service that is flaky for all workers evicts none of them, and hides no real fault for long.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::rig::Node::{Log, Store, Worker};
use crate::rig::{Node, Rig};

/// For the time between two probes, `service` fails each worker with this chance, and those in `lost`.
fn flake(rig: &mut Rig, service: Node, percent: u64, round: u64, lost: &[usize]) -> u64 {
    let fails = |worker: &usize| {
        lost.contains(worker) || xxh3_64_with_seed(&worker.to_le_bytes(), round) % 100 < percent
    };
    rig.cuts = (0..rig.workers.len()).filter(fails).map(|it| [service, Worker(it)]).collect();
    rig.run(if service == Log { 250 } else { 500 })
}

#[test]
fn a_service_that_fails_requests_at_random_evicts_nobody() {
    for (service, workers) in [(Log, 4), (Log, 12), (Store, 4), (Store, 12)] {
        for percent in [20, 40, 60, 80, 95] {
            let mut rig = Rig::running(workers);
            let views: u64 =
                (0..200).map(|round| flake(&mut rig, service, percent, round, &[])).sum();
            assert_eq!(
                views, 0,
                "{service:?} fails {percent}% of the requests of {workers} workers"
            );
        }
    }
}

/// Every worker fails most of its probes. One passes none for half a minute, and one never fails for long.
#[test]
fn a_worker_that_is_only_lucky_with_a_failing_log_gets_nobody_evicted() {
    let mut rig = Rig::running(9);
    for round in 1..120 {
        let gap = |worker| [120, 8].get(worker).copied().unwrap_or(32);
        let lost = Vec::from_iter((0..9).filter(|it| round % gap(*it) > 0));
        assert_eq!(flake(&mut rig, Log, 0, round, &lost), 0);
    }
}

#[test]
fn a_store_that_answers_each_worker_in_turn_evicts_nobody() {
    for (turn, has_saved) in [(5000, None), (5000, Some(false)), (20_000, Some(false))] {
        let mut rig = Rig::running(12);
        rig.workers.iter_mut().for_each(|it| it.has_saved = has_saved);
        for lucky in 0..12 {
            rig.cuts = (0..12).filter(|it| *it != lucky).map(|it| [Store, Worker(it)]).collect();
            assert_eq!(rig.run(turn), 0);
        }
    }
}

#[test]
fn a_worker_that_has_lost_a_service_goes_although_that_is_flaky_for_the_others() {
    for service in [Log, Store] {
        let mut rig = Rig::running(8);
        assert!((0..56).any(|round| flake(&mut rig, service, 30, round, &[7]) > 0));
        assert_eq!(rig.members(), Vec::from_iter(0..7));
    }
}

/// A known issue: see `journal/bugs/K48.md`.
#[test]
#[should_panic(expected = "it was evicted")]
fn a_worker_that_is_only_unlucky_with_a_flaky_log_stays() {
    let mut rig = Rig::running(8);
    assert!((0..56).all(|round| flake(&mut rig, Log, 30, round, &[7]) == 0), "it was evicted");
}

#[test]
fn the_only_worker_that_keeps_a_service_takes_over_within_30_seconds() {
    for service in [Log, Store] {
        let mut rig = Rig::running(24);
        rig.separate(&[service], &Vec::from_iter((1..24).map(Worker)));
        assert_eq!((rig.run(20_000), rig.run(8000), rig.members()), (0, 1, vec![0]));
    }
}

#[test]
fn a_worker_that_missed_the_same_first_probes_of_the_store_is_no_witness() {
    let mut rig = Rig::running(2).quiet();
    rig.separate(&[Store], &[Worker(0), Worker(1)]);
    rig.run(1000);
    rig.cuts.pop();
    assert_eq!((rig.run(20_000), rig.run(6000), rig.members()), (0, 1, vec![1]));
}
