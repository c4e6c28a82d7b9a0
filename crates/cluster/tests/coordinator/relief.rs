//! A machine that makes its workers late hands their work to the others, and gets it back.

use std::ops::Range;
use std::time::Duration;

use epochwright_cluster::Activity;

use crate::rig::{Node, Rig};

/// These workers run for only this share of the time.
fn give(rig: &mut Rig, workers: Range<usize>, share: f64) {
    rig.workers[workers]
        .iter_mut()
        .for_each(|it| (it.engine_share, it.cpu_probe_share) = (share, share));
}

#[test]
fn a_slow_machine_is_relieved_within_three_seconds_and_returns_once_it_has_recovered() {
    let mut rig = Rig::running_on_machines(16, 4).quiet();
    give(&mut rig, 0..4, 0.6);
    assert_eq!((rig.run(3000), rig.run(60_000), rig.members()), (1, 0, Vec::from_iter(4..16)));
    assert!((4..16).all(|it| (85..=86).contains(&rig.owned(rig.view(), it))));
    give(&mut rig, 0..4, 1.0);
    rig.run(7000);
    assert!((0..16).all(|it| rig.owned(rig.view(), it) == 64));
}

#[test]
fn a_slow_machine_goes_whole_although_only_its_hub_loses_much_time() {
    let mut rig = Rig::running_on_machines(16, 4).quiet();
    rig.workers[4..8].iter_mut().for_each(|it| it.cpu_probe_share = 0.6);
    rig.workers[4].engine_share = 0.6;
    assert_eq!((rig.run(3000), rig.members()), (1, Vec::from_iter((0..4).chain(8..16))));
}

#[test]
fn one_slow_process_does_not_take_its_machine_with_it() {
    let mut rig = Rig::running_on_machines(16, 4).quiet();
    give(&mut rig, 0..1, 0.6);
    assert_eq!((rig.run(20_000), rig.members()), (1, Vec::from_iter(1..16)));
}

#[test]
fn machines_that_are_often_last_are_relieved_if_they_also_lack_cpu_time() {
    // Neither share is low enough by itself.
    for shares in [(0.9, 1.0), (1.0, 0.75)] {
        let mut rig = Rig::running_on_machines(32, 4).quiet();
        rig.workers[..8].iter_mut().for_each(|it| (it.engine_share, it.cpu_probe_share) = shares);
        assert_eq!(rig.run(30_000), 0);
        for hub in [0, 4] {
            rig.workers[hub].lateness = 0.1;
        }
        assert_eq!(rig.run(10_000), 0);
        let is_relieved = |_| {
            rig.run(500);
            rig.members() == Vec::from_iter(8..32)
        };
        assert!((0..40).any(is_relieved));
    }
}

#[test]
fn a_machine_that_is_last_because_of_a_hot_key_stays() {
    let mut rig = Rig::running_on_machines(16, 4).quiet();
    (rig.workers[0].lateness, rig.workers[1].engine_share) = (0.5, 0.5);
    assert_eq!(rig.run(60_000), 0);
}

#[test]
fn a_worker_near_either_threshold_does_not_come_and_go() {
    for shares in [[0.6, 0.7], [0.3, 0.35]] {
        let mut rig = Rig::running(6).quiet();
        let phase = |share| {
            give(&mut rig, 0..1, share);
            rig.run(8000)
        };
        assert_eq!(shares.repeat(6).into_iter().map(phase).sum::<u64>(), 1);
    }
}

#[test]
fn a_worker_that_is_slow_only_under_load_returns_ever_more_rarely() {
    let mut rig = Rig::running(4).quiet();
    let second = |_| {
        let share = if rig.members().contains(&0) { 0.5 } else { 1.0 };
        give(&mut rig, 0..1, share);
        rig.run(1000)
    };
    let views = Vec::from_iter((0..600).map(second));
    assert_eq!(views[300..].iter().sum::<u64>(), 2);
}

#[test]
fn a_machine_that_is_slow_only_under_load_costs_three_views_in_its_first_forty_seconds() {
    let mut rig = Rig::running_on_machines(16, 4).quiet();
    let second = |_| {
        let share = if rig.members().contains(&0) { 0.5 } else { 1.0 };
        give(&mut rig, 0..4, share);
        rig.run(1000)
    };
    assert_eq!((0..40).map(second).sum::<u64>(), 3);
}

