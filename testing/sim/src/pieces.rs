//! The usual run, with outputs that are recorded in small pieces.
//!
//! Checkpoints are late and appends are lost, so pieces are repeated. All workers die now and then,
//! often between two pieces. Their recoveries take many rounds.

use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::worker::Settings;
use futures::future::join;

use crate::network::{NetworkFault, Node};
use crate::world::World;
use crate::{Run, nemesis, scenario};

/// Runs one seed. `trace` prints what happens.
pub fn pieces(seed: u64, trace: bool) -> Run {
    let configure = |world: &mut World| {
        world.config.settings = Settings {
            shard_record_bytes: 80 << world.below(3),
            unsaved_time: Duration::from_secs(2),
            attached_output_bytes: 0,
            ..world.config.settings.clone()
        };
        world.config.has_cheap_calls = true;
        world.config.damages_redos = false;
    };
    crate::simulate(seed, trace, configure, play)
}

pub(crate) async fn play(world: Rc<World>) {
    join(scenario::play(Rc::clone(&world)), lose_all_workers(&world)).await;
}

pub(crate) async fn lose_all_workers(world: &Rc<World>) {
    while world.is_fault_period() {
        world.sleep_random(500..1500).await;
        if !world.is_fault_period() {
            break;
        }
        world.checkpoint_delay.set(Duration::from_secs(2));
        let loss = nemesis::trouble(world, vec![NetworkFault::Loss(Node::Log, world.below(20))]);
        join(loss, world.sleep_random(200..2000)).await;
        world.checkpoint_delay.take();
        if world.is_fault_period() {
            nemesis::restart_all(world).await;
        }
    }
}
