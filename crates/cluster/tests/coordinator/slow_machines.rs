//! In a cluster without teams, a slow machine hands its partitions to their standbys, and gets them back.

use std::ops::Range;
use std::time::Duration;

use crate::rig::{Node, Rig};

pub(crate) fn rig(workers: usize, workers_a_machine: usize) -> Rig {
    let mut rig = Rig::running_on_machines(workers, workers_a_machine);
    rig.workers.iter_mut().for_each(|worker| worker.keeps_standbys = true);
    rig.announce_checkpoint();
    rig.quiet()
}

/// These workers run for only this share of the time.
fn give(rig: &mut Rig, workers: Range<usize>, share: f64) {
    rig.workers[workers]
        .iter_mut()
        .for_each(|it| (it.engine_share, it.cpu_probe_share) = (share, share));
}

#[test]
fn a_slow_machine_is_left_out_within_three_seconds_and_returns_once_it_has_recovered() {
    let mut rig = rig(16, 4);
    give(&mut rig, 0..4, 0.6);
    assert_eq!((rig.run(3000), rig.run(60_000), rig.members()), (1, 0, Vec::from_iter(4..16)));
    assert!((4..16).all(|it| (84..=87).contains(&rig.owned(rig.view(), it))));
    give(&mut rig, 0..4, 1.0);
    assert_eq!((rig.run(7000), rig.home().number), (1, 1));
    assert!((0..16).all(|it| rig.owned(rig.view(), it) == 64));
}

#[test]
fn however_slow_a_worker_is_it_is_not_evicted_while_others_have_its_partitions() {
    let faults: [fn(&mut Rig); _] = [
        |rig| give(rig, 0..1, 0.33),
        |rig| give(rig, 0..1, 0.1),
        |rig| rig.workers[0].delay = Duration::from_millis(4),
        |rig| rig.workers[0].delay = Duration::from_millis(100),
    ];
    // The machine is quiet or crowded, and the owners idle or far too busy for more.
    for (others, busy_workers) in [(1.0, 0.0), (0.8, 5.0)] {
        for (case, fault) in faults.iter().enumerate() {
            let mut rig = rig(6, 1);
            rig.workers.iter_mut().for_each(|it| it.engine_share = others);
            rig.busy_workers = busy_workers;
            fault(&mut rig);
            assert_eq!((rig.run(3000), rig.run(15_000)), (1, 0), "{case} beside {others}");
            assert_eq!((rig.members(), rig.home().number), (Vec::from_iter(1..6), 1));
        }
    }
}

#[test]
fn it_waits_out_what_forbids_handovers_but_not_for_ever() {
    for (millis, home) in [(15_000, 1), (35_000, 2)] {
        let mut rig = rig(6, 1);
        rig.workers[3].needs_its_share = true;
        give(&mut rig, 0..1, 0.1);
        rig.run(millis);
        rig.workers[3].needs_its_share = false;
        rig.run(1000);
        assert_eq!((rig.members(), rig.home().number), (Vec::from_iter(1..6), home));
    }
}

#[test]
fn of_two_very_slow_workers_that_share_partitions_one_is_evicted() {
    let mut rig = rig(6, 1);
    give(&mut rig, 0..1, 0.1);
    assert_eq!(rig.run(3000), 1);
    give(&mut rig, 1..2, 0.1);
    rig.run(10_000);
    assert_eq!((rig.members(), rig.home().members.len()), (Vec::from_iter(2..6), 5));
}

#[test]
fn a_very_slow_worker_takes_a_milder_ones_place() {
    let mut rig = rig(6, 1);
    give(&mut rig, 0..1, 0.6);
    assert_eq!(rig.run(3000), 1);
    give(&mut rig, 1..2, 0.1);
    assert_eq!((rig.run(3000), rig.run(20_000), rig.members()), (1, 0, vec![0, 2, 3, 4, 5]));
}

#[test]
fn a_slow_machine_goes_whole_although_only_its_hub_loses_much_time() {
    let mut rig = rig(16, 4);
    rig.workers[4..8].iter_mut().for_each(|it| it.cpu_probe_share = 0.6);
    rig.workers[4].engine_share = 0.6;
    assert_eq!((rig.run(3000), rig.members()), (1, Vec::from_iter((0..4).chain(8..16))));
}

