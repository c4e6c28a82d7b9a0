//! Handovers where every machine is slow now and then. `journal/relief.md` derives the models.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::Rig;
use crate::slow_machines::rig;

const MACHINES: usize = 12;
const WORKERS: usize = 3;

/// Each machine's lost time is log-normal, and wanders within about 15 s. Three lose twice as much.
struct Hosts {
    rig: Rig,
    rng: StdRng,
    levels: [f64; MACHINES],
    /// The machine that is stopped for two thirds of the time.
    stopped: Option<usize>,
}

impl Hosts {
    fn new(seed: u64) -> Self {
        let rig = rig(MACHINES * WORKERS, WORKERS);
        Self { rig, rng: StdRng::seed_from_u64(seed), levels: [0.0; MACHINES], stopped: None }
    }

    /// Draws the next two seconds.
    fn wander(&mut self) {
        let members = self.rig.members();
        let mut normal = || (0..12).map(|_| self.rng.random::<f64>()).sum::<f64>() - 6.0;
        for (machine, workers) in self.rig.workers.chunks_mut(WORKERS).enumerate() {
            let level = &mut self.levels[machine];
            *level = 0.875 * *level + 0.27 * normal();
            let usual = if machine < 3 { 0.056 } else { 0.028 };
            let lost = (usual * (*level + 0.32 * normal()).exp()).min(0.25);
            for (place, worker) in workers.iter_mut().enumerate() {
                // An idle guest loses nothing.
                let lost = if members.contains(&(machine * WORKERS + place)) { lost } else { 0.0 };
                let share = 1.0 - lost * if place == 0 { 1.9 } else { 1.0 };
                (worker.engine_share, worker.cpu_probe_share) = (share, share);
                if self.stopped == Some(machine) {
                    // It is just short of being evicted.
                    (worker.engine_share, worker.cpu_probe_share) = (0.56, 0.35);
                }
            }
        }
    }

    fn run(&mut self, seconds: u64) -> u64 {
        let turn = |_| {
            self.wander();
            self.rig.run(2000)
        };
        (0..seconds / 2).map(turn).sum()
    }

    /// Stops a member's machine, and returns the milliseconds until it has left.
    fn stop_one(&mut self) -> Option<u64> {
        let machine = self.rig.members().into_iter().max()? / WORKERS;
        self.stopped = Some(machine);
        let time = (100..=30_000).step_by(100).find(|time| {
            if time % 2000 == 100 {
                self.wander();
            }
            self.rig.run(100);
            self.rig.members().iter().all(|it| it / WORKERS != machine)
        });
        self.stopped = None;
        time
    }
}

/// For two minutes, six workers lose a fifth of their time, and one after another loses far more.
fn views_in_a_crowd(workers_a_machine: usize, seed: u64) -> u64 {
    let mut rig = rig(6, workers_a_machine);
    let mut rng = StdRng::seed_from_u64(seed);
    let turn = |_| {
        let unlucky = rng.random_range(0..6);
        for (index, worker) in rig.workers.iter_mut().enumerate() {
            let share = rng.random_range(if index == unlucky { 0.35..0.5 } else { 0.75..0.85 });
            (worker.engine_share, worker.cpu_probe_share) = (share, share);
        }
        rig.run(3000)
    };
    (0..40).map(turn).sum()
}

#[test]
fn noisy_hosts_cost_under_two_views_a_minute_and_a_stopped_machine_goes_within_three_seconds() {
    let mut hosts = Hosts::new(0);
    let mut views = 0;
    for _ in 0..3 {
        views += hosts.run(60);
        let time = hosts.stop_one();
        assert!(time.is_some_and(|it| it <= 3000), "{time:?}");
    }
    // The stopped machine returns twice.
    assert!(views < 6 + 2, "{views}");
}

#[test]
fn a_machine_that_is_crowded_for_everyone_hands_nothing_over() {
    assert_eq!(views_in_a_crowd(6, 0), 0);
}

/// A real process that is stopped for two thirds of the time reports a loss of only 44%.
#[test]
fn a_stopped_worker_goes_although_its_loss_stands_out_only_now_and_then() {
    let mut rig = rig(6, 1);
    rig.workers.iter_mut().for_each(|it| it.engine_share = 0.8);
    assert_eq!(rig.run(3000), 0);
    (rig.workers[0].engine_share, rig.workers[0].cpu_probe_share) = (0.56, 0.35);
    let seconds = [0.9, 0.8, 0.8].repeat(20).into_iter().position(|share| {
        rig.workers[1..].iter_mut().for_each(|it| it.engine_share = share);
        rig.run(1000) > 0
    });
    assert!(seconds.is_some_and(|it| it < 10), "{seconds:?}");
    assert_eq!(rig.members(), Vec::from_iter(1..6));
}

#[test]
fn a_stopped_worker_goes_although_the_others_keep_losing_a_fifth_of_their_time() {
    for share in [0.85, 0.8, 0.75] {
        let mut rig = rig(6, 1);
        rig.workers.iter_mut().for_each(|it| (it.engine_share, it.cpu_probe_share) = (share, 0.95));
        assert_eq!(rig.run(3000), 0);
        (rig.workers[0].engine_share, rig.workers[0].cpu_probe_share) = (0.56, 0.35);
        rig.workers[0].oversleep = Duration::from_millis(5);
        assert_eq!((rig.run(3000), rig.members()), (1, Vec::from_iter(1..6)), "at {share}");
    }
}

/// It has the hot key, so it loses the most time. Its probes are slow only for a moment.
#[test]
fn a_busy_worker_in_such_a_crowd_stays() {
    let mut rig = rig(6, 1);
    rig.workers.iter_mut().for_each(|it| (it.engine_share, it.cpu_probe_share) = (0.8, 0.95));
    rig.workers[0].engine_share = 0.56;
    for _ in 0..20 {
        for (share, millis) in [(0.35, 500), (0.95, 2500)] {
            rig.workers[0].cpu_probe_share = share;
            assert_eq!(rig.run(millis), 0);
        }
    }
}
