//! One read, and the copies that it has gathered.

use std::time::Duration;

use super::Context;
use super::messages::{Message, ReadId};
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyMap, KeyRef};
use crate::model::map::Spans;
use crate::model::row::{PackedRow, Row};
use crate::model::transaction::Transaction;
use crate::model::waiter::Waiter;
use crate::run::slow::{Name, Wait};
use crate::run::{Detour, Run, RunMode, Runner};
use crate::state::State;
use crate::tuning::TUNING;
use crate::{Epoch, Span, Stamp, limits};

/// The state that an epoch left, with that epoch's time and seed.
#[derive(Clone, Copy)]
pub(super) struct Snapshot {
    pub(super) epoch: Epoch,
    pub(super) stamp: Stamp,
    pub(super) time_stands_still: bool,
}

pub(super) struct Read {
    pub(super) waiter: Waiter,
    pub(super) transaction: Transaction,
    /// What it is pinned to, from the step in which it first asks for a copy.
    pub(super) snapshot: Option<Snapshot>,
    /// As of that snapshot, each with what was asked of it.
    copies: KeyMap<(Row, CopyExtent)>,
    copied_bytes: usize,
    /// The copies that it has yet to ask for, and how many are on their way.
    wants: Vec<(EntityKey, CopyExtent, Vec<u8>)>,
    awaited: usize,
    /// Some owner no longer has its snapshot.
    is_lost: bool,
    pub(super) has_restarted: bool,
    /// An epoch has waited for it for as long as it may.
    pub(super) has_used_hold: bool,
    arrived: Duration,
    /// All that it last asked for are large values that are only in the store.
    pub(super) awaits_store: bool,
    waits: u16,
    runs: u32,
    /// Since when a time budget has kept it from running.
    pub(super) queued_since: Option<Duration>,
    fetches: u32,
    /// The epoch on whose state one of its functions began to compute in a helper.
    computes_on: Option<Epoch>,
}

/// What follows a run.
pub(super) enum Step {
    Finish,
    Fetch,
    /// For a slow function.
    Wait,
    Restart,
    Shed,
}

impl Read {
    pub(super) fn new(waiter: Waiter, transaction: Transaction, arrived: Duration) -> Self {
        Self {
            waiter,
            transaction,
            snapshot: None,
            copies: KeyMap::default(),
            copied_bytes: 0,
            wants: Vec::new(),
            awaited: 0,
            is_lost: false,
            has_restarted: false,
            has_used_hold: false,
            arrived,
            awaits_store: false,
            waits: 0,
            runs: 0,
            queued_since: None,
            fetches: 0,
            computes_on: None,
        }
    }

    /// Starts the read again, without its snapshot. Any later state is as valid. It asks at once for
    /// all that it has come to, so owners need to keep that state for far less time.
    pub(super) fn restarted(self) -> Self {
        let Self { waiter, transaction, wants, waits, runs, has_used_hold, arrived, .. } = self;
        let new = Self::new(waiter, transaction, arrived);
        Self { wants, waits, runs, has_used_hold, has_restarted: true, ..new }
    }

    /// Whether starting again would be in vain.
    pub(super) fn is_hopeless(&self, now: Duration) -> bool {
        self.has_used_hold || now - self.arrived > TUNING.reads.patience
    }

    /// Whether copies are on their way that need nothing from the store.
    pub(super) fn awaits_owners(&self) -> bool {
        self.awaited > 0 && !self.awaits_store
    }

    pub(super) fn id(&self) -> ReadId {
        self.transaction.order.0
    }

    pub(super) fn name(&self) -> Name {
        (self.transaction.request, Some(self.id()))
    }

    /// Whether a helper is still at work for it, on the state that it is pinned to.
    pub(super) fn is_computing(&self, runner: &mut Runner) -> bool {
        let Transaction { request, function, root, .. } = &self.transaction;
        let (slow, monitor) = (&mut runner.slow, &*runner.monitor);
        let list = || monitor.found_slow(*request, *function, root.name());
        self.snapshot.is_some_and(|it| Some(it.epoch) == self.computes_on)
            && matches!(slow.wait(self.name(), monitor, list), Wait::Computing)
    }

