//! One worker's checkpoints in one view.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochwright_cluster::{Checkpoint, View, ViewNumber};
use epochwright_engine::{Changes, Epoch, PartitionId, Secret, WorkerIndex, kind};
use parking_lot::Mutex;

use crate::lost_ids::spare_ids;
use crate::manifest::{Contents, Manifest, StackId, Stacks, incarnation};
use crate::mirror::Protected;
use crate::name::{ObjectName, Origin, Salt};
use crate::policy::Policy;
use crate::reply_lookup::Cache;
use crate::segment::{Segment, SegmentWriter};
use crate::value_index::BACKGROUND_READS;
use crate::{Error, Sceptical, Snapshots};

/// Writes checkpoints and plans compactions. When the view ends, drop it and everything that came
/// from it.
#[derive(Clone)]
pub struct Writer {
    pub(crate) snapshots: Snapshots,
    view: ViewNumber,
    worker: WorkerIndex,
    salt: Salt,
    pub(crate) secret: Secret,
    /// Its part of [`BACKGROUND_READS`].
    pub(crate) background_reads: usize,
    pub(crate) state: Arc<Mutex<State>>,
    pub(crate) cache: Arc<Mutex<Cache>>,
}

pub(crate) struct State {
    /// The manifest that the next checkpoint builds on. Every object that it names has been stored.
    pub manifest: Manifest,
    pub policy: Policy,
    superseded: Superseded,
    staged: Option<Epoch>,
    pub stored: Option<Epoch>,
}

/// An object of changes, ready to be stored.
pub struct Staged {
    writer: Writer,
    name: ObjectName,
    object: Protected,
    contents: Contents,
    segments: Vec<(StackId, Segment)>,
    /// The stacks that it begins to save again, and those of which it has the last piece.
    begun: Vec<StackId>,
    whole: Vec<StackId>,
}

/// The segments that each stack had when it began to be saved again.
type Superseded = BTreeMap<StackId, Vec<Segment>>;

impl Snapshots {
    /// Creates the writer for `worker`'s partitions in `view`, continuing from the newest announced
    /// checkpoint, if any.
    ///
    /// Object names follow from the view, so only one writer may ever write as this worker in this
    /// view.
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
                self.through(Sceptical).inherit(checkpoint, &owned).await?
            }
            None => {
                let partitions = owned.into_iter().map(|id| (id, Stacks::new())).collect();
                Manifest { partitions, ..Manifest::default() }
            }
        };
        Ok(self.writer(view, worker, manifest, from.map_or(0, |checkpoint| checkpoint.epoch)))
    }

    /// `manifest` is as of the checkpoint at `epoch`.
    pub(crate) fn writer(
        &self,
        view: &View,
        worker: WorkerIndex,
        manifest: Manifest,
        epoch: Epoch,
    ) -> Writer {
        let manifest = Manifest { incarnation: incarnation(view, worker), ..manifest };
        let salt = Salt(view.secret.hash(&manifest.incarnation.unwrap_or(0).to_le_bytes()) as u32);
        self.value_indexes.keep_only(&manifest);
        let policy = Policy::new(self.tuning, epoch);
        let superseded = Superseded::new();
        let state = State { manifest, policy, superseded, staged: None, stored: None };
        let state = Arc::new(Mutex::new(state));
        Writer {
            snapshots: self.clone(),
            view: view.number,
            worker,
            salt,
            secret: view.secret,
            background_reads: (BACKGROUND_READS / usize::from(view.placement.workers))
                .clamp(1, self.tuning.parallel_requests),
            state,
            cache: Arc::default(),
        }
    }
}

impl Writer {
    /// Encodes the changes between the last checkpoint, which must have been stored, and `epoch`.
    pub async fn stage(&self, epoch: Epoch, changes: Vec<(PartitionId, Changes)>) -> Staged {
        {
            let mut state = self.state.lock();
            assert_eq!(state.staged, state.stored, "a checkpoint builds on the one before");
            assert!(state.stored < Some(epoch), "checkpoints ascend");
            state.staged = Some(epoch);
            let State { manifest, policy, .. } = &mut *state;
            policy.time = changes.iter().map(|(_, it)| it.time).fold(policy.time, u64::max);
            manifest.drop_expired(policy.time, |segment| policy.is_expiring_input(segment));
        }
        self.stage_as(Origin::Checkpoint { epoch }, changes).await
    }

    /// Encodes some of the changes of the view's first checkpoint, ahead of that. Store them before the next.
    ///
    /// To readers and to clean-up, the object is the output of a compaction that ended before the checkpoint.
    pub async fn stage_ahead(&self, changes: Vec<(PartitionId, Changes)>) -> Staged {
        let job = {
            let mut state = self.state.lock();
            assert_eq!(state.staged, None, "a checkpoint has overtaken these changes");
            state.manifest.jobs_begun += 1;
            state.manifest.jobs_begun - 1
        };
        self.stage_as(Origin::Compaction { job, part: 0 }, changes).await
    }

    async fn stage_as(&self, origin: Origin, changes: Vec<(PartitionId, Changes)>) -> Staged {
        let (writer, name) = (self.clone(), self.name(origin));
        self.snapshots.spawner.run(move || writer.encode(name, &changes)).await
    }

