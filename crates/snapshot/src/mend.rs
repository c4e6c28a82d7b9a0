//! Replaces the segments of a lost or damaged object, if nothing that is still needed was lost.
//!
//! A segment whose blocks are all intact is copied, which gives it a new index and new hashes.
//!
//! Large values need less. A partition also stores the ID of each live value, which is its length and
//! its hash. So whatever a lost segment held, the IDs show which of the surviving values are current,
//! which keys were deleted, and whether any live value is gone. If none is, the replacement has the
//! segment's surviving live values, and tombstones for the dead keys below it. Otherwise the segment
//! stays, since its object may be put back.
//!
//! The owner [stores](Writer::mend) the replacements. A reader need not wait for that: it
//! [makes its own](crate::detour).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use epochwright_engine::{Epoch, Secret, Selection, is_value_id_of, kind};
use parking_lot::Mutex;

use crate::fetch::Extent;
use crate::manifest::{Contents, Manifest, StackId, Stacks};
use crate::mirror::Protected;
use crate::name::{JobNumber, ObjectName, Origin};
use crate::segment::{Blocks, Segment, SegmentWriter};
use crate::slice::pack;
use crate::{Error, Snapshots, Tuning, Writer};

/// What a reader needs of the large values.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wanted<'a> {
    /// All of them, if there is none.
    pub selection: Option<&'a Selection>,
    /// Takes the keys of those that are lost, which are then no error.
    pub lost: Option<&'a Mutex<BTreeSet<Vec<u8>>>>,
}

type Entries = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// What takes one segment's place.
pub(crate) struct Replacement {
    old: Segment,
    entries: Entries,
    clean_through: Epoch,
}

/// An object with the replacements for one stack. It is empty if they are.
pub(crate) struct Patch {
    pub name: ObjectName,
    pub stored: Protected,
    contents: Contents,
    segments: BTreeMap<Extent, Option<Segment>>,
}

pub(crate) struct Salvage<'a> {
    snapshots: &'a Snapshots,
    damaged: &'a BTreeSet<ObjectName>,
    wanted: Wanted<'a>,
    read_bytes: AtomicU64,
}

impl<'a> Salvage<'a> {
    pub(crate) fn new(
        snapshots: &'a Snapshots,
        damaged: &'a BTreeSet<ObjectName>,
        wanted: Wanted<'a>,
    ) -> Self {
        Self { snapshots, damaged, wanted, read_bytes: 0.into() }
    }

    /// Replacements for all of a stack's segments in the damaged objects. They count only together.
    pub(crate) async fn stack(&self, stacks: &Stacks, kind: u8) -> Result<Vec<Replacement>, Error> {
        if let (kind::FIELD, Some(ids)) = (kind, stacks.get(&kind::VALUE_ID)) {
            return self.values(&stacks[&kind], ids).await;
        }
        let mut copies = Vec::new();
        for &old in stacks[&kind].iter().filter(|it| self.damaged.contains(&it.object)) {
            self.read_bytes.fetch_add(old.block_bytes, Relaxed);
            let bytes = self.snapshots.get(old.blocks()).await?;
            let entries = self.snapshots.spawner.run(move || decode(old.blocks(), &bytes)).await?;
            copies.push(Replacement { old, entries, clean_through: old.clean_through });
        }
        Ok(copies)
    }

    async fn values(&self, stack: &[Segment], ids: &[Segment]) -> Result<Vec<Replacement>, Error> {
        let clean_through = stack.iter().map(|it| it.clean_through).min().unwrap_or(0);
        // Each key's newest surviving block, with its segment's place in the stack.
        let (mut newest, mut replacements, mut damage) = (BTreeMap::new(), BTreeMap::new(), None);
        for (at, &old) in stack.iter().enumerate() {
            self.read_bytes.fetch_add(old.index_bytes, Relaxed);
            let found = self.snapshots.surviving_values(old).await?;
            newest.extend(found.blocks.into_iter().map(|(key, block)| (key, (at, block))));
            if found.damage.is_some() || self.damaged.contains(&old.object) {
                replacements
                    .insert(at, Replacement { old, entries: Entries::new(), clean_through });
            }
            damage = found.damage.or(damage);
        }
        let Some(&top) = replacements.keys().last() else { return Ok(Vec::new()) };
        let damage =
            damage.unwrap_or(Error::corrupt(stack[top].object, "it has lost a large value"));

        let (ids, mut doubtful) = (self.value_ids(ids).await?, Vec::new());
        let dead = newest.iter().filter(|(key, (at, _))| *at <= top && !ids.contains_key(*key));
        let tombstones = dead.filter(|_| top > 0).map(|(key, _)| (key.clone(), None));
        replacements.entry(top).and_modify(|it| it.entries.extend(tombstones));
        for (key, id) in ids {
            match newest.get(&key) {
                None => self.give_up(key, &damage)?,
                Some(&(at, block)) if at <= top => doubtful.push((block, at, key, id)),
                Some(_) => {}
            }
        }

        doubtful.sort_unstable();
        for batch in pack(doubtful, self.snapshots.tuning.merged_bytes(), |it| it.0.bytes) {
            let blocks = Vec::from_iter(batch.iter().map(|it| it.0));
            self.read_bytes.fetch_add(blocks.iter().map(|it| it.bytes).sum(), Relaxed);
            let fetched = self.snapshots.fetch(&blocks).await?;
            let keep_current = move || {
                let mut lost = Vec::new();
                for ((block, at, key, id), bytes) in batch.into_iter().zip(fetched) {
                    let value = decode(block, &bytes).map(|mut it| it.remove(&key).flatten());
                    match value {
                        Ok(Some(value)) if is_value_id_of(&id, &value) => {
                            replacements
                                .entry(at)
                                .and_modify(|it| _ = it.entries.insert(key, Some(value)));
                        }
                        other => lost.push((key, other.err())),
                    }
                }
                (replacements, lost)
            };
            let lost;
            (replacements, lost) = self.snapshots.spawner.run(keep_current).await;
            for (key, error) in lost {
                self.give_up(key, error.as_ref().unwrap_or(&damage))?;
            }
        }
        Ok(replacements.into_values().collect())
    }

