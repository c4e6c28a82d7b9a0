//! Which indexes the state has, and which of them are complete.
//!
//! An index is complete only while every version keeps it. So each epoch ends by comparing the catalog with
//! the running version's indexes. That is no transaction, since one could be shed while calls commit.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use super::build::Build;
use super::definition::{Index, IndexId, SHARDS};
use super::functions::{Builtin, Indexes};
use super::query::decode_values;
use super::shard::{self, Counts, LISTED_DUPLICATES};
use crate::model::timer::{TIMERS, Timer};
use crate::{Application, FieldId, Scope, Span, Stop, limits};

/// The catalog's key.
pub const CATALOG: &str = "all";

/// By index, its [`Record`]. A dropped one keeps it, so that its builds' numbers are never used again.
const RECORDS: FieldId = FieldId::named("\0indexes");

#[derive(Serialize, Deserialize)]
pub(super) struct Record {
    name: String,
    pub(super) build: Build,
    pub(super) is_declared: bool,
    /// The parts of the build that have yet to finish.
    pub(super) parts_left: u32,
}

/// The field that the catalog has while the index is complete.
pub(super) fn ready_field(index: IndexId) -> FieldId {
    FieldId(u32::from_be_bytes(*index.0.first_chunk().expect("it is longer")))
}

pub(super) const READY: &[u8] = &[1];

impl Record {
    fn decode(stored: &[u8]) -> Self {
        postcard::from_bytes(stored).expect("an engine stored this record")
    }

    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub(super) fn get(scope: &mut dyn Scope, index: IndexId) -> Result<Option<Self>, Stop> {
        let found = scope.read_entries(Span::of_key(RECORDS, &[&index.0[..], &[0]].concat()))?;
        Ok(found.iter().next().map(|(_, stored)| Self::decode(stored)))
    }

    pub(super) fn put(&self, scope: &mut dyn Scope) -> Result<(), Stop> {
        scope.put_entry(RECORDS, &self.build.index.0, Some(&self.encode()))
    }

    /// Makes what is left of the last build count for nothing.
    pub(super) fn restart(&mut self) {
        (self.build.number, self.parts_left) = (self.build.number + 1, Build::PARTS);
    }
}

/// The running version's indexes.
pub(crate) struct Declared {
    indexes: Vec<Index>,
    /// `None` if it has none.
    hash: Option<[u8; 8]>,
}

/// A change to the catalog's row.
pub(crate) enum Edit {
    Field(FieldId, Option<Vec<u8>>),
    Entry(FieldId, Vec<u8>, Vec<u8>),
}

impl Declared {
    /// The catalog's field with the hash of the indexes that it was last made to agree with.
    pub(crate) const HASH: FieldId = FieldId::named("\0declared");
    pub(crate) const RECORDS: FieldId = RECORDS;

    pub(crate) fn by(application: &dyn Application) -> Self {
        let mut indexes = Index::all_of(application);
        indexes.sort_by_key(|it| it.id);
        let ids = Vec::from_iter(indexes.iter().flat_map(|it| it.id.0));
        Self { hash: (!ids.is_empty()).then(|| xxh3_64(&ids).to_le_bytes()), indexes }
    }

    pub(crate) fn agrees_with(&self, hash: Option<&[u8]>) -> bool {
        hash == self.hash.as_ref().map(|it| &it[..])
    }

    pub(crate) fn is_unfinished(record: &[u8]) -> bool {
        Record::decode(record).parts_left > 0
    }

    /// Begins a build for each index that is new or gone. A cluster's first version needs none.
    pub(crate) fn edits<'a>(
        &self,
        records: impl Iterator<Item = &'a [u8]>,
        is_first: bool,
    ) -> Vec<Edit> {
        let mut records = Vec::from_iter(records.map(Record::decode));
        for Index { id, name, stored_entity, .. } in &self.indexes {
            if records.iter().all(|it| it.build.index != *id) {
                let build = Build { index: *id, entity: stored_entity.clone(), number: 0 };
                records.push(Record {
                    name: name.clone(),
                    build,
                    is_declared: false,
                    parts_left: 0,
                });
            }
        }
        let mut edits = vec![Edit::Field(Self::HASH, self.hash.map(Vec::from))];
        for mut record in records {
            let id = record.build.index;
            let is_declared = self.indexes.iter().any(|it| it.id == id);
            if std::mem::replace(&mut record.is_declared, is_declared) == is_declared {
                continue;
            }
            edits.push(Edit::Field(ready_field(id), is_first.then(|| READY.into())));
            if !is_first {
                record.restart();
                let arguments =
                    &serde_json::to_vec(&record.build).expect("a vector takes any write");
                let timer =
                    Timer { time: 1, function: Builtin::Begin.name(), target: None, arguments };
                let timer = postcard::to_stdvec(&timer).expect("a vector takes any write");
                edits.push(Edit::Entry(TIMERS, id.to_string().into(), timer));
            }
            edits.push(Edit::Entry(RECORDS, id.0.into(), record.encode()));
        }
        edits
    }
}

/// An index, as an operator sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedIndex {
    pub name: String,
    /// `ready`, `building` or `dropping`.
    pub state: String,
    pub entries: usize,
    /// How many values of a unique index several entities have, and some of those.
    pub duplicates: usize,
    pub duplicated: Vec<Vec<Value>>,
}

pub(super) fn list(indexes: &Indexes, scope: &mut dyn Scope) -> Result<Vec<ListedIndex>, Stop> {
    let records = shard::first(scope, RECORDS, limits::RANGE_ENTRIES)?;
    if records.len() < indexes.all.len() {
        // The version's first epoch has yet to end.
        return Err(Stop::needs_index());
    }
    let records = records.iter().map(|(_, stored)| Record::decode(stored));
    let listed =
        Vec::from_iter(records.filter(|it| it.is_declared || it.parts_left > 0).map(|record| {
            let id = record.build.index;
            let ask =
                |shard| indexes.ask::<Counts>(scope, Builtin::Count, &id.shard_key(shard), &());
            let counts =
                Vec::from_iter((0..SHARDS).map(ask)).into_iter().collect::<Result<Vec<_>, _>>()?;
            let index = indexes.all.iter().find(|it| it.id == id);
            let duplicated =
                counts.iter().flat_map(|it| &it.first_duplicates).take(LISTED_DUPLICATES as usize);
            let state = match record.parts_left {
                0 => "ready",
                _ if record.is_declared => "building",
                _ => "dropping",
            };
            Ok(ListedIndex {
                name: index.map_or(record.name, |it| it.name.clone()),
                state: state.into(),
                entries: counts.iter().map(|it| it.entries).sum(),
                duplicates: counts.iter().map(|it| it.duplicates).sum(),
                duplicated: duplicated
                    .filter_map(|it| decode_values(index?, &mut &it[..]))
                    .collect(),
            })
        }));
    let mut listed = listed.into_iter().collect::<Result<Vec<_>, Stop>>()?;
    listed.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(listed)
}
