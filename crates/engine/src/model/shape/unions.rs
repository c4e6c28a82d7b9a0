//! Which class of a union reads a stored value, where Pydantic chooses it.
//!
//! Pydantic takes the alternative that fits best, and the first of those that fit equally. That may depend
//! on the application's validators, so a shape does not always tell. A value is refused only if it does.

use rmpv::Value;

use super::nodes::{Alternative, Node, Record, Slot};
use super::{Shape, is_described, member_of};

impl Shape {
    /// Whether `new` differs at most in the alternatives, which earlier releases did not record.
    pub(crate) fn is_same_but_for_alternatives(&self, new: &Self) -> bool {
        let others = |node: &Node| {
            let mut parts = serde_json::json!(node);
            parts["alternatives"] = Default::default();
            parts
        };
        (self.has_alternatives() || new.has_alternatives())
            && self.0.iter().map(others).eq(new.0.iter().map(others))
    }

    pub(crate) fn has_alternatives(&self) -> bool {
        self.0.iter().any(|node| !node.alternatives.is_empty())
    }

    /// Fails if a part of `stored` would pass to another class of a union.
    pub(crate) fn check_classes(&self, new: &Self, stored: &Value) -> Result<(), String> {
        self.walk_with(new, stored, [Some(0); 2], &|old, new, part| old.check_class(new, part))
    }

    /// Calls `check` for each part of `value` for which both shapes say which of their nodes reads it.
    pub(super) fn walk_with(
        &self,
        new: &Self,
        value: &Value,
        [was, is]: [Option<usize>; 2],
        check: &impl Fn(&Node, &Node, &Value) -> Result<(), String>,
    ) -> Result<(), String> {
        let (Some(was), Some(is)) = (self.node(was), new.node(is)) else { return Ok(()) };
        check(was, is, value)?;
        let (old_record, new_record) = (was.known_record(value), is.known_record(value));
        let walk = |part: &Value, nodes| self.walk_with(new, part, nodes, check);
        match value {
            Value::Array(items) => items.iter().enumerate().try_for_each(|(at, item)| {
                walk(item, [was.item(old_record, at), is.item(new_record, at)])
            }),
            Value::Map(entries) => entries.iter().try_for_each(|(key, part)| {
                walk(part, [was.value(old_record, key), is.value(new_record, key)])
            }),
            _ => Ok(()),
        }
    }
}

impl Node {
    /// The record that reads `value`, unless several may.
    pub(super) fn known_record(&self, value: &Value) -> Option<&Record> {
        if self.records.len() == 1 || self.records.iter().all(|it| it.tag.is_some()) {
            return self.record(value);
        }
        self.records.get(best(&self.candidates(value), value)?.record?)
    }

    fn candidates(&self, value: &Value) -> Vec<&Alternative> {
        self.alternatives.iter().filter(|it| it.may_take(value)).collect()
    }

    /// The name of its one record or enum, if it is no union of several.
    fn only_class(&self) -> Option<&str> {
        let classes = self.records.len() + usize::from(!self.names.is_empty());
        let name = self.type_name.as_ref().or(self.title.as_ref())?;
        (classes == 1 && self.values.is_none() && !name.contains('|')).then_some(name)
    }

    fn has_class(&self, name: &str) -> bool {
        self.alternatives.iter().any(|it| it.title == name)
    }

    fn check_class(&self, new: &Self, stored: &Value) -> Result<(), String> {
        if stored.is_nil() {
            return Ok(());
        }
        let was = match self.alternatives.is_empty() {
            true => self.only_class(),
            false => best(&self.candidates(stored), stored).map(|it| &it.title[..]),
        };
        let Some(was) = was.filter(|it| !it.is_empty()) else { return Ok(()) };
        let now = new.candidates(stored);
        let is = if let Some(at) = now.iter().position(|it| it.title == was) {
            let rival = now[..at].iter().find(|it| it.title != was && it.beats(now[at], stored));
            rival.filter(|_| now.iter().all(|it| !it.is_opaque)).map(|it| &it.title[..])
        } else {
            let only = new.only_class().filter(|_| stored.is_map() && !new.records.is_empty());
            // A class may be renamed: then each of its two names is in the code of only one version.
            let is_moved = |is: &&str| *is != was && (new.has_class(was) || self.has_class(is));
            let is = best(&now, stored).map(|it| &it.title[..]).or(only);
            is.filter(is_moved).filter(|is| !is.is_empty() && !self.alternatives.is_empty())
        };
        is.map_or(Ok(()), |is| Err(format!("a stored `{was}` would be read as `{is}`")))
    }
}

/// Which of these reads `value`, given that one of them does.
fn best<'a>(candidates: &[&'a Alternative], value: &Value) -> Option<&'a Alternative> {
    let (first, others) = candidates.split_first()?;
    others.iter().all(|other| first.beats(other, value)).then_some(first)
}

impl Alternative {
    fn slot(&self, key: &Value) -> Option<&Slot> {
        self.members.iter().find(|it| key.as_str() == Some(&it.name))
    }

    /// One that would lose a part of `value` does not count, since that is refused in any case.
    fn may_take(&self, value: &Value) -> bool {
        match (self.record, value) {
            (Some(_), Value::Map(entries)) => {
                let has_all = |it: &Slot| !it.is_required || member_of(value, &it.name).is_some();
                let has_room = |(key, part): &(Value, Value)| match self.slot(key) {
                    Some(slot) => slot.may_take(part),
                    None => self.keeps_other_members,
                };
                self.is_opaque || self.members.iter().all(has_all) && entries.iter().all(has_room)
            }
            (Some(_), _) => self.is_opaque,
            (None, Value::Map(_)) => self.is_opaque && !self.refuses_maps,
            (None, _) => self.is_opaque || self.values.iter().any(|it| is_described(value, it)),
        }
    }

    /// Whether `value` fits this one at least as well as a `later` one. Both [may take](Self::may_take) it.
    fn beats(&self, later: &Self, value: &Value) -> bool {
        let fits_as_well = |(key, part): &(Value, Value)| {
            self.slot(key).is_some_and(|ours| {
                ours.surely_takes(part) || later.slot(key).is_some_and(|it| it.hint == ours.hint)
            })
        };
        !(self.is_opaque || self.has_checks || later.is_opaque)
            && value.as_map().is_none_or(|entries| entries.iter().all(fits_as_well))
    }
}

impl Slot {
    fn may_take(&self, value: &Value) -> bool {
        self.limits.is_empty() || self.limits.iter().any(|form| form.takes(value))
    }

    fn surely_takes(&self, value: &Value) -> bool {
        self.forms.iter().any(|form| form.takes(value))
    }
}
