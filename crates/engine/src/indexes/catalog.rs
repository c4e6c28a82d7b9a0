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
use crate::model::application::live_types;
use crate::model::index::TAG;
use crate::model::key::EntityKey;
use crate::model::row::Row;
use crate::model::timer::{TIMERS, Timer};
use crate::{
    Application, FieldId, Partition, PartitionId, Placement, Scope, Secret, Span, Stop, limits,
};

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

/// The field that it has for a dropped index, once a walk has begun that can reach its entities. No walk
/// can while their type is dropped too.
fn walked_field(index: IndexId) -> FieldId {
    ready_field(index).converted("walked")
}

pub(super) const READY: &[u8] = &[1];

fn records(catalog: &Row) -> impl Iterator<Item = Record> {
    let tree = catalog.maps().tree(RECORDS);
    tree.into_iter().flat_map(|tree| tree.iter()).map(|(_, record)| Record::decode(record))
}

pub fn catalog_partition(placement: &Placement, secret: &Secret) -> PartitionId {
    placement.partition_of(EntityKey::new(secret, TAG, CATALOG).hash())
}

/// The indexes that may still hold values which their entities no longer have. It takes the catalog's partition.
pub fn stale_indexes(partition: &Partition, secret: &Secret) -> Vec<String> {
    let catalog = partition.read(&EntityKey::new(secret, TAG, CATALOG));
    let is_first_build = |it: &Record| it.is_declared && it.build.number == 1;
    records(&catalog)
        .filter(|it| it.parts_left > 0 && !is_first_build(it))
        .map(|it| it.name)
        .collect()
}

impl Record {
    fn is_walked(&self, catalog: &Row) -> bool {
        catalog.small_value(walked_field(self.build.index)).is_some()
    }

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
    /// The stored names of its entity types.
    types: Vec<String>,
}

/// A change to the catalog's row.
pub(crate) enum Edit {
    Field(FieldId, Option<Vec<u8>>),
    Entry(FieldId, Vec<u8>, Vec<u8>),
}

impl Declared {
    /// The catalog's field with the hash of the indexes that it was last made to agree with.
    const HASH: FieldId = FieldId::named("\0declared");

    pub(crate) fn by(application: &dyn Application) -> Self {
        let mut indexes = Index::all_of(application);
        indexes.sort_by_key(|it| it.id);
        let ids = Vec::from_iter(indexes.iter().flat_map(|it| it.id.0));
        let types = live_types(application).map(|it| it.stored.clone()).collect();
        Self { types, hash: (!ids.is_empty()).then(|| xxh3_64(&ids).to_le_bytes()), indexes }
    }

    pub(crate) fn agrees_with(&self, catalog: &Row) -> bool {
        catalog.small_value(Self::HASH) == self.hash.as_ref().map(|it| &it[..])
            && records(catalog).all(|it| self.can_drop(&it) == it.is_walked(catalog))
    }

    fn can_drop(&self, record: &Record) -> bool {
        !record.is_declared && self.types.contains(&record.build.entity)
    }

    /// How many indexes are being built or dropped.
    pub(crate) fn unfinished(catalog: &Row) -> usize {
        records(catalog).filter(|it| it.parts_left > 0).count()
    }

    /// Begins a build for each index that is new or gone. A cluster's first version needs none.
    pub(crate) fn edits(&self, catalog: &Row, is_first: bool) -> Vec<Edit> {
        let mut records = Vec::from_iter(records(catalog));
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
            let was_declared = std::mem::replace(&mut record.is_declared, is_declared);
            let can_drop = self.can_drop(&record);
            edits.push(Edit::Field(walked_field(id), can_drop.then(|| READY.into())));
            if was_declared == is_declared && (!can_drop || record.is_walked(catalog)) {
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
