//! Reports a timer that aborted as an event, since no client waits for its answer.

use serde::Serialize;

use crate::Answer;
use crate::model::event::{Emission, Emissions};
use crate::model::timer::{DueTimer, Timer};
use crate::model::transaction::Transaction;
use crate::run::Catalog;

const TOPIC: &str = "failed_timers";

#[derive(Serialize)]
struct Report<'a> {
    function: &'a str,
    error: Error<'a>,
}

#[derive(Serialize)]
struct Error<'a> {
    code: &'a str,
    message: &'a str,
}

/// The event that reports this timer, if it aborted. The entity that set the timer emits it.
pub(super) fn report(timer: &Transaction, answer: Answer, catalog: &Catalog) -> Option<Emissions> {
    let Answer::Aborted { code, message, .. } = answer else { return None };
    let stored = Timer::decode(DueTimer::decode(timer.invocation().arguments).stored);
    let report = Report { function: stored.function, error: Error { code, message } };
    let value = serde_json::to_vec(&report).expect("strings can be written as JSON");
    let (entity, function) = (timer.root.as_ref(), catalog.any_of(timer.root.tag()));
    let mut events = Emissions::default();
    events.push(&Emission { entity, function, topic: TOPIC, value: &value });
    Some(events)
}
