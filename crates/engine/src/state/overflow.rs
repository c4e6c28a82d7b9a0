//! The entities that do not fit in a packed page. Each has its own allocation, whose overhead is
//! small for its size.

use std::sync::Arc;

use super::record_form;
use super::records::Record;
use super::spill::MAX_ROW_BYTES;
use super::table::{Hashed, Table};
use crate::Secret;
use crate::model::disk::DiskError;
use crate::model::key::EntityKey;
use crate::model::row::{LargeFields, Row};
use crate::tuning::TUNING;

/// Half a cache line.
struct Entity {
    hash: u32,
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

    /// The length of the key and the small fields.
    fn small_bytes(&self) -> usize {
        self.bytes.len() - size_of::<u16>()
    }

    /// The same if it can go to the disk, and otherwise 0.
    fn spillable_bytes(&self) -> usize {
        let can_go = self.large.is_none()
            && self.small_bytes() <= MAX_ROW_BYTES
            && !record_form::has_entries(self.parts().1);
        if can_go { self.small_bytes() } else { 0 }
    }
}

/// How many large values there are, in memory or not, and their length.
#[derive(Clone, Copy, Default)]
pub(super) struct LargeTotal {
    pub(super) count: usize,
    pub(super) bytes: usize,
    /// The length of the entries of sorted maps.
    entry_bytes: usize,
}

impl LargeTotal {
    fn replace(&mut self, old: &mut Option<Arc<LargeFields>>, new: &Option<Arc<LargeFields>>) {
        if old.as_ref().map(Arc::as_ptr) == new.as_ref().map(Arc::as_ptr) {
            return;
        }
        for (_, large) in new.iter().flat_map(|fields| &fields.values) {
            (self.count, self.bytes) = (self.count + 1, self.bytes + large.bytes());
        }
        for (_, large) in old.iter().flat_map(|fields| &fields.values) {
            (self.count, self.bytes) = (self.count - 1, self.bytes - large.bytes());
        }
        let [before, after] = [&*old, new].map(|it| it.as_ref().map_or(0, |it| it.maps.bytes()));
        self.entry_bytes = self.entry_bytes + after - before;
        old.clone_from(new);
    }
}

pub(super) struct Overflow {
    table: Table<Entity>,
    small_bytes: usize,
    spillable_bytes: usize,
    /// Selects the entities that go to the disk next.
    turn: u32,
    pub(super) large: LargeTotal,
}

impl Overflow {
    pub(super) fn new(stagger: u32) -> Self {
        let (table, large) = (Table::new(stagger), LargeTotal::default());
        Self { table, small_bytes: 0, spillable_bytes: 0, turn: 0, large }
    }

    pub(super) fn live_bytes(&self) -> usize {
        self.small_bytes + self.large.bytes + self.large.entry_bytes
    }

    pub(super) fn spillable_bytes(&self) -> usize {
        self.spillable_bytes
    }

    /// Removes about a page of entities if `take` takes them. They agree in their hashes' lowest bits, and so go to
    /// few shards.
    pub(super) fn spill(
        &mut self,
        take: impl FnOnce(&[Record]) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let mask = (self.spillable_bytes / TUNING.state.page_bytes).next_power_of_two() as u32 - 1;
        let spillable = |it: &&Entity| it.spillable_bytes() > 0;
        let wait = |it: &Entity| it.hash.wrapping_sub(self.turn) & mask;
        let in_turn = self.table.iter().filter(|it| wait(it) == 0).find(spillable);
        let Some(first) = in_turn.or_else(|| self.table.iter().find(spillable)) else {
            return Ok(());
        };
        let class = first.hash & mask;
        let leaves = |it: &Entity| it.hash & mask == class && it.spillable_bytes() > 0;
        let leaving = self.table.iter().filter(|it| leaves(it));
        let (hashes, rows): (Vec<_>, Vec<_>) =
            leaving.map(|it| (it.hash, Record { key: it.parts().0, small: it.parts().1 })).unzip();
        take(&rows)?;
        for hash in hashes {
            let at = self.table.find(hash, leaves).expect("it was just seen");
            self.remove_at(at);
        }
        self.turn = self.turn.wrapping_add(1);
        Ok(())
    }

    pub(super) fn read(&self, key: &EntityKey) -> Option<Row> {
        self.find(key).map(|at| self.table[at].row())
    }

    /// The same without copying the small fields.
    pub(super) fn fields(&self, key: &EntityKey) -> Option<(&[u8], Option<Arc<LargeFields>>)> {
        self.find(key).map(|at| (self.table[at].parts().1, self.table[at].large.clone()))
    }

    /// Visits the key and row of every entity with this hash, and perhaps of some others.
    pub(super) fn visit_hash(&self, hash: u64, mut visit: impl FnMut(&[u8], Row)) {
        self.table.find(hash as u32, |entity| {
            visit(entity.parts().0, entity.row());
            false
        });
    }

    pub(super) fn prefetch(&self, hash: u64) {
        self.table.prefetch(hash as u32);
    }

    /// The memory of the entity with this hash, found without reading that memory.
    pub(super) fn locate(&self, hash: u64) -> Option<&[u8]> {
        self.table.find(hash as u32, |_| true).map(|at| &*self.table[at].bytes)
    }

    pub(super) fn write(&mut self, key: &EntityKey, row: &Row) {
        if *row == Row::default() {
            return self.remove(key);
        }
        self.small_bytes += key.bytes().len() + row.small.len();
        let length = (key.bytes().len() as u16).to_le_bytes();
        let pack = || [&length, key.bytes(), &row.small].concat().into();
        let Some(at) = self.find(key) else {
            let (hash, mut large) = (key.hash() as u32, None);
            self.large.replace(&mut large, &row.large);
            let entity = Entity { hash, bytes: pack(), large };
            self.spillable_bytes += entity.spillable_bytes();
            self.table.insert(entity);
            return;
        };
        let entity = &mut self.table[at];
        self.small_bytes -= entity.small_bytes();
        self.spillable_bytes -= entity.spillable_bytes();
        match &mut entity.bytes[length.len() + key.bytes().len()..] {
            small if small.len() == row.small.len() => small.copy_from_slice(&row.small),
            _ => entity.bytes = pack(),
        }
        self.large.replace(&mut entity.large, &row.large);
        self.spillable_bytes += entity.spillable_bytes();
    }

    pub(super) fn remove(&mut self, key: &EntityKey) {
        if let Some(at) = self.find(key) {
            self.remove_at(at);
        }
    }

    fn remove_at(&mut self, at: usize) {
        self.small_bytes -= self.table[at].small_bytes();
        self.spillable_bytes -= self.table[at].spillable_bytes();
        self.large.replace(&mut self.table[at].large, &None);
        self.table.remove(at);
    }

    pub(super) fn rows(&self, secret: Secret) -> impl Iterator<Item = (EntityKey, Row)> {
        self.table
            .iter()
            .map(move |entity| (EntityKey::from_bytes(&secret, entity.parts().0), entity.row()))
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.table.iter().map(|entity| entity.parts().0)
    }

    fn find(&self, key: &EntityKey) -> Option<usize> {
        self.table.find(key.hash() as u32, |entity| entity.parts().0 == key.bytes())
    }
}
