//! The state that the committed commands add up to. It has no IO, so a commit never waits for one.
//!
//! The ledger holds no record, except those of the control log whose [attachment](crate::attachment) most
//! readers must not get. It knows each channel's bounds, and which entries of the journal hold
//! its newest records. The older ones are in the channel's own files.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{EntryPayload, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::command::{Batch, Command, Entry, Index, LogId, Outcome, Types};
use crate::embedded::folder::Identity;
use crate::embedded::service::Channel;
use crate::embedded::stale_copy::{Run, Start};
use crate::embedded::wire::Bounds;
use crate::tuning::TUNING;
use crate::{LogError, Offset, Stream};

/// A ledger whose records are all in the channels' files. With those, it is Raft's snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) head: Head,
    pub(super) channels: BTreeMap<Channel, Bounds>,
    /// A later entry that is known to be committed.
    pub(super) committed: Option<LogId>,
}

/// All of a ledger but its channels.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Head {
    pub(super) applied: Option<LogId>,
    pub(super) members: StoredMembershipOf<Types>,
    pub(super) identity: Option<Identity>,
    /// A run is one leader's time in office, and its number is the index at which it began.
    pub(super) starts: Vec<Start>,
}

pub(super) struct Ledger {
    pub(super) head: Head,
    pub(super) channels: BTreeMap<Channel, Extent>,
    /// The journal's entries before this one are to be deleted now.
    pub(super) erase_before: Index,
}

#[derive(Default)]
pub(super) struct Extent {
    pub(super) bounds: Bounds,
    places: VecDeque<Place>,
    /// Wakes the channel's readers.
    pub(super) growth: watch::Sender<()>,
}

/// An entry of the journal that holds records.
#[derive(Clone)]
pub(super) struct Place {
    pub(super) index: Index,
    pub(super) offsets: Bounds,
    /// How many of the entry's records come before those.
    pub(super) skipped: usize,
    bytes: usize,
    /// Its only record without its attachment, if it has one.
    pub(super) bare: Option<Bytes>,
}

impl From<Summary> for Ledger {
    fn from(Summary { head, channels, .. }: Summary) -> Self {
        let extent = |(channel, bounds)| (channel, Extent { bounds, ..Extent::default() });
        Ledger { head, channels: channels.into_iter().map(extent).collect(), erase_before: 0 }
    }
}

impl Ledger {
    pub(super) fn apply(&mut self, entry: Entry) -> Outcome {
        let index = entry.log_id.index;
        self.head.applied = Some(entry.log_id);
        let positions = match entry.payload {
            EntryPayload::Normal(command) => self.execute(index, command),
            EntryPayload::Membership(members) => {
                self.head.members = StoredMembershipOf::<Types>::new(self.head.applied, members);
                Ok(vec![index])
            }
            EntryPayload::Blank => Ok(vec![index]),
        };
        Outcome { run: self.run(), positions }
    }

    fn execute(&mut self, index: Index, command: Command) -> Result<Vec<u64>, LogError> {
        match command {
            Command::Append(..) | Command::AppendToShards(..) => {
                return self.execute(index, command.outline());
            }
            Command::Outline(batches) => {
                return Ok(batches.into_iter().map(|it| self.add(index, it)).collect());
            }
            Command::Trim(channel, first) => {
                let extent = self.channels.get_mut(&channel).filter(|it| first <= it.bounds.end);
                let beyond = || LogError::unavailable(format!("{channel} ends before {first}"));
                let bounds = &mut extent.ok_or_else(beyond)?.bounds;
                bounds.start = bounds.start.max(first);
            }
            Command::Begin { nonce, identity } => {
                let shards = self.head.identity.get_or_insert(identity).shards;
                let mut end = |it| self.channels.entry(Channel::Stream(it)).or_default().bounds.end;
                let ends = Stream::all(shards).map(|stream| (stream, end(stream))).collect();
                let starts = &mut self.head.starts;
                starts.drain(..starts.len().saturating_sub(TUNING.embedded.max_starts));
                starts.push((Run { number: index, nonce }, ends));
            }
            Command::Erase => self.erase_before = index,
        }
        Ok(vec![index])
    }

