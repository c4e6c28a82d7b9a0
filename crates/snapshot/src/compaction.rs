//! Carries out the merges that the policy asks for, one object at a time.
//!
//! A merge changes no stored object. Once its output is durable, it replaces its inputs in the
//! writer's manifest, and the next checkpoint records that. Until then the inputs stay in every
//! manifest, and the job is listed there as open, so clean-up keeps both the inputs and the output.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use epochwright_engine::{Epoch, Secret, expiry, kind};

use crate::manifest::Contents;
use crate::mirror::Protected;
use crate::name::{JobNumber, ObjectName, Origin};
use crate::policy::{CompactionKind, Task};
use crate::segment::{Segment, SegmentWriter};
use crate::slice::{Slice, pack};
use crate::value_index::ValueIndex;
use crate::{Error, Snapshots, Writer};

/// One compaction job. Call [`step`](Self::step) until it is done, or drop it to abandon the rest.
pub struct Compaction {
    writer: Writer,
    compaction_kind: CompactionKind,
    job: JobNumber,
    next_part: u32,
    /// Replies that had expired at this time are left out.
    time: u64,
    mostly_copies: bool,
    dead_bytes: u64,
    stored_bytes: u64,
    /// The tasks that have not started, grouped by output object. A task that needs several objects
    /// is alone in its group.
    waiting: VecDeque<Vec<Task>>,
    running: Option<Group>,
}

struct Group {
    tasks: Vec<Task>,
    batches: VecDeque<Vec<Slice>>,
    /// The output segments of each task.
    outputs: Vec<Vec<Segment>>,
    /// The objects that hold them.
    objects: Vec<(ObjectName, Contents)>,
}

impl Writer {
    /// The next compaction, if one is due. At most two run at once. After each checkpoint and each
    /// compaction, call this until it returns `None`.
    pub fn compaction(&self) -> Option<Compaction> {
        let state = &mut *self.state.lock();
        let (compaction_kind, mut tasks) = state.policy.plan(&state.manifest)?;
        let job = state.manifest.begin_job();

        let large = tasks.iter().filter(|task| task.stack.kind == kind::FIELD).map(Task::bytes);
        let mostly_copies = 2 * large.sum::<u64>() > tasks.iter().map(Task::bytes).sum();

        // Kinds grow and die at different rates, so they do not share objects.
        tasks.sort_by_key(|task| task.stack.kind);
        let limit = self.snapshots.tuning.merged_bytes();
        let kinds = tasks.chunk_by(|a, b| a.stack.kind == b.stack.kind);
        let waiting = kinds.flat_map(|tasks| pack(tasks.to_vec(), limit, Task::bytes)).collect();
        Some(Compaction {
            writer: self.clone(),
            compaction_kind,
            job,
            next_part: 0,
            time: state.policy.time,
            mostly_copies,
            dead_bytes: 0,
            stored_bytes: 0,
            waiting,
            running: None,
        })
    }
}

impl Compaction {
    /// Whether most of the job's bytes are large values, which need far less CPU than small
    /// entries.
    pub fn mostly_copies(&self) -> bool {
        self.mostly_copies
    }

    /// How many of the bytes that the last step read were large values which it did not keep.
    pub fn dead_bytes(&self) -> u64 {
        self.dead_bytes
    }

    /// What the last step has added to the store, with its parity and its mirror.
    pub fn stored_bytes(&self) -> u64 {
        self.stored_bytes
    }

    /// The bytes that a minor compaction has yet to read. Each of its small segments costs a load
    /// one request.
    pub fn minor_bytes(&self) -> u64 {
        let tasks =
            self.waiting.iter().flatten().filter(|_| self.compaction_kind == CompactionKind::Minor);
        tasks.map(Task::bytes).sum()
    }

    /// Whether a [purge](Writer::purge) is waiting for compactions. It may begin during this job.
    pub fn delays_purge(&self) -> bool {
        let state = self.writer.state.lock();
        state.manifest.segments().any(|segment| state.policy.awaits_purge(segment))
    }

