//! One partition: its contents, their form in a snapshot, and the way back to a checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;

use serde_bytes::Bytes;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::entities::Entities;
use super::replies::Replies;
use crate::admission::Admitted;
use crate::key::EntityKey;
use crate::post::{append, read_all};
use crate::row::{LargeFields, Row};
use crate::{Changes, Epoch, FieldId, Malformed, PartitionId};

// The first byte of a key in a snapshot.
/// Followed by an entity's key. The value is its small fields.
const ENTITY: u8 = b'e';
/// Followed by an entity's key and a field's ID. The value is that large field.
const FIELD: u8 = b'f';
/// The value is all the carried transactions.
const CARRIED: u8 = b'p';
/// Followed by a request ID. The value is its call's fingerprint and its answer.
const REPLY: u8 = b'r';

/// What is needed to return to the state at one checkpoint, from the state at the next.
struct Undo {
    /// The checkpoint's epoch, or 0 for the state that was installed.
    epoch: Epoch,
    /// Each entity that has been written since, as it was: its key, its small fields, and whether
    /// it has an entry in `large`.
    rows: Vec<u8>,
    large: Vec<Arc<LargeFields>>,
    /// The size of the large values that only `large` keeps alive.
    replaced_bytes: usize,
    replies: usize,
    carried: Vec<Admitted>,
}

/// One partition's entities, replies and carried transactions. It can be built on any thread.
pub struct Partition {
    id: PartitionId,
    entities: Entities,
    replies: Replies,
    pub(crate) carried: Vec<Admitted>,
    changes: Changes,
    /// Oldest first. Empty only while the partition is being restored.
    undo: VecDeque<Undo>,
    /// Counts the `Undo`s that were ever begun.
    generation: u32,
}

impl Partition {
    pub fn empty(id: PartitionId) -> Self {
        Self {
            id,
            entities: Entities::default(),
            replies: Replies::new(),
            carried: Vec::new(),
            changes: Changes::default(),
            undo: VecDeque::new(),
            generation: 0,
        }
    }

    /// Takes one live entry of a snapshot. Each key comes once, in ascending order.
    pub fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        match key {
            [ENTITY, key @ ..] => {
                let row = Row { small: SmallVec::from_slice(value), large: None };
                self.entities.write(&EntityKey::from_bytes(key), &row, 0);
            }
            [FIELD, key @ .., a, b, c, d] => {
                let key = EntityKey::from_bytes(key);
                let mut row = self.entities.read(&key);
                row.set_large(FieldId(u32::from_le_bytes([*a, *b, *c, *d])), Some(value.into()));
                self.entities.write(&key, &row, 0);
            }
            [CARRIED] => {
                self.carried =
                    postcard::from_bytes(value).map_err(|_| Malformed("snapshot entry"))?;
            }
            [REPLY, id @ ..] => self.replies.insert(xxh3_64(id), id, value),
            _ => return Err(Malformed("snapshot key")),
        }
        Ok(())
    }

    pub fn id(&self) -> PartitionId {
        self.id
    }

    /// A hash of the contents, for tests. It reads all of them.
    pub fn fingerprint(&self) -> u64 {
        self.entities.fingerprint() ^ self.replies.fingerprint() ^ xxh3_64(&self.encode_carried())
    }

    pub(crate) fn read(&self, key: &EntityKey) -> Row {
        self.entities.read(key)
    }

    pub(crate) fn write(&mut self, key: &EntityKey, old: &Row, new: &Row) {
        let undo = self.undo.back_mut().expect("an installed partition");
        if self.entities.write(key, new, self.generation) {
            let row = (Bytes::new(key.bytes()), Bytes::new(&old.small), old.large.is_some());
            append(&mut undo.rows, &row);
            undo.large.extend(old.large.clone());
            undo.replaced_bytes += old
                .large_changes(new)
                .filter_map(|(_, old)| old)
                .map(|old| old.len())
                .sum::<usize>();
        }
        if new.small != old.small {
            self.changes.put(&snapshot_key(ENTITY, key.bytes()), &new.small);
        }
        for (field, value) in new.large_changes(old) {
            let key = [&[FIELD], key.bytes(), &field.0.to_le_bytes()].concat();
            self.changes.share(key, value.cloned());
        }
    }

    pub(crate) fn reply(&self, hash: u64, id: &[u8]) -> Option<&[u8]> {
        self.replies.get(hash, id)
    }

    pub(crate) fn record_reply(&mut self, hash: u64, id: &[u8], reply: &[u8]) {
        self.replies.insert(hash, id, reply);
        self.changes.put(&snapshot_key(REPLY, id), reply);
    }

    pub(crate) fn checkpoint(&mut self, epoch: Epoch) -> Changes {
        let carried_before = self.undo.back().is_some_and(|undo| !undo.carried.is_empty());
        if !self.carried.is_empty() {
            self.changes.put(&[CARRIED], &self.encode_carried());
        } else if carried_before {
            self.changes.delete(&[CARRIED]);
        }
        self.begin_undo(epoch);
        std::mem::take(&mut self.changes)
    }

    /// Makes the present state one that a rollback can return to.
    pub(crate) fn begin_undo(&mut self, epoch: Epoch) {
        self.generation += 1;
        self.undo.push_back(Undo {
            epoch,
            rows: Vec::new(),
            large: Vec::new(),
            replaced_bytes: 0,
            replies: self.replies.mark(),
            carried: self.carried.clone(),
        });
    }

    pub(crate) fn release(&mut self, epoch: Epoch) {
        while self.undo.get(1).is_some_and(|next| next.epoch <= epoch) {
            self.undo.pop_front();
        }
    }

    pub(crate) fn roll_back(&mut self, epoch: Epoch) {
        self.changes = Changes::default();
        while let Some(undo) = self.undo.pop_back() {
            let mut large = undo.large.into_iter();
            let rows: Vec<_> = read_all::<(&[u8], &[u8], bool)>(&undo.rows).collect();
            for (key, small, has_large) in rows.into_iter().rev() {
                let large = has_large.then(|| large.next_back()).flatten();
                let row = Row { small: SmallVec::from_slice(small), large };
                self.entities.write(&EntityKey::from_bytes(key), &row, 0);
            }
            self.replies.truncate(undo.replies);
            self.carried = undo.carried;
            if undo.epoch <= epoch {
                return self.begin_undo(undo.epoch);
            }
        }
        panic!("partition {} was asked to roll back to epoch {epoch}, which was released", self.id);
    }

    pub(crate) fn unsaved_bytes(&self) -> usize {
        let undo = self.undo.iter().map(|undo| undo.rows.len() + undo.replaced_bytes);
        self.changes.bytes() + undo.sum::<usize>()
    }

    fn encode_carried(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.carried).expect("a vector takes any write")
    }
}

fn snapshot_key(kind: u8, rest: &[u8]) -> SmallVec<[u8; 64]> {
    let mut key = SmallVec::from_slice(&[kind]);
    key.extend_from_slice(rest);
    key
}
