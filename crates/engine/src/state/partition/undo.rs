//! Checkpoints of a partition, and the undo entries that lead back to them.

use super::{EntryKey, Partition};
use crate::model::encoding::read_all;
use crate::model::expiry;
use crate::model::kind::DEFERRED;
use crate::model::large::{Cell, ValueCache};
use crate::model::map::SharedValue;
use crate::model::row::{LargeFields, Row};
use crate::state::admitted::Admitted;
use crate::state::entities::{self};
use crate::state::event_outbox::EventOutbox;
use crate::state::expiring::{self};
use crate::state::ids::{self, shorten};
use crate::state::replies::Mark;
use crate::tuning::TUNING;
use crate::{Changes, Epoch, RequestHash};
use std::sync::{Arc, Weak};

/// What is needed to return to the state at one checkpoint, from the state at the next.
pub(super) struct Undo {
    /// The checkpoint's epoch, or 0 for the state that was installed.
    epoch: Epoch,
    /// The cluster's time then, or 0.
    time: u64,
    /// The entities that have been written since, each as it was before that write: its key, its
    /// small fields, and whether it has an entry in `large`.
    pub(super) rows: Vec<u8>,
    /// Without sorted maps. Keeping one would keep a whole leaf for each entry that is written.
    pub(super) large: Vec<Arc<LargeFields>>,
    /// The entries of sorted maps that have been written since, each with the value that it had,
    /// and whether that is in `shared` instead. Of one write's entries of a map, only the first names it.
    pub(super) entries: Vec<u8>,
    /// Copying long values would take much memory for a transaction that counts as small.
    pub(super) shared: Vec<SharedValue>,
    pub(super) shared_bytes: usize,
    /// The large values that have been written since. The next checkpoint stores them.
    pub(super) written: Vec<Weak<Cell>>,
    /// The size of the small changes that the next checkpoint has taken to the store.
    taken_bytes: usize,
    pub(super) replies: Mark,
    deferred: Vec<Admitted>,
    event_outbox: EventOutbox,
}

impl Partition {
    /// Prepares the partition for an engine, in a cluster with this number of partitions.
    pub(in crate::state) fn begin(&mut self, partitions: usize) {
        self.entities.index_loaded();
        self.ids.share_among(partitions);
        self.begin_undo(0, 0);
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
        covered.taken_bytes = self.changes.small_bytes();
        self.begin_undo(epoch, time);
        self.changes.time = time;
        std::mem::take(&mut self.changes)
    }

    /// Makes the current state one that a rollback can return to.
    fn begin_undo(&mut self, epoch: Epoch, time: u64) {
        self.generation += 1;
        self.undo.push_back(Undo {
            epoch,
            time,
            rows: Vec::new(),
            large: Vec::new(),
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
        if self.expiring.len() > 0 {
            self.replies.expire(oldest.time, oldest.replies);
            self.expiring.expire(oldest.time);
        }
    }

    pub(crate) fn roll_back(&mut self, epoch: Epoch) {
        self.changes = Changes::default();
        let Some(first) = self.undo.iter().rposition(|undo| undo.epoch <= epoch) else {
            panic!("partition {} cannot roll back to epoch {epoch}, which was released", self.id);
        };
        let mut undone = Vec::from(self.undo.split_off(first));
        self.undo_writes(&undone);
        let undo = undone.swap_remove(0);
        let secret = self.entities.secret;
        let seconds = Vec::from_iter(self.replies.ids_after(undo.replies).map(expiry::of));
        let all = self.replies.truncate(undo.replies, |id| RequestHash::of(&secret, id).short());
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
        self.deferred = undo.deferred;
        self.event_outbox = undo.event_outbox;
        self.begin_undo(undo.epoch, undo.time);
    }

    fn undo_writes(&mut self, undone: &[Undo]) {
        let entries = undone.iter().flat_map(|undo| read_all(&undo.entries));
        let mut shared = undone.iter().flat_map(|undo| &undo.shared).map(SharedValue::value);
        let mut map = &[][..];
        let entries = entries.map(|(named, key, copied, is_shared): (Option<_>, _, _, _)| {
            map = named.unwrap_or(map);
            let old = if is_shared { shared.next() } else { copied };
            (EntryKey { key, ..EntryKey::parse(map).expect("it was logged") }, old)
        });
        self.set_entries(Vec::from_iter(entries).into_iter().rev());
        let has_maps = self.map_entries > 0;
        let mut large = undone.iter().flat_map(|undo| &undo.large);
        let entries = undone.iter().flat_map(|undo| read_all::<(&[u8], &[u8], bool)>(&undo.rows));
        let rows = Vec::from_iter(entries.map(|(key, small, has_large)| {
            (self.entities.key(key), small, has_large.then(|| large.next()).flatten())
        }));
        // The records that the writes appended are removed first. Otherwise they would leave gaps
        // to close.
        for is_restoring in [false, true] {
            for batch in rows.rchunks(TUNING.state.prefetch_batch) {
                entities::warm(batch.iter().map(|(key, ..)| (&self.entities, key.hash())), true);
                for (key, small, large) in batch.iter().rev() {
                    let now = if has_maps { self.entities.read(key) } else { Row::default() };
                    if is_restoring {
                        let row = Row { large: large.cloned(), ..Row::of_small(small) };
                        self.entities.write(key, &row.with_maps(now.maps()), 0);
                    } else if now.maps().is_empty() {
                        self.entities.remove_if_last(key);
                    }
                }
            }
        }
    }

    pub(crate) fn unsaved_bytes(&self) -> usize {
        let undo = self.undo.iter().map(|undo| {
            let entries = undo.entries.len() + undo.shared_bytes;
            undo.rows.len() + entries + size_of_val(&undo.written[..]) + undo.taken_bytes
        });
        self.changes.small_bytes() + self.unsaved_values.bytes() + undo.sum::<usize>()
    }
}
