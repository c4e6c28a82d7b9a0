//! What every phase of a worker works with.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochwright_engine::{Engine, Epoch};

use super::checkpoint::history::History;
use super::checkpoint::trail::Trails;
use super::epoch::meter::Meter;
use super::epoch::read_queue::ReadQueue;
use super::recovery::prospect::Prospect;
use super::relay::Relay;
use super::{Effect, Identity, Now, Pressure, Settings, StepFacts};
use crate::exchange::Mailbox;
use crate::overload::Size;
use crate::{ProgressCounter, ViewNumber, version_hash};

pub(super) struct Context {
    pub(super) identity: Identity,
    /// The hash of the application's version.
    pub(super) application: u64,
    pub(super) settings: Settings,
    pub(super) now: Now,
    pub(super) engine: Engine,
    pub(super) history: History,
    pub(super) relay: Relay,
    pub(super) reads: ReadQueue,
    pub(super) trails: Trails,
    pub(super) prospect: Option<Prospect>,
    /// When the last [`Hold`](crate::Hold) that binds this version lapses.
    pub(super) held_until: Duration,
    /// When this worker began to run new epochs in each of its recent views.
    pub(super) running_since: BTreeMap<ViewNumber, Duration>,
    pub(super) meter: Meter,
    /// It outlives views, so that a recovery begins with epochs of the right size.
    pub(super) size: Size,
    pub(super) progress: ProgressCounter,
    pub(super) pressure: Pressure,
    pub(super) mailbox: Mailbox<StepFacts>,
    pub(super) effects: VecDeque<Effect>,
}

impl Context {
    pub(super) fn new(
        identity: Identity,
        settings: Settings,
        mut engine: Engine,
        progress: ProgressCounter,
    ) -> Self {
        engine.retain(settings.retention);
        Self {
            application: version_hash(&identity.application_version),
            size: Size::new(settings.overload, identity.shards),
            identity,
            trails: Trails::new(settings.trail_bytes),
            settings,
            now: Now::default(),
            engine,
            history: History::default(),
            relay: Relay::default(),
            reads: ReadQueue::default(),
            prospect: None,
            held_until: Duration::ZERO,
            running_since: BTreeMap::new(),
            meter: Meter::default(),
            progress,
            pressure: Pressure::Low,
            mailbox: Mailbox::default(),
            effects: VecDeque::from([Effect::OpenControl]),
        }
    }

    pub(super) fn release_trails(&mut self) {
        self.trails.release(self.history.checkpoint());
    }

    /// Where each shard ended after `epoch`, unless its cut has been trimmed.
    pub(super) fn ends_after(&self, epoch: Epoch) -> Option<Vec<u64>> {
        let logged = self.history.counted(epoch).map(|counted| counted.cut().ends.clone());
        logged.or_else(|| (epoch == 0).then(|| vec![0; self.identity.shards.into()]))
    }

    pub(super) fn is_held(&self) -> bool {
        self.now.elapsed < self.held_until
    }

    /// Whether another version of the application took the newest checkpoint.
    pub(super) fn inherits(&self) -> bool {
        let taken = self.history.counted(self.history.base());
        taken.is_some_and(|counted| counted.cut().application != self.application)
    }
}
