//! Whether one version of an application can take over what others have stored.
//!
//! Only data decides: a type or a field that was never written may change in any way. Timers and
//! the entries of sorted maps are data of their entity's type. A pending timer also needs its function,
//! which must take its arguments for what they were.

mod actions;
mod jobs;
mod meaning;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use self::meaning::{Meaning, Versions};
use crate::indexes::Converted;
use crate::model::action::{PENDING, STUCK, TYPE};
use crate::model::application::live_types;
use crate::model::encoding::read_all;
use crate::model::index::NOTED;
use crate::model::job;
use crate::model::key::{EntityKey, TypeTag};
use crate::model::kind::{ENTITY, ENTRY, FIELD, OUTBOX};
use crate::model::row::small_fields;
use crate::model::schema_history::{
    argument_shapes, declared_changes, fields, separator, shapes_of,
};
use crate::model::shape::Encoded;
use crate::model::timer::{TIMERS, Timer};
use crate::run::Catalog;
use crate::run::erasure::{ERASED, ERASED_CALLS};
use crate::state::{EntryKey, split_field_key};
use crate::{
    Application, Claim, EventRecord, FieldId, FieldSchema, FunctionId, Named, SchemaHistory,
    Secret, Shape, TypeSchema,
};

/// A stored value that would be lost, be taken for something else, or not fit its field.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this version of the application cannot take over the stored entity `{entity}/{key}`: {problem}"
)]
pub struct Unreadable {
    pub entity: String,
    pub key: String,
    pub problem: String,
}

/// Checks the entries of a snapshot one by one, so that the state need not fit in memory.
pub struct SchemaCheck {
    application: Arc<dyn Application>,
    by_type: BTreeMap<TypeTag, StoredType>,
    /// The names of the types that the checkpoint's version placed in another way.
    placed_anew: BTreeSet<String>,
    indexes: Option<Converted>,
}

struct StoredType {
    /// What the last version to have it called it.
    name: String,
    reader: Reader,
    /// How the type that reads it is placed.
    separator: Option<u8>,
    fields: BTreeMap<FieldId, StoredField>,
    /// The new version's functions by name, and what the arguments of their timers mean.
    functions: BTreeMap<String, (FunctionId, Result<Meaning, String>)>,
    /// Those that can take an action's result.
    receivers: BTreeMap<String, actions::Receiver>,
}

/// The values of one field that have been through the same conversions.
struct StoredField {
    name: String,
    reader: Reader,
    /// All the IDs of its field, by the number of conversions.
    ids: Vec<FieldId>,
    meaning: Meaning,
}

/// The type that reads stored data now, if any, or why none can.
type Reader = Result<Option<String>, String>;

impl SchemaCheck {
    /// The kinds of entry that hold the application's data.
    pub const KINDS: [u8; 4] = [ENTITY, FIELD, ENTRY, OUTBOX];

    /// For a checkpoint with this `history`.
    pub fn new(application: Arc<dyn Application>, history: &SchemaHistory) -> Self {
        let by_type = history
            .types
            .iter()
            .map(|old| (Catalog::tag(&old.stored), StoredType::new(old, &*application, history)));
        let names = live_types(&*application).map(|it| it.name.clone());
        let placed_anew = BTreeSet::from_iter(names.filter(|name| {
            let old = history.types.iter().find(|it| it.is_live() && it.name == *name);
            old.and_then(|it| separator(&it.parts)) != application.place_by_prefix(name)
        }));
        let indexes = Converted::of(&*application);
        Self { by_type: by_type.collect(), placed_anew, application, indexes }
    }

