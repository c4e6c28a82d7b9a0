//! The entities of one worker that an epoch has touched, and every state that they have had in it.
//!
//! States are numbered, and never change. So a visit that finds the state number on which it was
//! last validated is still valid, and a later pass runs only the visits that a failure has
//! affected.

use crate::FunctionId;
use crate::model::key::{EntityKey, KeyMap, KeyRef};
use crate::model::row::{PackedRow, Row};
use crate::state::State;
use crate::step::failure::Chain;
use crate::tuning::TUNING;

pub(super) type EntityId = u32;
pub(super) type RowId = u32;

pub(super) struct Entity {
    /// As the epoch found it.
    base: RowId,
    /// As the serial lane left it.
    pub(super) start: RowId,
    /// As the visits so far leave it, in the current pass.
    pub(super) current: RowId,
    pub(super) writers: Writers,
    pub(super) visits: u32,
    pub(super) is_root: bool,
    /// Its rows lack what other workers add: see [`escrow`](super::escrow).
    pub(super) is_in_escrow: bool,
    /// It has had a visit that an entity in escrow cannot have.
    pub(super) was_needed: bool,
    /// This pass leaves its groups' entries, and so all its other visits, to the next.
    pub(super) lacks_entries: bool,
    /// The function of a visit from this worker that others could put in groups, if they had copies.
    pub(super) groupable: Option<FunctionId>,
    /// Its place in [`Groups`](super::groups::Groups), if it has any.
    pub(super) groups: Option<u32>,
}

impl Entity {
    pub(super) fn is_written(&self) -> bool {
        self.current != self.base
    }
}

/// The transactions that have written an entity so far in a pass, and might yet fail.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Writers {
    None,
    Of(Chain),
    Several,
}

impl Writers {
    #[inline(always)]
    pub(super) fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::None, writers) | (writers, Self::None) => writers,
            _ if self == other => self,
            _ => Self::Several,
        }
    }

    /// Whether one of them could fail without a later transaction of this chain failing too.
    pub(super) fn expose(self, chain: Chain) -> bool {
        self != Self::None && self != Self::Of(chain)
    }
}

pub(super) struct Entities {
    table: KeyMap<Entity>,
    rows: Vec<Row>,
}

impl Entities {
    pub(super) fn for_transactions(count: usize) -> Self {
        let visits = count * TUNING.commit.usual_visits;
        Self { table: KeyMap::with_capacity(visits), rows: Vec::with_capacity(2 * visits) }
    }

    pub(super) fn reserve(&mut self, visits: usize) {
        self.table.reserve(visits);
        self.rows.reserve(2 * visits);
    }

    pub(super) fn open(&mut self, key: KeyRef, state: &State) -> EntityId {
        let at = self.table.find_ref(key).unwrap_or_else(|| {
            let key = key.to_key();
            let base = self.add(state.read(&key));
            let (start, current, writers) = (base, base, Writers::None);
            let (visits, is_root, is_in_escrow, was_needed, groupable, groups) = Default::default();
            self.table.push(
                key,
                Entity {
                    base,
                    start,
                    current,
                    writers,
                    visits,
                    is_root,
                    is_in_escrow,
                    was_needed,
                    lacks_entries: false,
                    groupable,
                    groups,
                },
            )
        });
        at as EntityId
    }

    /// A fast guess at whether the entity with this hash is open. It reads no entity.
    pub(super) fn may_have(&self, hash: u64) -> bool {
        self.table.may_have(hash)
    }

    pub(super) fn key(&self, id: EntityId) -> &EntityKey {
        self.table.key(id as usize)
    }

    pub(super) fn row(&self, id: RowId) -> &Row {
        &self.rows[id as usize]
    }

    /// As the epoch found it.
    pub(super) fn base(&self, id: EntityId) -> &Row {
        self.row(self[id].base)
    }

    pub(super) fn add(&mut self, row: Row) -> RowId {
        self.rows.push(row);
        self.rows.len() as RowId - 1
    }

    pub(super) fn current(&mut self, key: KeyRef, state: &State) -> &Row {
        let id = self.open(key, state);
        self.row(self[id].current)
    }

    pub(super) fn start(&mut self, key: KeyRef, state: &State) -> &Row {
        let id = self.open(key, state);
        self.row(self[id].start)
    }

    /// Takes an entity back from the serial lane.
    pub(super) fn replace(&mut self, key: KeyRef, row: &PackedRow, state: &State) {
        let id = self.open(key, state);
        let row = self.add(row.unpack_onto(self.row(self[id].start)));
        (self[id].start, self[id].current) = (row, row);
    }

    pub(super) fn begin_pass(&mut self) {
        for entity in self.table.values_mut() {
            (entity.current, entity.writers) = (entity.start, Writers::None);
        }
    }

    /// Makes the last pass final.
    pub(super) fn settle(&mut self) {
        self.table.values_mut().for_each(|entity| entity.start = entity.current);
    }

    /// A hash of all changes, but for those of the entities in escrow.
    pub(super) fn digest(&self) -> u64 {
        let whole = self.table.iter().filter(|(_, it)| it.is_written() && !it.is_in_escrow);
        let digests =
            whole.map(|(key, it)| self.row(it.current).digest(self.row(it.base), key.hash()));
        digests.fold(0, u64::wrapping_add)
    }

    /// The entities that may have changed, each with its old and its new row.
    pub(super) fn rows(&self) -> impl Iterator<Item = (&EntityKey, &Row, &Row)> {
        let written = self.table.iter().filter(|(_, entity)| entity.is_written());
        written.map(|(key, entity)| (key, self.row(entity.base), self.row(entity.current)))
    }
}

impl std::ops::Index<EntityId> for Entities {
    type Output = Entity;

    fn index(&self, id: EntityId) -> &Entity {
        &self.table[id as usize]
    }
}

impl std::ops::IndexMut<EntityId> for Entities {
    fn index_mut(&mut self, id: EntityId) -> &mut Entity {
        &mut self.table[id as usize]
    }
}
