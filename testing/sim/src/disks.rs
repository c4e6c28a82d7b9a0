//! The usual runs, on workers that keep their rows on local disks.
//!
//! Most have no room in memory for any row. During the faults their disks fill, lose writes, return wrong
//! bits and stall. A read that waits for a stalled disk takes no time here, since the usual faults block the engine's thread already.

use std::rc::Rc;

use epochwright_engine::testing::MemoryDevice;
use futures::future::join;

use crate::additions::nudge_clocks;
use crate::world::World;
use crate::{Run, events, scenario, timers};

/// With this bit, the disks also stall, and a worker that is short of memory refuses only what would grow it.
pub const SLOW_DISK_SEEDS: u64 = 1 << 25;

/// Runs one seed. `trace` prints what happens.
pub fn disks(seed: u64, trace: bool) -> Run {
    let has_timers = seed.is_multiple_of(2);
    let configure = |world: &mut World| {
        if has_timers {
            timers::add_timers(world, seed);
        }
        world.config.settings.row_bytes = [0, 0, 0, 300][world.below(4)];
        world.config.has_slow_disks = seed & SLOW_DISK_SEEDS != 0;
        if world.config.has_slow_disks {
            world.config.settings.crowding_bytes = 0;
        }
        (world.config.has_disks, world.config.has_additions) = (true, true);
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

/// Changes one disk's faults now and then, until the run's faults end.
pub(crate) async fn trouble(world: &World, device: &MemoryDevice) {
    device.lock().seed = world.rng.borrow_mut().roll();
    loop {
        let faults = match world.below(16) {
            _ if !world.is_fault_period() => (0, 0, 0),
            0 => (1, 0, 0),
            1 => (3, 0, 0),
            2 => (0, 10, 0),
            3 => (0, 0, 5),
            _ => (0, 0, 0),
        };
        let may_stall = world.config.has_slow_disks && world.is_fault_period();
        let is_busy = if may_stall { [0, 0, 1, 2, 3, 10][world.below(6)] } else { 0 };
        {
            let it = &mut *device.lock();
            it.is_busy_one_time_in = is_busy;
            (it.fails_one_write_in, it.loses_one_write_in, it.spoils_one_read_in) = faults;
            (0..std::mem::take(&mut it.reads)).for_each(|_| world.count("reads from disks"));
        }
        world.sleep_random(100..500).await;
    }
}