    /// Checks one live entry of a snapshot. A malformed key is left for the load to find.
    pub fn check(&self, key: &[u8], value: &[u8]) -> Result<(), Unreadable> {
        let entity = |key| EntityKey::from_bytes(&Secret::PUBLIC, key);
        match key {
            [ENTITY, key @ ..] => self.check_small_fields(&entity(key), value),
            [FIELD, rest @ ..] => split_field_key(&Secret::PUBLIC, rest)
                .map_or(Ok(()), |(key, id)| self.check_field(&key, id, value)),
            [ENTRY, rest @ ..] => EntryKey::parse(rest)
                .map_or(Ok(()), |it| self.check_entry(&entity(it.entity), it.field, it.key, value)),
            [OUTBOX, ..] if !self.placed_anew.is_empty() => {
                read_all(value).try_for_each(|event| self.check_event(event))
            }
            _ => Ok(()),
        }
    }

    /// An entity's events stay in order only because they pass through one partition's outbox.
    fn check_event(&self, event: EventRecord) -> Result<(), Unreadable> {
        let emitter = String::from_utf8_lossy(event.key);
        let mut splits =
            emitter.match_indices('/').map(|(at, _)| (&emitter[..at], &emitter[at + 1..]));
        let Some((entity, key)) = splits.find(|it| self.placed_anew.contains(it.0)) else {
            return Ok(());
        };
        let problem = "one of its events may not be published yet, and with another \
                       `place_by_prefix` later ones could overtake it. Let the old version publish \
                       this type's events, and keep it from emitting more until the upgrade is over";
        Err(Unreadable { entity: entity.into(), key: key.into(), problem: problem.into() })
    }

    fn check_small_fields(&self, key: &EntityKey, small: &[u8]) -> Result<(), Unreadable> {
        small_fields(small).try_for_each(|(id, value)| self.check_field(key, id, value))
    }

    fn check_field(&self, key: &EntityKey, id: FieldId, value: &[u8]) -> Result<(), Unreadable> {
        self.with_type(key, |stored| {
            if let Some(indexes) = self.indexes.as_ref().filter(|_| id == NOTED) {
                return indexes.check(&*self.application, value);
            }
            if id == ERASED_CALLS && stored.reader.as_ref()?.is_some() {
                return Err("a purge has erased its dropped type's pending timers or continuations. To \
                            go on without them, declare the type `dropped`"
                    .into());
            }
            let Some(field) = stored.fields.get(&id) else { return Ok(()) };
            let Some(reader) = field.reader.as_ref()? else { return Ok(()) };
            if value == ERASED {
                return Err(format!(
                    "a purge has erased its dropped field `{}`. To go on without that data, declare \
                     the field or its type `dropped`",
                    field.name
                ));
            }
            self.application.check_field(reader, id, value)?;
            if let Some(indexes) = &self.indexes {
                indexes.check_value(&*self.application, (reader, id), value)?;
            }
            field.check_meaning(value)
        })
    }

    fn check_entry(
        &self,
        key: &EntityKey,
        id: FieldId,
        entry: &[u8],
        value: &[u8],
    ) -> Result<(), Unreadable> {
        if key.tag() == job::TAG {
            // Its record covers the calls that wait in its lanes.
            return if id == job::RECORD { self.check_job(key.name(), value) } else { Ok(()) };
        }
        if key.tag() == Catalog::tag(TYPE) {
            let is_record = [PENDING, STUCK].contains(&id);
            return if is_record { self.check_action(key, value) } else { Ok(()) };
        }
        self.with_type(key, |stored| {
            if id == TIMERS {
                return self.check_timer(stored, value);
            }
            if let Some(indexes) = self.indexes.as_ref().filter(|_| id == NOTED) {
                return indexes.check(&*self.application, value);
            }
            let Some(map) = stored.fields.get(&id) else { return Ok(()) };
            let Some(reader) = map.reader.as_ref()? else { return Ok(()) };
            self.application.check_entry(reader, id, entry, value)?;
            // The entry says how many conversions it has been through, and the history says which.
            let Some((&conversions, value)) = value.split_first() else { return Ok(()) };
            let Some(id) = map.ids.get(usize::from(conversions)) else { return Ok(()) };
            stored.fields[id].reader.as_ref()?;
            stored.fields[id].check_meaning(value)
        })
    }

