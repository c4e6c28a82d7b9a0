//! Checkpoints of a partition, and the before-images that lead back to them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use super::{EntryKey, Partition, split_field_key};
use crate::model::encoding::read_all;
use crate::model::expiry;
use crate::model::kind::DEFERRED;
use crate::model::large::{Cell, Large, ValueCache};
use crate::model::map::SharedValue;
use crate::model::row::Row;
use crate::state::admitted::Admitted;
use crate::state::entities::{self};
use crate::state::event_outbox::EventOutbox;
use crate::state::expiring::{self};
use crate::state::ids::{self, shorten};
use crate::state::replies::Mark;
use crate::state::stream::{Stretch, Write};
use crate::tuning::TUNING;
use crate::{Changes, Epoch, RequestHash};

/// What is needed to return to the state at one checkpoint, from the state at the next.
pub(super) struct Undo {
    /// The checkpoint's epoch, or 0 for the state that was installed.
    pub(super) epoch: Epoch,
    /// The cluster's time then, or 0.
    pub(super) time: u64,
    /// The stream up to the next checkpoint, once that has been taken. It has the rows' before-images.
    pub(super) stretch: Arc<Stretch>,
    /// The large fields that have been written since, each as it was before the first such write.
    pub(super) values: BTreeMap<Vec<u8>, Option<Large>>,
    /// For each entry in the stream, the value that it had, and whether that is in `shared` instead.
    /// Keeping the old map would keep a whole leaf for each.
    pub(super) entries: Vec<u8>,
    /// Copying long values would take much memory for a transaction that counts as small.
    pub(super) shared: Vec<SharedValue>,
    pub(super) shared_bytes: usize,
    /// The large values that have been written since. The next checkpoint stores them.
    pub(super) written: Vec<Weak<Cell>>,
    /// The memory that only the next checkpoint's changes hold.
    pub(super) taken_bytes: usize,
    pub(super) replies: Mark,
    pub(super) deferred: Vec<Admitted>,
    pub(super) event_outbox: EventOutbox,
}

impl Undo {
    /// Takes over the before-images of the next checkpoint, but for those in its stretch.
    pub(super) fn append(&mut self, later: Self) {
        for (key, old) in later.values {
            self.values.entry(key).or_insert(old);
        }
        self.entries.extend(later.entries);
        self.shared.extend(later.shared);
        self.written.extend(later.written);
        (self.shared_bytes, self.taken_bytes) = (self.shared_bytes + later.shared_bytes, 0);
    }
}

impl Partition {
    /// Prepares the partition for an engine, in a cluster with this number of partitions.
    pub(in crate::state) fn begin(&mut self, partitions: usize, checkpoint: Epoch) {
        self.entities.end_load();
        self.marks.index_loaded();
        self.ids.share_among(partitions);
        self.begin_undo(checkpoint, 0);
    }

    pub(crate) fn checkpoint(&mut self, epoch: Epoch, time: u64) -> Changes {
        let deferred_before = self.undo.back().is_some_and(|undo| !undo.deferred.is_empty());
        if !self.deferred.is_empty() {
            self.changes.put(&[DEFERRED], &self.encode_deferred());
        } else if deferred_before {
            self.changes.delete(&[DEFERRED]);
        }
        let covered = self.undo.back_mut().expect("an installed partition");
        self.event_outbox.checkpoint(&covered.event_outbox, &mut self.changes);
        covered.taken_bytes = self.changes.own_bytes();
        covered.stretch = Arc::new(std::mem::take(&mut self.stretch));
        self.changes.stretch = covered.stretch.clone();
        self.changes.replies = self.replies.share_after(covered.replies);
        self.begin_undo(epoch, time);
        self.changes.time = time;
        std::mem::take(&mut self.changes)
    }

    /// Makes the current state one that a rollback can return to.
    fn begin_undo(&mut self, epoch: Epoch, time: u64) {
        self.forget_recent_changes();
        self.undo.push_back(Undo {
            epoch,
            time,
            stretch: Arc::default(),
            values: BTreeMap::new(),
            entries: Vec::new(),
            shared: Vec::new(),
            shared_bytes: 0,
            written: Vec::new(),
            taken_bytes: 0,
            replies: self.replies.end(),
            deferred: self.deferred.clone(),
            event_outbox: self.event_outbox.saved(),
        });
    }

