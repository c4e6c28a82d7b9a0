//! The usual run with reads, and every other time with timers, in which functions seem slow at random.
//!
//! Each worker has [helpers](epochwright_engine::testing::RandomHelpers) that are late, busy or lost, and a watchdog
//! that moves runs to them. What they hold is lost with the worker, and outlasts its views.

use std::rc::Rc;

use futures::future::join;

use crate::additions::nudge_clocks;
use crate::world::World;
use crate::{Run, events, scenario, timers};

/// Runs one seed. `trace` prints what happens.
pub fn slow(seed: u64, trace: bool) -> Run {
    let has_timers = seed.is_multiple_of(2);
    let configure = |world: &mut World| {
        if has_timers {
            timers::add_timers(world, seed);
        }
        let config = &mut world.config;
        (config.has_helpers, config.has_additions) = (true, true);
        // Slow calls on one entity take turns, so a large burst could not finish in the time that is allowed.
        config.hot_calls = config.hot_calls.min(20);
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
