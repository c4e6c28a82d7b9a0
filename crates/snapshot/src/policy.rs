//! Decides which segments to merge.
//!
//! Two kinds of compaction run in parallel, so that a long merge never lets checkpoints pile up:
//!
//! - A *minor* compaction merges the small segments of the last few checkpoints. It covers all
//!   stacks at once, so that it reads those objects whole and frees them together.
//! - A *major* compaction handles all other segments. It merges runs of similar size in tiers,
//!   which bounds the number of reads in a restore. It merges a whole stack when too much of it may
//!   have been overwritten, which bounds the bytes. If neither is due, it moves segments out of
//!   objects that are mostly garbage.
//!
//! During a [purge](crate::purge), both kinds also merge whatever is not clean enough yet.
//!
//! The two kinds never take the same segment, and at most one job of each kind runs at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use epochwright_engine::{Epoch, PartitionId, kind};

use crate::Tuning;
use crate::manifest::{Manifest, StackId};
use crate::name::{ObjectName, Origin};
use crate::segment::{Segment, block_bytes};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CompactionKind {
    Minor,
    Major,
}

/// Consecutive segments of one stack, to be replaced by their merge.
#[derive(Clone, Debug)]
pub(crate) struct Task {
    pub stack: StackId,
    pub inputs: Vec<Segment>,
    /// Whether no older segment lies below the inputs, so that tombstones can be dropped.
    pub bottom: bool,
    /// Whether to count the live bytes first, and continue only if [`Policy::record_garbage`] says
    /// so.
    pub count_garbage: bool,
    /// What [`Segment::clean_through`] would be if the output had an object to itself.
    pub clean_through: Epoch,
}

impl Task {
    pub(crate) fn bytes(&self) -> u64 {
        block_bytes(&self.inputs)
    }
}

/// The last count of a partition's large values. It is not stored, so a new owner counts again.
#[derive(Clone, Copy, Default)]
struct GarbageCount {
    bytes: u64,
    live: u64,
    checkpoint: u64,
}

pub(crate) struct Policy {
    tuning: Tuning,
    /// The kinds that have a running job, each with the job's inputs that expire.
    busy: BTreeMap<CompactionKind, BTreeSet<Segment>>,
    /// The cluster's time at the newest checkpoint.
    pub time: u64,
    /// The newest checkpoint that the manifest includes.
    pub epoch: Epoch,
    /// The newest checkpoint stored in this view, and the cluster's time then. Both are 0 at first.
    last_stored: (Epoch, u64),
    /// Segments are merged until they are clean through this epoch.
    pub purge_through: Epoch,
    /// The objects on which a merge has failed, until the scrub finds them whole.
    pub unreadable: BTreeSet<ObjectName>,
    garbage_counts: BTreeMap<PartitionId, GarbageCount>,
    checkpoints: u64,
    last_minor_at: u64,
}

impl Policy {
    pub(crate) fn new(tuning: Tuning, epoch: Epoch) -> Self {
        assert!(tuning.fan_in >= 2, "a merge takes at least two runs");
        Self {
            tuning,
            busy: BTreeMap::new(),
            time: 0,
            epoch,
            last_stored: (0, 0),
            purge_through: 0,
            unreadable: BTreeSet::new(),
            garbage_counts: BTreeMap::new(),
            checkpoints: 0,
            last_minor_at: 0,
        }
    }

    /// An idle cluster takes few checkpoints, so each of those counts as several. Otherwise its store
    /// would take half an hour to shrink after a deletion.
    pub(crate) fn count_checkpoint(&mut self, epoch: Epoch) {
        let (previous, time) = std::mem::replace(&mut self.last_stored, (epoch, self.time));
        let gap = if previous == 0 { 0 } else { self.time - time };
        self.checkpoints += (gap / self.tuning.usual_checkpoint_gap.as_micros() as u64).max(1);
        self.epoch = epoch;
    }

