//! The names of entities, and maps keyed by them.

use hashbrown::HashTable;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

/// An entity type's name, hashed. It is stored, so that types can be added and reordered.
pub(crate) type TypeTag = [u8; 4];

/// An entity's type and key, with their hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct EntityKey {
    hash: u64,
    bytes: SmallVec<[u8; 48]>,
}

impl EntityKey {
    pub(crate) fn new(tag: TypeTag, key: &str) -> Self {
        let mut bytes = SmallVec::from_slice(&tag);
        bytes.extend_from_slice(key.as_bytes());
        Self { hash: xxh3_64(&bytes), bytes }
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self { hash: xxh3_64(bytes), bytes: SmallVec::from_slice(bytes) }
    }

    pub(crate) fn hash(&self) -> u64 {
        self.hash
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The key as the application knows it.
    pub(crate) fn name(&self) -> &str {
        str::from_utf8(&self.bytes[size_of::<TypeTag>()..]).expect("keys are made from strings")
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
    pub(crate) fn find(&self, key: &EntityKey) -> Option<usize> {
        if self.entries.len() <= SCANNED {
            return self.entries.iter().position(|(known, _)| known == key);
        }
        self.index.find(key.hash, |&at| self.entries[at as usize].0 == *key).map(|&at| at as usize)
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

    pub(crate) fn key(&self, at: usize) -> &EntityKey {
        &self.entries[at].0
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &(EntityKey, V)> {
        self.entries.iter()
    }
}

impl<V: PartialEq> PartialEq for KeyMap<V> {
    fn eq(&self, other: &Self) -> bool {
        self.entries == other.entries
    }
}

impl<V> IntoIterator for KeyMap<V> {
    type Item = (EntityKey, V);
    type IntoIter = std::vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        self.entries.into_iter()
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
