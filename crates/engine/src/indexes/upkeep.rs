//! Keeping an entity's entries in step with its fields.
//!
//! The entity [notes](Noted) the entries that it has. So they can be removed whatever has become of its
//! fields' types, or of the index's declaration.

use std::any::Any;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};
use smallvec::SmallVec;

use super::conversions::Conversion;
use super::definition::{Index, IndexId};
use super::functions::{Builtin, Indexes};
use super::shard::{Change, Edit};
use super::{ValueKind, note_form, values};
use crate::{
    Application, Caller, Entries, FieldId, IntegerField, Invocation, Json, Level, Scope, Span,
    Stop, Stored,
};

/// One entity type.
#[derive(Default)]
pub(super) struct Indexed {
    /// Places in [`Indexes::all`].
    pub(super) indexes: Vec<usize>,
    /// Every ID of all its fields and maps.
    pub(super) fields: Vec<FieldId>,
}

/// It has no entity key, so a function does the same on any row with the same values.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Noted {
    /// A plain field has been assigned, so the entity exists whatever its maps have.
    pub(super) has_field: bool,
    pub(super) entries: Vec<NotedEntry>,
    /// All that decided those entries, or that an index has none.
    pub(super) conversions: Vec<Conversion>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct NotedEntry {
    pub(super) index: IndexId,
    pub(super) shard: u8,
    pub(super) values: ByteBuf,
}

pub(super) fn noted_conversions(note: &[u8]) -> Vec<Conversion> {
    postcard::from_bytes::<Noted>(note).unwrap_or_default().conversions
}

/// An entity's note without what it has for indexes that are gone. No walk has removed that if the entity's
/// type was dropped together with them.
pub(super) fn without_dropped(note: &[u8], application: &dyn Application) -> Vec<u8> {
    let mut noted: Noted = postcard::from_bytes(note).expect("`store` wrote it");
    noted.entries.retain(|it| super::is_declared(application, it.index.0));
    noted.conversions.retain(|it| super::is_declared(application, it.index.0));
    postcard::to_stdvec(&noted).expect("a vector takes any write")
}

/// What a function has done since the entries were last moved.
#[derive(Default)]
struct Changes {
    is_any: bool,
    has_assigned: bool,
    fields: SmallVec<[FieldId; 8]>,
    /// What the entity had noted when it was deleted.
    deleted: Option<Noted>,
}

/// The scope of a function whose application has indexes.
pub(super) struct Upkeep<'a> {
    indexes: &'a Indexes,
    of: &'a Indexed,
    key: &'a str,
    scope: &'a mut dyn Scope,
    changes: Changes,
    /// A stop of its own, which the function might swallow.
    stop: Option<Stop>,
}

fn bytes(stored: Stored<'_>) -> &[u8] {
    let (Stored::Small(bytes) | Stored::Large { bytes, .. }) = stored;
    bytes
}

impl<'a> Upkeep<'a> {
    pub(super) fn new(
        indexes: &'a Indexes,
        of: &'a Indexed,
        key: &'a str,
        scope: &'a mut dyn Scope,
    ) -> Self {
        Self { indexes, of, key, scope, changes: Changes::default(), stop: None }
    }

    fn declared(&self) -> impl Iterator<Item = &'a Index> + use<'a> {
        let all = &self.indexes.all;
        self.of.indexes.iter().map(|at| &all[*at])
    }

    /// Moves the entries that the function's changes so far concern.
    pub(super) fn settle(&mut self) -> Result<(), Stop> {
        if self.changes.is_any && !self.of.indexes.is_empty() && self.stop.is_none() {
            let changes = std::mem::take(&mut self.changes);
            self.stop = self.follow(changes).err();
        }
        self.stop.clone().map_or(Ok(()), Err)
    }

    fn follow(
        &mut self,
        Changes { has_assigned, fields, deleted, .. }: Changes,
    ) -> Result<(), Stop> {
        let stored = self.noted()?;
        let mut noted =
            deleted.map_or_else(|| stored.clone(), |it| Noted { has_field: false, ..it });
        let may_be_new = !noted.has_field;
        noted.has_field |= has_assigned;
        let exists = self.exists(&mut noted)?;
        for index in self.declared() {
            let is_assigned = index.fields.iter().any(|(_, ids)| fields.contains(&ids[0]));
            if !is_assigned && !may_be_new {
                continue;
            }
            let new = if exists { self.entry(index, &mut noted)? } else { None };
            let is_moved = self.replace(&mut noted, index.id, new.as_ref())?;
            let Some(new) = &new else { continue };
            // Only a complete index can tell that a value is free. Until then the note may be stale or missing,
            // so any assigned value may be new, and so may the defaults of an entity that may be new.
            if index.is_unique && (is_assigned || self.has_only_defaults(index)?) {
                self.indexes.require_ready(self.scope, index)?;
            }
            if is_moved {
                self.insert(index, new, is_assigned)?;
            }
        }
        // Those are the entries of dropped indexes.
        while !exists && let Some(id) = noted.entries.first().map(|it| it.index) {
            self.replace(&mut noted, id, None)?;
        }
        if !exists {
            noted.conversions.clear();
        }
        self.store(&stored, &noted)
    }