    /// The next job, if one is due. No other job of its kind is planned until
    /// [`release`](Self::release).
    pub(crate) fn plan(&mut self, manifest: &Manifest) -> Option<(CompactionKind, Vec<Task>)> {
        self.unreadable.retain(|object| manifest.objects.contains_key(object));
        let readable = (!self.unreadable.is_empty()).then(|| self.above_damage(manifest));
        let Some(readable) = readable else { return self.plan_job(manifest) };
        // Only replies and marks can be purged without the bottom of their stack. Other merges would stay due.
        let purge_through = self.purge_through;
        if !manifest.stacks_in(&self.unreadable).iter().all(|id| kind::is_written_once(id.kind)) {
            self.purge_through = 0;
        }
        let job = self.plan_job(&readable);
        self.purge_through = purge_through;
        let (compaction_kind, mut tasks) = job?;
        for task in &mut tasks {
            if manifest.partitions[&task.stack.partition][&task.stack.kind][0] != task.inputs[0] {
                task.bottom = false;
                task.clean_through =
                    task.inputs.iter().map(|it| it.clean_through).min().unwrap_or(0);
            }
        }
        Some((compaction_kind, tasks))
    }

    /// The runs that are newer than every unreadable segment of their stack.
    fn above_damage(&self, manifest: &Manifest) -> Manifest {
        let mut readable = manifest.clone();
        for stack in readable.partitions.values_mut().flat_map(BTreeMap::values_mut) {
            if let Some(last) = stack.iter().rposition(|it| self.unreadable.contains(&it.object)) {
                *stack = stack[last + 1..].iter().copied().skip_while(|it| it.continues).collect();
            }
        }
        readable
    }

    fn plan_job(&mut self, manifest: &Manifest) -> Option<(CompactionKind, Vec<Task>)> {
        let mut free = [CompactionKind::Minor, CompactionKind::Major]
            .into_iter()
            .filter(|compaction_kind| !self.busy.contains_key(compaction_kind));
        let (compaction_kind, tasks) = free.find_map(|compaction_kind| {
            let tasks = match compaction_kind {
                CompactionKind::Minor => self.plan_minor(manifest),
                CompactionKind::Major => self.plan_major(manifest),
            };
            (!tasks.is_empty()).then_some((compaction_kind, tasks))
        })?;
        let inputs = tasks.iter().flat_map(|task| &task.inputs);
        self.busy.insert(
            compaction_kind,
            inputs.filter(|input| input.expiry.is_some()).copied().collect(),
        );
        if compaction_kind == CompactionKind::Minor {
            self.last_minor_at = self.checkpoints;
        }
        Some((compaction_kind, tasks))
    }

    pub(crate) fn release(&mut self, compaction_kind: CompactionKind) {
        self.busy.remove(&compaction_kind);
    }

    pub(crate) fn is_expiring_input(&self, segment: &Segment) -> bool {
        self.busy.values().any(|inputs| inputs.contains(segment))
    }

    /// Records the live bytes in a task's inputs, and returns whether to merge them.
    pub(crate) fn record_garbage(&mut self, task: &Task, live: u64) -> bool {
        let merge = exceeds(task.bytes(), live, self.tuning.fields_garbage_percent);
        let bytes = if merge { live } else { task.bytes() };
        self.garbage_counts.insert(
            task.stack.partition,
            GarbageCount { bytes, live, checkpoint: self.checkpoints },
        );
        merge
    }

    /// A purge through a later epoch than the manifest's could never finish, so it waits.
    pub(crate) fn awaits_purge(&self, segment: &Segment) -> bool {
        segment.clean_through < self.purge_through && self.purge_through <= self.last_stored.0
    }

    fn task(&self, manifest: &Manifest, stack: StackId, range: Range<usize>) -> Task {
        let segments = &manifest.partitions[&stack.partition][&stack.kind];
        let (inputs, bottom) = (segments[range.clone()].to_vec(), range.start == 0);
        let inherited = inputs.iter().map(|input| input.clean_through).min().unwrap_or(0);
        let clean_through = match (stack.kind, segments.get(range.end)) {
            // A reply or a mark is never overwritten, and any merge drops those that have expired.
            (kind::REPLY | kind::MARKS, _) => Epoch::MAX,
            (kind::EXPIRING | kind::EXPIRING_MARKS, _) => self.last_stored.0,
            _ if !bottom => 0,
            // The output is exactly the state before the next run's first change.
            (_, None) => self.epoch,
            (_, Some(next)) if !next.continues => next.clean_through,
            (_, Some(_)) => 0,
        };
        let clean_through = clean_through.max(inherited);
        Task { stack, inputs, bottom, count_garbage: false, clean_through }
    }

