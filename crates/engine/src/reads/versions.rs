//! The entities that epochs have overwritten while reads are pinned to an earlier state.
//!
//! Every step says which epochs reads are pinned to, so owners know before they close an epoch.
//! With no pins nothing is kept. Each state that has a pin gets a *generation*, which holds the
//! entities as they were then, as far as they were written before the next generation began. So a
//! long read costs one row for each entity that is written meanwhile, however often.
//!
//! When they take too much memory, the *heavy* rows go first: those that keep large values or parts of maps.
//! Only a read that needs one of those then loses its state.

use std::collections::VecDeque;

use crate::Epoch;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::row::Row;
use crate::state::State;
use crate::step::pins::Pins;
use crate::tuning::TUNING;

#[derive(Default)]
pub(super) struct Versions {
    /// Oldest first.
    generations: VecDeque<Generation>,
}

struct Generation {
    epoch: Epoch,
    rows: KeyMap<Version>,
    /// What its keys and small fields take, and what the rest does.
    light_bytes: usize,
    heavy_bytes: usize,
}

struct Version {
    /// `None` if it is lost.
    row: Option<Row>,
    is_heavy: bool,
}

impl Generation {
    fn bytes(&self) -> usize {
        self.light_bytes + self.heavy_bytes
    }

    /// Returns how many bytes that frees.
    fn drop_heavy_rows(&mut self) -> usize {
        for at in (0..self.rows.len()).take_while(|_| self.heavy_bytes > 0) {
            let Version { row, is_heavy } = &mut self.rows[at];
            row.take_if(|_| *is_heavy);
        }
        std::mem::take(&mut self.heavy_bytes)
    }
}

impl Versions {
    /// One of this worker's entities as `epoch` left it, unless that is lost. `state` is that of
    /// the epoch `present`.
    pub(super) fn get(
        &self,
        key: &EntityKey,
        epoch: Epoch,
        present: Epoch,
        state: &State,
    ) -> Option<Row> {
        if epoch == present {
            return Some(state.read(key));
        }
        let first = self.generations.binary_search_by_key(&epoch, |it| it.epoch).ok()?;
        let kept = self.generations.range(first..).find_map(|generation| generation.rows.get(key));
        kept.map_or_else(|| Some(state.read(key)), |it| it.row.clone())
    }

    /// Takes the entities that are about to change, as they are at `present` and as they will be.
    pub(super) fn keep<'a>(
        &mut self,
        Pins(pins): Pins,
        present: Epoch,
        rows: impl Iterator<Item = (&'a EntityKey, &'a Row, &'a Row)>,
    ) {
        let Some((oldest, newest)) = pins else { return self.generations.clear() };
        while self.generations.pop_front_if(|generation| generation.epoch < oldest).is_some() {}
        if newest == present {
            self.generations.push_back(Generation {
                epoch: present,
                rows: KeyMap::default(),
                light_bytes: 0,
                heavy_bytes: 0,
            });
        }
        let Some(generation) = self.generations.back_mut() else { return };
        for (key, old, new) in rows {
            let mut heavy_bytes = 0;
            let at = generation.rows.find_or_push(key, || {
                heavy_bytes = old.large_changes(new).filter_map(|(_, it)| Some(it?.bytes())).sum();
                generation.light_bytes += size_of::<(EntityKey, Version)>() + old.small.len();
                Version { row: Some(old.clone()), is_heavy: false }
            });
            if let Version { row: Some(_), is_heavy } = &mut generation.rows[at] {
                // The kept row shares the rest of its maps with the present one.
                let replaced = new.entry_changes(old).map(|(_, it)| it.old.map_or(0, <[u8]>::len));
                let leaves = replaced.map(|bytes| bytes + TUNING.maps.leaf_bytes).sum::<usize>();
                heavy_bytes += leaves.min(old.maps().bytes());
                *is_heavy |= heavy_bytes > 0;
                generation.heavy_bytes += heavy_bytes;
            }
        }
        self.shrink_to(TUNING.reads.max_version_bytes);
    }

    fn shrink_to(&mut self, limit: usize) {
        let mut bytes: usize = self.generations.iter().map(Generation::bytes).sum();
        let mut light_bytes: usize = self.generations.iter().map(|it| it.light_bytes).sum();
        while let Some(dropped) =
            self.generations.pop_front_if(|_| bytes > limit && light_bytes > limit / 2)
        {
            (bytes, light_bytes) = (bytes - dropped.bytes(), light_bytes - dropped.light_bytes);
        }
        for generation in &mut self.generations {
            if bytes > limit {
                bytes -= generation.drop_heavy_rows();
            }
        }
    }
}
