//! One recovery from a store so slow that it takes longer than the timeout for a stuck load.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;

use crate::network::{NetworkFault, Node};
use crate::scenario::{self, RunConfig};
use crate::world::World;
use crate::{nemesis, worker};

#[test]
fn a_load_that_makes_progress_is_not_evicted() {
    let configure = |world: &mut World| {
        let (snapshots, settings) = (epochwright_snapshot::Tuning::TINY, Default::default());
        let drawn = world.config.clone();
        world.config =
            RunConfig { workers: 3, partitions: 3, batch_calls: 12, snapshots, settings, ..drawn };
        world.size.set(3);
        world.bad_calls = worker::BadCalls::default();
    };
    assert_eq!(crate::simulate(0, false, configure, play).failure, None);
}

async fn play(world: Rc<World>) {
    nemesis::resize(&world, 3);
    world.start_coordinator(0);
    scenario::settle(&world).await;
    let end = world.scheduler.now() + Duration::from_secs(3);
    join_all((0..5).map(|client| world.act_as_client(client, end))).await;

    let view = || world.log.borrow().control.view_number();
    let last_cut_view = || world.log.borrow().control.last_cut().map(|cut| cut.view);
    let (next, began) = (view() + 1, world.scheduler.now());
    world
        .network
        .borrow_mut()
        .troubles
        .push(NetworkFault::Delay(Node::Store, Duration::from_secs(10)));
    nemesis::resize(&world, 2);
    while last_cut_view() < Some(next) {
        assert!(view() <= next, "the load was evicted");
        world.sleep_random(50..100).await;
    }
    assert!(world.scheduler.now() - began > Duration::from_secs(40), "the load was too quick");
    world.network.borrow_mut().troubles.clear();
    scenario::conclude(&world).await;
}