    /// For a build, which has emptied the index: inserts the entity's entry, or forgets it if the index is dropped.
    pub(super) fn refresh(&mut self, id: IndexId) -> Result<(), Stop> {
        let stored = self.noted()?;
        let mut noted = stored.clone();
        let index = self.declared().find(|it| it.id == id);
        let new = match index {
            Some(index) if self.exists(&mut noted)? => self.entry(index, &mut noted)?,
            _ => {
                noted.conversions.retain(|it| it.index != id);
                None
            }
        };
        self.replace(&mut noted, id, new.as_ref())?;
        if let Some((index, new)) = index.zip(new) {
            self.send(if index.is_unique { Edit::Adopt } else { Edit::Insert }, &new)?;
        }
        noted.has_field &= !self.of.indexes.is_empty();
        self.store(&stored, &noted)
    }

    fn noted(&mut self) -> Result<Noted, Stop> {
        let decode = |note: &[u8]| postcard::from_bytes(note).expect("`store` wrote it");
        note_form::read(self.scope, decode).map(Option::unwrap_or_default)
    }

    fn store(&mut self, stored: &Noted, noted: &Noted) -> Result<(), Stop> {
        if noted == stored {
            return Ok(());
        }
        let encoded = (*noted != Noted::default())
            .then(|| postcard::to_stdvec(noted).expect("a vector takes any write"));
        note_form::write(self.scope, &encoded.unwrap_or_default())
    }

    /// It looks at the declared fields first, because asking the scope makes a run depend on the whole entity.
    fn exists(&mut self, noted: &mut Noted) -> Result<bool, Stop> {
        for &field in &self.of.fields {
            noted.has_field = noted.has_field || self.scope.read(field)?.is_some();
        }
        let mut exists = noted.has_field;
        for &field in &self.of.fields {
            exists = exists || self.scope.count_entries(field)? > 0;
        }
        Ok(exists || self.scope.exists()?)
    }

    fn has_only_defaults(&mut self, index: &Index) -> Result<bool, Stop> {
        let mut ids = index.fields.iter().flat_map(|(_, ids)| ids);
        ids.try_fold(true, |so_far, id| Ok(so_far && self.scope.read(*id)?.is_none()))
    }

    /// The entry that the fields call for now. Notes the conversions that this takes.
    fn entry(&mut self, index: &Index, noted: &mut Noted) -> Result<Option<NotedEntry>, Stop> {
        noted.conversions.retain(|it| it.index != index.id);
        let (mut encoded, mut first_end, mut is_blank) = (Vec::with_capacity(48), None, false);
        for (at, (field, ids)) in index.fields.iter().enumerate() {
            let (start, mut outcome) = (encoded.len(), None);
            for &id in ids {
                if let Some(stored) = self.scope.read(id)? {
                    let (application, stored) = (&*self.indexes.application, bytes(stored));
                    outcome = Some(encode(application, (index, at), id, stored, &mut encoded));
                    if id != ids[0] {
                        let result = &encoded[start..];
                        noted.conversions.push(Conversion::new(index.id, id, stored, result));
                    }
                    break;
                }
            }
            let default = || values::encode_stored(field.kind, &field.default, &mut encoded);
            outcome.unwrap_or_else(default).map_err(|problem| Stop::abort("bad_field", problem))?;
            is_blank |= values::is_blank(&encoded[start..]);
            first_end.get_or_insert(encoded.len());
        }
        let shard = index.shard(&encoded[..first_end.unwrap_or(0)], &encoded, self.key);
        let entry = NotedEntry { index: index.id, shard, values: encoded.into() };
        Ok((!(index.is_unique && is_blank)).then_some(entry))
    }

    /// Notes the new entry, and removes the old one from its shard. Returns whether they differ.
    fn replace(
        &mut self,
        noted: &mut Noted,
        id: IndexId,
        new: Option<&NotedEntry>,
    ) -> Result<bool, Stop> {
        let at = noted.entries.iter().position(|it| it.index == id);
        if at.map(|at| &noted.entries[at]) == new {
            return Ok(false);
        }
        if let Some(old) = at.map(|at| noted.entries.remove(at)) {
            let is_unique = self.declared().any(|it| it.id == id && it.is_unique);
            self.send(if is_unique { Edit::Release } else { Edit::Remove }, &old)?;
        }
        noted.entries.extend(new.cloned());
        Ok(true)
    }

    fn insert(&mut self, index: &Index, entry: &NotedEntry, is_assigned: bool) -> Result<(), Stop> {
        if !index.is_unique {
            return self.send(Edit::Insert, entry);
        }
        // A value from before the index need not wait for its build.
        if !is_assigned && !self.indexes.is_ready(self.scope, index)? {
            return self.send(Edit::Adopt, entry);
        }
        // A reply may be kept for ever, so it has neither the value nor the other entity's key.
        let fields = Vec::from_iter(index.fields.iter().map(|(it, _)| &*it.name)).join("` and `");
        self.send(Edit::Claim(&format!("another {} has this `{fields}`", index.entity)), entry)
    }

