//! The promises about timers: none is lost, early or run twice.
//!
//! A timer answers no client. So the checker is told of each that ran in an accepted epoch, and runs it
//! on the oracle at its position. The oracle keeps its own timers, and must have that one, due. At the
//! end it must have none that is overdue.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::ViewNumber;
use epochwright_engine::testing::{Oracle, RandomApplication};
use epochwright_engine::{Position, TimerRun};
use futures::future::join;

use crate::world::World;
use crate::{Run, additions, events};

/// The delays of the application's timers are up to five of these, in microseconds.
pub(crate) const DELAY_UNIT: u64 = 300_000;
/// Longer than any delay, so that no timer will run after so long without one.
const QUIET: Duration = Duration::from_secs(3);
/// At the end, timers that fell due this recently may still be pending. In microseconds.
const GRACE: u64 = 1_000_000;

#[derive(Default)]
pub(crate) struct Timers {
    /// Each with the view of the worker that ran it.
    pub(crate) runs: Vec<(ViewNumber, TimerRun)>,
}

/// Runs one seed with [events](mod@events) and clocks that jump, of an application that sets timers.
pub fn timers(seed: u64, trace: bool) -> Run {
    let reshape = |world: &mut World| add_timers(world, seed);
    let play = async |world: Rc<World>| {
        join(events::play(Rc::clone(&world)), additions::nudge_clocks(&world)).await;
    };
    crate::simulate(seed, trace, reshape, play)
}

/// Replaces the application with one that sets timers and emits events.
pub(crate) fn add_timers(world: &mut World, seed: u64) {
    let application = match crate::application_seed(seed) {
        crate::MAP_SEEDS.. => RandomApplication::with_everything(seed, DELAY_UNIT),
        _ => RandomApplication::with_timers(seed, DELAY_UNIT),
    };
    world.application = Arc::new(crate::placed(application, seed));
    events::add_events(world, seed);
}

impl World {
    /// Waits until timers have stopped running.
    pub(crate) async fn await_timers(&self) {
        let mut seen = None;
        // Jobs are made of timers.
        let has_timers = self.application.has_timers() || self.config.extension.is_some();
        while has_timers && seen != Some(self.timers.borrow().runs.len()) {
            seen = Some(self.timers.borrow().runs.len());
            self.scheduler.sleep(QUIET).await;
        }
    }

    /// The timers that ran in accepted epochs. A replay must have run each as its first run did.
    pub(crate) fn accepted_timers(&self) -> Result<BTreeMap<Position, TimerRun>, String> {
        let mut accepted = BTreeMap::new();
        for (view, run) in self.timers.take().runs {
            // In a later view than its cut's, it was a replay.
            if self.log.borrow().cuts.get(&run.position.epoch).is_none_or(|(of, _)| *of > view) {
                self.count("timers: taken back");
                continue;
            }
            match accepted.insert(run.position, run.clone()) {
                Some(first) if first != run => return Err(format!("{first:?} became {run:?}")),
                Some(_) => self.count("timers: replayed"),
                None if run.abort.is_some() => self.count("timers: aborted"),
                None if run.position.rank < 0 => self.count("timers: deferred"),
                None => self.count("timers: committed"),
            }
        }
        Ok(accepted)
    }
}

/// `time` is that of the last epoch that the oracle has run.
pub(crate) fn check_none_lost(oracle: &Oracle, time: u64) -> Result<(), String> {
    match oracle.next_timer() {
        Some(due) if due + GRACE < time => Err(format!("a timer for {due} had not run at {time}")),
        _ => Ok(()),
    }
}
