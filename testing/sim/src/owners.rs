//! Frequent [handovers](Handover), mostly among the holders of each partition, and faults that aim at them.
//!
//! They come at any moment and for no reason, since no answer may depend on a coordinator being right. The other
//! faults go on meanwhile, so handovers meet checkpoints, compactions, moves, upgrades and restores.

use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::{ControlRecord, Handover, View};

use crate::log::Stream;
use crate::network::{NetworkFault, Node};
use crate::worker::machine_of;
use crate::world::World;
use crate::{HANDOVER_SEEDS, ROOMY_SEEDS, Run, nemesis};

/// Runs one seed of a sequence that takes every kind of run and of application in turn.
pub fn owners(seed: u64, trace: bool) -> Run {
    crate::mixed_from(HANDOVER_SEEDS | ROOMY_SEEDS, seed, trace)
}

pub(crate) async fn hand_over_until(world: &Rc<World>, end: Option<Duration>) {
    let Some(end) = end else { return };
    let longest_gap = [60, 300, 1000][world.below(3)];
    loop {
        world.sleep_random(0..longest_gap).await;
        let in_teams = world.log.borrow().control.home().map_or(0, |it| it.teams.len());
        if in_teams > 0 && world.one_in(4) {
            // The last outputs of some owners reach only the log, which leaves holes in their standbys.
            let unfed = (0..in_teams).filter(|_| world.one_in(2));
            let unfed = Vec::from_iter(unfed.map(|it| NetworkFault::NoFeed(Node::Worker(it))));
            let shared = Rc::clone(world);
            world.scheduler.spawn(async move { nemesis::trouble(&shared, unfed).await });
            world.sleep_random(0..60).await;
        }
        if world.scheduler.now() >= end {
            return;
        }
        hand_over(world);
    }
}

/// Returns the former and the new owner of some partition.
pub(crate) fn hand_over(world: &Rc<World>) -> Option<[usize; 2]> {
    let (record, sides) = {
        let log = world.log.borrow();
        let (view, home) = log.staffed_view().zip(log.control.home())?;
        // A careless one may come too early, or name workers that have no copy. That only costs a home view.
        let is_careless = world.one_in(40);
        let is_running = log.control.last_cut().is_some_and(|cut| cut.view == view.number);
        let has_run =
            log.control.checkpoint().is_some() && (is_running || view.number > home.number);
        if !(is_careless || (has_run && (is_running || world.one_in(4)))) {
            return None;
        }
        let is_wanted = Vec::from_iter(home.members.iter().map(|_| world.one_in(2)));
        let goes_home = world.one_in(6);
        let owners = home.partitions().map(|id| {
            let holds = |it: &u16| {
                let worker = world.live_worker(machine_of(&home.members[usize::from(*it)]));
                worker.is_some_and(|it| it.condition.get().holds.contains(id))
            };
            match home.holders(id).filter(holds).find(|it| is_wanted[usize::from(*it)]) {
                _ if is_careless && world.one_in(8) => world.below(home.members.len()) as u16,
                Some(holder) if !goes_home => holder,
                _ => home.placement.owners[id as usize],
            }
        });
        let handover =
            Handover { number: view.number + 1, owners: owners.collect(), reason: String::new() };
        let id = world.below(handover.owners.len());
        let heir = &home.members[usize::from(handover.owners[id])];
        let sides = [view.owner_of(id as u32)?, heir].map(machine_of);
        match world.one_in(8) {
            true => (ControlRecord::View(with_other_keepers(world, home, handover)), sides),
            false => (ControlRecord::Handover(handover), sides),
        }
    };
    drop(world.append(Node::Coordinator(0), Stream::Control, record.encode().into()));
    Some(sides)
}

/// A new home view that begins with the handover. Some standbys become keepers, whether or not they have their copies.
fn with_other_keepers(world: &World, home: &View, handover: Handover) -> View {
    let mut next = View { number: handover.number, first_owners: handover.owners, ..home.clone() };
    for (keeper, standby) in next.placement.owners.iter_mut().zip(&mut next.standbys) {
        if world.one_in(3) {
            std::mem::swap(keeper, standby);
        }
    }
    View { follows_outage: true, ..next }
}

/// One side of a handover dies, is paused or is cut off, from just before it to just after it.
pub(crate) async fn strike(world: &Rc<World>) {
    let Some(sides) = hand_over(world) else { return };
    let victim = sides[world.below(2)];
    world.scheduler.sleep(world.config.log_latency * world.below(4) as u32).await;
    match (world.below(4), world.live_worker(victim)) {
        (0, _) => {
            world.count("crashes in a handover");
            world.kill_worker(victim, world.one_in(2));
            nemesis::last(world).await;
            if victim < world.size.get() {
                world.start_worker(victim);
            }
        }
        (1, Some(worker)) => {
            world.count("pauses in a handover");
            nemesis::pause(world, &worker.scope).await;
        }
        (2, _) => {
            world.count("cuts of the network in a handover");
            let others = nemesis::nodes(world).into_iter().filter(|it| *it != Node::Worker(victim));
            let cuts = nemesis::cuts(world, &[Node::Worker(victim)], &Vec::from_iter(others));
            nemesis::trouble(world, cuts).await;
        }
        _ => nemesis::trouble(world, vec![NetworkFault::NoFeed(Node::Worker(victim))]).await,
    }
}
