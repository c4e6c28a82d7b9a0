//! The part of the control log that a worker may still need: the cuts from the newest checkpoint
//! on, those that its replicas have yet to apply, and their views.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use epochwright_engine::{Epoch, PartitionId};

use super::cuts::{AcceptedCut, Backlog, Cuts};
use crate::control::lease::Leases;
use crate::control::output::Location;
use crate::worker::{Halt, Settings};
use crate::{
    Checkpoint, ControlLog, ControlRecord, Cut, Drain, Intent, Member, Seal, UnreadableRecord,
    View, ViewNumber,
};

#[derive(Default)]
pub(crate) struct History {
    log: ControlLog,
    next_offset: u64,
    cuts: Cuts,
    views: BTreeMap<ViewNumber, View>,
    pub(crate) leases: Leases,
}

/// The oldest things that recovery from an announced checkpoint needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrimPoint {
    pub checkpoint: Checkpoint,
    /// Older checkpoints that commands are reading, and that the store must keep too.
    pub pinned: Vec<Checkpoint>,
    /// The first offset to keep in the control log.
    pub control: u64,
    /// The first offset to keep in each shard.
    pub shards: Vec<u64>,
}

/// What a record turned out to be.
pub(crate) enum Entry {
    View,
    Intent(Intent),
    Drain(Drain),
    Cut,
    /// A cut that announces this checkpoint.
    Announcement(Epoch),
    Other,
}

impl History {
    pub(crate) fn starting_at(offset: u64) -> Self {
        Self { next_offset: offset, ..Self::default() }
    }

    pub(crate) fn read(&mut self, offset: u64, bytes: &[u8]) -> Result<Entry, Halt> {
        if offset != self.next_offset {
            // The record is from a reader that has been replaced or overtaken, or from a hub that
            // is ahead.
            return Ok(Entry::Other);
        }
        self.next_offset += 1;
        let record = ControlRecord::decode(bytes).map_err(|error| match error {
            UnreadableRecord::Damaged => Halt::ControlLog(format!("{error}, at offset {offset}")),
            UnreadableRecord::Unknown(_) => Halt::LaterRelease { offset, error },
        })?;
        // Several records are accepted at once only while catching up, when entries are ignored.
        let mut entry = Entry::Other;
        self.log.read(offset, &record, |at, accepted, view| {
            entry = Self::keep(&mut self.cuts, accepted, bytes.len(), at);
            if let Some(view) = view {
                self.views.entry(view.number).or_insert_with(|| view.clone());
            }
        });
        match record {
            // A lease also stands if it lies before the cut from which this reader decides.
            ControlRecord::Lease(lease) => self.leases.read(offset, lease),
            ControlRecord::Cut(cut)
                if self.last_cut().is_some_and(|last| last.stamp == cut.stamp) =>
            {
                self.leases.take_cut(cut.stamp.time, &cut.metadata.releases);
            }
            _ => {}
        }
        Ok(entry)
    }

    fn keep(cuts: &mut Cuts, record: &ControlRecord, bytes: usize, offset: u64) -> Entry {
        let cut = match record {
            ControlRecord::Cut(cut) => cut,
            ControlRecord::View(_) | ControlRecord::Handover(_) => return Entry::View,
            ControlRecord::CrashReport(_)
            | ControlRecord::ScreenedBatch(_)
            | ControlRecord::TimeConfirmation(_)
            | ControlRecord::SlowCall(_)
            | ControlRecord::Hang(_)
            | ControlRecord::Cancellation(_)
            | ControlRecord::Upgrade(_)
            | ControlRecord::TopicChange(_)
            | ControlRecord::UpgradeRefusal(_)
            | ControlRecord::Lease(_) => return Entry::Other,
            ControlRecord::Intent(intent) => return Entry::Intent(intent.clone()),
            ControlRecord::Drain(drain) => return Entry::Drain(*drain),
        };
        cuts.push(cut, bytes, offset);
        cut.checkpoint.as_ref().map_or(Entry::Cut, |it| Entry::Announcement(it.epoch))
    }

    /// Drops the cuts that are before both `epoch` and the checkpoint.
    pub(crate) fn forget_before(&mut self, epoch: Epoch) {
        self.cuts.forget_before(epoch.min(self.base()));
        if let Some(oldest) = self.cuts.oldest() {
            self.views.retain(|number, _| *number >= oldest.view);
        }
    }

    /// Drops a [blank cut](super::cuts) that nothing needs any more. Call it after each record.
    pub(crate) fn thin_out(&mut self, settings: &Settings) {
        // After a replay that has differed, even blank epochs run again.
        if settings.accept_replay_through <= Some(self.base()) {
            self.cuts.thin_out(settings.unconfirmed_epochs + 1);
        }
    }

    /// About the memory that the cuts before `epoch` take.
    pub(crate) fn bytes_before(&self, epoch: Epoch) -> usize {
        (self.cuts.backlog_from(0).cut_bytes - self.cuts.backlog_from(epoch).cut_bytes) as usize
    }

    /// The size of the epochs after the newest checkpoint.
    pub(crate) fn backlog(&self) -> Backlog {
        self.cuts.backlog_from(self.base() + 1)
    }

    pub(crate) fn view_numbered(&self, number: ViewNumber) -> Option<&View> {
        self.views.get(&number)
    }