    fn send(&mut self, edit: Edit, entry: &NotedEntry) -> Result<(), Stop> {
        let change = Change { edit, values: Bytes::new(&entry.values), key: self.key };
        self.indexes.tell(self.scope, Builtin::Change, &entry.index.shard_key(entry.shard), &change)
    }

    fn note_assignment(&mut self, field: FieldId) {
        (self.changes.is_any, self.changes.has_assigned) = (true, true);
        if !self.changes.fields.contains(&field) {
            self.changes.fields.push(field);
        }
    }
}

/// Appends the value that the index's field number `at` has stored under `id`.
pub(super) fn encode(
    application: &dyn Application,
    (index, at): (&Index, usize),
    id: FieldId,
    stored: &[u8],
    out: &mut Vec<u8>,
) -> Result<(), String> {
    let (field, ids) = &index.fields[at];
    let is_current = id == ids[0] && field.kind != ValueKind::Alias;
    let converted = (!is_current).then(|| application.convert_field(&index.entity, id, stored));
    values::encode_stored(field.kind, converted.transpose()?.as_deref().unwrap_or(stored), out)
        .map_err(|problem| {
            format!("the field `{}` is in the index `{}`, so it {problem}", field.name, index.name)
        })
}

// A method that the trait gains must be passed on too, even if it has a default.
#[deny(clippy::missing_trait_methods)]
impl Scope for Upkeep<'_> {
    fn write(&mut self, field: FieldId, value: &[u8]) {
        self.note_assignment(field);
        self.scope.write(field, value);
    }

    fn add(&mut self, field: IntegerField, amount: i64) -> bool {
        let is_added = self.scope.add(field, amount);
        if is_added {
            self.note_assignment(field.id());
        }
        is_added
    }

    fn exists(&mut self) -> Result<bool, Stop> {
        self.scope.exists()
    }

    fn delete(&mut self) {
        let noted = self.changes.deleted.take().map_or_else(|| self.noted(), Ok);
        self.stop = self.stop.take().or(noted.as_ref().err().cloned());
        self.changes = Changes { is_any: true, deleted: noted.ok(), ..Changes::default() };
        self.scope.delete();
    }

    fn put_entry(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) -> Result<(), Stop> {
        self.changes.is_any |= self.of.fields.contains(&field);
        self.scope.put_entry(field, key, value)
    }

    fn clear_entries(&mut self, field: FieldId) -> Result<(), Stop> {
        self.changes.is_any = true;
        self.scope.clear_entries(field)
    }

    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop> {
        // A function starts an action or a job without writing its fields first. Whether an addition has
        // been made by then differs between runs, so nothing may follow from it yet.
        if !self.indexes.may_query(invocation.function) {
            return self.scope.call(invocation);
        }
        match self.settle() {
            // A query has no state of its own, so it runs as a part of its caller.
            Ok(()) if self.indexes.queried_by(invocation.function).is_some() => {
                let page = self.indexes.invoke(invocation, self.scope);
                self.stop = page.as_ref().err().filter(|it| **it != Stop::Pending).cloned();
                page
            }
            Ok(()) => self.scope.call(invocation),
            // The run cannot finish, but the engine learns what else it needs, and ends a loop of such calls.
            Err(Stop::Pending) => self.scope.call(invocation).and(Err(Stop::Pending)),
            Err(abort) => Err(abort),
        }
    }

    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        self.scope.read(field)
    }

    fn remember(&mut self, field: FieldId, decoded: Arc<dyn Any + Send + Sync>) {
        self.scope.remember(field, decoded);
    }

    fn erase(&mut self, field: FieldId) {
        self.scope.erase(field);
    }

    fn read_entries(&mut self, span: Span<'_>) -> Result<Entries, Stop> {
        self.scope.read_entries(span)
    }

    fn count_entries(&mut self, field: FieldId) -> Result<usize, Stop> {
        self.scope.count_entries(field)
    }

    fn schedule(
        &mut self,
        name: Option<&str>,
        time: u64,
        call: Invocation<'_>,
    ) -> Result<(), Stop> {
        self.scope.schedule(name, time, call)
    }

    fn passes_only_json(&self) -> bool {
        self.scope.passes_only_json()
    }

    fn emit(&mut self, topic: &str, value: &[u8]) {
        self.scope.emit(topic, value);
    }

    fn log(&mut self, level: Level, text: &str) {
        self.scope.log(level, text);
    }

    fn revision(&self) -> u32 {
        self.scope.revision()
    }

    fn now(&mut self) -> u64 {
        self.scope.now()
    }

    fn caller(&mut self) -> Caller<'_> {
        self.scope.caller()
    }

    fn random(&mut self) -> u64 {
        self.scope.random()
    }

    fn stack_factor(&self) -> usize {
        self.scope.stack_factor()
    }

    fn is_interrupted(&self) -> bool {
        self.scope.is_interrupted()
    }

    fn note_out_of_stack(&mut self) {
        self.scope.note_out_of_stack();
    }
}
