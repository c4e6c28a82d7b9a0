//! What a partition hands to its snapshot.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde_bytes::Bytes;

use super::marks::{self, Mark};
use super::partition::{UNMARKED_KEY, Unmarked};
use super::patch;
use super::stream::{Stretch, Write};
use crate::model::encoding::{append, read_all};
use crate::model::expiry;
use crate::model::kind::{ENTITY, EXPIRING, REPLY};

/// The writes to one partition between two checkpoints.
///
/// To a snapshot a partition is a map from bytes to bytes. Nearly all of this is the
/// [change stream](super::stream), which it shares with the partition. Sorting that, and dropping what
/// was overwritten, happens off the engine's thread.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    /// The cluster's time at the checkpoint. The snapshot may drop the replies that have expired.
    pub time: u64,
    /// The kinds that begin to be [saved again](crate::SavingAgain) with these writes.
    pub begun_kinds: Vec<u8>,
    /// The kinds of which every live entry has been written since they began, so that older entries
    /// are not needed.
    pub whole_kinds: Vec<u8>,
    pub(super) stretch: Arc<Stretch>,
    pub(super) replies: Vec<bytes::Bytes>,
    /// The entries that the stream's marks make, in the form of `added`.
    lists_of_marks: OnceLock<Vec<u8>>,
    /// Whole keys with their values. They count as later than the stream.
    added: Vec<u8>,
    /// Large values are shared with the state, not copied.
    pub(super) shared: BTreeMap<Vec<u8>, Option<Arc<[u8]>>>,
    shared_bytes: usize,
}

impl Changes {
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        append(&mut self.added, &(Bytes::new(key), Some(Bytes::new(value))));
    }

    /// As [`put`](Self::put), for a key that is `kind` followed by `rest`.
    pub(crate) fn put_kind(&mut self, kind: u8, rest: &[u8], value: &[u8]) {
        append(&mut self.added, &(1 + rest.len(), kind));
        self.added.extend_from_slice(rest);
        append(&mut self.added, &Some(Bytes::new(value)));
    }

    pub(super) fn put_marks(&mut self, marks: impl Iterator<Item = Mark>) {
        marks::write_lists(marks, |key, list| self.put(key, list));
    }

    pub(super) fn put_unmarked(&mut self, unmarked: Unmarked) {
        self.put(UNMARKED_KEY, &postcard::to_stdvec(&unmarked).expect("a vector takes any write"));
    }

    pub fn delete(&mut self, key: &[u8]) {
        append(&mut self.added, &(Bytes::new(key), None::<&Bytes>));
    }

    /// Sets or deletes a large value. A key is written either this way or the other, never both.
    pub fn share(&mut self, key: Vec<u8>, value: Option<Arc<[u8]>>) {
        self.shared_bytes += value.as_ref().map_or(0, |value| value.len());
        self.shared_bytes -= self.shared.insert(key, value).flatten().map_or(0, |old| old.len());
    }

    pub fn is_empty(&self) -> bool {
        self.bytes() == 0 && self.shared.is_empty()
    }

    pub fn bytes(&self) -> usize {
        let replies: usize = self.replies.iter().map(bytes::Bytes::len).sum();
        self.stretch.bytes() + replies + self.added.len() + self.shared_bytes
    }

    /// The memory that it does not share with its partition.
    pub(super) fn own_bytes(&self) -> usize {
        self.added.len()
    }

    /// The [kinds](crate::kind) that were written, in ascending order.
    pub fn by_kind(&self) -> impl Iterator<Item = (u8, ChangesOfKind<'_>)> {
        let mut kinds: [Vec<_>; 256] = std::array::from_fn(|_| Vec::new());
        self.writes().for_each(|write| kinds[usize::from(write.0.prefix[0])].push(write));
        let kinds = (0..=u8::MAX).zip(kinds).filter(|(_, writes)| !writes.is_empty());
        kinds.map(|(kind, writes)| (kind, ChangesOfKind(writes)))
    }

    /// Copies of the keys with their last values, in order, for tests.
    pub fn to_vec(&self) -> Vec<(Vec<u8>, Option<Vec<u8>>)> {
        let mut all = Vec::new();
        for (_, some) in self.by_kind() {
            some.for_each_sorted(|key, value| all.push((key.to_vec(), value.map(<[u8]>::to_vec))));
        }
        all
    }

    /// Of two with one key, the later counts.
    fn writes(&self) -> impl Iterator<Item = (SplitKey<'_>, Value<'_>)> {
        let streamed = self.stretch.writes().filter_map(|write| match write {
            Write::Row { key, old, patch } => {
                Some((SplitKey { prefix: &[ENTITY], rest: key }, Value::Patched { old, patch }))
            }
            Write::Entry { map, key, value } => {
                Some((SplitKey { prefix: map, rest: key }, Value::Whole(value)))
            }
            Write::Mark(_) | Write::Unmarked(_) => None,
        });
        let replies = self.replies.iter().flat_map(|some| read_all(some)).map(|(id, reply)| {
            let prefix = if expiry::reply_kind(id) == REPLY { &[REPLY] } else { &[EXPIRING] };
            (SplitKey { prefix, rest: id }, Value::Whole(Some(reply)))
        });
        let shared = self.shared.iter().map(|(key, value)| (&key[..], value.as_deref()));
        let marks = read_all(self.lists_of_marks.get_or_init(|| self.list_marks()));
        let whole = marks.chain(read_all(&self.added)).chain(shared).map(|(key, value)| {
            let (prefix, rest) = key.split_at(1);
            (SplitKey { prefix, rest }, Value::Whole(value))
        });
        streamed.chain(replies).chain(whole)
    }

    fn list_marks(&self) -> Vec<u8> {
        let (mut lists, mut marks) = (Self::default(), Vec::new());
        self.stretch.writes().for_each(|write| match write {
            Write::Mark(mark) => marks.push(mark),
            Write::Unmarked(unmarked) => lists.put_unmarked(unmarked),
            Write::Row { .. } | Write::Entry { .. } => {}
        });
        lists.put_marks(marks.into_iter());
        lists.added
    }
}

