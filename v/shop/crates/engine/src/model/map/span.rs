//! What a function asks of a map, and what a copy of the map must therefore hold.

use serde::{Deserialize, Serialize};

use crate::FieldId;
use crate::model::encoding::{append, read_all};

/// The first `limit` entries of a map whose keys are at least `low` and below `high`, or the last ones.
///
/// The least key after `k` is `k` followed by a zero, so this form can express any bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span<'a> {
    pub field: FieldId,
    #[serde(with = "serde_bytes")]
    pub low: &'a [u8],
    #[serde(borrow, with = "serde_bytes")]
    pub high: Option<&'a [u8]>,
    pub is_descending: bool,
    pub limit: u32,
}

impl<'a> Span<'a> {
    /// The span of one key. It is given that key followed by a zero.
    pub fn of_key(field: FieldId, after_key: &'a [u8]) -> Self {
        let low = after_key.strip_suffix(&[0]).expect("the key is followed by a zero");
        Self { field, low, high: Some(after_key), is_descending: false, limit: 1 }
    }

    pub(crate) fn is_one_key(&self) -> bool {
        self.high.and_then(|high| high.strip_suffix(&[0])) == Some(self.low)
    }

    /// Whether it begins at an end of the map, and is the same for every caller.
    pub(crate) fn is_at_an_end(&self) -> bool {
        self.low.is_empty() && self.high.is_none()
    }

    /// Whether its result is empty, whatever the map holds.
    pub(super) fn is_empty(&self) -> bool {
        self.limit == 0 || self.high.is_some_and(|high| high <= self.low)
    }
}

/// A span to copy, and how many of the entries beyond it will probably be read too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SpanRequest<'a> {
    #[serde(borrow)]
    pub(crate) span: Span<'a>,
    pub(crate) read_ahead: u32,
}

impl SpanRequest<'_> {
    /// Adds the request for one key to some encoded [`Spans`].
    pub(crate) fn append_key(spans: &mut Vec<u8>, field: FieldId, key: &[u8]) {
        append(
            spans,
            &SpanRequest { span: Span::of_key(field, &[key, &[0]].concat()), read_ahead: 0 },
        );
    }
}

/// Encoded [`SpanRequest`]s for one entity. Two lists are joined by joining their bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Spans<'a>(#[serde(with = "serde_bytes")] pub(crate) &'a [u8]);

impl<'a> Spans<'a> {
    pub(crate) fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = SpanRequest<'a>> {
        read_all(self.0)
    }

    pub(crate) fn filter(self, keep: impl Fn(&Span) -> bool) -> Vec<u8> {
        let mut kept = Vec::new();
        self.iter().filter(|it| keep(&it.span)).for_each(|it| append(&mut kept, &it));
        kept
    }
}
