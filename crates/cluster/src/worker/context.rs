//! What every phase of a worker works with.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochwright_engine::{Engine, Epoch, SchemaHistory};

use super::checkpoint::history::History;
use super::checkpoint::store_watch::StoreWatch;
use super::control_relay::ControlRelay;
use super::epoch::clock::Clock;
use super::epoch::load_meter::LoadMeter;
use super::epoch::read_queue::ReadQueue;
use super::recovery::planned_view::PlannedView;
use super::{Effect, Identity, Now, PeerSummary, Pressure, Settings};
use crate::exchange::Mailbox;
use crate::overload::EpochSizer;
use crate::{ProgressCounter, ViewNumber};

pub(super) struct Context {
    pub(super) identity: Identity,
    /// The hash of the application's version.
    pub(super) application: u64,
    pub(super) settings: Settings,
    pub(super) now: Now,
    pub(super) clock: Clock,
    pub(super) engine: Engine,
    pub(super) history: History,
    pub(super) store: StoreWatch,
    pub(super) relay: ControlRelay,
    pub(super) reads: ReadQueue,
    pub(super) planned_view: Option<PlannedView>,
    /// When the last [`Drain`](crate::Drain) that applies to this version expires.
    pub(super) draining_until: Duration,
    /// In the last epoch, worker 0 asked for a drain, so that another version can take over.
    pub(super) is_handing_over: bool,
    /// When this worker began to run new epochs in each of its recent views.
    pub(super) running_since: BTreeMap<ViewNumber, Duration>,
    pub(super) meter: LoadMeter,
    /// It outlives views, so that a recovery begins with epochs of the right size.
    pub(super) size: EpochSizer,
    pub(super) progress: ProgressCounter,
    /// It can neither read its shards nor tell a coordinator so.
    pub(super) is_cut_off: bool,
    /// Some member said that of itself in the last epoch.
    pub(super) is_anyone_cut_off: bool,
    pub(super) pressure: Pressure,
    /// The memory that the partitions outside the engine take.
    pub(super) standby_bytes: usize,
    pub(super) mailbox: Mailbox<PeerSummary>,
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
            application: identity.member.version,
            size: EpochSizer::new(settings.overload, identity.shards),
            identity,
            settings,
            now: Now::default(),
            clock: Clock::default(),
            engine,
            history: History::default(),
            store: StoreWatch::default(),
            relay: ControlRelay::default(),
            is_cut_off: false,
            is_anyone_cut_off: false,
            reads: ReadQueue::default(),
            planned_view: None,
            draining_until: Duration::ZERO,
            is_handing_over: false,
            running_since: BTreeMap::new(),
            meter: LoadMeter::default(),
            progress,
            pressure: Pressure::Low,
            standby_bytes: 0,
            mailbox: Mailbox::default(),
            effects: VecDeque::from([Effect::OpenControl]),
        }
    }

    /// Where each shard ended after `epoch`, unless its cut has been trimmed.
    pub(super) fn ends_after(&self, epoch: Epoch) -> Option<Vec<u64>> {
        let logged = self.history.accepted(epoch).map(|accepted| accepted.cut().ends.clone());
        logged.or_else(|| (epoch == 0).then(|| vec![0; self.identity.shards.into()]))
    }

    pub(super) fn is_draining(&self) -> bool {
        self.is_handing_over || self.store.stops_input || self.now.elapsed < self.draining_until
    }

    /// Whether another version of the application took the newest checkpoint.
    pub(super) fn inherits(&self) -> bool {
        let taken = self.history.accepted(self.history.base());
        taken.is_some_and(|accepted| accepted.cut().application != self.application)
    }

    pub(super) fn is_clusters_version(&self) -> bool {
        self.history.log().version() == Some(self.application)
    }

    /// The schema to check against when reading the newest checkpoint, if another version took it.
    /// A cut needs every member, so a later cut of this version shows that all of it has passed.
    pub(super) fn schema_to_check(&self) -> Option<SchemaHistory> {
        (self.inherits() && !self.is_clusters_version())
            .then(|| self.history.log().schema().clone())
    }
}
