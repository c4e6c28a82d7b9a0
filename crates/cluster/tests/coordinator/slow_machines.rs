//! In a cluster without teams, a machine that keeps its engines waiting hands their partitions to the standbys.

use std::ops::Range;

use crate::rig::Rig;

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
    assert_eq!((rig.run(3000), rig.members()), (1, Vec::from_iter(4..16)));
    assert!((4..16).all(|it| (84..=87).contains(&rig.owned(rig.view(), it))));
    give(&mut rig, 0..4, 1.0);
    assert_eq!((rig.run(13_000), rig.home().number), (1, 1));
    assert!((0..16).all(|it| rig.owned(rig.view(), it) == 64));
}

#[test]
fn one_slow_process_does_not_take_its_machine_with_it() {
    for workers_a_machine in [4, 16] {
        let mut rig = rig(16, workers_a_machine);
        give(&mut rig, 0..1, 0.6);
        assert_eq!((rig.run(10_000), rig.members()), (1, Vec::from_iter(1..16)));
    }
}

#[test]
fn a_machine_that_stays_slow_is_tried_ever_more_rarely() {
    let mut rig = rig(16, 4);
    give(&mut rig, 0..4, 0.5);
    let views = [40_000, 260_000, 300_000].map(|millis| rig.run(millis));
    assert!(views[0] <= 5 && views[2] <= 4, "{views:?}");
    assert_eq!((rig.home().number, rig.members()), (1, Vec::from_iter(4..16)));
}

#[test]
fn a_hot_key_that_slows_its_owner_does_not_go_to_and_fro() {
    let mut rig = rig(6, 1);
    let tenth = |_| {
        let owner: usize = rig.view().owner_of(0).unwrap().name.parse().unwrap();
        give(&mut rig, 0..6, 1.0);
        rig.workers[owner].engine_share = 0.5;
        rig.run(100)
    };
    let views = Vec::from_iter((0..1200).map(tenth));
    assert!(views.iter().sum::<u64>() <= 12, "{}", views.iter().sum::<u64>());
}

#[test]
fn nobody_is_left_out_if_most_are_slow_or_for_less_than_a_second() {
    for slow in 4..=6 {
        let mut rig = rig(6, 1);
        give(&mut rig, 0..slow, 0.5);
        assert_eq!(rig.run(20_000), 0);
    }
    let mut rig = rig(6, 1);
    for worker in [0, 1, 2].repeat(5) {
        give(&mut rig, worker..worker + 1, 0.5);
        assert_eq!(rig.run(700), 0);
        give(&mut rig, 0..6, 1.0);
    }
}

#[test]
fn nobody_is_left_out_unless_the_others_hold_its_partitions_and_can_carry_the_load() {
    let shortages: [fn(&mut Rig, bool); _] = [
        |rig, is_short| rig.workers[1].keeps_standbys = !is_short,
        |rig, is_short| rig.busy_workers = if is_short { 3.0 } else { 0.0 },
    ];
    for shortage in shortages {
        let mut rig = rig(4, 1);
        shortage(&mut rig, true);
        give(&mut rig, 0..1, 0.5);
        assert_eq!(rig.run(20_000), 0);
        shortage(&mut rig, false);
        assert_eq!((rig.run(10_000), rig.members()), (1, vec![1, 2, 3]));
    }
}
