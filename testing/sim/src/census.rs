//! Counts what the workers of a large cluster send. There are no faults, and replies are checked as
//! usual.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::Hop;
use epochwright_cluster::worker::{Effect, Observation, Settings};
use futures::future::join_all;

use crate::scenario::{self, RunConfig};
use crate::world::World;
use crate::{nemesis, worker};

const CLIENTS: usize = 20;
const LOAD: Duration = Duration::from_millis(500);

/// What one worker has done.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    epochs: u32,
    steps: u32,
    frames: u32,
    /// Those of the frames that went to another host.
    pub(crate) crossings: u32,
    pub(crate) reply_frames: u32,
    pub(crate) pings: u32,
    pub(crate) beats: u32,
}

impl Traffic {
    pub(crate) fn note(&mut self, effect: &Effect) {
        match effect {
            Effect::Observe(Observation::Epoch { stats, .. }) => {
                (self.epochs, self.steps) = (self.epochs + 1, self.steps + stats.steps);
            }
            // A hub wakes its spokes once in each epoch, however many steps that has.
            Effect::Send(frame)
                if frame.step.step == 1 && frame.hop == Hop::ToHub && frame.from < frame.to => {}
            Effect::Send(_) => self.frames += 1,
            _ => {}
        }
    }
}

/// Each figure is that of the worker that had most, unless it says otherwise.
#[derive(Clone, Copy, Debug, Default)]
pub struct Census {
    pub epochs: u32,
    pub steps_an_epoch: f64,
    pub frames_a_step: f64,
    /// From all workers together.
    pub crossings_a_step: f64,
    pub reply_frames_an_epoch: f64,
    /// How many workers sent replies to gateways.
    pub repliers: usize,
    pub pings_a_heartbeat: f64,
}

/// Runs `workers` that are spread over `hosts`. Fails with the first broken promise.
pub fn census(workers: usize, hosts: usize) -> Result<Census, String> {
    let configure = |world: &mut World| {
        world.config = RunConfig {
            workers,
            hosts,
            partitions: 1024,
            shards: 8,
            latency: Duration::from_micros(300),
            log_latency: Duration::from_millis(5),
            store_latency: Duration::from_millis(5),
            settings: Settings::default(),
            batch_calls: 50,
            work_factor: 1,
            ..world.config.clone()
        };
        world.size.set(workers);
        world.bad_calls = worker::BadCalls::default();
    };
    let found = Rc::new(Cell::default());
    let run = crate::simulate(0, false, configure, |world| take(world, Rc::clone(&found)));
    run.failure.map_or(Ok(found.get()), Err)
}

async fn take(world: Rc<World>, found: Rc<Cell<Census>>) {
    nemesis::resize(&world, world.config.workers);
    world.start_coordinator(0);
    scenario::settle(&world).await;
    let traffic = || Vec::from_iter(world.workers.borrow().values().map(|it| it.traffic.take()));
    traffic();
    let end = world.scheduler.now() + LOAD;
    join_all((0..CLIENTS).map(|client| world.act_as_client(client, end))).await;

    let traffic = traffic();
    let most = |ratio: fn(&Traffic) -> (u32, u32)| {
        let ratios = traffic.iter().map(ratio).map(|(of, to)| f64::from(of) / f64::from(to));
        ratios.fold(0.0, f64::max)
    };
    let crossings: u32 = traffic.iter().map(|it| it.crossings).sum();
    found.set(Census {
        epochs: traffic[0].epochs,
        steps_an_epoch: most(|it| (it.steps, it.epochs)),
        frames_a_step: most(|it| (it.frames, it.steps)),
        crossings_a_step: f64::from(crossings) / f64::from(traffic[0].steps),
        reply_frames_an_epoch: most(|it| (it.reply_frames, it.epochs)),
        repliers: traffic.iter().filter(|it| it.reply_frames > 0).count(),
        pings_a_heartbeat: most(|it| (it.pings, it.beats)),
    });
    scenario::audit(&world).await;
    scenario::conclude(&world).await;
}
