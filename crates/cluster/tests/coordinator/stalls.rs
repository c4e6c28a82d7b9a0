//! Whom a stall is blamed on. The simulator has the stalls that need real workers.

use epochwright_cluster::EngineState::{Blocked, Calling, Computing, Responsive};
use epochwright_cluster::{Activity, TUNING, Wait};

use crate::COORDINATORS;
use crate::rig::Node::{Log, Store, Worker};
use crate::rig::Rig;

#[test]
fn an_engine_that_has_stopped_is_evicted_and_one_that_computes_gets_longer() {
    for (state, millis) in [(Blocked, 6500), (Computing, 17_500)] {
        let mut rig = Rig::running(3);
        rig.workers[1].engine = state;
        assert_eq!((rig.run(millis), rig.run(2000), rig.members()), (0, 1, vec![0, 2]));
    }
}

/// Returns the milliseconds until the next view.
fn time_to_next_view(rig: &mut Rig) -> u64 {
    (1..400).find(|_| rig.run(100) > 0).map_or(u64::MAX, |rounds| rounds * 100)
}

#[test]
fn stalls_that_show_one_after_another_take_under_30_seconds_in_all() {
    for stalls in
        [vec![Blocked; 10], vec![Computing; 3], vec![Blocked, Computing, Blocked, Computing]]
    {
        let mut rig = Rig::running(12).quiet();
        let mut total = 0;
        for (worker, state) in stalls.iter().enumerate() {
            rig.workers[worker].engine = *state;
            total += time_to_next_view(&mut rig);
            rig.kill(worker);
        }
        assert!(total < 28_000, "{stalls:?} took {total} ms");
        assert_eq!(rig.members(), Vec::from_iter(stalls.len()..12));

        rig.run(1000);
        rig.workers[11].engine = Blocked;
        assert_eq!(rig.run(6500), 0, "after a cut, a stall gets its full time again");
    }
}

#[test]
fn a_worker_that_cannot_append_is_blamed_only_for_the_time_in_which_others_could() {
    let mut rig = Rig::running(3).quiet();
    (rig.workers[0].stuck, rig.workers[0].wait) = (Some(Activity::Running), Wait::Append(1));
    rig.is_log_read_only = true;
    rig.run(30_000);
    rig.is_log_read_only = false;
    assert_eq!(rig.run(3000), 0, "it had no time to append again");
    assert_eq!((rig.run(7000), rig.members()), (1, vec![1, 2]));
}

#[test]
fn a_slow_recovery_after_a_long_stall_evicts_nobody() {
    let mut rig = Rig::running(4).quiet();
    rig.workers[3].engine = Computing;
    assert!(time_to_next_view(&mut rig) > 17_000);
    rig.kill(3);
    // Each read takes 3 s, and the workers need two, three and four of them.
    for worker in &mut rig.workers {
        (worker.stuck, worker.wait) = (Some(Activity::Loading), Wait::Store);
    }
    for reads in 1..=4_usize {
        assert_eq!(rig.run(3000), 0, "in read {reads}");
        (0..3).for_each(|worker| rig.advance_recovery(worker));
        if let Some(worker) = reads.checked_sub(2) {
            rig.workers[worker].wait = Wait::Cluster;
        }
    }
}

#[test]
fn a_worker_that_returns_with_the_same_stall_goes_at_once() {
    let mut rig = Rig::running(3).quiet();
    for (healthy_for, expected) in
        [(0, 7000..9000), (0, 0..2500), (5000, 0..2500), (11_000, 7000..9000)]
    {
        rig.run(healthy_for);
        rig.workers[1].engine = Blocked;
        let pause = time_to_next_view(&mut rig);
        assert!(expected.contains(&pause), "{pause} ms, not {expected:?}");
        rig.workers[1].engine = Responsive;
        time_to_next_view(&mut rig);
        assert_eq!(rig.members(), [0, 1, 2]);
    }
}

#[test]
fn a_step_that_runs_functions_may_take_any_time() {
    let mut rig = Rig::running(3);
    for state in [Calling, Computing].repeat(5) {
        rig.workers[1].engine = state;
        assert_eq!(rig.run(15_000), 0);
    }
}

#[test]
fn a_computation_whose_recovery_advances_may_take_any_time() {
    let mut rig = Rig::running(3);
    rig.workers[1].engine = Computing;
    for _ in 0..5 {
        assert_eq!(rig.run(15_000), 0);
        rig.advance_recovery(1);
    }
}

#[test]
fn engines_that_are_about_equally_slow_all_stay() {
    for state in [Blocked, Computing] {
        let mut rig = Rig::running(3);
        rig.workers.iter_mut().for_each(|worker| worker.engine = state);
        assert_eq!(rig.run(60_000), 0);
        for worker in 0..3 {
            rig.workers[worker].engine = Responsive;
            assert_eq!(rig.run(2000), 0);
        }
    }
}