    /// A timer names two types by their stored names: the one that can cancel it, and the one it calls.
    fn check_timer(&self, owner: &StoredType, timer: &[u8]) -> Result<(), String> {
        let timer = postcard::from_bytes::<Timer>(timer).ok();
        let (Some(_), Some(timer)) = (owner.reader.as_ref()?, timer) else { return Ok(()) };
        let target = timer.target.map_or(Some(owner), |(tag, _)| self.by_type.get(&tag));
        let Some(target) = target else { return Ok(()) };
        let reader =
            target.reader.as_ref().map_err(|it| format!("its timer calls a type, and {it}"))?;
        // Whoever drops a type gives up its timers on purpose.
        let Some(entity) = reader else { return Ok(()) };
        let (function, arguments) = (timer.function, timer.json());
        let Some(found) = target.functions.get(function) else {
            return Err(format!(
                "its pending timer calls `{entity}.{function}`, which this version lacks. Keep an \
                 internal function `{function}` with the same parameters until its timers have run. \
                 If it was renamed, have it call the new one. To give the timers up, leave it empty"
            ));
        };
        let what = format_args!("the arguments of its timer for `{entity}.{function}`");
        let remedy = "Keep the function's old parameters until its timers have run, and use another \
                      function for the new ones";
        self.check_call(found, what, arguments, remedy)
    }

    /// Whether a function takes stored arguments for what they were.
    fn check_call(
        &self,
        (id, meaning): &(FunctionId, Result<Meaning, String>),
        what: fmt::Arguments,
        arguments: &[u8],
        remedy: &str,
    ) -> Result<(), String> {
        catch_unwind(AssertUnwindSafe(|| self.application.check_arguments(*id, arguments)))
            .unwrap_or_else(|_| Err("reading them panicked".into()))
            .map_err(|problem| format!("{what} no longer fit ({problem}). {remedy}"))?;
        meaning.as_ref()?.check(what, Encoded::Arguments(arguments), remedy)
    }

    fn with_type(
        &self,
        key: &EntityKey,
        check: impl FnOnce(&StoredType) -> Result<(), String>,
    ) -> Result<(), Unreadable> {
        let Some(stored) = self.by_type.get(&key.tag()) else { return Ok(()) };
        stored.check_placement(key).and_then(|()| check(stored)).map_err(|problem| Unreadable {
            entity: stored.name.clone(),
            key: key.name().into(),
            problem,
        })
    }
}

impl StoredType {
    fn new(old_type: &TypeSchema, application: &dyn Application, history: &SchemaHistory) -> Self {
        let is_return = history.has_run(application);
        let new_type = successor("type", old_type, application.schema(), is_return);
        let versions =
            Versions { application, history, declared_last: declared_changes(&old_type.parts) };
        let mut by_id = BTreeMap::new();
        for old in fields(&old_type.parts) {
            for (conversions, id) in old.ids().enumerate() {
                let mut meaning = Meaning::SAME;
                let reader = new_type.clone().and_then(|new_type| {
                    let Some(Named { name, parts, .. }) = new_type else { return Ok(None) };
                    let Some(new) = successor("field", old, parts, is_return)? else {
                        return Ok(None);
                    };
                    check_conversions(old, new, id, is_return)?;
                    let subject = format!("{}.{}", old_type.stored, old.stored);
                    let shapes = shapes_of(&old_type.parts, old);
                    let was = shapes.get(conversions).map(String::as_str);
                    meaning = versions.meaning(&subject, was, application.shape(name, id))?;
                    // Its values also pass through each later type and conversion.
                    let kept = old.ids().zip(new.ids()).take_while(|(was, is)| was == is);
                    for (was, (id, _)) in shapes.iter().zip(kept).skip(conversions + 1) {
                        let later = versions.check_rule(&subject, was, application.shape(name, id));
                        meaning.rule = meaning.rule.clone().and(later);
                    }
                    Ok(Some(name.clone()))
                });
                let (name, ids) = (old.name.clone(), old.ids().collect());
                by_id.insert(id, StoredField { name, reader, ids, meaning });
            }
        }
        let reader = new_type.map(|new| new.map(|new| new.name.clone()));
        let recorded = argument_shapes(&old_type.parts);
        let all = (0..).map(FunctionId).zip(application.functions());
        let own = all.filter(|(_, it)| matches!(&reader, Ok(Some(name)) if *name == it.entity));
        let functions = BTreeMap::from_iter(own.map(|(id, function)| {
            let was = recorded.as_ref().map(|it| *it.get(&*function.name).unwrap_or(&Shape::PLAIN));
            let subject = format!("{}.{}", old_type.stored, function.name);
            let meaning = versions.meaning(&subject, was, application.arguments_shape(id));
            (function.name.clone(), (id, meaning))
        }));
        let live = reader.as_ref().ok().and_then(Option::as_deref);
        let separator = live.and_then(|name| application.place_by_prefix(name));
        let mut new = Self {
            name: old_type.name.clone(),
            reader,
            separator,
            fields: by_id,
            functions,
            receivers: BTreeMap::new(),
        };
        new.find_receivers(old_type, versions);
        new
    }

