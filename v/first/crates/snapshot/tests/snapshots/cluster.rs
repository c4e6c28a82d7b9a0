//! Workers that follow the checkpoint protocol, beside plain maps that say what they should store.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochwright_cluster::{Checkpoint, View};
use epochwright_engine::{Changes, Epoch, Malformed, PartitionId, Placement};
use epochwright_snapshot::{
    Error, InlineSpawner, ObjectStore, Settings, Sink, Snapshots, Staged, Writer,
};
use futures::executor::block_on;

use crate::unreliable::Unreliable;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Map(pub BTreeMap<Vec<u8>, Vec<u8>>);

impl Sink for Map {
    fn empty(_: PartitionId) -> Self {
        Self::default()
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        assert!(self.0.last_key_value().is_none_or(|(last, _)| **last < *key), "keys ascend");
        self.0.insert(key.to_vec(), value.to_vec());
        Ok(())
    }
}

pub(crate) struct Cluster {
    pub store: Arc<Unreliable>,
    pub snapshots: Snapshots,
    pub view: View,
    pub writers: Vec<Writer>,
    pub epoch: Epoch,
    pub state: Vec<Map>,
    pub announced: Vec<Checkpoint>,
    changes: Vec<Changes>,
}

/// Runs `call` until the store lets it through.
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
    pub(crate) fn new(settings: Settings, placement: Placement) -> Self {
        let store = Arc::new(Unreliable::default());
        let mut cluster = Self {
            snapshots: Snapshots::new(store.clone(), Arc::new(InlineSpawner), settings),
            store,
            view: View { number: 0, members: Vec::new(), placement: placement.clone() },
            writers: Vec::new(),
            epoch: 0,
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
        self.view = View { number: self.view.number + 1, members: Vec::new(), placement };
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

    pub(crate) fn stage(&mut self) -> Vec<Staged> {
        self.epoch += 1;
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

    pub(crate) fn stored_bytes(&self) -> u64 {
        block_on(self.store.objects.list()).unwrap().iter().map(|object| object.bytes).sum()
    }

    pub(crate) fn live_bytes(&self) -> u64 {
        let entries = self.state.iter().flat_map(|map| &map.0);
        entries.map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }
}