#[test]
fn other_failures_do_not_delay_evicting_a_member_that_no_coordinator_hears() {
    let mut rig = Rig::running(6);
    rig.separate(&[Worker(0), Worker(1)], &[COORDINATORS[0], COORDINATORS[1], Log]);
    for worker in 2..5 {
        rig.run(2000);
        rig.kill(worker);
    }
    rig.run(6000);
    assert_eq!(rig.members(), [5]);
}

#[test]
fn a_worker_that_may_have_the_only_copy_of_its_partitions_keeps_them_while_it_runs() {
    let mut rig = Rig::running(4);
    (rig.workers[0].misses_checkpoint, rig.workers[0].preloads) = (true, false);
    rig.separate(&[Store], &[Worker(1)]);
    rig.workers[2].leaving = true;
    assert_eq!(rig.run(130_000), 0);
    rig.kill(3);
    assert_eq!((rig.run(200), rig.members()), (1, vec![0, 1, 2]));
    rig.workers[0].misses_checkpoint = false;
    assert_eq!((rig.run(200), rig.members()), (1, vec![0, 2]));
}

/// From now on only this worker's part of the checkpoint is missing. All pass their tests.
pub(crate) fn hold_up_checkpoint(rig: &mut Rig, late: usize) {
    for (index, worker) in rig.workers.iter_mut().enumerate() {
        worker.has_saved = Some(index != late);
    }
}

/// Four workers, of which the last two have much the largest parts.
fn with_large_parts() -> Rig {
    let mut rig = Rig::running(4);
    for (worker, bytes) in rig.workers.iter_mut().zip([1000, 1000, 5_000_000, 5_000_000]) {
        worker.part_bytes = bytes;
    }
    rig
}

fn slow_down_store(rig: &mut Rig) {
    rig.workers.iter_mut().for_each(|worker| worker.fails_large_tests = true);
}

#[test]
fn a_store_that_is_slow_for_the_largest_part_does_not_evict_its_heirs_in_turn() {
    let mut rig = with_large_parts();
    hold_up_checkpoint(&mut rig, 3);
    assert_eq!((rig.run(16_000), rig.members()), (1, vec![0, 1, 2]));
    rig.kill(3);
    slow_down_store(&mut rig);
    for _ in 0..5 {
        hold_up_checkpoint(&mut rig, 2);
        assert_eq!(rig.run(40_000), 0);
        rig.workers[2].has_saved = Some(true);
        rig.run(200);
        rig.announce_checkpoint();
    }
    hold_up_checkpoint(&mut rig, 2);
    assert_eq!((rig.run(600_000), rig.members()), (0, vec![0, 1, 2]));
}

#[test]
fn a_store_that_is_slow_for_all_parts_does_not_evict_one_worker_after_another() {
    let mut rig = Rig::running(4);
    rig.workers.iter_mut().for_each(|worker| worker.part_bytes = 5_000_000);
    hold_up_checkpoint(&mut rig, 3);
    assert_eq!((rig.run(16_000), rig.members()), (1, vec![0, 1, 2]));
    rig.kill(3);
    slow_down_store(&mut rig);
    // It takes the parts one at a time.
    rig.workers.iter_mut().for_each(|worker| worker.has_saved = Some(false));
    for worker in 0..3 {
        assert_eq!(rig.run(25_000), 0);
        rig.workers[worker].has_saved = Some(true);
    }
}

/// Six workers, of which the last has much the largest part, and has not saved it.
fn with_one_large_part() -> Rig {
    let mut rig = Rig::running(6);
    for (worker, bytes) in rig.workers.iter_mut().zip([0, 0, 0, 1000, 2000, 5_000_000]) {
        worker.part_bytes = bytes;
    }
    hold_up_checkpoint(&mut rig, 5);
    rig
}

#[test]
fn a_slow_store_evicts_nobody_and_gets_only_one_large_test_from_each_other_member() {
    let mut rig = with_one_large_part();
    slow_down_store(&mut rig);
    let tests =
        |rig: &Rig| Vec::from_iter(rig.workers.iter().flat_map(|it| it.large_tests.clone()));
    for (millis, count) in [(7000, 0), (5000, 1), (100_000, 5)] {
        assert_eq!((rig.run(millis), tests(&rig)), (0, vec![5_000_000; count]));
    }
}

#[test]
fn the_test_for_a_huge_part_takes_little_memory_and_needs_the_same_rate() {
    let (bytes, timeout) = TUNING.detection.large_test(1000 << 20);
    assert_eq!((bytes >> 20, timeout.as_millis()), (32, 106_000 * 32 / 1000));
}

#[test]
fn a_large_test_counts_only_for_its_own_checkpoint() {
    let mut rig = with_one_large_part();
    assert_eq!((rig.run(10_000), rig.workers[4].large_tests.len()), (0, 1));
    rig.workers[5].has_saved = Some(true);
    rig.run(200);
    rig.announce_checkpoint();
    slow_down_store(&mut rig);
    hold_up_checkpoint(&mut rig, 5);
    assert_eq!(rig.run(100_000), 0);
}

