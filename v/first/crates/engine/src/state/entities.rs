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

    /// Returns whether this is the entity's first write in `generation`.
    pub(super) fn write(&mut self, key: &EntityKey, row: &Row, generation: u32) -> bool {
        use hashbrown::hash_table::Entry;

        let entry = self.table.entry(key.hash(), |entity| entity.is(key), |entity| entity.hash);
        let first = !matches!(&entry, Entry::Occupied(old) if old.get().generation == generation);
        if *row != Row::default() {
            entry.insert(Entity {
                hash: key.hash(),
                bytes: [key.bytes(), &row.small].concat().into(),
                large: row.large.clone(),
                key_length: key.bytes().len() as u16,
                generation,
            });
        } else if let Entry::Occupied(old) = entry {
            old.remove();
        }
        first
    }

    pub(super) fn fingerprint(&self) -> u64 {
        let digests = self.table.iter().map(|e| e.row().digest(&Row::default(), e.hash));
        digests.fold(0, u64::wrapping_add)
    }
}
