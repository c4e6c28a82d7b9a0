//! Reads one worker's segments again and again, so that damage is found before a recovery meets it.
//!
//! A damaged object is stored again if its [parity](crate::parity) can repair it. That writes the same
//! bytes under the same name. Otherwise its segments are reported as a [`Loss`], until the worker has
//! saved them again from memory or the object is put back. Missing objects are reported by the audit.
//! Either kind is [mended](crate::mend) as soon as nothing needs what it has lost. A [mirror](crate::mirror)
//! that is damaged or missing is made again from its object, but a missing one only if the store has room for it.
//!
//! A round over a large state takes hours. So every second object is a *suspect*, if there is one: an
//! object in which any read has met damage. The others wait in a queue that outlives the view.

use std::collections::{BTreeMap, BTreeSet};

use epochwright_cluster::worker::Loss;
use epochwright_engine::{Epoch, kind};

use crate::block::{Framing, length_of_block};
use crate::fetch::{Extent, cover};
use crate::manifest::Contents;
use crate::name::{ObjectName, mirror_of};
use crate::{Error, Part, Tuning, Writer, mirror, parity};

pub struct Scrub {
    writer: Writer,
    /// Chooses where a round begins, so that short-lived processes do not all check the same objects.
    seed: usize,
    /// The objects that this round has yet to check, with the next one last.
    waiting: Vec<ObjectName>,
    /// What is left to read of the present object.
    spans: Vec<Extent>,
    /// The present object, once only its parity and its mirror are left.
    last_step: Option<ObjectName>,
    is_suspects_turn: bool,
    last_suspect: Option<ObjectName>,
    /// The extents that are beyond repair.
    damaged: BTreeMap<ObjectName, BTreeSet<Extent>>,
    /// The objects that are missing, or that their parity cannot repair.
    unsound: BTreeSet<ObjectName>,
    /// Those objects, and the last checkpoint, when they were last mended.
    mended: (BTreeSet<ObjectName>, Epoch),
    /// How many bytes a step may add to the store.
    room: u64,
    has_lacked_room: bool,
}

/// Objects in the order in which they were last checked, or else first seen.
#[derive(Default)]
pub(crate) struct Queue {
    places: BTreeMap<ObjectName, u64>,
    end: u64,
}

impl Queue {
    fn send_back(&mut self, object: ObjectName) {
        self.end += 1;
        self.places.insert(object, self.end);
    }

    /// Makes `objects` the only ones that wait, and sorts them so that the front of the queue is last.
    fn arrange(&mut self, objects: &mut [ObjectName]) {
        let known = std::mem::take(&mut self.places);
        for &object in &*objects {
            match known.get(&object) {
                Some(&place) => _ = self.places.insert(object, place),
                None => self.send_back(object),
            }
        }
        objects.sort_by_key(|object| std::cmp::Reverse(self.places[object]));
    }
}

/// What one step of a scrub has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scrubbed {
    /// About how much it has read.
    pub bytes: u64,
    /// How much it has added to the store.
    pub added: u64,
    pub met_damage: bool,
    pub ends_round: bool,
}

impl Writer {
    pub fn scrub(&self, seed: usize) -> Scrub {
        let (waiting, spans, is_suspects_turn, last_suspect, damaged) = Default::default();
        Scrub {
            writer: self.clone(),
            seed,
            waiting,
            spans,
            last_step: None,
            is_suspects_turn,
            last_suspect,
            damaged,
            unsound: BTreeSet::new(),
            mended: Default::default(),
            room: u64::MAX,
            has_lacked_room: false,
        }
    }

    /// The epoch of the last checkpoint that this writer has stored, or 0.
    pub fn stored_epoch(&self) -> Epoch {
        self.state.lock().stored.unwrap_or(0)
    }

    /// The object's contents, if a load of this worker's partitions could need its mirror.
    fn if_mirrored(&self, object: ObjectName) -> Option<Contents> {
        let manifest = &self.state.lock().manifest;
        let is_needed = manifest.stacks().any(|(id, stack)| {
            let mut segments = stack.iter().filter(|it| it.object == object);
            segments.any(|it| mirror::is_mirrored(id.kind) || it.hash_bytes > 0)
        });
        (is_needed && self.snapshots.tuning.writes_mirrors).then(|| manifest.objects[&object])
    }

    fn extents_in(&self, object: ObjectName) -> Vec<Extent> {
        let manifest = &self.state.lock().manifest;
        let segments = manifest.segments().filter(|segment| segment.object == object);
        segments.flat_map(|it| [it.whole(), it.hashes()]).filter(|it| it.bytes > 0).collect()
    }
}

impl Scrub {
    /// Limits what later steps add to the store. A mirror that may not fit waits for a later round.
    pub fn set_room(&mut self, bytes: u64) {
        self.room = bytes;
    }

