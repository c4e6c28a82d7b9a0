//! Workers of two versions, side by side.

use epochwright_cluster::{Activity, Upgrade};

use crate::rig::Rig;

const REQUEST: Upgrade = Upgrade { from: 0, to: 1, workers: None, is_stopped: false };

/// Workers 0 and 1 are members, and `count` more run version 1.
fn with_new_workers(count: usize) -> Rig {
    let mut rig = Rig::running(2);
    rig.version = 1;
    (2..2 + count).for_each(|index| rig.start(index));
    rig
}

#[test]
fn workers_of_another_version_wait_until_it_is_requested_and_there_are_enough() {
    let mut rig = with_new_workers(1);
    assert_eq!(rig.run(10_000), 0);
    rig.upgrade = Some(REQUEST);
    assert_eq!(rig.run(10_000), 0);
    rig.start(3);
    assert_eq!((rig.run(3000), rig.members()), (1, vec![2, 3]));
}

#[test]
fn a_request_for_a_version_without_workers_does_not_hold_up_another() {
    let mut rig = with_new_workers(2);
    rig.rival_upgrade = Some(Upgrade { to: 2, ..REQUEST });
    assert_eq!(rig.run(1000), 0);
    rig.upgrade = Some(REQUEST);
    assert_eq!((rig.run(3000), rig.members()), (1, vec![2, 3]));
}

#[test]
fn a_request_for_a_version_without_workers_does_not_hold_up_a_stopped_cluster() {
    let mut rig = with_new_workers(2);
    (0..2).for_each(|index| rig.kill(index));
    rig.rival_upgrade = Some(Upgrade { to: 2, is_stopped: true, ..REQUEST });
    assert_eq!(rig.run(30_000), 0);
    rig.upgrade = Some(Upgrade { is_stopped: true, ..REQUEST });
    assert_eq!((rig.run(5000), rig.members()), (1, vec![2, 3]));
}

#[test]
fn of_two_requests_at_once_only_the_first_is_carried_out() {
    let mut rig = with_new_workers(2);
    rig.version = 2;
    (4..6).for_each(|index| rig.start(index));
    rig.run(10_000);
    rig.upgrade = Some(REQUEST);
    assert_eq!(rig.run(100), 0);
    rig.rival_upgrade = Some(Upgrade { to: 2, ..REQUEST });
    assert_eq!((rig.run(10_000), rig.members()), (1, vec![2, 3]));
}

#[test]
fn a_request_expires() {
    let mut rig = with_new_workers(0);
    rig.upgrade = Some(Upgrade { workers: Some(1), ..REQUEST });
    rig.run(1000);
    rig.upgrade = None;
    rig.run(2500);
    rig.start(2);
    assert_eq!(rig.run(10_000), 0);
}

#[test]
fn a_request_from_another_version_than_the_clusters_is_ignored() {
    let mut rig = with_new_workers(2);
    rig.upgrade = Some(Upgrade { from: 2, ..REQUEST });
    assert_eq!(rig.run(10_000), 0);
}

#[test]
fn waiting_workers_do_not_hinder_a_resize() {
    let mut rig = with_new_workers(1);
    rig.version = 0;
    rig.start(3);
    assert_eq!((rig.run(3000), rig.members()), (1, vec![0, 1, 3]));
}

#[test]
fn old_workers_never_take_the_cluster_back() {
    let mut rig = with_new_workers(2);
    rig.upgrade = Some(REQUEST);
    assert_eq!(rig.run(3000), 1);
    rig.version = 0;
    rig.start(0);
    rig.kill(2);
    assert_eq!((rig.run(20_000), rig.members()), (1, vec![3]));
    rig.kill(3);
    assert_eq!(rig.run(60_000), 0);
    rig.version = 1;
    rig.start(3);
    assert_eq!((rig.run(5000), rig.members()), (1, vec![3]));
}

#[test]
fn an_upgrade_waits_for_its_preload_however_long_that_takes() {
    let mut rig = with_new_workers(2);
    (rig.upgrade, rig.workers[3].preloads) = (Some(REQUEST), false);
    assert_eq!(rig.run(130_000), 0);
    rig.workers[3].preloads = true;
    assert_eq!(rig.run(1000), 1);
}

#[test]
fn a_failure_before_the_new_versions_first_cut_leads_back_to_the_old_placement() {
    for dead in [&[2][..], &[2, 3]] {
        let mut rig = with_new_workers(2);
        let before = rig.view().clone();
        (rig.upgrade, rig.workers[3].stuck) = (Some(REQUEST), Some(Activity::Replaying));
        while rig.run(100) == 0 {}
        rig.run(300);
        dead.iter().for_each(|index| rig.kill(*index));
        assert_eq!((rig.run(400), &rig.view().members), (1, &before.members));
        assert_eq!(rig.view().placement, before.placement);
    }
}

#[test]
fn a_stopped_cluster_starts_with_another_version_only_if_the_request_says_so() {
    let mut rig = with_new_workers(2);
    (0..2).for_each(|index| rig.kill(index));
    rig.upgrade = Some(REQUEST);
    assert_eq!(rig.run(30_000), 0);
    rig.upgrade = Some(Upgrade { is_stopped: true, ..REQUEST });
    assert_eq!((rig.run(5000), rig.members()), (1, vec![2, 3]));
}

#[test]
fn any_version_starts_a_stopped_cluster_of_an_earlier_release() {
    let mut rig = Rig::empty(2);
    rig.version = u64::MAX;
    (0..2).for_each(|index| rig.start(index));
    assert_eq!(rig.run(5000), 1);
    rig.version = 1;
    (2..4).for_each(|index| rig.start(index));
    assert_eq!(rig.run(10_000), 0);
    (0..2).for_each(|index| rig.kill(index));
    assert_eq!((rig.run(30_000), rig.members()), (1, vec![2, 3]));
}
