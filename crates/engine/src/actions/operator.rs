//! What an operator asks of all queues at once: a list of actions, or a change to one of them.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::layer::{Builtin, Layer};
use super::{Counts, Listed, Listing, Page, QUEUES, queue_key, store};
use crate::model::action::{Outcome, PENDING, Record, STUCK, State};
use crate::{Scope, Stop};

/// A page ends after this many actions, or once their records have this many bytes.
const PAGE_ACTIONS: u32 = 100;
const PAGE_BYTES: usize = 512 << 10;
/// A queue is read in pieces of this many records, which fit in a transaction however large they are.
const PIECE_ACTIONS: usize = 16;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Named {
    pub(super) id: String,
    /// See [`Report::restored`](super::Report::restored).
    #[serde(default)]
    restored: u64,
}

pub(super) fn list(layer: &Layer, scope: &mut dyn Scope, listing: Listing) -> Result<Page, Stop> {
    let limit = listing.limit.unwrap_or(PAGE_ACTIONS).min(PAGE_ACTIONS) as usize;
    let (first, after) = listing.after.as_deref().and_then(|it| it.rsplit_once('/')).unzip();
    let mut page = Page { counts: Default::default(), actions: Vec::new(), next: None };
    let mut queues = ask_all::<Counts>(layer, scope, Builtin::Counts, &())?;
    queues.sort_by(|a, b| a.key.cmp(&b.key));
    let mut bytes = 0;
    for Answer { action, key, answer: counts } in queues {
        let total = page.counts.entry(action.into()).or_default();
        *total = Counts {
            waiting: total.waiting + counts.waiting,
            running: total.running + counts.running,
            stuck: total.stuck + counts.stuck,
            overdue_millis: total.overdue_millis.max(counts.overdue_millis),
            lapsed_millis: total.lapsed_millis.max(counts.lapsed_millis),
        };
        let count = if listing.stuck { counts.stuck } else { counts.waiting + counts.running };
        if count == 0 || limit == 0 || page.next.is_some() || Some(&*key) < first {
            continue;
        }
        let after = after.filter(|_| first == Some(&key)).map(String::from);
        let limit_here = Some((limit - page.actions.len()) as u32);
        let part = Listing { after, limit: limit_here, ..listing };
        for record in layer.ask::<Vec<Record>>(scope, Builtin::Records, &key, &part)? {
            bytes += record.encode().len();
            let next = format!("{key}/{}", record.id);
            page.actions.push(listed(layer, action, record, listing.restored));
            if page.actions.len() >= limit || bytes > PAGE_BYTES {
                page.next = Some(next);
                break;
            }
        }
    }
    Ok(page)
}

/// The running queue's part of a page. It ends early only if it fills the page.
pub(super) fn records(scope: &mut dyn Scope, part: Listing) -> Result<Vec<Record>, Stop> {
    let field = if part.stuck { STUCK } else { PENDING };
    let limit = part.limit.unwrap_or_default() as usize;
    let (mut records, mut bytes) = (Vec::<Record>::new(), 0);
    while records.len() < limit {
        let after = records.last().map(|it| &it.id).or(part.after.as_ref());
        let low = after.map_or_else(Vec::new, |id| [id.as_bytes(), &[0]].concat());
        let end = limit.min(records.len() + PIECE_ACTIONS);
        for (_, stored) in store::first(scope, field, &low, (end - records.len()) as u32)?.iter() {
            records.push(Record::decode(stored));
            bytes += stored.len();
            if bytes > PAGE_BYTES {
                return Ok(records);
            }
        }
        if records.len() < end {
            break;
        }
    }
    Ok(records)
}

/// Calls a function of the queue that has this action, and returns the action as it was.
pub(super) fn change(
    layer: &Layer,
    scope: &mut dyn Scope,
    function: Builtin,
    named: Named,
) -> Result<Listed, Stop> {
    let answers = ask_all::<Option<Record>>(layer, scope, Builtin::Find, &named)?;
    let found = answers.into_iter().find_map(|it| Some((it.action, it.key, it.answer?)));
    let Some((action, key, record)) = found else {
        let message = format!("no action has the ID `{}`; it may have finished", named.id);
        return Err(Stop::abort("unknown_action", message));
    };
    layer.tell(scope, function, &key, &named)?;
    Ok(listed(layer, action, record, named.restored))
}

struct Answer<'a, T> {
    action: &'a str,
    key: String,
    answer: T,
}

/// It goes on past a pending call, so that all the queues are fetched together.
fn ask_all<'a, T: DeserializeOwned>(
    layer: &'a Layer,
    scope: &mut dyn Scope,
    function: Builtin,
    arguments: &impl Serialize,
) -> Result<Vec<Answer<'a, T>>, Stop> {
    let mut answers = Vec::new();
    for action in layer.inner.actions().iter().map(|it| &*it.name) {
        for key in (0..QUEUES).map(|number| queue_key(action, number)) {
            let answer = layer.ask(scope, function, &key, arguments);
            answers.push(answer.map(|answer| Answer { action, key, answer }));
        }
    }
    answers.into_iter().collect()
}

fn listed(layer: &Layer, action: &str, mut record: Record, restored: u64) -> Listed {
    record.allow_for_restore(restored);
    let raw = |json| RawValue::from_string(json).expect("only JSON is stored");
    let (state, due) = match record.state {
        State::Waiting { due } => ("waiting", Some(due)),
        State::Running { .. } => ("running", None),
        State::Stuck => ("stuck", None),
    };
    let (result, failure) = match record.outcome {
        Some(Outcome::Result(json)) => (Some(raw(json)), None),
        Some(Outcome::Failure(failure)) => (None, Some(failure)),
        None => (None, None),
    };
    let Record { id, key, started, attempts, error, aborted, .. } = record;
    let (action, state, args) = (action.into(), state.into(), raw(record.arguments));
    let entity = layer.type_name(&record.entity).into();
    Listed {
        id,
        action,
        state,
        entity,
        key,
        args,
        started,
        attempts,
        due,
        error,
        result,
        failure,
        aborted,
    }
}