    /// Makes one request, unless it meets damage or finishes an object. Every error is transient.
    pub async fn step(&mut self) -> Result<Scrubbed, Error> {
        if self.present().is_none() {
            self.begin_object();
        }
        let Some(object) = self.present() else {
            return Ok(Scrubbed { ends_round: true, ..Scrubbed::default() });
        };
        let room = self.room;
        let (bytes, met_damage) = match self.check_some(object).await {
            Err(error) if error.is_transient() => return Err(error),
            Err(_) => {
                (self.spans, self.last_step) = Default::default();
                if !self.writer.extents_in(object).is_empty() {
                    self.unsound.insert(object);
                }
                (0, false)
            }
            Ok(checked) => checked,
        };
        if self.unsound.contains(&object) {
            self.writer.snapshots.suspects.lock().insert(object);
        }
        let is_done = self.present().is_none();
        if is_done {
            self.writer.snapshots.scrub_queue.lock().send_back(object);
        }
        let (added, ends_round) = (room - self.room, is_done && self.waiting.is_empty());
        Ok(Scrubbed { bytes, added, met_damage, ends_round })
    }

    fn present(&self) -> Option<ObjectName> {
        self.spans.last().map(|span| span.object).or(self.last_step)
    }

    /// Replaces what it can of the unsound objects. Returns about how much it has read.
    /// Every error is transient.
    pub async fn mend(&mut self) -> Result<u64, Error> {
        let (now, mut bytes) = ((self.unsound.clone(), self.writer.stored_epoch()), 0);
        if !self.unsound.is_empty() && now != self.mended {
            bytes = self.writer.mend(&self.unsound).await?;
            self.mended = now;
        }
        let state = self.writer.state.lock();
        for object in self.unsound.extract_if(.., |it| !state.manifest.objects.contains_key(it)) {
            tracing::info!("the snapshot object {object} is no longer needed");
        }
        Ok(bytes)
    }

    /// Whether a read has met damage in one of this worker's objects.
    pub fn has_suspects(&self) -> bool {
        let suspects = self.writer.snapshots.suspects.lock().clone();
        suspects.iter().any(|it| self.writer.state.lock().manifest.objects.contains_key(it))
    }

    /// What is beyond repair, among the segments that the next checkpoint would name.
    pub fn loss(&mut self) -> Option<Loss> {
        let manifest = &self.writer.state.lock().manifest;
        self.damaged.retain(|object, _| manifest.objects.contains_key(object));
        self.damaged.first_key_value()?;
        let is_damaged =
            |it: Extent| self.damaged.get(&it.object).is_some_and(|all| all.contains(&it));
        let stacks = manifest.stacks_with(|it| is_damaged(it.whole()) || is_damaged(it.hashes()));
        let needed =
            stacks.iter().find(|it| kind::is_essential(it.kind)).map(|it| it.object.clone());
        let object = needed.as_ref().unwrap_or(&stacks.first()?.object);
        let detail = format!("the snapshot object {object} is damaged beyond repair");
        Some(Loss { detail, stops_recovery: needed.is_some(), stacks })
    }

    fn begin_object(&mut self) {
        let snapshots = &self.writer.snapshots;
        if self.waiting.is_empty() {
            self.waiting = self.writer.state.lock().manifest.objects.keys().copied().collect();
            let first = self.seed.checked_rem(self.waiting.len()).unwrap_or(0);
            self.waiting.rotate_left(first);
            snapshots.scrub_queue.lock().arrange(&mut self.waiting);
        }
        self.is_suspects_turn ^= true;
        let mut suspects = snapshots.suspects.lock();
        while self.spans.is_empty() {
            let later = suspects.iter().find(|it| Some(**it) > self.last_suspect);
            let next = later.or(suspects.first());
            let suspect = next.copied().filter(|it| self.is_suspects_turn && suspects.remove(it));
            self.last_suspect = suspect.or(self.last_suspect);
            let Some(object) = suspect.or_else(|| self.waiting.pop()) else { return };
            snapshots.unsalted.doubt(object);
            let extents = self.writer.extents_in(object);
            self.spans = cover(&extents, snapshots.tuning.small_bytes(), u64::MAX);
        }
    }

