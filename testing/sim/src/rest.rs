//! A cluster that has long been idle spares the store, and still tells one worker's loss of it from an outage.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use crate::network::{NetworkFault, Node};
use crate::world::World;
use crate::{nemesis, scenario, worker};

const WORKERS: usize = 6;

/// Runs `test` in clusters that have begun to rest, and then checks their calls as usual.
fn at_rest(test: impl AsyncFn(&Rc<World>) + Copy + 'static) {
    let configure = |world: &mut World| {
        (world.config.workers, world.config.partitions) = (WORKERS, 16);
        world.config.fault_period = Duration::ZERO;
        world.config.settings.first_recorded_epoch = 0;
        world.config.settings.idle_checkpoint_gap = Duration::from_secs(30);
        world.audits_fail.set(Some(false));
        world.size.set(WORKERS);
        world.bad_calls = worker::BadCalls::default();
    };
    let play = async move |world: Rc<World>| {
        nemesis::resize(&world, WORKERS);
        (0..world.config.coordinators).for_each(|index| world.start_coordinator(index));
        scenario::settle(&world).await;
        world.act_as_client(0, world.scheduler.now() + Duration::from_secs(1)).await;
        while !workers(&world).all(|it| it.condition.get().is_at_rest) {
            assert!(world.scheduler.now().as_secs() < 170, "it does not rest");
            world.sleep_random(500..1000).await;
        }
        world.sleep_random(2000..120_000).await;
        test(&world).await;
        world.network.borrow_mut().troubles.clear();
        let _watchdog = scenario::start_watchdog(&world, scenario::REJOIN_TIMEOUT);
        scenario::settle(&world).await;
        scenario::audit(&world).await;
        scenario::conclude(&world).await;
    };
    for seed in 0..4 {
        assert_eq!(crate::simulate(seed, false, configure, play).failure, None, "seed {seed}");
    }
}

fn workers(world: &World) -> impl Iterator<Item = Rc<worker::Process>> {
    (0..WORKERS).filter_map(|it| world.live_worker(it))
}

fn members(world: &World) -> usize {
    world.log.borrow().control.home().map_or(0, |it| it.members.len())
}

fn cut(world: &World, from: Node, to: Node) {
    world.network.borrow_mut().troubles.push(NetworkFault::BrokenLink(from, to));
}

/// Returns whether a worker is evicted within so many seconds.
async fn evicts_within(world: &World, seconds: u64) -> bool {
    let end = world.scheduler.now() + Duration::from_secs(seconds);
    while members(world) == WORKERS && world.scheduler.now() < end {
        world.sleep_random(50..100).await;
    }
    members(world) < WORKERS
}

#[test]
fn a_cluster_at_rest_seldom_probes_the_store_or_takes_a_checkpoint() {
    at_rest(async |world| {
        // Checkpoints rest later than probes.
        world.scheduler.sleep(Duration::from_secs(90)).await;
        workers(world).for_each(|it| it.store_probes.set(0));
        let mut checkpoints = BTreeSet::new();
        for _ in 0..300 {
            checkpoints.extend(world.log.borrow().control.checkpoint().map(|it| it.epoch));
            world.scheduler.sleep(Duration::from_secs(1)).await;
        }
        let probes = Vec::from_iter(workers(world).map(|it| it.store_probes.get()));
        assert!(probes.iter().all(|count| (4..=7).contains(count)), "{probes:?}");
        assert!((2..=3).contains(&checkpoints.len()), "{checkpoints:?}");
    });
}

#[test]
fn an_outage_during_a_rest_evicts_nobody_even_if_no_coordinator_can_wake_the_workers() {
    for is_deaf in [false, true] {
        at_rest(async move |world| {
            for worker in (0..WORKERS).map(Node::Worker) {
                cut(world, worker, Node::Store);
                (0..3).filter(|_| is_deaf).for_each(|it| cut(world, Node::Coordinator(it), worker));
            }
            assert!(!evicts_within(world, 90).await);
        });
    }
}

#[test]
fn a_worker_that_loses_the_store_during_a_rest_goes_after_its_next_probe() {
    at_rest(async |world| {
        cut(world, Node::Worker(2), Node::Store);
        assert!(evicts_within(world, 65).await);
        assert_eq!(members(world), WORKERS - 1);
    });
}

#[test]
fn a_call_ends_the_rest() {
    at_rest(async |world| {
        cut(world, Node::Worker(2), Node::Store);
        let (client, end) = (Rc::clone(world), world.scheduler.now() + Duration::from_millis(1));
        world.scheduler.spawn(async move { client.act_as_client(1, end).await });
        assert!(evicts_within(world, 5).await);
    });
}
