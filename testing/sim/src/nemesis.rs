//! The faults. Each is injected, lasts for a while, and is then healed. They overlap freely.

use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::worker::Pressure;
use epochwright_cluster::{ControlRecord, Intent, next_view};
use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;

use crate::clients::GATEWAYS;
use crate::log::Stream;
use crate::network::{NetworkFault, Node};
use crate::scenario::RunConfig;
use crate::scheduler::Scope;
use crate::upgrade::Luck;
use crate::world::World;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    PowerCut,
    Pause,
    /// One machine after another pauses, each for about as long as the shortest timeout.
    Stalls,
    Slowness,
    /// All workers are short of CPU, and each sometimes loses the log or the store.
    Starvation,
    ClockJump,
    ShortOfMemory,
    CoordinatorCrash,
    CoordinatorPause,
    /// One link, in one direction or both.
    BrokenLink,
    /// One node from all others, in one direction or both.
    Isolation,
    /// Two sides, which both reach the log and the store.
    Split,
    Delay,
    Loss,
    LogTrouble,
    StoreTrouble,
    Resize,
    /// Workers start, or are told to stop, and often one side crashes in mid-move.
    Move,
    RestartAll,
    /// The cluster is drained and started with another version, and the drain often ends too soon.
    Upgrade,
    /// Workers of another version start beside the members, and are asked to take over.
    Handover,
    /// A view with no reason, since no answer may depend on a coordinator being right.
    ArbitraryView,
    /// An intent with no reason, which shuffles the partitions and may be called ready too soon.
    Shuffle,
    /// One of the faults that aim at [standbys](mod@crate::standbys).
    AtStandbys,
    /// One of those that aim at a [change of owners](mod@crate::owners).
    AtOwners,
    /// One of those that aim at [copies from peers](mod@crate::copies).
    AtCopies,
}

use Fault::*;

#[rustfmt::skip]
const FAULTS: [Fault; 23] = [
    Crash, PowerCut, Pause, Slowness, ClockJump, CoordinatorCrash, CoordinatorPause, BrokenLink, Isolation,
    Split, Delay, Loss, LogTrouble, StoreTrouble, Resize, Move, RestartAll, ArbitraryView,
    Shuffle, ShortOfMemory, Upgrade, Starvation, Stalls,
];

/// Starts faults until `end`, and returns when all are over.
pub(crate) async fn inject_faults(world: &Rc<World>, end: Duration) {
    // Each run uses only some kinds of fault, so that each kind occurs repeatedly.
    let mut kinds = Vec::from_iter(FAULTS.into_iter().filter(|_| world.one_in(3)));
    kinds.push(FAULTS[world.below(FAULTS.len())]);
    if world.config.has_room {
        kinds.extend(vec![AtStandbys; kinds.len().div_ceil(2)]);
    }
    if world.config.hands_over {
        kinds.extend(vec![AtOwners; kinds.len().div_ceil(2)]);
    }
    if world.config.aims_at_copies {
        kinds.extend(vec![AtCopies; kinds.len()]);
    }
    if world.releases.has_handovers {
        kinds.extend(vec![Handover; kinds.len()]);
    }
    let (episodes, mut start) = (FuturesUnordered::new(), world.millis(0..1500));
    while start < end {
        let fault = kinds[world.below(kinds.len())];
        episodes.push(async move {
            world.scheduler.sleep(start).await;
            if world.one_in(4) {
                await_recovery(world).await;
            }
            world.trace(format_args!("fault: {fault:?}"));
            world.count("faults");
            strike(world, fault).await;
        });
        start += world.millis(0..world.config.fault_gap_millis);
    }
    let end_of_handovers = world.config.hands_over.then(|| world.scheduler.now() + end);
    let handovers = crate::owners::hand_over_until(world, end_of_handovers);
    join(join(episodes.count(), world.trouble_gateways(end)), handovers).await;
}

/// Chance alone would seldom hit the moments after a new view.
pub(crate) async fn await_recovery(world: &World) {
    let view = || world.log.borrow().control.view_number();
    let (before, limit) = (view(), world.scheduler.now() + Duration::from_secs(1));
    while view() == before && world.scheduler.now() < limit {
        world.sleep_random(0..20).await;
    }
}

/// Waits until a random point in a compaction, a clean-up or a fetch, which chance alone would
/// seldom hit.
async fn await_store_task(world: &World, victim: usize) {
    let is_idle = || world.live_worker(victim).is_some_and(|w| w.tasks.borrow().is_empty());
    let limit = world.scheduler.now() + Duration::from_secs(1);
    while is_idle() && world.scheduler.now() < limit {
        world.sleep_random(0..5).await;
    }
    world.scheduler.sleep(world.config.store_latency * world.below(8) as u32).await;
}

