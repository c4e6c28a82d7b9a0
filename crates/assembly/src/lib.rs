//! How the log's leader joins the parts of a cut. It has no IO, so the log and the simulator run the same code.
//!
//! When an epoch ends, each machine sends the leader its [`Part`]. The leader holds the parts in memory until it
//! has them all, and then appends them as one control record:
//!
//! ```text
//! record     = each part's `record`, in the order of their numbers, and a CRC-32 of all those
//! attachment = each part's `attachment`, in the same order
//! ```
//!
//! So the log never has half a cut, and its readers decide as for any record whether the cut is accepted. A late
//! part from an evicted machine can only complete a cut behind the view that evicted it, which they ignore.
//!
//! Nothing here is durable, and nothing needs to be. A machine keeps its part until it has read the accepted cut,
//! and sends it again if a [`Receipt`] shows that the leader lacks it. A new leader begins with nothing. It may
//! then append a cut a second time, which readers ignore too.

pub mod piece;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// How many of the largest cuts fit in a leader's memory. Workers send less than that ahead of the log.
const HELD_CUTS: usize = 12;
const CHECKSUM_BYTES: usize = size_of::<u32>();

/// Views count up, and so do a view's epochs. A view runs each epoch once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutName {
    pub view: u64,
    pub epoch: u64,
}

/// One machine's part of a cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub cut: CutName,
    /// Its place among the cut's `count` parts. A machine has the same in all cuts of a view.
    pub number: u16,
    pub count: u16,
    /// The last epoch whose cut the sender has read as accepted.
    pub accepted: u64,
    /// The machine may have started calls or timers, so a log that is nearly full may refuse the cut.
    pub is_work: bool,
    /// What every reader of the control log gets.
    pub record: Bytes,
    /// What only a recovery reads.
    pub attachment: Vec<Bytes>,
    /// A record to append right behind the cut, at most once.
    pub behind: Option<Bytes>,
    /// The log's client sets this.
    pub copied: Option<Copied>,
}

/// Says that the log's followers were sent an attachment too, so that the leader need only name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    /// It is drawn at random.
    pub name: u128,
    /// A bit for the number of each replica that it was sent to. It may never arrive.
    pub replicas: u8,
}

/// A stretch of bytes that was copied.
pub type Span = (Range<usize>, Copied);

/// A complete cut, to be appended.
#[derive(Debug, PartialEq, Eq)]
pub struct Whole {
    pub cut: CutName,
    pub is_work: bool,
    pub record: Bytes,
    pub attachment: Vec<Bytes>,
    /// Within the whole attachment, in order.
    pub spans: Vec<Span>,
    pub behind: Option<Bytes>,
}

/// What the leader says of a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    /// The sender need do nothing more. That is no sign that the part is durable.
    Taken,
    /// The sender must send all its parts again: the leader lacks an earlier one, or had no room for this one.
    SendAgain,
    /// A cut of this view is too large, or the log had no room for it. So the view can have no more cuts.
    Refused,
}

/// The parts that a leader holds. They are all of the newest view that it has heard of.
#[derive(Debug)]
pub struct Assembly {
    /// The most that a record and its attachment may have together.
    max_bytes: usize,
    view: u64,
    /// The last epoch that some machine has read as accepted. Later parts are kept even after their cut's
    /// append, since an earlier cut may fail, and all must then be appended again.
    accepted: u64,
    /// The last epoch whose cut has been handed out, and is not known to have failed.
    handed_out: u64,
    /// The first epoch whose cut is refused.
    refused: Option<u64>,
    /// By epoch and number.
    parts: BTreeMap<(u64, u16), Part>,
    bytes: usize,
}

impl Part {
    pub fn bytes(&self) -> usize {
        self.record.len() + self.attachment.iter().map(Bytes::len).sum::<usize>()
    }
}

impl Assembly {
    pub fn new(max_bytes: usize) -> Self {
        let parts = BTreeMap::new();
        Self { max_bytes, view: 0, accepted: 0, handed_out: 0, refused: None, parts, bytes: 0 }
    }

