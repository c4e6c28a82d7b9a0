//! Running application code.
//!
//! A transaction runs on one worker from its first line to its last, on copies of the entities that
//! it touches, so its calls happen in program order and re-entry needs no special care. Where it
//! needs an entity that the worker has no copy of, it stops, and runs again once one has come.

mod catalog;
mod decoded;
mod execution;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

pub(crate) use catalog::Catalog;
use decoded::DecodedFields;
pub(crate) use execution::{Run, Source};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::transaction::Transaction;
use crate::{
    Abort, Application, Invocation, Json, Monitor, RequestHash, Running, Scope, Stamp, Stop,
};

/// The limits on a transaction. Passing one is a final abort, with the code given here.
pub mod limits {
    /// `bad_key`, which an empty key gets too.
    pub const KEY_BYTES: usize = 1024;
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
    application: Arc<dyn Application>,
    pub(crate) catalog: Catalog,
    pub(crate) monitor: Box<dyn Monitor>,
    decoded: DecodedFields,
    pub(crate) stamp: Stamp,
    /// Of whole transactions, ever.
    pub(crate) runs: u64,
}

impl Runner {
    pub(crate) fn new(application: Arc<dyn Application>, monitor: Box<dyn Monitor>) -> Self {
        let catalog = Catalog::new(application.functions());
        let (decoded, stamp) = Default::default();
        Self { application, catalog, monitor, decoded, stamp, runs: 0 }
    }

    pub(crate) fn run(&mut self, transaction: &Transaction, source: &mut impl Source) -> Run {
        self.runs += 1;
        self.monitor.enter(Running { request: transaction.identity.request, on_trial: false });
        let run = execution::run(self, transaction, source);
        if self.runs.is_multiple_of(self.monitor.repeat_one_in().into())
            && run != execution::run(self, transaction, source)
            && let Some(function) = self.catalog.get(transaction.invocation().function)
        {
            self.monitor.diverged(function);
        }
        self.monitor.leave();
        run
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
        Ok(Err(Stop::Abort(abort))) => Err(Stop::abort(clip(&abort.code), clip(&abort.message))),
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
    let words = [request.0, entity, draw].map(u64::to_le_bytes);
    xxh3_64_with_seed(words.as_flattened(), stamp.seed)
}

fn too_large(what: &str, bytes: usize) -> Stop {
    Stop::abort(format!("{what}_too_large"), format!("{bytes} bytes is over the limit for {what}"))
}

fn clip(text: &str) -> &str {
    &text[..text.floor_char_boundary(limits::MESSAGE_BYTES)]
}
