//! Entities as JSON, for the `export` command and the console.
//!
//! A [`Selection`] says which entries of a checkpoint to load into a partition. An [`Exporter`] then has
//! the application decode that partition's entities, so defaults and conversions apply as in a call.

use std::collections::BTreeSet;
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use super::Catalog;
use crate::model::application::live_types;
use crate::model::index::NOTED;
use crate::model::key::{EntityKey, KeyHead, TypeTag};
use crate::model::kind::{ENTITY, ENTRY, FIELD, VALUE_ID};
use crate::model::timer::{TIMERS, Timer};
use crate::{Application, FieldId, Partition, PartitionId, Placement, Secret, StoredEntity};

/// Some entities of one type.
#[derive(Clone, Debug)]
pub struct Selection {
    /// What their stored keys begin with, the type's tag included.
    prefix: Vec<u8>,
    /// Those stored keys, unless all that have the prefix are meant.
    keys: Option<BTreeSet<Vec<u8>>>,
    exceptions: BTreeSet<Vec<u8>>,
    has_values: bool,
}

impl Selection {
    /// All entities of one type, without their large values.
    pub(crate) fn of_type(tag: TypeTag) -> Self {
        Self { prefix: tag.into(), keys: None, exceptions: BTreeSet::new(), has_values: false }
    }

    /// The same entities, with only the lengths of their large values.
    #[must_use]
    pub fn without_values(self) -> Self {
        Self { has_values: false, ..self }
    }

    /// The same without the entities to which these snapshot entries belong.
    #[must_use]
    pub fn except(mut self, entries: &BTreeSet<Vec<u8>>) -> Self {
        self.exceptions.extend(entries.iter().filter_map(|key| entity_of(key)).map(Vec::from));
        self
    }

    /// The keys of those entities.
    pub fn exceptions(&self, secret: &Secret) -> impl Iterator<Item = String> {
        self.exceptions.iter().map(|key| EntityKey::from_bytes(secret, key).name().to_owned())
    }

    /// The kinds of snapshot entries that it needs.
    pub fn kinds(&self) -> [u8; 3] {
        [ENTITY, if self.has_values { FIELD } else { VALUE_ID }, ENTRY]
    }

    /// Takes the key of a snapshot entry. It leaves out a long note of index entries, which may be lost.
    pub fn contains(&self, key: &[u8]) -> bool {
        if matches!(key, [FIELD | VALUE_ID, ..]) && key.ends_with(&NOTED.0.to_le_bytes()) {
            return false;
        }
        entity_of(key).filter(|it| !self.exceptions.contains(*it)).is_some_and(|entity| match &self
            .keys
        {
            Some(keys) => keys.contains(entity),
            None => entity.starts_with(&self.prefix),
        })
    }

    /// False only if it contains no snapshot key from `first` to `last`, which are of one kind.
    pub fn may_overlap(&self, first: &[u8], last: &[u8]) -> bool {
        if first == last {
            return self.contains(first);
        }
        let (low, high) = match (first, entity_of(first), entity_of(last)) {
            // Entries of maps are in order of their entity's key only among keys of one length.
            ([ENTRY, ..], Some(low), Some(high)) if low.len() == high.len() => (low, high),
            ([ENTRY, ..], ..) => return true,
            _ => (&first[1..], &last[1..]),
        };
        *high >= *self.prefix && (*low < *self.prefix || low.starts_with(&self.prefix))
    }
}

/// The stored key of the entity that a snapshot entry belongs to.
fn entity_of(key: &[u8]) -> Option<&[u8]> {
    match key {
        [ENTITY, entity @ ..] => Some(entity),
        [FIELD | VALUE_ID, rest @ ..] => rest.get(..rest.len().checked_sub(size_of::<FieldId>())?),
        [ENTRY, rest @ ..] => postcard::from_bytes(rest).ok(),
        _ => None,
    }
}

/// Finds and describes the entities of one type.
#[derive(Clone)]
pub struct Exporter {
    application: Arc<dyn Application>,
    entity: String,
    head: KeyHead,
}

impl Exporter {
    /// The names of the types that can be exported.
    pub fn types(application: &dyn Application) -> Vec<&str> {
        let names = live_types(application).map(|declared| &*declared.name);
        names.filter(|name| !crate::model::action::is_reserved(name)).collect()
    }