    fn awaits_minor(&self, segment: &Segment) -> bool {
        matches!(segment.object.origin, Origin::Checkpoint { .. })
            && segment.block_bytes < self.tuning.small_bytes()
    }

    fn unmerged_objects(&self, manifest: &Manifest) -> BTreeSet<ObjectName> {
        manifest.segments().filter(|s| self.awaits_minor(s)).map(|s| s.object).collect()
    }

    /// Whether a stack's unmerged segments may keep far more garbage in the store than their own size.
    fn may_hide_garbage(&self, id: StackId, stack: &[Segment]) -> bool {
        stack.iter().skip_while(|it| !self.awaits_minor(it)).any(|it| {
            let frees_more = id.kind == kind::FIELD || it.tombstones > 0 || it.expiry.is_some();
            frees_more || !self.awaits_minor(it)
        })
    }

    fn plan_minor(&self, manifest: &Manifest) -> Vec<Task> {
        let mut tasks = Vec::new();
        let enough = self.tuning.minor_checkpoints;
        let overdue = self.checkpoints
            >= self.last_minor_at + self.tuning.max_unmerged_checkpoints()
            && manifest.stacks().any(|(id, stack)| self.may_hide_garbage(id, stack));
        if self.unmerged_objects(manifest).len() < enough
            && !overdue
            && !self.purge_needs_minor(manifest)
        {
            return tasks;
        }
        for (id, stack) in manifest.stacks() {
            let mut start = 0;
            for stretch in stack.chunk_by(|a, b| self.awaits_minor(a) == self.awaits_minor(b)) {
                if self.awaits_minor(&stretch[0]) {
                    tasks.push(self.task(manifest, id, start..start + stretch.len()));
                }
                start += stretch.len();
            }
        }
        tasks
    }

    fn purge_needs_minor(&self, manifest: &Manifest) -> bool {
        manifest.segments().any(|it| self.awaits_purge(it) && self.awaits_minor(it))
    }

    fn plan_major(&self, manifest: &Manifest) -> Vec<Task> {
        // A merge that came before that minor compaction would have to be repeated after it.
        if self.purge_needs_minor(manifest) {
            return Vec::new();
        }
        let due = manifest.stacks().flat_map(|(id, stack)| {
            let merged = stack.iter().take_while(|segment| !self.awaits_minor(segment)).count();
            let stack = &stack[..merged];
            if stack.iter().any(|segment| self.awaits_purge(segment)) {
                return self.purge_tasks(manifest, id, stack);
            }
            let merge = self.merge_due(manifest, id, stack);
            Vec::from_iter(merge.or_else(|| self.rewrite_due(manifest, id, stack)))
        });
        // Take one long merge per job. More would delay the short merges, and fewer would starve
        // the long ones.
        let (long, mut tasks): (Vec<_>, Vec<_>) =
            due.partition(|task| task.bytes() > self.tuning.long_merge_bytes());
        tasks.extend(long.into_iter().max_by_key(|task| runs(&task.inputs).count()));
        if tasks.is_empty() { self.rewrite_sparse_objects(manifest) } else { tasks }
    }

    fn purge_tasks(&self, manifest: &Manifest, id: StackId, stack: &[Segment]) -> Vec<Task> {
        if !kind::is_written_once(id.kind) {
            return vec![self.task(manifest, id, 0..stack.len())];
        }
        let places = (0..stack.len()).filter(|at| self.awaits_purge(&stack[*at]));
        places.map(|at| self.task(manifest, id, at..at + 1)).collect()
    }

