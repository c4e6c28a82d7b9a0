//! What the tests of a large cluster cost a store that is already too busy.

use crate::rig::Rig;

const WORKERS: usize = 32;

/// Four workers on each machine have parts of 70 MB, and the first `late` have not saved theirs.
fn saving(late: usize, can_write: impl Fn(usize) -> bool) -> Rig {
    let mut rig = Rig::running_on_machines(WORKERS, 4);
    for (index, worker) in rig.workers.iter_mut().enumerate() {
        (worker.part_bytes, worker.has_saved) = (70_000_000, Some(index >= late));
        worker.fails_large_tests = !can_write(index);
    }
    rig
}

fn tested_mib(rig: &Rig) -> u64 {
    rig.workers.iter().flat_map(|it| &it.large_tests).sum::<u64>() >> 20
}

fn evicts_within(rig: &mut Rig, seconds: u64) -> bool {
    (0..seconds).any(|_| rig.run(1000) > 0)
}

#[test]
fn a_store_that_is_too_busy_for_any_test_gets_only_eight() {
    for late in [1, 6] {
        let mut rig = saving(late, |_| false);
        assert_eq!((rig.run(55_000), tested_mib(&rig)), (0, 8 * 32));
    }
}

#[test]
fn a_worker_whose_uploads_hang_goes_if_one_machine_can_write() {
    let mut rig = saving(1, |index| index / 4 == 1);
    assert!(evicts_within(&mut rig, 30));
    assert_eq!(rig.members(), Vec::from_iter(1..WORKERS));
}

#[test]
fn members_take_turns_until_the_only_one_that_can_write_is_found() {
    let mut rig = saving(1, |index| index == 10);
    assert!(evicts_within(&mut rig, 140));
    assert_eq!(rig.members(), Vec::from_iter(1..WORKERS));
}

#[test]
fn many_workers_whose_uploads_hang_share_the_budget_and_go_together() {
    let mut rig = saving(16, |index| index >= 16);
    assert!(evicts_within(&mut rig, 30));
    assert_eq!((rig.members(), tested_mib(&rig)), (Vec::from_iter(16..WORKERS), 2 * 32));
}

/// A third of 48 workers are late, so each one's share of a test is 2 MiB.
fn with_a_late_zone(max_upload: impl Fn(usize) -> u64) -> Rig {
    let mut rig = Rig::running_in_zones(48, 4, Some(3));
    for (index, worker) in rig.workers.iter_mut().enumerate() {
        let is_late = index / 4 % 3 == 0;
        (worker.part_bytes, worker.has_saved) = (70_000_000, Some(!is_late));
        if is_late {
            worker.max_upload = max_upload(index);
        }
    }
    rig
}

#[test]
fn a_zone_in_which_only_large_uploads_hang_goes_after_one_full_test_on_each_machine() {
    let mut rig = with_a_late_zone(|_| 8 << 20);
    assert!(evicts_within(&mut rig, 45));
    assert_eq!(rig.members(), Vec::from_iter((0..48).filter(|it| it / 4 % 3 > 0)));
    assert_eq!(tested_mib(&rig), (2 + 2 * 4) * 32);
}

#[test]
fn one_full_test_that_passes_clears_the_zone_although_most_of_its_small_ones_failed() {
    let mut rig = with_a_late_zone(|index| if index == 0 { u64::MAX } else { 0 });
    assert_eq!((rig.run(60_000), tested_mib(&rig)), (0, 3 * 32));
}

#[test]
fn a_store_that_becomes_busy_after_one_member_has_passed_evicts_nobody() {
    let mut rig = with_a_late_zone(|_| 8 << 20);
    assert!((0..30).any(|_| rig.run(1000) == 0 && tested_mib(&rig) > 32));
    rig.workers.iter_mut().for_each(|it| it.max_upload = 8 << 20);
    assert_eq!(rig.run(60_000), 0);
}
