//! One worker's checkpoints in one view.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use epochwright_cluster::{Checkpoint, View, ViewNumber};
use epochwright_engine::{Changes, Epoch, PartitionId, WorkerIndex};
use parking_lot::Mutex;

use crate::manifest::{Manifest, StackId, Stacks};
use crate::name::{ObjectName, Origin};
use crate::policy::Policy;
use crate::segment::{Entry, Segment, SegmentWriter};
use crate::{Error, Snapshots};

/// Writes checkpoints, and plans compactions. When the view ends, drop it and all that came from it.
#[derive(Clone)]
pub struct Writer {
    pub(crate) snapshots: Snapshots,
    view: ViewNumber,
    worker: WorkerIndex,
    pub(crate) state: Arc<Mutex<State>>,
}

pub(crate) struct State {
    /// What the next checkpoint builds on. All that it names has been stored.
    pub manifest: Manifest,
    pub policy: Policy,
    staged: Option<Epoch>,
    stored: Option<Epoch>,
}

/// A checkpoint's object, ready to be stored.
pub struct Staged {
    writer: Writer,
    epoch: Epoch,
    object: Bytes,
    segments: Vec<(StackId, Segment)>,
}

impl Snapshots {
    /// Takes up `worker`'s partitions in `view`, from the newest announced checkpoint, if any.
    ///
    /// Names follow from the view, so only one writer may ever write as this worker in this view.
    pub async fn resume(
        &self,
        view: &View,
        worker: WorkerIndex,
        from: Option<&Checkpoint>,
    ) -> Result<Writer, Error> {
        let owned: Vec<_> = view.placement.owned_by(worker).collect();
        let manifest = match from {
            Some(checkpoint) => {
                assert!(checkpoint.view.number < view.number, "a view is taken up only once");
                self.inherit(checkpoint, &owned).await?
            }
            None => {
                let partitions = owned.into_iter().map(|id| (id, Stacks::new())).collect();
                Manifest { partitions, ..Manifest::default() }
            }
        };
        let state =
            State { manifest, policy: Policy::new(self.settings), staged: None, stored: None };
        let state = Arc::new(Mutex::new(state));
        Ok(Writer { snapshots: self.clone(), view: view.number, worker, state })
    }
}

impl Writer {
    /// Encodes what has changed between the last checkpoint, which must be stored, and `epoch`.
    pub async fn stage(&self, epoch: Epoch, changes: Vec<(PartitionId, Changes)>) -> Staged {
        {
            let mut state = self.state.lock();
            assert_eq!(state.staged, state.stored, "a checkpoint builds on the one before");
            assert!(state.stored < Some(epoch), "checkpoints ascend");
            state.staged = Some(epoch);
        }
        let writer = self.clone();
        self.snapshots.spawner.run(move || writer.encode(epoch, &changes)).await
    }

    pub(crate) fn name(&self, origin: Origin) -> ObjectName {
        ObjectName { view: self.view, worker: self.worker, origin }
    }

    fn encode(self, epoch: Epoch, changes: &[(PartitionId, Changes)]) -> Staged {
        let name = self.name(Origin::Checkpoint { epoch });
        let entry_bytes = changes.iter().map(|(_, changes)| changes.bytes()).sum();
        let mut object = SegmentWriter::new(name, &self.snapshots.settings, entry_bytes);
        let mut segments = Vec::new();
        for ((kind, partition), entries) in by_stack(changes) {
            entries.into_iter().for_each(|entry| object.push(entry));
            segments.extend(object.end_segment().map(|s| (StackId { partition, kind }, s)));
        }

        let mut manifest = self.state.lock().manifest.clone();
        manifest.push(&segments);
        let mut object = object.finish();
        manifest.append_to(name, &mut object);
        Staged { writer: self, epoch, object: object.into(), segments }
    }
}

/// The entries that count, sorted. Kinds come first, since compaction reads one kind at a time.
fn by_stack(changes: &[(PartitionId, Changes)]) -> BTreeMap<(u8, PartitionId), Vec<Entry<'_>>> {
    let mut stacks = BTreeMap::new();
    for (partition, changes) in changes {
        let mut entries: Vec<Entry> = changes.iter().collect();
        entries.reverse();
        entries.sort_by_key(|(key, _)| *key);
        entries.dedup_by_key(|(key, _)| *key);
        for stack in entries.chunk_by(|(a, _), (b, _)| a.first() == b.first()) {
            let kind = *stack[0].0.first().expect("a key starts with its kind");
            let earlier = stacks.insert((kind, *partition), stack.to_vec());
            assert!(earlier.is_none(), "no partition is listed twice");
        }
    }
    stacks
}

impl Staged {
    pub fn bytes(&self) -> usize {
        self.object.len()
    }

    /// Makes this worker's share of the checkpoint durable. After an error, call it again.
    pub async fn store(&self) -> Result<(), Error> {
        let name = self.writer.name(Origin::Checkpoint { epoch: self.epoch });
        self.writer.snapshots.store.put(&name.to_string(), self.object.clone()).await?;
        let mut state = self.writer.state.lock();
        if state.stored < Some(self.epoch) {
            state.stored = Some(self.epoch);
            state.manifest.push(&self.segments);
            state.policy.count_checkpoint();
        }
        Ok(())
    }
}