    /// Takes a part. Afterwards, append each cut of [`next_whole`](Self::next_whole).
    pub fn put(&mut self, part: Part) -> Receipt {
        let (CutName { view, epoch }, number) = (part.cut, part.number);
        // A member of a later view has read that view in the log, so no earlier view's cut can be accepted.
        if view < self.view {
            return Receipt::Taken;
        } else if view > self.view {
            *self = Self { view, ..Self::new(self.max_bytes) };
        }
        self.forget_through(part.accepted);
        if self.refused.is_some() || number >= part.count {
            return Receipt::Refused;
        } else if epoch <= self.accepted {
            return Receipt::Taken;
        }
        if !self.parts.contains_key(&(epoch, number)) {
            // The oldest cut always has room, since only its acceptance frees any.
            if epoch > self.accepted + 1 && self.bytes / HELD_CUTS >= self.max_bytes {
                return Receipt::SendAgain;
            }
            self.bytes += part.bytes();
            self.parts.insert((epoch, number), part);
        }
        if self.parts_of(epoch).map(Part::bytes).sum::<usize>() + CHECKSUM_BYTES > self.max_bytes {
            self.refuse(CutName { view, epoch });
            return Receipt::Refused;
        }
        let has_earlier =
            (self.accepted + 1..epoch).all(|it| self.parts.contains_key(&(it, number)));
        if has_earlier { Receipt::Taken } else { Receipt::SendAgain }
    }

    /// Whether [`next_whole`](Self::next_whole) has a cut.
    pub fn has_whole(&self, view: u64) -> bool {
        let epoch = self.handed_out.saturating_add(1);
        let held = self.parts_of(epoch).count();
        view == self.view
            && held > 0
            && self.parts_of(epoch).all(|part| usize::from(part.count) == held)
            && self.refused.is_none_or(|refused| epoch < refused)
    }

    /// Whether it has no part of a cut that it has yet to hand out, so that a new leader would lack nothing.
    pub fn is_between_cuts(&self) -> bool {
        self.parts.last_key_value().is_none_or(|((epoch, _), _)| *epoch <= self.handed_out)
    }

    /// The next cut of `view`, if it has all its parts. Cuts must be appended in this order, since each names the last.
    pub fn next_whole(&mut self, view: u64) -> Option<Whole> {
        let epoch = self.has_whole(view).then(|| self.handed_out + 1)?;
        self.handed_out = epoch;
        let (mut record, mut attachment, mut is_work, mut behind) = (vec![], vec![], false, None);
        let (mut spans, mut attached) = (Vec::new(), 0);
        for (_, part) in self.parts.range_mut((epoch, 0)..=(epoch, u16::MAX)) {
            let place = attached..attached + part.bytes() - part.record.len();
            attached = place.end;
            // A follower uses a copy once, and this cut may be handed out again.
            spans.extend(part.copied.take().map(|copied| (place, copied)));
            record.extend_from_slice(&part.record);
            attachment.extend(part.attachment.iter().cloned());
            is_work |= part.is_work;
            behind = behind.or(part.behind.take());
        }
        record.extend(crc_fast::crc32_iso_hdlc(&record).to_le_bytes());
        Some(Whole {
            cut: CutName { view, epoch },
            is_work,
            record: record.into(),
            attachment,
            spans,
            behind,
        })
    }

    /// The append of this cut may have failed. It is handed out again, and so are all later ones.
    pub fn append_failed(&mut self, cut: CutName) {
        if cut.view == self.view && cut.epoch > self.accepted {
            self.handed_out = self.handed_out.min(cut.epoch - 1);
        }
    }

    /// The log will not take this cut. Later ones would only use up its last space.
    pub fn refuse(&mut self, cut: CutName) {
        if cut.view == self.view {
            self.refused = Some(self.refused.map_or(cut.epoch, |it| it.min(cut.epoch)));
        }
    }

    fn parts_of(&self, epoch: u64) -> impl Iterator<Item = &Part> {
        self.parts.range((epoch, 0)..=(epoch, u16::MAX)).map(|(_, part)| part)
    }

    fn forget_through(&mut self, accepted: u64) {
        self.accepted = self.accepted.max(accepted);
        self.handed_out = self.handed_out.max(accepted);
        while let Some(oldest) = self.parts.first_entry().filter(|it| it.key().0 <= accepted) {
            self.bytes -= oldest.remove().bytes();
        }
    }
}

#[cfg(test)]
mod tests;
