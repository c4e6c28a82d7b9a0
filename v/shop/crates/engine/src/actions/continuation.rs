//! Calling an entity back, about something that it began in an earlier transaction.
//!
//! The entity may have been deleted meanwhile, and its key may even be in use again. So it keeps the ID of
//! all that it awaits, and a continuation first takes its ID from there. The arguments of such a call have
//! a prefix with that ID, which no client can send.

use serde::{Deserialize, Serialize};

use super::store::entry;
use crate::model::action::AWAITED;
use crate::model::encoding::append;
use crate::{FunctionId, Invocation, Json, Scope, Stop};

/// The code with which a continuation aborts if its entity has been deleted.
pub(super) const ENTITY_DELETED: &str = "entity_deleted";
/// Neither JSON nor an application's own form begins with this.
const MARKER: u8 = 1;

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
    let mut arguments = vec![MARKER];
    append(&mut arguments, &(id, runs));
    arguments.extend_from_slice(json.as_bytes());
    scope.call(Invocation { function, key, arguments: &arguments, result_used: false }).map(drop)
}

/// Runs a function of one of the application's types, which may have been [called](call) as a continuation.
#[inline]
pub(super) fn invoke(
    invocation: Invocation<'_>,
    scope: &mut dyn Scope,
    run: impl FnOnce(Invocation<'_>, &mut dyn Scope) -> Result<Json, Stop>,
) -> Result<Json, Stop> {
    let [MARKER, rest @ ..] = invocation.arguments else {
        return run(invocation, scope);
    };
    let ((id, runs), arguments): ((&str, Runs), _) =
        postcard::take_from_bytes(rest).expect("an engine wrote this prefix");
    if runs == Runs::UnlessDeleted && entry(scope, AWAITED, id)?.is_none() {
        return Err(Stop::abort(ENTITY_DELETED, "its entity was deleted after it had begun"));
    }
    if runs == Runs::IfNotDeleted && entry(scope, AWAITED, id)?.is_none() {
        return Ok(Json::new());
    }
    scope.put_entry(AWAITED, id.as_bytes(), None)?;
    match runs {
        Runs::Never => Ok(Json::new()),
        _ => run(Invocation { arguments, ..invocation }, scope),
    }
}