async fn strike(world: &Rc<World>, fault: Fault) {
    let victim = victim(world);
    if matches!(fault, Crash | PowerCut) && world.one_in(2) {
        await_store_task(world, victim).await;
    }
    let worker = world.live_worker(victim);
    let coordinator = world.below(world.config.coordinators);
    let coordinator_scope = || Rc::clone(&world.coordinators.borrow()[&coordinator].scope);
    let nodes = nodes(world);
    let any_node = || nodes[world.below(nodes.len())];
    match (fault, worker) {
        (Crash | PowerCut, _) => {
            world.kill_worker(victim, matches!(fault, Crash));
            last(world).await;
            if victim < world.size.get() {
                world.start_worker(victim);
            }
        }
        (Pause, Some(worker)) => {
            world.trace(format_args!("Worker({victim}): pauses"));
            pause(world, &worker.scope).await;
        }
        (Slowness, Some(worker)) => {
            worker.slowdown.set(10);
            world.sleep_random(0..8000).await;
            worker.slowdown.set(1);
        }
        (ClockJump, Some(worker)) => {
            worker.clock.set(world.below(1 << 51) as u64);
            world.clocks.borrow_mut().wrong.insert(worker.member.machine().into());
        }
        (ShortOfMemory, Some(worker)) => {
            worker.set_pressure(if world.one_in(2) { Pressure::Short } else { Pressure::Full });
            last(world).await;
            worker.set_pressure(Pressure::Low);
        }
        (Pause | Slowness | ShortOfMemory | ClockJump, None) => {}
        (Stalls, _) => stalls(world).await,
        (Starvation, _) => starve(world).await,
        (CoordinatorCrash, _) => {
            coordinator_scope().end();
            last(world).await;
            world.start_coordinator(coordinator);
        }
        (CoordinatorPause, _) => pause(world, &coordinator_scope()).await,
        (BrokenLink, _) => {
            trouble(world, cuts(world, &[Node::Worker(victim)], &[any_node()])).await
        }
        (Isolation, _) => {
            let node = if world.one_in(2) { Node::Worker(victim) } else { any_node() };
            trouble(world, cuts(world, &[node], &nodes)).await;
        }
        (Split, _) => {
            let machines = nodes.iter().filter(|node| **node < Node::Log);
            let (these, those): (Vec<_>, Vec<_>) = machines.partition(|_| world.one_in(2));
            trouble(world, cuts(world, &these, &those)).await;
        }
        (Delay, _) => {
            trouble(world, vec![NetworkFault::Delay(any_node(), world.millis(0..300))]).await
        }
        (Loss, _) => trouble(world, vec![NetworkFault::Loss(any_node(), world.below(50))]).await,
        (LogTrouble | StoreTrouble, _) => {
            let node = if matches!(fault, LogTrouble) { Node::Log } else { Node::Store };
            if node == Node::Log {
                world.change_leader();
            }
            trouble(world, vec![NetworkFault::Loss(node, [5, 20, 50, 100][world.below(4)])]).await;
        }
        (Resize, _) => resize(world, world.size.get().max(3) - 2 + world.below(5)),
        (Move, _) => planned_move(world).await,
        (RestartAll, _) => restart_all(world).await,
        (Upgrade, _) => crate::upgrade::upgrade(world).await,
        (Handover, _) => crate::upgrade::hand_over(world, Luck::Bad).await,
        (ArbitraryView, _) => arbitrary_view(world),
        (AtOwners, _) => crate::owners::strike(world).await,
        (AtCopies, _) => crate::copies::strike(world).await,
        (AtStandbys, _) => crate::standbys::strike(world).await,
        (Shuffle, _) => shuffle(world).await,
    }
}

/// Kills every worker and coordinator, and starts some other number of workers.
pub(crate) async fn restart_all(world: &Rc<World>) {
    resize(world, 0);
    world.coordinators.borrow().values().for_each(|coordinator| coordinator.scope.end());
    world.sleep_random(0..500).await;
    let size = RunConfig::draw_workers(&mut world.rng.borrow_mut());
    resize(world, size);
    (0..world.config.coordinators).for_each(|index| world.start_coordinator(index));
}

async fn stalls(world: &World) {
    for _ in 0..=world.below(6) {
        let Some(victim) = world.live_worker(victim(world)) else { continue };
        let workers = (0..world.size.get()).filter_map(|index| world.live_worker(index));
        let is_alone = world.config.hosts == 1;
        let stalled = Vec::from_iter(workers.filter(|it| {
            if is_alone {
                it.member == victim.member
            } else {
                it.member.machine() == victim.member.machine()
            }
        }));
        let view = world.log.borrow().control.view_number();
        stalled.iter().for_each(|worker| worker.scope.pause());
        world.sleep_random(40..600).await;
        stalled.iter().for_each(|worker| worker.scope.resume());
        if world.log.borrow().control.view_number() > view {
            world.count("views in a short stall");
        }
        world.sleep_random(0..500).await;
    }
}

