//! Reports a timer that aborted as an event, since no client waits for its answer.

use crate::Answer;
use crate::commit::Context;
use crate::model::event::{Emission, Emissions};
use crate::model::failed_timer::{Error, Report, TOPIC, Target};
use crate::model::timer::{DueTimer, Timer};
use crate::model::transaction::Transaction;

/// The event that reports this timer, if it aborted. The entity that set the timer emits it.
pub(super) fn report(timer: &Transaction, answer: Answer, cx: &Context) -> Option<Emissions> {
    let Answer::Aborted { code, message, .. } = answer else { return None };
    let stored = Timer::decode(DueTimer::decode(timer.invocation().arguments).stored);
    let (catalog, error) = (&cx.runner.catalog, Error { code, message });
    let mut report = Report { function: stored.function, target: None, args: None, error };
    if !cx.directives.is_from_earlier_release {
        let name = |tag| catalog.get(catalog.any_of(tag)).map(|function| &*function.entity);
        report.target = stored.target.map(|(tag, key)| Target { entity: name(tag), key });
        report.args = serde_json::from_slice(stored.json()).ok().filter(|_| stored.json() != b"{}");
    }
    let value = serde_json::to_vec(&report).expect("strings can be written as JSON");
    let (entity, function) = (timer.root.as_ref(), catalog.any_of(timer.root.tag()));
    let mut events = Emissions::default();
    events.push(&Emission { entity, function, topic: TOPIC, value: &value });
    Some(events)
}