/// The changes to the keys that begin with one byte, oldest first.
pub struct ChangesOfKind<'a>(Vec<(SplitKey<'a>, Value<'a>)>);

impl ChangesOfKind<'_> {
    /// Gives `take` each key once, in ascending order, with its last value or `None` if it was deleted.
    pub fn for_each_sorted(self, mut take: impl FnMut(&[u8], Option<&[u8]>)) {
        let mut order = Vec::from_iter((0..self.0.len()).map(|at| (0, at)));
        self.sort(&mut order);
        let (mut key, mut row) = (Vec::new(), Vec::new());
        for (_, at) in order.into_iter().filter(|(_, at)| *at != OVERWRITTEN) {
            let (SplitKey { prefix, rest }, value) = self.0[at];
            prefix.clone_into(&mut key);
            key.extend_from_slice(rest);
            match value {
                Value::Whole(value) => take(&key, value),
                Value::Patched { old, patch } => {
                    row.clear();
                    patch::apply(old, patch, |bytes| row.extend_from_slice(bytes));
                    take(&key, (!row.is_empty()).then_some(&row));
                }
            }
        }
    }

    /// Sorts the places of writes by their keys, a [digit](SplitKey::digit) at a time. Keys often share
    /// long beginnings, which comparing them whole would read again and again.
    fn sort(&self, order: &mut [(u64, usize)]) {
        let mut unsorted = vec![(order, 0)];
        while let Some((order, depth)) = unsorted.pop() {
            let first = self.0[order[0].1].0.prefix;
            let shares_prefix = |(_, at): &(_, usize)| self.0[*at].0.prefix == first;
            let skips = depth < first.len() && order.iter().all(shares_prefix);
            let depth = if skips { first.len() } else { depth };
            order.iter_mut().for_each(|(digit, at)| *digit = self.0[*at].0.digit(depth));
            order.sort_unstable_by_key(|(digit, _)| *digit);
            for tied in order.chunk_by_mut(|a, b| a.0 == b.0).filter(|tied| tied.len() > 1) {
                if usize::from(tied[0].0 as u8) > DIGIT_BYTES {
                    unsorted.push((tied, depth + DIGIT_BYTES));
                } else {
                    let last = *tied.iter().max().expect("it has two");
                    tied.fill((0, OVERWRITTEN));
                    tied[0] = last;
                }
            }
        }
    }
}

const OVERWRITTEN: usize = usize::MAX;
const DIGIT_BYTES: usize = 7;

#[derive(Clone, Copy)]
enum Value<'a> {
    Whole(Option<&'a [u8]>),
    Patched { old: &'a [u8], patch: &'a [u8] },
}

/// A key in two parts, so that many keys can share the first. That of a sorted map's entries has their
/// entity's key, which can be long.
#[derive(Clone, Copy, Debug)]
struct SplitKey<'a> {
    prefix: &'a [u8],
    rest: &'a [u8],
}

impl SplitKey<'_> {
    /// The next [`DIGIT_BYTES`] from `depth` on, padded with zeros, and then how many of eight there were.
    /// Keys that agree before `depth` have the order of these numbers, if those differ.
    #[inline]
    fn digit(self, depth: usize) -> u64 {
        let rest = &self.rest[depth.saturating_sub(self.prefix.len())..];
        let prefix = self.prefix.get(depth..).unwrap_or_default();
        let first = if prefix.is_empty() { rest } else { prefix };
        if let Some(bytes) = first.first_chunk() {
            return u64::from_be_bytes(*bytes) & !0xff | 8;
        }
        let bytes = prefix.iter().chain(rest).zip((1..=DIGIT_BYTES).rev());
        let length = (prefix.len() + rest.len()).min(8) as u64;
        bytes.fold(length, |digit, (byte, place)| digit | u64::from(*byte) << (8 * place))
    }
}

#[test]
fn each_key_comes_once_in_order_with_its_last_value() {
    let rng = &mut crate::testing::SeededRng(1);
    let mut bytes = |most| {
        Vec::from_iter((0..rng.below(most)).map(|_| [0, 0, 0, 0, 0, 1, 255][rng.below(7) as usize]))
    };
    let (mut changes, mut stretch, mut model) = <(Changes, Stretch, BTreeMap<_, _>)>::default();
    for _ in 0..20_000 {
        let (map, key, value) = ([&b"m"[..], &bytes(12)].concat(), bytes(20), bytes(9));
        stretch.push_map(&map)(&key, Some(&value));
        model.insert([map, key].concat(), Some(value));
    }
    changes.stretch = stretch.into();
    for key in (0..500).map(|_| [&b"m"[..], &bytes(20)].concat()) {
        changes.delete(&key);
        model.insert(key, None);
    }
    assert_eq!(changes.to_vec(), Vec::from_iter(model));
}
