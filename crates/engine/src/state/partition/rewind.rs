//! Takes back a partition's last few epochs, whose cuts were not accepted.
//!
//! The before-images that lead back to a checkpoint also lead to any epoch since. So a *savepoint* is
//! little more than a place in them, and a rewind costs only as much as it takes back.
//!
//! A checkpoint that one of those epochs took is taken back too, and so is one that will never be
//! announced. Its changes then belong to the next one, as if it had not been.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::undo::Undo;
use super::{Partition, split_field_key};
use crate::model::large::Large;
use crate::state::event_outbox::Published;
use crate::state::replies::Mark;
use crate::state::stream::{Stretch, StretchLength};
use crate::{Changes, Epoch, Unpublished};

/// The state after one epoch. It also stands for the later epochs that changed nothing.
pub(super) struct Savepoint {
    pub(super) epoch: Epoch,
    pub(super) place: Place,
    pub(super) replies: Mark,
    /// Encoded, or empty if there were none.
    pub(super) deferred: Vec<u8>,
    /// The large fields that have been written since, each as it was before that write.
    pub(super) values: Vec<(Vec<u8>, Option<Large>)>,
    /// The events that have left the outbox since.
    pub(super) published: Published,
}

/// How far the before-images had grown since a checkpoint.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Place {
    checkpoint: Epoch,
    stretch: StretchLength,
    entries: usize,
    shared: usize,
    shared_bytes: usize,
}

impl Place {
    fn end_of(undo: &Undo, stretch: &Stretch) -> Self {
        Self {
            checkpoint: undo.epoch,
            stretch: stretch.length(),
            entries: undo.entries.len(),
            shared: undo.shared.len(),
            shared_bytes: undo.shared_bytes,
        }
    }

    /// Where `later` is once its before-images have been appended here.
    fn then(self, later: Self) -> Self {
        Self {
            checkpoint: self.checkpoint,
            stretch: self.stretch + later.stretch,
            entries: self.entries + later.entries,
            shared: self.shared + later.shared,
            shared_bytes: self.shared_bytes + later.shared_bytes,
        }
    }
}

impl Partition {
    /// Names the present state `epoch`. No rewind will go behind `accepted`.
    pub(crate) fn set_savepoint(&mut self, epoch: Epoch, accepted: Epoch) {
        let place = Place::end_of(self.undo.back().expect("an installed partition"), &self.stretch);
        let replies = self.replies.end();
        let deferred = if self.deferred.is_empty() { Vec::new() } else { self.encode_deferred() };
        let is_unchanged = self.savepoints.back().is_some_and(|last| {
            (last.place, last.replies, &last.deferred) == (place, replies, &deferred)
                && last.values.is_empty()
                && last.published.is_empty()
        });
        if !is_unchanged {
            let (values, published) = Default::default();
            let savepoint = Savepoint { epoch, place, replies, deferred, values, published };
            self.savepoints.push_back(savepoint);
        }
        while self.savepoints.get(1).is_some_and(|next| next.epoch <= accepted) {
            self.savepoints.pop_front();
        }
    }

    pub(crate) fn remove_published(&mut self, epoch: Epoch, unpublished: &Unpublished) {
        if self.event_outbox.bytes() > 0 {
            let published = self.event_outbox.remove_published(epoch, unpublished);
            if let Some(savepoint) = self.savepoints.back_mut() {
                savepoint.published.extend(published);
            }
        }
    }

    /// Returns to the state after `epoch`, and drops all savepoints.
    pub(super) fn rewind(&mut self, epoch: Epoch) {
        self.take_back_checkpoints(epoch);
        let Some(first) = self.savepoints.iter().rposition(|it| it.epoch <= epoch) else {
            panic!("partition {} cannot rewind to epoch {epoch}", self.id);
        };
        let undone = Vec::from_iter(self.savepoints.drain(..).skip(first));
        let Savepoint { place, replies, ref deferred, .. } = undone[0];
        let undo = self.undo.back_mut().expect("an installed partition");
        assert_eq!(place.checkpoint, undo.epoch, "a rewind goes behind an announced checkpoint");
        let entries = undo.entries.split_off(place.entries);
        let shared = undo.shared.split_off(place.shared);
        undo.shared_bytes = place.shared_bytes;
        let stretch = self.stretch.split_off(place.stretch);
        let values = undone.iter().flat_map(|it| &it.values).rev().map(|(key, old)| (key, old));
        self.undo_writes(&stretch, (&entries, &shared), values);
        self.undo_replies(replies);
        self.deferred = match &deferred[..] {
            [] => Vec::new(),
            calls => postcard::from_bytes(calls).expect("this partition encoded them"),
        };
        self.event_outbox.rewind(epoch, undone.into_iter().flat_map(|it| it.published).collect());
        self.forget_recent_changes();
        self.list_changed_values();
    }

    /// Joins the before-images of the unannounced checkpoints `after` that epoch to those of the one before. The
    /// large values must then be [listed](Self::list_changed_values) again.
    pub(super) fn take_back_checkpoints(&mut self, after: Epoch) {
        while self.undo.len() > 1 && self.undo.back().is_some_and(|it| it.epoch > after) {
            let later = self.undo.pop_back().expect("it has two");
            let earlier = self.undo.back_mut().expect("it had two");
            let mut stretch = Arc::unwrap_or_clone(std::mem::take(&mut earlier.stretch));
            let seam = Place::end_of(earlier, &stretch);
            for Savepoint { place, .. } in &mut self.savepoints {
                if place.checkpoint == later.epoch {
                    *place = seam.then(*place);
                }
            }
            stretch.append(&self.stretch);
            self.stretch = stretch;
            earlier.append(later);
        }
    }

    /// Gives the next checkpoint exactly the large values that differ from those of the last one.
    pub(super) fn list_changed_values(&mut self) {
        self.changes = Changes::default();
        for (key, stored) in &self.undo.back().expect("an installed partition").values {
            let (key, field) = split_field_key(&self.entities.secret, &key[1..]).expect("a key");
            let row = self.entities.read(&key);
            if row.large(field) != stored.as_ref() {
                self.changes.set_large(&key, field, row.large(field));
            }
        }
    }
}