    /// Whether the output of `cut` with this seal may have a part for the partition.
    pub(crate) fn may_have_written(&self, cut: &Cut, seal: Seal, id: PartitionId) -> bool {
        self.view_numbered(cut.view)
            .is_none_or(|it| it.placement.owners[id as usize] == seal.author)
    }

    /// False while the cuts have no outputs, as those of earlier releases.
    pub(crate) fn can_be_followed(&self) -> bool {
        self.last_cut().is_none_or(|cut| cut.outputs.is_some())
    }

    /// Whether the newest view has had a cut.
    pub(crate) fn is_running(&self) -> bool {
        self.last_cut().is_some_and(|cut| cut.view == self.view_number())
    }

    /// That of the last accepted cut, or 0.
    pub(crate) fn last_epoch(&self) -> Epoch {
        self.last_cut().map_or(0, |cut| cut.epoch)
    }

    pub(crate) fn next_offset(&self) -> u64 {
        self.next_offset
    }

    pub(crate) fn has_read(&self, end: u64) -> bool {
        if self.next_offset == end && self.log.seeks_checkpoint_cut() {
            tracing::warn!("the control log has lost its start; check that nothing else trims it");
        }
        self.next_offset >= end && !self.log.seeks_checkpoint_cut()
    }

    pub(crate) fn log(&self) -> &ControlLog {
        &self.log
    }

    pub(crate) fn view(&self) -> Option<&View> {
        self.log.view()
    }

    /// # Panics
    /// If the log has no view.
    pub(crate) fn home(&self) -> &View {
        self.log.home().expect("every view has a home view")
    }

    /// The members of the newest view, and then the others of its home view. Messages name them by these places.
    pub(crate) fn everyone(&self) -> Vec<&Member> {
        let owners = self.view().map_or(&[][..], |view| &view.members);
        owners.iter().chain(self.home().members.iter().filter(|it| !owners.contains(it))).collect()
    }

    /// The partitions of which the home view gives this member a copy, apart from those that it owns now.
    pub(crate) fn standbys_of(&self, member: &Member) -> Vec<PartitionId> {
        let Some((view, home)) = self.view().zip(self.log.home()) else { return Vec::new() };
        let index = home.index_of(member);
        let held = home.partitions().filter(|id| home.holders(*id).any(|it| Some(it) == index));
        held.filter(|id| view.owner_of(*id) != Some(member)).collect()
    }

    pub(crate) fn view_number(&self) -> ViewNumber {
        self.log.view_number()
    }

    pub(crate) fn checkpoint(&self) -> Option<&Checkpoint> {
        self.log.checkpoint()
    }

    /// The newest checkpoint's epoch, or 0 for the empty state.
    pub(crate) fn base(&self) -> Epoch {
        self.checkpoint().map_or(0, |checkpoint| checkpoint.epoch)
    }

    pub(crate) fn last_cut(&self) -> Option<&Cut> {
        self.log.last_cut()
    }

    pub(crate) fn last_hash(&self) -> u128 {
        self.log.last_hash()
    }

    pub(crate) fn accepted(&self, epoch: Epoch) -> Option<&AcceptedCut> {
        self.cuts.range(epoch..=epoch).next()
    }

    /// The accepted cuts of these epochs, but for some [blank ones](super::cuts). There are none if the
    /// first has been forgotten.
    pub(crate) fn all_accepted(
        &self,
        epochs: RangeInclusive<Epoch>,
    ) -> impl Iterator<Item = &AcceptedCut> {
        let is_held = self.cuts.oldest().is_some_and(|it| it.epoch <= *epochs.start());
        self.cuts.range(epochs).take_while(move |_| is_held)
    }

    pub(crate) fn cuts(&self, epochs: RangeInclusive<Epoch>) -> impl Iterator<Item = &Cut> {
        self.all_accepted(epochs).map(AcceptedCut::cut)
    }

    /// The control log keeps the checkpoint's own cut, for its offsets. A view has at most one
    /// checkpoint in flight, so the checkpoint cut that the announcement names is not after that
    /// cut. So it keeps the attachments of all later cuts too.
    ///
    /// The outputs of the next few epochs may have reached a shard before the checkpoint's input did. Those
    /// of the announcing epoch cannot, since it began after the checkpoint's cut, and nor can later ones.
    pub(crate) fn trim_point(&self) -> Option<TrimPoint> {
        let checkpoint = self.checkpoint()?.clone();
        let mut shards = self.accepted(checkpoint.epoch)?.cut().ends.clone();
        let outputs = self.cuts(checkpoint.epoch + 1..=Epoch::MAX).flat_map(Cut::logged_outputs);
        let places = outputs.flat_map(|(location, _)| match location {
            Location::Pieces(places) => places,
            Location::Attached(_) => &[],
        });
        for &(shard, offset) in places {
            shards[usize::from(shard)] = offset.min(shards[usize::from(shard)]);
        }
        Some(TrimPoint { checkpoint, pinned: Vec::new(), control: self.log.trim_offset(), shards })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_damage_is_blamed_on_the_log() {
        let advice = |bytes: &[u8]| History::default().read(0, bytes).err().unwrap().to_string();
        let later = [&[200][..], &crc_fast::crc32_iso_hdlc(&[200]).to_le_bytes()].concat();
        assert!(advice(&later).contains("needs no repair"));
        assert!(advice(&[200, 0, 0, 0, 0]).contains("Repair the log"));
    }
}