    fn merge_due(&self, manifest: &Manifest, id: StackId, stack: &[Segment]) -> Option<Task> {
        let runs: Vec<_> = runs(stack).collect();
        let [oldest, _, ..] = runs[..] else { return None };
        let all = || self.task(manifest, id, 0..stack.len());
        let bytes = block_bytes(stack);
        let mut biggest_tier = u64::MAX;
        match id.kind {
            _ if kind::is_written_once(id.kind) => {}
            kind::DEFERRED | kind::OUTBOX => return Some(all()),
            kind::FIELD if self.garbage_count_due(id, bytes) => {
                return Some(Task { count_garbage: true, ..all() });
            }
            // A run this big already reads at nearly the store's full speed.
            kind::FIELD => biggest_tier = self.tuning.merged_bytes() / 4,
            _ if exceeds(
                bytes + deleted_bytes(stack, oldest),
                block_bytes(oldest),
                self.tuning.rows_growth_percent,
            ) =>
            {
                return Some(all());
            }
            _ => {}
        }

        // Merge from the oldest run that the newer ones have outgrown. Equal runs then merge like
        // the digits of a counter in base `fan_in`.
        let (mut start, mut newer, mut outgrown) = (stack.len(), 0, None);
        for run in runs.iter().rev().take_while(|run| block_bytes(run) < biggest_tier) {
            start -= run.len();
            // Allow half a run less than the full count, because "equal" runs differ a little.
            if 2 * newer >= (2 * self.tuning.fan_in - 3) * block_bytes(run) {
                outgrown = Some(start);
            }
            newer += block_bytes(run);
        }
        outgrown.map(|start| self.task(manifest, id, start..stack.len()))
    }

    fn rewrite_due(&self, manifest: &Manifest, id: StackId, stack: &[Segment]) -> Option<Task> {
        let is_due = |it: &Segment| it.expiry.is_some_and(|it| it.is_worth_rewriting(self.time));
        stack.iter().position(is_due).map(|at| self.task(manifest, id, at..at + 1))
    }

    fn garbage_count_due(&self, id: StackId, bytes: u64) -> bool {
        let last = self.garbage_counts.get(&id.partition).copied().unwrap_or_default();
        exceeds(bytes, last.live, self.tuning.fields_garbage_percent)
            || (bytes != last.bytes
                && self.checkpoints >= last.checkpoint + self.tuning.garbage_count_checkpoints)
    }

    /// Rewrites the live segments of objects that are mostly garbage. Another worker's segments
    /// count as garbage here. So after a move, owners soon stop sharing objects, and each can bound
    /// its own waste.
    fn rewrite_sparse_objects(&self, manifest: &Manifest) -> Vec<Task> {
        let unmerged = self.unmerged_objects(manifest);
        let mut live: BTreeMap<ObjectName, u64> = BTreeMap::new();
        for segment in manifest.segments().filter(|segment| !unmerged.contains(&segment.object)) {
            *live.entry(segment.object).or_default() += segment.bytes();
        }
        let all_live = live.values().sum();
        let mut pinned = live.keys().map(|object| manifest.objects[object].bytes).sum();

        let mut emptiest_first: Vec<_> = live.into_iter().collect();
        emptiest_first.sort_by_key(|(object, live)| live * 1000 / manifest.objects[object].bytes);
        let mut sparse = BTreeSet::new();
        for (object, live) in emptiest_first {
            if !exceeds(pinned, all_live, self.tuning.pinned_percent) {
                break;
            }
            pinned -= manifest.objects[&object].bytes - live;
            sparse.insert(object);
        }

        let mut tasks = Vec::new();
        for (id, stack) in manifest.stacks() {
            let places = (0..stack.len()).filter(|&i| sparse.contains(&stack[i].object));
            tasks.extend(places.map(|i| self.task(manifest, id, i..i + 1)));
        }
        tasks
    }
}

pub(crate) fn runs(stack: &[Segment]) -> impl Iterator<Item = &[Segment]> {
    stack.chunk_by(|_, next| next.continues)
}

/// Estimates the garbage that a stack's tombstones have made, which is far more than their own bytes.
fn deleted_bytes(stack: &[Segment], oldest: &[Segment]) -> u64 {
    let sum = |segments: &[Segment], count: fn(&Segment) -> u64| {
        segments.iter().map(count).fold(0, u64::saturating_add)
    };
    let entries = sum(oldest, |it| it.entries).max(1);
    let share = sum(stack, |it| it.tombstones).min(entries) as f64 / entries as f64;
    (block_bytes(oldest) as f64 * share) as u64
}

fn exceeds(bytes: u64, base: u64, by_percent: u64) -> bool {
    bytes * 100 > base * (100 + by_percent)
}
