//! What a partition hands to its snapshot.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde_bytes::Bytes;

use crate::model::encoding::{append, read_all};
use crate::model::prefetch::prefetch_end;
use crate::tuning::TUNING;

/// The writes to one partition since its last checkpoint.
///
/// To a snapshot a partition is a map from bytes to bytes. Small writes are only appended here, so
/// that sorting them, and dropping those that were overwritten, happens off the engine's thread.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    /// The cluster's time at the checkpoint. The snapshot may drop the replies that have expired.
    pub time: u64,
    /// The kinds that begin to be [saved again](crate::SavingAgain) with these writes.
    pub begun_kinds: Vec<u8>,
    /// The kinds of which every live entry has been written since they began, so that older entries
    /// are not needed.
    pub whole_kinds: Vec<u8>,
    /// Keys with their values. No key is empty, so an empty one has [`Removals`] as its value.
    appended: Vec<u8>,
    /// What the prefixes of removals would take if each key had its own.
    omitted_bytes: usize,
    /// Large values are shared with the state, not copied.
    shared: BTreeMap<Vec<u8>, Option<Arc<[u8]>>>,
    shared_bytes: usize,
    /// Where the writes begin that have not been [copied](Self::copy_recent), and their shared keys.
    recent_start: usize,
    recent_shared: Vec<Vec<u8>>,
}

/// A key in two parts, so that many keys can share the first.
#[derive(Clone, Copy, Debug)]
pub struct SplitKey<'a> {
    pub(crate) prefix: &'a [u8],
    pub(crate) rest: &'a [u8],
}

impl<'a> SplitKey<'a> {
    fn whole(key: &'a [u8]) -> Self {
        Self { prefix: &[], rest: key }
    }

    pub fn kind(self) -> u8 {
        *self.prefix.first().or(self.rest.first()).expect("a key starts with its kind")
    }

    pub fn joined(self) -> Cow<'a, [u8]> {
        match self.prefix {
            [] => self.rest.into(),
            prefix => [prefix, self.rest].concat().into(),
        }
    }

    /// The order of the joined keys.
    #[inline]
    pub fn compare(&self, other: &Self) -> Ordering {
        let length = self.prefix.len();
        if length > other.prefix.len() {
            return other.compare(self).reverse();
        }
        if other.prefix.is_empty() || std::ptr::eq(self.prefix, other.prefix) {
            return self.rest.cmp(other.rest);
        }
        let (head, middle) = other.prefix.split_at(length);
        let (own_middle, own_rest) = self.rest.split_at(middle.len().min(self.rest.len()));
        (self.prefix, own_middle, own_rest).cmp(&(head, middle, other.rest))
    }
}

/// The deletion of keys that share a prefix, which it holds only once. That of a sorted map's entries
/// has their entity's key, which can be long.
#[derive(Default)]
pub(crate) struct Removals {
    /// The prefix, and then the rest of each key.
    parts: Vec<u8>,
    omitted_bytes: usize,
}

impl Removals {
    /// The prefix must be the same each time.
    pub(crate) fn push(&mut self, SplitKey { prefix, rest }: SplitKey) {
        match self.parts.is_empty() {
            true => append(&mut self.parts, &Bytes::new(prefix)),
            false => self.omitted_bytes += prefix.len(),
        }
        append(&mut self.parts, &Bytes::new(rest));
    }
}

/// Reads what [`Changes::copy_recent`] wrote.
pub(crate) fn read_changes(bytes: &[u8]) -> impl Iterator<Item = (SplitKey<'_>, Option<&[u8]>)> {
    let (mut records, mut prefix, mut removed) = (read_all(bytes), &[][..], read_all(&[]));
    std::iter::from_fn(move || {
        loop {
            if let Some(rest) = removed.next() {
                return Some((SplitKey { prefix, rest }, None));
            }
            let record: (&[u8], _) = records.next()?;
            match record {
                ([], Some(parts)) => {
                    removed = read_all(parts);
                    prefix = removed.next().expect("removals begin with their prefix");
                }
                (key, value) => return Some((SplitKey::whole(key), value)),
            }
        }
    })
}

