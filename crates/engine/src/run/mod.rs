//! Running application code.
//!
//! A transaction runs on one worker from its first line to its last, on copies of the entities that
//! it touches, so its calls happen in program order and re-entry needs no special care. Where it
//! needs an entity that the worker has no copy of, it stops, and runs again once one has come.
//! A run can leave a trace for each entity, which that entity's owner can check without the rest.

mod catalog;
mod check;
mod decoded;
mod entity;
mod execution;
mod footprint;
mod rations;
mod trace;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

pub(crate) use catalog::Catalog;
pub(crate) use check::Verdict;
use decoded::DecodedFields;
use execution::Buffers;
pub(crate) use execution::{Manner, Need, Run, Touch};
pub(crate) use footprint::{Footprint, Print};
pub(crate) use rations::{Rations, Refusal};
pub(crate) use trace::Trace;

use crate::key::{EntityKey, KeyMap};
use crate::row::Row;
use crate::transaction::Transaction;
use crate::{
    Abort, Application, FunctionId, Invocation, Json, Monitor, RequestHash, Running, Scope, Secret,
    Stamp, Stop,
};

/// The limits on a transaction. Passing one is a final abort, with the code given here.
pub mod limits {
    /// `bad_key`, which an empty key gets too. A client may use 1 KiB; this leaves room for keys
    /// that functions derive from those.
    pub const KEY_BYTES: usize = 8 << 10;
    /// Calls within calls: `too_deep`.
    pub const DEPTH: u32 = 256;
    /// `too_many_calls`.
    pub const CALLS: u32 = 1_000_000;
    /// One encoded field: `state_too_large`.
    pub const FIELD_BYTES: usize = 16 << 20;
    /// Arguments or a result, as JSON: `arguments_too_large`, `result_too_large`.
    pub const VALUE_BYTES: usize = 4 << 20;
    /// An abort's code and its message are each cut to this length.
    pub const MESSAGE_BYTES: usize = 4096;
}

/// How a transaction ended.
pub(crate) type Outcome = Result<Json, Box<Abort>>;

/// The application, and what running it needs.
pub(crate) struct Runner {
    pub(crate) application: Arc<dyn Application>,
    pub(crate) catalog: Catalog,
    pub(crate) monitor: Box<dyn Monitor>,
    decoded: DecodedFields,
    pub(crate) rations: Rations,
    pub(crate) stamp: Stamp,
    /// Counts runs and checks, to choose those that are made twice.
    turns: u64,
    /// When the running function's turn began. Turns follow each other, to halve the clock's reads.
    since: Duration,
    buffers: Buffers,
}

impl Runner {
    pub(crate) fn new(application: Arc<dyn Application>, monitor: Box<dyn Monitor>) -> Self {
        let catalog = Catalog::new(&*application);
        let (decoded, rations, stamp, since, buffers) = Default::default();
        Self { application, catalog, monitor, decoded, rations, stamp, turns: 0, since, buffers }
    }

    pub(crate) fn begin_epoch(&mut self) {
        (self.rations, self.buffers) = Default::default();
    }

    /// Must come before a series of runs and checks, or the first is charged for the time since
    /// the last.
    pub(crate) fn start_clock(&mut self) {
        self.since = self.monitor.elapsed();
    }

    fn end_turn(&mut self, key: &EntityKey) {
        let since = std::mem::replace(&mut self.since, self.monitor.elapsed());
        self.rations.charge(key, self.since - since);
    }

    /// Keeps a run's memory for the next.
    pub(crate) fn discard(&mut self, run: Run) -> Option<Outcome> {
        self.buffers.take_back(run)
    }

    /// The same, for a transaction that may run again.
    pub(crate) fn retire(&mut self, run: Run) -> (Footprint, Option<Outcome>) {
        (self.buffers.footprint(&run), self.discard(run))
    }