#[test]
fn a_worker_whose_large_writes_hang_goes_although_those_of_the_first_tester_hang_too() {
    let mut rig = with_one_large_part();
    rig.workers[4].fails_large_tests = true;
    assert_eq!((rig.run(23_000), rig.members()), (1, vec![0, 1, 2, 3, 4]));
}

#[test]
fn a_worker_whose_large_writes_hang_goes_if_those_of_any_other_member_work() {
    for healthy in 0..5 {
        let mut rig = with_one_large_part();
        slow_down_store(&mut rig);
        rig.workers[healthy].fails_large_tests = false;
        assert!(time_to_next_view(&mut rig) <= 23_000, "it stays, although {healthy} can write");
        assert_eq!(rig.members(), [0, 1, 2, 3, 4]);
    }
}

#[test]
fn workers_whose_large_writes_hang_are_all_gone_in_time_although_each_inherits_the_large_part() {
    let mut rig = Rig::running(6);
    rig.workers[3..].iter_mut().for_each(|worker| worker.fails_large_tests = true);
    let mut total = 0;
    for heir in [5, 4, 3] {
        rig.workers[heir].part_bytes = 5_000_000;
        hold_up_checkpoint(&mut rig, heir);
        total += time_to_next_view(&mut rig);
        assert_eq!(rig.members(), Vec::from_iter(0..heir));
        rig.kill(heir);
    }
    assert!(total < 30_000, "they go one at a time");
}

#[test]
fn nobody_goes_if_the_large_writes_of_all_workers_hang() {
    let mut rig = with_one_large_part();
    rig.workers.iter_mut().for_each(|worker| worker.fails_large_tests = true);
    assert_eq!(rig.run(600_000), 0);
}

#[test]
fn a_second_worker_whose_large_writes_hang_goes_although_it_has_much_the_largest_part() {
    let mut rig = with_large_parts();
    hold_up_checkpoint(&mut rig, 3);
    assert_eq!((rig.run(16_000), rig.members()), (1, vec![0, 1, 2]));
    rig.kill(3);
    hold_up_checkpoint(&mut rig, 2);
    assert!(time_to_next_view(&mut rig) < 20_000, "the second worker stays");
    assert_eq!(rig.members(), [0, 1]);
}

#[test]
fn a_second_worker_whose_large_writes_hang_goes_within_30_seconds() {
    let mut rig = Rig::running(4);
    for (worker, bytes) in rig.workers.iter_mut().zip([1_000_000, 2_000_000, 5_000_000, 0]) {
        worker.part_bytes = bytes;
    }
    hold_up_checkpoint(&mut rig, 3);
    assert_eq!((rig.run(16_000), rig.members()), (1, vec![0, 1, 2]));
    rig.kill(3);
    hold_up_checkpoint(&mut rig, 2);
    assert!(time_to_next_view(&mut rig) < 20_000, "the second worker stays");
    assert_eq!(rig.members(), [0, 1]);
}

#[test]
fn once_checkpoints_are_prompt_the_next_worker_that_cannot_save_goes_as_soon() {
    let mut rig = Rig::running(4);
    for late in [3, 2] {
        hold_up_checkpoint(&mut rig, late);
        assert_eq!((rig.run(16_000), rig.members()), (1, Vec::from_iter(0..late)));
        rig.kill(late);
        for _ in 0..2 {
            rig.run(1000);
            rig.announce_checkpoint();
        }
    }
}

#[test]
fn a_worker_whose_large_writes_hang_goes_once_those_of_the_others_work_again() {
    let mut rig = with_one_large_part();
    slow_down_store(&mut rig);
    assert_eq!(rig.run(30_000), 0);
    rig.workers[..5].iter_mut().for_each(|worker| worker.fails_large_tests = false);
    assert!((30..129).any(|_| rig.run(1000) > 0), "it stays");
    assert_eq!(rig.members(), [0, 1, 2, 3, 4]);
}

#[test]
fn a_worker_whose_load_hangs_goes_although_another_loses_the_store_now_and_then() {
    for (workers, seconds) in [(12, 22), (3, 70)] {
        let mut rig = Rig::running(workers).quiet();
        (rig.workers[0].stuck, rig.workers[0].wait) = (Some(Activity::Loading), Wait::Store);
        let is_evicted = (0..seconds).any(|second| {
            rig.cuts = Vec::from_iter((second % 20 < 2).then_some([Store, Worker(1)]));
            rig.run(1000) > 0
        });
        assert!(is_evicted, "it stays among {workers}");
        assert_eq!(rig.members(), Vec::from_iter(1..workers));
    }
}

#[test]
fn a_worker_that_cannot_write_goes_although_new_views_keep_coming() {
    let mut rig = Rig::running(4);
    (rig.workers[3].small_tests_hang, rig.workers[3].fails_large_tests) = (true, true);
    for newcomer in 4..7 {
        hold_up_checkpoint(&mut rig, 3);
        rig.run(7000);
        rig.start(newcomer);
        assert!((0..50).any(|_| rig.run(100) > 0));
        rig.workers.iter_mut().for_each(|worker| worker.has_saved = None);
        rig.run(500);
    }
    assert!(!rig.members().contains(&3));
}
