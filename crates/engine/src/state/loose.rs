//! The entities that are on no shelf. Each has an allocation of its own, and is big enough for that
//! not to matter.

use std::sync::Arc;

use super::table::{Hashed, Table};
use crate::Secret;
use crate::key::EntityKey;
use crate::row::{LargeFields, Row};

/// Half a cache line.
struct Entity {
    hash: u32,
    /// When it was last written: see [`Loose::write`].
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
        Row { large: self.large.clone(), ..Row::of_small(self.parts().1) }
    }

    fn live_bytes(&self) -> usize {
        self.parts().0.len() + self.row().bytes()
    }
}

pub(super) struct Loose {
    table: Table<Entity>,
    live_bytes: usize,
}

impl Loose {
    pub(super) fn new(stagger: u32) -> Self {
        Self { table: Table::new(stagger), live_bytes: 0 }
    }

    pub(super) fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    pub(super) fn read(&self, key: &EntityKey) -> Option<Row> {
        self.find(key).map(|at| self.table[at].row())
    }

    pub(super) fn touch(&self, hash: u64) -> bool {
        self.table.len() > 0 && self.table.touch(hash as u32)
    }

    /// The memory of the entity with this hash, found without reading that memory.
    pub(super) fn locate(&self, hash: u64) -> Option<&[u8]> {
        self.table.find(hash as u32, |_| true).map(|at| &*self.table[at].bytes)
    }

    /// Returns whether this is the entity's first write in `generation`, as far as it knows.
    pub(super) fn write(&mut self, key: &EntityKey, row: &Row, generation: u32) -> bool {
        if *row == Row::default() {
            self.remove(key);
            return true;
        }
        self.live_bytes += key.bytes().len() + row.bytes();
        let (hash, large) = (key.hash() as u32, row.large.clone());
        let length = (key.bytes().len() as u16).to_le_bytes();
        let pack = || [&length, key.bytes(), &row.small].concat().into();
        let Some(at) = self.find(key) else {
            self.table.insert(Entity { hash, generation, bytes: pack(), large });
            return true;
        };
        let entity = &mut self.table[at];
        self.live_bytes -= entity.live_bytes();
        match &mut entity.bytes[length.len() + key.bytes().len()..] {
            small if small.len() == row.small.len() => small.copy_from_slice(&row.small),
            _ => entity.bytes = pack(),
        }
        entity.large = large;
        std::mem::replace(&mut entity.generation, generation) != generation
    }

    pub(super) fn remove(&mut self, key: &EntityKey) {
        if let Some(at) = self.find(key) {
            self.live_bytes -= self.table[at].live_bytes();
            self.table.remove(at);
        }
    }

    pub(super) fn rows(&self, secret: Secret) -> impl Iterator<Item = (EntityKey, Row)> {
        self.table
            .iter()
            .map(move |entity| (EntityKey::from_bytes(&secret, entity.parts().0), entity.row()))
    }

    fn find(&self, key: &EntityKey) -> Option<usize> {
        self.table.find(key.hash() as u32, |entity| entity.parts().0 == key.bytes())
    }
}