    pub(crate) fn release(&mut self, epoch: Epoch, cache: &mut ValueCache) {
        while self.undo.get(1).is_some_and(|next| next.epoch <= epoch) {
            let stored = self.undo.pop_front().expect("it has a second");
            stored.written.into_iter().for_each(|cell| cache.add(cell));
        }
        let oldest = self.undo.front().expect("an installed partition");
        self.marks.expire(oldest.time);
        if self.expiring.len() > 0 {
            self.replies.expire(oldest.time, oldest.replies);
            self.expiring.expire(oldest.time);
        }
    }

    pub(crate) fn roll_back(&mut self, epoch: Epoch) {
        self.changes = Changes::default();
        let newest = self.undo.back_mut().expect("an installed partition");
        newest.stretch = Arc::new(std::mem::take(&mut self.stretch));
        let Some(first) = self.undo.iter().rposition(|undo| undo.epoch <= epoch) else {
            panic!("partition {} cannot roll back to epoch {epoch}, which was released", self.id);
        };
        let mut undone = Vec::from(self.undo.split_off(first));
        for undo in undone.iter().rev() {
            self.undo_writes(&undo.stretch, (&undo.entries, &undo.shared), undo.values.iter());
        }
        let undo = undone.swap_remove(0);
        self.undo_replies(undo.replies);
        (self.deferred, self.event_outbox) = (undo.deferred, undo.event_outbox);
        self.savepoints.clear();
        self.begin_undo(undo.epoch, undo.time);
    }

    pub(super) fn undo_replies(&mut self, mark: Mark) {
        let secret = self.entities.secret;
        let seconds = Vec::from_iter(self.replies.ids_after(mark).map(expiry::of));
        let all = self.replies.truncate(mark, |id| RequestHash::of(&secret, id).short());
        let mut hashes = Vec::with_capacity(all.len());
        for (hash, second) in all.into_iter().zip(seconds) {
            match second {
                Some(second) => self.expiring.remove(expiring::key(second, hash)),
                None => hashes.push(hash),
            }
        }
        for some in hashes.rchunks(TUNING.state.prefetch_batch) {
            ids::warm(some.iter().map(|hash| (&self.ids, shorten(*hash))));
            some.iter().rev().for_each(|hash| self.ids.remove(shorten(*hash)));
        }
    }

    /// `values` are set in their order.
    pub(super) fn undo_writes<'a>(
        &mut self,
        stretch: &Stretch,
        (old_entries, shared): (&[u8], &[SharedValue]),
        values: impl Iterator<Item = (&'a Vec<u8>, &'a Option<Large>)>,
    ) {
        let (mut rows, mut entries) = (Vec::new(), Vec::new());
        let mut shared = shared.iter().map(SharedValue::value);
        let mut old_entries = read_all(old_entries)
            .map(|(copied, is_shared)| if is_shared { shared.next() } else { copied });
        for write in stretch.writes() {
            match write {
                Write::Row { key, old, .. } => rows.push((self.entities.key(key), old)),
                Write::Entry { map, key, .. } => {
                    let old = old_entries.next().expect("each entry has one");
                    entries.push((EntryKey::in_map(map, key), old));
                }
                Write::Mark(mark) => self.marks.remove(mark),
                Write::Unmarked(_) => self.unmarked = None,
            }
        }
        self.set_entries(entries.into_iter().rev());
        for (key, old) in values {
            let (key, field) = split_field_key(&self.entities.secret, &key[1..]).expect("a key");
            let mut row = self.entities.read(&key);
            row.set_large(field, old.clone());
            self.entities.write(&key, &row);
        }
        // The records that the writes appended are removed first. Otherwise they would leave gaps
        // to close.
        let mut row = Row::default();
        for is_restoring in [false, true] {
            for batch in rows.rchunks(TUNING.state.prefetch_batch) {
                entities::warm(batch.iter().map(|(key, _)| (&self.entities, key.hash())), true);
                for (key, old) in batch.iter().rev() {
                    if is_restoring {
                        self.entities.read_into(key, &mut row);
                        row.small.clear();
                        row.small.extend_from_slice(old);
                        self.entities.write(key, &row);
                    } else {
                        self.entities.remove_if_last(key);
                    }
                }
            }
        }
    }

    /// The memory that an announced checkpoint of its present state would free.
    pub fn unsaved_bytes(&self) -> usize {
        let undo = self.undo.iter().map(|undo| {
            let entries = undo.entries.len() + undo.shared_bytes;
            undo.stretch.bytes() + entries + size_of_val(&undo.written[..]) + undo.taken_bytes
        });
        let replies = self.replies.bytes_after(self.stored_replies());
        let values = self.changes.own_bytes() + self.unsaved_values.bytes();
        self.stretch.bytes() + replies + values + undo.sum::<usize>()
    }
}