#[test]
fn a_machine_returns_in_one_view_although_its_workers_recover_in_turn() {
    let mut rig = Rig::running_on_machines(16, 4).quiet();
    give(&mut rig, 0..4, 0.6);
    assert_eq!(rig.run(5000), 1);
    for worker in 0..4 {
        give(&mut rig, worker..worker + 1, 1.0);
        assert_eq!(rig.run(3000), 0);
    }
    assert_eq!((rig.run(4000), rig.members().len()), (1, 16));
}

#[test]
fn a_worker_that_stays_slow_does_not_keep_its_machine_out() {
    let mut rig = Rig::running_on_machines(16, 4).quiet();
    give(&mut rig, 0..4, 0.6);
    assert_eq!(rig.run(5000), 1);
    give(&mut rig, 1..4, 1.0);
    assert_eq!((rig.run(40_000), rig.members()), (1, Vec::from_iter(1..16)));
}

#[test]
fn slowness_that_wanders_is_soon_left_alone_but_slowness_that_stays_is_not() {
    let mut rig = Rig::running(9).quiet();
    let turn = |turn: usize| {
        give(&mut rig, turn % 9..turn % 9 + 1, 0.5);
        let views = rig.run(4000);
        give(&mut rig, 0..9, 1.0);
        views
    };
    let views = Vec::from_iter((0..30).map(turn));
    assert_eq!((views[10..].iter().sum::<u64>(), rig.members().len()), (0, 9), "{views:?}");
    give(&mut rig, 0..1, 0.5);
    assert_eq!((rig.run(15_000), rig.members()), (1, Vec::from_iter(1..9)));
}

#[test]
fn nobody_is_relieved_if_many_are_slow_or_one_is_only_busy() {
    for slow in 3..=6 {
        let mut rig = Rig::running(6).quiet();
        give(&mut rig, 0..slow, 0.5);
        assert_eq!(rig.run(20_000), 0);
    }
    let mut rig = Rig::running(6).quiet();
    rig.workers[0].engine_share = 0.5;
    assert_eq!(rig.run(20_000), 0);
}

#[test]
fn at_most_a_third_of_the_workers_are_relieved() {
    let mut rig = Rig::running(9).quiet();
    for worker in 0..5 {
        give(&mut rig, worker..worker + 1, 0.5);
        rig.run(10_000);
    }
    assert_eq!(rig.members(), Vec::from_iter(3..9));
}

#[test]
fn that_limit_holds_while_the_store_is_away() {
    let mut rig = Rig::running(9).quiet();
    rig.frozen = vec![Node::Store];
    for worker in 0..5 {
        give(&mut rig, worker..worker + 1, 0.5);
        rig.run(10_000);
    }
    assert_eq!(rig.members(), Vec::from_iter(3..9));
}

#[test]
fn nobody_is_relieved_unless_the_others_have_room() {
    let shortages: [fn(&mut Rig); _] =
        [|rig| rig.held_bytes = 3500 << 20, |rig| rig.work = Some(vec![1.0; 1024])];
    for shortage in shortages {
        let mut rig = Rig::running(4).quiet();
        shortage(&mut rig);
        give(&mut rig, 0..1, 0.5);
        assert_eq!(rig.run(20_000), 0);
        (rig.held_bytes, rig.work) = (0, None);
        assert_eq!(rig.run(1000), 1);
    }
}

#[test]
fn a_relieved_worker_returns_at_once_if_the_others_run_out_of_memory() {
    let mut rig = Rig::running(4).quiet();
    give(&mut rig, 0..1, 0.5);
    assert_eq!(rig.run(3000), 1);
    rig.workers[1].stuck = Some(Activity::OutOfMemory);
    assert_eq!((rig.run(1000), rig.members().len()), (1, 4));
}

