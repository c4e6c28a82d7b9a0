//! What coordinators make of each kind of trouble. Times are simulated milliseconds.

mod placement;
mod rig;

use std::time::Duration;

use epochwright_cluster::Activity;
use rig::Node::{Coordinator, Log, Store, Worker};
use rig::Rig;

const COORDINATORS: [rig::Node; 2] = [Coordinator(0), Coordinator(1)];

#[test]
fn the_first_view_waits_for_the_expected_workers_but_not_for_ever() {
    let mut rig = Rig::empty(3);
    for worker in 0..3 {
        assert_eq!(rig.run(2000), 0);
        rig.start(worker);
    }
    assert_eq!(rig.run(200), 1);
    assert_eq!(rig.members(), [0, 1, 2]);

    (0..3).for_each(|worker| rig.kill(worker));
    rig.start(1);
    assert_eq!((rig.run(2500), rig.run(1000)), (0, 1));
    assert_eq!(rig.members(), [1]);
}

#[test]
fn workers_killed_together_go_in_one_view() {
    for (workers, survivors) in [(2, 1), (8, 7), (8, 1), (96, 95), (96, 1)] {
        let mut rig = Rig::running(workers);
        (survivors..workers).for_each(|worker| rig.kill(worker));
        assert_eq!((rig.run(200), rig.run(2000)), (1, 0));
        assert_eq!(rig.members(), Vec::from_iter(0..survivors));
    }
}

#[test]
fn a_worker_that_restarts_at_once_keeps_its_partitions() {
    let mut rig = Rig::running(4);
    let before = rig.view().placement.clone();
    rig.kill(2);
    rig.start(2);
    assert_eq!((rig.run(200), rig.run(5000)), (1, 0));
    assert_eq!(rig.view().placement, before);
}

#[test]
fn a_frozen_worker_goes_and_accuses_nobody_when_it_wakes() {
    let mut rig = Rig::running(4);
    rig.frozen = vec![Worker(0)];
    assert_eq!((rig.run(700), rig.run(400), rig.run(5000)), (0, 1, 0));
    assert_eq!(rig.members(), [1, 2, 3]);
    rig.frozen.clear();
    assert_eq!((rig.run(2000), rig.run(5000)), (1, 0));
    assert_eq!(rig.members(), [0, 1, 2, 3]);
}

#[test]
fn freezes_that_overlap_cost_no_bystander_its_place() {
    for gap in (0..1200).step_by(100) {
        let mut rig = Rig::running(4);
        rig.frozen = vec![Worker(0)];
        rig.run(gap);
        rig.frozen.extend([Worker(1), Worker(2)]);
        assert!(rig.run(2000) <= 2);
        assert_eq!(rig.members(), [3]);
    }
}

#[test]
fn a_pause_of_the_whole_machine_or_of_the_coordinators_evicts_nobody() {
    let mut rig = Rig::running(3);
    for frozen in
        [&COORDINATORS[..], &[Coordinator(0), Coordinator(1), Worker(0), Worker(1), Worker(2)]]
    {
        rig.frozen = frozen.to_vec();
        rig.run(60_000);
        rig.frozen.clear();
        assert_eq!(rig.run(5000), 0);
    }
}

#[test]
fn coordinators_that_hear_different_workers_do_nothing() {
    let mut rig = Rig::running(4);
    rig.separate(&[Coordinator(0)], &[Worker(0), Worker(1), Worker(2)]);
    rig.separate(&[Coordinator(1)], &[Worker(2), Worker(3)]);
    assert_eq!(rig.run(60_000), 0);
}

#[test]
fn in_a_split_the_larger_side_wins_and_the_other_never_takes_over() {
    let mut rig = Rig::running(5);
    let smaller = [Coordinator(0), Worker(0), Worker(1)];
    rig.separate(&smaller, &[Coordinator(1), Worker(2), Worker(3), Worker(4)]);
    assert_eq!((rig.run(1100), rig.run(60_000)), (1, 0));
    assert_eq!(rig.members(), [2, 3, 4]);

    rig.frozen = vec![Worker(2), Worker(3), Worker(4)];
    assert_eq!(rig.run(4000), 1);
    assert_eq!(rig.members(), [0, 1]);
}

#[test]
fn a_cut_between_two_workers_keeps_one_out_until_it_heals() {
    let mut rig = Rig::running(4);
    rig.separate(&[Worker(1)], &[Worker(2)]);
    assert_eq!((rig.run(1100), rig.run(60_000)), (1, 0));
    assert_eq!(rig.members(), [0, 1, 3]);
    rig.cuts.clear();
    assert_eq!(rig.run(2000), 1);
}

#[test]
fn a_worker_that_only_the_coordinators_hear_is_the_one_to_go() {
    let mut rig = Rig::running(4);
    rig.separate(&[Worker(0)], &[Worker(1), Worker(2), Worker(3)]);
    assert_eq!(rig.run(10_000), 1);
    assert_eq!(rig.members(), [1, 2, 3]);
}

