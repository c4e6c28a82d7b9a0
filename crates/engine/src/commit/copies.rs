//! Copies of entities for deferred transactions: what owners lend, and what a lane holds.
//!
//! They are asked for in an epoch's last step and sent in the next epoch's first, so they cost no
//! step and show each entity exactly as that epoch finds it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::policy::POPULAR_READERS;
use crate::WorkerIndex;
use crate::key::{EntityKey, KeyMap, KeyRef};
use crate::row::{PackedRow, Row};
use crate::run::Need;
use crate::state::{State, WARMED_AT_ONCE};
use crate::transaction::Lane;

/// The large values that a worker lends when an epoch begins, shared equally by the borrowers. So
/// none receives more either. A transaction that goes without ends up in the serial lane's rounds.
const MAX_LENT_BYTES: usize = 128 << 20;
/// An entity whose large values come to no more is lent whole, which may save an epoch.
const WHOLE_BYTES: usize = 4 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct Copy<'a> {
    pub(super) lane: Lane,
    #[serde(borrow)]
    pub(crate) key: KeyRef<'a>,
    /// A value that this covers, and the row lacks, is still in the store.
    need: Need,
    row: PackedRow<'a>,
}

impl<'a> Copy<'a> {
    pub(super) fn of(lane: Lane, key: &'a EntityKey, need: Need, row: &'a Row) -> Self {
        Self { lane, key: key.as_ref(), need, row: row.pack(|_, large| need.covers(large.bytes())) }
    }

    pub(super) fn to_peek(lane: Lane, key: &'a EntityKey, row: &'a Row) -> Self {
        let sent = if is_lent_whole(row) { Need::ALL } else { Need::Row };
        Self { need: Need::Row, ..Self::of(lane, key, sent, row) }
    }
}

fn is_lent_whole(row: &Row) -> bool {
    row.large_fields().iter().map(|(_, large)| large.bytes()).sum::<usize>() <= WHOLE_BYTES
}

/// What an owner has been asked for. The serial lane goes by `None`, since its worker may change.
#[derive(Default)]
pub(crate) struct Loans(BTreeMap<Option<WorkerIndex>, KeyMap<Need>>);

impl Loans {
    pub(crate) fn ask(&mut self, lane: Lane, from: WorkerIndex, key: KeyRef, need: Need) {
        let asked = self.0.entry((lane != Lane::Serial).then_some(from)).or_default();
        match asked.find_ref(key) {
            Some(at) => asked[at] = asked[at].max(need),
            None => drop(asked.push(key.to_key(), need)),
        }
    }

    /// Each with the worker that asked, or `None` for the serial lane.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (Option<WorkerIndex>, &EntityKey, Need)> {
        let asked = self.0.iter().flat_map(|(from, asked)| asked.iter().map(move |it| (*from, it)));
        asked.map(|(from, (key, need))| (from, key, *need))
    }

    /// Sends them all, as the last epoch left them. Returns those that went to the serial lane.
    pub(crate) fn lend(
        mut self,
        serial_worker: WorkerIndex,
        state: &State,
        mut send: impl FnMut(WorkerIndex, Copy),
    ) -> KeyMap<Need> {
        // A worker reads its own entities without copies.
        for (borrower, asked) in self.0.iter().filter(|(it, _)| **it != Some(state.me)) {
            let lane = if borrower.is_some() { Lane::Retry } else { Lane::Serial };
            let mut room = MAX_LENT_BYTES / usize::from(state.placement.workers);
            for (at, (key, need)) in asked.iter().enumerate() {
                if at.is_multiple_of(WARMED_AT_ONCE) {
                    let next = at..asked.len().min(at + WARMED_AT_ONCE);
                    state.warm(next.map(|at| asked.key(at).hash()));
                }
                let row = state.read(key);
                let lengths = row.large_fields().iter().map(|(_, large)| large.bytes());
                let sent = if is_lent_whole(&row) { Need::ALL } else { *need };
                let bytes: usize = lengths.filter(|bytes| sent.covers(*bytes)).sum();
                let (need, sent) =
                    if bytes <= room { (*need, sent) } else { (Need::Row, Need::Row) };
                room = room.checked_sub(bytes).unwrap_or(room);
                send(
                    borrower.unwrap_or(serial_worker),
                    Copy { need, ..Copy::of(lane, key, sent, &row) },
                );
            }
        }
        self.0.remove(&None).unwrap_or_default()
    }
}

/// One of the states that a lane's copies have had.
pub(super) type Version = u32;

struct Held {
    need: Need,
    received: Version,
    /// As the lane's own transactions have left it.
    current: Version,
    /// The transactions that used its results.
    readers: u32,
}

#[derive(Default)]
pub(super) struct Copies {
    table: KeyMap<Held>,
    rows: Vec<Row>,
}

impl Copies {
    pub(super) fn receive(&mut self, Copy { key, need, row, .. }: &Copy) {
        let (need, received) = (*need, self.add(row.unpack()));
        let Some(at) = self.table.find_ref(*key) else {
            self.table.push(key.to_key(), Held { need, received, current: received, readers: 0 });
            return;
        };
        // It comes again with its large values, and the lane may have written it meanwhile.
        let Held { current, received: earlier, readers, .. } = self.table[at];
        let filled = self.row(current).clone().filled_from(self.row(received));
        let current = if current == earlier { received } else { self.add(filled) };
        self.table[at] = Held { need, received, current, readers };
    }

    pub(super) fn version(&self, key: &EntityKey) -> Option<Version> {
        self.table.get(key).map(|held| held.current)
    }

    pub(super) fn row(&self, version: Version) -> &Row {
        &self.rows[version as usize]
    }

    /// As its owner sent it.
    pub(super) fn received(&self, key: &EntityKey) -> &Row {
        self.row(self.table.get(key).expect("it was read").received)
    }

    pub(super) fn read(&self, key: &EntityKey) -> Option<Row> {
        self.version(key).map(|version| self.row(version).clone())
    }

    pub(super) fn write(&mut self, key: &EntityKey, row: Row) {
        let at = self.table.find(key).expect("it was read before it was written");
        self.table[at].current = self.add(row);
    }

    pub(super) fn note_reader(&mut self, key: &EntityKey) {
        let at = self.table.find(key).expect("it was read");
        self.table[at].readers += 1;
    }

    /// Those that new calls will probably read in the next epoch too, as they would a price list.
    pub(super) fn popular(&self) -> impl Iterator<Item = (KeyRef<'_>, Need)> {
        let is_popular =
            |held: &Held| held.readers >= POPULAR_READERS && held.current == held.received;
        let popular = self.table.iter().filter(move |(_, held)| is_popular(held));
        popular.map(|(key, held)| (key.as_ref(), held.need))
    }

    /// Whether its owner has sent all that it has for this need.
    pub(super) fn has(&self, key: KeyRef, need: Need) -> bool {
        self.table.find_ref(key).is_some_and(|at| self.table[at].need >= need)
    }

    /// Those that were written, without the large values that their owners have.
    pub(super) fn written(&self) -> impl Iterator<Item = (&EntityKey, PackedRow<'_>)> {
        let written = self.table.iter().filter(|(_, held)| held.current != held.received);
        written.map(|(key, held)| (key, self.row(held.current).pack_since(self.row(held.received))))
    }

    fn add(&mut self, row: Row) -> Version {
        self.rows.push(row);
        self.rows.len() as Version - 1
    }
}
