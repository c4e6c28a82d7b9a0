//! The names of entities, and maps keyed by them.
//!
//! A stored key is its type's tag and then the application's key. If the type is
//! [placed by prefix](crate::Application::place_by_prefix), a mark and the separator come between
//! them. So the bytes alone say which partition holds an entity, and [`entity_hash`] needs no
//! application.

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Placement, Secret};

/// An entity type's name, hashed. It is stored, so that types can be added and reordered.
pub(crate) type TypeTag = [u8; 4];

const INLINE_BYTES: usize = 48;

/// No text has this byte.
const PLACED_BY_PREFIX: u8 = 0xff;

/// How the stored keys of one type begin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct KeyHead {
    pub(crate) tag: TypeTag,
    /// What ends the prefix that places its entities, if one does.
    pub(crate) separator: Option<u8>,
}

impl From<TypeTag> for KeyHead {
    fn from(tag: TypeTag) -> Self {
        Self { tag, separator: None }
    }
}

impl KeyHead {
    /// Takes a stored key apart into its head and the application's key.
    #[inline]
    pub(crate) fn split(stored: &[u8]) -> Option<(Self, &[u8])> {
        Some(match stored.split_first_chunk()? {
            (&tag, [PLACED_BY_PREFIX, separator, key @ ..]) => {
                (Self { tag, separator: Some(*separator) }, key)
            }
            (&tag, key) => (tag.into(), key),
        })
    }

    #[inline]
    pub(crate) fn join(self, key: &[u8]) -> SmallVec<[u8; INLINE_BYTES]> {
        let (mut inline, mut start) = ([0; INLINE_BYTES], self.tag.len());
        inline[..start].copy_from_slice(&self.tag);
        if let Some(separator) = self.separator {
            inline[start..start + 2].copy_from_slice(&[PLACED_BY_PREFIX, separator]);
            start += 2;
        }
        let length = start + key.len();
        if length > INLINE_BYTES {
            return [&inline[..start], key].concat().into();
        }
        inline[start..length].copy_from_slice(key);
        SmallVec::from_buf_and_len(inline, length)
    }
}

/// The hash of a stored key. It alone chooses the entity's partition, everywhere.
#[inline]
pub(crate) fn entity_hash(secret: &Secret, stored: &[u8]) -> u64 {
    let own = secret.hash(stored);
    let Some((KeyHead { separator: Some(separator), .. }, key)) = KeyHead::split(stored) else {
        return own;
    };
    let prefix = key.split(|byte| *byte == separator).next().unwrap_or(key);
    own & !Placement::SHARED_BITS | secret.hash(prefix) & Placement::SHARED_BITS
}

/// An entity's type and key, with their hash.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct EntityKey {
    hash: u64,
    bytes: SmallVec<[u8; INLINE_BYTES]>,
}

/// An [`EntityKey`] in messages, footprints and hints. It includes its hash, because hashing is too
/// expensive to repeat on every worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyRef<'a> {
    #[serde(with = "serde_bytes")]
    hash: [u8; 8],
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

impl<'a> KeyRef<'a> {
    /// For a key that was taken apart with [`hash`](Self::hash) and [`bytes`](Self::bytes).
    pub(crate) fn from_parts(hash: u64, bytes: &'a [u8]) -> Self {
        Self { hash: hash.to_le_bytes(), bytes }
    }

    pub(crate) fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    pub(crate) fn hash(self) -> u64 {
        u64::from_le_bytes(self.hash)
    }

    pub(crate) fn to_key(self) -> EntityKey {
        EntityKey { hash: self.hash(), bytes: SmallVec::from_slice(self.bytes) }
    }
}

impl Clone for EntityKey {
    fn clone(&self) -> Self {
        // The derived clone would copy the bytes one at a time.
        Self { hash: self.hash, bytes: SmallVec::from_slice(&self.bytes) }
    }
}

impl EntityKey {
    pub(crate) fn new(secret: &Secret, head: impl Into<KeyHead>, key: impl AsRef<[u8]>) -> Self {
        let bytes = head.into().join(key.as_ref());
        Self { hash: entity_hash(secret, &bytes), bytes }
    }

    /// Hashes a stored key. Only the state does this: everything else passes a [`KeyRef`].
    pub(crate) fn from_bytes(secret: &Secret, bytes: &[u8]) -> Self {
        Self { hash: entity_hash(secret, bytes), bytes: SmallVec::from_slice(bytes) }
    }

    pub(crate) fn as_ref(&self) -> KeyRef<'_> {
        KeyRef { hash: self.hash.to_le_bytes(), bytes: &self.bytes }
    }

    pub(crate) fn hash(&self) -> u64 {
        self.hash
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(crate) fn tag(&self) -> TypeTag {
        *self.bytes.first_chunk().expect("a key starts with its type")
    }

    pub(crate) fn parts(&self) -> (KeyHead, &[u8]) {
        KeyHead::split(&self.bytes).expect("a key starts with its type")
    }

    /// The key as the application knows it.
    pub(crate) fn name(&self) -> &str {
        crate::text(self.parts().1).expect("keys are made from strings")
    }

    /// What it counts toward limits, which is the same however it is placed.
    pub(crate) fn counted_bytes(&self) -> usize {
        size_of::<TypeTag>() + self.parts().1.len()
    }
}

