//! One worker holds up the others for good, while it answers every ping and passes every probe.
//!
//! Calls and checkpoints must go on all the same. In some runs the log or the store fails for all
//! workers instead, and then nobody may be evicted.

use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::EngineState;
use futures::future::join;

use crate::checker::ClientRequest;
use crate::network::{NetworkFault, Node};
use crate::world::World;
use crate::{Run, nemesis, scenario, worker};

/// How long a fault lasts. That gives an evicted worker the time to return, and to fail again.
const FAULT_TIME: Duration = Duration::from_secs(40);
const MAX_PAUSE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stall {
    Engine(EngineState),
    /// No frames get to it, or from it, or neither.
    Frames,
    /// No frames get from it to one peer.
    OneLink,
    Of(Trouble),
    /// It cannot be heard by any coordinator, and has lost this service.
    Unheard(Node),
    /// It has lost the store together with half of the others.
    SharedStoreCut,
    /// This service takes no writes from anyone.
    Outage(Node),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    StuckInput,
    StuckControl,
    NoAppends,
    ReadOnlyStore,
    StuckStore,
}

const STALLS: [Stall; 14] = [
    Stall::Engine(EngineState::Blocked),
    Stall::Engine(EngineState::Computing),
    Stall::Frames,
    Stall::OneLink,
    Stall::Of(Trouble::StuckInput),
    Stall::Of(Trouble::StuckControl),
    Stall::Of(Trouble::NoAppends),
    Stall::Of(Trouble::ReadOnlyStore),
    Stall::Of(Trouble::StuckStore),
    Stall::Unheard(Node::Log),
    Stall::Unheard(Node::Store),
    Stall::SharedStoreCut,
    Stall::Outage(Node::Log),
    Stall::Outage(Node::Store),
];

/// Runs one seed. Consecutive seeds take the kinds of stall in turn.
pub fn stalls(seed: u64, trace: bool) -> Run {
    let stall = STALLS[seed as usize % STALLS.len()];
    let configure = |world: &mut World| {
        world.config.workers = world.config.workers.max(2);
        if stall == Stall::SharedStoreCut {
            // Fewer workers without the store are soon evicted by their probes.
            (world.config.workers, world.config.partitions) = (6, 32);
        }
        // A lost checkpoint would rightly keep a worker that cannot save from being evicted.
        world.audits_fail.set(Some(false));
        world.size.set(world.config.workers);
        world.bad_calls = worker::BadCalls::default();
    };
    crate::simulate(seed, trace, configure, |world| play(world, stall))
}

async fn play(world: Rc<World>, stall: Stall) {
    world.trace(format_args!("{:?}", world.config));
    nemesis::resize(&world, world.config.workers);
    (0..world.config.coordinators).for_each(|index| world.start_coordinator(index));
    scenario::settle(&world).await;
    world.act_as_client(0, world.scheduler.now() + world.millis(0..3000)).await;

    let view = world.log.borrow().control.view().expect("it has settled").clone();
    let mut members = Vec::from_iter(view.members.iter().map(worker::machine_of));
    let first = if world.one_in(3) { 0 } else { world.below(members.len()) };
    members.rotate_left(first);
    let process = world.live_worker(members[0]).expect("nothing has failed");
    world.trace(format_args!("fault: {stall:?} of Worker({})", members[0]));
    if let Stall::Engine(state) = stall {
        process.engine.set(state);
    }
    let troubles = troubles(&world, stall, &members);
    world.network.borrow_mut().troubles = troubles;

    if let Stall::Outage(_) = stall {
        let end = world.scheduler.now() + FAULT_TIME;
        let heal = async {
            world.scheduler.sleep(FAULT_TIME).await;
            world.network.borrow_mut().troubles.clear();
            world.sleep_random(3000..3001).await;
        };
        join(world.act_as_client(1, end), heal).await;
        if world.log.borrow().control.view().is_some_and(|it| it.members != view.members) {
            world.fail(format!("{stall:?} caused an eviction"));
        }
    } else {
        // The stall then meets a recovery.
        let crash = async {
            if members.len() > 3 && (world.one_in(2) || stall == Stall::SharedStoreCut) {
                world.sleep_random(0..6000).await;
                world.kill_worker(members[members.len() - 1], true);
            }
        };
        let end = world.scheduler.now() + FAULT_TIME;
        join(crash, keep_committing(&world, stall, end)).await;
    }
    world.trace(format_args!("calm"));
    process.engine.set(EngineState::Responsive);
    world.network.borrow_mut().troubles.clear();
    nemesis::resize(&world, world.size.get());
    let _watchdog = scenario::start_watchdog(&world, scenario::REJOIN_TIMEOUT);
    scenario::settle(&world).await;
    scenario::audit(&world).await;
    scenario::conclude(&world).await;
}

