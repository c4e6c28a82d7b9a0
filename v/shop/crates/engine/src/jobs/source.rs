//! Reading the next keys of a job's source.

use foundationdb_tuple::{Bytes, TupleDepth, TupleUnpack};
use serde::{Deserialize, Serialize};

use super::Source;
use crate::actions::layer::{self, Layer, json};
use crate::actions::store::entry;
use crate::indexes::Query;
use crate::model::action::AWAITED;
use crate::model::job::Record;
use crate::{Invocation, Json, Scope, Span, Stop};

/// The internal function that every type gains, by which a job reads its maps.
pub(crate) const READ_KEYS: &str = "$keys";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Found {
    pub(super) keys: Vec<String>,
    pub(super) rest: Option<Source>,
    /// Of the entries that were read.
    pub(super) bytes: usize,
}

/// `None` if there is nothing to read.
pub(super) fn read(
    layer: &Layer,
    scope: &mut dyn Scope,
    (id, Record { entity, key, source, .. }): (&str, &Record),
    limit: u32,
) -> Result<Option<Found>, Stop> {
    let Some(source) = source.as_ref().filter(|_| limit > 0) else { return Ok(None) };
    if let Source::Index { id, name, query } = source {
        return read_index(layer, scope, (*id, name), query, limit).map(Some);
    }
    let (function, arguments) = (layer.function(entity, READ_KEYS)?, &json(&(id, source, limit)));
    layer::read(&scope.call(Invocation { function, key, arguments, result_used: true })?)
}

fn read_index(
    layer: &Layer,
    scope: &mut dyn Scope,
    (id, name): ([u8; 8], &str),
    query: &str,
    limit: u32,
) -> Result<Found, Stop> {
    let query = Query { limit: Some(limit), ..layer::read(query.as_bytes())? };
    let mut page = layer.indexes.page(scope, id, &query)?;
    let rest = page.next.take().map(|next| {
        let query = serde_json::json!(Query { after: Some(next), ..query }).to_string();
        Source::Index { id, name: name.into(), query }
    });
    let keys = page.keys();
    Ok(Found { bytes: keys.iter().map(String::len).sum(), keys, rest })
}

/// Runs on the entity that started the job. If that has been deleted since, any map that it has is another.
pub(crate) fn read_map(arguments: &[u8], scope: &mut dyn Scope) -> Result<Json, Stop> {
    let (id, Source::Map { field, low, high }, limit): (String, _, u32) = layer::read(arguments)?
    else {
        unreachable!("only a map is read on the entity")
    };
    let span = Span { field, low: &low, high: high.as_deref(), is_descending: false, limit };
    let entries = scope.read_entries(span);
    if entry(scope, AWAITED, &id)?.is_none() {
        return Ok(json(&Found::default()));
    }
    let entries = entries?;
    let last = entries.iter().nth(limit as usize - 1);
    Ok(json(&Found {
        keys: entries.iter().map(|(key, _)| last_text(key).unwrap_or_default()).collect(),
        rest: last.map(|(key, _)| Source::Map { field, low: [key, &[0]].concat(), high }),
        bytes: entries.packed().len(),
    }))
}

/// The last part of a map's key, if that is text.
fn last_text(key: &[u8]) -> Option<String> {
    struct Last(Option<String>);

    impl<'a> TupleUnpack<'a> for Last {
        fn unpack(
            mut rest: &'a [u8],
            depth: TupleDepth,
        ) -> foundationdb_tuple::PackResult<(&'a [u8], Self)> {
            let mut last = None;
            while !rest.is_empty() {
                (rest, last) = (String::unpack(rest, depth).map(|it| (it.0, Some(it.1))))
                    .or_else(|_| i128::unpack(rest, depth).map(|it| (it.0, None)))
                    .or_else(|_| Bytes::unpack(rest, depth).map(|it| (it.0, None)))
                    .or_else(|_| bool::unpack(rest, depth).map(|it| (it.0, None)))?;
            }
            Ok((rest, Self(last)))
        }
    }

    foundationdb_tuple::unpack::<Last>(key).ok()?.0
}
