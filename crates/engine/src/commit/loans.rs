//! The owner's side of copies: which have been requested, and which it has lent.
//!
//! Copies are requested in an epoch's last step and sent in the next epoch's first. So they cost no
//! step, and show each entity exactly as that epoch finds it, unless it has [forecasts](super::forecasts).

use std::collections::BTreeMap;

use super::Message;
use super::copies::Copy;
use super::entities::Entities;
use super::forecasts::{Forecast, ForecastRequests, Forecasts};
use crate::commit::Context;
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::map::Spans;
use crate::model::row::Row;
use crate::model::transaction::{Lane, Transaction};
use crate::run::CopyRequest;
use crate::state::State;
use crate::step::sublanes::{Sublane, Sublanes};
use crate::tuning::TUNING;
use crate::{WorkerIndex, limits};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Borrower {
    /// The worker that runs this sublane, which depends on the epoch.
    Serial(Sublane),
    Retry(WorkerIndex),
}

/// What an owner has been asked for.
#[derive(Default)]
pub(crate) struct Loans {
    copies: BTreeMap<Borrower, KeyMap<Asked>>,
    pub(crate) forecasts: ForecastRequests,
}

/// All that one borrower has asked of one entity.
struct Asked {
    extent: CopyExtent,
    spans: Vec<u8>,
    may_write: bool,
}

impl Loans {
    pub(crate) fn ask(
        &mut self,
        borrower: Borrower,
        CopyRequest { key, extent, spans, may_write }: CopyRequest,
    ) {
        let all = self.copies.entry(borrower).or_default();
        let at = all.find_ref(key);
        let at = at.unwrap_or_else(|| {
            all.push(key.to_key(), Asked { extent, spans: Vec::new(), may_write })
        });
        let asked = &mut all[at];
        (asked.extent, asked.may_write) = (asked.extent.union(extent), asked.may_write | may_write);
        asked.spans.extend_from_slice(spans.0);
    }

    pub(crate) fn extents(&self) -> impl Iterator<Item = (&EntityKey, CopyExtent)> {
        self.copies.values().flat_map(|asked| asked.iter().map(|(key, asked)| (key, asked.extent)))
    }

    /// Sends them all, as the last epoch left them.
    pub(crate) fn lend(
        mut self,
        cx: &mut Context,
        send_copy: impl Fn(&mut Context, WorkerIndex, Copy),
        send_forecast: impl Fn(&mut Context, WorkerIndex, Forecast),
    ) {
        let retries = self.copies.split_off(&Borrower::Retry(0));
        Self::lend_copies(self.copies, cx, &send_copy);
        if !cx.directives.is_replay() {
            cx.lent.forecasts = self.forecasts.answer(cx, send_forecast);
        }
        Self::lend_copies(retries, cx, &send_copy);
    }

    fn lend_copies(
        copies: BTreeMap<Borrower, KeyMap<Asked>>,
        cx: &mut Context,
        send: impl Fn(&mut Context, WorkerIndex, Copy),
    ) {
        for (borrower, asked) in copies {
            let (lane, to) = match borrower {
                Borrower::Serial(sublane) => (Lane::Serial, cx.directives.worker_of(sublane)),
                // A worker reads its own entities without copies.
                Borrower::Retry(worker) if worker == cx.state.me => {
                    cx.lent.own = asked;
                    continue;
                }
                Borrower::Retry(worker) => (Lane::Retry, worker),
            };
            let mut room = LoanBudget::new(cx.state);
            for (at, &(ref key, Asked { extent, ref spans, may_write })) in asked.iter().enumerate()
            {
                if at.is_multiple_of(TUNING.state.prefetch_batch) {
                    let next = at..asked.len().min(at + TUNING.state.prefetch_batch);
                    cx.state.warm(next.map(|at| asked.key(at).hash()));
                }
                let right = match lane {
                    Lane::Serial => cx.lent.grant(key, to, may_write, &cx.directives.sublanes),
                    _ => Some(Right::Read),
                };
                let Some(right) = right else { continue };
                let forecast = cx.lent.forecasts.last_row(key).cloned();
                let row = forecast.unwrap_or_else(|| cx.state.read(key));
                let extent = if row.value_bytes(extent) <= room.value_bytes {
                    extent
                } else {
                    CopyExtent::Row
                };
                send(cx, to, room.copy(lane, right, key, (extent, Spans(spans)), &row));
            }
        }
    }

    /// Sends what the serial lane has asked for in the middle of an epoch.
    pub(super) fn lend_now(self, entities: &mut Entities, cx: &mut Context) {
        for (borrower, asked) in self.copies {
            let Borrower::Serial(sublane) = borrower else {
                unreachable!("only that lane fetches")
            };
            let (to, mut room) = (cx.directives.worker_of(sublane), LoanBudget::new(cx.state));
            room.entry_bytes = limits::TRANSACTION_BYTES;
            for &(ref key, Asked { extent, ref spans, may_write }) in asked.iter() {
                if let Some(right) = cx.lent.grant(key, to, may_write, &cx.directives.sublanes) {
                    let row = entities.start(key.as_ref(), cx.state);
                    let copy = room.copy(Lane::Serial, right, key, (extent, Spans(spans)), row);
                    cx.outbox.send(to, &Message::Copy(copy));
                }
            }
        }
    }
}