    /// What this worker's entities take in the store, garbage included. To be comparable with their
    /// live bytes, it leaves out a generous allowance for the framing of each entry.
    pub fn state_bytes(&self) -> u64 {
        const FRAMING_BYTES: u64 = 16;
        let manifest = &self.state.lock().manifest;
        let is_state = |id: &StackId| [kind::ENTITY, kind::FIELD, kind::ENTRY].contains(&id.kind);
        let segments = manifest.stacks().filter(|(id, _)| is_state(id)).flat_map(|(_, it)| it);
        let unframed =
            |it: &Segment| it.block_bytes.saturating_sub(it.entries.saturating_mul(FRAMING_BYTES));
        segments.map(unframed).sum::<u64>() + self.pinned_bytes(manifest)
    }

    /// The merged segments that are still stored, because large values share their objects. An object
    /// of an earlier view does not count, since it may hold other workers' segments.
    fn pinned_bytes(&self, manifest: &Manifest) -> u64 {
        let values = manifest.stacks().filter(|(id, _)| id.kind == kind::FIELD);
        let objects = values.flat_map(|(_, stack)| stack).map(|it| it.object);
        let objects = BTreeSet::from_iter(objects.filter(|it| it.view == self.view));
        let in_use = manifest.segments().filter(|it| objects.contains(&it.object));
        let all: u64 = objects.iter().map(|it| manifest.objects[it].bytes).sum();
        all.saturating_sub(in_use.map(Segment::bytes).sum())
    }

    pub(crate) fn name(&self, origin: Origin) -> ObjectName {
        ObjectName { view: self.view, worker: self.worker, origin, salt: self.salt }
    }

    fn encode(self, name: ObjectName, changes: &[(PartitionId, Changes)]) -> Staged {
        let entry_bytes = changes.iter().map(|(_, changes)| changes.bytes()).sum();
        // A tombstone has the key of something that was deleted after the previous checkpoint.
        let previous = self.state.lock().policy.epoch;
        let mut object =
            SegmentWriter::new(name, self.secret, &self.snapshots.tuning, entry_bytes, previous);
        // Stacks are ordered by kind first, because compaction reads one kind at a time.
        let stacks = changes.iter().flat_map(|(partition, changes)| {
            changes.by_kind().map(|(kind, some)| ((kind, *partition), some))
        });
        let spawner = Arc::clone(&self.snapshots.spawner);
        let mut give_way = spawner.giving_way();
        for ((kind, partition), some) in BTreeMap::from_iter(stacks) {
            some.for_each_sorted(|key, value| match (key, value) {
                (&[kind::SPARE_IDS, kind], Some(ids)) => {
                    let stack =
                        self.state.lock().manifest.partitions[&partition].get(&kind).cloned();
                    object.push((key, Some(&spare_ids(&stack.unwrap_or_default(), ids))));
                }
                _ => {
                    give_way();
                    object.push((key, value));
                }
            });
            object.end_segment(StackId { partition, kind });
        }
        let (mut object, segments) = object.finish();
        for (_, segment) in segments.iter().filter(|(id, _)| id.kind == kind::FIELD) {
            self.snapshots.value_indexes.add_written(&self.secret, segment, &object);
        }

        let contents = Contents::of(&object);
        let stacks = |kinds: fn(&Changes) -> &[u8]| {
            Vec::from_iter(changes.iter().flat_map(|&(partition, ref changes)| {
                kinds(changes).iter().map(move |&kind| StackId { partition, kind })
            }))
        };
        let (begun, whole) = (stacks(|it| &it.begun_kinds), stacks(|it| &it.whole_kinds));
        let staged = Staged {
            writer: self,
            name,
            object: Protected::default(),
            contents,
            segments,
            begun,
            whole,
        };
        if let Origin::Checkpoint { .. } = name.origin {
            let state = staged.writer.state.lock();
            let (mut manifest, mut superseded) = (state.manifest.clone(), state.superseded.clone());
            drop(state);
            staged.add_to(&mut manifest, &mut superseded);
            manifest.append_to(name, &mut object);
        }
        let tuning = &staged.writer.snapshots.tuning;
        Staged { object: Protected::new(name, object, contents, tuning), ..staged }
    }
}

impl Staged {
    pub fn bytes(&self) -> usize {
        self.object.bytes()
    }

    pub fn name(&self) -> String {
        self.name.to_string()
    }

    /// Returns the segments that are no longer needed.
    fn add_to(&self, manifest: &mut Manifest, superseded: &mut Superseded) -> Vec<Segment> {
        superseded.extend(self.begun.iter().map(|id| (*id, manifest.stack_mut(*id).clone())));
        let dropped = Vec::from_iter(self.whole.iter().flat_map(|id| {
            manifest.drop_through(*id, &superseded.remove(id).expect("it began in this view"))
        }));
        manifest.push(self.contents, &self.segments);
        dropped
    }

    /// Stores the object, and adds it to the writer's manifest. After an error, call it again.
    pub async fn store(&self) -> Result<(), Error> {
        self.object.put(&*self.writer.snapshots.store, self.name).await?;
        let mut state = self.writer.state.lock();
        match self.name.origin {
            Origin::Checkpoint { epoch } if state.stored < Some(epoch) => {
                state.stored = Some(epoch);
                let State { manifest, superseded, .. } = &mut *state;
                self.writer.snapshots.value_indexes.remove(&self.add_to(manifest, superseded));
                state.policy.count_checkpoint(epoch);
            }
            Origin::Compaction { .. } if !state.manifest.objects.contains_key(&self.name) => {
                state.manifest.push(self.contents, &self.segments);
            }
            _ => {}
        }
        Ok(())
    }
}