#[test]
fn one_slow_process_does_not_take_its_machine_with_it() {
    for workers_a_machine in [4, 16] {
        let mut rig = rig(16, workers_a_machine);
        give(&mut rig, 0..1, 0.6);
        assert_eq!((rig.run(20_000), rig.members()), (1, Vec::from_iter(1..16)));
    }
}

#[test]
fn a_worker_that_stays_slow_does_not_keep_its_machine_out() {
    let mut rig = rig(16, 4);
    give(&mut rig, 0..4, 0.6);
    assert_eq!(rig.run(5000), 1);
    give(&mut rig, 1..4, 1.0);
    assert_eq!((rig.run(40_000), rig.members()), (1, Vec::from_iter(1..16)));
}

#[test]
fn a_worker_near_either_threshold_does_not_come_and_go() {
    for shares in [[0.6, 0.7], [0.3, 0.35]] {
        let mut rig = rig(6, 6);
        let phase = |share| {
            give(&mut rig, 0..1, share);
            rig.run(8000)
        };
        assert_eq!(shares.repeat(6).into_iter().map(phase).sum::<u64>(), 1);
    }
}

#[test]
fn a_worker_that_is_slow_only_under_load_returns_ever_more_rarely() {
    let mut rig = rig(4, 4);
    let second = |_| {
        let share = if rig.members().contains(&0) { 0.5 } else { 1.0 };
        give(&mut rig, 0..1, share);
        rig.run(1000)
    };
    let views = Vec::from_iter((0..600).map(second));
    assert_eq!([&views[..38], &views[300..]].map(|it| it.iter().sum::<u64>()), [3, 2]);
}

#[test]
fn nobody_is_left_out_if_many_are_slow_or_one_is_only_busy() {
    for slow in 3..=6 {
        let mut rig = rig(6, 6);
        give(&mut rig, 0..slow, 0.5);
        assert_eq!(rig.run(20_000), 0);
    }
    let mut rig = rig(6, 1);
    rig.workers[0].engine_share = 0.5;
    assert_eq!(rig.run(20_000), 0);
}

#[test]
fn nor_for_pings_that_are_late_for_a_moment_or_within_one_machine() {
    for (workers_a_machine, millis) in [(1, 1200), (6, 10_000)] {
        let mut rig = rig(6, workers_a_machine);
        for worker in 0..6 {
            rig.workers[worker].delay = Duration::from_millis(10);
            assert_eq!(rig.run(millis), 0);
            rig.workers[worker].delay = Duration::ZERO;
        }
    }
}

#[test]
fn a_coordinator_that_has_not_seen_the_evidence_does_not_undo_a_handover() {
    let mut rig = rig(6, 1);
    give(&mut rig, 0..1, 0.6);
    assert_eq!(rig.run(3000), 1);
    rig.restart_coordinator(1);
    assert_eq!((rig.run(20_000), rig.members()), (0, Vec::from_iter(1..6)));
}

#[test]
fn a_handover_needs_the_standbys_but_not_the_store() {
    let mut rig = rig(4, 1);
    (rig.workers[1].is_loading_standbys, rig.frozen) = (true, vec![Node::Store]);
    give(&mut rig, 0..1, 0.5);
    assert_eq!(rig.run(20_000), 0);
    rig.workers[1].is_loading_standbys = false;
    assert_eq!((rig.run(1000), rig.members()), (1, vec![1, 2, 3]));
}

#[test]
fn a_handover_does_not_wait_for_a_newcomer_that_loads_slowly() {
    let mut rig = rig(6, 1);
    rig.start(6);
    (rig.workers[6].preloads, rig.workers[6].keeps_standbys) = (false, true);
    assert_eq!(rig.run(3000), 0);
    give(&mut rig, 0..1, 0.6);
    assert_eq!((rig.run(3000), rig.members()), (1, Vec::from_iter(1..6)));
    rig.workers[6].preloads = true;
    rig.run(5000);
    assert_eq!((rig.members(), rig.home().members.len()), (Vec::from_iter(1..7), 7));
}
