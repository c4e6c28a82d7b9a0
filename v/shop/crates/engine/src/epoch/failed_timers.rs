//! Reports a timer that aborted as an event, since no client waits for its answer.

use serde::Serialize;
use serde_json::value::RawValue;

use crate::Answer;
use crate::commit::Context;
use crate::model::event::{Emission, Emissions};
use crate::model::timer::{DueTimer, Timer};
use crate::model::transaction::Transaction;

const TOPIC: &str = "failed_timers";

/// The timer is gone, so this has all that it takes to make its call again.
#[derive(Serialize)]
struct Report<'a> {
    function: &'a str,
    /// Left out if the timer called its own entity.
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<Target<'a>>,
    /// Left out if there are none.
    #[serde(skip_serializing_if = "Option::is_none")]
    args: Option<&'a RawValue>,
    error: Error<'a>,
}

#[derive(Serialize)]
struct Target<'a> {
    /// `None` if the type has been dropped.
    entity: Option<&'a str>,
    key: &'a str,
}

#[derive(Serialize)]
struct Error<'a> {
    code: &'a str,
    message: &'a str,
}

/// The event that reports this timer, if it aborted. The entity that set the timer emits it.
pub(super) fn report(timer: &Transaction, answer: Answer, cx: &Context) -> Option<Emissions> {
    let Answer::Aborted { code, message, .. } = answer else { return None };
    let stored = Timer::decode(DueTimer::decode(timer.invocation().arguments).stored);
    let (catalog, error) = (&cx.runner.catalog, Error { code, message });
    let mut report = Report { function: stored.function, target: None, args: None, error };
    if !cx.directives.is_from_earlier_release {
        let name = |tag| catalog.get(catalog.any_of(tag)).map(|function| &*function.entity);
        report.target = stored.target.map(|(tag, key)| Target { entity: name(tag), key });
        report.args =
            serde_json::from_slice(stored.arguments).ok().filter(|_| stored.arguments != b"{}");
    }
    let value = serde_json::to_vec(&report).expect("strings can be written as JSON");
    let (entity, function) = (timer.root.as_ref(), catalog.any_of(timer.root.tag()));
    let mut events = Emissions::default();
    events.push(&Emission { entity, function, topic: TOPIC, value: &value });
    Some(events)
}
