//! A part of a sorted map, which is read from either end up to a limit.

use epochwright_engine::Span;
use epochwright_engine::jobs::Source;

use super::key::{self, AsKey, Key};
use super::{SortedMap, Value};

/// The entries of a [`SortedMap`] between two bounds. Nothing is read until
/// [`ascending`](Self::ascending) or [`descending`](Self::descending) is called.
#[must_use = "a range reads nothing until `ascending` or `descending` is called"]
pub struct Range<'a, K, V: 'static> {
    pub(super) map: &'a SortedMap<K, V>,
    /// Its keys are at least `low`, and below `high`.
    pub(super) low: Vec<u8>,
    pub(super) high: Option<Vec<u8>>,
}

impl<K: Key, V: Value> Range<'_, K, V> {
    /// Leaves out this key and all lower ones. Give it a page's last key to get the next page.
    pub fn after(mut self, key: impl AsKey<K>) -> Self {
        self.low = self.low.max(successor(key::encode(&key)));
        self
    }

    /// Leaves out this key and all higher ones.
    pub fn before(mut self, key: impl AsKey<K>) -> Self {
        self.high = self.high.into_iter().chain([key::encode(&key)]).min();
        self
    }

    /// Its lowest `limit` entries, the lowest first. A limit over 10,000 aborts with `range_too_large`.
    pub fn ascending(&self, limit: usize) -> Vec<(K, V)> {
        self.read(false, limit)
    }

    /// Its highest `limit` entries, the highest first. The limit is as for `ascending`.
    pub fn descending(&self, limit: usize) -> Vec<(K, V)> {
        self.read(true, limit)
    }

    fn read(&self, is_descending: bool, limit: usize) -> Vec<(K, V)> {
        let Self { map, low, high } = self;
        let (high, limit) = (high.as_deref(), limit.try_into().unwrap_or(u32::MAX));
        let entries = map.read(Span { field: map.field, low, high, is_descending, limit });
        entries.iter().map(|(key, value)| (map.decode_key(key), map.decode_value(value))).collect()
    }
}

macro_rules! lists_entities {
    ($($($part:ident)* => $key:ty;)*) => {$(
        impl<E, V, $($part),*> crate::Entities<E> for Range<'_, $key, V> {
            fn source(self) -> Source {
                Source::Map { field: self.map.field, low: self.low, high: self.high }
            }
        }
    )*};
}

lists_entities! {
    => String;
    A => (A, String);
    A B => (A, B, String);
    A B C => (A, B, C, String);
    A B C D => (A, B, C, D, String);
}

/// The least bytes that are above these.
pub(super) fn successor(mut key: Vec<u8>) -> Vec<u8> {
    key.push(0);
    key
}