impl Changes {
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.append(key, Some(value));
    }

    /// As [`put`](Self::put), for a key that is `kind` followed by `rest`.
    pub(crate) fn put_kind(&mut self, kind: u8, rest: &[u8], value: &[u8]) {
        append(&mut self.appended, &(1 + rest.len(), kind));
        self.appended.extend_from_slice(rest);
        append(&mut self.appended, &Some(Bytes::new(value)));
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.append(key, None);
    }

    pub(crate) fn delete_all(&mut self, removals: Removals) {
        if !removals.parts.is_empty() {
            self.append(&[], Some(&removals.parts));
            self.omitted_bytes += removals.omitted_bytes;
        }
    }

    /// Sets or deletes a large value. A key is written either this way or the other, never both.
    pub fn share(&mut self, key: Vec<u8>, value: Option<Arc<[u8]>>) {
        self.recent_shared.push(key.clone());
        self.shared_bytes += value.as_ref().map_or(0, |value| value.len());
        self.shared_bytes -= self.shared.insert(key, value).flatten().map_or(0, |old| old.len());
    }

    pub(crate) fn prefetch_end(&self) {
        prefetch_end(&self.appended);
    }

    pub fn is_empty(&self) -> bool {
        self.appended.is_empty() && self.shared.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.small_bytes() + self.shared_bytes
    }

    /// Without the large values, which the state holds too.
    pub(crate) fn small_bytes(&self) -> usize {
        self.appended.len() + self.omitted_bytes / TUNING.state.omitted_prefix_divisor
    }

    /// Keys with their new values, or `None` if deleted. Of two with one key, the later counts.
    pub fn iter_split(&self) -> impl Iterator<Item = (SplitKey<'_>, Option<&[u8]>)> {
        let shared =
            self.shared.iter().map(|(key, value)| (SplitKey::whole(key), value.as_deref()));
        read_changes(&self.appended).chain(shared)
    }

    /// The same with whole keys, for tests.
    pub fn iter(&self) -> impl Iterator<Item = (Cow<'_, [u8]>, Option<&[u8]>)> {
        self.iter_split().map(|(key, value)| (key.joined(), value))
    }

    /// The small writes that have not been [copied](Self::copy_recent).
    pub(crate) fn recent_bytes(&self) -> usize {
        self.appended.len() - self.recent_start
    }

    /// Adds the writes since the last call to `out`, for [`read_changes`].
    pub(crate) fn copy_recent(&mut self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.appended[self.recent_start..]);
        self.recent_start = self.appended.len();
        for key in self.recent_shared.drain(..) {
            append(out, &(Bytes::new(&key), self.shared[&key].as_deref().map(Bytes::new)));
        }
    }

    pub(crate) fn forget_recent(&mut self) {
        (self.recent_start, self.recent_shared) = (self.appended.len(), Vec::new());
    }

    fn append(&mut self, key: &[u8], value: Option<&[u8]>) {
        append(&mut self.appended, &(Bytes::new(key), value.map(Bytes::new)));
    }
}

#[test]
fn split_keys_have_the_order_of_whole_ones() {
    let keys: [&[u8]; 7] = [b"a", b"aa", b"aab", b"ab", b"aba", b"b", b"baa"];
    let splits = |key: &'static [u8]| {
        (0..=key.len()).map(|at| key.split_at(at)).map(|(prefix, rest)| SplitKey { prefix, rest })
    };
    for (a, b) in itertools::iproduct!(keys.map(splits).into_iter().flatten(), keys) {
        splits(b)
            .for_each(|b| assert_eq!(a.compare(&b), a.joined().cmp(&b.joined()), "{a:?} {b:?}"));
    }
}
