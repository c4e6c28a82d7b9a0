//! A run in which calls come as a steady stream, so that most of their epochs have no opening.
//!
//! The usual clients wait for their replies, and so leave a pause after nearly every epoch. This run has reads, IDs that
//! expire and clocks that jump, since each of those depends on what an opening does.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::worker::Settings;
use epochwright_engine::testing::RandomApplication;
use futures::future::{join, join_all};

use crate::additions::nudge_clocks;
use crate::world::World;
use crate::{FEW_SHARDS_SEEDS, FORECAST_SEEDS, Run, events, scenario, timers};

/// The batches of one stream, and the streams of a run, since each call costs it time.
const BATCHES: usize = 60;
const STREAMS: usize = 8;

/// Runs one seed. `trace` prints what happens.
pub fn streams(seed: u64, trace: bool) -> Run {
    let has_allocators = crate::application_seed(seed) >= FORECAST_SEEDS;
    let has_timers = seed.is_multiple_of(4) && !has_allocators;
    let configure = |world: &mut World| {
        match seed % 4 {
            _ if has_allocators => {}
            0 => timers::add_timers(world, seed),
            1 => world.application = Arc::new(RandomApplication::with_purchases(seed)),
            2 => world.application = Arc::new(RandomApplication::with_sums(seed)),
            _ => {}
        }
        let config = &mut world.config;
        config.settings.retention.is_eager_to_grant = true;
        config.settings.unconfirmed_epochs = config.settings.unconfirmed_epochs.max(3);
        (config.has_additions, config.hot_calls, config.has_cheap_calls) = (true, 4, true);
        // Hundreds of clients that repeat their calls would swamp epochs of one record.
        config.settings.epoch_bytes = Settings::default().epoch_bytes;
        config.streams = STREAMS;
        config.strays_one_in = 50;
        config.shards = match seed & FEW_SHARDS_SEEDS {
            0 => config.shards.max(8),
            _ => config.shards.min(3),
        };
    };
    let play = async move |world: Rc<World>| {
        let usual = async {
            let world = Rc::clone(&world);
            if has_timers { events::play(world).await } else { scenario::play(world).await }
        };
        join(usual, nudge_clocks(&world)).await;
    };
    crate::simulate(seed, trace, configure, play)
}

/// Outlasts the vote on the time, and ends no view, since the coordinators are frozen too.
async fn freeze_all(world: &World) {
    let workers = Vec::from_iter(world.workers.borrow().values().map(|it| Rc::clone(&it.scope)));
    let others =
        Vec::from_iter(world.coordinators.borrow().values().map(|it| Rc::clone(&it.scope)));
    workers.iter().chain(&others).for_each(|scope| scope.pause());
    world.sleep_random(1100..2000).await;
    workers.iter().chain(&others).for_each(|scope| scope.resume());
}

pub(crate) async fn send_streams(world: &Rc<World>) {
    let end = world.config.fault_period;
    let batch = async |stream: usize, number: usize, at: Duration| {
        world.scheduler.sleep(at).await;
        if (stream, number) == (0, BATCHES / 2) {
            freeze_all(world).await;
        }
        let id = |call| world.give_lifetime(format!("stream-{stream}-{number}-{call}"));
        let requests = (0..2 + world.below(3)).map(|call| world.draw_request(id(call)));
        world.send_until_answered(requests.collect()).await;
    };
    let gap = world.config.settings.epoch_gap.max(4 * world.config.latency);
    let stream = |stream| {
        let first =
            end.saturating_sub(gap * BATCHES as u32).mul_f64(world.below(100) as f64 / 100.0);
        (0..BATCHES).map(move |number| (stream, number, first + gap * number as u32))
    };
    let all = Vec::from_iter((0..world.config.streams).flat_map(stream));
    join_all(all.into_iter().map(|(stream, number, at)| batch(stream, number, at))).await;
}
