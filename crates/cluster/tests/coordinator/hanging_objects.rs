//! A store in which a fixed share of the objects' names hang, for whoever asks.

use epochwright_cluster::{Activity, Wait};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::rig::{Node, Rig};
use crate::stalls::hold_up_checkpoint;

const WORKERS: usize = 24;

#[derive(Clone, Copy, Debug)]
struct Store {
    percent: u64,
    seed: u64,
}

impl Store {
    fn hangs(self, name: &str) -> bool {
        xxh3_64_with_seed(name.as_bytes(), self.seed) % 100 < self.percent
    }

    /// Runs for two minutes, in which `hold_up` says what waits in each view. Returns the number of evictions.
    fn run(self, hold_up: impl Fn(&mut Rig, usize)) -> usize {
        let mut rig = Rig::running_on_machines(WORKERS, 4);
        rig.has_slow_names = (0..256).any(|name| self.hangs(&format!("write-test-{name}")));
        for (index, worker) in rig.workers.iter_mut().enumerate() {
            worker.small_tests_hang = self.hangs(&format!("write-test-{index}"));
            worker.fails_large_tests = self.hangs("write-test");
        }
        let evicted = (0..240).map(|_| {
            for worker in &mut rig.workers {
                (worker.has_saved, worker.stuck, worker.wait) = (None, None, Wait::default());
            }
            rig.members().into_iter().for_each(|member| hold_up(&mut rig, member));
            let before = rig.members().len();
            rig.run(500);
            before.saturating_sub(rig.members().len())
        });
        evicted.sum()
    }
}

fn stores() -> impl Iterator<Item = Store> {
    [(5, 1), (10, 2), (30, 3), (60, 4)].into_iter().map(|(percent, seed)| Store { percent, seed })
}

#[test]
fn objects_that_hang_in_a_checkpoint_evict_nobody() {
    let evicted = stores().map(|store| {
        store.run(|rig, member| {
            let view = rig.view().number;
            let hangs = (0..3).any(|object| store.hangs(&format!("{view}/{member}/{object}")));
            rig.workers[member].has_saved = Some(!hangs);
        })
    });
    assert_eq!(Vec::from_iter(evicted), [0; 4]);
}

#[test]
fn a_single_slow_part_evicts_nobody() {
    for small_tests_hang in [false, true] {
        let mut rig = Rig::running(6);
        hold_up_checkpoint(&mut rig, 5);
        rig.workers[5].has_slow_part = true;
        rig.workers[5].small_tests_hang = small_tests_hang;
        assert_eq!(rig.run(120_000), 0);
    }
}

#[test]
fn a_few_failed_probes_do_not_convict_a_worker_whose_part_is_slow() {
    let mut rig = Rig::running(6);
    hold_up_checkpoint(&mut rig, 5);
    rig.workers[5].has_slow_part = true;
    assert_eq!(rig.run(70_000), 0);
    rig.separate(&[Node::Worker(5)], &[Node::Store]);
    assert_eq!(rig.run(2000), 0);
    rig.cuts.clear();
    assert_eq!(rig.run(20_000), 0);
    rig.separate(&[Node::Worker(5)], &[Node::Store]);
    assert_eq!((rig.run(28_000), rig.members()), (1, vec![0, 1, 2, 3, 4]));
}

#[test]
fn a_slow_name_does_not_excuse_a_worker_whose_large_writes_hang() {
    let mut rig = Rig::running(6);
    hold_up_checkpoint(&mut rig, 5);
    (rig.workers[5].has_slow_part, rig.workers[5].fails_large_tests) = (true, true);
    assert_eq!((rig.run(16_000), rig.members()), (1, vec![0, 1, 2, 3, 4]));
}

#[test]
fn a_single_slow_part_gets_a_new_name_once_calls_wait_for_it() {
    let mut rig = Rig::running(6);
    hold_up_checkpoint(&mut rig, 5);
    rig.workers[5].has_slow_part = true;
    assert_eq!(rig.run(60_000), 0);
    rig.workers.iter_mut().for_each(|worker| worker.is_input_stopped = true);
    assert_eq!(rig.run(500), 1);
}

#[test]
fn two_workers_whose_parts_hang_for_good_go_although_they_pass_every_test() {
    for (has_slow_names, seconds) in [(false, 26), (true, 160)] {
        let mut rig = Rig::running_on_machines(6, 2);
        rig.has_slow_names = has_slow_names;
        hold_up_checkpoint(&mut rig, 5);
        rig.workers[0].has_saved = Some(false);
        assert!((0..seconds).any(|_| rig.run(1000) > 0));
        assert_eq!(rig.members(), [1, 2, 3, 4]);
    }
}

