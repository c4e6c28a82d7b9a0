//! The usual run, always with large bursts of cheap calls at hot keys.
//!
//! Only such a burst gives one worker many visits to check in an epoch. Most usual runs have no bursts
//! or small ones, and in half of the rest a time budget thins them.

use std::sync::Arc;

use epochwright_engine::testing::RandomApplication;

use crate::world::World;
use crate::{Run, scenario};

/// Runs one seed. `trace` prints what happens.
pub fn bursts(seed: u64, trace: bool) -> Run {
    let configure = |world: &mut World| {
        world.application = Arc::new(RandomApplication::with_hot_entities(seed));
        world.config.hot_calls = 600;
        world.config.has_cheap_calls = true;
    };
    crate::simulate(seed, trace, configure, scenario::play)
}
