//! The functions that are waiting for a call, with mutable fields that they have not saved.
//!
//! Finding out whether a list has changed takes time in proportion to its length. Doing that before
//! every call would make a loop over a list field quadratic. But only a function of the same entity can
//! see those fields, so they are saved when the transaction comes back to that entity, and not before.

use std::cell::RefCell;

use epochwright_engine::{Scope, Stop};
use pyo3::prelude::*;

use crate::field::Fields;

thread_local! {
    /// Outermost first, each with its entity's type and key.
    static CALLERS: RefCell<Vec<(String, String, Fields)>> = const { RefCell::new(Vec::new()) };
}

/// Gives the fields back to their function, on return and on unwinding alike.
pub(crate) struct Caller<'a>(&'a mut Fields);

impl<'a> Caller<'a> {
    pub(crate) fn wait(entity_type: &str, key: &str, fields: &'a mut Fields) -> Self {
        let caller = (entity_type.into(), key.into(), std::mem::take(fields));
        CALLERS.with_borrow_mut(|callers| callers.push(caller));
        Self(fields)
    }

    pub(crate) fn is_any_waiting() -> bool {
        CALLERS.with_borrow(|callers| !callers.is_empty())
    }

    /// Saves the fields of this entity's innermost waiting function. Those of any outer one were saved
    /// before that function began. `scope` is that of a function of the same entity.
    pub(crate) fn save(
        py: Python<'_>,
        entity_type: &str,
        key: &str,
        scope: &mut dyn Scope,
    ) -> Result<(), Stop> {
        let found = CALLERS.with_borrow_mut(|callers| {
            let place = callers.iter().rposition(|it| it.0 == entity_type && it.1 == key)?;
            Some((place, std::mem::take(&mut callers[place].2)))
        });
        let Some((place, mut fields)) = found else { return Ok(()) };
        let saved = fields.save(py, scope);
        CALLERS.with_borrow_mut(|callers| callers[place].2 = fields);
        saved
    }
}

impl Drop for Caller<'_> {
    fn drop(&mut self) {
        let (.., fields) = CALLERS.with_borrow_mut(Vec::pop).expect("it was pushed");
        *self.0 = fields;
    }
}