#[test]
fn a_worker_without_the_log_or_the_store_goes_unless_all_are_without() {
    for (service, within) in [(Log, 2500), (Store, 6500)] {
        let mut rig = Rig::running(3);
        rig.separate(&[service], &[Worker(0), Worker(1), Worker(2)]);
        assert_eq!(rig.run(60_000), 0);
        rig.cuts.clear();
        rig.run(1000);
        rig.separate(&[service], &[Worker(0)]);
        assert_eq!((rig.run(within), rig.run(60_000)), (1, 0));
        assert_eq!(rig.members(), [1, 2]);
    }
}

#[test]
fn a_stall_is_blamed_on_the_member_that_no_coordinator_hears() {
    let mut rig = Rig::running(3);
    rig.separate(&[Worker(1)], &[Coordinator(0), Coordinator(1), Log]);
    assert_eq!(rig.run(11_000), 1);
    assert_eq!(rig.members(), [0, 2]);
}

#[test]
fn no_spare_joins_during_a_recovery_and_a_stuck_load_ends_it() {
    let mut rig = Rig::running(3);
    rig.workers[1].stuck = Some(Activity::Loading);
    rig.kill(2);
    assert_eq!(rig.run(200), 1);
    rig.start(3);
    assert_eq!((rig.run(29_000), rig.run(1400)), (0, 1));
    assert_eq!(rig.members(), [0]);
}

#[test]
fn spares_that_start_together_join_together() {
    let mut rig = Rig::running(2);
    for worker in 2..6 {
        rig.start(worker);
        assert_eq!(rig.run(200), 0);
    }
    assert_eq!((rig.run(500), rig.members().len()), (1, 6));
}

#[test]
fn a_stranded_worker_gets_new_views_ever_more_slowly() {
    let mut rig = Rig::running(3);
    rig.workers[1].stuck = Some(Activity::Stranded);
    assert_eq!(rig.run(300), 1);
    assert!((5..12).contains(&rig.run(10_000)));
    assert_eq!(rig.members(), [0, 1, 2]);
}

#[test]
fn a_slow_worker_is_relieved_until_it_is_well() {
    let slow_network = |worker: &mut rig::Worker| worker.delay = Duration::from_millis(100);
    let slow_processor = |w: &mut rig::Worker| (w.engine_share, w.sprint_share) = (0.1, 0.1);
    for (workers, slow_down) in [2, 3, 8]
        .into_iter()
        .flat_map(|workers| [slow_network, slow_processor].map(|slow_down| (workers, slow_down)))
    {
        let mut rig = Rig::running(workers);
        slow_down(&mut rig.workers[0]);
        assert_eq!((rig.run(6000), rig.run(60_000)), (1, 0));
        assert_eq!(rig.members(), Vec::from_iter(1..workers));
        let worker = &mut rig.workers[0];
        (worker.delay, worker.engine_share, worker.sprint_share) = (Duration::ZERO, 1.0, 1.0);
        assert_eq!((rig.run(5000), rig.run(20_000)), (1, 0));
    }
}

#[test]
fn a_worker_that_is_stopped_for_longer_than_a_heartbeat_stays_fresh_is_still_slow() {
    let mut rig = Rig::running(4);
    rig.workers[0].delay = Duration::from_millis(250);
    for _ in 0..10 {
        rig.frozen = vec![Worker(0)];
        rig.run(500);
        rig.frozen.clear();
        rig.run(100);
    }
    assert_eq!((rig.view().number, rig.members()), (2, vec![1, 2, 3]));
}

#[test]
fn nobody_is_evicted_while_nobody_could_load_its_partitions() {
    let mut rig = Rig::running(3);
    rig.frozen = vec![Store];
    rig.run(5000);
    rig.frozen.push(Worker(1));
    assert_eq!(rig.run(20_000), 0);
    rig.frozen = vec![Worker(1)];
    assert_eq!(rig.run(200), 1);
}

#[test]
fn a_hot_key_on_a_crowded_machine_with_a_slow_network_evicts_nobody() {
    let mut rig = Rig::running(4);
    for worker in &mut rig.workers {
        (worker.delay, worker.sprint_share) = (Duration::from_millis(100), 0.1);
    }
    rig.workers[0].engine_share = 0.1;
    assert_eq!(rig.run(60_000), 0);
}

#[test]
fn a_worker_that_fails_whenever_it_is_admitted_is_admitted_ever_more_rarely() {
    let mut rig = Rig::running(3);
    let mut views = 0;
    for _ in 0..1200 {
        rig.frozen = Vec::from_iter(rig.members().contains(&2).then_some(Worker(2)));
        views += rig.run(100);
    }
    assert!((10..18).contains(&views), "{views} views in two minutes");
}