    /// Runs a whole transaction. `source` is also lent the rations, to consult.
    pub(crate) fn run(
        &mut self,
        transaction: &Transaction,
        manner: Manner,
        on_trial: bool,
        mut source: impl FnMut(&EntityKey, &mut Rations) -> Option<Row>,
    ) -> Run {
        let (request, suspect) = (transaction.identity.request, transaction.suspect);
        let invocation = transaction.invocation();
        let running = Running { request, function: Some(invocation.function), suspect, on_trial };
        // A second run must find exactly what the first one found. A suspect's would be timed too.
        let mut found = (!suspect && self.repeats()).then(KeyMap::default);
        self.monitor.enter(running);
        let run = execution::run(self, transaction, invocation, manner, &mut |key, rations| {
            let row = source(key, rations);
            found.iter_mut().for_each(|found| found.set(key, row.clone()));
            row
        });
        if let Some(found) = found
            && run
                != execution::run(self, transaction, invocation, manner, &mut |key, _| {
                    found.get(key)?.clone()
                })
        {
            self.diverged(invocation.function);
        }
        self.monitor.leave();
        run
    }

    /// Asks whether an entity would say what `trace` says. Leaves `row` as it was when that became
    /// clear.
    pub(crate) fn check(
        &mut self,
        key: &EntityKey,
        request: RequestHash,
        trace: &[u8],
        row: &mut Row,
    ) -> Verdict {
        self.monitor.enter(Running { request, function: None, suspect: false, on_trial: false });
        let second = self.repeats().then(|| row.clone());
        let verdict = check::check(self, key, request, trace, row);
        self.end_turn(key);
        if let Some(mut second) = second {
            if (check::check(self, key, request, trace, &mut second) != verdict || second != *row)
                && let Ok(trace::Event::Enter { function, .. }) = postcard::from_bytes(trace)
            {
                self.diverged(function);
            }
            self.start_clock();
        }
        self.monitor.leave();
        verdict
    }

    fn repeats(&mut self) -> bool {
        self.turns += 1;
        self.turns.is_multiple_of(self.monitor.repeat_one_in().into())
    }

    fn diverged(&self, function: FunctionId) {
        self.catalog.get(function).inspect(|function| self.monitor.diverged(function));
    }
}

/// Runs one function, and turns whatever it does wrong into an abort.
pub(crate) fn invoke(
    application: &dyn Application,
    invocation: Invocation,
    scope: &mut dyn Scope,
) -> Result<Json, Stop> {
    if usize::from(invocation.function.0) >= application.functions().len() {
        return Err(Stop::abort("unknown_function", "the application no longer has this function"));
    }
    match catch_unwind(AssertUnwindSafe(|| application.invoke(invocation, scope))) {
        Ok(Ok(_)) if !invocation.result_used => Ok(Json::new()),
        Ok(Ok(result)) if result.len() > limits::VALUE_BYTES => {
            Err(too_large("result", result.len()))
        }
        Ok(Err(Stop::Abort(mut abort))) => {
            abort.code.truncate(clip(&abort.code).len());
            abort.message.truncate(clip(&abort.message).len());
            Err(Stop::Abort(abort))
        }
        Ok(returned) => returned,
        Err(panic) => Err(match panic.downcast::<Stop>() {
            Ok(stop) => *stop,
            Err(panic) => {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                let text = text.or(panic.downcast_ref::<&str>().copied());
                Stop::abort("panic", clip(text.unwrap_or("the function panicked")))
            }
        }),
    }
}

/// The `draw`th random number that a request sees on one entity. Each entity has a sequence of its
/// own, so that a transaction's part on it can be run again without the rest.
pub(crate) fn random(stamp: Stamp, request: RequestHash, entity: u64, draw: u64) -> u64 {
    // Keyed, or the application could work back from these numbers to the hashes of keys.
    Secret::new(request.0).hash([stamp.seed, entity, draw].map(u64::to_le_bytes).as_flattened())
}

/// For a function that returns `Pending` although nothing was, having kept one from another run.
fn stray_pending() -> Stop {
    Stop::abort("panic", "the function returned an error that came from another call")
}

fn too_large(what: &str, bytes: usize) -> Stop {
    Stop::abort(format!("{what}_too_large"), format!("{bytes} bytes is over the limit for {what}"))
}

fn clip(text: &str) -> &str {
    &text[..text.floor_char_boundary(limits::MESSAGE_BYTES)]
}