#[test]
fn two_workers_whose_loads_hang_for_good_go_although_they_pass_every_test() {
    let mut rig = Rig::running_on_machines(6, 2);
    for index in [0, 5] {
        let worker = &mut rig.workers[index];
        (worker.stuck, worker.wait) = (Some(Activity::Loading), Wait::Store);
    }
    assert!((0..26).any(|_| rig.run(1000) > 0));
    assert_eq!(rig.members(), [1, 2, 3, 4]);
}

#[test]
fn objects_that_hang_in_a_recovery_cost_at_most_one_guess() {
    let evicted = stores().map(|store| {
        store.run(|rig, member| {
            let view = rig.view();
            let me = view.members.iter().position(|it| it.name == member.to_string()).unwrap();
            let mut segments = view.placement.owned_by(me as u16).filter(|id| id % 16 == 0);
            let hangs = segments.any(|id| store.hangs(&format!("segment-{id}")));
            drop(segments);
            if hangs {
                let worker = &mut rig.workers[member];
                (worker.stuck, worker.wait) = (Some(Activity::Loading), Wait::Store);
            }
        })
    });
    // In the second store, only one worker needs an object that hangs.
    assert_eq!(Vec::from_iter(evicted), [0, 1, 0, 0]);
}

#[test]
fn an_eviction_that_did_not_help_is_not_repeated_before_a_checkpoint() {
    let mut rig = Rig::running(6);
    hold_up_checkpoint(&mut rig, 5);
    assert_eq!((rig.run(16_000), rig.members()), (1, vec![0, 1, 2, 3, 4]));
    hold_up_checkpoint(&mut rig, 4);
    for _ in 0..260 {
        rig.run(1000);
        assert!(rig.members().contains(&4));
    }
    rig.announce_checkpoint();
    assert!((0..16).any(|_| rig.run(1000) > 0 && !rig.members().contains(&4)));
}

#[test]
fn the_heirs_of_an_object_that_hangs_are_not_evicted_in_turn() {
    let evicted = Store { percent: 0, seed: 0 }.run(|rig, member| {
        if rig.view().owner_of(0).unwrap().name == member.to_string() {
            let worker = &mut rig.workers[member];
            (worker.stuck, worker.wait) = (Some(Activity::Loading), Wait::Store);
        }
    });
    assert_eq!(evicted, 1);
}

#[test]
fn workers_of_several_machines_go_together_if_they_fail_at_the_object_that_others_write() {
    for (is_loading, small_tests_hang) in [(false, false), (false, true), (true, true)] {
        let mut rig = Rig::running_on_machines(6, 2);
        for (index, worker) in rig.workers.iter_mut().enumerate() {
            worker.has_saved = (!is_loading).then_some(index < 3);
        }
        for worker in &mut rig.workers[3..] {
            (worker.fails_large_tests, worker.small_tests_hang) = (true, small_tests_hang);
            if is_loading {
                (worker.stuck, worker.wait) = (Some(Activity::Loading), Wait::Store);
            }
        }
        assert_eq!((rig.run(16_000), rig.members()), (1, vec![0, 1, 2]));
    }
}

/// One worker has been evicted on a guess, and no checkpoint has followed.
fn after_a_guess() -> Rig {
    let mut rig = Rig::running(6);
    hold_up_checkpoint(&mut rig, 5);
    assert_eq!((rig.run(16_000), rig.members()), (1, vec![0, 1, 2, 3, 4]));
    assert!(
        rig.evidence[0].starts_with("5: its part") && rig.evidence[0].contains("no test shows")
    );
    rig
}

fn goes_within(rig: &mut Rig, worker: usize, seconds: u64) -> bool {
    (0..seconds).any(|_| rig.run(1000) > 0 && !rig.members().contains(&worker))
}

fn hang_load(rig: &mut Rig, index: usize) {
    rig.workers.iter_mut().for_each(|worker| worker.has_saved = None);
    (rig.workers[index].stuck, rig.workers[index].wait) = (Some(Activity::Loading), Wait::Store);
}

#[test]
fn a_second_worker_whose_parts_hang_goes_once_calls_wait_for_it() {
    let mut rig = after_a_guess();
    hold_up_checkpoint(&mut rig, 4);
    rig.workers.iter_mut().for_each(|worker| worker.is_input_stopped = true);
    assert!(goes_within(&mut rig, 4, 26));
}

#[test]
fn a_second_worker_whose_parts_or_loads_hang_goes_in_the_end() {
    for hang in [hold_up_checkpoint, hang_load] {
        let mut rig = after_a_guess();
        hang(&mut rig, 4);
        assert!(goes_within(&mut rig, 4, 310));
    }
}

/// A known issue: see `journal/bugs/K34.md`.
#[test]
#[should_panic(expected = "commits wait")]
fn a_second_worker_whose_loads_hang_goes_within_30_seconds() {
    let mut rig = after_a_guess();
    hang_load(&mut rig, 4);
    assert!(goes_within(&mut rig, 4, 30), "commits wait");
}