/// The victim is the first of `members`.
fn troubles(world: &World, stall: Stall, members: &[usize]) -> Vec<NetworkFault> {
    use NetworkFault::*;
    let workers = || members.iter().copied().map(Node::Worker);
    let victim = Node::Worker(members[0]);
    match stall {
        Stall::Engine(_) => Vec::new(),
        Stall::Frames => {
            let directions = [0..1, 1..2, 0..2][world.below(3)].clone();
            let both = workers().map(|peer| [NoFrames(victim, peer), NoFrames(peer, victim)]);
            both.flat_map(|both| both[directions.clone()].to_vec()).collect()
        }
        Stall::OneLink => vec![NoFrames(victim, Node::Worker(members[1]))],
        Stall::Of(Trouble::StuckInput) => vec![StuckInput(victim)],
        Stall::Of(Trouble::StuckControl) => vec![StuckControl(victim)],
        Stall::Of(Trouble::NoAppends) => vec![NoAppends(victim)],
        Stall::Of(Trouble::ReadOnlyStore) => vec![ReadOnlyStore(victim)],
        Stall::Of(Trouble::StuckStore) => vec![StuckStore(victim)],
        Stall::Unheard(service) => {
            let lost = (0..world.config.coordinators).map(Node::Coordinator).chain([service]);
            lost.flat_map(|it| [BrokenLink(victim, it), BrokenLink(it, victim)]).collect()
        }
        Stall::SharedStoreCut => {
            workers().take(members.len() / 2).map(|it| BrokenLink(it, Node::Store)).collect()
        }
        Stall::Outage(Node::Log) => vec![NoAppends(Node::Log)],
        Stall::Outage(_) => vec![ReadOnlyStore(Node::Store)],
    }
}

/// Sends one call after another until `end`. Each must be answered in time, and so must the next
/// checkpoint come.
async fn keep_committing(world: &Rc<World>, stall: Stall, end: Duration) {
    let checkpoint = || world.log.borrow().control.checkpoint().map(|it| it.epoch);
    let deadline = |what: &'static str| {
        let (guard, world) = (Rc::new(()), Rc::clone(world));
        let watched = Rc::downgrade(&guard);
        Rc::clone(&world).scheduler.after(MAX_PAUSE, move || {
            if watched.strong_count() > 0 {
                world.fail(format!("{stall:?} held up {what} for {MAX_PAUSE:?}"));
            }
        });
        guard
    };
    let mut last = (checkpoint(), deadline("a checkpoint"));
    for number in (0..).take_while(|_| world.scheduler.now() < end) {
        let _deadline = deadline("a call");
        let call = Some(world.application.random_call(&mut world.rng.borrow_mut()));
        world
            .send_until_answered(vec![ClientRequest { id: format!("stall-{number}"), call }])
            .await;
        world.sleep_random(0..800).await;
        if checkpoint() != last.0 {
            last = (checkpoint(), deadline("a checkpoint"));
        }
    }
}

#[test]
fn no_worker_holds_up_the_others_for_long_and_an_outage_evicts_nobody() {
    let survey = crate::survey_of(stalls, 0..4 * STALLS.len() as u64, usize::MAX);
    assert_eq!(survey.failures, Default::default());
}

#[test]
fn a_reader_that_cannot_append_its_screened_batch_is_evicted() {
    assert_eq!(stalls(881_026, false).failure, None);
}

#[test]
fn moves_by_load_do_not_keep_a_worker_that_cannot_save() {
    assert_eq!(stalls(9_101_295, false).failure, None);
}

#[test]
fn calls_commit_through_minutes_without_a_checkpoint_and_a_crash_at_their_end() {
    let configure = |world: &mut World| {
        (world.config.workers, world.config.latency) = (3, Duration::from_millis(5));
        world.config.settings = Default::default();
        world.audits_fail.set(Some(false));
        world.size.set(3);
        world.bad_calls = worker::BadCalls::default();
    };
    let play = async |world: Rc<World>| {
        nemesis::resize(&world, 3);
        world.start_coordinator(0);
        scenario::settle(&world).await;
        world.scheduler.sleep(Duration::from_secs(2)).await;
        world.network.borrow_mut().troubles.push(NetworkFault::ReadOnlyStore(Node::Store));
        let end = world.scheduler.now() + Duration::from_secs(180);
        for number in (0..).take_while(|_| world.scheduler.now() < end) {
            let _watchdog = scenario::start_watchdog(&world, Duration::from_secs(10));
            let call = Some(world.application.random_call(&mut world.rng.borrow_mut()));
            world
                .send_until_answered(vec![ClientRequest { id: format!("call-{number}"), call }])
                .await;
        }
        (0..3).for_each(|worker| world.kill_worker(worker, true));
        world.network.borrow_mut().troubles.clear();
        nemesis::resize(&world, 3);
        let _watchdog = scenario::start_watchdog(&world, MAX_PAUSE);
        scenario::settle(&world).await;
        scenario::audit(&world).await;
        scenario::conclude(&world).await;
    };
    assert_eq!(crate::simulate(0, false, configure, play).failure, None);
}
