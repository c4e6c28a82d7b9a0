//! The cluster's time: how workers and coordinators pass it on, when it may stand still, and the operator
//! who ends that. [`additions`](mod@crate::additions) checks the time that does move.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::time::{CarriedTime, LastSends, Standstill, TimeConfirmation};
use epochwright_cluster::worker::Now;
use epochwright_cluster::{ControlRecord, Cut, Member, View};
use futures::future::join;

use crate::additions::{Clocks, MAX_AGE, TRUE_CLOCK};
use crate::log::Stream;
use crate::network::Node;
use crate::world::World;
use crate::{Run, events, timers};

const HEARTBEAT_GAP: Duration = Duration::from_millis(100);
const OPERATOR_GAP: Duration = Duration::from_millis(500);
const HOUR_MICROS: i64 = 3_600_000_000;

/// What a coordinator's process keeps of the time.
#[derive(Default)]
pub(crate) struct CoordinatorTime {
    carried: CarriedTime,
    /// By the worker's incarnation.
    answers: BTreeMap<u64, LastSends>,
    /// How far its monotonic clock has jumped.
    jump: Duration,
}

/// Runs one seed with timers, reads and IDs that expire, in which the whole cluster stops now and then.
pub fn full_stops(seed: u64, trace: bool) -> Run {
    let reshape = |world: &mut World| {
        timers::add_timers(world, seed);
        world.config.has_additions = true;
        (world.config.workers, world.config.hosts) = (3 + seed as usize % 3, usize::MAX);
    };
    let play = async |world: Rc<World>| {
        join(events::play(Rc::clone(&world)), stop_and_start(&world)).await;
    };
    crate::simulate(seed, trace, reshape, play)
}

/// One machine comes back before the others, often with a wrong clock. The coordinators are lost too, or
/// survive, or survive with monotonic clocks that jump.
async fn stop_and_start(world: &Rc<World>) {
    const LONGEST_ROUND: Duration = Duration::from_secs(2);
    loop {
        world.sleep_random(500..2000).await;
        if world.scheduler.now() + LONGEST_ROUND > world.config.fault_period {
            return;
        }
        world.trace(format_args!("every machine stops"));
        (0..world.size.get()).for_each(|index| world.kill_worker(index, true));
        match world.below(3) {
            0 => (0..world.config.coordinators).for_each(|index| world.start_coordinator(index)),
            1 => {
                world.clocks.borrow_mut().has_jumped = true;
                for coordinator in world.coordinators.borrow().values() {
                    coordinator.time.borrow_mut().jump += Duration::from_secs(60);
                }
            }
            _ => {}
        }
        world.sleep_random(0..1500).await;
        let first = world.below(world.size.get());
        world.start_worker(first);
        if let Some(worker) = world.live_worker(first).filter(|_| world.one_in(2)) {
            let hours = [-1, 1, 24 * 365][world.below(3)];
            worker.clock.set(TRUE_CLOCK.saturating_add_signed(hours * HOUR_MICROS));
            world.clocks.borrow_mut().wrong.insert(worker.member.machine().into());
        }
        world.sleep_random(500..4000).await;
        (0..world.size.get()).for_each(|index| world.start_worker(index));
    }
}

/// What heartbeats and their answers do for the time. No network fault touches these.
pub(crate) async fn pass_on(world: Rc<World>) {
    loop {
        world.scheduler.sleep(HEARTBEAT_GAP).await;
        let elapsed = world.scheduler.now();
        let (workers, coordinators) = (world.workers.borrow(), world.coordinators.borrow());
        for worker in workers.values().filter(|it| !(it.scope.has_ended() || it.scope.is_paused()))
        {
            let (now, mut heard) =
                (worker.now(elapsed), worker.coordinator_times.borrow().to_vec());
            heard.resize(coordinators.len(), CarriedTime::default());
            for (coordinator, heard) in coordinators.values().zip(&mut heard) {
                if !(coordinator.scope.has_ended() || coordinator.scope.is_paused()) {
                    let CoordinatorTime { carried, answers, jump } =
                        &mut *coordinator.time.borrow_mut();
                    let unix_micros = TRUE_CLOCK + elapsed.as_micros() as u64;
                    let there = Now { elapsed: elapsed + *jump, unix_micros };
                    let answers = answers.entry(worker.member.incarnation).or_default();
                    let time = carried.answer(worker.time.get().news(now), answers, there);
                    heard.take_answer(time, now, now);
                }
            }
            if heard.iter().chain([&worker.time.get()]).any(|it| it.read(now).is_some()) {
                world.clocks.borrow_mut().told.entry(worker.member.incarnation).or_insert(elapsed);
            }
            worker.coordinator_times.replace(heard.into());
        }
    }
}