    /// An entity that was stored under another placement would never be found again.
    fn check_placement(&self, key: &EntityKey) -> Result<(), String> {
        let (head, name) = key.parts();
        // The empty key holds only the mark of a purge.
        let is_read = matches!(self.reader, Ok(Some(_))) && !name.is_empty();
        if !is_read || head.separator == self.separator {
            return Ok(());
        }
        let was = head.separator.map_or("no `place_by_prefix`".into(), |separator| {
            format!("`place_by_prefix = {:?}`", char::from(separator).to_string())
        });
        Err(format!(
            "it was stored with {was}, and would not be found with another. Keep that for this \
             type. To place its data anew, add a new type and copy the entities to it"
        ))
    }
}

impl StoredField {
    fn check_meaning(&self, value: &[u8]) -> Result<(), String> {
        self.meaning.check(
            format_args!("its field `{}`", self.name),
            Encoded::Stored(value),
            "Give it its old type back, or a conversion from that type",
        )
    }
}

/// Which of `declared` takes the data of `old`, or `None` if that is dropped. A version that has
/// run before gets its own data back, whatever it has been called since.
fn successor<'a, T>(
    kind: &str,
    old: &Named<T>,
    declared: &'a [Named<T>],
    is_return: bool,
) -> Result<Option<&'a Named<T>>, String> {
    let Named { name, stored, .. } = old;
    match old.successor(declared) {
        Some(new) if new.claim == Claim::Explicit || is_return => Ok(Some(new)),
        Some(new) if new.name == *name && old.is_live() => Ok(Some(new)),
        Some(new) => Err(format!(
            "the {kind} `{}` would get the data of the {} {kind} `{name}`. If it should, give it \
             `stored_as = \"{stored}\"`. To start it empty, add \"{stored}\" to the dropped {kind}s",
            new.name,
            if old.is_live() { "earlier" } else { "dropped" },
        )),
        None if old.is_dropped(declared) => Ok(None),
        None => Err(format!(
            "the data of the {kind} `{name}` would be lost. If it was renamed, give the new {kind} \
             `stored_as = \"{stored}\"`. To give the data up, add \"{stored}\" to the dropped {kind}s"
        )),
    }
}

/// Values are converted only when they are read, so a conversion is needed for good. Only a version
/// from before it can do without, and only until a value has been stored in the newer type.
fn check_conversions(
    old: &FieldSchema,
    new: &FieldSchema,
    id: FieldId,
    is_return: bool,
) -> Result<(), String> {
    if new.parts.starts_with(&old.parts) || is_return && new.ids().any(|known| known == id) {
        return Ok(());
    }
    Err(format!(
        "its field `{}` has been converted to another type. Keep `convert = [{}]`, and add any \
         further conversion at the end",
        old.name,
        old.parts.join(", ")
    ))
}
