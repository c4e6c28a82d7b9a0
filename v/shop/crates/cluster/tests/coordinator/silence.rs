//! Silence is acted on as soon as the machines' ordinary noise allows, and no sooner.

use std::time::Duration;

use epochwright_cluster::Activity;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::COORDINATORS;
use crate::rig::Node::{Coordinator, Worker};
use crate::rig::{Node, Rig};

fn machine(number: usize) -> Vec<Node> {
    (8 * number..8 * number + 8).map(Worker).collect()
}

/// Returns the number of new views.
fn stall(rig: &mut Rig, nodes: Vec<Node>, millis: u64) -> u64 {
    rig.frozen = nodes;
    let views = rig.run(millis);
    rig.frozen.clear();
    views
}

#[test]
fn a_whole_machine_is_evicted_in_one_view_within_150_ms() {
    let mut rig = Rig::running_on_machines(96, 8).quiet();
    rig.frozen = machine(0);
    assert_eq!((rig.run(150), rig.run(1500), rig.members().len()), (1, 0, 88));
}

#[test]
fn a_slow_machine_is_evicted_in_one_view_within_one_and_a_half_seconds() {
    let mut rig = Rig::running_on_machines(32, 8).quiet();
    rig.workers[8..16].iter_mut().for_each(|worker| worker.delay = Duration::from_millis(50));
    assert_eq!((rig.run(1500), rig.run(5000), rig.members().len()), (1, 0, 24));
}

#[test]
fn workers_that_fall_silent_a_little_apart_are_evicted_together() {
    let mut rig = Rig::running(8).quiet();
    rig.frozen = vec![Worker(0)];
    rig.run(30);
    rig.frozen.push(Worker(1));
    assert_eq!((rig.run(120), rig.members().len()), (1, 6));
}

#[test]
fn lost_packets_evict_nobody_while_any_prober_or_the_coordinator_hears_the_worker() {
    let unheard = |workers, lost: &[Node]| {
        let mut rig = Rig::running(workers).quiet();
        rig.separate(&[Worker(0)], lost);
        rig.run(600)
    };
    assert_eq!(unheard(4, &[Worker(1), Worker(2), Worker(3)]), 0);
    assert_eq!(unheard(4, &[Worker(1), Worker(2), Coordinator(0), Coordinator(1)]), 0);
    assert_eq!(unheard(2, &[Worker(1), Coordinator(0), Coordinator(1)]), 0);
}

#[test]
fn coordinators_that_hear_only_their_own_machine_wait_longer() {
    let mut rig = Rig::running_on_machines(32, 8).quiet();
    let here = [machine(1), COORDINATORS.to_vec()].concat();
    rig.separate(&here, &[0, 2, 3].map(machine).concat());
    assert_eq!(rig.run(600), 0);
}

#[test]
fn a_new_coordinator_waits_longer() {
    assert_eq!(stall(&mut Rig::running(4), vec![Worker(0)], 250), 0);
}

#[test]
fn a_recovering_worker_may_stall_for_longer() {
    let mut rig = Rig::running(4).quiet();
    rig.workers[1].stuck = Some(Activity::Loading);
    rig.run(200);
    rig.frozen = vec![Worker(1)];
    assert_eq!((rig.run(700), rig.run(400)), (0, 1));
}

#[test]
fn a_wrong_eviction_is_not_repeated_and_is_forgotten_in_time() {
    let mut rig = Rig::running(4).quiet();
    rig.run(600_000);
    assert_eq!((stall(&mut rig, vec![Worker(0)], 200), rig.run(30_000)), (1, 1));
    assert_eq!((stall(&mut rig, vec![Worker(1)], 300), rig.run(1_200_000)), (0, 0));
    assert_eq!(stall(&mut rig, vec![Worker(2)], 150), 1);
}

#[test]
fn a_freeze_just_after_a_wrong_eviction_is_found_in_three_times_that_stall() {
    for phase in (0..100).step_by(10) {
        let mut rig = Rig::running(4).quiet();
        rig.run(60_000 + phase);
        assert_eq!((stall(&mut rig, vec![Worker(0)], 130), rig.run(2000)), (1, 1));
        rig.frozen = vec![Worker(1)];
        // Probers begin to ask up to 20 ms into a stall, so they time this one at 110 ms or more.
        assert_eq!((rig.run(330), rig.run(90)), (0, 1));
    }
}

#[test]
fn a_real_freeze_does_not_delay_finding_the_next() {
    let mut rig = Rig::running(4).quiet();
    for worker in 0..4 {
        rig.frozen = vec![Worker(worker)];
        assert_eq!((rig.run(150), rig.run(2000)), (1, 0));
        rig.frozen.clear();
        assert_eq!(rig.run(12_000), 1);
    }
}

#[test]
fn stalls_that_go_round_the_workers_cause_no_run_of_short_views() {
    let mut rig = Rig::running(8).quiet();
    for worker in 0..8 {
        stall(&mut rig, vec![Worker(worker)], 400);
        assert!(worker == 0 || rig.members().contains(&worker), "{worker} was evicted too");
    }
}

/// Once a second some worker stalls. One stall in 10 lasts over 100 ms, and one in 100 over 200.
#[test]
fn twenty_noisy_minutes_cost_at_most_one_eviction() {
    for seed in 0..4 {
        let (mut rig, mut evictions) = (Rig::running(6), 0);
        for second in 0..1260u32 {
            let random = xxh3_64_with_seed(&second.to_le_bytes(), seed);
            let chance = (1 + random % 1_000_000) as f64 / 1e6;
            let millis = (-100.0 * chance.log10()) as u64;
            let victim = (random >> 32) as usize % 6;
            let was_member = rig.members().contains(&victim);
            stall(&mut rig, vec![Worker(victim)], millis);
            // The first minute is for learning.
            evictions += u32::from(second >= 60 && was_member && !rig.members().contains(&victim));
            rig.run(1000 - millis);
        }
        assert!(evictions <= 1, "{evictions} evictions with seed {seed}");
    }
}