    /// Roughly how many bytes the first step will read.
    pub fn step_bytes(&self) -> u64 {
        let first = self.waiting.front().into_iter().flatten().map(Task::bytes).sum::<u64>();
        first.min(self.writer.snapshots.tuning.merged_bytes())
    }

    /// Reads, merges and stores about one slice. Returns the bytes read, which the caller uses for
    /// pacing, or `None` once the job is done. After a transient error, call it again.
    pub async fn step(&mut self) -> Result<Option<u64>, Error> {
        (self.dead_bytes, self.stored_bytes) = (0, 0);
        match self.merge_some().await {
            Err(error) if !error.is_transient() && self.is_overtaken() => {
                self.skip();
                Ok(Some(0))
            }
            outcome => outcome.inspect_err(|error| {
                self.writer.state.lock().policy.unreadable.extend(error.object());
            }),
        }
    }

    /// Whether a checkpoint has saved one of the present stacks again, which makes its inputs garbage.
    fn is_overtaken(&self) -> bool {
        let tasks = self.running.as_ref().map(|group| &group.tasks).or(self.waiting.front());
        let manifest = &mut self.writer.state.lock().manifest;
        let is_replaced = |task: &Task| !manifest.stack_mut(task.stack).contains(&task.inputs[0]);
        tasks.into_iter().flatten().any(is_replaced)
    }

    async fn merge_some(&mut self) -> Result<Option<u64>, Error> {
        let group = match &mut self.running {
            Some(group) => group,
            None => {
                let Some(tasks) = self.waiting.front() else { return Ok(None) };
                let group = Group::prepare(&self.writer, tasks).await?;
                self.waiting.pop_front();
                self.running.insert(group)
            }
        };
        let mut bytes = 0;
        if let Some(batch) = group.batches.front() {
            bytes = batch.iter().map(Slice::bytes).sum();
            let name = self.writer.name(Origin::Compaction { job: self.job, part: self.next_part });
            let kept;
            (kept, self.stored_bytes) = group.merge_next(&self.writer, name, self.time).await?;
            if group.tasks[0].stack.kind == kind::FIELD {
                self.dead_bytes = bytes.saturating_sub(kept);
            }
            self.next_part += 1;
        }
        if let Some(done) = self.running.take_if(|group| group.batches.is_empty()) {
            done.replace_inputs(&self.writer);
        }
        Ok(Some(bytes))
    }

    /// Gives up the merges that the last step failed on. A later job will try them again.
    pub fn skip(&mut self) {
        // A PUT that failed may still take effect, so its name is used up.
        self.next_part += 1;
        if self.running.take().is_none() {
            self.waiting.pop_front();
        }
    }
}

impl Drop for Compaction {
    fn drop(&mut self) {
        let mut state = self.writer.state.lock();
        state.manifest.jobs_open.remove(&self.job);
        state.policy.release(self.compaction_kind);
    }
}

impl Group {
    async fn prepare(writer: &Writer, tasks: &[Task]) -> Result<Self, Error> {
        let tasks = worth_merging(writer, tasks.to_vec()).await?;
        let stacks = tasks.iter().map(|task| &task.inputs[..]).collect();
        let batches =
            writer.snapshots.batches(stacks, writer.snapshots.tuning.merged_bytes()).await?.into();
        Ok(Self { outputs: vec![Vec::new(); tasks.len()], objects: Vec::new(), tasks, batches })
    }