/// How many more bytes of large values may go to one borrower, and of entries.
pub(super) struct LoanBudget {
    value_bytes: usize,
    entry_bytes: usize,
}

impl LoanBudget {
    pub(super) fn new(state: &State) -> Self {
        let bytes = TUNING.commit.max_lent_bytes / usize::from(state.placement.workers);
        Self { value_bytes: bytes, entry_bytes: bytes }
    }

    /// A copy with the requested extent, or with all large values if those are small.
    pub(super) fn copy<'a>(
        &mut self,
        lane: Lane,
        right: Right,
        key: &'a EntityKey,
        (extent, spans): (CopyExtent, Spans),
        row: &'a Row,
    ) -> Copy<'a> {
        let is_whole = row.value_bytes(CopyExtent::ALL)
            <= TUNING.commit.lend_whole_bytes.min(self.value_bytes);
        let sent = if is_whole { CopyExtent::ALL } else { extent };
        self.value_bytes = self.value_bytes.saturating_sub(row.value_bytes(sent));
        let row = row.pack(sent, spans, self.entry_bytes);
        self.entry_bytes = self.entry_bytes.saturating_sub(row.entry_bytes());
        Copy { lane, right, key: key.as_ref(), extent, row }
    }
}

/// How many more bytes of large values an owner sends ahead of need in one round of a replay. The
/// first run may have had them on many workers, and one worker must not get them all at once.
pub(super) struct ReplayRoom(usize);

impl ReplayRoom {
    pub(super) fn new(state: &State) -> Self {
        Self(TUNING.commit.max_replay_round_bytes / usize::from(state.placement.workers))
    }

    /// The request, without its large values if there is no room for them.
    pub(super) fn fit<'a>(&mut self, request: CopyRequest<'a>, state: &State) -> CopyRequest<'a> {
        if request.extent == CopyExtent::Row {
            return request;
        }
        let bytes = state.read(&request.key.to_key()).value_bytes(request.extent);
        let Some(left) = self.0.checked_sub(bytes) else {
            return CopyRequest { extent: CopyExtent::Row, ..request };
        };
        self.0 = left;
        request
    }
}

/// What the serial lane may do with a copy. The other lanes' writes are all checked by the owner.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub(crate) enum Right {
    Read,
    Write,
}

/// This worker's entities that the serial lane has in this epoch.
///
/// Invariant: an entity that one worker may write is lent to no other. This alone keeps the
/// sublanes independent, even if the footprints were wrong.
#[derive(Default)]
pub(crate) struct Lent {
    loans: KeyMap<Loan>,
    /// What this worker's own retries asked of it.
    own: KeyMap<Asked>,
    /// What it has forecast, until the runs begin.
    pub(super) forecasts: Forecasts,
}

struct Loan {
    holder: Holder,
    is_write_expected: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Holder {
    Writer(WorkerIndex),
    Reader(WorkerIndex),
    Readers,
}

impl Lent {
    /// A lane that is not divided gets the right to write everything.
    fn grant(
        &mut self,
        key: &EntityKey,
        to: WorkerIndex,
        may_write: bool,
        sublanes: &Sublanes,
    ) -> Option<Right> {
        let first = || Loan { holder: Holder::Reader(to), is_write_expected: false };
        let at = self.loans.find_or_push(key, first);
        let (loan, wants_to_write) = (&mut self.loans[at], may_write || !sublanes.is_divided());
        loan.is_write_expected |= may_write;
        loan.holder = match loan.holder {
            Holder::Writer(writer) if writer != to => return None,
            Holder::Reader(reader) if reader != to => Holder::Readers,
            Holder::Reader(_) if wants_to_write => Holder::Writer(to),
            holder => holder,
        };
        Some(if loan.holder == Holder::Writer(to) { Right::Write } else { Right::Read })
    }

    /// Whether a transaction is outside the serial lane, which expects to write its root meanwhile.
    pub(super) fn has_root_of(&self, transaction: &Transaction) -> bool {
        transaction.order.lane() != Lane::Serial && self.is_being_written(&transaction.root)
    }

    pub(super) fn is_being_written(&self, key: &EntityKey) -> bool {
        self.loans.get(key).is_some_and(|loan| loan.is_write_expected)
    }

    /// Whether this worker's own retries asked for these large values in the last epoch.
    pub(super) fn has_own_values(&self, key: &EntityKey, extent: CopyExtent) -> bool {
        self.own.get(key).is_some_and(|asked| asked.extent >= extent)
    }
}
