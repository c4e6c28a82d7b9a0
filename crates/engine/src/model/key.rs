//! The names of entities, and maps keyed by them.

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Secret;

/// An entity type's name, hashed. It is stored, so that types can be added and reordered.
pub(crate) type TypeTag = [u8; 4];

const INLINE_BYTES: usize = 48;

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
    pub(crate) fn new(secret: &Secret, tag: TypeTag, key: impl AsRef<[u8]>) -> Self {
        let (key, mut inline) = (key.as_ref(), [0; INLINE_BYTES]);
        let length = tag.len() + key.len();
        let bytes = if length <= INLINE_BYTES {
            inline[..tag.len()].copy_from_slice(&tag);
            inline[tag.len()..length].copy_from_slice(key);
            SmallVec::from_buf_and_len(inline, length)
        } else {
            [&tag, key].concat().into()
        };
        Self { hash: secret.hash(&bytes), bytes }
    }

    /// Hashes a stored key. Only the state does this: everything else passes a [`KeyRef`].
    pub(crate) fn from_bytes(secret: &Secret, bytes: &[u8]) -> Self {
        Self { hash: secret.hash(bytes), bytes: SmallVec::from_slice(bytes) }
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

    /// The key as the application knows it.
    pub(crate) fn name(&self) -> &str {
        crate::text(&self.bytes[size_of::<TypeTag>()..]).expect("keys are made from strings")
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
        self.find(key).unwrap_or_else(|| self.push(key.clone(), value()))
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
