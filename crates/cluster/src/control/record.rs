//! The records of the control log. See [`encoding`](super::encoding) before changing one, or any type in one.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Application, Epoch, Plan, SchemaHistory, Stamp};
use serde::{Deserialize, Serialize};

use super::encoding::is_default;
use super::events::{EventProgress, TopicEnds};
use super::lease;
use super::output::Output;
use super::topics::{TopicChange, TopicLedger};
use crate::time::{TimeConfirmation, TimeRecord};
use crate::{
    Cancellation, CrashReport, Drain, Handover, Intent, Lease, Quarantine, ScreenedBatch, SlowCall,
    Upgrade, UpgradeRefusal, View, ViewNumber,
};

/// The definition of one epoch, written once it has run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Cut {
    #[serde(rename = "_0")]
    pub view: ViewNumber,
    #[serde(rename = "_1")]
    pub epoch: Epoch,
    /// The hash of the previous cut, or 0.
    #[serde(rename = "_2")]
    pub previous: u128,
    /// The [readers](crate::Readers) that gave the epoch input, each with its records in the order taken.
    #[serde(rename = "_3", skip_serializing_if = "is_default")]
    pub inputs: Vec<(u16, Vec<InputRecord>)>,
    /// By shard: every record before this offset has run, in this epoch or an earlier one.
    #[serde(rename = "_4")]
    pub ends: Vec<u64>,
    #[serde(rename = "_5")]
    pub stamp: Stamp,
    #[serde(rename = "_6", skip_serializing_if = "is_default")]
    pub plan: Plan,
    #[serde(rename = "_7")]
    pub digest: u64,
    /// A hash of the application's version.
    #[serde(rename = "_8")]
    pub application: u64,
    /// The most epochs that any transaction has taken since the home view began.
    #[serde(rename = "_9")]
    pub max_epochs: u32,
    /// The workers' total recent busy time, in thousandths of one worker's time.
    #[serde(rename = "_10")]
    pub busy_permille: u32,
    /// Every worker is draining, so calls wait in the log.
    #[serde(rename = "_11", skip_serializing_if = "is_default")]
    pub draining: bool,
    /// Every worker is draining, and everything that has run is in an announced checkpoint.
    #[serde(rename = "_12", skip_serializing_if = "is_default")]
    pub quiesced: bool,
    #[serde(rename = "_13", skip_serializing_if = "is_default")]
    pub events: EventProgress,
    /// Its view has accepted a replay that differed, and no checkpoint has that state yet. So `events` speaks of
    /// events that a later recovery may not find, and says nothing of those that it does.
    #[serde(skip_serializing_if = "is_default")]
    pub differs_from_log: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub topic_changes: Vec<TopicChange>,
    /// An earlier epoch that every partition has now persisted.
    #[serde(rename = "_14", skip_serializing_if = "is_default")]
    pub checkpoint: Option<Checkpoint>,
    /// Empty unless the cut announces a checkpoint.
    #[serde(rename = "_15", skip_serializing_if = "is_default")]
    pub metadata: CheckpointMetadata,
    /// What each member wrote, if anything. `None` in the cuts of earlier releases, whose epochs a
    /// recovery has to run again.
    #[serde(rename = "_16", skip_serializing_if = "is_default")]
    pub outputs: Option<Vec<Output>>,
    #[serde(rename = "_20")]
    pub time: TimeRecord,
    /// The members took a checkpoint after this epoch, so standbys must too.
    #[serde(rename = "_28", skip_serializing_if = "is_default")]
    pub takes_checkpoint: bool,
    /// The types of a version that no checkpoint has recorded yet, in the first cut that binds it.
    #[serde(skip_serializing_if = "is_default")]
    pub schema: Option<Box<SchemaHistory>>,
    #[serde(rename = "_41", skip_serializing_if = "is_default")]
    pub pace: Pace,
    /// Set when the cut is read from the log. See [`Cut::hash`].
    #[serde(skip)]
    pub stored_hash: Option<u128>,
    /// It was read from a record of format 2, so one of the earliest builds ran its epoch.
    #[serde(skip)]
    pub is_legacy: bool,
}

