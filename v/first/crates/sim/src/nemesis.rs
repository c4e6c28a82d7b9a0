//! The faults. Each is an episode that does its harm, waits, and undoes it. They overlap freely.

use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::{ControlRecord, next_view};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::clients::GATEWAYS;
use crate::log::Stream;
use crate::network::{Node, Trouble};
use crate::scenario::Shape;
use crate::scheduler::Scope;
use crate::world::World;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    PowerCut,
    Pause,
    Slowness,
    ClockJump,
    CoordinatorCrash,
    CoordinatorPause,
    /// One link, in one direction or both.
    Cut,
    /// One node from all others, in one direction or both.
    Isolation,
    /// Two sides, which both reach the log and the store.
    Split,
    Delay,
    Loss,
    LogTrouble,
    StoreTrouble,
    Resize,
    RestartAll,
    /// A view with no reason, since no answer may depend on a coordinator being right.
    Whim,
}

use Fault::*;

#[rustfmt::skip]
const FAULTS: [Fault; 17] = [
    Crash, PowerCut, Pause, Slowness, ClockJump, CoordinatorCrash, CoordinatorPause, Cut, Isolation,
    Split, Delay, Loss, LogTrouble, StoreTrouble, Resize, RestartAll, Whim,
];

/// Starts faults until `end`, and returns when all are over.
pub(crate) async fn rage(world: &Rc<World>, end: Duration) {
    // With only some kinds in each run, each gets to pile up.
    let mut kinds = Vec::from_iter(FAULTS.into_iter().filter(|_| world.one_in(3)));
    kinds.push(FAULTS[world.below(FAULTS.len())]);
    let (mut episodes, mut start) = (FuturesUnordered::new(), world.millis(0..1500));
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
        start += world.millis(0..world.shape.fault_gap_millis);
    }
    while episodes.next().await.is_some() {}
}

/// Chance alone would seldom hit the moments after a new view.
async fn await_recovery(world: &World) {
    let view = || world.log.borrow().control.view_number();
    let (before, limit) = (view(), world.scheduler.now() + Duration::from_secs(1));
    while view() == before && world.scheduler.now() < limit {
        world.linger(0..20).await;
    }
}

async fn strike(world: &Rc<World>, fault: Fault) {
    let victim = victim(world);
    let worker = world.live_worker(victim);
    let coordinator = world.below(world.shape.coordinators);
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
            world.linger(0..8000).await;
            worker.slowdown.set(1);
        }
        (ClockJump, Some(worker)) => worker.clock.set(world.below(1 << 51) as u64),
        (Pause | Slowness | ClockJump, None) => {}
        (CoordinatorCrash, _) => {
            coordinator_scope().end();
            last(world).await;
            world.start_coordinator(coordinator);
        }
        (CoordinatorPause, _) => pause(world, &coordinator_scope()).await,
        (Cut, _) => trouble(world, cuts(world, &[Node::Worker(victim)], &[any_node()])).await,
        (Isolation, _) => {
            let node = if world.one_in(2) { Node::Worker(victim) } else { any_node() };
            trouble(world, cuts(world, &[node], &nodes)).await;
        }
        (Split, _) => {
            let machines = nodes.iter().filter(|node| **node < Node::Log);
            let (these, those): (Vec<_>, Vec<_>) = machines.partition(|_| world.one_in(2));
            trouble(world, cuts(world, &these, &those)).await;
        }
        (Delay, _) => trouble(world, vec![Trouble::Delay(any_node(), world.millis(0..300))]).await,
        (Loss, _) => trouble(world, vec![Trouble::Loss(any_node(), world.below(50))]).await,
        (LogTrouble | StoreTrouble, _) => {
            let node = if matches!(fault, LogTrouble) { Node::Log } else { Node::Store };
            trouble(world, vec![Trouble::Loss(node, [5, 20, 50, 100][world.below(4)])]).await;
        }
        (Resize, _) => resize(world, world.size.get().max(3) - 2 + world.below(5)),
        (RestartAll, _) => restart_all(world).await,
        (Whim, _) => whim(world),
    }
}

/// Kills every worker and coordinator, and starts some other number of workers.
pub(crate) async fn restart_all(world: &Rc<World>) {
    resize(world, 0);
    world.coordinators.borrow().values().for_each(|coordinator| coordinator.scope.end());
    world.linger(0..500).await;
    let size = Shape::draw_workers(&mut world.dice.borrow_mut());
    resize(world, size);
    (0..world.shape.coordinators).for_each(|index| world.start_coordinator(index));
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
    let scribe = log.control.view().and_then(|view| view.members[0].name.parse().ok());
    scribe.filter(|_| world.one_in(3)).unwrap_or_else(|| world.below(world.size.get()))
}

fn nodes(world: &World) -> Vec<Node> {
    let workers = (0..world.size.get()).map(Node::Worker);
    let coordinators = (0..world.shape.coordinators).map(Node::Coordinator);
    let gateways = (0..GATEWAYS).map(Node::Gateway);
    workers.chain(coordinators).chain(gateways).chain([Node::Log, Node::Store]).collect()
}

fn cuts(world: &World, these: &[Node], those: &[Node]) -> Vec<Trouble> {
    let directions = [0..1, 1..2, 0..2, 0..2][world.below(4)].clone();
    let pairs = these.iter().flat_map(|a| those.iter().map(move |b| (*a, *b)));
    let both = pairs.map(|(a, b)| [Trouble::Cut(a, b), Trouble::Cut(b, a)]);
    both.flat_map(|both| both[directions.clone()].to_vec()).collect()
}

/// Too short to be noticed, about as long as the timeouts, or well beyond them.
async fn last(world: &World) {
    world.linger([0..100, 100..1500, 1500..4000][world.below(3)].clone()).await;
}

async fn pause(world: &World, scope: &Scope) {
    scope.pause();
    last(world).await;
    scope.resume();
}

async fn trouble(world: &World, troubles: Vec<Trouble>) {
    world.trace(format_args!("begins: {troubles:?}"));
    world.network.borrow_mut().troubles.extend(&troubles);
    last(world).await;
    world.trace(format_args!("ends: {troubles:?}"));
    let present = &mut world.network.borrow_mut().troubles;
    for trouble in troubles {
        present.swap_remove(present.iter().position(|t| *t == trouble).expect("it was added"));
    }
}

fn whim(world: &Rc<World>) {
    let workers = world.workers.borrow();
    let chosen = workers.values().filter(|w| !w.scope.has_ended() && !world.one_in(3));
    let members = Vec::from_iter(chosen.map(|worker| worker.member.clone()));
    if !members.is_empty() {
        let view = next_view(world.log.borrow().control.view(), members, world.shape.partitions);
        let record = ControlRecord::View(view).encode().into();
        drop(world.append(Node::Coordinator(0), Stream::Control, record));
    }
}
