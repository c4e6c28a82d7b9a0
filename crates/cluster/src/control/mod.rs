//! The control log: one order for views and cuts, and the rules for which of them count.
//!
//! Anyone may append anything at any time, an evicted worker included. Every reader applies the
//! same rules to the same records, so all agree on one history:
//!
//! - A view counts if its number is the next one.
//! - A cut counts if it was made in the newest view and names the last cut that counted.
//! - An accusation counts if it is news to the [`Docket`].
//! - An attempt counts if it was made in the newest view, and is its worker's newest.
//! - An intent counts if its view would. It decides nothing.
//! - A hold always counts, and decides nothing either.
//!
//! A cut that counted and announced a checkpoint is an *anchor*. It repeats its view and the
//! docket, so the rules can be applied from there. For the sake of those who do, everyone takes
//! its docket, even if an accusation overtook it and is lost.
//!
//! A record cannot show that it counted, and the log's first offset proves nothing, since a power
//! cut may undo part of a trim. So each announcement names the newest anchor that its writer had
//! read, which is true whether or not the announcement counts. A reader that starts after offset 0
//! decides nothing until some record names an anchor that it has seen, and then goes on from that
//! anchor. The log is trimmed only up to an anchor that has been named.

pub(crate) mod hold;
pub(crate) mod intent;
pub(crate) mod placement;
pub(crate) mod view;

use std::ops::Range;

use bytes::Bytes;
use epochwright_engine::{Application, Epoch, Malformed, Plan, SchemaHistory, Stamp, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::health::strikes::{Attempts, Strikes};
use crate::{Accusation, Attempt, Docket, Hold, Intent, Rulings, View, ViewNumber};

const FORMAT: u8 = 1;

/// The definition of one epoch, written once it has run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub view: ViewNumber,
    pub epoch: Epoch,
    /// The hash of the cut before, or 0.
    pub previous: u128,
    /// The shards that gave the epoch input, each with its records in the order taken.
    pub inputs: Vec<(u16, Vec<InputRecord>)>,
    /// By shard: every record before this offset has run, in this epoch or an earlier one.
    pub ends: Vec<u64>,
    pub stamp: Stamp,
    pub plan: Plan,
    pub digest: u64,
    /// A hash of the application's version.
    pub application: u64,
    /// The most epochs that any transaction has taken in this view.
    pub most_epochs: u32,
    /// How busy the workers have lately been, together, in thousandths of one worker's time.
    pub busy_permille: u32,
    /// Every worker is under a [`Hold`], and all that has run is in an announced checkpoint.
    pub resting: bool,
    /// An earlier epoch that every partition has now persisted.
    pub checkpoint: Option<Checkpoint>,
    /// Empty without a checkpoint.
    pub legacy: Legacy,
}

/// How a cut names one record of its input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputRecord {
    /// Its offset in the shard, and which of its bytes the epoch took, unless it took all.
    At(u64, Option<Range<usize>>),
    /// The record itself. It ran from a preview, and its append to the shard was late.
    Inline(Bytes),
}

impl InputRecord {
    pub fn offset(&self) -> Option<u64> {
        match self {
            Self::At(offset, _) => Some(*offset),
            Self::Inline(_) => None,
        }
    }
}

/// What must outlive the records that established it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Legacy {
    docket: Docket,
    /// The offset of the newest anchor that the cut's writer had read, or 0.
    anchor: u64,
    /// The names of what the checkpoint may hold.
    schema: Box<SchemaHistory>,
}

impl Legacy {
    /// Notes that `application` took the checkpoint.
    pub(crate) fn taken_by(self, application: &dyn Application) -> Self {
        Self { schema: self.schema.with(application).into(), ..self }
    }
}

impl Cut {
    /// It decides which cuts count, and a plan has clients' keys in it, so it is cryptographic.
    pub fn hash(&self) -> u128 {
        let hash = blake3::hash(&postcard::to_stdvec(self).expect("a vector takes any write"));
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
    }
}

/// A complete checkpoint: each member of `view` has stored its partitions as of `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub epoch: Epoch,
    pub view: View,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every record is a cut")]
pub enum ControlRecord {
    View(View),
    Cut(Cut),
    Accusation(Accusation),
    Intent(Intent),
    Hold(Hold),
    Attempt(Attempt),
}

impl ControlRecord {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, vec![FORMAT]).expect("a vector takes any write");
        bytes.extend(crc_fast::crc32_iso_hdlc(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let (body, checksum) = bytes.split_last_chunk().ok_or(Malformed("control record"))?;
        if crc_fast::crc32_iso_hdlc(body) != u32::from_le_bytes(*checksum) {
            return Err(Malformed("control record: wrong checksum"));
        }
        let [FORMAT, body @ ..] = body else {
            return Err(Malformed("control record: unknown format"));
        };
        postcard::from_bytes(body).map_err(|_| Malformed("control record"))
    }
}

/// What the control log has decided, as far as it has been read.
#[derive(Clone, Debug, Default)]
pub struct ControlLog {
    view: Option<View>,
    last_cut: Option<(Cut, u128)>,
    checkpoint: Option<Checkpoint>,
    legacy: Legacy,
    rulings: Rulings,
    attempts: Attempts,
    /// The offset of the newest anchor, or 0.
    anchor: u64,
    next_offset: u64,
    /// All records since a start after offset 0, until one of them is known to be an anchor.
    undecided: Vec<(u64, ControlRecord)>,
}

