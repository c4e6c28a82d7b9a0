//! A field that is a map in order of key, and is stored by entry.
//!
//! Unlike other fields it holds no value while a function runs. Each method goes straight to the
//! engine, so there is nothing to save before a call, or to read again after one.
//!
//! A stored value begins with the number of the field's conversions that it has been through. So the
//! entries of one map can be of different versions, and each is converted when it is read.

#[doc(hidden)]
pub(crate) mod field;
#[doc(hidden)]
pub(crate) mod key;
mod range;

use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};

use epochwright_engine::{Entries, FieldId, Scope, Span, Stop};

#[doc(inline)]
pub use self::key::{AsKey, Key, Prefix};
pub use self::range::Range;
use self::range::successor;
#[doc(no_inline)]
pub use crate::Value;
use crate::error::unwind;
use crate::field::unreadable;
use crate::frame::Frame;
use crate::layout::{Layout, Parts};
use crate::scratch::Scratch;

/// A field for an index or a queue: a map in order of key, which may have millions of entries.
///
/// A function pays only for the entries that it reads and writes. Values are returned as copies, so
/// [`insert`](Self::insert) one again to change it. `docs/guide/sorted-maps.md` has more.
///
/// ```
/// use epochwright::{SortedMap, entity, functions};
///
/// #[entity]
/// pub struct Board {
///     /// By score, and then by player.
///     scores: SortedMap<(u64, String), ()>,
/// }
///
/// #[functions]
/// impl Board {
///     pub fn record(&mut self, player: &str, score: u64) {
///         self.scores.insert((score, player), ());
///     }
///
///     pub fn top(&self) -> Vec<(u64, String)> {
///         self.scores.all().descending(10).into_iter().map(|(key, ())| key).collect()
///     }
/// }
/// ```
pub struct SortedMap<K, V: 'static> {
    field: FieldId,
    layout: &'static Layout<V>,
    key: PhantomData<K>,
}

impl<K: Key, V: Value> SortedMap<K, V> {
    /// The value of this key, if it has one.
    pub fn get(&self, key: impl AsKey<K>) -> Option<V> {
        self.look_up(&key).iter().next().map(|(_, value)| self.decode_value(value))
    }

    /// Whether this key has a value.
    pub fn contains_key(&self, key: impl AsKey<K>) -> bool {
        !self.look_up(&key).is_empty()
    }

    /// Adds an entry or replaces it. It does not read the old value, and so does not return it.
    pub fn insert(&mut self, key: impl AsKey<K>, value: V) {
        let conversions = self.layout.conversions.len();
        let mut bytes = Scratch::default();
        bytes.push(conversions.try_into().expect("a map has at most 255 conversions"));
        self.layout.encode(&value, &mut bytes);
        self.put(&key, Some(&bytes));
    }

    /// Removes an entry, if there is one. It does not read the old value, and so does not return it.
    pub fn remove(&mut self, key: impl AsKey<K>) {
        self.put(&key, None);
    }

    /// Removes every entry. That costs about as much as removing each of them.
    pub fn clear(&mut self) {
        with_scope(|scope| scope.clear_entries(self.field));
    }

    /// The number of entries. It reads none of them.
    pub fn len(&self) -> usize {
        with_scope(|scope| scope.count_entries(self.field))
    }

    /// Whether it has no entries.
    pub fn is_empty(&self) -> bool {
        let field = self.field;
        self.read(Span { field, low: &[], high: None, is_descending: false, limit: 1 }).is_empty()
    }

    /// The entry with the lowest key.
    pub fn first(&self) -> Option<(K, V)> {
        self.all().ascending(1).pop()
    }

    /// The entry with the highest key.
    pub fn last(&self) -> Option<(K, V)> {
        self.all().descending(1).pop()
    }

    /// Removes the entry with the lowest key, and returns it.
    pub fn pop_first(&mut self) -> Option<(K, V)> {
        self.first().inspect(|(key, _)| self.put(key, None))
    }

    /// Removes the entry with the highest key, and returns it.
    pub fn pop_last(&mut self) -> Option<(K, V)> {
        self.last().inspect(|(key, _)| self.put(key, None))
    }

    /// The range of all its entries.
    pub fn all(&self) -> Range<'_, K, V> {
        Range { map: self, low: Vec::new(), high: None }
    }

    /// The range of the entries whose keys are within these bounds, such as `10..20` or `"m"..`.
    pub fn range<B: AsKey<K>>(&self, bounds: impl RangeBounds<B>) -> Range<'_, K, V> {
        let low = match bounds.start_bound().map(key::encode) {
            Bound::Included(key) => key,
            Bound::Excluded(key) => successor(key),
            Bound::Unbounded => Vec::new(),
        };
        let high = match bounds.end_bound().map(key::encode) {
            Bound::Included(key) => Some(successor(key)),
            Bound::Excluded(key) => Some(key),
            Bound::Unbounded => None,
        };
        Range { map: self, low, high }
    }

    /// The range of the entries whose keys are tuples that begin with these parts, such as `("ada",)`.
    pub fn prefix(&self, parts: impl Prefix<K>) -> Range<'_, K, V> {
        let mut low = Vec::new();
        parts.encode(&mut low);
        // No part begins with this byte.
        let high = Some([&low[..], &[u8::MAX]].concat());
        Range { map: self, low, high }
    }

    fn look_up(&self, key: &impl AsKey<K>) -> Entries {
        self.read(Span::of_key(self.field, &successor(key::encode(key))))
    }

    fn read(&self, span: Span) -> Entries {
        with_scope(|scope| scope.read_entries(span))
    }

    fn put(&self, key: &impl AsKey<K>, value: Option<&[u8]>) {
        let key = key::encode(key);
        with_scope(|scope| scope.put_entry(self.field, &key, value));
    }

    fn decode_key(&self, bytes: &[u8]) -> K {
        key::decode(bytes).unwrap_or_else(|| unwind(unreadable(self.layout.name, "a key")))
    }

    fn decode_value(&self, bytes: &[u8]) -> V {
        let decoded = self.layout.entry_decoder(bytes, self.layout.decoder());
        let decoded = decoded.and_then(|(decode, bytes)| decode(bytes, Parts::Skip));
        decoded.unwrap_or_else(|problem| unwind(unreadable(self.layout.name, &problem)))
    }
}

fn with_scope<T>(operation: impl FnOnce(&mut dyn Scope) -> Result<T, Stop>) -> T {
    Frame::with(|frame| operation(frame.scope)).unwrap_or_else(|stop| unwind(stop))
}
