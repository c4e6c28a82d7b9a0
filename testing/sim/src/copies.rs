//! Frequent copies from peers, and faults that aim at them.
//!
//! The other faults go on meanwhile, and the owners change often. So copies meet checkpoints, views, upgrades and
//! restores, and most of them soon become owners, whose replies and checkpoints are checked.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join;

use crate::network::{NetworkFault, Node};
use crate::world::World;
use crate::{COPY_SEEDS, HANDOVER_SEEDS, ROOMY_SEEDS, Run, nemesis, owners};

pub(crate) const LENDING: &str = "crashes while lending";
pub(crate) const COPYING: &str = "crashes while copying";

/// Runs one seed of a sequence that takes every kind of run and of application in turn.
pub fn copies(seed: u64, trace: bool) -> Run {
    crate::mixed_from(COPY_SEEDS | HANDOVER_SEEDS | ROOMY_SEEDS, seed, trace)
}

/// Makes some worker need copies, often while the store takes no checkpoint, and strikes one side.
pub(crate) async fn strike(world: &Rc<World>) {
    let cause = async {
        match world.below(3) {
            0 => world
                .live_worker(world.below(world.size.get()))
                .iter()
                .for_each(|it| world.restart(it)),
            1 => nemesis::planned_move(world).await,
            _ => nemesis::shuffle(world).await,
        }
    };
    let outage = async {
        if world.one_in(2) {
            nemesis::trouble(world, vec![NetworkFault::ReadOnlyStore(Node::Store)]).await;
        }
    };
    join(join(cause, outage), interrupt(world)).await;
}

async fn interrupt(world: &Rc<World>) -> Option<()> {
    let (task, limit) =
        ([LENDING, COPYING][world.below(2)], world.scheduler.now() + Duration::from_secs(2));
    let is_at_it =
        |it: &usize| world.live_worker(*it).is_some_and(|it| it.tasks.borrow().contains(&task));
    let victim = loop {
        world.sleep_random(1..4).await;
        if let Some(victim) = (0..world.size.get()).find(is_at_it) {
            break victim;
        }
        (world.scheduler.now() < limit).then_some(())?;
    };
    let worker = world.live_worker(victim)?;
    match world.below(5) {
        0 => world.restart(&worker),
        1 => {
            world.count("pauses in a copy");
            nemesis::pause(world, &worker.scope).await;
        }
        2 => {
            world.count("cuts of the network in a copy");
            let others = nemesis::nodes(world).into_iter().filter(|it| *it != Node::Worker(victim));
            let cuts = nemesis::cuts(world, &[Node::Worker(victim)], &Vec::from_iter(others));
            nemesis::trouble(world, cuts).await;
        }
        _ => {
            owners::hand_over(world)?;
            world.count("handovers in a copy");
        }
    }
    Some(())
}
