//! Calls that read large values, on workers that have no room to keep any.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::worker::Settings;
use epochwright_engine::testing::{OwnedCall, RandomApplication};

use crate::checker::ClientRequest;
use crate::network::{NetworkFault, Node};
use crate::scenario::{self, RunConfig};
use crate::world::World;
use crate::{nemesis, worker};

const KEYS: u64 = 1000;
const READ: u64 = 0;
const WRITE: u64 = 2;
const READ_AT_RANDOM: u64 = 4;

#[test]
fn a_call_that_reads_another_value_in_every_epoch_finishes() {
    for workers in [1, 3] {
        // With many more epochs, it would sooner or later draw a value that it has just fetched.
        let settings = Settings { epoch_gap: Duration::from_millis(50), ..Settings::default() };
        on_cold_values(workers, settings, async |world| {
            for key in 0..10 {
                finish_within(world, 5, READ_AT_RANDOM, key..key + 1).await;
            }
        });
    }
}

#[test]
fn such_a_call_holds_up_no_others_while_the_store_is_down() {
    on_cold_values(1, Settings::default(), async |world| {
        let outage = NetworkFault::Delay(Node::Store, Duration::from_secs(8));
        world.network.borrow_mut().troubles.push(outage);
        let others = async {
            for key in 0..10 {
                finish_within(world, 2, WRITE, KEYS + key..KEYS + key + 1).await;
                world.sleep_random(300..400).await;
            }
            world.network.borrow_mut().troubles.clear();
        };
        futures::join!(finish_within(world, 20, READ_AT_RANDOM, 0..1), others);
    });
}

#[test]
fn quick_epochs_do_not_shed_calls_before_the_store_can_answer() {
    let settings = Settings { epoch_gap: Duration::ZERO, fetch_bytes: 1, ..Settings::default() };
    on_cold_values(1, settings, async |world| finish_within(world, 12, READ, 0..100).await);
}

/// Writes every key's value, and runs `test` once the workers have dropped them.
fn on_cold_values(
    workers: usize,
    settings: Settings,
    test: impl AsyncFnOnce(&Rc<World>) + 'static,
) {
    let configure = |world: &mut World| {
        world.config = RunConfig {
            workers,
            partitions: 8,
            latency: Duration::from_micros(50),
            log_latency: Duration::from_millis(1),
            store_latency: Duration::from_millis(25),
            settings: Settings { state_bytes: 0, ..settings },
            snapshots: Default::default(),
            fault_period: Duration::ZERO,
            hot_calls: KEYS as usize,
            has_cheap_calls: true,
            ..world.config.clone()
        };
        world.application = Arc::new(RandomApplication::with_random_reads(KEYS));
        world.bad_calls = worker::BadCalls::default();
    };
    let play = async move |world: Rc<World>| {
        world.start_coordinator(0);
        nemesis::resize(&world, workers);
        finish_within(&world, 10, WRITE, 0..KEYS).await;
        world.sleep_random(3000..3001).await;
        test(&world).await;
        scenario::conclude(&world).await;
    };
    assert_eq!(crate::simulate(0, false, configure, play).failure, None);
}

/// Calls a function on each of the keys, in one batch.
async fn finish_within(world: &Rc<World>, seconds: u64, function: u64, keys: std::ops::Range<u64>) {
    let request = |call: OwnedCall| ClientRequest {
        id: format!("{}-{}", call.function, call.key),
        call: Some(call),
    };
    let calls = keys.clone().map(|key| request(world.application.call(function, key, 1)));
    let answered = world.send_until_answered(calls.collect());
    if world.scheduler.timeout(Duration::from_secs(seconds), answered).await.is_none() {
        world.fail(format!("function{function} did not finish on the keys {keys:?}"));
    }
}
