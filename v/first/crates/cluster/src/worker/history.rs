//! The part of the control log that a worker may still need: the cuts from the newest checkpoint
//! on, and the places where the log can be trimmed.

use std::collections::VecDeque;

use epochwright_engine::Epoch;

use super::{Halt, Horizon};
use crate::{Checkpoint, ControlLog, ControlRecord, Cut, View, ViewNumber};

#[derive(Default)]
pub(super) struct History {
    log: ControlLog,
    next_offset: u64,
    /// Consecutive.
    cuts: VecDeque<Counted>,
    /// The epochs and offsets of cuts that announced a checkpoint. At most the first is not after
    /// the newest checkpoint.
    anchors: VecDeque<(Epoch, u64)>,
}

/// A cut that was read from the control log and counted. Nothing else can make one.
pub(super) struct Counted(Cut);

impl Counted {
    pub(super) fn cut(&self) -> &Cut {
        &self.0
    }
}

/// What a record turned out to be.
pub(super) enum Entry {
    View,
    Announcement(Epoch),
    Other,
}

impl History {
    pub(super) fn starting_at(offset: u64) -> Self {
        Self { next_offset: offset, ..Self::default() }
    }

    pub(super) fn read(&mut self, offset: u64, bytes: &[u8]) -> Result<Entry, Halt> {
        if offset != self.next_offset {
            // From a reader that has been replaced.
            return Ok(Entry::Other);
        }
        self.next_offset += 1;
        let record = ControlRecord::decode(bytes)
            .map_err(|error| Halt::ControlLog(format!("{error}, at offset {offset}")))?;
        if !self.log.accept(offset, &record) {
            return Ok(Entry::Other);
        }
        let ControlRecord::Cut(cut) = record else { return Ok(Entry::View) };
        let (epoch, announced) = (cut.epoch, cut.checkpoint.as_ref().map(|c| c.epoch));
        assert!(self.cuts.back().is_none_or(|last| last.0.epoch + 1 == epoch), "a gap in the cuts");
        self.cuts.push_back(Counted(cut));

        let Some(checkpoint) = announced else { return Ok(Entry::Other) };
        self.anchors.push_back((epoch, offset));
        while self.anchors.get(1).is_some_and(|&(epoch, _)| epoch <= checkpoint) {
            self.anchors.pop_front();
        }
        while self.cuts.pop_front_if(|counted| counted.0.epoch < checkpoint).is_some() {}
        Ok(Entry::Announcement(checkpoint))
    }

    pub(super) fn has_read(&self, end: u64) -> bool {
        self.next_offset >= end
    }

    pub(super) fn view(&self) -> Option<&View> {
        self.log.view()
    }

    pub(super) fn view_number(&self) -> ViewNumber {
        self.log.view_number()
    }

    pub(super) fn checkpoint(&self) -> Option<&Checkpoint> {
        self.log.checkpoint()
    }

    /// The newest checkpoint's epoch, or 0 for the empty state.
    pub(super) fn base(&self) -> Epoch {
        self.checkpoint().map_or(0, |checkpoint| checkpoint.epoch)
    }

    pub(super) fn last_cut(&self) -> Option<&Cut> {
        self.log.last_cut()
    }

    pub(super) fn last_hash(&self) -> u64 {
        self.log.last_hash()
    }

    pub(super) fn counted(&self, epoch: Epoch) -> Option<&Counted> {
        self.cuts.get(epoch.checked_sub(self.cuts.front()?.0.epoch)? as usize)
    }

    /// The control log keeps the checkpoint's own cut, for its offsets, and a reader can only start
    /// at an anchor: so it is kept from the last anchor that is not after that cut.
    pub(super) fn horizon(&self) -> Option<Horizon> {
        let checkpoint = self.checkpoint()?.clone();
        let anchor = self.anchors.front().filter(|(epoch, _)| *epoch <= checkpoint.epoch);
        let shards = self.counted(checkpoint.epoch)?.0.ends.clone();
        Some(Horizon { checkpoint, control: anchor.map_or(0, |&(_, offset)| offset), shards })
    }
}