    /// Returns the offset of the batch's first record.
    fn add(&mut self, index: Index, Batch { channel, records, bytes, bare }: Batch) -> Offset {
        let extent = self.channels.entry(channel).or_default();
        let start = extent.bounds.end;
        extent.bounds.end += records.len() as u64;
        if !records.is_empty() {
            let (offsets, skipped) = (start..extent.bounds.end, records.start);
            extent.places.push_back(Place { index, offsets, skipped, bytes, bare });
            extent.growth.send_replace(());
        }
        start
    }

    /// Takes the trims of a snapshot that is on its way, and has the journal emptied to make room for it.
    pub(super) fn make_way_for(&mut self, snapshot: &Summary) {
        for (channel, Extent { bounds, .. }) in &mut self.channels {
            let first = snapshot.channels.get(channel).map_or(0, |kept| kept.start);
            bounds.start = first.clamp(bounds.start, bounds.end);
        }
        self.erase_before = self.head.applied.next_index();
    }

    pub(super) fn run(&self) -> Option<Run> {
        self.head.starts.last().map(|(run, _)| *run)
    }

    /// The state just after the entry `last`, but with the later trims, which do no harm when they are
    /// applied again. A record that has been trimmed since then is therefore never copied.
    pub(super) fn summary(&self, last: Option<LogId>) -> Summary {
        let is_covered = |index: Index| last.is_some_and(|last| index <= last.index);
        let mut head = Head { applied: last, ..self.head.clone() };
        head.starts.retain(|(run, _)| is_covered(run.number));
        let channels = self.channels.iter().map(|(channel, Extent { bounds, places, .. })| {
            let later = places.get(places.partition_point(|place| is_covered(place.index)));
            let end = later.map_or(bounds.end, |place| place.offsets.start);
            (channel.clone(), bounds.start.min(end)..end)
        });
        Summary { head, channels: channels.collect(), committed: self.head.applied }
    }

    /// Notes that the records of the entries before `end` are now read from their channels' files.
    pub(super) fn forget_places(&mut self, end: Index) {
        for Extent { places, .. } in self.channels.values_mut() {
            places.drain(..places.partition_point(|place| place.index < end));
        }
    }

    /// How many bytes of these entries the streams have not trimmed yet.
    pub(super) fn untrimmed_bytes(&self, entries: Range<Index>) -> usize {
        let streams = self.channels.iter().filter(|(it, _)| matches!(it, Channel::Stream(_)));
        let places = streams.flat_map(|(_, extent)| {
            extent.places_from(extent.bounds.start).take_while(|place| place.index < entries.end)
        });
        places.filter(|place| entries.contains(&place.index)).map(|place| place.bytes).sum()
    }
}

impl Extent {
    fn places_from(&self, from: Offset) -> impl Iterator<Item = &Place> {
        self.places.range(self.places.partition_point(|place| place.offsets.end <= from)..)
    }

    /// About how many bytes the journal has of these records.
    pub(super) fn bytes_of(&self, offsets: Bounds) -> u64 {
        let places =
            self.places_from(offsets.start).take_while(|it| it.offsets.start < offsets.end);
        places.map(|place| place.bytes as u64).sum()
    }

    /// The records from `from` on without their attachments, up to the first that has none.
    pub(super) fn bare_records(&self, from: Offset) -> impl Iterator<Item = (Offset, &Bytes)> {
        self.places_from(from).map_while(|place| Some((place.offsets.start, place.bare.as_ref()?)))
    }

    /// The entries with about `bytes` of records from `from` on, or none if the journal lacks that one.
    pub(super) fn batch(&self, from: Offset, bytes: usize) -> Vec<Place> {
        if self.places.front().is_none_or(|oldest| from < oldest.offsets.start) {
            return Vec::new();
        }
        let mut total = 0;
        let fits = |place: &&Place| {
            total += place.bytes;
            total - place.bytes < bytes
        };
        self.places_from(from).take_while(fits).cloned().collect()
    }
}
