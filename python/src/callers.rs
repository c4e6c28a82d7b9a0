//! The functions that are waiting for a call, with mutable fields that they have not saved.
//!
//! Finding out whether a list has changed takes time in proportion to its length. Doing that before
//! every call would make a loop over a list field quadratic. But only a function of the same entity can
//! see those fields, so each is saved when a call that has come back first uses it, and not before.

use std::cell::RefCell;
use std::mem;

use epochwright_engine::{FieldId, Stop};

use crate::field::Fields;
use crate::frame::{Frame, isolated};

thread_local! {
    /// Outermost first.
    static CALLERS: RefCell<Vec<Waiting>> = const { RefCell::new(Vec::new()) };
}

struct Waiting {
    entity_type: String,
    key: String,
    fields: Fields,
    /// The fields that callees have used. The function cannot change them again while it waits.
    saved: Vec<FieldId>,
}

/// Gives the fields back to their function, on return and on unwinding alike.
pub(crate) struct Caller<'a>(&'a mut Fields);

impl<'a> Caller<'a> {
    pub(crate) fn wait(entity_type: &str, key: &str, fields: &'a mut Fields) -> Self {
        let (entity_type, key) = (entity_type.into(), key.into());
        let caller = Waiting { entity_type, key, fields: mem::take(fields), saved: Vec::new() };
        CALLERS.with_borrow_mut(|callers| callers.push(caller));
        Self(fields)
    }

    /// Saves a field of each waiting function of the running one's entity, outermost first. Without a
    /// field, it saves all.
    pub(crate) fn save(frame: &mut Frame<'_>, field: Option<FieldId>) -> Result<(), Stop> {
        for place in 0..CALLERS.with_borrow(Vec::len) {
            let fields = CALLERS.with_borrow_mut(|callers| {
                let it = &mut callers[place];
                let is_same = it.key == frame.key && it.entity_type == frame.entity_type;
                is_same.then(|| (mem::take(&mut it.fields), mem::take(&mut it.saved)))
            });
            let Some((mut fields, mut saved)) = fields else { continue };
            let is_chosen = |id| field.is_none_or(|it| it == id) && !saved.contains(&id);
            let result =
                isolated(frame.py, || fields.save_chosen(frame.py, frame.scope, is_chosen));
            saved.extend(Vec::from_iter(fields.ids().chain(field).filter(|id| is_chosen(*id))));
            CALLERS.with_borrow_mut(|it| (it[place].fields, it[place].saved) = (fields, saved));
            result?;
        }
        Ok(())
    }
}

impl Drop for Caller<'_> {
    fn drop(&mut self) {
        *self.0 = CALLERS.with_borrow_mut(Vec::pop).expect("it was pushed").fields;
    }
}
