//! Decides what to merge.
//!
//! Two lanes work side by side, so that a long merge never lets checkpoints pile up:
//!
//! - The *sweep* merges the small segments of the last few checkpoints, in all stacks at once, so
//!   that it reads those objects whole and frees them together.
//! - The *deep* lane has all the other segments. It merges runs of like size in tiers, which bounds
//!   the number of reads in a restore. It merges a whole stack when too much of it may have been
//!   overwritten, which bounds the bytes. With neither to do, it moves segments out of objects that
//!   are mostly dead.
//!
//! The lanes never want the same segment, and each has one job at a time.

use std::collections::{BTreeMap, BTreeSet};

use epochwright_engine::PartitionId;

use crate::Settings;
use crate::manifest::{Manifest, StackId};
use crate::name::{ObjectName, Origin};
use crate::segment::{Segment, block_bytes, kind};

/// Small rows are all merged once the newer runs reach this share of the oldest.
const ROWS_GROWTH_PERCENT: u64 = 50;

/// Large fields are all merged once dead ones add this much to the live ones.
const FIELDS_GARBAGE_PERCENT: u64 = 15;

/// Deleting a large field makes much garbage with few bytes, so any change is surveyed this soon.
const SURVEY_CHECKPOINTS: u64 = 64;

/// Objects are emptied while the dead segments in them add more than this to the live ones.
const PINNED_PERCENT: u64 = 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    Sweep,
    Deep,
}

/// Consecutive segments of one stack, to be replaced by their merge.
#[derive(Clone, Debug)]
pub(crate) struct Task {
    pub stack: StackId,
    pub inputs: Vec<Segment>,
    /// Nothing older lies below, so marks of deletion can go.
    pub bottom: bool,
    /// Count the live bytes first, and go on only if [`Policy::surveyed`] says so.
    pub survey: bool,
}

impl Task {
    fn new(stack: StackId, segments: &[Segment], start: usize, end: usize) -> Self {
        Self { stack, inputs: segments[start..end].to_vec(), bottom: start == 0, survey: false }
    }

    pub(crate) fn bytes(&self) -> u64 {
        block_bytes(&self.inputs)
    }
}

/// What a partition's large fields were when last counted. A new owner just counts again.
#[derive(Clone, Copy, Default)]
struct Survey {
    bytes: u64,
    live: u64,
    checkpoint: u64,
}

pub(crate) struct Policy {
    settings: Settings,
    busy: BTreeSet<Lane>,
    surveys: BTreeMap<PartitionId, Survey>,
    checkpoints: u64,
    swept_at: u64,
}

impl Policy {
    pub(crate) fn new(settings: Settings) -> Self {
        assert!(settings.fan_in >= 2, "a merge takes at least two runs");
        Self {
            settings,
            busy: BTreeSet::new(),
            surveys: BTreeMap::new(),
            checkpoints: 0,
            swept_at: 0,
        }
    }

    pub(crate) fn count_checkpoint(&mut self) {
        self.checkpoints += 1;
    }

    /// The next job, if one is due. Its lane is then busy until [`release`](Self::release).
    pub(crate) fn plan(&mut self, manifest: &Manifest) -> Option<(Lane, Vec<Task>)> {
        let mut free =
            [Lane::Sweep, Lane::Deep].into_iter().filter(|lane| !self.busy.contains(lane));
        let (lane, tasks) = free.find_map(|lane| {
            let tasks = match lane {
                Lane::Sweep => self.sweep(manifest),
                Lane::Deep => self.deep(manifest),
            };
            (!tasks.is_empty()).then_some((lane, tasks))
        })?;
        self.busy.insert(lane);
        if lane == Lane::Sweep {
            self.swept_at = self.checkpoints;
        }
        Some((lane, tasks))
    }

    pub(crate) fn release(&mut self, lane: Lane) {
        self.busy.remove(&lane);
    }

    /// Takes the count of live bytes in a task's inputs, and says whether to merge them.
    pub(crate) fn surveyed(&mut self, task: &Task, live: u64) -> bool {
        let merge = exceeds(task.bytes(), live, FIELDS_GARBAGE_PERCENT);
        let bytes = if merge { live } else { task.bytes() };
        self.surveys
            .insert(task.stack.partition, Survey { bytes, live, checkpoint: self.checkpoints });
        merge
    }

    fn awaits_sweep(&self, segment: &Segment) -> bool {
        matches!(segment.object.origin, Origin::Checkpoint { .. })
            && segment.block_bytes < self.settings.small_bytes()
    }

    fn unswept_objects(&self, manifest: &Manifest) -> BTreeSet<ObjectName> {
        manifest.segments().filter(|s| self.awaits_sweep(s)).map(|s| s.object).collect()
    }