#[test]
fn milder_cases_leave_a_third_to_the_severe_ones() {
    let mut rig = Rig::running(12).quiet();
    give(&mut rig, 0..4, 0.6);
    assert_eq!(rig.run(5000), 1);
    for worker in 4..9 {
        give(&mut rig, worker..worker + 1, 0.35);
        assert_eq!(rig.run(3000), u64::from(worker < 8));
    }
    assert_eq!((rig.run(20_000), rig.members()), (0, Vec::from_iter(8..12)));
}

#[test]
fn a_milder_case_returns_if_a_severe_one_needs_its_memory() {
    let mut rig = Rig::running_on_machines(4, 1).quiet();
    rig.held_bytes = 2500 << 20;
    give(&mut rig, 0..1, 0.6);
    assert_eq!(rig.run(5000), 1);
    give(&mut rig, 1..2, 0.35);
    assert_eq!((rig.run(3000), rig.run(20_000)), (2, 0));
    assert!(rig.members().len() == 3 && !rig.members().contains(&1));
}

#[test]
fn relieved_workers_return_if_a_lost_zone_leaves_the_others_short_of_memory() {
    let mut rig = Rig::running_in_zones(12, 1, Some(3)).quiet();
    rig.held_bytes = 7000 << 20;
    for (worker, share) in [(1, 0.6), (2, 0.35), (4, 0.35), (5, 0.35)] {
        give(&mut rig, worker..worker + 1, share);
        assert_eq!(rig.run(5000), 1);
    }
    rig.frozen = [0, 3, 6, 9].map(Node::Worker).into();
    rig.run(3000);
    assert_eq!((rig.members(), rig.run(30_000)), (vec![1, 2, 4, 5, 7, 8, 10, 11], 0));
}

#[test]
fn a_worker_that_returned_for_its_memory_stays_while_the_first_loads_of_that_view_come_in() {
    let mut rig = Rig::running_on_machines(4, 1).quiet();
    for (worker, millis) in rig.workers.iter_mut().zip([1200, 1000, 1200, 1200]) {
        worker.load_delay = Duration::from_millis(millis);
    }
    give(&mut rig, 0..1, 0.35);
    assert_eq!(rig.run(5000), 1);
    rig.held_bytes = 3500 << 20;
    assert_eq!((rig.run(20_000), rig.members().len()), (1, 4));
}

#[test]
fn a_coordinator_that_cannot_hear_a_recovered_worker_does_not_relieve_it_again() {
    let mut rig = Rig::running_on_machines(4, 1).quiet();
    // It runs up its whole debt while the others have no room.
    rig.held_bytes = 3500 << 20;
    give(&mut rig, 0..1, 0.35);
    assert_eq!(rig.run(5000), 0);
    rig.held_bytes = 0;
    assert_eq!(rig.run(1000), 1);
    give(&mut rig, 0..1, 1.0);
    rig.separate(&[Node::Coordinator(1)], &[Node::Worker(0)]);
    assert_eq!((rig.run(20_000), rig.members().len()), (1, 4));
}

#[test]
fn milder_cases_return_before_severe_ones_leave_the_members_in_one_zone() {
    let mut rig = Rig::running_in_zones(6, 1, Some(3)).quiet();
    for (worker, share) in [(1, 0.6), (4, 0.6), (2, 0.35), (5, 0.35)] {
        give(&mut rig, worker..worker + 1, share);
        rig.run(20_000);
    }
    let members = rig.members();
    assert!(members.iter().any(|it| it % 3 == 1), "{members:?}");
    assert!(members.iter().all(|it| it % 3 != 2), "{members:?}");
    assert_eq!(rig.run(40_000), 0);
}

#[test]
fn a_relief_does_not_wait_for_a_newcomer_that_loads_slowly() {
    let mut rig = Rig::running_on_machines(6, 1).quiet();
    rig.workers.iter_mut().for_each(|worker| worker.keeps_standbys = true);
    rig.start(6);
    rig.workers[6].preloads = false;
    assert_eq!(rig.run(3000), 0);
    give(&mut rig, 0..1, 0.6);
    assert_eq!((rig.run(20_000), rig.members()), (1, Vec::from_iter(1..6)));
    rig.workers[6].preloads = true;
    assert_eq!((rig.run(5000), rig.members()), (1, Vec::from_iter(1..7)));
}