async fn starve(world: &World) {
    let end = world.scheduler.now() + world.millis(0..8000);
    let suffer = async |index| {
        while world.scheduler.now() < end {
            let Some(worker) = world.live_worker(index) else { return };
            worker.slowdown.set(2 + world.below(19) as u32);
            world.sleep_random(0..2000).await;
            let service = [Node::Log, Node::Store][world.below(2)];
            trouble(world, vec![NetworkFault::BrokenLink(service, Node::Worker(index))]).await;
            worker.slowdown.set(1);
        }
    };
    join_all((0..world.size.get()).map(suffer)).await;
}

pub(crate) async fn planned_move(world: &Rc<World>) {
    let (before, view) = (world.size.get(), world.log.borrow().control.view_number());
    let size = (before.max(2) - 2 + world.below(5)).max(1);
    let stopping = Vec::from_iter((size..before).filter_map(|index| world.live_worker(index)));
    (size..before).for_each(|index| world.request_shutdown(index));
    (before..size).for_each(|index| world.start_worker(index));
    world.size.set(size);

    if world.one_in(2) {
        // Anywhere in the move, or else in the moments around its view.
        let limit = world.scheduler.now() + world.millis(300..3000);
        while world.log.borrow().control.view_number() == view && world.scheduler.now() < limit {
            world.sleep_random(0..10).await;
        }
        world.count("crashes in a move");
        world.kill_worker(world.below(before.max(size)), !world.one_in(4));
    }
    // The period without faults must not begin while a worker that it relies on is still shutting
    // down.
    while stopping.iter().any(|worker| !worker.scope.has_ended()) {
        world.sleep_random(10..50).await;
    }
    (0..world.size.get()).for_each(|index| world.start_worker(index));
}

pub(crate) fn resize(world: &Rc<World>, size: usize) {
    let machines = world.workers.borrow().len();
    (size..machines).for_each(|index| world.kill_worker(index, true));
    (0..size).for_each(|index| world.start_worker(index));
    world.size.set(size.max(1));
}

/// Often the member that appends the cuts.
fn victim(world: &World) -> usize {
    let log = world.log.borrow();
    let cut_writer = log.staffed_view().and_then(|view| view.members[0].name.parse().ok());
    cut_writer.filter(|_| world.one_in(3)).unwrap_or_else(|| world.below(world.size.get()))
}

pub(crate) fn nodes(world: &World) -> Vec<Node> {
    let workers = (0..world.size.get()).map(Node::Worker);
    let coordinators = (0..world.config.coordinators).map(Node::Coordinator);
    let gateways = (0..GATEWAYS).map(Node::Gateway);
    workers.chain(coordinators).chain(gateways).chain([Node::Log, Node::Store]).collect()
}

pub(crate) fn cuts(world: &World, these: &[Node], those: &[Node]) -> Vec<NetworkFault> {
    let directions = [0..1, 1..2, 0..2, 0..2][world.below(4)].clone();
    let pairs = these.iter().flat_map(|a| those.iter().map(move |b| (*a, *b)));
    let both = pairs.map(|(a, b)| [NetworkFault::BrokenLink(a, b), NetworkFault::BrokenLink(b, a)]);
    both.flat_map(|both| both[directions.clone()].to_vec()).collect()
}

/// Too short to be noticed, about as long as the timeouts, or well beyond them.
pub(crate) async fn last(world: &World) {
    world.sleep_random([0..100, 100..1500, 1500..4000][world.below(3)].clone()).await;
}

pub(crate) async fn pause(world: &World, scope: &Scope) {
    scope.pause();
    last(world).await;
    scope.resume();
}

pub(crate) async fn trouble(world: &World, troubles: Vec<NetworkFault>) {
    world.trace(format_args!("begins: {troubles:?}"));
    world.network.borrow_mut().troubles.extend(&troubles);
    last(world).await;
    world.trace(format_args!("ends: {troubles:?}"));
    let present = &mut world.network.borrow_mut().troubles;
    for trouble in troubles {
        present.swap_remove(present.iter().position(|t| *t == trouble).expect("it was added"));
    }
}

fn arbitrary_view(world: &Rc<World>) {
    let workers = world.workers.borrow();
    let chosen = workers.values().filter(|w| !w.scope.has_ended() && !world.one_in(3));
    let members = Vec::from_iter(chosen.map(|worker| worker.member.clone()));
    if !members.is_empty() {
        let view = next_view(
            world.log.borrow().control.members().as_ref(),
            members,
            world.config.partitions,
            world.secrets[0],
        );
        let record = ControlRecord::View(view).encode().into();
        drop(world.append(Node::Coordinator(0), Stream::Control, record));
    }
}

pub(crate) async fn shuffle(world: &Rc<World>) {
    let members = world.log.borrow().control.members();
    let Some(mut view) = members.filter(|it| !it.members.is_empty()) else { return };
    view.number += 1;
    for owner in view.placement.owners.iter_mut().filter(|_| world.one_in(2)) {
        *owner = world.below(view.members.len()) as u16;
    }
    for ready in [false, true] {
        let record = ControlRecord::Intent(Intent { view: view.clone(), ready }).encode().into();
        drop(world.append(Node::Coordinator(0), Stream::Control, record));
        world.sleep_random(0..500).await;
    }
}
