//! The records of the control log, and how they are encoded.

use std::ops::Range;

use bytes::Bytes;
use epochwright_engine::{Application, Epoch, Malformed, Plan, SchemaHistory, Stamp};
use serde::{Deserialize, Deserializer, Serialize};

use super::events::{EventProgress, TopicEnds};
use super::lease;
use crate::{
    CrashReport, Drain, Intent, Lease, Quarantine, ScreenedBatch, Upgrade, UpgradeRefusal, View,
    ViewNumber,
};

const FORMAT: u8 = 2;

/// The definition of one epoch, written once it has run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub view: ViewNumber,
    pub epoch: Epoch,
    /// The hash of the previous cut, or 0.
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
    pub max_epochs: u32,
    /// The workers' total recent busy time, in thousandths of one worker's time.
    pub busy_permille: u32,
    /// Every worker is draining, so calls wait in the log.
    pub draining: bool,
    /// Every worker is draining, and everything that has run is in an announced checkpoint.
    pub quiesced: bool,
    pub events: EventProgress,
    /// An earlier epoch that every partition has now persisted.
    pub checkpoint: Option<Checkpoint>,
    /// Empty unless the cut announces a checkpoint.
    pub metadata: CheckpointMetadata,
}

/// How a cut names one record of its input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputRecord {
    /// The record's offset in the shard, and the bytes that the epoch took if it did not take all.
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

/// State that must survive when the records that established it are trimmed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointMetadata {
    pub(super) quarantine: Quarantine,
    /// The offset of the newest checkpoint cut that this cut's writer had read, or 0.
    pub(super) checkpoint_cut: u64,
    /// The types and fields that the checkpoint may contain.
    pub(super) schema: Box<SchemaHistory>,
    pub(super) topic_ends: TopicEnds,
    pub(super) restored_epoch: Epoch,
    pub(crate) releases: Vec<lease::Release>,
    /// Older cuts end before this field, so it must stay the last of a cut.
    #[serde(skip_serializing_if = "Voters::is_empty", deserialize_with = "Voters::or_empty")]
    pub(crate) voters: Voters,
}

/// The machines that vote on the cluster's time, whether or not they are in the view. It is empty
/// for under three, of which none is a minority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Voters {
    pub(super) machines: u16,
    /// The time of the first cut since a view with most machines last lost one.
    pub(super) shrank_at: Option<u64>,
}

impl Voters {
    pub(crate) fn new(machines: u16) -> Self {
        Self { machines: if machines < 3 { 0 } else { machines }, shrank_at: None }
    }

    fn is_empty(&self) -> bool {
        self.machines == 0
    }

    #[allow(clippy::unnecessary_wraps, reason = "serde expects a result")]
    fn or_empty<'a, D: Deserializer<'a>>(rest: D) -> Result<Self, D::Error> {
        Ok(Self::deserialize(rest).ok().filter(|it| !it.is_empty()).unwrap_or_default())
    }
}

impl CheckpointMetadata {
    /// Notes that `application` took the checkpoint.
    pub(crate) fn taken_by(self, application: &dyn Application) -> Self {
        Self { schema: self.schema.with(application).into(), ..self }
    }

    /// Takes the ends that the cuts up to this one have reported, even those that do not count yet.
    pub(crate) fn with_topic_ends(self, topic_ends: TopicEnds) -> Self {
        Self { topic_ends, ..self }
    }

    pub(crate) fn with_releases(self, releases: Vec<lease::Release>) -> Self {
        Self { releases, ..self }
    }
}

impl Cut {
    /// The hash decides which cuts are accepted, and a plan contains keys that clients chose, so it
    /// is cryptographic.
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
    CrashReport(CrashReport),
    Intent(Intent),
    Drain(Drain),
    ScreenedBatch(ScreenedBatch),
    Lease(Lease),
    Upgrade(Upgrade),
    UpgradeRefusal(UpgradeRefusal),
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