    fn sweep(&self, manifest: &Manifest) -> Vec<Task> {
        let mut tasks = Vec::new();
        // Writes may stop short of the count, and the deep lane cannot see past what is unswept.
        let enough = self.settings.sweep_checkpoints;
        let overdue = self.checkpoints >= self.swept_at + 4 * enough as u64;
        if self.unswept_objects(manifest).len() < enough && !overdue {
            return tasks;
        }
        for (id, stack) in manifest.stacks() {
            let mut start = 0;
            for stretch in stack.chunk_by(|a, b| self.awaits_sweep(a) == self.awaits_sweep(b)) {
                if self.awaits_sweep(&stretch[0]) {
                    tasks.push(Task::new(id, stack, start, start + stretch.len()));
                }
                start += stretch.len();
            }
        }
        tasks
    }

    fn deep(&self, manifest: &Manifest) -> Vec<Task> {
        let due = manifest.stacks().filter_map(|(id, stack)| {
            let swept = stack.iter().take_while(|segment| !self.awaits_sweep(segment)).count();
            self.merge_due(id, &stack[..swept])
        });
        // One long merge a job: more would keep the short ones waiting, and none would starve it.
        let (long, mut tasks): (Vec<_>, Vec<_>) =
            due.partition(|task| task.bytes() > 4 * self.settings.slice_bytes);
        tasks.extend(long.into_iter().max_by_key(|task| runs(&task.inputs).count()));
        if tasks.is_empty() { self.evacuate(manifest) } else { tasks }
    }

    fn merge_due(&self, id: StackId, stack: &[Segment]) -> Option<Task> {
        let runs: Vec<_> = runs(stack).collect();
        let [oldest, _, ..] = runs[..] else { return None };
        let all = || Task::new(id, stack, 0, stack.len());
        let bytes = block_bytes(stack);
        let mut biggest_tier = u64::MAX;
        match id.kind {
            kind::REPLIES => {}
            kind::PENDING => return Some(all()),
            kind::FIELDS if self.survey_due(id, bytes) => {
                return Some(Task { survey: true, ..all() });
            }
            // A run this big already reads at the store's full speed.
            kind::FIELDS => biggest_tier = self.settings.slice_bytes,
            _ if exceeds(bytes, block_bytes(oldest), ROWS_GROWTH_PERCENT) => return Some(all()),
            _ => {}
        }

        // Merge from the oldest run that the newer ones have outgrown. Equal runs then merge like
        // the digits of a counter in base `fan_in`.
        let (mut start, mut newer, mut outgrown) = (stack.len(), 0, None);
        for run in runs.iter().rev().take_while(|run| block_bytes(run) < biggest_tier) {
            start -= run.len();
            // Half a run short of the full count, since "equal" runs differ a little.
            if 2 * newer >= (2 * self.settings.fan_in - 3) * block_bytes(run) {
                outgrown = Some(start);
            }
            newer += block_bytes(run);
        }
        outgrown.map(|start| Task::new(id, stack, start, stack.len()))
    }

    fn survey_due(&self, id: StackId, bytes: u64) -> bool {
        let last = self.surveys.get(&id.partition).copied().unwrap_or_default();
        exceeds(bytes, last.live, FIELDS_GARBAGE_PERCENT)
            || (bytes != last.bytes && self.checkpoints >= last.checkpoint + SURVEY_CHECKPOINTS)
    }

    /// Another worker's segments count as dead here. So after a move the owners soon stop sharing
    /// objects, and each can bound its own waste alone.
    fn evacuate(&self, manifest: &Manifest) -> Vec<Task> {
        let unswept = self.unswept_objects(manifest);
        let mut live: BTreeMap<ObjectName, u64> = BTreeMap::new();
        for segment in manifest.segments().filter(|segment| !unswept.contains(&segment.object)) {
            *live.entry(segment.object).or_default() += segment.bytes();
        }
        let all_live = live.values().sum();
        let mut pinned = live.keys().map(|object| manifest.objects[object]).sum();

        let mut emptiest_first: Vec<_> = live.into_iter().collect();
        emptiest_first.sort_by_key(|(object, live)| live * 1000 / manifest.objects[object]);
        let mut doomed = BTreeSet::new();
        for (object, live) in emptiest_first {
            if !exceeds(pinned, all_live, PINNED_PERCENT) {
                break;
            }
            pinned -= manifest.objects[&object] - live;
            doomed.insert(object);
        }

        let mut tasks = Vec::new();
        for (id, stack) in manifest.stacks() {
            let places = (0..stack.len()).filter(|&i| doomed.contains(&stack[i].object));
            tasks.extend(places.map(|i| Task::new(id, stack, i, i + 1)));
        }
        tasks
    }
}

fn runs(stack: &[Segment]) -> impl Iterator<Item = &[Segment]> {
    stack.chunk_by(|_, next| next.continues)
}

fn exceeds(bytes: u64, base: u64, by_percent: u64) -> bool {
    bytes * 100 > base * (100 + by_percent)
}
