//! How coordinators react to each kind of fault. Times are simulated milliseconds.

mod balance;
mod busy_store;
mod hanging_objects;
mod noisy_hosts;
mod owners;
mod placement;
mod rig;
mod room;
mod shared_faults;
mod silence;
mod slow_machines;
mod stalls;
mod standbys;
mod starvation;
mod starved_store;
mod teams;
mod versions;
mod zones;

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
fn workers_killed_together_are_evicted_in_one_view() {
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
fn a_frozen_worker_is_evicted_and_blames_nobody_when_it_wakes() {
    let mut rig = Rig::running(4).quiet();
    rig.frozen = vec![Worker(0)];
    assert_eq!((rig.run(70), rig.run(80), rig.run(5950)), (0, 1, 0));
    assert_eq!(rig.members(), [1, 2, 3]);
    rig.frozen.clear();
    assert_eq!((rig.run(2000), rig.run(5000)), (1, 0));
    assert_eq!(rig.members(), [0, 1, 2, 3]);
}

#[test]
fn an_eviction_clears_the_input_unless_a_process_has_ended_or_started() {
    let mut rig = Rig::running(8).quiet();
    let follows_outage = |rig: &mut Rig| {
        assert!((0..300).any(|_| rig.run(10) == 1));
        rig.view().follows_outage
    };
    for frozen in [7, 6] {
        rig.frozen.push(Worker(frozen));
        assert!(follows_outage(&mut rig));
    }
    rig.kill(5);
    assert!(!follows_outage(&mut rig));
    rig.start(5);
    rig.frozen.push(Worker(4));
    assert!(!follows_outage(&mut rig));
    assert!(!rig.members().contains(&4));
}

#[test]
fn a_worker_that_dies_before_its_view_runs_was_not_killed_by_input() {
    let mut rig = Rig::running(8).quiet();
    rig.workers[..7].iter_mut().for_each(|it| it.stuck = Some(Activity::Replaying));
    for (worker, is_cleared) in [(7, false), (6, true), (5, true)] {
        rig.kill(worker);
        assert!((0..300).any(|_| rig.run(10) == 1));
        assert_eq!(rig.view().follows_outage, is_cleared);
    }
}

#[test]
fn overlapping_freezes_evict_no_healthy_worker() {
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
fn a_broken_link_between_two_workers_keeps_one_out_until_it_heals() {
    let mut rig = Rig::running(4);
    rig.separate(&[Worker(1)], &[Worker(2)]);
    assert_eq!((rig.run(1100), rig.run(60_000)), (1, 0));
    assert_eq!(rig.members(), [0, 1, 3]);
    rig.cuts.clear();
    assert_eq!(rig.run(2000), 1);
}

#[test]
fn a_worker_that_only_the_coordinators_hear_is_evicted() {
    let mut rig = Rig::running(4);
    rig.separate(&[Worker(0)], &[Worker(1), Worker(2), Worker(3)]);
    assert_eq!(rig.run(10_000), 1);
    assert_eq!(rig.members(), [1, 2, 3]);
}

#[test]
fn a_worker_without_the_log_or_the_store_is_evicted_unless_all_are_without() {
    for (service, within) in [(Log, 2500), (Store, 3300)] {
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
fn a_worker_gets_longer_to_find_the_log_after_an_outage() {
    for (late_by, evictions) in [(3_000, 0), (8_000, 1)] {
        let mut rig = Rig::running(3);
        rig.separate(&[Log], &[Worker(0), Worker(1), Worker(2)]);
        rig.run(10_000);
        rig.cuts.clear();
        rig.separate(&[Log], &[Worker(0)]);
        assert_eq!(rig.run(late_by), evictions);
    }
}

#[test]
fn a_store_that_fails_many_workers_for_a_while_evicts_nobody() {
    let mut rig = Rig::running(16);
    let unlucky = [Worker(0), Worker(5), Worker(6), Worker(11)];
    rig.separate(&[Store], &unlucky);
    assert_eq!(rig.run(20_000), 0);
    rig.cuts.clear();
    assert_eq!(rig.run(20_000), 0);
    rig.separate(&[Store], &unlucky);
    assert!(rig.run(40_000) > 0);
    assert_eq!(rig.members().len(), 12);
}

#[test]
fn a_store_that_catches_up_after_an_outage_may_answer_a_few_workers_late() {
    for workers in [2, 8] {
        let mut rig = Rig::running(workers);
        rig.workers.iter_mut().for_each(|it| it.has_saved = Some(false));
        rig.frozen = vec![Store];
        assert_eq!(rig.run(25_000), 0);
        rig.frozen.clear();
        // The checkpoint that has waited, and then the one that holds the whole outage.
        for _ in 0..2 {
            rig.separate(&[Store], &[Worker(1)]);
            assert_eq!(rig.run(5000), 0);
            rig.cuts.clear();
            assert_eq!(rig.run(500), 0);
            rig.announce_checkpoint();
        }
        rig.separate(&[Store], &[Worker(1)]);
        assert_eq!(rig.run(3300), 1, "the store has caught up");
    }
}

#[test]
fn a_worker_for_which_the_store_does_not_return_is_evicted() {
    let mut rig = Rig::running(8);
    rig.workers.iter_mut().for_each(|it| it.has_saved = Some(false));
    rig.frozen = vec![Store];
    assert_eq!(rig.run(25_000), 0);
    rig.frozen.clear();
    rig.separate(&[Store], &[Worker(1)]);
    assert_eq!((rig.run(15_000), rig.members().contains(&1)), (1, false));
}

#[test]
fn a_new_view_does_not_restart_the_probation_of_a_spare() {
    let mut rig = Rig::running(5);
    for _ in 0..4 {
        while rig.members().len() < 5 {
            rig.run(100);
        }
        rig.frozen = vec![Worker(3)];
        assert_eq!(rig.run(2000), 1);
        rig.frozen.clear();
    }
    assert_eq!(rig.run(6000), 0);
    rig.kill(4);
    rig.run(3000);
    assert_eq!(rig.members(), [0, 1, 2, 3]);
}

/// Worker 3 has just been evicted for the sixth time.
fn with_longest_probation() -> Rig {
    let mut rig = Rig::running(5);
    for _ in 0..6 {
        while rig.members().len() < 5 {
            rig.run(100);
        }
        rig.frozen = vec![Worker(3)];
        assert_eq!(rig.run(2000), 1);
        rig.frozen.clear();
    }
    rig
}

#[test]
fn a_worker_rejoins_although_one_of_its_probes_is_slow_now_and_then() {
    let mut rig = with_longest_probation();
    for _ in 0..6 {
        rig.workers[3].cpu_probe_share = 0.1;
        rig.run(3000);
        rig.workers[3].cpu_probe_share = 1.0;
        rig.run(22_000);
    }
    assert!(rig.members().contains(&3), "the worker stays out");
}

#[test]
fn a_worker_that_is_slow_for_most_of_the_time_stays_out() {
    let mut rig = with_longest_probation();
    for _ in 0..10 {
        rig.workers[3].cpu_probe_share = 0.1;
        assert_eq!(rig.run(15_000), 0);
        rig.workers[3].cpu_probe_share = 1.0;
        assert_eq!(rig.run(10_000), 0);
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
fn a_recovery_is_evicted_only_once_its_progress_ends() {
    use Activity::{Loading, Replaying};
    let cases = [(Loading, true, 25_000), (Loading, false, 1000), (Replaying, false, 1000)];
    for (activity, probes_arrive, step) in cases {
        let mut rig = Rig::running(3);
        rig.workers[1].stuck = Some(activity);
        if !probes_arrive {
            rig.separate(&[Store], &[Worker(1)]);
        }
        for _ in 0..10 {
            assert_eq!(rig.run(step), 0);
            rig.advance_recovery(1);
        }
        let grace = if probes_arrive { 30_000 } else { 1500 };
        assert_eq!((rig.run(grace), rig.run(400), rig.members()), (0, 1, vec![0, 2]));
    }
}

#[test]
fn a_worker_that_is_out_of_memory_is_never_evicted_and_spares_join_it_at_once() {
    let mut rig = Rig::running(3);
    rig.workers[1].stuck = Some(Activity::OutOfMemory);
    rig.kill(2);
    assert_eq!((rig.run(200), rig.run(120_000)), (1, 0));
    rig.start(3);
    assert_eq!((rig.run(1000), rig.members()), (1, vec![0, 1, 3]));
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
fn a_spare_may_be_slowed_by_its_own_preload() {
    let mut rig = Rig::running(3);
    rig.start(3);
    rig.workers[3].preloads = false;
    assert_eq!(rig.run(1000), 0);
    rig.workers[3].delay = Duration::from_millis(50);
    assert_eq!(rig.run(10_000), 0);
    rig.workers[3].preloads = true;
    assert_eq!((rig.run(200), rig.members().len()), (1, 4));
}

#[test]
fn a_spare_that_comes_and_goes_soon_stops_changing_the_intent() {
    let mut rig = Rig::running(3);
    for spare in [3, 4] {
        rig.start(spare);
        rig.workers[spare].preloads = false;
    }
    let flap = |_| {
        rig.separate(&[Worker(4)], &[Worker(0)]);
        rig.run(5000);
        rig.cuts.clear();
        rig.run(3000);
        rig.intent.as_ref().map(|intent| intent.view.members.len())
    };
    assert_eq!(Vec::from_iter((0..6).map(flap)), [5, 5, 5, 4, 4, 4].map(Some));
}

#[test]
fn a_growth_goes_on_although_its_newcomers_pause_in_turns() {
    let mut rig = Rig::running(4);
    for spare in 4..36 {
        rig.start(spare);
        rig.workers[spare].preloads = false;
    }
    assert_eq!(rig.run(2000), 0);
    for spare in (4..36).cycle().take(60) {
        rig.frozen = vec![Worker(spare)];
        if rig.run(500) > 0 {
            return;
        }
        rig.workers.iter_mut().for_each(|it| it.preloads = true);
    }
    panic!("nobody has joined in 30 s");
}

#[test]
fn a_growth_ends_although_some_newcomer_is_paused_at_every_moment() {
    let mut rig = Rig::running(4);
    (4..36).for_each(|spare| rig.start(spare));
    for spare in (4..36).cycle().take(40) {
        // A member that pauses would be evicted.
        rig.frozen = Vec::from_iter((!rig.members().contains(&spare)).then_some(Worker(spare)));
        rig.run(300);
    }
    assert_eq!(rig.members().len(), 36);
}

#[test]
fn a_store_that_fails_one_worker_after_another_changes_no_plan() {
    let mut rig = Rig::running(8);
    for newcomer in 8..16 {
        rig.start(newcomer);
        rig.workers[newcomer].preloads = false;
    }
    rig.run(2000);
    let plan = |rig: &Rig| rig.intent.as_ref().map(|it| it.view.members.len());
    for turn in 0..8 {
        rig.separate(&[Worker(turn)], &[Store]);
        rig.run(1000);
        rig.cuts.clear();
        rig.separate(&[Worker(8 + turn)], &[Store]);
        assert_eq!((rig.run(3000), plan(&rig)), (0, Some(16)));
        rig.cuts.clear();
    }
    rig.separate(&[Worker(8)], &[Store]);
    assert_eq!((rig.run(13_000), plan(&rig)), (0, Some(15)));
}

#[test]
fn a_move_waits_for_its_preloads_and_takes_in_latecomers() {
    let mut rig = Rig::running(3);
    rig.start(3);
    rig.workers[3].preloads = false;
    assert_eq!(rig.run(20_000), 0);
    rig.workers[0].leaving = true;
    rig.start(4);
    assert_eq!(rig.run(20_000), 0);
    rig.workers[3].preloads = true;
    assert_eq!((rig.run(200), rig.members()), (1, vec![1, 2, 3, 4]));
}

#[test]
fn a_move_is_planned_again_without_a_newcomer_that_died() {
    let mut rig = Rig::running(2);
    (2..4).for_each(|worker| rig.start(worker));
    rig.workers[3].preloads = false;
    assert_eq!(rig.run(5000), 0);
    rig.kill(3);
    assert_eq!((rig.run(3500), rig.members()), (1, vec![0, 1, 2]));
}

#[test]
fn a_move_waits_until_it_is_ready_however_long_that_takes() {
    let mut rig = Rig::running(2);
    (rig.workers[0].preloads, rig.workers[1].leaving) = (false, true);
    assert_eq!(rig.run(3_700_000), 0);
    rig.workers[0].preloads = true;
    assert_eq!((rig.run(200), rig.members()), (1, vec![0]));
}

#[test]
fn workers_that_all_want_to_leave_stay_until_someone_can_take_over() {
    let mut rig = Rig::running(2);
    rig.workers.iter_mut().for_each(|worker| worker.leaving = true);
    assert_eq!(rig.run(5000), 0);
    rig.start(2);
    assert_eq!((rig.run(1000), rig.members()), (1, vec![2]));
}

#[test]
fn a_last_member_that_restarts_is_not_waited_for_however_many_views_have_failed() {
    let mut rig = Rig::running(2);
    rig.workers[0].stuck = Some(Activity::NeedsView);
    rig.separate(&[Worker(0)], &[Worker(1)]);
    assert!(rig.run(5000) > 3);
    rig.kill(0);
    rig.start(0);
    assert_eq!((rig.run(3500), rig.members()), (1, vec![0, 1]));
}

#[test]
fn evictions_do_not_delay_the_spare_that_takes_over_from_silent_members() {
    let mut rig = Rig::running(5);
    rig.workers[0].stuck = Some(Activity::Replaying);
    for worker in 1..5 {
        rig.kill(worker);
        assert_eq!(rig.run(300), 1);
    }
    rig.frozen = vec![Worker(0)];
    rig.start(1);
    rig.run(5000);
    assert_eq!(rig.members(), [1]);
}

#[test]
fn new_views_for_a_worker_that_keeps_needing_one_back_off() {
    let mut rig = Rig::running(3);
    rig.workers[1].stuck = Some(Activity::NeedsView);
    assert_eq!(rig.run(300), 1);
    assert!((5..12).contains(&rig.run(10_000)));
    assert_eq!(rig.members(), [0, 1, 2]);
}

#[test]
fn a_slow_worker_stays_evicted_until_it_is_healthy() {
    let slow_network = |worker: &mut rig::Worker| worker.delay = Duration::from_millis(100);
    let slow_cpu = |w: &mut rig::Worker| (w.engine_share, w.cpu_probe_share) = (0.1, 0.1);
    for (workers, slow_down) in [2, 3, 8]
        .into_iter()
        .flat_map(|workers| [slow_network, slow_cpu].map(|slow_down| (workers, slow_down)))
    {
        let mut rig = Rig::running(workers);
        slow_down(&mut rig.workers[0]);
        assert_eq!((rig.run(6000), rig.run(60_000)), (1, 0));
        assert_eq!(rig.members(), Vec::from_iter(1..workers));
        let worker = &mut rig.workers[0];
        (worker.delay, worker.engine_share, worker.cpu_probe_share) = (Duration::ZERO, 1.0, 1.0);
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
fn a_worker_with_little_work_and_short_turns_on_a_cpu_is_slow() {
    let mut rig = Rig::running(4);
    (rig.workers[0].oversleep, rig.workers[0].cpu_probe_share) = (Duration::from_millis(5), 0.1);
    assert_eq!((rig.run(6000), rig.members()), (1, vec![1, 2, 3]));
}

#[test]
fn a_hot_key_on_a_crowded_machine_with_a_slow_network_evicts_nobody() {
    let mut rig = Rig::running(4);
    for worker in &mut rig.workers {
        (worker.delay, worker.cpu_probe_share) = (Duration::from_millis(100), 0.1);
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

#[test]
fn a_worker_of_another_cluster_neither_joins_nor_delays_an_eviction_or_a_start() {
    for number in [2, 9] {
        let mut other = Rig::running(1).view().clone();
        (other.number, other.members) = (number, Vec::new());
        let mut rig = Rig::empty(2);
        (0..3).for_each(|worker| rig.start(worker));
        rig.workers[2].foreign_view = Some(other);
        assert_eq!((rig.run(2000), rig.members()), (1, vec![0, 1]));
        rig.kill(1);
        assert_eq!((rig.run(200), rig.members()), (1, vec![0]));
        rig.kill(0);
        assert_eq!(rig.run(10_000), 0);
    }
}

#[test]
fn of_two_machines_the_one_that_takes_no_connections_is_evicted() {
    for (each, bad) in (1..=4).flat_map(|each| [(each, 0), (each, 1)]) {
        let mut rig = Rig::running_on_machines(2 * each, each);
        let machine = |number: usize| number * each..(number + 1) * each;
        rig.workers[machine(bad)].iter_mut().for_each(|worker| worker.drops_connections = true);
        assert_eq!((rig.run(1500), rig.members()), (1, Vec::from_iter(machine(1 - bad))));
    }
}

#[test]
fn a_spare_that_keeps_stalling_or_restarting_does_not_prevent_a_bootstrap() {
    let upsets: [fn(&mut Rig); _] = [
        |rig| rig.frozen = vec![Worker(2)],
        |rig| {
            rig.kill(2);
            rig.start(2);
        },
        |rig| {
            rig.kill(rig.workers.len() - 1);
            rig.start(rig.workers.len());
        },
    ];
    for (upset, rounds) in upsets.into_iter().zip([2, 2, 6]) {
        let mut rig = Rig::running(4);
        (0..4).for_each(|worker| rig.kill(worker));
        (0..3).for_each(|worker| rig.start(worker));
        for _ in 0..rounds {
            rig.run(1900);
            upset(&mut rig);
            rig.run(600);
            rig.frozen.clear();
        }
        assert!(rig.view().number > 1 && rig.members().starts_with(&[0, 1]));
    }
}

#[test]
fn a_move_that_does_not_fit_waits_for_more_memory() {
    let mut rig = Rig::running(2);
    (rig.workers[0].preloads, rig.workers[0].lacks_memory) = (false, true);
    rig.workers[1].leaving = true;
    assert_eq!(rig.run(300_000), 0);
    rig.start(2);
    assert_eq!(rig.run(2000), 0);
    (rig.workers[0].preloads, rig.workers[0].lacks_memory) = (true, false);
    assert_eq!((rig.run(200), rig.members()), (1, vec![0, 2]));
}

#[test]
fn a_newcomer_that_is_too_small_stays_out_and_does_not_keep_others_out() {
    let mut rig = Rig::running(2);
    (2..4).for_each(|worker| rig.start(worker));
    (rig.workers[2].preloads, rig.workers[2].lacks_memory) = (false, true);
    assert_eq!((rig.run(10_000), rig.run(300_000), rig.members()), (1, 0, vec![0, 1, 3]));
}

#[test]
fn a_newcomer_whose_preload_is_stuck_does_not_hold_up_other_changes() {
    for (is_leaving, expected) in [(false, vec![0, 1, 3]), (true, vec![0])] {
        let mut rig = Rig::running(2);
        rig.start(2);
        rig.workers[2].preloads = false;
        assert_eq!(rig.run(100_000), 0);
        if is_leaving {
            rig.workers[1].leaving = true;
        } else {
            rig.start(3);
        }
        assert!((0..600).any(|_| rig.run(100) > 0), "the other change is held up");
        assert_eq!(rig.members(), expected);
        if is_leaving {
            rig.kill(1);
        }
        rig.workers[2].preloads = true;
        rig.run(33_000);
        assert!(rig.members().contains(&2));
    }
}

#[test]
fn a_newcomer_joins_although_its_preload_never_catches_up_but_not_if_that_is_stuck() {
    for (advances, expected) in [(true, vec![0, 1, 2]), (false, vec![0, 1])] {
        let mut rig = Rig::running(2);
        rig.start(2);
        rig.workers[2].preloads = false;
        for _ in 0..3 {
            assert_eq!(rig.run(39_000), 0);
            if advances {
                rig.advance_recovery(2);
            }
        }
        rig.run(8000);
        assert_eq!(rig.members(), expected);
    }
}

#[test]
fn a_small_newcomer_is_not_forced_in_and_does_not_hold_up_other_changes() {
    let mut rig = Rig::running(2);
    rig.start(2);
    (rig.workers[2].preloads, rig.workers[2].state_bytes) = (false, 1 << 28);
    let run = |rig: &mut Rig| {
        for _ in 0..14 {
            rig.run(10_000);
            rig.advance_recovery(2);
        }
    };
    run(&mut rig);
    assert_eq!(rig.members(), [0, 1]);
    rig.start(3);
    run(&mut rig);
    assert_eq!(rig.members(), [0, 1, 3]);
}

#[test]
fn a_member_whose_preload_is_stuck_leaves_its_gains_to_the_others() {
    let mut rig = Rig::running(3);
    let before = rig.owned(rig.view(), 0);
    (rig.workers[0].reads_hang, rig.workers[2].leaving) = (true, true);
    for _ in 0..4 {
        assert_eq!(rig.run(15_000), 0, "its preload still advances");
        rig.advance_preload(0);
    }
    assert_eq!((rig.run(21_000), rig.members()), (1, vec![0, 1]));
    assert_eq!(rig.owned(rig.view(), 0), before);
}

#[test]
fn a_stuck_member_is_asked_again_if_the_others_have_no_room_for_its_gains() {
    let mut rig = Rig::running(3);
    (rig.workers[0].reads_hang, rig.workers[2].leaving) = (true, true);
    rig.run(1000);
    let planned = |rig: &Rig| rig.owned(&rig.intent.as_ref().unwrap().view, 1);
    assert!((0..3000).any(|_| rig.run(10) == 0 && planned(&rig) > 512));
    (rig.workers[1].preloads, rig.workers[1].lacks_memory) = (false, true);
    assert_eq!((rig.run(2000), planned(&rig)), (0, 512));
    (rig.workers[1].preloads, rig.workers[1].lacks_memory) = (true, false);
    rig.workers[0].reads_hang = false;
    assert_eq!((rig.run(1000), rig.members()), (1, vec![0, 1]));
}

#[test]
fn either_coordinator_asks_a_stuck_member_again() {
    for lost in 0..2 {
        let mut rig = Rig::running(3);
        (rig.workers[0].reads_hang, rig.workers[2].leaving) = (true, true);
        rig.run(1000);
        let planned = |rig: &Rig| rig.owned(&rig.intent.as_ref().unwrap().view, 1);
        assert!((0..3000).any(|_| rig.run(10) == 0 && planned(&rig) > 512));
        rig.frozen.push(Coordinator(lost));
        (rig.workers[1].preloads, rig.workers[1].lacks_memory) = (false, true);
        assert_eq!((rig.run(2000), planned(&rig)), (0, 512), "without coordinator {lost}");
    }
}

/// A move avoids a stuck member, and the coordinators are restarted one by one. Then that member's
/// reads work again, and the other has room for only its own share.
///
/// Returns the members of the next view, or those after five minutes.
fn members_after_restarts(coordinators: &[usize]) -> Vec<usize> {
    let mut rig = Rig::running(3);
    (rig.workers[0].reads_hang, rig.workers[2].leaving) = (true, true);
    rig.run(1000);
    let planned = |rig: &Rig| rig.owned(&rig.intent.as_ref().unwrap().view, 1);
    assert!((0..3000).any(|_| rig.run(10) == 0 && planned(&rig) > 512));
    rig.workers[1].preloads = false;
    for &coordinator in coordinators {
        rig.restart_coordinator(coordinator);
        assert!(rig.run(2000) == 0 && planned(&rig) > 512);
    }
    rig.workers[0].reads_hang = false;
    for _ in 0..3000 {
        let fits = planned(&rig) <= 512;
        (rig.workers[1].preloads, rig.workers[1].lacks_memory) = (fits, !fits);
        if rig.run(100) > 0 {
            break;
        }
    }
    rig.members()
}

#[test]
fn a_stuck_member_is_asked_again_after_one_coordinator_has_restarted() {
    assert_eq!([members_after_restarts(&[0]), members_after_restarts(&[1])], [[0, 1]; 2]);
}

#[test]
fn a_stuck_member_is_asked_again_after_both_coordinators_have_restarted() {
    assert_eq!(members_after_restarts(&[0, 1]), [0, 1], "the leaving worker stays");
}

#[test]
fn restarted_coordinators_do_not_plan_a_move_that_does_not_fit_over_and_over() {
    let mut rig = Rig::running(3);
    rig.workers.iter_mut().for_each(|it| (it.preloads, it.lacks_memory) = (false, true));
    rig.workers[2].leaving = true;
    rig.run(1000);
    (0..2).for_each(|coordinator| rig.restart_coordinator(coordinator));
    let mut plans = vec![rig.intent.clone().unwrap()];
    for round in 0..10 {
        // The load keeps changing, and with it the best plan.
        let work = |id: usize| if id % 3 == round % 2 { 0.0 } else { 1.0 };
        rig.work = Some((0..1024).map(work).collect());
        for _ in 0..150 {
            assert_eq!(rig.run(100), 0);
            plans.extend(rig.intent.clone());
        }
    }
    plans.dedup();
    assert!(plans.len() <= 3, "{} plans", plans.len());
}

#[test]
fn a_member_that_was_stuck_gets_its_share_once_its_reads_work() {
    let mut rig = Rig::running(3);
    (rig.workers[0].reads_hang, rig.workers[2].leaving) = (true, true);
    assert!((0..300).any(|_| rig.run(100) == 1));
    rig.kill(2);
    assert_eq!((rig.run(130_000), rig.members()), (0, vec![0, 1]));
    rig.workers[0].reads_hang = false;
    assert_eq!((rig.run(5000), rig.owned(rig.view(), 0)), (1, 512));
}

#[test]
fn a_newcomer_whose_preload_advances_is_waited_for() {
    let mut rig = Rig::running(2);
    rig.start(2);
    rig.workers[2].preloads = false;
    assert_eq!(rig.run(2000), 0);
    rig.workers[1].leaving = true;
    for _ in 0..5 {
        assert_eq!(rig.run(40_000), 0);
        rig.advance_recovery(2);
    }
}

#[test]
fn a_member_that_is_out_of_memory_is_evicted_if_the_others_have_much_more() {
    let mut rig = Rig::running(3);
    (rig.workers[1].stuck, rig.workers[1].state_bytes) = (Some(Activity::OutOfMemory), 1 << 28);
    assert_eq!((rig.run(4000), rig.members()), (1, vec![0, 2]));
}

#[test]
fn a_spare_takes_over_from_a_last_member_that_takes_no_connections() {
    let mut rig = Rig::running(1);
    rig.workers[0].drops_connections = true;
    assert_eq!(rig.run(20_000), 0);
    rig.start(1);
    assert_eq!((rig.run(9000), rig.members()), (1, vec![1]));

    let mut rig = Rig::running(1);
    rig.separate(&[Worker(0)], &[Worker(1)]);
    rig.start(1);
    assert_eq!(rig.run(60_000), 0, "gateways reach this member");
}

#[test]
fn a_slow_preload_does_not_end_in_a_move_that_may_not_fit() {
    let mut rig = Rig::running(2);
    (rig.workers[0].preloads, rig.workers[0].state_bytes) = (false, 4_000_000_000);
    rig.workers[1].leaving = true;
    rig.run(300_000);
    assert_eq!(rig.members(), [0, 1], "the move went ahead unchecked");
}
