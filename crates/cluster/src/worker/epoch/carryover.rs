//! The state that epochs keep from one view to the next. The worker holds it, and lends it to its phase.

use std::collections::BTreeMap;
use std::time::Duration;

use super::admission::LogSpace;
use super::clock::Clock;
use super::fetches::Fetches;
use super::load_meter::LoadMeter;
use super::read_queue::ReadQueue;
use super::status::PeerSummary;
use crate::ViewNumber;
use crate::exchange::Mailbox;
use crate::overload::EpochSizer;

/// What every step needs, whether its epoch is new or replayed.
#[derive(Default)]
pub(crate) struct Steps {
    pub(crate) mailbox: Mailbox<PeerSummary>,
    pub(crate) clock: Clock,
    pub(crate) reads: ReadQueue,
    pub(crate) fetches: Fetches,
}

/// What only new epochs need.
pub(crate) struct Carryover {
    /// With it, a view begins with epochs of the right size.
    pub(crate) size: EpochSizer,
    pub(crate) meter: LoadMeter,
    /// When this worker began to run new epochs in each of its recent views.
    pub(crate) running_since: BTreeMap<ViewNumber, Duration>,
    /// When the last [`Drain`](crate::Drain) that applies to this version expires.
    pub(crate) draining_until: Duration,
    /// It can neither read its shards nor tell a coordinator so.
    pub(crate) is_cut_off: bool,
    /// Some member said that of itself in the last epoch.
    pub(crate) is_anyone_cut_off: bool,
    pub(crate) log_space: LogSpace,
    pub(crate) log_room: Option<usize>,
    pub(crate) is_store_short: bool,
}

impl Carryover {
    pub(crate) fn new(size: EpochSizer) -> Self {
        Self {
            size,
            meter: LoadMeter::default(),
            running_since: BTreeMap::new(),
            draining_until: Duration::ZERO,
            is_cut_off: false,
            is_anyone_cut_off: false,
            log_space: LogSpace::Enough,
            log_room: None,
            is_store_short: false,
        }
    }
}
