//! The log or the store fails all workers alike, but not all at once. Nobody may be evicted for that.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join;

use crate::network::{NetworkFault, Node};
use crate::world::World;
use crate::{Run, nemesis, scenario, worker};

const FAULT_TIME: Duration = Duration::from_secs(60);

/// Runs one seed.
pub fn flaky(seed: u64, trace: bool) -> Run {
    run(seed, trace, None)
}

/// `forced` is a service and the percentage of the time in which it fails, in place of the seed's.
fn run(seed: u64, trace: bool, forced: Option<(Node, usize)>) -> Run {
    let configure = |world: &mut World| {
        // Among fewer, chance alone can fail just one worker for seconds, which is a real cut.
        world.config.workers = 6 + seed as usize % 5;
        world.config.partitions = 32;
        world.audits_fail.set(Some(false));
        world.size.set(world.config.workers);
        world.bad_calls = worker::BadCalls::default();
    };
    crate::simulate(seed, trace, configure, |world| play(world, forced))
}

async fn play(world: Rc<World>, forced: Option<(Node, usize)>) {
    let workers = world.config.workers;
    nemesis::resize(&world, workers);
    (0..world.config.coordinators).for_each(|index| world.start_coordinator(index));
    scenario::settle(&world).await;
    world.act_as_client(0, world.scheduler.now() + world.millis(0..3000)).await;

    let service = if world.one_in(3) { Node::Log } else { Node::Store };
    let (percent, in_turns) = (10 + world.below(86), world.one_in(4));
    let ((service, percent), in_turns) =
        forced.map_or(((service, percent), in_turns), |forced| (forced, false));
    world.trace(format_args!("fault: {service:?} fails {percent}%, in turns: {in_turns}"));
    let end = world.scheduler.now() + FAULT_TIME;
    let flake = async {
        for round in (0..).take_while(|_| world.scheduler.now() < end) {
            let fails = |worker: &usize| {
                if in_turns { *worker != round % workers } else { world.below(100) < percent }
            };
            let cut = |worker| NetworkFault::BrokenLink(Node::Worker(worker), service);
            let troubles = (0..workers).filter(fails).map(cut).collect();
            world.network.borrow_mut().troubles = troubles;
            world.sleep_random(if in_turns { 1000..5000 } else { 100..400 }).await;
            if world.log.borrow().control.view().is_some_and(|it| it.members.len() < workers) {
                world.fail(format!("a flaky {service:?} caused an eviction"));
            }
        }
        world.network.borrow_mut().troubles.clear();
    };
    join(world.act_as_client(1, end), flake).await;
    let _watchdog = scenario::start_watchdog(&world, scenario::REJOIN_TIMEOUT);
    scenario::settle(&world).await;
    scenario::audit(&world).await;
    scenario::conclude(&world).await;
}

#[test]
fn a_service_that_is_flaky_for_all_evicts_nobody() {
    assert_eq!(crate::survey_of(flaky, 0..24, usize::MAX).failures, Default::default());
}

#[test]
fn a_log_that_nearly_always_fails_evicts_nobody() {
    assert_eq!(flaky(4_208_348, false).failure, None);
    let forced = |seed, trace| run(seed, trace, Some((Node::Log, 92 + seed as usize % 4)));
    assert_eq!(crate::survey_of(forced, 0..24, usize::MAX).failures, Default::default());
}