impl ControlLog {
    /// Takes the next record, and says whether it is known to count. Reading may start at any
    /// offset, and starts afresh after a jump.
    pub fn accept(&mut self, offset: u64, record: &ControlRecord) -> bool {
        let mut counts = false;
        self.read(offset, record, |at, _| counts = at == offset);
        counts
    }

    /// The same, but hands over each record that is now known to count, in order. Those may include
    /// earlier ones, if this record names the reader's first anchor.
    pub(crate) fn read(
        &mut self,
        offset: u64,
        record: &ControlRecord,
        mut counted: impl FnMut(u64, &ControlRecord),
    ) {
        if offset != self.next_offset {
            *self = Self::default();
        }
        let knows_history = offset == self.next_offset && !self.seeks_anchor();
        self.next_offset = offset + 1;
        if knows_history {
            if self.judge(offset, record) {
                counted(offset, record);
            }
            return;
        }
        self.undecided.push((offset, record.clone()));
        let ControlRecord::Cut(Cut { legacy: Legacy { anchor, .. }, .. }) = record else { return };
        let Ok(place) = self.undecided.binary_search_by_key(anchor, |(at, _)| *at) else { return };
        for (at, record) in std::mem::take(&mut self.undecided).into_iter().skip(place) {
            match &record {
                ControlRecord::Cut(cut @ Cut { checkpoint: Some(checkpoint), .. })
                    if self.view.is_none() =>
                {
                    self.view = Some(checkpoint.view.clone());
                    self.take_cut(at, cut);
                    counted(at, &record);
                }
                _ if self.judge(at, &record) => counted(at, &record),
                _ => {}
            }
        }
    }

    /// Applies the rules, and says whether the record counts.
    fn judge(&mut self, offset: u64, record: &ControlRecord) -> bool {
        match record {
            ControlRecord::View(view) => {
                let counts = view.number == self.view_number() + 1;
                if counts {
                    if let Some(ended) = &self.view {
                        let open = std::mem::take(&mut self.attempts);
                        self.legacy.docket.end_view(ended, view, open);
                    }
                    self.rulings = self.legacy.docket.rulings(view, self.last_epoch());
                    self.view = Some(view.clone());
                }
                counts
            }
            ControlRecord::Intent(intent) => intent.view.number == self.view_number() + 1,
            ControlRecord::Hold(_) => true,
            ControlRecord::Attempt(attempt) => {
                attempt.view == self.view_number()
                    && self.legacy.docket.strikes.hear(attempt, &mut self.attempts)
            }
            ControlRecord::Cut(cut) => {
                let counts = cut.view == self.view_number() && cut.previous == self.last_hash();
                if counts {
                    self.take_cut(offset, cut);
                }
                counts
            }
            ControlRecord::Accusation(accusation) => {
                let epoch = self.last_epoch();
                self.view.is_some() && self.legacy.docket.hear(accusation, epoch)
            }
        }
    }

    fn take_cut(&mut self, offset: u64, cut: &Cut) {
        if cut.checkpoint.is_some() {
            (self.checkpoint, self.legacy) = (cut.checkpoint.clone(), cut.legacy.clone());
            self.anchor = offset;
        }
        self.legacy.docket.strikes.cut(cut.stamp.time);
        self.last_cut = Some((cut.clone(), cut.hash()));
    }

    /// Whether it has read records that it cannot judge yet. Until then the log seems empty.
    pub(crate) fn seeks_anchor(&self) -> bool {
        !self.undecided.is_empty()
    }

    /// The anchor that the newest one names. Nobody needs the records before it.
    pub(crate) fn trim_offset(&self) -> u64 {
        self.legacy.anchor
    }

    pub fn view(&self) -> Option<&View> {
        self.view.as_ref()
    }

    pub fn view_number(&self) -> ViewNumber {
        self.view.as_ref().map_or(0, |view| view.number)
    }

    pub fn last_cut(&self) -> Option<&Cut> {
        self.last_cut.as_ref().map(|(cut, _)| cut)
    }

    fn last_epoch(&self) -> Epoch {
        self.last_cut().map_or(0, |cut| cut.epoch)
    }

    /// That of the newest checkpoint.
    pub fn schema(&self) -> &SchemaHistory {
        &self.legacy.schema
    }

    /// The newest view's, for a reader that has read that view's own record, as its members have.
    pub fn rulings(&self) -> &Rulings {
        &self.rulings
    }

    pub(crate) fn strikes(&self) -> &Strikes {
        &self.legacy.docket.strikes
    }

    /// That member's newest attempt, with the requests that it may run.
    pub fn attempt(&self, worker: WorkerIndex) -> Option<&Attempt> {
        self.attempts.get(&worker)
    }

    /// What the cut of `epoch` must pass on, if it announces a checkpoint.
    pub fn legacy(&self, epoch: Epoch) -> Legacy {
        Legacy {
            docket: self.legacy.docket.open_at(epoch),
            anchor: self.anchor,
            ..self.legacy.clone()
        }
    }

    /// What the next cut must name.
    pub fn last_hash(&self) -> u128 {
        self.last_cut.as_ref().map_or(0, |(_, hash)| *hash)
    }

    /// The newest complete checkpoint.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoint.as_ref()
    }
}
