//! The entities that epochs have overwritten while reads are pinned to an earlier state.
//!
//! Every step says which epochs reads are pinned to, so owners know before they close an epoch.
//! With no pins nothing is kept. Each state that has a pin gets a *generation*, which holds the
//! entities as they were then, as far as they were written before the next generation began. So a
//! long read costs one row for each entity that is written meanwhile, however often.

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
    rows: KeyMap<Row>,
    bytes: usize,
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
        Some(kept.cloned().unwrap_or_else(|| state.read(key)))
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
                bytes: 0,
            });
        }
        let Some(generation) = self.generations.back_mut() else { return };
        for (key, old, new) in rows {
            generation.rows.find_or_push(key, || {
                let replaced = old.large_changes(new).filter_map(|(_, large)| Some(large?.bytes()));
                generation.bytes +=
                    size_of::<(EntityKey, Row)>() + old.small.len() + replaced.sum::<usize>();
                old.clone()
            });
            // The kept row shares the rest of its maps with the present one.
            let replaced = new.entry_changes(old).map(|(_, it)| it.old.map_or(0, <[u8]>::len));
            let leaves = replaced.map(|bytes| bytes + TUNING.maps.leaf_bytes).sum::<usize>();
            generation.bytes += leaves.min(old.maps().bytes());
        }
        let mut bytes: usize = self.generations.iter().map(|generation| generation.bytes).sum();
        while let Some(dropped) =
            self.generations.pop_front_if(|_| bytes > TUNING.reads.max_version_bytes)
        {
            bytes -= dropped.bytes;
        }
    }
}
