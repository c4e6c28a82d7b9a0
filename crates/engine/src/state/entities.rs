//! The entities of one partition, packed tightly.

use std::sync::Arc;

use hashbrown::HashTable;
use smallvec::SmallVec;

use crate::key::EntityKey;
use crate::row::{LargeFields, Row};

struct Entity {
    hash: u64,
    /// The key, and then the small fields.
    bytes: Box<[u8]>,
    large: Option<Arc<LargeFields>>,
    key_length: u16,
    /// When it was last written: see [`Entities::write`].
    generation: u32,
}

impl Entity {
    fn key(&self) -> &[u8] {
        &self.bytes[..self.key_length.into()]
    }

    fn row(&self) -> Row {
        let small = SmallVec::from_slice(&self.bytes[self.key_length.into()..]);
        Row { small, large: self.large.clone() }
    }

    fn is(&self, key: &EntityKey) -> bool {
        self.hash == key.hash() && self.key() == key.bytes()
    }
}

#[derive(Default)]
pub(super) struct Entities {
    table: HashTable<Entity>,
}

impl Entities {
    pub(super) fn read(&self, key: &EntityKey) -> Row {
        self.table.find(key.hash(), |entity| entity.is(key)).map(Entity::row).unwrap_or_default()
    }

    /// The memory of the entity with this hash, found without reading that memory.
    pub(super) fn locate(&self, hash: u64) -> Option<&[u8]> {
        self.table.find(hash, |entity| entity.hash == hash).map(|entity| &*entity.bytes)
    }

    /// Returns whether this is the entity's first write in `generation`.
    pub(super) fn write(&mut self, key: &EntityKey, row: &Row, generation: u32) -> bool {
        use hashbrown::hash_table::Entry;

        let entry = self.table.entry(key.hash(), |entity| entity.is(key), |entity| entity.hash);
        let first = !matches!(&entry, Entry::Occupied(old) if old.get().generation == generation);
        let (key_length, large) = (key.bytes().len(), row.large.clone());
        match entry {
            Entry::Occupied(old) if *row == Row::default() => drop(old.remove()),
            Entry::Vacant(_) if *row == Row::default() => {}
            Entry::Occupied(old) if old.get().bytes.len() == key_length + row.small.len() => {
                let entity = old.into_mut();
                entity.bytes[key_length..].copy_from_slice(&row.small);
                (entity.large, entity.generation) = (large, generation);
            }
            entry => {
                let bytes = [key.bytes(), &row.small].concat().into();
                let (hash, key_length) = (key.hash(), key_length as u16);
                entry.insert(Entity { hash, bytes, large, key_length, generation });
            }
        }
        first
    }

    pub(super) fn fingerprint(&self) -> u64 {
        let digests = self.table.iter().map(|e| e.row().digest(&Row::default(), e.hash));
        digests.fold(0, u64::wrapping_add)
    }
}