    /// Returns about how many bytes it has read, and whether it has met damage.
    async fn check_some(&mut self, object: ObjectName) -> Result<(u64, bool), Error> {
        let Some(span) = self.spans.last_mut() else {
            let (parity, mirror) =
                (self.check_parity(object).await?, self.check_mirror(object).await?);
            self.last_step = None;
            return Ok((parity.0 + mirror.0, parity.1 || mirror.1));
        };
        let snapshots = &self.writer.snapshots;
        let read = async |bytes: u64| {
            let part = Part::Range(span.offset..span.offset + bytes.min(span.bytes));
            snapshots.store.get(&object.to_string(), part).await
        };
        let mut bytes = read(snapshots.tuning.scrub_bytes()).await?;
        if let Some(longer) = length_of_block(&bytes).filter(|it| *it > bytes.len() as u64) {
            bytes = read(longer).await?;
        }
        let intact = Framing::new(object).intact_bytes(&bytes, span.offset);
        let is_foreign = matches!(snapshots.check_origin(object).await, Err(Error::Corrupt { .. }));
        if intact == 0 || is_foreign {
            let read = self.repair(object).await?;
            self.spans.clear();
            return Ok((read, true));
        }
        (span.offset, span.bytes) = (span.offset + intact, span.bytes - intact);
        self.spans.pop_if(|span| span.bytes == 0);
        if self.spans.is_empty() {
            self.damaged.remove(&object);
            self.unsound.remove(&object);
            self.writer.state.lock().policy.unreadable.remove(&object);
            let Tuning { writes_parity, writes_mirrors, .. } = snapshots.tuning;
            self.last_step = (writes_parity || writes_mirrors).then_some(object);
        }
        Ok((bytes.len() as u64, false))
    }

    async fn check_parity(&mut self, object: ObjectName) -> Result<(u64, bool), Error> {
        let contents = self.writer.state.lock().manifest.objects.get(&object).copied();
        // An object without a salt is of a format that had no parity.
        let has_parity = self.writer.snapshots.tuning.writes_parity && object.salt.0 != 0;
        let Some(contents) = contents.filter(|_| has_parity) else { return Ok((0, false)) };
        Ok(match self.writer.snapshots.intact_parity(object, contents).await? {
            Some(bytes) => (bytes, false),
            None => (self.repair(object).await?, true),
        })
    }

    async fn check_mirror(&mut self, object: ObjectName) -> Result<(u64, bool), Error> {
        let snapshots = &self.writer.snapshots;
        let Some(contents) = self.writer.if_mirrored(object) else { return Ok((0, false)) };
        if let Some(bytes) = snapshots.intact_mirror(object, contents).await? {
            return Ok((bytes, false));
        }
        // Earlier releases wrote none, so a missing one is no sign of damage.
        let is_damaged = !snapshots.read_mirror(object, Part::Last(1)).await?.is_empty();
        if !is_damaged && contents.bytes > self.room {
            if !std::mem::replace(&mut self.has_lacked_room, true) {
                tracing::warn!("some snapshot objects have no mirror, since the store lacks room");
            }
            return Ok((0, false));
        }
        let (step, mut stored, mut end) = (snapshots.tuning.scrub_bytes(), Vec::new(), 0);
        while stored.len() as u64 == end {
            let part = Part::Range(end..end + step);
            stored.extend_from_slice(&snapshots.store.get(&object.to_string(), part).await?);
            end += step;
        }
        let encode = move || {
            let data = parity::strip(object, stored, contents)?;
            mirror::encode(object, &data, contents)
        };
        let mirror = snapshots.spawner.run(encode).await;
        if let Some(mirror) = mirror.filter(|_| self.writer.if_mirrored(object).is_some()) {
            let added = if is_damaged { 0 } else { mirror.len() as u64 };
            snapshots.store.put(&mirror_of(object), mirror).await?;
            self.room = self.room.saturating_sub(added);
            if is_damaged {
                tracing::warn!("the mirror of {object} was damaged, and has been repaired");
            }
        }
        Ok((contents.bytes, is_damaged))
    }

    /// Stores the object again, or notes what is beyond repair. Returns the object's size.
    async fn repair(&mut self, object: ObjectName) -> Result<u64, Error> {
        let snapshots = &self.writer.snapshots;
        let contents = || self.writer.state.lock().manifest.objects.get(&object).copied();
        let Some(found) = contents() else { return Ok(0) };
        let mut damaged = BTreeSet::new();
        if let Some(data) = snapshots.repaired_data(object, found).await? {
            let tuning = snapshots.tuning;
            let protect = move || parity::protect(object, data, found.bytes, &tuning);
            let bytes = snapshots.spawner.run(protect).await;
            // If compaction has dropped it meanwhile, clean-up may have deleted it.
            if contents().is_some() {
                snapshots.store.put(&object.to_string(), bytes).await?;
                tracing::warn!("the snapshot object {object} was damaged, and has been repaired");
            }
            self.unsound.remove(&object);
        } else {
            self.unsound.insert(object);
            let extents = self.writer.extents_in(object);
            for span in
                cover(&extents, snapshots.tuning.small_bytes(), snapshots.tuning.merged_bytes())
            {
                let bytes = match snapshots.get_without_mirror(span).await {
                    Err(Error::Corrupt { .. }) => None,
                    bytes => Some(bytes?),
                };
                damaged.extend(extents.iter().filter(|it| {
                    span.contains(**it)
                        && bytes.as_ref().is_none_or(|bytes| !it.is_intact(&span.cut(bytes, **it)))
                }));
            }
        }
        if damaged.is_empty() {
            self.damaged.remove(&object);
            snapshots.suspects.lock().remove(&object);
        } else {
            self.damaged.insert(object, damaged);
        }
        Ok(found.bytes)
    }
}
