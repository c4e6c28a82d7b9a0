//! Carries out the merges that the policy asks for, one object at a time.
//!
//! A merge changes nothing that is stored. Once its output is durable it replaces its inputs in
//! the writer's manifest, and the next checkpoint records that. Until then the inputs stay in every
//! manifest, and the job is listed there as open, so clean-up spares both inputs and output.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::name::{JobNumber, ObjectName, Origin};
use crate::policy::{Lane, Task};
use crate::segment::{Segment, SegmentWriter};
use crate::slice::{Slice, pack};
use crate::{Error, Settings, Writer};

/// One job. Call [`step`](Self::step) until it is done, or drop it to abandon what is left.
pub struct Compaction {
    writer: Writer,
    lane: Lane,
    job: JobNumber,
    next_part: u32,
    /// In groups that share an object, or alone if they need several.
    waiting: VecDeque<Vec<Task>>,
    running: Option<Group>,
}

struct Group {
    tasks: Vec<Task>,
    batches: VecDeque<Vec<Slice>>,
    /// By task.
    outputs: Vec<Vec<Segment>>,
}

impl Writer {
    /// The next compaction, if one is due. At most two are out at once. Ask after each checkpoint
    /// and after each compaction, until there is none.
    pub fn compaction(&self) -> Option<Compaction> {
        let state = &mut *self.state.lock();
        let (lane, mut tasks) = state.policy.plan(&state.manifest)?;
        let job = state.manifest.jobs_begun;
        state.manifest.jobs_begun += 1;
        state.manifest.jobs_open.insert(job);

        // Kinds grow and die at different rates, so they do not share objects.
        tasks.sort_by_key(|task| task.stack.kind);
        let limit = self.snapshots.settings.slice_bytes;
        let kinds = tasks.chunk_by(|a, b| a.stack.kind == b.stack.kind);
        let waiting = kinds.flat_map(|tasks| pack(tasks.to_vec(), limit, Task::bytes)).collect();
        Some(Compaction { writer: self.clone(), lane, job, next_part: 0, waiting, running: None })
    }
}

impl Compaction {
    /// Reads, merges and stores about one slice. Returns the bytes read, by which the caller sets
    /// the pace, or `None` once the job is done. After a transient error, call it again.
    pub async fn step(&mut self) -> Result<Option<u64>, Error> {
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
            group.merge_next(&self.writer, name).await?;
            self.next_part += 1;
        }
        if let Some(done) = self.running.take_if(|group| group.batches.is_empty()) {
            done.replace_inputs(&self.writer);
        }
        Ok(Some(bytes))
    }
}

impl Drop for Compaction {
    fn drop(&mut self) {
        let mut state = self.writer.state.lock();
        state.manifest.jobs_open.remove(&self.job);
        state.policy.release(self.lane);
    }
}

impl Group {
    async fn prepare(writer: &Writer, tasks: &[Task]) -> Result<Self, Error> {
        let tasks = worth_merging(writer, tasks.to_vec()).await?;
        let stacks = tasks.iter().map(|task| &task.inputs[..]).collect();
        let batches = writer.snapshots.batches(stacks).await?.into();
        Ok(Self { outputs: vec![Vec::new(); tasks.len()], tasks, batches })
    }

    /// A second try makes the same bytes, so it may use the same name.
    async fn merge_next(&mut self, writer: &Writer, name: ObjectName) -> Result<(), Error> {
        let snapshots = &writer.snapshots;
        let batch = snapshots.fill(self.batches[0].clone()).await?;
        let bottom: Vec<_> = self.tasks.iter().map(|task| task.bottom).collect();
        let settings = snapshots.settings;
        let (object, segments) =
            snapshots.spawner.run(move || encode(name, &settings, &batch, &bottom)).await?;
        if !object.is_empty() {
            snapshots.store.put(&name.to_string(), object).await?;
        }

        self.batches.pop_front();
        for (task, segment) in segments {
            let continues = !self.outputs[task].is_empty() || self.tasks[task].inputs[0].continues;
            self.outputs[task].push(Segment { continues, ..segment });
        }
        Ok(())
    }

    fn replace_inputs(self, writer: &Writer) {
        let manifest = &mut writer.state.lock().manifest;
        for (task, output) in self.tasks.iter().zip(self.outputs) {
            for segment in &output {
                *manifest.objects.entry(segment.object).or_default() += segment.bytes();
            }
            let stack = manifest.stack_mut(task.stack);
            let start = stack.windows(task.inputs.len()).position(|window| window == task.inputs);
            let start = start.expect("no other job touches this one's inputs");
            stack.splice(start..start + task.inputs.len(), output);
        }
        manifest.forget_unused_objects();
    }
}

/// Returns an object with a segment for each slice that is not empty, and whose task each is.
fn encode(
    name: ObjectName,
    settings: &Settings,
    batch: &[Slice],
    bottom: &[bool],
) -> Result<(Bytes, Vec<(usize, Segment)>), Error> {
    let entry_bytes = batch.iter().map(Slice::bytes).sum::<u64>() as usize;
    let mut object = SegmentWriter::new(name, settings, entry_bytes);
    let mut segments = Vec::new();
    for slice in batch {
        slice.merge(|(key, value)| {
            if value.is_some() || !bottom[slice.stack] {
                object.push((key, value));
            }
            Ok(())
        })?;
        segments.extend(object.end_segment().map(|segment| (slice.stack, segment)));
    }
    Ok((object.finish().into(), segments))
}

/// Drops the tasks whose survey finds too little garbage. It reads only indexes.
async fn worth_merging(writer: &Writer, mut tasks: Vec<Task>) -> Result<Vec<Task>, Error> {
    let surveys: Vec<_> = tasks.extract_if(.., |task| task.survey).collect();
    let extents: Vec<_> =
        surveys.iter().flat_map(|task| &task.inputs).map(Segment::index).collect();
    let mut indexes = writer.snapshots.fetch(&extents).await?.into_iter();
    for task in surveys {
        let indexed: Vec<_> = task.inputs.iter().copied().zip(&mut indexes).collect();
        let live = writer.snapshots.spawner.run(move || live_bytes(&indexed)).await?;
        if writer.state.lock().policy.surveyed(&task, live) {
            tasks.push(task);
        }
    }
    Ok(tasks)
}

/// Exact for large fields, where a block is one entry.
fn live_bytes(indexed: &[(Segment, Bytes)]) -> Result<u64, Error> {
    let mut newest = BTreeMap::new();
    for (segment, index) in indexed {
        newest.extend(segment.decode_index(index)?.iter().map(|block| (block.first, block.bytes)));
    }
    Ok(newest.values().sum())
}
