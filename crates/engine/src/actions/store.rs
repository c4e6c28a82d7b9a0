//! How a queue keeps its records: by ID, and by the time at which each next needs a runner.
//!
//! A queue has no fields, so an empty one does not exist, and no upgrade has to keep its type.

use crate::model::action::{PENDING, Record, STUCK, State};
use crate::{Entries, FieldId, Scope, Span, Stop};

/// Each has a time and an ID as its keys, and no values.
pub(super) const WAITING: FieldId = FieldId::named("\0waiting actions");
pub(super) const RUNNING: FieldId = FieldId::named("\0running actions");

pub(crate) fn entry(
    scope: &mut dyn Scope,
    field: FieldId,
    key: impl AsRef<[u8]>,
) -> Result<Option<Vec<u8>>, Stop> {
    let after_key = [key.as_ref(), &[0]].concat();
    let found = scope.read_entries(Span::of_key(field, &after_key))?;
    Ok(found.iter().next().map(|(_, value)| value.into()))
}

pub(super) fn get(scope: &mut dyn Scope, id: &str) -> Result<Option<Record>, Stop> {
    let found = match entry(scope, PENDING, id)? {
        None => entry(scope, STUCK, id)?,
        pending => pending,
    };
    // A run that lacks the entry may be given another as a guess.
    Ok(found.as_deref().map(Record::decode).filter(|record| record.id == id))
}

/// Stores a record that is new, or that has been [removed](remove).
pub(super) fn insert(scope: &mut dyn Scope, record: &Record) -> Result<(), Stop> {
    put(scope, record, Some(&record.encode()))
}

pub(super) fn remove(scope: &mut dyn Scope, record: &Record) -> Result<(), Stop> {
    put(scope, record, None)
}

fn put(scope: &mut dyn Scope, record: &Record, stored: Option<&[u8]>) -> Result<(), Stop> {
    let id = record.id.as_bytes();
    let (index, time) = match record.state {
        State::Waiting { due } => (WAITING, due),
        State::Running { until, .. } => (RUNNING, until),
        State::Stuck => return scope.put_entry(STUCK, id, stored),
    };
    scope.put_entry(index, &[&time.to_be_bytes(), id].concat(), stored.and(Some(&[])))?;
    scope.put_entry(PENDING, id, stored)
}

pub(crate) fn first(
    scope: &mut dyn Scope,
    field: FieldId,
    low: &[u8],
    limit: u32,
) -> Result<Entries, Stop> {
    scope.read_entries(Span { field, low, high: None, is_descending: false, limit })
}

/// The first times and IDs of an index, as far as those times have come.
pub(super) fn due(
    scope: &mut dyn Scope,
    index: FieldId,
    limit: u32,
) -> Result<Vec<(u64, String)>, Stop> {
    let high = (scope.now() + 1).to_be_bytes();
    let span = Span { field: index, low: &[], high: Some(&high), is_descending: false, limit };
    let split = |(key, _): (&[u8], _)| {
        let (time, id) = key.split_first_chunk().expect("a time and an ID");
        (u64::from_be_bytes(*time), String::from_utf8_lossy(id).into())
    };
    Ok(scope.read_entries(span)?.iter().map(split).collect())
}
