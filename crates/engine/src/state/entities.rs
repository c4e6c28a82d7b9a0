//! The entities of one partition, packed tightly.

use std::sync::Arc;

use smallvec::SmallVec;

use super::table::{Hashed, Table};
use crate::key::EntityKey;
use crate::row::{LargeFields, Row};

/// Half a cache line.
struct Entity {
    hash: u32,
    /// When it was last written: see [`Entities::write`].
    generation: u32,
    /// The key's length in two bytes, the key, and the small fields.
    bytes: Box<[u8]>,
    large: Option<Arc<LargeFields>>,
}

impl Hashed for Entity {
    fn hash(&self) -> u32 {
        self.hash
    }
}

impl Entity {
    /// The key and the small fields.
    fn parts(&self) -> (&[u8], &[u8]) {
        let (length, rest) = self.bytes.split_first_chunk().expect("it begins with a length");
        rest.split_at(u16::from_le_bytes(*length).into())
    }

    fn row(&self) -> Row {
        Row { small: SmallVec::from_slice(self.parts().1), large: self.large.clone() }
    }
}

pub(super) struct Entities {
    table: Table<Entity>,
}

impl Entities {
    pub(super) fn new(stagger: u32) -> Self {
        Self { table: Table::new(stagger) }
    }

    pub(super) fn read(&self, key: &EntityKey) -> Row {
        self.find(key).map(|at| self.table[at].row()).unwrap_or_default()
    }

    pub(super) fn touch(&self, hash: u64) -> bool {
        self.table.touch(hash as u32)
    }

    /// The memory of the entity with this hash, found without reading that memory.
    pub(super) fn locate(&self, hash: u64) -> Option<&[u8]> {
        self.table.find(hash as u32, |_| true).map(|at| &*self.table[at].bytes)
    }

    /// Returns whether this is the entity's first write in `generation`.
    pub(super) fn write(&mut self, key: &EntityKey, row: &Row, generation: u32) -> bool {
        let found = self.find(key);
        let first = found.is_none_or(|at| self.table[at].generation != generation);
        let (large, is_empty) = (row.large.clone(), *row == Row::default());
        let length = (key.bytes().len() as u16).to_le_bytes();
        let pack = || [&length, key.bytes(), &row.small].concat().into();
        match found {
            None if is_empty => {}
            Some(at) if is_empty => self.table.remove(at),
            None => self.table.insert(Entity {
                hash: key.hash() as u32,
                generation,
                bytes: pack(),
                large,
            }),
            Some(at) => {
                let entity = &mut self.table[at];
                match &mut entity.bytes[length.len() + key.bytes().len()..] {
                    small if small.len() == row.small.len() => small.copy_from_slice(&row.small),
                    _ => entity.bytes = pack(),
                }
                (entity.large, entity.generation) = (large, generation);
            }
        }
        first
    }

    pub(super) fn rows(&self) -> impl Iterator<Item = (EntityKey, Row)> {
        self.table.iter().map(|entity| (EntityKey::from_bytes(entity.parts().0), entity.row()))
    }

    pub(super) fn fingerprint(&self) -> u64 {
        let digest = |entity: &Entity| {
            entity.row().digest(&Row::default(), EntityKey::hash_of(entity.parts().0))
        };
        self.table.iter().map(digest).fold(0, u64::wrapping_add)
    }

    fn find(&self, key: &EntityKey) -> Option<usize> {
        self.table.find(key.hash() as u32, |entity| entity.parts().0 == key.bytes())
    }
}