    pub fn new(application: Arc<dyn Application>, entity: &str) -> Result<Self, String> {
        let types = Self::types(&*application);
        let declared = live_types(&*application).find(|declared| declared.name == entity);
        let Some(declared) = declared.filter(|_| types.contains(&entity)) else {
            let types = types.join(", ");
            return Err(format!("there is no entity type `{entity}`; the types are {types}"));
        };
        let head = Catalog::head(&*application, declared);
        Ok(Self { head, entity: entity.into(), application })
    }

    /// The entities whose keys begin with `prefix`.
    pub fn select(&self, prefix: &str) -> Selection {
        Selection {
            prefix: self.stored_key(prefix),
            keys: None,
            exceptions: BTreeSet::new(),
            has_values: true,
        }
    }

    pub fn select_keys<'a>(&self, keys: impl IntoIterator<Item = &'a str>) -> Selection {
        let keys = BTreeSet::from_iter(keys.into_iter().map(|key| self.stored_key(key)));
        let mut prefix = keys.first().cloned().unwrap_or_default();
        let common =
            prefix.iter().zip(keys.last().into_iter().flatten()).take_while(|(a, b)| a == b);
        prefix.truncate(common.count());
        Selection { prefix, keys: Some(keys), exceptions: BTreeSet::new(), has_values: true }
    }

    pub fn partition_of(&self, key: &str, secret: &Secret, placement: &Placement) -> PartitionId {
        placement.partition_of(EntityKey::new(secret, self.head, key).hash())
    }

    /// The entities of a partition into which a selection was loaded, in order of key. They include
    /// those that have only timers. Each shows at most `max_entries` of a sorted map or of its timers.
    pub fn entities(partition: &Partition, max_entries: usize) -> Vec<StoredEntity> {
        // The empty key holds only the mark of a purge.
        let rows = partition.rows().filter(|(key, _)| !key.name().is_empty());
        let entities = rows.map(|(key, row)| StoredEntity { key, row, max_entries });
        let mut entities = Vec::from_iter(entities);
        entities.sort_unstable_by(|a, b| a.key.bytes().cmp(b.key.bytes()));
        entities
    }

    /// Appends `{"key": ..., "fields": {...}}`. The fields are null if it has only timers.
    /// On an error it appends nothing.
    pub fn write(
        &self,
        entity: &StoredEntity,
        with_timers: bool,
        out: &mut Vec<u8>,
    ) -> Result<(), String> {
        let start = out.len();
        write_text(r#"{"key":"#, Some(entity.key()), out);
        out.extend_from_slice(br#","fields":"#);
        if entity.exists() {
            let export = AssertUnwindSafe(|| self.application.export(&self.entity, entity, out));
            if let Err(problem) =
                catch_unwind(export).unwrap_or_else(|_| Err("decoding it panicked".into()))
            {
                out.truncate(start);
                return Err(format!("cannot read {}/{}: {problem}", self.entity, entity.key()));
            }
        } else {
            out.extend_from_slice(b"null");
        }
        if with_timers {
            self.write_timers(entity, out);
        }
        if entity.is_truncated() {
            out.extend_from_slice(br#","truncated":true"#);
        }
        out.push(b'}');
        Ok(())
    }

    fn write_timers(&self, entity: &StoredEntity, out: &mut Vec<u8>) {
        let timers = entity.entries(TIMERS).into_iter().map(|(name, it)| (name, Timer::decode(it)));
        let mut timers = Vec::from_iter(timers);
        timers.sort_by_key(|(name, timer)| timer.due(name));
        out.extend_from_slice(br#","timers":["#);
        for (number, (name, timer)) in timers.into_iter().enumerate() {
            let (due, arguments, Timer { function, target, .. }) =
                (timer.due(name), timer.json(), timer);
            let (tag, key) = target.unwrap_or((self.head.tag, entity.key()));
            // An unnamed timer is stored under bytes that are not UTF-8.
            write_text(
                if number > 0 { r#",{"name":"# } else { r#"{"name":"# },
                str::from_utf8(name).ok(),
                out,
            );
            write!(out, r#","due":{due}"#).expect("a vector takes any write");
            write_text(r#","entity":"#, Catalog::type_name(&*self.application, tag), out);
            write_text(r#","key":"#, Some(key), out);
            write_text(r#","function":"#, Some(function), out);
            out.extend([br#","args":"#, arguments, b"}"].concat());
        }
        out.push(b']');
    }

    fn stored_key(&self, key: &str) -> Vec<u8> {
        self.head.join(key.as_bytes()).into_vec()
    }
}

fn write_text(label: &str, text: Option<&str>, out: &mut Vec<u8>) {
    out.extend_from_slice(label.as_bytes());
    serde_json::to_writer(out, &text).expect("a vector takes any write");
}