    /// About the memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        size_of::<Self>() + self.transaction.bytes() + self.copied_bytes
    }

    /// Counts one more wait.
    pub(super) fn waits_too_long(&mut self) -> bool {
        self.waits += 1;
        self.waits > TUNING.max_store_waits
    }

    /// `own` gives one of this worker's entities as of the snapshot, unless that is lost.
    pub(super) fn run(
        &mut self,
        mode: RunMode,
        runner: &mut Runner,
        own: impl Fn(&EntityKey) -> Option<Row>,
        state: &State,
    ) -> Run {
        let Self { transaction, snapshot, copies, copied_bytes, is_lost, .. } = self;
        let run = runner.run(transaction, mode, mode == RunMode::NoGuessing, |key| {
            if let Some((row, _)) = copies.get(key) {
                return Some(row.clone());
            }
            let row = state.owns(key).then(|| own(key))?;
            *is_lost |= row.is_none();
            if let Some(row) = row.as_ref().filter(|_| snapshot.is_some()) {
                *copied_bytes += bytes(row, CopyExtent::Row);
                copies.push(key.clone(), (row.clone(), CopyExtent::Row));
            }
            row
        });
        if run.outcome.is_some() {
            runner.forget_interruptions(transaction.request);
        }
        run
    }

    /// Returns whether it has had so many that this one is [metered](crate::Monitor::meter).
    pub(super) fn count_run(&mut self) -> bool {
        self.runs = self.runs.saturating_add(1);
        self.runs > TUNING.budget.unmetered_tries
    }

    /// Returns whether it has needed so many that its keys should be compared. That is ever rarer.
    pub(super) fn count_fetch(&mut self) -> bool {
        self.fetches += 1;
        self.fetches >= TUNING.reads.fetches_before_comparing_keys && self.fetches.is_power_of_two()
    }

    pub(super) fn has_unstable_keys(
        &self,
        runner: &mut Runner,
        own: impl Fn(&EntityKey) -> Option<Row>,
        state: &State,
    ) -> bool {
        runner.has_unstable_keys(&self.transaction, |key| match self.copies.get(key) {
            Some((row, _)) => Some(row.clone()),
            None => state.owns(key).then(|| own(key))?,
        })
    }

    /// Notes what a run lacked.
    pub(super) fn learn(&mut self, run: &Run, epoch: Epoch, cx: &Context) -> Step {
        self.computes_on = (run.detour == Some(Detour::Computing)).then_some(epoch);
        if run.outcome.is_some() {
            return Step::Finish;
        } else if self.is_lost {
            let all = run.touches.iter();
            let all = all.map(|(key, it)| (key.clone(), it.extent, it.map_reads.spans().0.into()));
            self.wants = all.collect();
            return if self.waits_too_long() { Step::Shed } else { Step::Restart };
        }
        if matches!(run.detour, Some(Detour::Refused | Detour::Contended)) {
            return Step::Shed;
        }
        let lacking = run.touches.iter().filter(|(_, touch)| touch.is_incomplete());
        let wants = lacking.map(|(key, touch)| {
            let maps = self.copies.get(key).map(|(row, _)| row.maps());
            let is_missing = |span: &Span| !maps.is_some_and(|maps| maps.has_start_of(span));
            (key.clone(), touch.extent, touch.map_reads.spans().filter(is_missing))
        });
        self.wants = wants.collect();
        if self.wants.is_empty() && run.detour.is_some() {
            self.awaits_store = false;
            return Step::Wait;
        }
        let was_sent = |(key, extent, spans): &(EntityKey, CopyExtent, Vec<u8>)| {
            spans.is_empty() && self.copies.get(key).is_some_and(|it| it.1 >= *extent)
        };
        self.awaits_store = self.wants.iter().all(was_sent);
        let gives_up =
            self.awaits_store && (cx.store_is_late || !cx.is_early && self.waits_too_long());
        if self.wants.is_empty() || gives_up {
            return Step::Shed;
        }
        Step::Fetch
    }

    /// Asks for what it wants, and pins it to the `present` state unless it is pinned.
    pub(super) fn fetch(&mut self, present: Snapshot, mut send: impl FnMut(&EntityKey, &Message)) {
        let read = self.id();
        if self.computes_on.is_some() {
            self.snapshot.get_or_insert(present);
        }
        for (key, extent, spans) in std::mem::take(&mut self.wants) {
            let epoch = self.snapshot.get_or_insert(present).epoch;
            send(
                &key,
                &Message::Fetch { read, epoch, key: key.as_ref(), extent, spans: Spans(&spans) },
            );
            self.awaited += 1;
        }
    }

    /// Takes an owner's answer. Returns whether that was the last.
    pub(super) fn receive(
        &mut self,
        key: KeyRef,
        extent: CopyExtent,
        row: Option<PackedRow>,
    ) -> bool {
        self.is_lost |= row.is_none();
        if let Some(packed) = row {
            let (key, mut row) = (key.to_key(), packed.unpack());
            if let Some((earlier, _)) = self.copies.get(&key) {
                let filled = earlier.clone().filled_from(&row);
                row = row.with_maps(filled.maps());
            }
            self.copied_bytes += bytes(&row, extent) + packed.entry_bytes();
            self.copied_bytes -=
                self.copies.get(&key).map_or(0, |(row, extent)| bytes(row, *extent));
            self.copies.set(&key, (row, extent));
        }
        self.awaited -= 1;
        self.awaited == 0
    }
}

/// The size of a copy without its entries, much as a transaction's limit counts it.
pub(super) fn bytes(row: &Row, extent: CopyExtent) -> usize {
    limits::ENTITY_BYTES + row.small.len() + row.value_bytes(extent)
}