    /// A retry produces the same bytes, so it may use the same name. Returns the size of the output's
    /// segments, and of all that it stored.
    async fn merge_next(
        &mut self,
        writer: &Writer,
        name: ObjectName,
        time: u64,
    ) -> Result<(u64, u64), Error> {
        let secret = writer.secret;
        let snapshots = &writer.snapshots;
        let batch = snapshots.fill(self.batches[0].clone()).await?;
        let bottom: Vec<_> = self.tasks.iter().map(|task| task.bottom).collect();
        let clean_through = self.tasks.iter().map(|task| task.clean_through).min().unwrap_or(0);
        let own = snapshots.clone();
        let Encoded { object, contents, segments } = snapshots
            .spawner
            .run(move || encode(name, secret, &own, &batch, &bottom, time, clean_through))
            .await?;
        let kept = contents.bytes;
        if kept > 0 {
            object.put(&*snapshots.store, name).await?;
            self.objects.push((name, contents));
        }

        self.batches.pop_front();
        for (task, segment) in segments {
            if self.tasks[task].stack.kind == kind::FIELD {
                snapshots.value_indexes.add_written(&secret, &segment, &object.object);
            }
            let continues = !self.outputs[task].is_empty() || self.tasks[task].inputs[0].continues;
            self.outputs[task].push(Segment { continues, ..segment });
        }
        Ok((kept, object.bytes() as u64))
    }

    fn replace_inputs(self, writer: &Writer) {
        let manifest = &mut writer.state.lock().manifest;
        manifest.objects.extend(self.objects);
        for (task, output) in self.tasks.iter().zip(self.outputs) {
            let stack = manifest.stack_mut(task.stack);
            let start = stack.windows(task.inputs.len()).position(|window| window == task.inputs);
            // No other job touches these inputs, but a checkpoint may have saved the stack again.
            let Some(start) = start else { continue };
            stack.splice(start..start + task.inputs.len(), output);
            writer.snapshots.value_indexes.remove(&task.inputs);
        }
        manifest.forget_unused_objects();
    }
}

struct Encoded {
    object: Protected,
    contents: Contents,
    /// One for each slice that is not empty, each with its task.
    segments: Vec<(usize, Segment)>,
}

fn encode(
    name: ObjectName,
    secret: Secret,
    Snapshots { tuning, spawner, .. }: &Snapshots,
    batch: &[Slice],
    bottom: &[bool],
    time: u64,
    clean_through: Epoch,
) -> Result<Encoded, Error> {
    let entry_bytes = batch.iter().map(Slice::bytes).sum::<u64>() as usize;
    let mut object = SegmentWriter::new(name, secret, tuning, entry_bytes, clean_through);
    let mut give_way = spawner.giving_way();
    for slice in batch {
        slice.merge(|(key, value)| {
            give_way();
            let has_expired = expiry::of_entry(key).is_some_and(|it| expiry::has_passed(it, time));
            if !has_expired && (value.is_some() || !bottom[slice.stack]) {
                object.push((key, value));
            }
            Ok(())
        })?;
        object.end_segment(slice.stack);
    }
    let (object, segments) = object.finish();
    let contents = Contents::of(&object);
    Ok(Encoded { contents, object: Protected::new(name, object, contents, tuning), segments })
}

/// Drops the tasks whose inputs have too little garbage. Counting it needs only the value indexes.
async fn worth_merging(writer: &Writer, mut tasks: Vec<Task>) -> Result<Vec<Task>, Error> {
    let garbage_counts: Vec<_> = tasks.extract_if(.., |task| task.count_garbage).collect();
    let segments =
        Vec::from_iter(garbage_counts.iter().flat_map(|task| task.inputs.iter().copied()));
    writer.learn(&segments).await?;
    let mut value_indexes =
        writer.snapshots.for_indexes().value_indexes(writer.secret, &segments).await?.into_iter();
    for task in garbage_counts {
        let stack = Vec::from_iter(value_indexes.by_ref().take(task.inputs.len()));
        if let Some(damage) = stack.iter().find_map(|it| it.damage.clone()) {
            return Err(damage);
        }
        let live = writer.snapshots.spawner.run(move || live_bytes(&stack)).await;
        if writer.state.lock().policy.record_garbage(&task, live) {
            tasks.push(task);
        }
    }
    Ok(tasks)
}

/// The live bytes of a stack. The count is exact except for the few keys that share a hash.
fn live_bytes(stack: &[Arc<ValueIndex>]) -> u64 {
    let blocks = stack.iter().flat_map(|value_index| value_index.blocks());
    BTreeMap::from_iter(blocks.map(|(hash, block)| (hash, block.bytes))).values().sum()
}