impl Cut {
    /// Whether its epoch is known to have had no input, and to have written nothing.
    pub(crate) fn is_idle(&self) -> bool {
        self.inputs.is_empty() && self.outputs.as_ref().is_some_and(Vec::is_empty)
    }
}

/// How the epoch before a cut's own coped with its input. It steers only the choice of owners.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Pace {
    #[serde(rename = "_0")]
    pub took_micros: u32,
    /// That of all engines together.
    #[serde(rename = "_1")]
    pub work_micros: u32,
    #[serde(rename = "_2")]
    pub steps: u8,
    /// It left many calls waiting or refused many, or a gateway's backlog keeps growing.
    #[serde(rename = "_3", skip_serializing_if = "is_default")]
    pub is_backlogged: bool,
    /// Those that it began, and the time that the runs of functions took.
    #[serde(rename = "_4")]
    pub calls: u32,
    #[serde(rename = "_5")]
    pub run_micros: u32,
}

impl Pace {
    pub(crate) fn took(&self) -> Duration {
        Duration::from_micros(self.took_micros.into())
    }
}

/// How a cut names one record of its input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputRecord {
    /// The record's offset in the shard, and the bytes that the epoch took if it did not take all.
    #[serde(rename = "_0")]
    At(u64, Option<Range<usize>>),
    /// The record itself. It ran from a preview, and its append to the shard was late.
    #[serde(rename = "_1")]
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
#[serde(default)]
pub struct CheckpointMetadata {
    pub(super) quarantine: Quarantine,
    /// The offset of the newest checkpoint cut that this cut's writer had read, or 0.
    pub(super) checkpoint_cut: u64,
    /// The types and fields that the checkpoint may contain.
    pub(super) schema: Box<SchemaHistory>,
    pub(super) topic_ends: TopicEnds,
    pub(super) topics: TopicLedger,
    pub(super) restored_epoch: Epoch,
    /// The cluster's time in the backup that was restored, in microseconds since 1970.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) restored_time: u64,
    pub(crate) releases: Vec<lease::Release>,
    /// The one that made the cut's view, unless that is the checkpoint's.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) handover: Option<Handover>,
    /// Only in cuts of the earlier format, which kept the number of machines here.
    #[serde(rename = "voters", skip_serializing_if = "is_default")]
    pub(super) time: TimeRecord,
}

impl CheckpointMetadata {
    /// Notes that `application` took the checkpoint.
    pub(crate) fn taken_by(self, application: &dyn Application) -> Self {
        Self { schema: self.schema.with(application).into(), ..self }
    }

    /// Takes what the cuts up to this one say of topics, even those that do not count yet.
    pub(crate) fn with_topics(self, topic_ends: TopicEnds, topics: TopicLedger) -> Self {
        Self { topic_ends, topics, ..self }
    }

    pub(crate) fn with_releases(self, releases: Vec<lease::Release>) -> Self {
        Self { releases, ..self }
    }
}

/// A complete checkpoint: each member of `view`, a home view, has stored its partitions as of `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub epoch: Epoch,
    pub view: View,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly every record is a cut")]
pub enum ControlRecord {
    View(View),
    #[serde(rename = "_0")]
    Cut(Cut),
    CrashReport(CrashReport),
    Intent(Intent),
    Drain(Drain),
    ScreenedBatch(ScreenedBatch),
    Lease(Lease),
    Upgrade(Upgrade),
    UpgradeRefusal(UpgradeRefusal),
    TopicChange(TopicChange),
    TimeConfirmation(TimeConfirmation),
    SlowCall(SlowCall),
    Cancellation(Cancellation),
    /// A worker's engine has hung outside any function in this view, so that worker restarts.
    Hang(ViewNumber),
    Handover(Handover),
}
