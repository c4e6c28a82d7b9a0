//! Workers that follow the checkpoint protocol, beside plain maps that say what they should store.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwright_cluster::{Checkpoint, View};
use epochwright_engine::{Changes, Epoch, Malformed, PartitionId, Placement, Secret};
use epochwright_snapshot::{
    Error, InlineSpawner, Listed, ObjectStore, Part, Sink, Snapshots, Staged, Tuning, Writer,
};
use futures::executor::block_on;

use crate::unreliable::Unreliable;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Map(pub BTreeMap<Vec<u8>, Vec<u8>>);

impl Sink for Map {
    const TAKES_REPLIES: bool = true;

    fn empty(_: PartitionId, _: Secret) -> Self {
        Self::default()
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        assert!(self.0.last_key_value().is_none_or(|(last, _)| **last < *key), "keys ascend");
        self.0.insert(key.to_vec(), value.to_vec());
        Ok(())
    }
}

/// For scaled-down tests, since the least size of parity does not scale, and for damage beyond repair.
pub(crate) const NO_PARITY: Tuning =
    Tuning { writes_parity: false, writes_mirrors: false, ..Tuning::DEFAULT };

/// For tests that lose the only copy of something.
pub(crate) const NO_MIRRORS: Tuning = Tuning { writes_mirrors: false, ..Tuning::DEFAULT };

/// For seeded tests, which must meet mirrors too.
pub(crate) const MIRRORED: Tuning = Tuning { writes_mirrors: true, ..Tuning::TINY };

pub(crate) struct Cluster {
    pub store: Arc<Unreliable>,
    pub snapshots: Snapshots,
    pub view: View,
    pub writers: Vec<Writer>,
    pub epoch: Epoch,
    /// In microseconds.
    pub time: u64,
    pub state: Vec<Map>,
    pub announced: Vec<Checkpoint>,
    pub changes: Vec<Changes>,
}

/// Retries `call` until the store succeeds.
pub(crate) fn retry<T, F: Future<Output = Result<T, Error>> + Send>(
    call: impl Fn() -> F,
) -> Result<T, Error> {
    loop {
        match block_on(call()) {
            Err(error) if error.is_transient() => {}
            outcome => return outcome,
        }
    }
}

impl Cluster {
    pub(crate) fn new(tuning: Tuning, placement: Placement) -> Self {
        let store = Arc::new(Unreliable::default());
        let mut cluster = Self {
            snapshots: Snapshots::new(store.clone(), Arc::new(InlineSpawner), tuning),
            store,
            view: View {
                standbys: Vec::new(),
                follows_outage: false,
                teams: Vec::new(),
                second_standbys: Vec::new(),
                first_owners: Vec::new(),
                number: 0,
                members: Vec::new(),
                placement: placement.clone(),
                secret: Secret::PUBLIC,
            },
            writers: Vec::new(),
            epoch: 0,
            time: 0,
            state: vec![Map::default(); placement.owners.len()],
            announced: Vec::new(),
            changes: Vec::new(),
        };
        cluster.change_view(placement);
        cluster
    }

    /// Returns the old view's writers. The caller rolls `state` back, if it has moved on.
    pub(crate) fn change_view(&mut self, placement: Placement) -> Vec<Writer> {
        self.changes = vec![Changes::default(); placement.owners.len()];
        self.view = View {
            number: self.view.number + 1,
            members: Vec::new(),
            placement,
            ..self.view.clone()
        };
        let from = self.announced.last();
        self.epoch = from.map_or(0, |checkpoint| checkpoint.epoch);
        let resume = |me| retry(|| self.snapshots.resume(&self.view, me, from)).unwrap();
        let writers = (0..self.view.placement.workers).map(resume).collect();
        std::mem::replace(&mut self.writers, writers)
    }

    pub(crate) fn write(&mut self, partition: usize, key: Vec<u8>, value: Option<Vec<u8>>) {
        let changes = &mut self.changes[partition];
        match (key[0], value.as_deref()) {
            (b'f', value) => changes.share(key.clone(), value.map(Arc::from)),
            (_, Some(value)) => changes.put(&key, value),
            (_, None) => changes.delete(&key),
        }
        match value {
            Some(value) => self.state[partition].0.insert(key, value),
            None => self.state[partition].0.remove(&key),
        };
    }

    /// Writes a large value of partition 0 with its ID, as the engine does.
    pub(crate) fn write_large(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        let id = |it: &Vec<u8>| {
            [&(it.len() as u32).to_le_bytes()[..], blake3::hash(it).as_bytes()].concat()
        };
        self.write(0, [b"h", key].concat(), value.as_ref().map(id));
        self.write(0, [b"f", key].concat(), value);
    }

    pub(crate) fn stage(&mut self) -> Vec<Staged> {
        self.epoch += 1;
        self.changes.iter_mut().for_each(|changes| changes.time = self.time);
        let stage = |(me, writer): (_, &Writer)| {
            let owned = self.view.placement.owned_by(me);
            let changes = owned.map(|id| (id, std::mem::take(&mut self.changes[id as usize])));
            block_on(writer.stage(self.epoch, changes.collect()))
        };
        (0..).zip(&self.writers).map(stage).collect()
    }

    pub(crate) fn announce(&mut self) {
        self.announced.push(Checkpoint { epoch: self.epoch, view: self.view.clone() });
    }

    pub(crate) fn checkpoint(&mut self) {
        self.stage().iter().for_each(|staged| retry(|| staged.store()).unwrap());
        self.announce();
    }

    /// Runs every compaction that is due, and those that then become due.
    pub(crate) fn compact(&self) {
        for writer in &self.writers {
            while let Some(mut compaction) = writer.compaction() {
                while block_on(compaction.step()).unwrap().is_some() {}
            }
        }
    }

    /// Runs one compaction of each writer, and skips the merges that meet damage.
    pub(crate) fn compact_what_is_readable(&self) {
        for mut compaction in self.writers.iter().filter_map(Writer::compaction) {
            while let Some(step) = block_on(compaction.step()).transpose() {
                if step.is_err() {
                    compaction.skip();
                }
            }
        }
    }

    /// Keeps the last two checkpoints.
    pub(crate) fn clean(&self) {
        if let [.., older, _] = &self.announced[..] {
            retry(|| self.snapshots.clean(older)).unwrap();
        }
    }

    pub(crate) fn load(&self, checkpoint: &Checkpoint) -> Result<Vec<Map>, Error> {
        let all: Vec<_> = (0..self.state.len() as PartitionId).collect();
        retry(|| self.snapshots.load(checkpoint, &all))
    }

    pub(crate) fn load_newest(&self) -> Result<Vec<Map>, Error> {
        self.load(self.announced.last().unwrap())
    }

    /// Damages every stored copy of `value`.
    pub(crate) fn flip_a_bit_in(&self, value: &[u8]) {
        let store = &self.store.objects;
        for Listed { name, bytes } in block_on(store.list()).unwrap() {
            let mut bytes = block_on(store.get(&name, Part::Last(bytes))).unwrap().to_vec();
            if let Some(start) = bytes.windows(value.len()).position(|it| it == value) {
                bytes[start + value.len() / 2] ^= 1;
                block_on(store.put(&name, bytes.into())).unwrap();
            }
        }
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
        block_on(self.store.objects.list()).unwrap().iter().map(|object| object.bytes).sum()
    }

    pub(crate) fn live_bytes(&self) -> u64 {
        let entries = self.state.iter().flat_map(|map| &map.0);
        entries.map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }
}