/// A map that numbers its entries, and keeps them, in the order of insertion.
#[derive(Clone, Debug)]
pub(crate) struct KeyMap<V> {
    entries: Vec<(EntityKey, V)>,
    /// Covers the entries once there are too many to scan.
    index: HashTable<u32>,
}

const SCANNED: usize = 8;

impl<V> Default for KeyMap<V> {
    fn default() -> Self {
        Self { entries: Vec::new(), index: HashTable::new() }
    }
}

impl<V> KeyMap<V> {
    pub(crate) fn with_capacity(capacity: usize) -> Self {
        Self { entries: Vec::with_capacity(capacity), index: HashTable::with_capacity(capacity) }
    }

    pub(crate) fn reserve(&mut self, more: usize) {
        let Self { entries, index } = self;
        entries.reserve(more);
        index.reserve(more, |&at| entries[at as usize].0.hash);
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn find(&self, key: &EntityKey) -> Option<usize> {
        self.find_ref(key.as_ref())
    }

    /// Saves making a key out of a message, where it is known already.
    pub(crate) fn find_ref(&self, key: KeyRef) -> Option<usize> {
        let (hash, bytes) = (key.hash(), key.bytes);
        let is_it = |(key, _): &(EntityKey, V)| key.hash == hash && key.bytes() == bytes;
        if self.entries.len() <= SCANNED {
            return self.entries.iter().position(is_it);
        }
        self.index.find(hash, |&at| is_it(&self.entries[at as usize])).map(|&at| at as usize)
    }

    /// A fast guess, which can be wrong in either direction.
    pub(crate) fn may_have(&self, hash: u64) -> bool {
        self.index.find(hash, |_| true).is_some()
    }

    pub(crate) fn get(&self, key: &EntityKey) -> Option<&V> {
        self.find(key).map(|at| &self[at])
    }

    /// Adds a key that is not in the map.
    pub(crate) fn push(&mut self, key: EntityKey, value: V) -> usize {
        self.entries.push((key, value));
        self.index_last()
    }

    fn index_last(&mut self) -> usize {
        let Self { entries, index } = self;
        if entries.len() > SCANNED {
            for at in index.len()..entries.len() {
                let hash = |at: &u32| entries[*at as usize].0.hash;
                index.insert_unique(entries[at].0.hash, at as u32, hash);
            }
        }
        entries.len() - 1
    }

    pub(crate) fn find_or_push(&mut self, key: &EntityKey, value: impl FnOnce() -> V) -> usize {
        self.find(key).unwrap_or_else(|| {
            // This makes room first, so that a large value is built in its place.
            self.entries.extend(std::iter::once_with(|| (key.clone(), value())));
            self.index_last()
        })
    }

    pub(crate) fn set(&mut self, key: &EntityKey, value: V) {
        match self.find(key) {
            Some(at) => self[at] = value,
            None => drop(self.push(key.clone(), value)),
        }
    }

    pub(crate) fn clear(&mut self) {
        self.entries.clear();
        self.index = HashTable::new();
    }

    pub(crate) fn key(&self, at: usize) -> &EntityKey {
        &self.entries[at].0
    }

    pub(crate) fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.entries.iter_mut().map(|(_, value)| value)
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (&EntityKey, &mut V)> {
        self.entries.iter_mut().map(|(key, value)| (&*key, value))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &(EntityKey, V)> + Clone {
        self.entries.iter()
    }
}

impl<V: PartialEq> PartialEq for KeyMap<V> {
    fn eq(&self, other: &Self) -> bool {
        self.entries == other.entries
    }
}

impl<V> std::ops::Index<usize> for KeyMap<V> {
    type Output = V;

    fn index(&self, at: usize) -> &V {
        &self.entries[at].1
    }
}

impl<V> std::ops::IndexMut<usize> for KeyMap<V> {
    fn index_mut(&mut self, at: usize) -> &mut V {
        &mut self.entries[at].1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn keys_with_one_prefix_share_a_partition_and_prefixes_are_spread() {
        let placement = Placement::even(1024, 8);
        let partition = |tag, name: &str| {
            let head = KeyHead { tag: [tag; 4], separator: Some(b'-') };
            let key = EntityKey::new(&Secret::PUBLIC, head, name);
            assert_eq!((key.name(), key.tag()), (name, head.tag));
            assert_eq!(key, EntityKey::from_bytes(&Secret::PUBLIC, key.bytes()));
            placement.partition_of(key.hash())
        };
        let used = BTreeSet::from_iter((0..100).map(|prefix| {
            let home = partition(1, &prefix.to_string());
            for rest in ["", "1", "2-3", &"é".repeat(40)] {
                assert_eq!(partition(2, &format!("{prefix}-{rest}")), home);
            }
            home
        }));
        assert!(used.len() > 85, "{}", used.len());
    }
}
