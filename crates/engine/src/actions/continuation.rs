//! Calling an entity back, about something that it began in an earlier transaction.
//!
//! The entity may have been deleted meanwhile, and its key may even be in use again. So it keeps the ID of
//! all that it awaits, and a continuation first takes its ID from there. The arguments of such a call have
//! a prefix with that ID, which no client can send.
//!
//! An `undo` runs although its entity has been deleted. What it then leaves there keeps the key, so a purge must find
//! that. Such timers and awaited IDs are marked as *orphans*, and so is all that those leave in their turn.

use serde::{Deserialize, Serialize};

use super::store::entry;
use crate::model::action::{AWAITED, ORPHAN};
use crate::model::encoding::append;
use crate::model::timer::{TIMERS, Timer};
use crate::{FunctionId, Invocation, Json, Scope, Span, Stop};

/// The code with which a continuation aborts if its entity has been deleted.
pub(super) const ENTITY_DELETED: &str = "entity_deleted";
/// Neither JSON nor an application's own form begins with this.
const MARKER: u8 = 1;
/// So many timers fit in one range. Any of them stands for all, and marks more when it runs.
const MAX_MARKED: u32 = 100;

/// When the function of a continuation runs.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Runs {
    /// The call aborts if the entity has been deleted.
    UnlessDeleted,
    /// The call then does nothing.
    IfNotDeleted,
    Always,
    /// The call only makes the entity forget the ID.
    Never,
    /// An orphaned timer calls its own entity.
    Orphan,
    /// One calls another entity.
    FromOrphan,
}

/// The JSON in a timer's arguments, and whether that timer is an orphan.
pub(crate) fn timer_arguments(arguments: &[u8]) -> (&[u8], bool) {
    split(arguments).map_or((arguments, false), |(_, json)| (json, true))
}

fn split(arguments: &[u8]) -> Option<((&str, Runs), &[u8])> {
    postcard::take_from_bytes(arguments.strip_prefix(&[MARKER])?).ok()
}

fn prefixed(id: &str, runs: Runs, json: &[u8]) -> Vec<u8> {
    let mut arguments = vec![MARKER];
    append(&mut arguments, &(id, runs));
    arguments.extend_from_slice(json);
    arguments
}

/// Notes that the running entity awaits a continuation.
pub(super) fn expect(scope: &mut dyn Scope, id: &str) -> Result<(), Stop> {
    scope.put_entry(AWAITED, id.as_bytes(), Some(&[]))
}

pub(crate) fn call(
    scope: &mut dyn Scope,
    (function, key): (FunctionId, &str),
    (id, runs): (&str, Runs),
    json: &str,
) -> Result<(), Stop> {
    let arguments = prefixed(id, runs, json.as_bytes());
    scope.call(Invocation { function, key, arguments: &arguments, result_used: false }).map(drop)
}

/// Runs a function of one of the application's types, which may have been [called](call) as a continuation.
#[inline]
pub(super) fn invoke(
    invocation: Invocation<'_>,
    scope: &mut dyn Scope,
    run: impl FnOnce(Invocation<'_>, &mut dyn Scope) -> Result<Json, Stop>,
) -> Result<Json, Stop> {
    let Some(((id, runs), arguments)) = split(invocation.arguments) else {
        return run(invocation, scope);
    };
    let follows_deletion = match runs {
        Runs::Orphan | Runs::FromOrphan => runs == Runs::Orphan,
        Runs::Never => return scope.put_entry(AWAITED, id.as_bytes(), None).map(|()| Json::new()),
        Runs::UnlessDeleted | Runs::IfNotDeleted | Runs::Always => {
            let awaited = entry(scope, AWAITED, id)?;
            if awaited.is_none() && runs == Runs::UnlessDeleted {
                return Err(Stop::abort(
                    ENTITY_DELETED,
                    "its entity was deleted after it had begun",
                ));
            }
            if awaited.is_none() && runs == Runs::IfNotDeleted {
                return Ok(Json::new());
            }
            scope.put_entry(AWAITED, id.as_bytes(), None)?;
            awaited.is_none_or(|it| it.ends_with(ORPHAN))
        }
    };
    let result = run(Invocation { arguments, ..invocation }, scope)?;
    if follows_deletion && !scope.exists()? {
        mark_orphans(scope)?;
    }
    Ok(result)
}

fn mark_orphans(scope: &mut dyn Scope) -> Result<(), Stop> {
    let last = |field| Span { field, low: &[], high: None, is_descending: true, limit: MAX_MARKED };
    for (id, name) in scope.read_entries(last(AWAITED))?.iter() {
        if !name.ends_with(ORPHAN) {
            scope.put_entry(AWAITED, id, Some(&[name, ORPHAN].concat()))?;
        }
    }
    for (name, stored) in scope.read_entries(last(TIMERS))?.iter() {
        let timer = Timer::decode(stored);
        // One that is due may have run in this epoch, and would then pass for a new one.
        if split(timer.arguments).is_none() && timer.due(name) > scope.now() {
            let runs = if timer.target.is_none() { Runs::Orphan } else { Runs::FromOrphan };
            let (arguments, mut marked) = (&prefixed("", runs, timer.arguments), Vec::new());
            append(&mut marked, &Timer { arguments, ..timer });
            scope.put_entry(TIMERS, name, Some(&marked))?;
        }
    }
    Ok(())
}
