//! On a machine that is short of CPU, every worker fails checks in turn, and no eviction helps.

use std::time::Duration;

use epochwright_cluster::Activity;

use crate::rig::Node::{Log, Store, Worker};
use crate::rig::Rig;

/// Makes each of `workers` in turn fail one of three checks. Returns the number of new views.
fn fail_checks_in_turn(rig: &mut Rig, workers: impl Iterator<Item = usize>, millis: u64) -> u64 {
    let afflict = |(next_step, worker): (usize, usize)| {
        match next_step % 3 {
            0 => rig.separate(&[Log], &[Worker(worker)]),
            1 => rig.separate(&[Store], &[Worker(worker)]),
            _ => rig.workers[worker].delay = Duration::from_millis(100),
        }
        let views = rig.run(millis);
        rig.cuts.clear();
        rig.workers[worker].delay = Duration::ZERO;
        views
    };
    workers.enumerate().map(afflict).sum()
}

#[test]
fn evictions_that_do_not_end_a_recovery_back_off() {
    let mut rig = Rig::running(8);
    rig.workers[0].stuck = Some(Activity::Replaying);
    rig.kill(7);
    assert_eq!(rig.run(200), 1);
    let evictions = fail_checks_in_turn(&mut rig, (1..7).cycle().take(18), 5000);
    assert!(evictions <= 2, "{evictions} evictions leave {:?}", rig.members());
}

#[test]
fn failed_checks_that_pass_by_themselves_lengthen_later_timeouts() {
    let mut rig = Rig::running(8);
    for worker in 0..3 {
        rig.separate(&[Log], &[Worker(worker)]);
        assert_eq!(rig.run(2000), 0);
        rig.cuts.clear();
    }
    assert_eq!(fail_checks_in_turn(&mut rig, (0..8).cycle().take(24), 6000), 0);
}

#[test]
fn a_fault_that_lasts_is_still_found_in_time_and_a_calm_period_restores_the_timeouts() {
    let mut rig = Rig::running(8);
    fail_checks_in_turn(&mut rig, 0..8, 4000);
    rig.separate(&[Log], &[Worker(5)]);
    rig.run(13_000);
    assert!(!rig.members().contains(&5));

    rig.run(12_000);
    rig.separate(&[Log], &[Worker(6)]);
    assert_eq!(rig.run(2500), 1);
}

#[test]
fn a_worker_gains_no_time_by_its_own_false_alarms_or_by_failing_with_others() {
    let mut rig = Rig::running(8);
    for _ in 0..5 {
        rig.separate(&[Log], &[Worker(0)]);
        assert_eq!(rig.run(2000), 0);
        rig.cuts.clear();
        rig.run(500);
    }
    rig.separate(&[Log], &[Worker(0)]);
    assert_eq!(rig.run(2500), 1);

    let mut rig = Rig::running(8);
    rig.separate(&[Log], &[Worker(0), Worker(1), Worker(2)]);
    assert_eq!((rig.run(2500), rig.members().len()), (1, 5));
}

#[test]
fn real_faults_of_other_workers_do_not_delay_finding_a_worker_without_the_log() {
    let faults: [fn(&mut Rig); _] = [
        |rig| rig.frozen.push(Worker(0)),
        |rig| rig.separate(&[Worker(1)], &[Worker(2)]),
        |rig| rig.workers[3].delay = Duration::from_millis(100),
        |rig| rig.separate(&[Store], &[Worker(4)]),
    ];
    let mut rig = Rig::running(10).quiet();
    for fault in faults {
        fault(&mut rig);
        assert_eq!(rig.run(7000), 1);
    }
    for worker in 5..8 {
        rig.separate(&[Log], &[Worker(worker)]);
        assert_eq!((rig.run(2500), rig.run(500)), (1, 0));
    }
}

#[test]
fn one_failover_of_the_log_does_not_delay_finding_a_worker_without_it() {
    let mut rig = Rig::running(8);
    rig.separate(&[Log], &[Worker(0), Worker(1), Worker(2)]);
    assert_eq!(rig.run(1600), 0);
    while rig.cuts.pop().is_some() {
        assert_eq!(rig.run(200), 0);
    }
    rig.separate(&[Log], &[Worker(3)]);
    assert_eq!(rig.run(2500), 1);
}

#[test]
fn false_alarms_delay_finding_a_worker_without_the_log_by_seconds_at_most() {
    let mut rig = Rig::running(8);
    fail_checks_in_turn(&mut rig, (0..7).cycle().take(21), 2000);
    rig.separate(&[Log], &[Worker(7)]);
    rig.run(7000);
    assert!(!rig.members().contains(&7));
}

fn starve(rig: &mut Rig, workers: std::ops::Range<usize>) {
    rig.workers[workers]
        .iter_mut()
        .for_each(|it| (it.engine_share, it.cpu_probe_share) = (0.1, 0.1));
}

#[test]
fn a_starved_machine_is_evicted_in_one_view_within_one_and_a_half_seconds() {
    let mut rig = Rig::running_on_machines(32, 8).quiet();
    starve(&mut rig, 8..16);
    assert_eq!((rig.run(1500), rig.run(20_000), rig.members().len()), (1, 0, 24));
}

#[test]
fn starving_most_of_the_workers_evicts_none() {
    for starved in 5..=8 {
        let mut rig = Rig::running(8).quiet();
        starve(&mut rig, 0..starved);
        assert_eq!(rig.run(20_000), 0);
    }
}

#[test]
fn the_owner_of_a_hot_key_stays_when_its_machine_becomes_crowded() {
    let mut rig = Rig::running(4).quiet();
    rig.workers.iter_mut().for_each(|worker| worker.cpu_probe_share = 0.1);
    starve(&mut rig, 0..1);
    assert_eq!(rig.run(20_000), 0);
}

#[test]
fn a_throttled_worker_that_was_found_only_by_its_lag_stays_evicted() {
    let mut rig = Rig::running(4).quiet();
    (rig.workers[0].delay, rig.workers[0].cpu_probe_share) = (Duration::from_millis(50), 0.1);
    assert_eq!(rig.run(1500), 1);
    rig.workers[0].delay = Duration::ZERO;
    assert_eq!(rig.run(20_000), 0);
}