    fn give_up(&self, key: Vec<u8>, damage: &Error) -> Result<(), Error> {
        self.wanted.lost.map(|lost| _ = lost.lock().insert(key)).ok_or_else(|| damage.clone())
    }

    /// The ID of each live value that is wanted, by the value's key.
    async fn value_ids(&self, stack: &[Segment]) -> Result<BTreeMap<Vec<u8>, Vec<u8>>, Error> {
        let (snapshots, mut ids) = (self.snapshots, BTreeMap::new());
        for batch in snapshots.batches(vec![stack], snapshots.tuning.slice_bytes).await? {
            for slice in snapshots.fill(batch).await? {
                self.read_bytes.fetch_add(slice.bytes(), Relaxed);
                let add = move || {
                    let merged = slice.merge(|(key, id)| {
                        ids.extend(
                            id.map(|id| ([&[kind::FIELD], &key[1..]].concat(), id.to_vec())),
                        );
                        Ok(())
                    });
                    merged.map(|()| ids)
                };
                ids = snapshots.spawner.run(add).await?;
            }
        }
        ids.retain(|key, _| self.wanted.selection.is_none_or(|it| it.contains(key)));
        Ok(ids)
    }
}

pub(crate) fn decode(extent: Extent, bytes: &[u8]) -> Result<Entries, Error> {
    let (blocks, mut entries) = (Blocks::open(extent, bytes)?, Entries::new());
    let mut reader = blocks.entries();
    while let Some((key, value)) = reader.next()? {
        entries.insert(key.to_vec(), value.map(<[u8]>::to_vec));
    }
    Ok(entries)
}

impl Patch {
    pub(crate) fn new(
        name: ObjectName,
        secret: Secret,
        tuning: &Tuning,
        replacements: Vec<Replacement>,
    ) -> Self {
        let clean_through = replacements.iter().map(|it| it.clean_through).min().unwrap_or(0);
        let mut object = SegmentWriter::new(name, secret, tuning, 0, clean_through);
        let mut segments = BTreeMap::new();
        for Replacement { old, entries, .. } in replacements {
            entries.into_iter().for_each(|(key, value)| object.push((&key, value.as_deref())));
            object.end_segment(old.whole());
            segments.insert(old.whole(), None);
        }
        let (object, written) = object.finish();
        segments.extend(written.into_iter().map(|(old, new)| (old, Some(new))));
        let contents = Contents::of(&object);
        Self { name, stored: Protected::new(name, object, contents, tuning), contents, segments }
    }

    /// Returns the segments that it has replaced: all of them, or none if one has left the stack.
    pub(crate) fn apply(&self, manifest: &mut Manifest, id: StackId) -> Vec<Segment> {
        let stack = manifest.stack_mut(id);
        let is_old = |it: &Segment| self.segments.contains_key(&it.whole());
        let replaced = Vec::from_iter(stack.iter().copied().filter(is_old));
        if replaced.len() < self.segments.len() {
            return Vec::new();
        }
        let mut follows_old = false;
        for segment in std::mem::take(stack) {
            let kept = Segment { continues: segment.continues && !follows_old, ..segment };
            stack.extend(self.segments.get(&segment.whole()).copied().unwrap_or(Some(kept)));
            follows_old = is_old(&segment);
        }
        manifest.objects.insert(self.name, self.contents);
        manifest.forget_unused_objects();
        replaced
    }
}

/// Keeps clean-up away from the objects that have this job's number.
struct OpenJob<'a>(&'a Writer, JobNumber);

impl Drop for OpenJob<'_> {
    fn drop(&mut self) {
        self.0.state.lock().manifest.jobs_open.remove(&self.1);
    }
}

impl Writer {
    /// Frees every stack that can do without the `damaged` objects. Returns about how much it read.
    pub(crate) async fn mend(&self, damaged: &BTreeSet<ObjectName>) -> Result<u64, Error> {
        let (snapshots, secret) = (&self.snapshots, self.secret);
        let salvage = Salvage::new(snapshots, damaged, Wanted::default());
        let hit = self.state.lock().manifest.stacks_in(damaged);
        for id in hit {
            let stacks = self.state.lock().manifest.partitions[&id.partition].clone();
            let replacements = match salvage.stack(&stacks, id.kind).await {
                Err(error) if error.is_transient() => return Err(error),
                Err(_) => continue,
                Ok(replacements) => replacements,
            };
            let job = OpenJob(self, self.state.lock().manifest.begin_job());
            let (name, tuning) =
                (self.name(Origin::Compaction { job: job.1, part: 0 }), snapshots.tuning);
            let patch = snapshots
                .spawner
                .run(move || Patch::new(name, secret, &tuning, replacements))
                .await;
            if patch.contents.bytes > 0 {
                patch.stored.put(&*snapshots.store, name).await?;
            }
            snapshots.value_indexes.remove(&patch.apply(&mut self.state.lock().manifest, id));
        }
        Ok(salvage.read_bytes.into_inner())
    }
}