/// Ends each standstill that outlasts the faults. It sets the clocks and confirms them, except that it
/// may confirm wrong ones if most have been wrong, so that the time also makes long jumps.
pub(crate) async fn operate(world: Rc<World>) {
    loop {
        world.scheduler.sleep(OPERATOR_GAP).await;
        let standstill = world.log.borrow().control.time().standstill;
        let Some(standstill) = standstill.filter(|_| !world.is_fault_period()) else { continue };
        let clocks = match standstill {
            Standstill::ClocksFarAhead { clocks }
                if world.clocks.borrow().may_have_misled && world.one_in(2) =>
            {
                clocks
            }
            _ => {
                world.workers.borrow().values().for_each(|worker| worker.clock.set(TRUE_CLOCK));
                TRUE_CLOCK + world.scheduler.now().as_micros() as u64
            }
        };
        let record =
            ControlRecord::TimeConfirmation(TimeConfirmation { clocks, may_run_ahead: true });
        drop(world.append(Node::Coordinator(0), Stream::Control, record.encode().into()));
    }
}

impl World {
    /// The time stands still only for lack of evidence. `began` is when the epoch's last worker began it.
    pub(crate) fn check_standstill(
        &self,
        clocks: &Clocks,
        view: &View,
        cut: &Cut,
        began: Duration,
    ) {
        self.count("epochs in which the time stood still");
        let wrong =
            clocks.wrong.iter().filter(|it| clocks.hosts[&view.number].contains(*it)).count();
        let most_are_right = 2 * (usize::from(view.machines()) - wrong) > clocks.machines;
        let was_told =
            |it: &Member| clocks.told.get(&it.incarnation).is_some_and(|at| *at + MAX_AGE < began);
        let is_carried =
            clocks.wrong.is_empty() && !clocks.has_jumped && view.members.iter().any(was_told);
        // A pause between two workers' readings makes right clocks disagree.
        let is_prompt = self.scheduler.now() - began < MAX_AGE;
        if (most_are_right || is_carried) && is_prompt && !clocks.may_have_misled {
            self.fail(format!(
                "the time stood still in epoch {}, although it was known",
                cut.epoch
            ));
        }
    }
}

#[test]
fn a_clock_that_jumps_just_after_its_confirmation_does_not_move_the_time() {
    use crate::{nemesis, scenario};

    let configure = |world: &mut World| {
        (world.config.workers, world.config.hosts) = (3, usize::MAX);
        // The operator of other runs acts only after this.
        world.config.fault_period = Duration::from_secs(3600);
        world.config.settings = Default::default();
        world.size.set(3);
    };
    let play = async |world: Rc<World>| {
        let _watchdog = scenario::start_watchdog(&world, Duration::from_secs(60));
        nemesis::resize(&world, 3);
        world.start_coordinator(0);
        scenario::settle(&world).await;
        nemesis::resize(&world, 0);
        world.coordinators.borrow()[&0].scope.end();
        world.start_coordinator(0);
        world.start_worker(0);
        while world.log.borrow().control.time().standstill.is_none() {
            world.sleep_random(50..100).await;
        }

        let clocks = TRUE_CLOCK + world.scheduler.now().as_micros() as u64;
        let record = TimeConfirmation { clocks, may_run_ahead: true };
        let worker = world.live_worker(0).expect("it was started");
        worker.clock.set(TRUE_CLOCK + 5_000_000);
        world.clocks.borrow_mut().wrong.insert(worker.member.machine().into());
        let record = ControlRecord::TimeConfirmation(record).encode().into();
        world.append(Node::Coordinator(0), Stream::Control, record).await;
        world.scheduler.sleep(Duration::from_secs(2)).await;
        world.conclude(Ok(()));
    };
    assert_eq!(crate::simulate(0, false, configure, play).failure, None);
}
